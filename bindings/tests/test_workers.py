"""How many threads a rank takes."""

import os
import sys

import pytest
from tools import run

PROGRAM = """
import glob, numpy as np, coscatter
with coscatter.join() as world:
    cells = np.arange(3_000_000) * 7919 % 100_000
    sums = world.scatter(coscatter.Layout.blocks(100_000, world.size), "sum", cells, np.ones(len(cells)))
    assert (sums.local == 30 * world.size).all()
    print("workers", sum(open(it).read() == "coscatter-work\\n" for it in glob.glob("/proc/self/task/*/comm")))
"""


@pytest.mark.parametrize(
    ("settings", "cores", "workers"),
    [
        ([], 2, 0),
        (["OMP_NUM_THREADS=2,8"], 2, 1),
        (["OMP_NUM_THREADS=64"], 1, 0),
        (["OMP_NUM_THREADS=many"], 2, 0),
        (["OMP_NUM_THREADS=2", "COSCATTER_THREADS=1"], 2, 0),
        (["COSCATTER_THREADS=4"], 1, 3),
    ],
)
def test_a_rank_follows_openmp_as_far_as_it_has_cores_unless_it_is_told(settings, cores, workers):
    allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    output = run(
        "env", "-u", "OMP_NUM_THREADS", *settings, "taskset", "-c", allowed, sys.executable, "-c", PROGRAM
    )
    assert f"workers {workers}\n" in output
