"""Exchanges of records, broadcasts and allgathers from Python, on three ranks. The argument names the case."""

import sys
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import coscatter
from coscatter import Layout, RoundFailed, StepFailed, World

PARTICLE = np.dtype([("x", "f8", 2), ("id", "i4"), ("beached", "?")], align=True)


def given(rank: int, count: int) -> tuple[NDArray[Any], NDArray[Any]]:
    random, particles = np.random.default_rng(rank), np.zeros(count * rank, PARTICLE)
    particles["x"], particles["id"] = random.random((len(particles), 2)), np.arange(len(particles))
    return random.integers(0, 3, len(particles)), particles


def records_of_any_dtype_arrive_in_the_order_of_their_senders(world: World) -> None:
    for count in 0, 7, 100_000:
        everyone = [given(rank, count) for rank in range(3)]
        ranks, particles = everyone[world.rank]
        due = [items[to == world.rank] for to, items in everyone]
        arrived, counts = world.exchange(ranks, particles)
        assert (
            arrived.dtype == PARTICLE
            and list(counts) == list(map(len, due))
            and (arrived == np.concatenate(due)).all()
        )
        places, _ = world.exchange(ranks.astype("u4"), particles["x"][:, ::-1])
        assert np.array_equal(places, arrived["x"][:, ::-1]) and particles.flags.writeable
        arrived["id"] = -1
        assert (world.allgather(particles)[0] == np.concatenate([items for _, items in everyone])).all()
    assert world.exchange([], np.zeros((0, 5), "f2"))[0].shape == (0, 5)
    assert [list(it) for it in world.allgather(10 * world.rank)] == [[0, 10, 20], [1, 1, 1]]
    assert world.allgather(b"ab"[: world.rank])[0].tobytes() == b"aab"


def a_broadcast_gives_what_the_root_has(world: World) -> None:
    table = np.arange(3_000_000).reshape(3, -1).T
    for root, data in enumerate(
        [table, given(2, 9)[1], np.zeros((0, 4), ">f4"), b"dt = 0.5", b"", 2.5, "deck", [1, 2]]
    ):
        got = world.broadcast(data if world.rank == root % 3 else None, root % 3)
        assert np.array_equal(got, data) and np.asarray(got).dtype == np.asarray(data).dtype
        assert isinstance(got, type(data)) or isinstance(data, list)
    assert world.broadcast(world.rank + 7) == 7


def the_calls_are_parts_of_a_step(world: World) -> None:
    halo = world.halo(Layout.blocks(3, 3), 1)
    with pytest.raises(StepFailed, match="not its neighbour"), world.step():
        world.exchange([2], [0.5], among=halo)
    before = world.status()["decided"]
    with world.step():
        field = np.ones(3)
        with halo.begin("sum", field):
            arrived, counts = world.exchange([1], [world.rank], among=halo)
        assert list(arrived) == ([0, 1, 2] if world.rank == 1 else []) and field[1] == 2 + world.rank % 2
        assert world.broadcast(world.allgather(counts.sum())[0], root=2).tolist() == [0, 3, 0]
    assert world.status()["decided"] == before + 1


def bad_input_on_one_rank_fails_the_call_on_all(world: World) -> None:
    usual = {"exchange": ([0], [1.0]), "allgather": ([1.0],), "broadcast": ([1.0], 1)}
    for words, call, arguments, keywords in [
        ("is for rank 3", "exchange", ([3], [1.0]), {}),
        ("ranks has dtype float64", "exchange", ([0.0], [1.0]), {}),
        ("ranks has shape", "exchange", ([[0]], [1.0]), {}),
        ("2 ranks for 1 records", "exchange", ([0, 0], [1.0]), {}),
        ("not a halo", "exchange", ([0], [1.0]), {"among": 7}),
        ("rank 1.*records of 8 bytes", "exchange", ([0], [1]), {}),
        ("Python objects", "allgather", ([{}],), {}),
        ("masked", "allgather", (np.ma.array([1.0]),), {}),
        ("at least one byte", "allgather", (np.zeros((1, 0)),), {}),
        ("tag", "allgather", ([1.0],), {"tag": "x"}),
        ("not None", "broadcast", (None, 1), {}),
        ("Python objects", "broadcast", ({"dt": 0.5}, 1), {}),
        ("not a rank", "broadcast", ([1.0], -1), {}),
        ("no rank 3", "broadcast", ([1.0], 3), {}),
        ("from rank 0", "broadcast", ([1.0], 0), {}),
    ]:
        with pytest.raises(RoundFailed, match=words):
            getattr(world, call)(*arguments, **keywords) if world.rank == 1 else getattr(world, call)(
                *usual[call]
            )


with coscatter.join() as joined:
    globals()[sys.argv[1]](joined)
    assert joined.allreduce("sum", 100) == 300
print("passed")
