"""Several boxes a rank from Python, on three ranks, against NumPy. It saves the array of its last scatter."""

import sys

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, UsageError

SHAPE = (8, 6)
BOXES = [[np.s_[4:8, 0:2], np.s_[3:3, 0:6], np.s_[0:2, 0:3]], [], [np.s_[2:4, 0:6], np.s_[4:5, 3:6]]]
IS_COVERED = np.zeros(SHAPE, bool)
for box in BOXES[0] + BOXES[2]:
    IS_COVERED[box] = True


def bad_boxes_and_cells_fail_everywhere(world, mine):
    with pytest.raises(RoundFailed, match="leave a gap"):
        world.grid(SHAPE, mine)
    with pytest.raises(RoundFailed, match="ranks 0 and 2 overlap"):
        world.grid(SHAPE, mine + [np.s_[7:8, 1:3]] * (world.rank == 2), gaps=True)
    with pytest.raises(RoundFailed, match=r"rank 1 .*gaps"):
        world.grid(SHAPE, mine, gaps=world.rank != 1)
    with pytest.raises(RoundFailed, match=r"rank 1 .*position 1 lies in a gap"):
        world.scatter(Layout.grid(SHAPE, BOXES, gaps=True), "sum", [[0, 0], [0, 3 * (world.rank == 1)]], 1)


def every_call_takes_an_array_for_each_box(world, mine, order):
    level = world.grid(SHAPE, mine, gaps=True, periodic=True, order=order, components=2)
    assert (
        level == Layout.grid(SHAPE, BOXES, gaps=True, periodic=True, order=order, components=2)
        and level.boxes(2) == BOXES[2]
    )
    with pytest.raises(UsageError, match="3 boxes"):
        level.box(0)
    everywhere, values = np.argwhere(np.ones(SHAPE)), np.arange(1.0, 97).reshape(-1, 2)
    whole = 3 * values.reshape(*SHAPE, 2) * IS_COVERED[..., None]
    result = world.scatter(level, "sum", everywhere, values, outside="skip")
    assert all(
        np.array_equal(block, whole[box])
        for block, box in zip(result.local_blocks, level.boxes(world.rank), strict=True)
    )
    points, sums = result.touched()
    assert np.array_equal(whole[tuple(points.T)], sums) and np.array_equal(
        result.read(np.argwhere(IS_COVERED)), whole[IS_COVERED]
    )

    padded = [np.zeros(np.add(block.shape, [2, 2, 0] if block.size else 0)) for block in result.local_blocks]
    insides = [array[1:-1, 1:-1] if array.size else array for array in padded]
    result.merge_into(insides)
    for block in [insides, result.local]:
        found = world.gather(level, block, everywhere, outside="skip", out=np.zeros_like(values))
        assert np.array_equal(found, whole.reshape(-1, 2))
    stored = [array.swapaxes(0, "CF".index(order)) for array in padded]
    flat = np.concatenate(stored, axis=None)
    world.halo(level, 1).fill(flat)
    world.halo(level, 1).fill(padded[: len(mine)])
    assert np.array_equal(flat, np.concatenate(stored, axis=None))
    wrapped = np.pad(whole, [(1, 1), (1, 1), (0, 0)], "wrap")
    for array, (rows, columns) in zip(padded, mine, strict=False):
        assert rows.start == rows.stop or np.array_equal(
            array, wrapped[rows.start : rows.stop + 2, columns.start : columns.stop + 2]
        )
    return whole


with coscatter.join() as world:
    bad_boxes_and_cells_fail_everywhere(world, BOXES[world.rank])
    for order in "CF":
        whole = every_call_takes_an_array_for_each_box(world, BOXES[world.rank], order)
    if world.rank == 0:
        np.save(sys.argv[1], whole)
print("passed")
