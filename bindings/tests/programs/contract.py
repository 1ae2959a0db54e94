"""The contract, as a Python program sees it. Each rank runs the one case that the argument names."""

import contextlib
import ctypes
import gc
import json
import math
import multiprocessing
import os
import signal
import sys
import threading
import time
import tracemalloc
from pathlib import Path

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed

CELLS = 101


def writes(rank, dtype):
    """Skewed writes, and none at all from rank 2."""
    random, count = np.random.default_rng(rank), 0 if rank == 2 else 3000
    cells = random.zipf(1.5, count) % (CELLS - 1)
    if np.issubdtype(dtype, np.integer):
        return cells, random.integers(np.iinfo(dtype).min, np.iinfo(dtype).max, count, dtype)
    return cells, (random.normal(size=count) * 10.0 ** random.integers(-20, 20, count)).astype(dtype)


def all_writes(world, dtype):
    return (np.concatenate(part) for part in zip(*(writes(rank, dtype) for rank in range(world.size))))


def expect_cells(result, expected, first=0):
    np.testing.assert_array_equal(result.read(first + np.arange(len(expected))), expected, strict=True)
    mine = result.local_cells
    np.testing.assert_array_equal(result.local, expected[mine.start - first : mine.stop - first], strict=True)
    assert result.first_index == first


def operations_agree_with_numpy(world, grid):
    for dtype, index in zip(["i4", "i8", "u4", "u8", "f4", "f8"], ["u8", "u4", "i8", "i4", "i4", "i8"]):
        if dtype[0] == "f":
            operations = [("max", np.maximum, -np.inf), ("min", np.minimum, np.inf)]
        else:
            limits = np.iinfo(dtype)
            operations = [("max", np.maximum, limits.min), ("min", np.minimum, limits.max)]
            operations += [("sum", np.add, 0), ("or", np.bitwise_or, 0), ("xor", np.bitwise_xor, 0)]
            operations += [("and", np.bitwise_and, ~np.zeros((), dtype))]
        for op, ufunc, identity in operations:
            expected = np.full(CELLS, identity, dtype)
            ufunc.at(expected, *all_writes(world, dtype))
            cells, values = writes(world.rank, dtype)
            expect_cells(world.scatter(grid, op, cells.astype(index), values), expected)


def float_sums_are_those_of_fsum(world, grid):
    cells, values = all_writes(world, "f8")
    exact = np.array([math.fsum(values[cells == cell]) for cell in range(CELLS)])
    rounded_as_it_goes = np.zeros(CELLS)
    np.add.at(rounded_as_it_goes, cells, values)
    assert (exact != rounded_as_it_goes).any()
    np.testing.assert_allclose(exact, rounded_as_it_goes, rtol=1e-9)
    expect_cells(world.scatter(grid, "sum", *writes(world.rank, "f8")), exact)


def ranges_components_fill_tag_and_first_index_hold(world, _):
    pairs = Layout.ranges([range(0)] * (world.size - 1) + [range(3)], components=2)
    values = np.asfortranarray([[1.0, 2.0], [3.0, 4.0]], "f4")
    result = world.scatter(pairs, "max", [1, 3], values, tag=42, fill=-7, first_index=1)
    for same in [result, world.open(world.last_committed(), pairs)]:
        expect_cells(same, np.array([[1, 2], [-7, -7], [3, 4]], "f4"), first=1)
        with pytest.raises(coscatter.UsageError, match="counted from 1"):
            same.read([0])
    assert (result.tag, result.layout, pairs.owner(0)) == (42, pairs, world.size - 1)
    with pytest.raises(RoundFailed, match="shape"):
        world.scatter(pairs, "sum", [0, 1, 2], np.ones((2, 3)))


