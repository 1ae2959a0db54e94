"""Electromagnetic particle-in-cell steps in a periodic box. The digest of the fields is the same on any number of ranks.

python particle_in_cell.py        or: coscatter run -n 8 -- python particle_in_cell.py

Each rank has a box of the fields, and keeps its own electrons wherever they fly. The cell, the speed of light and the plasma's
density are 1. For brevity all fields lie on the nodes, and the deposit is the plain one, which does not conserve charge.
"""

import numpy as np
from numpy.typing import NDArray

import coscatter

Floats = NDArray[np.float64]
SHAPE, ELECTRONS, STEPS, DT = (24, 16, 12), 40_000, 10, 0.1
INSIDE = np.s_[1:-1, 1:-1, 1:-1]


def bricks(ranks: int) -> list[int]:
    """Cuts the last two axes in half, as far as the number of ranks allows."""
    halves = [2 if ranks % multiple == 0 else 1 for multiple in (2, 4)]
    return [ranks // halves[0] // halves[1], *halves]


def boris(velocities: Floats, e: Floats, b: Floats) -> Floats:
    """Half a kick by the electric field, a turn about the magnetic one, and another half kick."""
    kicked, turn = velocities - e * DT / 2, -b * DT / 2
    scale = 2 / (1 + sum(turn[:, [axis]] ** 2 for axis in range(3)))
    return np.asarray(kicked + np.cross(kicked + np.cross(kicked, turn), turn * scale) - e * DT / 2)


def curl(field: Floats) -> Floats:
    """By central differences, which need one layer of ghosts."""
    slope = [((np.roll(field, -1, axis) - np.roll(field, 1, axis)) / 2)[INSIDE] for axis in range(3)]
    return np.stack([slope[a][..., b] - slope[b][..., a] for a, b in [(1, 2), (2, 0), (0, 1)]], axis=-1)


with coscatter.join() as world:
    currents, grid = (
        coscatter.Layout.even_grid(SHAPE, bricks(world.size), periodic=True, components=k) for k in (3, 6)
    )
    halo = world.halo(grid, ghosts=1)
    fields = np.zeros([*(axis.stop - axis.start + 2 for axis in grid.box(world.rank)), 6])
    e, b = fields[..., :3], fields[..., 3:]

    random, mine, weight = (
        np.random.default_rng(1),
        slice(world.rank, None, world.size),
        np.prod(SHAPE) / ELECTRONS,
    )
    positions = (random.random((ELECTRONS, 3)) * SHAPE)[mine]
    velocities = random.normal([0.05, 0, 0], 0.1, (ELECTRONS, 3))[mine]
    energy = world.allreduce("sum", weight * (velocities**2).sum() / 2)

    for _ in range(STEPS):
        felt = world.interpolate(grid, fields[INSIDE], positions)
        velocities = boris(velocities, *np.hsplit(felt, 2))

        halfway, positions = positions + velocities * DT / 2, positions + velocities * DT
        world.deposit(currents, halfway, DT * weight * velocities, stored=False).merge_into(e[INSIDE])

        e[INSIDE] += DT * curl(b)
        halo.fill(e)
        b[INSIDE] -= DT * curl(e)
        halo.fill(b)

    kinetic, in_fields = world.allreduce(
        "sum", [weight * (velocities**2).sum() / 2, (fields[INSIDE] ** 2).sum() / 2]
    )
    digest = world.allreduce("sum", fields[INSIDE].view(np.uint64).sum())
    assert in_fields > 0.03 * energy and abs(kinetic + in_fields - energy) < 0.01 * energy, (
        "the fields take what the electrons lose"
    )
    if world.rank == 0:
        print(f"the fields hold {in_fields / energy:.1%} of the energy; digest {digest:016x}")
