"""Checkpoints, as a Python program sees them."""

import pickle
import tracemalloc

import numpy as np
import pytest

import coscatter
from coscatter import Expired, Layout, RoundFailed, UsageError

PARTICLE = np.dtype([("x", "f8", 2), ("id", "u4")])


def particles(rank):
    return np.array([((at, 0.5), rank) for at in range(3000 * (rank != 1))], PARTICLE)


def records_come_back_with_their_rounds(world):
    grid = Layout.blocks(3, world.size)
    mass = world.scatter(grid, "sum", [2], [1.5], tag=3)
    world.checkpoint(7, [mass, mass.round, world.last_committed()], particles(world.rank))
    for _ in range(70):
        world.scatter(grid, "sum", [0], [1])
    saved = world.last_checkpoint()
    assert (saved.tag, saved.ranks, saved.item_bytes) == (7, world.size, 20)
    assert [commit.tag for commit in saved.rounds] == [3] * 3 and saved.own_items == saved.items_of(
        world.rank
    )
    assert world.open(saved.rounds[0], grid).read([2]) == [1.5 * world.size]
    assert world.open(saved.rounds[0].round, grid).read([2]) == [1.5 * world.size]
    everyone = np.concatenate([particles(rank) for rank in range(world.size)])
    np.testing.assert_array_equal(world.restore(saved, dtype=PARTICLE), particles(world.rank), strict=True)
    np.testing.assert_array_equal(
        world.restore(saved, range(5, saved.items), PARTICLE), everyone[5:], strict=True
    )
    world.checkpoint(8, [], pickle.dumps({"rank": world.rank}))
    with pytest.raises(Expired):
        world.restore(saved, range(1))
    assert pickle.loads(world.restore(world.last_checkpoint())) == {"rank": world.rank}


def rows_are_items_in_any_order_of_memory_and_are_not_copied_in_c_order(world):
    table = np.arange(600_000.0).reshape(-1, 3) + world.rank
    world.checkpoint(1, [], np.asfortranarray(table)[::2])
    np.testing.assert_array_equal(
        world.restore(world.last_checkpoint(), dtype=float), table[::2], strict=True
    )
    out = np.zeros_like(table)
    tracemalloc.start()
    world.checkpoint(2, [], table)
    assert world.restore(world.last_checkpoint(), out=out) is out
    assert tracemalloc.get_traced_memory()[1] < table.nbytes / 10 and table.flags.writeable
    np.testing.assert_array_equal(out, table)


def mistakes_are_named_and_change_nothing(world):
    saved, rows = world.last_checkpoint(), np.zeros((2, 3))
    for arguments, words in [
        ((-1, [], rows), "tag"),
        ((1, 5, rows), "rounds must be a list"),
        ((1, [99], rows), "names round 99"),
        ((1, [], [{}, {}]), "Python objects"),
        ((1, [], 1.5), "a row for each item"),
        ((1, [], np.ma.masked_equal(rows, 0)), "masked"),
    ]:
        with pytest.raises(RoundFailed, match=words):
            world.checkpoint(*(arguments if world.rank == 0 else (1, [], rows)))
    assert world.last_checkpoint() == saved
    for keywords, words in [
        ({"items": range(saved.items + 1)}, "the checkpoint has"),
        ({"items": range(0, 4, 2)}, "steps of 1"),
        ({"dtype": "c16"}, "dtype of 16"),
        ({"dtype": object}, "Python objects"),
        ({"items": range(2), "out": rows.T}, "C order"),
        ({"items": range(2), "out": np.zeros((3, 2))}, "3 rows"),
        ({"items": range(2), "out": np.zeros(5)}, "room for 40"),
    ]:
        with pytest.raises(UsageError, match=words):
            world.restore(saved, **keywords)


with coscatter.join() as joined:
    assert joined.last_checkpoint() is None
    records_come_back_with_their_rounds(joined)
    rows_are_items_in_any_order_of_memory_and_are_not_copied_in_c_order(joined)
    mistakes_are_named_and_change_nothing(joined)
print("passed")
