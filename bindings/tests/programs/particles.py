"""Deposits and interpolations from Python, held to the scatters and gathers that they stand for. The arguments are the case and the budget."""

import functools
import itertools
import sys
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import coscatter
from coscatter import Layout, RoundFailed, UsageError, World

Array = NDArray[Any]


def spelled_out(positions: Array, order: int) -> list[tuple[Array, Array]]:
    """The cells and the shares of each corner, as the reference defines them."""
    x = positions.astype(float)
    i = np.floor(x if order == 1 else x + 0.5)
    d = x - i
    factors = [[d * 0 + 1], [1 - d, d], [0.5 * (0.5 - d) ** 2, 0.75 - d**2, 0.5 * (0.5 + d) ** 2]][order]
    return [
        (
            i.astype(int) - order // 2 + steps,
            functools.reduce(np.multiply, [factors[step][:, axis] for axis, step in enumerate(steps)]),
        )
        for steps in itertools.product(range(order + 1), repeat=x.shape[1])
    ]


def check(world: World, grid: Layout, positions: Array, values: Array, order: int, **options: Any) -> None:
    """Any cell outside is skipped when it is spelled out."""
    corners, skipping = spelled_out(positions, order), options | {"outside": "skip"}
    cells = np.concatenate([cells for cells, _ in corners])
    cells = cells if positions.shape[1] > 1 else cells[:, 0]
    terms = np.concatenate([(values.T * shares).T.astype(values.dtype) for _, shares in corners])
    due = world.scatter(grid, "sum", cells, terms, fill=-1, **skipping)
    found = world.deposit(grid, positions, values, order=order, fill=-1, **options)
    assert [it.tobytes() for it in found.local_blocks] == [it.tobytes() for it in due.local_blocks]

    blocks = due.local_blocks if len(due.local_blocks) > 1 else due.local
    around = np.split(world.gather(grid, blocks, cells, **skipping), len(corners))
    sums = functools.reduce(
        np.add, [(it.T * shares).T for it, (_, shares) in zip(around, corners, strict=True)]
    )
    back = world.interpolate(grid, blocks, positions, order=order, **options)
    assert back.shape == values.shape and back.tobytes() == sums.astype(values.dtype).tobytes()


def masses(random: np.random.Generator, count: int, components: int = 1) -> Array:
    return random.normal(size=(count, components) if components > 1 else count) * 10.0 ** random.integers(
        -3, 3
    )


def every_cloud_has_the_bits_of_its_terms(world: World) -> None:
    random = np.random.default_rng(world.rank)
    for order, shape, components in itertools.product(
        [0, 1, 2], [(40,), (12, 9), (7, 5, 6)], [1, 2, 3, 4, 7]
    ):
        parts = (world.size, 1, 1)[: len(shape)]
        grid = Layout.even_grid(
            shape, parts, periodic=True, components=components, order="CF"[components % 2]
        )
        count = [3000, 0, 131][(world.rank + order) % 3] + (world.size == 1)
        positions = random.normal(size=(count, len(shape))) * [3, 30, 1e9][components % 3]
        kinds = [("f8", "f8"), ("f4", "f8"), ("f8", "f4"), ("f4", "f4")][(order + components) % 4]
        values = masses(random, count, components).astype(kinds[1])
        check(world, grid, positions.astype(kinds[0]), values, order, first_index=components % 2)


def many_particles_at_home_or_anywhere(world: World) -> None:
    """With a small budget they take several passes, and the strays several gathers or one of a box."""
    random = np.random.default_rng(world.rank)
    for shape, at_home in [((90, 80), 0.95), ((900, 800), 0.7), ((90, 80), 0), ((3000, 700), 0)]:
        grid, count = (
            Layout.even_grid(shape, (3, 1), periodic=(True, False), components=2),
            150_000 * world.rank,
        )
        positions = random.random((count, 2)) * [shape[0], shape[1] - 1]
        homely = random.random(count) < at_home
        positions[homely, 0] = (positions[homely, 0] + world.rank * shape[0]) / 3
        check(world, grid, positions, masses(random, count, 2), 1)


