"""Halos from Python. Every rank can make every rank's fields, and so works out its answers alone."""

import math
from collections import defaultdict

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed, UsageError


def numbers(rank, shape):
    random = np.random.default_rng(rank)
    return random.normal(size=shape) * 2.0 ** random.integers(-40, 40, shape)


def padded_shape(grid, rank, ghosts):
    if any(axis.start == axis.stop for axis in grid.box(rank)):
        return (0,) * len(ghosts)
    return tuple(
        axis.stop - axis.start + 2 * layers for axis, layers in zip(grid.box(rank), ghosts, strict=True)
    )


def places(grid, rank, ghosts, periodic):
    """Each place in a rank's array that stands for a cell, with that cell, and whether the rank owns it there."""
    box = grid.box(rank)
    if any(axis.start == axis.stop for axis in box):
        return
    for place in np.ndindex(padded_shape(grid, rank, ghosts)):
        cell = np.array(place) + [axis.start for axis in box] - ghosts
        is_owned = all(axis.start <= at < axis.stop for axis, at in zip(box, cell, strict=True))
        cell = np.where(periodic, cell % grid.shape, cell)
        if (cell >= 0).all() and (cell < grid.shape).all():
            yield place, tuple(cell), is_owned


def ghosts_are_summed_exactly_and_filled(world, grid, ghosts, periodic):
    terms, halo = defaultdict(list), world.halo(grid, ghosts, periodic=periodic)
    for rank in range(world.size):
        theirs = numbers(rank, (*padded_shape(grid, rank, ghosts), 4))
        for place, cell, _ in places(grid, rank, ghosts, periodic):
            terms[cell].append(theirs[place])
    mine = numbers(world.rank, (*padded_shape(grid, world.rank, ghosts), 4))
    combined, filled = mine.copy(), mine.copy()
    for place, cell, is_owned in places(grid, world.rank, ghosts, periodic):
        filled[place] = [math.fsum(column) for column in np.transpose(terms[cell])]
        combined[place] = filled[place] if is_owned else mine[place]

    backwards = np.flip(np.flip(mine[..., 1]).copy(order="F" if world.rank % 2 else "C"))
    fields = mine[..., 0].copy(), backwards, mine[..., 2:]
    halo.combine("sum", *fields)
    assert np.array_equal(
        np.concatenate([fields[0][..., None], backwards[..., None], fields[2]], axis=-1), combined
    )
    waves = combined.view(complex)
    with halo.begin_fill(waves):
        pass
    assert np.array_equal(combined, filled)


def shared_nodes_get_the_totals_of_a_scatter(world):
    random, count = np.random.default_rng(world.rank), 0 if world.rank == 2 else 3000
    cells, layout = random.integers(0, 4000, count), Layout.blocks(4000, world.size, components=2)
    nodes, floats = (
        world.shared(cells.astype("u8") * np.uint64(0x9E3779B97F4A7C15)),
        numbers(world.rank, (count, 2)),
    )
    floats[:9] = np.resize([math.nan, math.inf, -0.0], (min(count, 9), 2))
    integers = random.integers(-(2**31), 2**31, (count, 2))
    cases = [(op, floats.astype(dtype)) for op in ["sum", "max", "min"] for dtype in ["f4", "f8"]]
    cases += [
        (op, integers.astype(dtype))
        for op in ["sum", "max", "min", "and", "or", "xor"]
        for dtype in ["i4", "u4", "i8", "u8"]
    ]
    cases += [
        (op, coscatter.located((integers % 3).astype(dtype), integers))
        for op in ["minloc", "maxloc"]
        for dtype in ["f4", "i8"]
    ]
    is_alone = world.scatter(Layout.blocks(4000, world.size), "sum", cells, np.ones(count)).read(cells) == 1
    for op, field in cases:
        totals = world.scatter(layout, op, cells, field).read(cells)
        totals[is_alone] = field[is_alone]
        nodes.combine(op, field)
        assert field.tobytes() == totals.tobytes(), (op, field.dtype)


def a_begun_round_changes_the_fields_once_at_its_wait(world):
    halo, field = world.halo(Layout.blocks(2 * world.size, world.size), 1, periodic=True), np.ones(4)
    pending = halo.begin("sum", field)
    assert pending.ready(60) and field.tolist() == [1, 1, 1, 1]
    field += 10
    pending.wait()
    pending.wait()
    assert field.tolist() == [11, 12, 12, 11]
    with pytest.raises(UsageError, match="no round of this halo is in doubt"):
        halo.resume(field)


