"""Calls that are interrupted, short of memory or unlike each other, on two ranks. The argument names the case."""

import contextlib
import itertools
import os
import resource
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

import coscatter
from coscatter import Cancelled, InDoubt, Layout, RoundFailed, UsageError


class TimeIsUp(Exception):
    pass


def until(is_so):
    while not is_so():
        time.sleep(0.01)


@contextlib.contextmanager
def handled(world, act):
    """A handler calls `act` in rank 0's call, once its round has been decided beneath that handler."""
    name = world.allreduce("sum", np.random.default_rng().integers(2**60))
    is_in_handler, last = Path(tempfile.gettempdir(), f"handler-{name}"), world.status()["decided"] + 1
    if world.rank == 1:
        until(is_in_handler.exists)
        yield
        return

    def handler(number, frame):
        if world.status()["stage"] == "idle":
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            return
        is_in_handler.touch()
        until(lambda: world.status()["decided"] >= last)
        with contextlib.suppress(RoundFailed):
            world.outcome(last)
        act()

    signal.signal(signal.SIGALRM, handler)
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    yield


@contextlib.contextmanager
def interrupted(world, /):
    def interrupt():
        raise TimeIsUp

    with handled(world, interrupt), contextlib.nullcontext() if world.rank else pytest.raises(TimeIsUp):
        yield


def an_interrupted_call_changes_no_array_and_leaves_its_commit(world):
    layout, array = Layout.blocks(2, 2), np.ones(1)
    nodes, pattern = world.shared([7]), world.pattern(layout, [0, 1])
    with interrupted(world):
        pattern.scatter("sum", [2.0, 2.0], out=array)
    assert array == [1, 4][world.rank]
    with interrupted(world), world.accumulate(layout, "sum", out=array) as writes:
        writes.add([0, 1], [3.0, 3.0])
    assert array == [1, 6][world.rank]
    with interrupted(world):
        nodes.combine("sum", array)
    if world.rank == 0:
        assert array == 1
        nodes.resume(array)
    assert array == 7


def an_interruption_at_the_end_of_a_halos_block_leaves_its_round_to_resume(world):
    nodes, array = world.shared([7]), np.ones(1)
    with interrupted(world), nodes.begin("sum", array):
        pass
    if world.rank == 0:
        assert array == 1
        nodes.resume(array)
    assert array == 2


def an_interruption_at_the_end_of_a_block_leaves_its_unstored_result_to_be_opened(world):
    layout, out = Layout.blocks(2, 2), np.zeros(1)
    with interrupted(world):
        asked = world.status()["decided"] + 1
        with world.begin(layout, "sum", [0, 1], [1.0, 1.0], out=out, stored=False):
            pass
    assert out == 2 * world.rank
    if world.rank == 0:
        assert world.outcome(asked) is not None
        assert world.open(world.outcome(asked), layout).local == 2


def an_unstored_round_that_is_dropped_before_its_commit_can_be_opened_until_the_next_call(world):
    layout = Layout.blocks(2, 2)
    for step in range(300):
        asked = world.status()["decided"] + 1
        pending = world.begin(layout, "sum", [0, 1], [step, step], stored=False)
        pending.ready(step * 1e-5)
        del pending
        commit = world.outcome(asked)
        assert commit is not None
        assert world.open(commit, layout).local == 2 * step
    world.allreduce("sum", 1)
    with pytest.raises(UsageError, match="keeps no result"):
        world.open(commit, layout)


def a_gather_of_complex_and_of_located_values_is_a_mismatch(world):
    layout, blocks = Layout.blocks(2, 2), [np.array([1 + 2j]), coscatter.located([3.0], [4])]
    for gather in [lambda block: world.gather(layout, block, [0, 1]), world.pattern(layout, [0, 1]).gather]:
        with pytest.raises(RoundFailed, match="complex.*located|located.*complex") as failure:
            gather(blocks[world.rank])
        assert failure.value.fault == "mismatch"
    # A rank in Rust has only plain numbers for either.
    for block in blocks:
        parts = block.view(float).reshape(1, 2)
        mine = [(layout, block), (Layout.blocks(2, 2, components=2), parts)][world.rank]
        assert world.gather(*mine, [1 - world.rank]).tobytes() == block.tobytes()


