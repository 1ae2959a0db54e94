"""Scatters that ask not to be stored, on three ranks."""

import numpy as np
import pytest

import coscatter

with coscatter.join() as world:
    layout, cells, masses = coscatter.Layout.blocks(3, 3), np.arange(3), np.full(3, 0.5)
    kept = world.scatter(layout, "sum", cells, masses, stored=True)
    for scatter in [
        lambda stored: world.scatter(layout, "sum", cells, masses, stored=stored),
        lambda stored: world.begin(layout, "sum", cells, masses, stored=stored).wait(),
        lambda stored: world.pattern(layout, cells).scatter("sum", masses, stored=stored),
        lambda stored: world.scatter_from(layout, "sum", 1, lambda *_: (cells, masses), stored=stored),
    ]:
        result = scatter(False)
        assert result.local.tolist() == [1.5]
        with pytest.raises(coscatter.UsageError, match="not stored"):
            result.read([0])
        with pytest.raises(coscatter.RoundFailed, match=r"rank 1\b.*unstored scatter"):
            scatter(world.rank != 1)
        with pytest.raises(coscatter.RoundFailed, match="stored is 'no'"):
            scatter("no" if world.rank == 2 else False)
    assert [commit.round for commit in world.kept()] == [kept.round]
print("passed")
