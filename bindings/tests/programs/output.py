"""Scatters into an array of the caller's."""

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed


def ways(world, layout, op, cells, values):
    def chunk(start, stop):
        return cells[start:stop], values[start:stop]

    return [
        lambda **more: world.scatter(layout, op, cells, values, **more),
        lambda **more: world.begin(layout, op, cells, values, **more).wait(),
        lambda **more: world.pattern(layout, cells).scatter(op, values, **more),
        lambda **more: world.scatter_from(layout, op, len(cells), chunk, dtype=values.dtype, **more),
    ]


def it_takes_the_block_and_the_kept_round_has_its_own(world, layout, cells, shape):
    numbers = np.random.default_rng(world.rank).normal(size=shape)
    located = coscatter.located(numbers, np.ones(shape, int))
    for op, values in [
        ("sum", numbers),
        ("max", numbers.astype("f4")),
        ("sum", numbers * 1j),
        ("minloc", located),
    ]:
        expected = world.scatter(layout, op, cells, values).local
        for scatter in ways(world, layout, op, cells, values):
            out = np.ones_like(expected)
            result = scatter(out=out)
            assert out.tobytes() == expected.tobytes()
            out[...] = np.zeros_like(out)
            assert result.local.tobytes() == expected.tobytes()


def a_failed_round_leaves_it_alone(world):
    layout, is_last = Layout.blocks(2 * world.size, world.size), world.rank == world.size - 1
    frozen, cells = np.ones(2), np.arange(2 * world.size)
    frozen.flags.writeable = False
    unfit = [np.ones(3), np.ones(2, "f4"), np.ones(4)[::2], frozen, [1.0, 1.0], np.ma.ones(2)]
    for last_cells, last_out in [(cells + 1, np.ones(2))] + [(cells, it) for it in unfit]:
        for scatter in ways(world, layout, "sum", last_cells if is_last else cells, np.full(len(cells), 5.0)):
            out = last_out if is_last else np.ones(2)
            with pytest.raises(RoundFailed, match=f"rank {world.size - 1} gave bad input"):
                scatter(out=out)
            assert np.all(np.equal(out, 1))


with coscatter.join() as world:
    random = np.random.default_rng(100 + world.rank)
    nodes = Layout.blocks(900, world.size, components=3)
    it_takes_the_block_and_the_kept_round_has_its_own(world, nodes, random.integers(0, 900, 5), (5, 3))
    grid = Layout.even_grid((30, 20), (1, world.size), order="F")
    it_takes_the_block_and_the_kept_round_has_its_own(
        world, grid, random.integers(0, [30, 20], (400, 2)), 400
    )
    a_failed_round_leaves_it_alone(world)
    both = np.array([1.0, 2.0])
    world.scatter(Layout.blocks(2 * world.size, world.size), "sum", [2 * world.rank + 1] * 2, both, out=both)
    assert both.tolist() == [0, 3]
print("passed")