def clouds_at_home_go_whole_into_the_tables(world: World) -> None:
    """Among them are strays, terms too small for the tables, and a cell that must carry. The last box has too many tiles."""
    random = np.random.default_rng(world.rank)
    for order, side, components, dtype, layout_order in [
        (0, (50, 60), 4, "f8", "C"),
        (1, (30_000,), 5, "f4", "C"),
        (1, (200, 150), 3, "f8", "F"),
        (2, (150, 200), 2, "f4", "C"),
        (1, (40, 30, 50), 1, "f8", "F"),
        (2, (40, 50, 30), 1, "f8", "C"),
        (1, (1000, 1500), 1, "f8", "C"),
    ]:
        parts, count = (world.size, 1, 1)[: len(side)], 1_500_000 // (order + 1) ** len(side) // components
        shape = np.multiply(side, parts).tolist()
        grid = Layout.even_grid(shape, parts, periodic=True, components=components, order=layout_order)
        positions, values = (
            random.uniform(-0.01, 1.01, (count, len(side))) * side,
            masses(random, count, components),
        )
        positions[count // 2 :] = positions[count // 2 :] % 1 + 9
        positions[:, 0] += world.rank * side[0]
        values[::1000] *= 1e-20
        check(world, grid, positions, values.astype(dtype), order)
        ones = world.deposit(grid, positions, np.ones(values.shape, dtype), order=order).local
        assert (world.deposit(grid, positions, np.ones((), dtype), order=order).local == ones).all()
    positions[-5] = np.inf
    with pytest.raises(RoundFailed, match=f"particle {count - 5} is at"):
        world.deposit(grid, positions, values)


def a_cell_outside_is_left_out_if_it_is_skipped_or_gets_nothing(world: World) -> None:
    random, grid = np.random.default_rng(world.rank), Layout.even_grid((9, 8), (3, 1))
    for order in 0, 1, 2:
        anywhere = random.uniform(-6, 14, (1000, 2))
        check(world, grid, anywhere, masses(random, 1000), order, outside="skip")
        margin = [-0.49, 0, 0.5][order]
        check(world, grid, anywhere.clip(margin, np.array([8, 7]) - margin), masses(random, 1000), order)
    far = [[1e300, 1], [2, -np.inf], [2**32 + 1, 1], [1, 1]]
    mass = world.deposit(grid, far, 1, outside="skip")
    assert world.allreduce("sum", mass.local.sum()) == 3
    assert list(world.interpolate(grid, mass.local, far, outside="skip")) == [0, 0, 0, 3]


def layouts_may_be_linear_vast_or_have_gaps(world: World) -> None:
    random = np.random.default_rng(world.rank)
    check(world, Layout.blocks(50, 3), random.uniform(1, 48, (500, 1)), masses(random, 500), 2)
    boxes = [[np.s_[0:4, 0:4], np.s_[4:8, 0:4]], np.s_[0:4, 4:8], np.s_[10:12, 0:8]]
    level = Layout.grid((12, 8), boxes, gaps=True)
    check(world, level, random.uniform(0, [7, 3], (500, 2)), masses(random, 500), 1)
    check(world, level, random.uniform(0, 12, (500, 2)), masses(random, 500), 2, outside="skip")
    with pytest.raises(RoundFailed, match=r"particle 1 is at \[7.5, 1.0\], and reaches into a gap"):
        world.deposit(level, [[7, 1], [7.5, 1]], 1.0)
    vast = Layout.grid((2**40, 2), [np.s_[it : it + 4, 0:2] for it in (0, 2**33, 2**40 - 4)], gaps=True)
    check(world, vast, random.random((200, 2)) + [2**33, 0], masses(random, 200), 1)
    wide = Layout.even_grid((6, 3), (3, 1), periodic=True, components=5000)
    check(world, wide, random.normal(size=(9, 2)), masses(random, 9, 5000), 2)


def arguments_take_the_forms_of_a_scatters(world: World) -> None:
    grid, x, y = (
        Layout.even_grid((6, 4), (3, 1), periodic=True),
        np.array([0.5, 4, 4]),
        np.array([0, 1, 1.25]),
    )
    due, out = world.deposit(grid, np.stack([x, y], 1), np.ones(3)).local, np.zeros((2, 4))
    assert world.deposit(grid, (x, y), 1, out=out, stored=False, tag=5).tag == 5 and (out == due).all()
    complex_ = world.deposit(grid, (x, y), np.full(3, 1 + 2j)).local
    assert (complex_ == due * (1 + 2j)).all()
    back = np.zeros(3, complex)
    assert world.interpolate(grid, complex_, (x, y), out=back) is back
    assert (back == world.interpolate(grid, due, (x, y)) * (1 + 2j)).all() and back[0] == 1.5 + 3j
    some = ([[1, 1]], np.ones(1, "f4")) if world.rank == 1 else ([], [])
    assert world.deposit(grid, *some, order=0).local.dtype == "f4"
    lonely = Layout.ranges([range(4), range(0), range(0)])
    assert list(world.interpolate(lonely, [] if world.rank else [0.0, 2, 4, 6], [1.5, 3])) == [3, 6]


def one_ranks_bad_input_fails_the_call_everywhere(world: World) -> None:
    grid, block = Layout.even_grid((6, 4), (3, 1), periodic=(True, False)), np.ones((2, 4))
    good = np.ones((50_000, 2))

    def spoilt(at: int, position: list[float]) -> Array:
        return np.concatenate([good[:at], [position], good[at + 1 :]])

    for positions, order, words in [
        (
            spoilt(0, [1, 3.5]),
            1,
            r"particle 0 is at \[1.0, 3.5\], and on axis 1 reaches outside the 4 cells from 0",
        ),
        (spoilt(49_999, [1, 0.25]), 2, "particle 49999 .* on axis 1"),
        (spoilt(7, [1, 2**32 + 1]), 0, "particle 7 .* on axis 1"),
        (spoilt(30_000, [np.nan, 1]), 1, r"particle 30000 is at \[NaN, 1.0\], which is no finite position"),
        (spoilt(3, [1e300, 1]), 1, "too far away"),
        (good, 3, "the order is 3"),
        (good.T, 1, "positions has shape"),
        (good + 0j, 1, "positions has dtype complex128"),
        (((1, 1), (2, 2)), 1, "could hold particles or axes"),
    ]:
        mine, its = (positions, order) if world.rank == 1 else (good, 1)
        with pytest.raises(RoundFailed, match=f"rank 1 .*{words}"):
            world.deposit(grid, mine, 1.0, order=its)
        with pytest.raises(RoundFailed, match=f"rank 1 .*{words}"):
            world.interpolate(grid, block, mine, order=its)
    with pytest.raises(RoundFailed, match=r"50000 particles need 1 value\(s\) each, but there are 3"):
        world.deposit(grid, good, np.ones(3))
    with pytest.raises(RoundFailed, match="block has dtype int64"):
        world.interpolate(grid, block.astype(int), good)
    with pytest.raises(RoundFailed, match="block has"):
        world.interpolate(grid, np.ones(7), good)
    with pytest.raises(RoundFailed, match="interpolate"):
        world.allreduce("max", np.uint64(1)) if world.rank == 2 else world.interpolate(grid, block, good)
    with world.step(), pytest.raises(UsageError, match="step open"):
        world.interpolate(grid, block, good)
    assert (world.interpolate(grid, block, good) == 1).all()


with coscatter.join(budget=sys.argv[2]) as joined:
    globals()[sys.argv[1]](joined)
print("passed")
