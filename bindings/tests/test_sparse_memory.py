"""A result takes memory only for written cells."""

import sys

from tools import run

HOT_FRONT = """if True:
    import coscatter, numpy as np, resource
    size = 1 << 28
    cells = np.r_[np.arange(300_000), np.arange(300_000, size, 1000)]
    with coscatter.join(budget="32MiB", durability="bare") as world:
        result = world.scatter(coscatter.Layout.blocks(size, 1), "sum", cells, np.ones(len(cells)))
        assert (result.touched()[0] == cells).all()
        print("resident", int(open("/proc/self/statm").read().split()[1]) * resource.getpagesize() >> 20)
"""


def test_a_crowded_front_does_not_make_a_sparse_block_dense():
    assert int(run(sys.executable, "-c", HOT_FRONT).split("resident")[1].split()[0]) < 400