def touched_cells_are_walked_and_merged(world, _):
    pairs, start = Layout.blocks(5 * world.size, world.size, components=2), 1 + 5 * world.rank
    written = 1 + 5 * ((world.rank + 1) % world.size) + np.array([4, 0])
    result = world.scatter(pairs, "max", written, [[7.0, 9.0], [1.0, 4.0]], fill=9, first_index=1)
    cells, values = result.touched()
    assert (cells.tolist(), values.tolist()) == ([start, start + 4], [[1, 4], [7, 9]])
    for mine in [np.full((5, 2), 3.0), np.full(10, 3.0)]:
        result.merge_into(mine)
        assert mine.ravel().tolist() == [3, 4, 3, 3, 3, 3, 3, 3, 7, 9]
    unaligned = np.zeros(81, "u1")[1:].view("f8")
    shapes = [np.zeros(9), np.zeros((2, 5)), np.zeros((5, 2), order="F"), np.zeros(20)[::2]]
    for unfit in [*shapes, np.zeros(10, "f4"), np.zeros(10, ">f8"), np.ma.zeros(10), [0.0] * 10, unaligned]:
        with pytest.raises(coscatter.UsageError):
            result.merge_into(unfit)
        assert not np.any(unfit)
    with pytest.raises(coscatter.UsageError, match="writeable"):
        result.merge_into(result.local)
    cells, values = world.scatter(pairs, "sum", [], np.zeros((0, 2))).touched()
    assert (cells.shape, values.shape) == ((0,), (0, 2))


def a_huge_array_has_no_dense_block(world, _):
    result = world.scatter(Layout.blocks(2**50, world.size), "sum", [2**50 - 1], [1])
    with pytest.raises(coscatter.NoMemory, match="touched cells"):
        result.local
    expected = [[2**50 - 1], [world.size]] if world.rank == world.size - 1 else [[], []]
    assert [part.tolist() for part in result.touched()] == expected


def awkward_arrays_are_read_rightly(world, grid):
    unaligned = np.frombuffer(b"-" + np.array([5.0, 6.0, 7.0]).tobytes(), "f8", offset=1)
    for values in [np.array([7.0, 0, 6, 0, 5])[::-2], unaligned, [5.0, 6.0, 7.0]]:
        result = world.scatter(grid, "max", np.arange(6)[::2], values)
        assert result.read([0, 2, 4]).tolist() == [5, 6, 7]
    assert result.read([]).size == 0
    cells, values = ([0], [1.0]) if world.rank else ([], [])
    assert world.scatter(grid, "sum", cells, values).read([0]) == world.size - 1
    with pytest.raises(coscatter.UsageError, match="negative"):
        result.read([-1])


def bad_arguments_on_one_rank_fail_the_round_on_all(world, grid):
    good = dict(layout=grid, op="sum", cells=[0], values=[1.0])
    for mistake, complaint in [
        (dict(cells=[-1]), "index -1"),
        (dict(cells=[0.0]), "integers"),
        (dict(cells=[True]), "bool"),
        (dict(cells=[[0]]), "one dimension"),
        (dict(values=np.ones(1, "f2")), "float16"),
        (dict(values=np.ones(1, np.dtype("f8").newbyteorder())), "native"),
        (dict(op="max", values=[1j]), "complex"),
        (dict(values=np.ma.array([1.0], mask=[True])), "masked"),
        (dict(values=[1.0, 2.0]), "2 values"),
        (dict(op="mean"), "mean"),
        (dict(layout=CELLS), "Layout"),
        (dict(tag=-1), "tag"),
        (dict(fill="none"), "fill"),
        (dict(deadline=-1), "seconds"),
    ]:
        with pytest.raises(RoundFailed, match=complaint) as raised:
            world.scatter(**good | (mistake if world.rank == world.size - 1 else {}))
        assert (raised.value.fault, raised.value.ranks) == ("bad_input", (world.size - 1,))
    assert world.scatter(**good).read([0]) == world.size


