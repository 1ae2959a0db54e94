"""Complex sums, and minloc and maxloc. Each rank runs the one case that the argument names."""

import math
import sys
import tracemalloc

import numpy as np
import pytest

import coscatter
from coscatter import Layout, RoundFailed

CELLS = 101


def writes(rank, dtype, shape=()):
    """Few distinct values, so that there are ties. The last cell stays untouched, and rank 2 has no writes."""
    random, count = np.random.default_rng(rank), 0 if rank == 2 else 1001
    cells, size = random.zipf(1.5, count) % (CELLS - 1), (count, *shape)
    if np.issubdtype(dtype, np.complexfloating):
        return cells, (random.normal(size=size) + 1e9j * random.normal(size=size)).astype(dtype)
    payloads = random.integers(-(2**31), 2**31, size).astype(f"i{np.dtype(dtype).itemsize}")
    return cells, coscatter.located(random.integers(0, 5, size).astype(dtype), payloads)


def all_writes(world, dtype, shape=()):
    return map(np.concatenate, zip(*(writes(rank, dtype, shape) for rank in range(world.size))))


def check(world, result, layout, expected):
    """Every way to look at a result gives the expected items, also after `open`."""
    for it in [result, world.open(world.last_committed(), layout)]:
        mine, (cells, values) = expected[it.local_cells.start : it.local_cells.stop], it.touched()
        for found, wanted in [(it.local, mine), (it.read(range(CELLS)), expected), (values, expected[cells])]:
            assert found.dtype == wanted.dtype and found.shape == wanted.shape and (found == wanted).all()
        assert it.layout.components == layout.components and not it.local.flags.writeable


def complex_sums_are_exact_in_each_part(world):
    for shape in [(), (3,)]:
        layout = Layout.blocks(CELLS, world.size, math.prod(shape))
        cells, values = all_writes(world, np.complex128, shape)
        expected = np.zeros((CELLS, *shape), np.complex128)
        for at in np.ndindex(expected.shape):
            terms = values[(cells == at[0], *at[1:])]
            expected[at] = complex(math.fsum(terms.real), math.fsum(terms.imag))
        result = world.scatter(layout, "sum", *writes(world.rank, np.complex128, shape))
        check(world, result, layout, expected)
        block = np.full_like(result.local, 1j)
        result.merge_into(block)
        assert (block == result.local + 1j).all()
        with pytest.raises(coscatter.UsageError, match="complex128"):
            result.merge_into(block.view(np.float64))
    narrow = world.scatter(layout, "sum", [7], np.full((1, 3), 1 - 2j, np.complex64), fill=3 + 3j).read([7, 8])
    assert narrow.dtype == np.complex64 and narrow.tolist() == [[world.size * (1 - 2j)] * 3, [3 + 3j] * 3]


def the_winner_keeps_its_payload_and_the_least_payload_wins_a_tie(world):
    layout = Layout.blocks(CELLS, world.size)
    for dtype in ["f4", "f8", "i4", "i8", "u4", "u8"]:
        cells, pairs = all_writes(world, dtype)
        for op, sign in [("minloc", 1), ("maxloc", -1)]:
            expected = np.array([(9, np.iinfo(pairs["payload"].dtype).max)] * CELLS, pairs.dtype)
            for cell in set(cells):
                expected[cell] = min(pairs[cells == cell].tolist(), key=lambda it: (sign * it[0], it[1]))
            result = world.scatter(layout, op, *writes(world.rank, dtype), fill=9)
            check(world, result, layout, expected)
            commit = world.last_committed()
            assert (commit.op, commit.dtype, commit.components) == (op, pairs.dtype, 1)
    block = coscatter.located(np.full(len(result.local), 4, "u8"), 0)
    merged = [max(old, new, key=lambda it: (it[0], -it[1])) if new[0] < 9 else old
              for old, new in zip(block.tolist(), result.local.tolist())]  # fmt: skip
    result.merge_into(block)
    assert block.tolist() == merged

    # The payload is wider than the value, and no float could hold it.
    far = world.scatter(layout, "minloc", [0], coscatter.located(np.float32([0.1]), [2**62 + 1 + world.rank]))
    assert far.read([0, 1]).tolist() == [(float(np.float32(0.1)), 2**62 + 1), (math.inf, 2**63 - 1)]
    shifted = np.zeros(17, np.uint8)[1:].view(far.local.dtype)
    assert world.scatter(layout, "maxloc", [0], shifted).read([0]).tolist() == [(0, 0)]


def every_call_takes_items_of_two_parts(world):
    for op, dtype, shape in [("sum", "c8", (3,)), ("sum", "c16", ()), ("minloc", "f4", (3,)), ("maxloc", "f8", ())]:
        layout = Layout.blocks(CELLS, world.size, math.prod(shape))
        cells, values = writes(world.rank, np.dtype(dtype), shape)
        expected = world.scatter(layout, op, cells, values).read(range(CELLS))

        def make(start, end, cells=cells, values=values):
            return cells[start:end], values[start:end]

        result = world.scatter_from(layout, op, len(cells), make, dtype=values.dtype)
        check(world, result, layout, expected)
        gathered = [world.gather(layout, result.local, cells)]
        pattern = world.pattern(layout, cells)
        for _ in range(2):
            check(world, pattern.scatter(op, values), layout, expected)
            gathered.append(pattern.gather(result.local))
        assert all(it.dtype == values.dtype and np.array_equal(it, expected[cells]) for it in gathered)


def an_operation_that_does_not_suit_one_ranks_values_fails_on_all(world):
    layout, pair = Layout.blocks(CELLS, world.size), coscatter.located([1.0], [2])
    for op, values, options, words in [
        ("max", [1j], {}, "only a Sum"),
        ("xor", [1j], {}, "only a Sum"),
        ("sum", [1j], {"fill": 1j}, "equal parts"),
        ("minloc", [1.0], {}, "needs located values"),
        ("min", pair, {}, "only a MinLoc"),
        ("minloc", np.zeros(1, "f8,i4"), {}, "coscatter.located"),
        ("sum", np.zeros(1, "f8,f8,i8"), {}, "exchange to send records"),
    ]:
        with pytest.raises(RoundFailed, match=words) as failure:
            if world.rank == world.size - 1:
                world.scatter(layout, op, [0], values, **options)
            else:
                world.scatter(layout, "sum", [0], [1j])
        assert failure.value.ranks == (world.size - 1,)


def items_of_two_parts_are_lent_without_a_copy(world):
    layout, cells = Layout.blocks(CELLS, world.size), np.zeros(100_000, np.int32)
    for op, values in [("sum", cells + 1j), ("minloc", coscatter.located(cells + 0.5, cells))]:
        tracemalloc.start()
        with world.begin(layout, op, cells, values):
            assert not values.flags.writeable
        assert tracemalloc.get_traced_memory()[1] < values.nbytes / 10 and values.flags.writeable
        tracemalloc.stop()


if __name__ == "__main__":
    with coscatter.join() as joined:
        globals()[sys.argv[1]](joined)
    print("passed")
