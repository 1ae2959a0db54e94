"""Deals tiles round the ranks, and finds in them the last run's array, which had other ranks."""

import numpy as np

import coscatter

whole, tiles = (
    np.arange(48).reshape(8, 6),
    [np.s_[i : i + 2, j : j + 3] for j in (0, 3) for i in (0, 2, 4, 6)],
)
with coscatter.join() as world:
    mine = tiles[world.rank :: world.size]
    grid = world.grid(whole.shape, mine)
    if last := world.last_committed():
        assert np.array_equal(world.open(last, grid).local_blocks, [whole[tile] for tile in mine])
        print("found")
    world.scatter(grid, "max", np.argwhere(whole >= 0), whole.ravel())