def a_mistake_on_one_rank_fails_everywhere_and_changes_nothing(world):
    grid, last = Layout.even_grid((2 * world.size, 3), (world.size, 1), periodic=True), world.size - 1
    halo, other, field, frozen = (
        world.halo(grid, 1),
        world.halo(grid, 1, periodic=[True, False]),
        np.ones((4, 5)),
        np.ones((4, 5)),
    )
    frozen.flags.writeable = False
    mistakes = [
        (r"shape \[5, 4\], but this rank's halo needs \[4, 5\]", lambda: halo.combine("sum", field.T)),
        ("no field", lambda: halo.combine("sum")),
        ("field 1 .* holds F32", lambda: halo.combine("sum", field, field.astype("f4"))),
        ("need integers", lambda: halo.combine("or", field)),
        ("is not one of", lambda: halo.begin("total", field).wait()),
        ("stride of 0", lambda: halo.combine("sum", np.lib.stride_tricks.as_strided(field, (4, 5), (0, 8)))),
        *[
            ("writeable", lambda it=it: halo.begin("sum", it).wait())
            for it in [frozen, None, np.ma.ones((4, 5)), field.astype(">f8")]
        ],
    ]
    differences = [
        ("halo Max of 1 F64 a cell, but rank 0 with halo Sum", lambda: halo.combine("max", field)),
        ("halo Sum of 2 F64", lambda: halo.combine("sum", field, field.copy())),
        ("halo Sum of 1 I64", lambda: halo.combine("sum", field.view("i8"))),
        ("halo fill", lambda: halo.fill(field)),
        ("a halo's grid", lambda: other.combine("sum", field)),
        ("Tag 3", lambda: halo.combine("sum", field, tag=3)),
    ]
    for words, call in mistakes + differences * (world.size > 2):
        with pytest.raises(RoundFailed, match=f"rank {last} .*{words}"):
            call() if world.rank == last else halo.combine("sum", field)
        assert (field == 1).all()
    with pytest.raises(RoundFailed, match=f"rank {last} .*integers"):
        world.shared([0.5] if world.rank == last else [1])
    with pytest.raises(RoundFailed, match="no owner"):
        world.shared([1]).fill(np.ones(1))
    for ghosts in [-1, [1, 1, 1], 2**40, "two"]:
        with pytest.raises(UsageError, match="ghosts"):
            world.halo(grid, ghosts)
    halo.combine("sum", field, field)
    assert field[1:-1, 1:-1].tolist() == [[4, 2, 4]] * 2


def the_inside_of_a_padded_array_is_a_block(world):
    for order in "CF":
        grid, padded = (
            Layout.even_grid((2 * world.size, 3), (world.size, 1), order=order),
            np.ones((4, 7), order=order),
        )
        pattern = world.pattern(grid, [[2 * rank + 1, 0] for rank in range(world.size)])
        pattern.begin("sum", np.full(world.size, 2.0)).wait().merge_into(padded[1:-1, 2:-2])
        assert padded[2, 2] == 1 + 2 * world.size == padded.sum() - 27
        assert (pattern.gather(padded[1:-1, 2:-2]) == padded[2, 2]).all()
        with pytest.raises(RoundFailed, match="rank 0 gave bad input"):
            pattern.begin("sum", np.ones(world.size) if world.rank else "words").wait()


with coscatter.join() as world:
    side = math.isqrt(world.size)
    ghosts_are_summed_exactly_and_filled(
        world, Layout.even_grid((5, 4, 3), (side, side, 1)), (2, 1, 1), (True, False, True)
    )
    ghosts_are_summed_exactly_and_filled(
        world, Layout.even_grid((3, 1, 4), (side, 1, side), order="F"), (3, 2, 0), [True] * 3
    )
    ghosts_are_summed_exactly_and_filled(world, Layout.blocks(5, world.size), (3,), [False])
    if world.size == 4:
        boxes = [[(1, 6), (2, 5)], [(0, 0), (0, 5)], [(0, 6), (0, 2)], [(0, 1), (2, 5)]]
        ghosts_are_summed_exactly_and_filled(world, Layout.grid((6, 5), boxes), (2, 2), (False, True))
    shared_nodes_get_the_totals_of_a_scatter(world)
    a_begun_round_changes_the_fields_once_at_its_wait(world)
    a_mistake_on_one_rank_fails_everywhere_and_changes_nothing(world)
    the_inside_of_a_padded_array_is_a_block(world)
print("passed")