def arrays_go_in_and_out_without_a_copy(world, _):
    grid = Layout.blocks(1_000_000, world.size)
    cells, values = np.arange(grid.cells), np.ones(grid.cells)
    tracemalloc.start()  # NumPy reports its arrays to it.
    with world.begin(grid, "sum", cells, values) as pending:
        del cells, values  # The open round keeps them alive.
    result = pending.wait()
    block = result.local
    assert tracemalloc.get_traced_memory()[1] < 500_000
    assert np.shares_memory(block, result.local) and not block.flags.writeable
    with pytest.raises(ValueError):
        block.flags.writeable = True
    del pending, result
    gc.collect()
    for _ in range(5):
        world.scatter(grid, "sum", [0], [0.0])
    assert (block == world.size).all()


def writing_to_a_result_changes_nothing_that_is_read(world, _):
    """`ufunc.at` ignores the read-only flag, and so does compiled code."""
    for size, step in [(10, 1), (1_000_000, 1), (1_000_000, 1000)] * 3:
        grid = Layout.blocks(size * world.size, world.size)
        cells = np.arange(0, grid.cells, step)
        result = world.scatter(grid, "sum", cells, np.ones(len(cells)))
        expected = np.zeros(grid.cells)
        expected[cells] = world.size
        mine = expected[result.local_cells.start : result.local_cells.stop]
        assert (result.local == mine).all()
        with contextlib.suppress(ValueError):
            np.add.at(result.local, [0, 1], 40)
        for array in [result.local, *result.touched(), result.read([0])]:
            ctypes.memset(array[-1:].ctypes.data, 1, 8)
        commit = world.last_committed()
        world.scatter(grid, "sum", [0], [0.0])  # Now all ranks have written.
        ends = [start + at for start in range(0, grid.cells, size) for at in (0, 1, size - 1)]
        assert (result.read(ends) == expected[ends]).all()
        field = np.zeros(size)
        result.merge_into(field)
        assert (field == mine).all() and (world.open(commit, grid).local == mine).all()


def large_blocks_share_their_pages_with_local(world, _):
    def anonymous_and_shared_kib():
        fields = dict(line.split()[:2] for line in Path("/proc/self/smaps_rollup").read_text().splitlines())
        return int(fields["Pss_Anon:"]) + int(fields["Pss_Shmem:"])

    grid = Layout.blocks(8 << 20, world.size)
    result = world.scatter(grid, "sum", np.arange(grid.cells), np.ones(grid.cells))
    before = anonymous_and_shared_kib()
    assert result.local.sum() == grid.cells
    assert anonymous_and_shared_kib() - before < result.local.nbytes / 1024 / 8


def a_child_keeps_its_results_while_the_parent_goes_on(world, _):
    """The parent gives a dropped block's array to a later round, unless the child shares it."""
    grid = Layout.blocks(1_000_000 * world.size, world.size)
    cells, context = np.array(grid.block(world.rank)), multiprocessing.get_context("fork")

    def step(value):
        result = world.scatter(grid, "sum", cells, np.full(len(cells), value))
        assert (result.local == value).all()
        return result

    def check():
        go_on.wait()
        assert (held[0].local == 9).all() and (held[0].touched()[1] == 9).all()

    for value in range(9):
        step(value)
    held, go_on = [step(9)], context.Event()
    child = context.Process(target=check, daemon=True)
    child.start()
    held.clear()
    for value in range(10, 20):
        step(value)
    go_on.set()
    child.join()
    assert child.exitcode == 0


def many_held_results_keep_their_values_and_few_descriptors(world, _):
    grid, before = Layout.blocks(300_000, world.size), len(os.listdir("/proc/self/fd"))
    held = [world.scatter(grid, "sum", [0], [0], fill=value).local for value in range(1, 101)]
    assert all((block[1:] == value).all() for value, block in enumerate(held, 1))
    assert len(os.listdir("/proc/self/fd")) <= before + 70