def pairs_go_with_their_parts_though_either_block_is_empty(world):
    for pairs, owner in itertools.product([np.array([1 + 2j]), coscatter.located([3.0], [4])], range(2)):
        layout = Layout.ranges([range(1 - owner), range(1 - owner, 1)], components=1 + world.rank)
        block = [pairs, pairs.view(float).reshape(1, 2)][world.rank][: int(world.rank == owner)]
        for got in world.gather(layout, block, [0]), world.pattern(layout, [0]).gather(block):
            assert (got.dtype, got.tobytes()) == (block.dtype, pairs.tobytes())


def a_round_whose_block_was_left_is_not_resumed_into_another_field(world):
    nodes, outer, inner = world.shared([7]), np.ones(1), np.full(1, 100.0)
    with contextlib.suppress(TimeIsUp), nodes.begin("sum", outer):
        with nodes.begin("sum", inner):
            pass
        raise TimeIsUp
    with pytest.raises(UsageError):
        nodes.resume(inner)
    nodes.resume(outer)
    assert (outer, inner) == (2, 200)


def a_round_whose_block_was_left_is_resumed_on_a_rank_without_boxes(world):
    boxes = [[[(0, 4)], [(4, 8)]], []][world.rank]
    halo = world.halo(world.grid([8], boxes, periodic=True), 1)
    for again in (lambda field: field, list):
        field = [np.ones(6) for _ in boxes]
        with contextlib.suppress(TimeIsUp), halo.begin("sum", field):
            raise TimeIsUp
        halo.resume(again(field))
        assert all(it.tolist() == [1, 2, 1, 1, 2, 1] for it in field)


def a_refused_round_whose_block_was_left_gives_its_failure_when_it_is_resumed(world):
    nodes, field = world.shared([7]), np.ones(1, [float, bool][world.rank])
    with contextlib.suppress(TimeIsUp), nodes.begin("sum", field):
        raise TimeIsUp
    with pytest.raises(RoundFailed, match="no writeable"):
        nodes.resume(field)


def a_forked_child_cannot_add_to_an_accumulation(world):
    with world.accumulate(Layout.blocks(2, 2), "sum") as writes:
        if (child := os.fork()) == 0:
            try:
                writes.add([0], [1.0])
            finally:
                os._exit(sys.exc_info()[0] is not UsageError)
        assert os.waitpid(child, 0)[1] == 0
        writes.add([0, 1], [1.0, 1.0])
    assert writes.result.local == 2


def doubt_behind_a_failure(world, values, /):
    """Rank 0's allreduce is in doubt behind a round that rank 1 then fails. Gives the number that the doubt names."""
    name = world.allreduce("sum", np.random.default_rng().integers(2**60))
    is_in_doubt = Path(tempfile.gettempdir(), f"doubt-{name}")
    if world.rank == 1:
        until(is_in_doubt.exists)
        with pytest.raises(RoundFailed):
            world.refuse("the old failure")
        return None
    pending = world.begin(Layout.blocks(2, 2), "sum", [0], [1.0])
    with pytest.raises(InDoubt) as doubt:
        world.allreduce("sum", np.ones(values), deadline=0)
    is_in_doubt.touch()
    with pytest.raises(RoundFailed):
        pending.wait()
    return doubt.value.round


def a_cancelled_call_of_two_rounds_leaves_the_number_that_it_never_named_to_the_next(world):
    if named := doubt_behind_a_failure(world, 2000):
        with pytest.raises(Cancelled):
            world.outcome(named)
    result = world.scatter(Layout.blocks(2, 2), "sum", [0], [1.0])
    assert world.outcome(result.round).round == result.round


def an_interrupted_call_takes_over_the_number_of_a_cancelled_one(world):
    named = doubt_behind_a_failure(world, 2000)
    with interrupted(world):
        world.wants_checkpoint()
    if named:
        assert world.status()["decided"] == named
        world.outcome(named)


