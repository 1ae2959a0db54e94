"""Writes that a callback makes. Each rank runs the one case that the argument names."""

import os
import signal
import sys
import threading

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed

CELLS, ITEMS = 1000, 1_000_000


def ones(start, stop):
    return np.arange(start, stop) % CELLS, np.ones(stop - start)


def large_ranges_give_the_bits_of_a_scatter(world, grid):
    random = np.random.default_rng(world.rank)
    for dtype, index, components, items in [("f8", "i8", 1, ITEMS), ("f4", "u4", 3, 50_000), ("c16", "i4", 2, 30_000), ("i4", "u8", 1, 0)]:
        layout, ranges = Layout.blocks(CELLS, world.size, components), []
        cells = random.integers(1, CELLS, items).astype(index)
        values = random.normal(size=(items, components)).astype(dtype)

        def make(start, stop):
            ranges.append(stop - start)
            return cells[start:stop], values[start:stop]

        made = world.scatter_from(layout, "sum", items, make, dtype=dtype, tag=5, first_index=1)
        given = world.scatter(layout, "sum", cells, values, tag=5, first_index=1)
        np.testing.assert_array_equal(made.local, given.local, strict=True)
        assert sum(ranges) == items * made.stats["passes"]
        assert len(ranges) <= made.stats["passes"] * (4 + values.size // 250_000)
    assert not world.scatter_from(grid, "sum", 9, lambda *_: ([], []), dtype=int).local.any()


def a_callback_that_goes_wrong_fails_the_round_on_all(world, grid):
    def divides(start, stop):
        return ones(start, stop) if stop < ITEMS else 1 / 0

    culprit, usage = world.size - 1, coscatter.UsageError
    for callback, words, cause in [
        (divides, "ZeroDivisionError", ZeroDivisionError),
        (lambda *_: None, "pair", usage),
        (lambda *_: ([0], [1]), "dtype int64", usage),
        (lambda *_: ([0, 1], [1.0]), "2 indices", type(None)),
        (lambda *_: world.close(), "cannot call the world", usage),
        (lambda *_: world.scatter(grid, "sum", [0], [1.0]), "cannot call the world", usage),
        (lambda start, stop: (np.random.randint(CELLS, size=stop - start), ones(start, stop)[1]), "changed", type(None)),
        (7, "cannot be called", type(None)),
    ]:
        with pytest.raises(RoundFailed, match=words) as failure:
            world.scatter_from(grid, "sum", ITEMS, callback if world.rank == culprit else ones)
        assert (failure.value.fault, failure.value.ranks) == ("bad_input", (culprit,))
        assert isinstance(failure.value.__cause__, cause if world.rank == culprit else type(None))
    assert (world.scatter_from(grid, "sum", ITEMS, ones).local == world.size * ITEMS // CELLS).all()


def ctrl_c_and_a_deadline_end_an_endless_callback(world, grid):
    def interrupted(start, stop):
        if start == 0:
            threading.Timer(0.05, os.kill, [os.getpid(), signal.SIGINT]).start()
        return ones(start, stop)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    for round, error, callback, deadline in [(1, coscatter.InDoubt, ones, 0.05), (2, KeyboardInterrupt, interrupted, None)]:
        with pytest.raises(error):
            world.scatter_from(grid, "sum", 2**60, callback, deadline=deadline)
        with pytest.raises(RoundFailed):
            world.outcome(round)


if __name__ == "__main__":
    os.environ["COSCATTER_BUDGET"] = "9MiB"
    with coscatter.join() as joined:
        globals()[sys.argv[1]](joined, Layout.blocks(CELLS, joined.size))
    print("passed")