def a_child_is_refused_a_round_that_a_thread_waits_for(world, grid):
    def wait():
        with pytest.raises(coscatter.UsageError, match="fork"):
            pending.wait()

    signal_file = Path(f"forked-{os.getppid()}")
    while world.rank and not signal_file.exists():
        time.sleep(0.01)
    pending = world.begin(grid, "sum", [0], [1])
    if world.rank == 0:
        threading.Thread(target=pending.ready, args=[100]).start()
        for _ in range(10):
            child = multiprocessing.get_context("fork").Process(target=wait, daemon=True)
            child.start()
            child.join(30)
            assert child.exitcode == 0
        signal_file.touch()
    assert pending.wait().read([0]) == world.size


def the_rounding_mode_changes_no_bit(world, grid):
    libm, upward = ctypes.CDLL("libm.so.6"), {"x86_64": 0x800, "aarch64": 0x400000}[os.uname().machine]
    field, values = np.ones(len(grid.block(world.rank)), "f4"), np.full(CELLS - 1, 1e-30, "f4")
    assert libm.fesetround(upward) == 0
    result = world.scatter(grid, "sum", np.arange(CELLS - 1), values, fill=0.7)
    result.merge_into(field)
    assert libm.fegetround() == upward
    libm.fesetround(0)
    assert (field == 1).all() and result.read([CELLS - 1]) == np.float32(0.7)


def arrays_are_read_only_while_a_round_has_them(world, grid):
    cells, table, halves = np.zeros(6, "i4"), np.ones((2, 3)), np.ones(12)
    flat, front, constant = table.ravel(), halves[:6], np.ones(6)
    constant.flags.writeable = False
    first, second, third = (world.begin(grid, "sum", cells, it) for it in (flat, front, constant))
    for array in (cells, table, flat, front):
        with pytest.raises(ValueError, match="read-only"):
            array[:] = 2
    halves[6:] = 2  # The other half of a double buffer.
    assert first.wait().read([0]) == 6 * world.size
    assert [it.flags.writeable for it in (cells, table, flat, front)] == [False, True, True, False]
    assert second.wait().read([0]) == third.wait().read([0]) == 6 * world.size
    assert [it.flags.writeable for it in (cells, front, constant)] == [True, True, False]

    subclass = np.ones(6).view(np.recarray)
    with world.begin(grid, "sum", cells, subclass):
        assert not subclass.flags.writeable
    for mistake in [dict(values=flat[:1]), dict(values=flat, tag=-1)]:
        with pytest.raises(RoundFailed):
            world.scatter(grid, "sum", cells, **mistake)
    assert subclass.flags.writeable and cells.flags.writeable and flat.flags.writeable
    world.begin(grid, "sum", cells, flat)  # Nobody waits for it.
    while not (cells.flags.writeable and flat.flags.writeable):
        time.sleep(0.01)


def writing_by_another_view_crashes_no_rank(world, _):
    grid = Layout.blocks(1_000_000, world.size)
    for wrong in [grid.cells - 1, grid.cells, -1, 2**62]:
        cells, values = np.zeros(grid.cells + 1, "i8"), np.ones(grid.cells + 1)
        pending = world.begin(grid, "sum", cells[1:], values[1:])
        while world.rank == 0 and not pending.ready(0.001):
            cells[:], values[:] = wrong, np.nan
        with contextlib.suppress(RoundFailed):
            pending.wait()
    assert world.scatter(grid, "sum", [0], [1]).read([0]) == world.size


