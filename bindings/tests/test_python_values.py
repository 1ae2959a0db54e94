"""Python's numbers, lists and views keep their meaning on the way into a call."""

import array
import sys
from collections import UserList, deque

import numpy as np
import pytest
from tools import launch

import coscatter
from coscatter import Layout, RoundFailed, located

ROW = Layout.blocks(4, 1)
PAIR = np.dtype([("value", "f4"), ("payload", "i4")])
HASHES = [0x9E3779B97F4A7C15, 0x1234567890ABCDEF]


@pytest.fixture
def world():
    with coscatter.join(durability="bare") as joined:
        yield joined


@pytest.fixture(params=["accumulate", "scatter_from"])
def on_demand(request, world):
    def merge(op, cells, value, dtype, layout=ROW):
        if request.param == "scatter_from":
            return world.scatter_from(layout, op, 1, lambda start, end: (cells, value), dtype=dtype).local
        with world.accumulate(layout, op, dtype=dtype) as writes:
            writes.add(cells, value)
        return writes.result.local

    return merge


@pytest.mark.parametrize(
    "op, value, dtype",
    [
        ("max", np.int64(3_000_000_000), np.int32),
        ("max", np.uint64(2**63), np.int64),
        ("max", np.float64(1e300), np.float32),
        ("sum", complex(0, 1e300), np.complex64),
        ("sum", 1j, np.float64),
        ("sum", np.array(1.5), np.int64),
        ("minloc", located(0.5, 2**32 + 7), PAIR),
        ("minloc", 0.5, PAIR),
    ],
)
def test_a_single_value_that_the_rounds_type_cannot_hold_is_bad_input(on_demand, op, value, dtype):
    with pytest.raises(RoundFailed, match="bad input"):
        on_demand(op, [0], value, dtype)


@pytest.mark.parametrize(
    "op, value, dtype, due",
    [
        ("sum", 1, np.uint32, 2),
        ("sum", 1, np.float32, 2),
        ("sum", np.array(0.5), np.float32, 1),
        ("sum", 1 + 2j, np.complex64, 2 + 4j),
        ("sum", 3, np.complex128, 6),
        ("max", -np.inf, np.float32, -np.inf),
        ("minloc", located(0.5, -7), PAIR, (0.5, -7)),
        ("minloc", located(3, -7), located(3, 1).dtype, (3, -7)),
    ],
)
def test_a_single_value_that_fits_serves_all_writes(on_demand, op, value, dtype, due):
    assert on_demand(op, [1, 1], value, dtype)[1].tolist() == due


def test_a_single_value_serves_all_components_of_a_grids_many_writes(on_demand):
    grid, cells = Layout.even_grid([2, 2], [1, 1], components=3), np.ones((100_001, 2), np.int32)
    assert on_demand("sum", cells, 1, np.int64, grid)[1, 1].tolist() == [100_001] * 3


def test_a_single_value_is_not_copied_for_every_write():
    program = """
import tracemalloc, coscatter, numpy as np
cells = np.zeros(4_000_000, np.int32)
with coscatter.join() as world, world.accumulate(coscatter.Layout.blocks(4, 1), "sum") as writes:
    tracemalloc.start()
    writes.add(cells, 1.0)
    assert tracemalloc.get_traced_memory()[1] < cells.size
print("sum", writes.result.local[0])"""
    assert "sum 4000000.0" in launch(1, sys.executable, "-c", program)


@pytest.mark.parametrize("given", [HASHES, tuple(HASHES), [np.uint64(HASHES[0]), HASHES[1]]])
def test_a_list_of_integers_on_both_sides_of_2_to_the_63_stays_exact(world, given):
    assert world.allreduce("max", given).tolist() == HASHES
    assert world.scatter(ROW, "or", [0, 1], given).local[:2].tolist() == HASHES
    world.shared(given)


class Indexed:
    def __len__(self):
        return 2

    def __getitem__(self, at):
        return HASHES[at]


@pytest.mark.parametrize(
    "given, due",
    [
        (deque(HASHES), HASHES),
        (UserList(HASHES), HASHES),
        (Indexed(), HASHES),
        ([deque(HASHES)], [HASHES]),
        (range(2**63 - 1, 2**63 + 2, 2), [2**63 - 1, 2**63 + 1]),
        ([np.True_, *HASHES], [1, *HASHES]),
        ([array.array("Q", HASHES), array.array("q", [1, 2])], [HASHES, [1, 2]]),
        ([memoryview(array.array("Q", HASHES)), [1, 2]], [HASHES, [1, 2]]),
    ],
)
def test_any_sequence_of_integers_stays_exact(world, given, due):
    assert world.allreduce("max", given).tolist() == due


def test_a_list_of_integers_that_no_dtype_holds_is_bad_input(world):
    with pytest.raises(RoundFailed, match="neither int64 nor uint64"):
        world.scatter(ROW, "sum", [0, 1], [2**63 + 1, -1])


def test_out_takes_the_inside_of_a_padded_array(world):
    for dtype in [np.float64, np.complex64]:
        padded, grid = np.full((4, 5), 9, dtype), Layout.even_grid([2, 3], [1, 1])
        with pytest.raises(RoundFailed):
            world.scatter(grid, "sum", [[2, 0]], np.ones(1, dtype), out=padded[1:-1, 1:-1])
        assert (padded == 9).all()
        world.begin(grid, "sum", [[1, 0]], np.ones(1, dtype), out=padded[1:-1, 1:-1]).wait()
        assert padded.tolist() == [[9] * 5, [9, 0, 0, 0, 9], [9, 1, 0, 0, 9], [9] * 5]


def test_out_takes_a_list_with_an_array_for_each_box(world):
    grid = world.grid([2, 3], [np.s_[0:2, 0:2], np.s_[0:2, 2:3]], order="F")
    parts = [np.full((2, 2), 9.0), np.full((2, 1), 9.0)]
    world.scatter(grid, "sum", [[1, 0], [0, 2], [0, 2]], [1.0, 2.0, 3.0], out=parts)
    assert [part.tolist() for part in parts] == [[[0, 0], [1, 0]], [[5], [0]]]
    parts[1].flags.writeable = False
    with pytest.raises(RoundFailed, match="writeable"):
        world.scatter(grid, "sum", [[1, 0]], [7.0], out=parts)


def test_a_join_takes_a_flag_for_resize():
    with coscatter.join(durability="bare", resize=False) as world:
        assert world.size == 1


def test_a_checkpoint_takes_numpys_integers_as_rounds(tmp_path):
    with coscatter.join(store=tmp_path / "store") as world:
        result = world.scatter(ROW, "sum", [0], [1.0])
        world.checkpoint(1, np.array([result.round]), b"state")
        assert [commit.round for commit in world.last_checkpoint().rounds] == [result.round]


def test_a_restore_into_some_fields_leaves_the_others_alone(tmp_path):
    particles = np.array([(1, 2, 3)] * 2, [("x", "f8"), ("mass", "f8"), ("v", "f8")])
    with coscatter.join(store=tmp_path / "store") as world:
        world.checkpoint(1, [], particles[["x", "v"]])
        particles[:] = 0, 7, 0
        world.restore(world.last_checkpoint(), out=particles[["x", "v"]])
    assert particles.tolist() == [(1, 7, 3)] * 2


def test_a_rank_may_pass_empty_lists_to_a_scatter_of_integers():
    program = """
import coscatter
with coscatter.join() as world:
    ones = [1] * world.rank
    world.scatter(coscatter.Layout.blocks(4, 2), "sum", ones, ones)"""
    launch(2, sys.executable, "-c", program)