def a_checkpoint_passes_on_the_failure_that_its_iterable_of_rounds_has_met(world):
    begun = [world.begin(Layout.blocks(2, 2), "sum", [0], [1.0], tag=world.rank)]
    with pytest.raises(RoundFailed) as failure:
        world.checkpoint(0, (it.wait() for it in begun), b"")
    assert failure.value.fault == "mismatch"
    with pytest.raises(RoundFailed) as failure:
        world.checkpoint(0, (1 // it for it in [0]), b"")
    assert isinstance(failure.value.__cause__, ZeroDivisionError)


def a_halo_takes_a_flat_field_beside_one_with_an_array_for_each_box(world):
    grid = Layout.grid([4], [[[(0, 1)], [(1, 2)]], [[(2, 3)], [(3, 4)]]], periodic=True)
    flat, listed = np.ones(6), [np.full(3, 2.0), np.full(3, 2.0)]
    world.halo(grid, 1).combine("sum", flat, listed)
    assert np.array_equal(flat, [1, 3, 1] * 2) and np.array_equal(listed, [[2, 6, 2]] * 2)


def nested_blocks_that_a_doubt_has_ended_resume_into_their_own_fields(world):
    nodes, outer, inner = world.shared([7]), np.ones(1), np.full(1, 10.0)
    name = world.allreduce("sum", np.random.default_rng().integers(2**60))
    is_in_doubt = Path(tempfile.gettempdir(), f"doubt-{name}")
    with contextlib.suppress(InDoubt), nodes.begin("sum", outer) as first:
        until(first.ready)
        if world.rank == 1:
            until(is_in_doubt.exists)
        with contextlib.suppress(RoundFailed), nodes.begin("sum", inner, deadline=[0, None][world.rank]):
            pass
    is_in_doubt.touch()
    if world.rank == 0 and outer == 1:
        nodes.resume(outer[:])
        with contextlib.suppress(RoundFailed):
            nodes.resume(inner[:])
    assert outer == 2 and inner == world.allreduce("max", inner)


def an_interrupted_question_is_answered_when_it_is_asked_again(world):
    for call, due in [
        (world.wants_checkpoint, False),
        (lambda: world.grid([2], [(world.rank, world.rank + 1)]), Layout.even_grid([2], [2])),
    ]:
        with interrupted(world):
            assert call() == due
        assert world.rank == 1 or call() == due


def a_question_is_a_new_one_once_outcome_has_given_the_commit_of_the_last(world):
    with interrupted(world):
        asked = world.status()["decided"] + 1
        world.wants_checkpoint()
    world.outcome(asked)
    world.wants_checkpoint()
    assert world.status()["decided"] == asked + 1


def doubt_of_a_grids_last_round(world, mine, /):
    """Rank 0 is left in doubt of that round, whose number this gives. Rank 1 holds it up, by a doubt of the first."""
    name = world.allreduce("sum", np.random.default_rng().integers(2**60))
    is_in_handler = [Path(tempfile.gettempdir(), f"handler-{name}-{rank}") for rank in range(2)]
    last = world.status()["decided"] + 2
    doubted = last - world.rank

    def handler(number, frame):
        status = world.status()
        if status["stage"] == "idle" or status["decided"] < doubted - 1:
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            return
        is_in_handler[world.rank].touch()
        until(lambda: world.status()["decided"] >= doubted)
        world.outcome(doubted)
        raise TimeIsUp

    if world.rank == 0:
        until(is_in_handler[1].exists)
    signal.signal(signal.SIGALRM, handler)
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    with pytest.raises(TimeIsUp):
        world.grid([2], mine)
    if world.rank == 1:
        until(is_in_handler[0].exists)
        world.grid([2], mine)
    return last


def a_grid_in_doubt_is_given_though_the_next_round_has_failed_without_this_rank(world):
    mine = [(world.rank, world.rank + 1)]
    asked = doubt_of_a_grids_last_round(world, mine)
    if world.rank == 0:
        until(lambda: world.status()["decided"] > asked)
        world.outcome(asked)
        assert world.grid([2], mine) == Layout.even_grid([2], [2])
    with pytest.raises(RoundFailed) as failure:
        if world.rank == 0:
            world.grid([2], mine)
        with pytest.raises(InDoubt):
            world.gather(Layout.blocks(2, 2), [1], [0], deadline=0)
        world.outcome(asked + 1)
    assert failure.value.fault == "gave_up"


def a_grid_in_doubt_that_has_failed_is_not_given(world):
    mine = [(world.rank, world.rank + 1)]
    with interrupted(world), contextlib.suppress(RoundFailed):
        world.refuse("no reason") if world.rank else world.grid([2], mine)
    if world.rank == 0:
        with pytest.raises(Cancelled, match="no reason"):
            world.grid([2], mine)
    assert world.grid([2], mine) == Layout.even_grid([2], [2])


def the_second_round_of_an_allreduce_has_no_time_if_the_first_has_used_it_up(world):
    def let_the_deadline_pass():
        time.sleep(3)

    with pytest.raises((InDoubt, RoundFailed)) as ended, handled(world, let_the_deadline_pass):
        world.allreduce("sum", np.ones(2000), deadline=[3, None][world.rank])
    with pytest.raises((RoundFailed, Cancelled)) as failure:
        world.outcome(ended.value.round)
    assert failure.value.fault == "gave_up"


def a_handlers_exception_leaves_an_accumulation_and_its_failure_comes_next(world):
    layout, cells = Layout.blocks(4_000_000, 2), np.arange(4_000_000)
    with interrupted(world):
        if world.rank == 0:
            with world.accumulate(layout, "sum", dtype=cells.dtype) as writes:
                writes.add(cells, cells)
    with pytest.raises(RoundFailed, match="no reason"):
        world.refuse("no reason") if world.rank else world.allreduce("sum", 1)


def an_exception_in_an_accumulation_hides_no_other_failure(world):
    layout = Layout.blocks(2, 2)
    for cell, tag, fault in [(0, world.rank, "mismatch"), (9, 0, "bad_input")]:
        world.begin(layout, "sum", [cell], [1.0], tag=tag)
        with pytest.raises(Cancelled) as ended, world.accumulate(layout, "sum"):
            if world.rank == 0:
                raise ValueError
        assert ended.value.fault == fault


def no_signal_is_lost_while_an_exception_fails_a_round(world):
    class Signalling(Exception):
        def __repr__(self):
            signal.raise_signal(signal.SIGINT)

        __str__ = __repr__

    def fail(*_):
        raise Signalling

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt), world.accumulate(Layout.blocks(2, 2), "sum"):
        fail()
    with pytest.raises(Cancelled, match="unfinished"):
        world.allreduce("sum", 1)
    with pytest.raises(KeyboardInterrupt):
        world.scatter_from(Layout.blocks(2, 2), "sum", 1, fail)


def ctrl_c_in_a_callback_is_the_only_news_of_its_failure(world):
    def writes(step):
        if (step % 2, world.rank) == (1, 0):
            raise KeyboardInterrupt
        return [0, 1], [float(step)] * 2

    for step in range(40):
        try:
            result = world.scatter_from(Layout.blocks(2, 2), "sum", 1, lambda *_, step=step: writes(step))
        except [KeyboardInterrupt, RoundFailed][world.rank] as error:
            assert step % 2 == 1 and getattr(error, "fault", "bad_input") == "bad_input"
        else:
            assert result.local == 2 * step


def a_halos_round_is_resumed_after_an_exception_has_ended_its_block(world):
    nodes, field = world.shared([7]), np.ones(1)
    for total in [2, 4, 8, 16, 32]:
        try:
            with nodes.begin("sum", field):
                1 / world.rank
        except ZeroDivisionError:
            assert field == total / 2
            nodes.resume(field)
        assert field == total
    for _ in range(5):
        with contextlib.suppress(TimeIsUp), nodes.begin("sum", field):
            raise TimeIsUp
    for pending in [world.begin(Layout.blocks(2, 2), "sum", [0], [1]) for _ in range(3)]:
        pending.wait()
    nodes.combine("sum", field)
    with pytest.raises(UsageError, match="no round of this halo"):
        nodes.resume(field)
    assert field == 64


def a_halos_commit_needs_no_more_memory(world):
    copies = [1, 2_000_000][world.rank]
    nodes, field = world.shared(np.zeros(copies, int)), np.ones((copies, 6))
    pending, limits = nodes.begin("sum", field), resource.getrlimit(resource.RLIMIT_AS)
    assert pending.ready(100)
    used = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    if world.rank == 1:
        resource.setrlimit(resource.RLIMIT_AS, (used + (20 << 20), limits[1]))
    pending.wait()
    resource.setrlimit(resource.RLIMIT_AS, limits)
    assert (field == 2_000_001).all()


def a_halo_refuses_an_operation_that_its_items_lack(world):
    nodes, located = world.shared([7]), coscatter.located([1.0], [70])
    for op, field in [
        ("max", np.array([1 + 9j])),
        ("minloc", np.array([1 + 9j])),
        ("min", located),
        ("sum", located),
        ("minloc", np.ones((1, 2))),
    ]:
        for call in [nodes.combine, lambda *arguments: nodes.begin(*arguments).wait()]:
            with pytest.raises(RoundFailed, match="bad input.* (complex|located) values"):
                call(op, field)


def a_halo_refuses_fields_that_overlap_in_part(world):
    nodes, array = world.shared([7, 8]), np.ones(4)
    windows = np.lib.stride_tricks.as_strided(array, (2, 2), (8, 8))
    for fields in [(array[:2], array[1:3]), (array[:2], array[1::-1]), (windows,)]:
        with pytest.raises(RoundFailed, match="overlap|share their memory"):
            nodes.combine("sum", *fields)
    nodes.combine("sum", array[::2], array[1::2])
    assert (array == 2).all()


def flat_fields_of_empty_boxes_count_as_whole_fields(world):
    grid = Layout.grid((2, 1), [[[(0, 1), (0, 1)], [(1, 2), (0, 1)]], [[(0, 0), (0, 0)]] * 2], periodic=True)
    for count in [1, 2, 3]:
        fields = [np.ones([6, 0][world.rank]) for _ in range(count)]
        world.halo(grid, [1, 0]).combine("sum", *fields)
        assert world.rank == 1 or np.array_equal(fields, [[1, 3, 1] * 2] * count)


def an_empty_list_takes_the_type_that_its_call_shows_or_that_of_the_others(world):
    layout, ones = Layout.blocks(2, 2), [1] * world.rank
    assert world.scatter(layout, "or", ones, ones).local == world.rank
    assert world.pattern(layout, ones).scatter("sum", ones, out=np.empty(1, int)).local == world.rank
    assert world.scatter(layout, "sum", ones, ones).local == world.rank


def rounds_that_a_failure_has_ended_leave_their_arrays_to_the_retry(world):
    layout, fields = Layout.blocks(2, 2), [np.ones(1) for _ in range(3)]

    def begin(field, tag=0):
        return world.begin(layout, "sum", [0], field, out=field, tag=tag)

    committed, failed, cancelled = map(begin, fields, [0, world.rank, 0])
    with pytest.raises(RoundFailed):
        failed.wait()
    assert [it.flags.writeable for it in fields] == [False, True, True]
    for pending in [committed, *map(begin, fields[1:])]:
        pending.wait()
    with pytest.raises(Cancelled), cancelled:
        assert np.array_equal(fields, [[2 - 2 * world.rank]] * 3)
    writes = world.accumulate(layout, "sum", out=fields[0])
    with pytest.raises(RoundFailed):
        writes.add([0.5], [1.0])
    begin(fields[0]).wait()


def ranks_that_divide_their_values_differently_are_a_mismatch(world):
    nodes, table = world.shared([7]), np.arange(6.0).reshape(2, 3)
    for call, arguments in [
        (world.allreduce, [[table], [table.T]]),
        (world.allreduce, [[np.ones((2, 900))], [np.ones((900, 2))]]),
        (nodes.combine, [[np.array([1 + 2j])], [np.ones((1, 2))]]),
        (nodes.combine, [[np.ones(1), np.ones((1, 3))], [np.ones((1, 3)), np.ones(1)]]),
    ]:
        with pytest.raises(RoundFailed) as failure:
            call("sum", *arguments[world.rank])
        assert failure.value.fault == "mismatch"
    for shaped in [table, np.ones((2, 900))]:
        mine = [shaped, shaped.ravel()][world.rank]
        assert np.array_equal(world.allreduce("sum", mine), 2 * mine)
    vector = np.ones((1, 2))
    for total in [2, 4, 8]:
        nodes.combine("sum", *([vector] if world.rank else vector.T))
        assert (vector == total).all()


with coscatter.join(budget="16MiB") as world:
    globals()[sys.argv[1]](world)
    assert world.allreduce("sum", 100) == 200
print("passed")
