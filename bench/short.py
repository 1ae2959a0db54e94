"""The rounds of short.c from Python: `short.py ROUNDS`."""

import sys
import time

import numpy as np
from numpy.typing import NDArray

import coscatter

WRITES, FOREIGN, OWNED = 1000, 50, 3125


def make_writes(step: int, rank: int, size: int) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    random = np.random.default_rng(step * size + rank)
    owners = (rank + (np.arange(WRITES) < FOREIGN)) % size
    return owners * OWNED + random.integers(OWNED, size=WRITES), np.floor(random.random(WRITES) * 2**40)


with coscatter.join() as world:
    layout, mine = coscatter.Layout.blocks(world.size * OWNED, world.size), np.empty(OWNED)
    times = []
    for step in range(int(sys.argv[1])):
        their_cells, their_values = make_writes(step, (world.rank - 1) % world.size, world.size)
        cells, values = make_writes(step, world.rank, world.size)
        want = np.bincount(their_cells[:FOREIGN] % OWNED, their_values[:FOREIGN], OWNED)
        want += np.bincount(cells[FOREIGN:] % OWNED, values[FOREIGN:], OWNED)
        began = time.perf_counter()
        world.scatter(layout, "sum", cells, values, out=mine)
        times.append(1e6 * (time.perf_counter() - began))
        if not np.array_equal(mine, want):
            sys.exit(f"round {step} is wrong")
    if world.rank == 0:
        print(f"round: median {np.median(times):.1f} us, slowest 1% {np.quantile(times, 0.99):.1f} us")
