"""Rank 1's memory ends at each large allocation of a layout in turn, under refusing.c."""

import ctypes
import itertools
import sys

import coscatter
from coscatter import Layout

COUNT = 1 << 15
boxes = [((at, at + 1), (0, 2)) for at in range(COUNT)]
# Three cubes, each cut along another axis. Their layout takes far more memory than the rounds that gather them.
SIDE = 1 << 10
slabs = [
    [
        (start + at, start + at + 1) if axis == cube else (start, start + SIDE)
        for axis, start in enumerate(corner)
    ]
    for cube, corner in enumerate([(0, 0, 0), (SIDE, 0, 0), (2 * SIDE, 0, 0)])
    for at in range(SIDE)
]
memory = ctypes.CDLL(None)
memory.stop_refusing.restype = ctypes.c_bool


def made(make):
    try:
        return make()
    except MemoryError:
        assert world.rank == 1 and kind not in ("collective", "crossed")
        memory.stop_refusing()
        return make()
    except coscatter.RoundFailed as failure:
        assert failure.fault == "out_of_memory"
        memory.stop_refusing()
        return make()


with coscatter.join() as world:
    kind = sys.argv[1]
    grid = kind == "halo" and Layout.grid([COUNT, 2], [boxes[::2], boxes[1::2]])
    make = {
        "blocks": lambda: Layout.blocks(1 << 30, 1 << 20),
        "ranges": lambda: Layout.ranges(range(at, at + 1) for at in range(8 * COUNT)),
        "even": lambda: Layout.even_grid([1 << 16], [COUNT]),
        "boxes": lambda: Layout.grid([COUNT, 2], [boxes[::2], boxes[1::2]]),
        "collective": lambda: world.grid([COUNT, 2], boxes[world.rank :: 2]),
        "crossed": lambda: world.grid([3 * SIDE, SIDE, SIDE], slabs[world.rank :: 2]),
        "halo": lambda: world.halo(grid, [1, 0]).bytes,
    }[kind]
    for mappings in itertools.count():
        if world.rank == 1:
            memory.refuse_after(ctypes.c_long(mappings))
        first = made(make)
        was_refused = memory.stop_refusing()
        assert first == make()
        del first
        if not world.allreduce("max", int(was_refused)):
            break
    assert mappings > 0
print("passed")
