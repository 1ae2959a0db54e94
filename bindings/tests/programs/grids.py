"""Grids from Python, against NumPy on the whole array."""

import itertools
import os
import signal
import sys
import time

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, UsageError

SHAPE = (9, 4, 14)


def pencil(parts, rank):
    """A rank's `local_slice` in mpi4py-fft: ranks in C order, and the first of each axis a cell longer."""
    cuts = (np.cumsum([0, *map(len, np.array_split(range(extent), count))]) for extent, count in zip(SHAPE, parts))
    return tuple(slice(int(cut[at]), int(cut[at + 1])) for cut, at in zip(cuts, np.unravel_index(rank, parts)))


def writes(rank, components):
    random, count = np.random.default_rng(rank), 0 if rank == 2 else 200
    cells = random.integers([-30, 0, -30], [30, SHAPE[1], 30], (count, 3))
    return cells, random.integers(1, 100, (count, components) if components > 1 else count)


def a_result_is_its_box_of_the_whole(world, parts, order, components):
    mine, terms = pencil(parts, world.rank), dict(order=order, periodic=(True, False, True), components=components)
    grid = world.grid(SHAPE, mine, **terms)
    assert grid == Layout.grid(SHAPE, [pencil(parts, rank) for rank in range(world.size)], **terms)
    assert order == "F" or grid == Layout.even_grid(SHAPE, parts, **terms)
    assert (grid.shape, grid.order, grid.periodic, grid.box(world.rank)) == (SHAPE, order, terms["periodic"], mine)

    whole = np.zeros(SHAPE + (components,) * (components > 1), np.int64)
    for cells, values in (writes(rank, components) for rank in range(world.size)):
        np.add.at(whole, tuple((cells % SHAPE).T), values)
    cells, values = writes(world.rank, components)
    result = world.scatter(grid, "sum", cells, values)
    np.testing.assert_array_equal(result.local, whole[mine], strict=True)
    assert result.local_box == mine and not result.local.flags.writeable
    assert components > 1 or result.local.flags[f"{order}_CONTIGUOUS"]
    np.testing.assert_array_equal(result.read(cells), whole[tuple((cells % SHAPE).T)], strict=True)

    points, sums = result.touched()
    assert (whole[tuple(points.T)] == sums).all() and sums.sum() == whole[mine].sum()
    assert all(grid.owner(grid.cell_at(point)) == world.rank for point in points)
    field = np.ones_like(result.local)
    result.merge_into(field)
    assert (field == whole[mine] + 1).all()
    for block in [result.local, whole[mine], np.ascontiguousarray(whole[mine])]:
        np.testing.assert_array_equal(world.gather(grid, block, cells), result.read(cells), strict=True)
    made = world.scatter_from(grid, "sum", len(cells), lambda a, b: (cells[a:b], values[a:b]), dtype=np.int64)
    np.testing.assert_array_equal(made.local, whole[mine], strict=True)


def an_array_in_another_order_or_shape_is_never_misread(world):
    grid = Layout.even_grid((3 * world.size, 3), (world.size, 1), order="F")
    result = world.scatter(grid, "sum", [[1, 2]], [1j], first_index=1)
    assert result.local_box == (slice(3 * world.rank + 1, 3 * world.rank + 4), slice(1, 4))
    assert result.local[0, 1] == (world.size * 1j if world.rank == 0 else 0)
    for field in [np.zeros((3, 3), complex), np.zeros((9, 1), complex, order="F")]:
        with pytest.raises(UsageError):
            result.merge_into(field)
    for cells in [np.zeros((2, 3), int), [0, 0, 0, 0, 0, 0]]:
        with pytest.raises(RoundFailed, match=r"not \[n, 2\]"):
            world.scatter(grid, "sum", cells, [1, 2, 3])
    assert world.scatter(grid, "sum", [], []).local.shape == (3, 3)


def a_bad_box_on_one_rank_fails_the_grid_on_all(world):
    last = world.size - 1
    cases = [((last, last + 2), "no part of"), (slice(-1, 3), "no box"), (None, "no box"), (range(0), "gap")]
    for along, words in cases + [(slice(None), "overlap")] * (last > 0):
        with pytest.raises(RoundFailed, match=words) as failure:
            world.grid((world.size, 2), (along if world.rank == last else (world.rank, world.rank + 1), slice(None)))
        assert words == "gap" or f"rank {last} gave" in str(failure.value)


def blocks_are_boxes(world):
    slabs_and_pencils = [(6, 1, 1), (1, 6, 1), (3, 2, 1), (1, 2, 3)] if world.size == 6 else [(1, 1, 1)]
    for parts, order, components in itertools.product(slabs_and_pencils, "CF", [1, 3]):
        a_result_is_its_box_of_the_whole(world, parts, order, components)
    an_array_in_another_order_or_shape_is_never_misread(world)
    a_bad_box_on_one_rank_fails_the_grid_on_all(world)


def a_killed_rank_gets_its_grid_again(world):
    """All ranks make it at each try, as docs/recovery.md says."""
    while True:
        try:
            grid = world.grid(SHAPE, pencil((1, 1, world.size), world.rank), periodic=True)
            if world.last_committed() is None:
                world.scatter(grid, "sum", [[-1, -1, -1]], [7])
            if world.rank == 1 and not world.restarted:
                os.kill(os.getpid(), signal.SIGKILL)
            kept = world.open(world.last_committed(), grid)
            assert world.gather(grid, kept.local, [[8, 3, 13]]) == 7 * world.size
            return
        except RoundFailed as failure:
            assert failure.ranks == (1,)
            time.sleep(0.05)


with coscatter.join() as joined:
    globals()[sys.argv[1]](joined)
print("passed")
