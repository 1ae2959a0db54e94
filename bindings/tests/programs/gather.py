"""Gathers, as a Python program sees them."""

import os
import signal
import threading
import time
import tracemalloc
from pathlib import Path

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed


def mine(whole, layout, world):
    block = layout.block(world.rank)
    return whole[block.start : block.stop]


def gathers_agree_with_numpys_indexing(world):
    cells = np.random.default_rng(world.rank).zipf(1.5, 0 if world.rank == 2 else 3000) % 101
    for dtype, index in zip(["f4", "f8", "i4", "i8", "u4", "u8", "c16"], ["i4", "i8", "u4", "u8"] * 2):
        for shape in [(101,), (101, 3)]:
            layout = Layout.blocks(101, world.size, *shape[1:])
            whole = np.random.default_rng(7).integers(0, 1 << 20, shape).astype(dtype)
            got = world.gather(layout, mine(whole, layout, world), cells.astype(index) + 1, first_index=1)
            np.testing.assert_array_equal(got, whole[cells], strict=True)
    layout = Layout.blocks(101, world.size)
    assert world.gather(layout, mine(np.arange(202)[::2], layout, world), [100, 3]).tolist() == [200, 6]
    assert world.gather(layout, mine(np.arange(101), layout, world), []).shape == (0,)
    assert world.last_committed() is None and world.outcome(1) is None


def a_box_is_read_rightly_in_either_order(world):
    whole, cells = np.arange(3 * 2 * world.size).reshape(3, -1), np.array([[2, 0], [1, 2 * world.size - 1]])
    for order in "CF":
        grid = Layout.even_grid(whole.shape, (1, world.size), order=order)
        for array in [whole, np.asfortranarray(whole)]:
            got = world.gather(grid, array[:, 2 * world.rank : 2 * world.rank + 2], cells)
            np.testing.assert_array_equal(got, whole[tuple(cells.T)])


def no_array_is_copied(world):
    layout = Layout.blocks(1_000_000 * world.size, world.size)
    block, cells, out = np.ones(1_000_000), np.arange(1_000_000), np.zeros(1_000_000)
    tracemalloc.start()
    assert world.gather(layout, block, cells, out=out) is out
    assert tracemalloc.get_traced_memory()[1] < 100_000
    tracemalloc.stop()
    assert out.all() and block.flags.writeable and cells.flags.writeable


def bad_arguments_on_one_rank_fail_the_round_on_all(world):
    block, frozen = np.zeros((3, 2)), np.zeros((1, 2))
    frozen.flags.writeable = False
    good = dict(layout=Layout.blocks(3 * world.size, world.size, 2), block=block, cells=[0])
    for bad, words in [
        (dict(cells=[-1]), "index -1"),
        (dict(block=block[1:]), "block has 4 values"),
        (dict(block=block.T), "block has shape"),
        (dict(block=block.astype("f2")), "dtype"),
        (dict(out=np.zeros((1, 2), "f4")), "out must be"),
        (dict(out=np.zeros((2, 1))), "out must be"),
        (dict(out=frozen), "writeable"),
        (dict(out=block[:1]), "overlaps"),
        (dict(layout=None), "Layout"),
        (dict(tag="x"), "tag"),
    ]:
        with pytest.raises(RoundFailed, match=words) as raised:
            world.gather(**(good | bad if world.rank == world.size - 1 else good))
        assert raised.value.ranks == (world.size - 1,)


def a_deadline_or_ctrl_c_gives_the_round_up(world):
    """The others call only once rank 0 has given up."""
    call = Layout.blocks(world.size, world.size), np.ones(1), [1]
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for expected, deadline in [(coscatter.InDoubt, 0.2), (KeyboardInterrupt, None)]:
        number = world.scatter(call[0], "sum", [0], [1]).round + 1
        signal_file = Path(f"gather-{os.getppid()}-{number}")
        with pytest.raises(RoundFailed) as raised:
            if world.rank == 0:
                with pytest.raises(expected):
                    if not deadline:
                        threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()  # It needs the GIL.
                    world.gather(*call, deadline=deadline)
                signal_file.touch()
                world.outcome(number)
            while not signal_file.exists():
                time.sleep(0.01)
            world.gather(*call)
        assert (raised.value.fault, raised.value.ranks) == ("gave_up", (0,))


with coscatter.join() as joined:
    gathers_agree_with_numpys_indexing(joined)
    a_box_is_read_rightly_in_either_order(joined)
    no_array_is_copied(joined)
    bad_arguments_on_one_rank_fail_the_round_on_all(joined)
    if joined.size > 1:
        a_deadline_or_ctrl_c_gives_the_round_up(joined)
print("passed")
