"""Steps from Python, on three ranks. The argument names the case."""

import signal
import sys

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, StepFailed, UsageError


def ring(world, /):
    return world.halo(Layout.blocks(world.size, world.size), 1, periodic=True)


def the_calls_of_a_block_are_one_round(world):
    halo, nodes = ring(world), world.shared([7, world.rank])
    before = world.status()["decided"]
    with world.step():
        for time in range(5):
            field, force = np.full(3, time + world.rank), np.ones(2, complex)
            with halo.begin("sum", field):
                nodes.combine("sum", force)
            assert field[1] == 3 * time + 3 and list(force) == [3, 1]
            assert world.allreduce("sum", [[1e16, 1.0, -1e16][world.rank]]) == [1]
            assert world.allreduce("minloc", coscatter.located([2.0], [9 - world.rank]))["payload"] == [7]
    assert world.status()["decided"] == before + 1


def each_field_has_an_operation_of_its_own(world):
    boxes = [[(2 * world.rank + nth, 2 * world.rank + nth + 1)] for nth in range(2)]
    halo = world.halo(world.grid([6], boxes, periodic=True), 1)
    mass, crest = np.ones(6), [np.array([9, 1, 2], "i4"), np.array([3, 4, 5], "i4")]
    depth = [np.full((3, 5), 2.0 * world.rank + nth) for nth in range(2)]
    halo.combine(["sum", "max", "fill"], mass, crest, depth)
    assert list(mass) == [1, 3, 1] * 2 and [it[1] for it in crest] == [5, 9]
    assert np.array_equal(depth[0].T, [(np.arange(-1, 2) + 2 * world.rank) % 6] * 5)
    for words, ops, fields in [
        ("2 operations for 1 fields", ("sum", "max"), [mass]),
        ("share memory", ["sum", "fill"], [mass, mass]),
        ("is not one of", ["sum", "total"], [mass, crest]),
        ("for Or, .*need integers", ["or", "max"], [mass, crest]),
    ]:
        with pytest.raises(RoundFailed, match=words):
            halo.begin(ops, *fields).wait()


def a_failed_step_passes_a_loop_that_repeats_single_calls(world):
    halo, field = ring(world), np.ones(3, bool if world.rank == 2 else float)
    with pytest.raises(StepFailed, match="rank 2 gave bad input.*writeable") as failure, world.step():
        try:
            halo.combine("sum", field)
        except RoundFailed:
            pytest.fail("a loop would add the ghosts twice")
    assert (failure.value.fault, failure.value.ranks, failure.value.is_restart) == ("bad_input", (2,), False)


def a_failure_that_is_swallowed_comes_again_at_the_end(world):
    with pytest.raises(StepFailed, match="words"), world.step(), pytest.raises(StepFailed):
        world.allreduce("sum", 1) if world.rank else world.refuse("in words")


def an_exception_fails_the_step_everywhere_and_the_next_step_is_the_retry(world):
    expected = (
        pytest.raises(StepFailed, match="ZeroDivisionError")
        if world.rank
        else pytest.raises(ZeroDivisionError)
    )
    with expected, world.step():
        world.allreduce("sum", 1 / world.rank)


def another_collective_call_is_turned_away(world):
    with world.step():
        for call in [world.step, world.close, lambda: world.scatter(Layout.blocks(3, 3), "sum", [0], [1])]:
            with pytest.raises(UsageError, match="a step open"):
                call()
    with pytest.raises(RoundFailed if world.rank == 0 else StepFailed):
        world.step(deadline=-1 if world.rank == 0 else None).commit()


def ctrl_c_ends_a_wait_and_fails_the_step(world):
    def interrupt(number, frame):
        if world.status()["stage"] == "in a step":
            raise KeyboardInterrupt
        signal.setitimer(signal.ITIMER_REAL, 0.1)

    halo, field, round = ring(world), np.ones(3), world.status()["decided"] + 1
    if world.rank == 0:
        signal.signal(signal.SIGALRM, interrupt)
        with pytest.raises(KeyboardInterrupt), world.step():
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            halo.combine("sum", field)
    else:
        with pytest.raises(RoundFailed, match="rank 0"):
            world.outcome(round)
    with pytest.raises(StepFailed, match="rank 0"), world.step():
        pass
    assert (field == 1).all()


with coscatter.join() as world:
    globals()[sys.argv[1]](world)
    with world.step():
        assert world.allreduce("sum", 100) == 300
print("passed")
