"""Rank 1's memory ends at each large allocation of a call in turn, under refusing.c. The argument names the call."""

import ctypes
import itertools
import sys

import numpy as np

import coscatter
from coscatter import Layout

CELLS = 1 << 21
cells = np.random.default_rng(0).integers(CELLS, size=1 << 20)
ones = np.ones(len(cells))
counts = np.bincount(cells, minlength=CELLS)


def row(world, /):
    return Layout.blocks(CELLS, world.size)


def is_the_sum(result, world):
    block = np.zeros(len(result.local_cells))
    result.merge_into(block)
    return np.array_equal(block, world.size * counts[result.local_box])


def sparse_scatter(world):
    vast = Layout.blocks(CELLS << 24, world.size)
    return lambda: (world.scatter(vast, "max", cells << 24, ones).touched()[1] == 1).all()


def accumulation(world):
    def call():
        with world.accumulate(row(world), "sum") as writes:
            writes.add(cells, ones)
        return is_the_sum(writes.result, world)

    return call


def gather(world):
    block = np.arange(CELLS)[row(world).box(world.rank)]
    return lambda: np.array_equal(world.gather(row(world), block, cells), cells)


def pattern_gather(world):
    block = np.arange(CELLS)[row(world).box(world.rank)]
    return lambda: np.array_equal(world.pattern(row(world), cells).gather(block), cells)


def allreduce(world):
    return lambda: (world.allreduce("sum", ones) == world.size).all()


def read(world):
    result = world.scatter(row(world), "sum", cells, ones)
    return lambda: np.array_equal(result.read(cells), world.size * counts[cells])


def shared_nodes(world):
    def call():
        field = np.ones(1 << 15)
        world.shared(np.arange(len(field))).combine("sum", field)
        return (field == world.size).all()

    return call


def ghosts(world):
    grid = Layout.even_grid([world.size, 1 << 16], [world.size, 1], periodic=True)

    def call():
        field = np.ones((3, 1 << 16))
        try:
            halo = world.halo(grid, [1, 0])
        except MemoryError:
            memory.stop_refusing()
            halo = world.halo(grid, [1, 0])
        halo.combine("sum", field)
        halo.fill(field)
        return (field == 3).all()

    return call


def checkpoint(world):
    return lambda: world.checkpoint(0, [], cells) is None


def sweep(world, is_right):
    for mappings in itertools.count():
        if world.rank == 1:
            memory.refuse_after(ctypes.c_long(mappings))
        try:
            assert is_right()
        except MemoryError:
            pass
        except coscatter.RoundFailed as failure:
            assert failure.fault == "out_of_memory"
        if not world.allreduce("max", int(memory.stop_refusing())):
            return mappings


memory = ctypes.CDLL(None)
memory.stop_refusing.restype = ctypes.c_bool
with coscatter.join() as world:
    is_right = globals()[sys.argv[1]](world)
    assert sum(sweep(world, is_right) for _ in range(3)) > 0
    assert is_right()
print("passed")
