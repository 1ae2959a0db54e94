"""Skipped indices, single values and allreduce from Python, on three ranks, against the calls that spell them out."""

import math

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed


def outside_is_left_out_and_a_scalar_serves_all(world, layout, cells, is_inside):
    pattern, shape = world.pattern(layout, cells, outside="skip"), (len(cells), layout.components)
    many = np.random.default_rng(world.rank).normal(size=shape)
    for values in [many, many * 1j, 0.1, np.int32(3), 1 + 2j]:
        due = world.scatter(
            layout, "sum", cells[is_inside], np.broadcast_to(values, shape)[is_inside]
        ).local.copy(order="K")
        assert np.array_equal(world.scatter(layout, "sum", cells, values, outside="skip").local, due)
        assert np.array_equal(world.begin(layout, "sum", cells, values, outside="skip").wait().local, due)
        assert np.array_equal(pattern.scatter("sum", values).local, due)
        assert np.array_equal(pattern.begin("sum", values).wait().local, due)
        if values is many:
            made = world.scatter_from(
                layout, "sum", len(cells), lambda a, b: (cells[a:b], many[a:b]), outside="skip"
            )
            assert np.array_equal(made.local, due)
    found = world.gather(layout, due, cells, outside="skip")
    assert (
        np.array_equal(found[is_inside], world.gather(layout, due, cells[is_inside]))
        and not found[~is_inside].any()
    )
    again = pattern.gather(due, out=np.full_like(found, 7))
    assert np.array_equal(again[is_inside], found[is_inside]) and (again[~is_inside] == 7).all()


def an_allreduce_is_exact_in_any_shape(world):
    for shape in [(), (0,), (2, 3), (1024,), (3000,)]:
        terms = np.random.default_rng(0).normal(size=(3, *shape))
        terms[0] *= 1e15
        terms[2] -= terms[0]
        due = np.reshape([math.fsum(column) for column in terms.reshape(3, math.prod(shape)).T], shape)
        found = world.allreduce("sum", terms[world.rank])
        assert found.shape == shape and np.array_equal(found, due)
        located = coscatter.located(np.ravel(terms[world.rank]), np.full(math.prod(shape), world.rank))
        assert np.array_equal(world.allreduce("minloc", located)["payload"], np.ravel(terms.argmin(axis=0)))
    assert world.allreduce("max", world.rank) == 2 and world.allreduce("sum", 1j) == 3j


def a_mistake_on_one_rank_fails_everywhere(world):
    layout, is_odd = Layout.blocks(4, 3), world.rank == 1
    for words, call in [
        ("index -1", lambda: world.scatter(layout, "sum", [0, -1], 1, outside="error" if is_odd else "skip")),
        (
            "outside is 'clip'",
            lambda: world.scatter(layout, "sum", [0], 1, outside="clip" if is_odd else None),
        ),
        (
            "there are 1 values",
            lambda: world.scatter(layout, "sum", [0, -1], [1] if is_odd else 1, outside="skip"),
        ),
        ("Layout", lambda: world.allreduce("sum", np.ones(2 + is_odd))),
        ("dtype", lambda: world.allreduce("sum", "words" if is_odd else 1)),
    ]:
        with pytest.raises(RoundFailed, match=f"rank 1 .*{words}"):
            call()


with coscatter.join(budget="16MiB") as world:
    random = np.random.default_rng(100 + world.rank)
    # The long ones take several passes, and begin with chunks that have nothing inside.
    cells = np.concatenate([np.full(70_000, -1), random.integers(-9000, 209_000, 400_000)])[
        : [None, 0, 70_100][world.rank]
    ]
    outside_is_left_out_and_a_scalar_serves_all(
        world, Layout.blocks(200_000, 3, 2), cells, (cells >= 0) & (cells < 200_000)
    )
    grid, points = (
        Layout.even_grid((9, 5), (3, 1), periodic=[False, True]),
        random.integers(-7, 12, (300, 2), "i4"),
    )
    outside_is_left_out_and_a_scalar_serves_all(world, grid, points, (points[:, 0] >= 0) & (points[:, 0] < 9))
    an_allreduce_is_exact_in_any_shape(world)
    a_mistake_on_one_rank_fails_everywhere(world)
print("passed")
