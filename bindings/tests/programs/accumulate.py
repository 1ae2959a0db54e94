"""Accumulations from Python, on three ranks, against one scatter of the same writes."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import coscatter
from coscatter import Cancelled, Layout, RoundFailed, UsageError


def the_bits_are_those_of_one_scatter(world, layout, count, decades=60):
    random, count = np.random.default_rng(world.rank), [count, 0, count // 7][world.rank]
    cells = random.integers(-1, layout.shape, (count, len(layout.shape)))
    cells = cells if len(layout.shape) > 1 else cells[:, 0]
    # The later values are far larger than any that the plan has seen.
    values = random.normal(size=(count, layout.components)) * np.logspace(0, decades, count)[:, None]
    due = world.scatter(layout, "sum", cells, values, outside="skip")
    with world.accumulate(layout, "sum", outside="skip", tag=9) as writes:
        for start in range(0, count, 100_001):
            some_cells, some_values = cells[start:][:100_001].astype("i4"), values[start:][:100_001].copy()
            writes.add(some_cells, some_values)
            some_cells[:], some_values[:] = 0, 1
    assert writes.result.local.tobytes() == due.local.tobytes() and writes.result.tag == 9


def local_writes_may_be_followed_by_many_others(world):
    layout, random = Layout.blocks(60_000, 3), np.random.default_rng(world.rank)
    cells = np.concatenate(
        [random.choice(layout.block(world.rank), 200_000), random.integers(0, 30_000, 1_500_000)]
    )
    values = random.normal(size=len(cells))
    with world.accumulate(layout, "sum") as writes:
        writes.add(cells, values)
    assert writes.result.local.tobytes() == world.scatter(layout, "sum", cells, values).local.tobytes()


def no_other_round_is_made_meanwhile(world, layout):
    earlier, out = world.scatter(layout, "sum", [0], [1]), np.empty(1, "i4")
    writes = world.accumulate(layout, "sum", dtype="i4", out=out)
    writes.add([0, 1, 2, 2], 5)
    for call in [
        lambda: world.allreduce("sum", 1),
        lambda: world.accumulate(layout, "sum"),
        lambda: world.begin(layout, "sum", [], []),
        world.close,
    ]:
        with pytest.raises(UsageError, match="accumulation open"):
            call()
    assert earlier.read([0]) == 3
    assert writes.finish() is writes.result and out == [15, 15, 30][world.rank]
    with pytest.raises(UsageError, match="finished"):
        writes.add([0], 1)


def a_mistake_on_one_rank_fails_everywhere(world, layout, count):
    for words, mistake in [
        ("index 3 at position", lambda writes: writes.add([3], [1.0])),
        ("dtype of accumulate is float64", lambda writes: writes.add([0], [1])),
        ("2 indices need", lambda writes: writes.add([0, 1], [1.0])),
        ("division by zero", lambda writes: 1 / 0),
    ]:
        is_own = world.rank == 1 and "zero" in words
        with (
            pytest.raises(ZeroDivisionError if is_own else RoundFailed, match=words),
            world.accumulate(layout, "sum") as writes,
        ):
            writes.add(np.zeros(count, int), 1)
            if world.rank == 1:
                mistake(writes)
    with pytest.raises(Cancelled if world.rank == 1 else RoundFailed, match=r"rank 1 .*unfinished"):
        if world.rank == 1:
            world.accumulate(layout, "sum").add(np.zeros(count, int), 1)
        world.accumulate(layout, "sum").finish()


def threads_that_add_at_once_take_turns(world, layout):
    cells = np.arange(100_000) % 3
    with world.accumulate(layout, "sum") as writes, ThreadPoolExecutor(4) as threads:
        for _ in range(60):
            threads.submit(writes.add, cells=cells, values=np.ones(len(cells)))
    assert writes.result.local == 3 * 60 * np.count_nonzero(cells == world.rank)


class Values:
    """Does something while it is converted."""

    def __init__(self, action):
        self.action = action

    def __array__(self, *_, **__):
        self.action()
        return np.ones(1)


def an_add_whose_exception_is_dropped_still_fails_the_round(world, layout):
    def interrupt():
        raise KeyboardInterrupt

    def dropping(call, *arguments, **keywords):
        with pytest.raises((TypeError, UsageError, RoundFailed, KeyboardInterrupt)):
            call(*arguments, **keywords)

    for mistake in [
        lambda writes: dropping(writes.add, [0.5], [1.0]),
        lambda writes: dropping(writes.add, [0]),
        lambda writes: dropping(writes.add, [0], [1.0], tag=1),
        lambda writes: dropping(writes.add, [0], Values(interrupt)),
        lambda writes: writes.add([0], Values(lambda: dropping(writes.add, [0], [1.0]))),
    ]:
        with pytest.raises(RoundFailed, match="rank 1"), world.accumulate(layout, "sum") as writes:
            writes.add([0], [1.0])
            if world.rank == 1:
                mistake(writes)


def an_end_during_another_threads_add_fails_the_round(world, layout):
    writes, is_adding, is_ending = world.accumulate(layout, "sum"), threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as threads, pytest.raises(RoundFailed, match=r"rank 1 .*during an add"):
        if world.rank == 1:
            threads.submit(writes.add, [0], Values(lambda: (is_adding.set(), is_ending.wait())))
            is_adding.wait()
            # The other thread needs the GIL, which this one keeps until `finish` waits.
            sys.setswitchinterval(100)
            is_ending.set()
        writes.finish()


with coscatter.join(budget="16MiB") as world:
    the_bits_are_those_of_one_scatter(world, Layout.blocks(3_000_000, 3), 2_500_000, decades=1)
    the_bits_are_those_of_one_scatter(world, Layout.blocks(60_000, 3), 1_500_000)
    the_bits_are_those_of_one_scatter(world, Layout.even_grid((90, 50), (3, 1), components=3), 300_000)
    the_bits_are_those_of_one_scatter(world, Layout.blocks(10, 3), 50)
    local_writes_may_be_followed_by_many_others(world)
    for count in [1, 200_000]:
        a_mistake_on_one_rank_fails_everywhere(world, Layout.blocks(3, 3), count)
    no_other_round_is_made_meanwhile(world, Layout.blocks(3, 3))
    threads_that_add_at_once_take_turns(world, Layout.blocks(3, 3))
    an_add_whose_exception_is_dropped_still_fails_the_round(world, Layout.blocks(3, 3))
    an_end_during_another_threads_add_fails_the_round(world, Layout.blocks(3, 3))
print("passed")
