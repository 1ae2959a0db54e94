"""Each rank in turn is the only one with values."""

import itertools
import time

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, located

PLAIN = ["i8", "u8", "f8", "i4", "u4", "f4"]


def is_same(found, due):
    return found.dtype == due.dtype and np.array_equal(found, due)


def scatters(world, giver):
    layout, gives = Layout.blocks(2 * world.size, world.size), world.rank == giver
    cells = list(range(1, layout.cells, 2)) * gives
    pattern = world.pattern(layout, cells, first_index=1)
    for dtype in [*PLAIN, "c16", "c8"]:
        values = np.full(world.size, 7, dtype) if gives else []
        fill = 3 + 3j if dtype[0] == "c" else 3
        for result in [
            world.scatter(layout, "sum", cells, values, fill=fill, first_index=1, stored=False),
            world.begin(layout, "sum", cells, np.array(values), fill=fill, first_index=1).wait(),
            pattern.scatter("sum", values, fill=fill),
            pattern.begin("sum", values, fill=fill).wait(),
        ]:
            assert is_same(result.local, np.array([7, fill], dtype))
        assert is_same(result.read([1]), np.array([7], dtype))
    for dtype, none in itertools.product(PLAIN, [[], located([], [])]):
        pairs = located(np.full(world.size, 7, dtype), np.int32(5))
        result = world.scatter(layout, "minloc", cells, pairs if gives else none, first_index=1)
        assert is_same(result.local[:1], pairs[:1])


def gathers(world, giver):
    layout = Layout.ranges([range(3 * (rank == giver)) for rank in range(world.size)], components=2)
    pattern = world.pattern(layout, [2, 0, 2])
    for dtype in PLAIN:
        table = np.arange(6, dtype=dtype).reshape(3, 2)
        block = table if world.rank == giver else []
        assert is_same(world.gather(layout, block, [2, 0, 2]), table[[2, 0, 2]])
        assert is_same(pattern.gather(block), table[[2, 0, 2]])
        assert is_same(world.gather(layout, block, []), table[:0])
    block = np.full((3, 2), 1j) if world.rank == giver else []
    assert (pattern.gather(block, out=np.empty((3, 2), complex)) == 1j).all()


def others(world, giver):
    gives = world.rank == giver
    world.checkpoint(0, [], np.ones((2, 3), "i4") if gives else [])
    assert (world.last_checkpoint().item_bytes, world.last_checkpoint().items) == (12, 2)
    field = np.array([1, 2], "i4") if gives else []
    world.shared([9, 9] * gives).combine("sum", field)
    assert list(field) == [3, 3] * gives
    nodes, pairs = world.shared([9, 9] * gives), located([2.0, 1.0], [5, 6]) if gives else []
    nodes.combine("xor", field, np.zeros(2 * gives, "i4"))
    nodes.combine("minloc", pairs)
    assert not gives or (list(field), pairs.tolist()) == ([0, 0], [(1, 6)] * 2)


def failures(world):
    layout, last = Layout.blocks(world.size, world.size), world.rank == world.size - 1
    ones = [1] * last
    for fault, cells, keywords in [
        ("mismatch", ones, {"tag": int(last)}),
        ("mismatch", ones, {"fill": 1 if last else 0.5}),
        ("bad_input", [99] * last, {}),
        ("bad_input", [1], {}),
        ("bad_input", ones, {"tag": 0 if last else "none"}),
        ("bad_input", ones, {"tag": "none" if last else 0}),
    ]:
        with pytest.raises(RoundFailed) as failure:
            world.scatter(layout, "sum", cells, ones, **keywords)
        assert failure.value.fault == fault, failure.value


def blame(world):
    """Rank 0 takes the wrong type of rank 1, and rank 2 has it from rank 0."""
    layout, values = Layout.blocks(1, world.size), [[], np.ones(1, "f4"), [], [1.0], [1.0], [1.0]][world.rank]
    if world.rank > 2:
        time.sleep(0.3)  # In any order the same rank is named.
    with pytest.raises(RoundFailed) as failure:
        world.scatter(layout, "sum", [0] * len(values), values)
    assert failure.value.ranks == (1,), failure.value


with coscatter.join(budget="16MiB") as world:
    for giver, calls in itertools.product(range(world.size), [scatters, gathers, others]):
        calls(world, giver)
    for op, dtype in [("sum", "f8"), ("or", "i8")]:
        result = world.scatter(Layout.blocks(world.size, world.size), op, [], [])
        assert is_same(result.local, np.zeros(1, dtype))
    if world.size > 1:
        failures(world)
    if world.size == 6:
        blame(world)
print("passed")
