"""Commits results for `coscatter export`, and saves what `read` gives for each as TAG.npy. The job does not close."""

import os
import sys

import coscatter
import numpy as np

world = coscatter.join()
Layout, dice = coscatter.Layout, np.random.default_rng(world.rank)


def commit(tag, shape, layout, op, dtype, components=1, count=300, **options):
    cells = np.stack([dice.integers(0, extent, count) for extent in shape], axis=-1)
    size = (count, components) if components > 1 else count
    values = (dice.random(size) * 1e4).astype(dtype)
    if values.dtype.kind == "c":
        values.imag = dice.random(size)
    elif values.dtype.kind == "f":
        values.flat[:3] = np.nan, -0.0, -np.inf
    if op.endswith("loc"):
        values = coscatter.located(values, dice.integers(-99, 99, size, dtype=np.int32))

    def index(cells):
        return cells if len(shape) > 1 else cells[:, 0]

    result = world.scatter(layout, op, index(cells), values, tag=tag, **options)
    if world.rank == 0:
        read = result.read(index(np.indices(shape).reshape(len(shape), -1).T))
        np.save(f"{sys.argv[1]}/{tag}.npy", read.reshape(shape + read.shape[1:]))


BOXES = [[(2, 7), (0, 3), (0, 4)], [(0, 0)] * 3, [(0, 7), (3, 5), (0, 4)], [(0, 2), (0, 3), (0, 4)]]
LAYOUTS = [
    ((1000,), lambda n: Layout.blocks(1000, 4, components=n)),
    ((3,), lambda n: Layout.blocks(3, 4, components=n)),
    ((30, 50), lambda n: Layout.even_grid((30, 50), (2, 2), periodic=(False, True), components=n)),
    ((7, 5, 4), lambda n: Layout.grid((7, 5, 4), BOXES, order="F", components=n)),
    ((7, 5, 4), lambda n: Layout.grid((7, 5, 4), BOXES, components=n)),
]
KINDS = [("sum", it) for it in ("f4", "f8", "c8", "c16", "i4")] + [
    ("min", "i8"),
    ("and", "u4"),
    ("max", "u8"),
]
KINDS += [("minloc", it) for it in ("f4", "i8", "u4")] + [("maxloc", "f8"), ("max", "f4")]
commit(0, (1000,), LAYOUTS[0][1](1), "sum", "f4")  # An older commit of a tag that comes again.
for tag in range(26):
    (shape, layout), components = LAYOUTS[tag % 5], 1 + tag % 2 * 2
    commit(tag, shape, layout(components), *KINDS[tag % 13], components)
# Blocks of many pieces, whose ends fall within rows and cells.
commit(26, (700, 500), Layout.even_grid((700, 500), (2, 2), order="F", components=3), "sum", "c8", 3, 200_000)
commit(27, (2_000_000,), Layout.blocks(2_000_000, 4), "max", "f8", count=9, fill=-7.5)
commit(28, (2_000_000,), Layout.blocks(2_000_000, 4), "sum", "u4", count=9)
# The others stay until rank 0 has read.
world.gather(Layout.blocks(4, 4), np.zeros(1), [0])
os._exit(0)
