"""Open bugs of docs/known-issues.md that take whole launches to show."""

import re
import signal
import sys

import pytest
from machines import Machines
from tools import launch

pytestmark = pytest.mark.xfail(reason="see docs/known-issues.md")


def test_the_first_of_two_machines_can_be_started_again_before_any_commit(tmp_path):
    with Machines(tmp_path) as job:
        idle = (
            "import coscatter, signal; world = coscatter.join(); print('is in', flush=True); signal.pause()"
        )
        job.wrapper = ["env", "COSCATTER_JOB=idle", sys.executable, "-c", idle]
        job.sizes, job.options, job.store = [2, 2], (), None
        job.boot(0)
        job.wait(job.has_seed, "the first machine has the seed")
        job.boot(1)
        job.wait(lambda: (job.said("m0") + job.said("m1")).count("is in") == 4, "all join")
        job.commands["m0"].send_signal(signal.SIGTERM)
        job.code("m0")
        job.boot(0)
        job.hear("m0", "] is in")


def test_a_job_that_has_grown_does_not_load_a_block_for_each_read(tmp_path):
    program = """
import coscatter, numpy as np
def bytes_read(): return int(open("/proc/self/io").readline().split()[1])
with coscatter.join(job="grows") as world:
    layout = coscatter.Layout.blocks(300_000, 3)
    if world.size == 3:
        for _ in range(2):
            world.scatter(layout, "sum", np.arange(layout.cells), np.random.rand(layout.cells))
    else:
        results = [world.open(it, layout) for it in world.kept() if world.rank == 1]
        before = bytes_read()
        world.allreduce("sum", 1)
        [it.read([0]) for it in 10 * results]
        world.allreduce("sum", 1)
        if world.rank == 0:
            print("loaded", bytes_read() - before)"""
    launch(3, sys.executable, "-c", program, options=("--store", tmp_path))
    said = launch(4, sys.executable, "-c", program, options=("--store", tmp_path, "--resize"))
    assert int(re.search(r"loaded (\d+)", said)[1]) < 4_000_000
