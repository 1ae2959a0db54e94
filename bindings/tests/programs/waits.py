"""Waits that are interrupted, shared or made in a callback. Each rank runs the one case that the first argument names."""

import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, UsageError


def wait_for(name):
    while not (Path(sys.argv[2]) / name).exists():
        time.sleep(0.01)


def announce(name):
    (Path(sys.argv[2]) / name).touch()


def a_callback_is_refused_every_call_that_waits(world, grid):
    mesh, block = world.pattern(grid, [1]), np.zeros(4)
    earlier = world.begin(grid, "sum", [1], [1.0])

    def deposit(start, stop):
        for call in lambda: world.gather(grid, block, [1]), lambda: mesh.gather(block), lambda: mesh.scatter("sum", [1.0]), earlier.wait:
            with pytest.raises(UsageError, match="cannot call the world"):
                call()
        return np.arange(start, stop) % 4, np.ones(stop - start)

    assert world.scatter_from(grid, "sum", 1_000_000, deposit).round == 2
    assert earlier.wait().round == 1
    world.close()


def every_thread_that_waits_gets_the_outcome(world, grid):
    def wait(pending, outcomes):
        try:
            outcomes.append(pending.wait().round)
        except RoundFailed as failure:
            outcomes.append(failure.round)

    cells, values = np.arange(200_000) % 4, np.ones(200_000)
    for round in range(1, 301):
        pending, outcomes = world.begin(grid, "sum", cells - (round % 10 == 0), values), []
        threads = [threading.Thread(target=wait, args=(pending, outcomes)) for _ in range(3)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        assert outcomes == [round] * 3
    world.close()


def leaves(world, grid, block):
    """Rank 0's block ends in Ctrl-C, and its process lives until the others have heard that it is gone."""
    if world.rank == 0:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt), world:
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            block()
        announce("left")
    else:
        wait_for("left")
        with pytest.raises(RoundFailed) as failure:
            world.scatter(grid, "sum", [0], [1.0], deadline=60)
        assert (failure.value.fault, failure.value.ranks) == ("unreachable", (0,))
        announce(f"heard-{world.rank}")
    wait_for("heard-1"), wait_for("heard-2")


def a_rank_leaves_after_ctrl_c_in_outcome(world, grid):
    leaves(world, grid, lambda: world.outcome(1))


def a_rank_leaves_though_another_thread_is_in_a_call(world, grid):
    def block():
        threading.Thread(target=pytest.raises, args=(UsageError, world.outcome, 1), daemon=True).start()
        time.sleep(100)

    leaves(world, grid, block)


def bad_input_behind_an_interruption_is_given_by_the_next_call(world, grid):
    """Rank 0's handler raises only once the round has failed for rank 1's index."""

    def handler(*_):
        announce("interrupted")
        with pytest.raises(RoundFailed):
            world.outcome(1)
        raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, handler)
    if world.rank == 0:
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.5)
            world.scatter(grid, "sum", [0], [1.0])
    else:
        wait_for("interrupted")
    with pytest.raises(coscatter.Cancelled if world.rank == 0 else RoundFailed) as failure:
        world.scatter(grid, "sum", [-world.rank], [1.0], deadline=10)
    assert (failure.value.round, failure.value.fault) == (1, "bad_input")
    world.close()


def a_failure_behind_an_interruption_is_given_by_the_next_call(world, grid):
    """Rank 0's handler raises only once the round has failed, since rank 1's call differs."""

    def handler(*_):
        announce(f"interrupted-{round}")
        with pytest.raises(RoundFailed):
            world.outcome(round)
        raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, handler)
    calls = [
        lambda: world.scatter(grid, "sum", [0], [1.0]),
        lambda: world.gather(grid, np.zeros(4), [0]),
        lambda: world.pattern(grid, [0]).scatter("sum", [1.0]),
        lambda: world.grid([2], [(0, 1)]),
    ]
    for round, call in enumerate(calls, 1):
        if world.rank == 0:
            with pytest.raises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0.5)
                call()
        else:
            wait_for(f"interrupted-{round}")
        with pytest.raises(coscatter.Cancelled if world.rank == 0 else RoundFailed) as failure:
            world.scatter(grid, "max", [0], [1.0], deadline=60)
        assert (failure.value.round, failure.value.fault) == (round, "mismatch")
    world.close()


def a_call_that_is_refused_keeps_its_deadline(world, grid):
    halves, mesh = np.ones(1, "f2"), world.pattern(grid, [0])
    calls = [
        lambda: world.scatter(grid, "sum", [0], halves, deadline=0.1),
        lambda: world.gather(grid, halves, [0], deadline=0.1),
        lambda: mesh.scatter("sum", halves, deadline=0.1),
    ]
    for round, call in enumerate(calls, 1):
        if world.rank == 0:
            with pytest.raises(coscatter.InDoubt):
                call()
            announce(f"doubted-{round}")
        wait_for(f"doubted-{round}")
        with pytest.raises(RoundFailed):
            world.scatter(grid, "sum", [0], [1.0]) if world.rank else world.outcome(round)
    world.close()


if __name__ == "__main__":
    joined = coscatter.join(durability="bare")
    globals()[sys.argv[1]](joined, Layout.blocks(4 * joined.size, joined.size))
    print("passed")
