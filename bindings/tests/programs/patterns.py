"""Patterns from Python, against the calls that are given their indices."""

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, UsageError


def the_bits_are_those_without_a_pattern(world, layout, cells, shape):
    random, given = np.random.default_rng(world.rank), cells.copy()
    pattern = world.pattern(layout, given, first_index=1)
    given[...] = 0
    assert pattern.layout == layout and pattern.bytes >= 4 * np.prod(shape)
    numbers = random.normal(size=shape) * 2.0 ** random.integers(-40, 40, shape)
    located = coscatter.located(numbers, random.integers(0, 9, shape))
    for op, values in [("sum", numbers), ("max", numbers.astype("f4")), ("sum", numbers * (1 + 2j)), ("minloc", located)]:
        found, expected = pattern.scatter(op, values, tag=7), world.scatter(layout, op, cells, values, first_index=1)
        assert (found.local.tobytes(), found.local.shape, found.tag) == (expected.local.tobytes(), expected.local.shape, 7)
        wanted = world.gather(layout, expected.local, cells, first_index=1)
        out = np.empty_like(wanted)
        assert pattern.gather(found.local, out=out) is out
        assert pattern.gather(found.local).tobytes() == out.tobytes() == wanted.tobytes()


def bad_input_on_one_rank_fails_everywhere(world):
    layout, is_last = Layout.blocks(10, world.size), world.rank == world.size - 1
    good, bad = world.pattern(layout, [0, 9]), world.pattern(layout, [0, 10 if is_last else 9])
    block = np.zeros(len(layout.block(world.rank)))
    for call in [
        lambda: bad.scatter("sum", [1.0, 2.0]),
        lambda: bad.gather(block),
        lambda: good.scatter("sum", "words" if is_last else [1.0, 2.0]),
        lambda: good.gather(block, out=np.zeros(3 if is_last else 2)),
    ]:
        with pytest.raises(RoundFailed, match=f"rank {world.size - 1} gave bad input"):
            call()
    with pytest.raises(UsageError, match="integers"):
        world.pattern(layout, [0.5])
    assert good.scatter("sum", [1, 2], fill=-1).read([0, 1, 9]).tolist() == [world.size, -1, 2 * world.size]


def a_transposed_box_is_refused(world):
    grid, is_last = Layout.even_grid((3, 2 * world.size), (1, world.size)), world.rank == world.size - 1
    pattern, box = world.pattern(grid, [[0, 1]]), np.zeros((3, 2))
    with pytest.raises(RoundFailed, match=f"rank {world.size - 1} gave bad input"):
        pattern.gather(box.T.copy() if is_last else box)
    with pytest.raises(UsageError, match="block has shape"):
        pattern.scatter("sum", [1.0]).merge_into(box.T.copy())


with coscatter.join() as world:
    random = np.random.default_rng(100 + world.rank)
    count = 0 if world.rank == 1 else 5000
    nodes = Layout.blocks(900, world.size, components=3)
    the_bits_are_those_without_a_pattern(world, nodes, random.integers(1, 901, count), (count, 3))
    grid = Layout.even_grid((30, 20), (1, world.size), order="F")
    the_bits_are_those_without_a_pattern(world, grid, random.integers(1, [31, 21], (count, 2)), count)
    bad_input_on_one_rank_fails_everywhere(world)
    a_transposed_box_is_refused(world)
print("passed")
