"""One particle-mesh step in a periodic box: deposit, solve, and gather the forces. It checks them against one NumPy.

python particle_mesh.py        or: coscatter run -n 4 -- python particle_mesh.py
"""

import itertools

import numpy as np

import coscatter

PARTICLES, SHAPE = 50_000, (24, 20, 16)
CORNERS = np.array(list(itertools.product([0, 1], repeat=3)))


def cloud_in_cell(positions):
    """Eight cells for each particle, which may lie outside the periodic box, and their shares of it."""
    cells = np.floor(positions).astype(np.int64)[:, None] + CORNERS
    return cells.reshape(-1, 3), (1 - abs(positions[:, None] - cells)).prod(axis=-1).ravel()


def force_spectrum(density_spectrum, box):
    """Poisson's equation and the gradient, for the wave numbers of a box."""
    waves = (2 * np.pi * np.fft.fftfreq(extent)[along] for extent, along in zip(SHAPE, box))
    k = np.stack(np.meshgrid(*waves, indexing="ij"), axis=-1)
    return 1j * k * density_spectrum[..., None] / np.maximum((k**2).sum(axis=-1, keepdims=True), 1e-9)


def forces_in_parallel(world, positions):
    def slabs(parts, components=1):
        return coscatter.Layout.even_grid(SHAPE, parts, periodic=True, components=components)

    def transpose(block, source, target):
        """A gather of this rank's box in the `target` slabs, from blocks that are cut into the `source` slabs."""
        cells = np.moveaxis(np.mgrid[slabs(target).box(world.rank)], 0, -1)
        values = world.gather(slabs(source, *block.shape[3:]), block, cells.reshape(-1, 3))
        return values.reshape(cells.shape[:3] + block.shape[3:])

    by_x, by_y = (world.size, 1, 1), (1, world.size, 1)
    density = world.deposit(slabs(by_x), positions, 1.0)

    spectrum = np.fft.fft(transpose(np.fft.fft2(density.local, axes=(1, 2)), by_x, by_y), axis=0)
    spectrum = force_spectrum(spectrum, slabs(by_y).box(world.rank))
    field = np.fft.ifft2(transpose(np.fft.ifft(spectrum, axis=0), by_y, by_x), axes=(1, 2)).real
    return world.interpolate(slabs(by_x, 3), field, positions)


def forces_in_one_piece(positions):
    (cells, shares), density = cloud_in_cell(positions), np.zeros(SHAPE)
    cells = tuple((cells % SHAPE).T)
    np.add.at(density, cells, shares)
    field = np.fft.ifftn(force_spectrum(np.fft.fftn(density), [slice(None)] * 3), axes=(0, 1, 2)).real
    return (shares[:, None] * field[cells]).reshape(-1, 8, 3).sum(axis=1)


with coscatter.join() as world:
    everyone = np.random.default_rng(1).normal(scale=6, size=(PARTICLES, 3))  # A cluster on a corner of the box.
    mine = slice(world.rank, None, world.size)
    forces, expected = forces_in_parallel(world, everyone[mine]), forces_in_one_piece(everyone)
    assert (expected * everyone).sum() < 0, "the cluster pulls itself together"
    np.testing.assert_allclose(forces, expected[mine], rtol=0, atol=1e-10 * abs(expected).max())
    print(f"rank {world.rank}: the forces on {len(forces)} particles agree")
