"""No wait writes to what an open round reads, and no call to a result's own block."""

import numpy as np
import pytest
from tools import PROGRAMS, build, launch

import coscatter


def test_c():
    assert "passed" in launch(1, build("cc", PROGRAMS / "overlaps.c"))


@pytest.mark.parametrize("read", ["values", "cells", "a view", "by a pattern"])
def test_a_round_that_stays_open_cannot_read_the_out_of_an_open_one(read):
    layout, cells, field = coscatter.Layout.blocks(4, 1), np.arange(4), np.ones(4, np.int64)
    with coscatter.join(durability="bare") as world:
        begin = {
            "values": lambda: world.begin(layout, "sum", cells, field),
            "cells": lambda: world.begin(layout, "sum", field, cells),
            "a view": lambda: world.begin(layout, "sum", cells[3:], field[3:]),
            "by a pattern": lambda: world.pattern(layout, cells).begin("sum", field),
        }[read]
        writes = world.begin(layout, "sum", cells, 2 * field, out=field)
        assert world.scatter(layout, "sum", cells, field).local.tolist() == [1] * 4
        reads = begin()
        writes.wait()
        with pytest.raises(coscatter.RoundFailed, match="the `out` of an open round"):
            reads.wait()
        assert field.tolist() == [2] * 4
        begin().wait()
