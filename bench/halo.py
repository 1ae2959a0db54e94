"""The sums of halo.c from Python, on 8 ranks and without the rivals: `halo.py ROUNDS`."""

import sys
import time

import numpy as np

import coscatter

with coscatter.join() as world:
    grid = coscatter.Layout.even_grid((128,) * 3, (2,) * 3, periodic=True, components=3)
    x, y, z = np.mgrid[:31, :31, :31].reshape(3, -1) + 30 * np.array(
        np.unravel_index([world.rank], (2, 2, 2))
    )
    halos = {
        "ghosts": (world.halo(grid, 1), (66, 66, 66, 3)),
        "shared": (world.shared(x << 40 | y << 20 | z), x.shape),
    }
    for name, (halo, shape) in halos.items():
        field, times = np.empty(shape), []
        for step in range(int(sys.argv[1])):
            field[...] = step
            world.allreduce("max", 0)
            began = time.perf_counter()
            halo.combine("sum", field)
            times.append(1e6 * (time.perf_counter() - began))
            if field.max() != 8 * step:
                sys.exit(f"round {step} is wrong")
        slowest = world.allreduce("max", times)
        if world.rank == 0:
            print(f"{name}: median {np.median(slowest):.1f} us")
