"""What counts towards --max-absence."""

import signal
import sys

import pytest
from machines import Machines

OUTLIVER = """
import os, time, numpy, coscatter
world = coscatter.join()
world.allreduce("sum", numpy.ones(1))
print("summed", flush=True)
while not os.path.exists("write" if world.rank == 0 else "leave"):
    time.sleep(0.01)
if world.rank == 0:
    time.sleep(6)
    print("written")
"""


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def test_a_rank_that_waits_for_nobody_may_outlive_the_others(job):
    job.store = "{}"
    job.new_job()
    for node in range(3):
        options = ["-n1", "--nodes=3", f"--node={node}", f"--store=m{node}", "--max-absence=1s"]
        job.spawn(f"m{node}", "coscatter", "run", *options, "--", sys.executable, "-c", OUTLIVER)
    for node in range(3):
        job.hear(f"m{node}", "summed")
    job.touch("leave")
    assert job.code("m1") == job.code("m2") == 0
    job.touch("write")
    assert job.code("m0") == 0 and "written" in job.said("m0")


def test_a_machine_that_reaches_no_voter_and_no_seed_ends_too(job):
    job.environment["COSCATTER_TIMEOUT"] = "3s"
    job.start([1] * 7 + [2], "--max-absence=3s")
    for node in range(7):
        job.signal(f"m{node}", signal.SIGSTOP)
    assert job.code("m7") == 1 and "longer than --max-absence" in job.said("m7")
