"""Open bugs of docs/known-issues.md that take whole launches to show."""

import re
import signal
import sys

import pytest
from machines import Machines
from test_launchers import on_own_loopback, torchrun
from tools import launch

pytestmark = pytest.mark.xfail(reason="see docs/known-issues.md")

CASE = """
import sys, coscatter
with coscatter.join() as world:
    layout, last = coscatter.Layout.blocks(1, world.size), world.last_committed()
    result = world.open(last, layout) if last else world.scatter(layout, "sum", [0], int(sys.argv[1]))
    if world.rank == 0:
        print(f"case {sys.argv[1]} has {result.local[0]}.")"""


def under_torchrun(script):
    launcher = torchrun("--nproc_per_node=2")
    return on_own_loopback(*launcher, "sh", "-c", f"{script}; true", sys.executable, CASE)


def test_under_torchrun_a_second_case_does_not_resume_the_first(tmp_path):
    said = under_torchrun(
        f'for case in 1 10; do COSCATTER_JOB=a COSCATTER_STORE={tmp_path} "$0" -c "$1" $case; done'
    )
    assert "case 10 has 2." not in said


def test_under_torchrun_ranks_with_a_cleared_environment_do_not_sum_alone():
    assert "case 1 has 1." not in under_torchrun('env -i PYTHONPATH="$PYTHONPATH" "$0" -c "$1" 1')


def test_a_lost_machines_next_case_is_refused_after_its_ranks_were_absorbed(tmp_path):
    with Machines(tmp_path) as job:
        job.start([1, 1, 1], "--absorb")
        job.kill("m2")
        job.goes_on()
        job.launch("next", "--first-rank=2", "--absorb", ranks=1)

        def has_joined():
            return any("next" in step["hosts"] for step in job.events("step"))

        job.wait(lambda: job.commands["next"].poll() or has_joined(), "it is refused, or joins")
        assert not has_joined()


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