def open_rounds_cancel_expire_and_reopen(world, grid):
    refused = world.begin(grid, "sum", [0], np.ones(1, "f2" if world.rank == 0 else "f8"))
    behind = world.begin(grid, "sum", [0], [1])
    with pytest.raises(RoundFailed):
        refused.wait()
    with pytest.raises(coscatter.Cancelled):
        behind.wait()
    bad, behind = world.begin(grid, "sum", [CELLS], [1]), world.begin(grid, "sum", [0], [1])
    with pytest.raises(RoundFailed):
        bad.wait()
    with pytest.raises(coscatter.Cancelled):
        behind.wait()
    results = [world.scatter(grid, "sum", [0], [tag], tag=tag) for tag in range(5)]
    assert results[0].stats["writes"] == 1 and isinstance(results[0].stats["exchanging"], float)
    assert [commit.tag for commit in world.kept()] == [1, 2, 3, 4]
    last = world.last_committed()
    assert (last.op, last.dtype, last) == ("sum", np.int64, world.outcome(results[4].round))
    assert world.open(last, grid).read([0]) == 4 * world.size
    assert world.open(last.round, grid).local.tobytes() == results[4].local.tobytes()
    with pytest.raises(coscatter.Expired):
        world.open(results[0].round, grid)
    with pytest.raises(coscatter.UsageError):
        world.open(last.round + 9, grid)
    with pytest.raises(coscatter.Expired):
        results[0].read([0, CELLS - 1])


def print_statistics(world, _):
    """As in contract.c."""
    cells = np.arange(50_000)
    time.sleep(world.rank == 1)
    stats = world.scatter(Layout.blocks(len(cells) * world.size, world.size), "sum", cells, 1 / (cells + 1)).stats
    print("stats", world.rank, world.host_name(world.rank), stats["bytes_sent"], stats["waiting"], json.dumps(stats))


def give_up_on_rank_0(world, grid, give_up):
    """The others call only once rank 0 has given up. All must then agree on the round's outcome."""
    signal_file = Path(f"gave-up-{os.getppid()}")
    try:
        if world.rank == 0:
            doubtful_round = give_up()
            signal_file.touch()
            world.outcome(doubtful_round)
        else:
            while not signal_file.exists():
                time.sleep(0.01)
            world.scatter(grid, "sum", [0], [1])
        committed = 1
    except RoundFailed as failure:
        assert (failure.fault, failure.ranks) == ("gave_up", (0,))
        committed = 0
    assert world.scatter(grid, "sum", [0], [committed]).read([0]) in (0, world.size)


def doubt_ends(world, grid):
    def miss_a_deadline():
        with pytest.raises(coscatter.InDoubt) as raised:
            world.scatter(grid, "sum", [0], [1], deadline=0.2)
        return raised.value.round

    give_up_on_rank_0(world, grid, miss_a_deadline)


def ctrl_c_ends_a_wait_during_which_other_threads_run(world, grid):
    first = world.scatter(grid, "sum", [0], [1]).round

    def interrupt():
        threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()  # It needs the GIL.
        with pytest.raises(KeyboardInterrupt):
            world.scatter(grid, "sum", [0], [1])
        return first + 1

    signal.signal(signal.SIGINT, signal.default_int_handler)
    give_up_on_rank_0(world, grid, interrupt)


def a_killed_rank_resumes(world, grid):
    if world.restarted:
        assert world.open(world.last_committed(), grid).read([50]) == 7 * world.size
    else:
        world.scatter(grid, "sum", [50], [7], first_index=1)
        if world.rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
    heard_of_restart = world.restarted
    while True:
        try:
            assert world.scatter(grid, "sum", [50], [8]).read([50]) == 8 * world.size
            break
        except RoundFailed as failure:
            assert failure.ranks == (1,)
            heard_of_restart |= failure.is_restart
    assert heard_of_restart


def a_killed_rank_with_a_worker_resumes(world, grid):
    if world.rank == 1 and not world.restarted:
        multiprocessing.get_context("fork").Process(target=time.sleep, args=[20]).start()
    a_killed_rank_resumes(world, grid)


if __name__ == "__main__":
    with coscatter.join() as joined:
        globals()[sys.argv[1]](joined, Layout.blocks(CELLS, joined.size))
    print("passed")
