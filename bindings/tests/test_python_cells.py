"""A tuple of NumPy arrays has one array for each axis, in every call that takes cells. Each test is a world of one."""

import collections

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, UsageError

PLANE = Layout.even_grid([8, 8], [1, 1])
CALLS = ["scatter", "begin", "scatter_from", "pattern.scatter", "gather", "pattern.gather", "read"]


@pytest.fixture
def world():
    with coscatter.join(durability="bare") as joined:
        yield joined


def numbers_of(world, call, layout, cells, count):
    """The cells that a call takes `cells` for, in their order, each as its position in a C array of the layout's shape."""
    numbers, bits = np.arange(layout.cells).reshape(layout.shape), 2 ** np.arange(count)
    if call == "gather":
        return world.gather(layout, numbers, cells).tolist()
    if call == "pattern.gather":
        return world.pattern(layout, cells).gather(numbers).tolist()
    if call == "read":
        return (
            world.scatter(layout, "sum", np.argwhere(numbers >= 0).squeeze(), numbers.ravel())
            .read(cells)
            .tolist()
        )
    result = {
        "scatter": lambda: world.scatter(layout, "sum", cells, bits),
        "begin": lambda: world.begin(layout, "sum", cells, bits).wait(),
        "scatter_from": lambda: world.scatter_from(
            layout, "sum", 1, lambda *_: (cells, bits), dtype=bits.dtype
        ),
        "pattern.scatter": lambda: world.pattern(layout, cells).scatter("sum", bits),
    }[call]()
    return [np.flatnonzero(result.local & bit).item() for bit in bits]


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("count", [0, 1, 2, 3, 20])
@pytest.mark.parametrize("dimensions", [0, 1, 2, 3], ids=["blocks", "1", "2", "3"])
def test_a_tuple_of_arrays_names_the_cells_that_it_does_in_numpy(world, call, count, dimensions):
    layout = (
        Layout.even_grid([8] * dimensions, [1] * dimensions, order="F") if dimensions else Layout.blocks(8, 1)
    )
    axes = tuple((np.arange(count) + 3 * axis) % 8 for axis in range(len(layout.shape)))
    assert numbers_of(world, call, layout, axes, count) == np.ravel_multi_index(axes, layout.shape).tolist()


@pytest.mark.parametrize(
    "cells, due",
    [
        (collections.namedtuple("Axes", "i j")(np.array([0, 1]), np.array([2, 3])), [2, 11]),
        ((np.array([0, 1], "u8"), np.array([2, 3], "i4")), [2, 11]),
        ((np.array([0, 1], "u4"), np.arange(2, 6)[::2]), [2, 12]),
        ((np.array([0, 1]), np.array([2])), [2, 10]),
        ((np.array(1), np.array([2, 3])), [10, 11]),
        ((np.array(1), np.array(2)), [10]),
        ((np.array([]), np.array([], int)), []),
        ([(0, 1), (2, 3)], [1, 19]),
        ([np.array([0, 1]), np.array([2, 3])], [1, 19]),
        (((0, 1),), [1]),
        (((0, 1), (2, 3), (4, 5)), [1, 19, 37]),
        ((), []),
    ],
)
def test_axes_of_any_integer_types_are_broadcast_and_other_sequences_have_rows(world, cells, due):
    assert numbers_of(world, "gather", PLANE, cells, len(due)) == due


@pytest.mark.parametrize("last", [3, 2**31 - 1, 2**31, -(2**31), -(2**31) - 1])
def test_long_axes_name_their_cells_whether_or_not_every_index_fits_32_bits(world, last):
    torus, numbers = Layout.even_grid([7] * 3, [1] * 3, periodic=True), np.arange(343).reshape(7, 7, 7)
    i, k = np.random.default_rng(0).integers(-9, 9, (2, 40_000))
    k[-1] = last
    got = world.gather(torus, numbers, (i.astype("i4"), np.array([5]), k))
    assert (got == numbers[i % 7, 5, k % 7]).all()


def test_no_index_is_rounded_where_signed_and_unsigned_arrays_meet(world):
    torus, vast = Layout.even_grid([7, 7], [1, 1], periodic=True), 2**62 + 1
    assert numbers_of(world, "gather", torus, (np.array([vast], "u8"), np.array([-1])), 1) == [
        vast % 7 * 7 + 6
    ]


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize(
    "cells, why",
    [
        (((0, 1), (2, 3)), "2 cells or 2 axes"),
        (([0, 1], [2, 3]), "2 cells or 2 axes"),
        ((np.array([0, 1]), [2, 3]), "2 cells or 2 axes"),
        (([0, 1, 2], [3, 4, 5]), "a NumPy array for each axis"),
        ((np.array([0, 1]),), "has 1 array"),
        (3 * (np.array([0, 1]),), "has 3 array"),
        ((np.array([0, 1]), np.array([2, 3, 4])), "one length"),
        (np.ix_([0, 1], [2, 3]), "one dimension"),
        ((np.array([0, 1]), np.array([True, False])), "dtype bool"),
        ((np.array([0, 1]), np.array([2.0, 3.0])), "indices are integers"),
        ((np.array([0, 1]), np.ma.masked_equal([2, 3], 3)), "masked"),
        ((np.array([0, 2**63], "u8"), np.array([2, 3])), "beyond int64"),
    ],
)
def test_a_tuple_that_could_be_read_both_ways_or_has_unfit_axes_is_refused(world, call, cells, why):
    with pytest.raises(UsageError if call == "read" or "pattern" in call else RoundFailed, match=why):
        numbers_of(world, call, PLANE, cells, 2)


def test_the_one_array_of_a_tuple_is_guarded_like_any_that_is_lent(world):
    line, cells = Layout.blocks(4, 1), np.array([3, 2, 1, 0])
    with pytest.raises(RoundFailed, match="out overlaps"):
        world.gather(line, np.arange(4), (cells,), out=cells)
    with world.begin(line, "sum", (cells,), np.ones(4)):
        assert not cells.flags.writeable
