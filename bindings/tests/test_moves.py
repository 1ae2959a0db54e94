"""A takeover or an absorption ends, and leaves every rank with one launcher."""

import os
import signal
import subprocess
import time

import pytest
from machines import Machines
from tools import leave_out

# A lease lasts for the timeout and 5 s.
TIMEOUT, LEASE_SECONDS = {"COSCATTER_TIMEOUT": "5s"}, 10


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def test_absorbers_take_a_host_with_more_ranks_than_they_have_together(job):
    job.start([1, 1, 1, 4], "--absorb")
    job.kill("m3")
    assert sorted(map(job.goes_on().count, ["m0", "m1", "m2"])) == [2, 2, 3]
    job.finish()


CONTAINER = ["unshare", "--user", "--map-root-user"]


@pytest.mark.parametrize(
    "wrapper", [[], ["env", "-u", "LOGBOOK_OF_COSCATTER_LAUNCHER"]], ids=["heard", "mute"]
)
def test_a_spare_keeps_its_ranks_that_have_joined_from_a_container(job, wrapper):
    if subprocess.run([*CONTAINER, "true"], check=False).returncode:
        leave_out("needs user namespaces")
    job.environment |= TIMEOUT
    job.wrapper = CONTAINER + wrapper
    job.start([2] * 3)
    job.spare("s0")
    job.kill("m2")
    job.goes_on()
    time.sleep(LEASE_SECONDS + 2)
    job.finish()
    assert len(job.events("start", host="s0")) == 2


def test_a_spare_on_its_own_old_store_is_a_holder_for_the_next_takeover(job):
    job.environment["COSCATTER_TIMEOUT"] = "1h"
    job.start([2] * 3)
    for host, spare in [("m2", "m2"), ("m1", "s0")]:
        job.kill(host)
        job.spare(spare)
        job.goes_on()
    job.finish()


def test_a_spare_whose_program_cannot_join_leaves_the_host_to_the_next_and_waits_on(job):
    job.environment["COSCATTER_TIMEOUT"] = "1h"
    job.start([2] * 3)
    fail = job.touch("fail-s0")
    job.spare("s0")
    job.kill("m2")
    job.hear("s0", "gives back ranks 4, 5")
    job.spare("s1")
    assert job.goes_on()[-1] == "s1"
    fail.unlink()
    job.kill("m1")
    assert job.goes_on()[2] == "s0"
    job.finish()


def test_the_only_spare_takes_two_small_hosts(job):
    job.start([2, 1, 2, 1, 2])
    job.spare("s0")
    job.kill("m1", "m3")
    assert job.goes_on().count("s0") == 2
    job.finish()


def test_a_spare_ends_with_its_job_though_the_next_has_the_same_seeds_and_key(job):
    job.start([1] * 3)
    job.spare("s0")
    job.signal("s0", signal.SIGSTOP)
    job.finish()
    job.events()
    job.seen.clear()
    del job.environment["COSCATTER_JOB"]
    job.start([1] * 3, store="next-{}")
    job.kill("m2")
    job.signal("s0", signal.SIGCONT)
    job.wait(lambda: job.commands["s0"].poll() is not None or "taking" in job.said("s0"), "a verdict")
    assert "taking" not in job.said("s0") and job.code("s0") == 0


def test_an_absorbed_rank_0_reads_its_input_again_when_it_is_restarted(job):
    job.start([2] * 4, "--absorb", "--max-restarts=1")
    job.kill("m0")
    job.goes_on()
    os.kill(job.events("step", rank=0)[-1]["pid"], signal.SIGKILL)
    job.finish()


def test_launchers_end_a_job_that_has_lacked_a_rank_for_longer_than_they_were_told_to_wait(job):
    job.start([1] * 3, "--max-absence=3s")
    job.kill("m2")
    for name in ["m0", "m1"]:
        assert job.code(name) == 1 and "longer than --max-absence" in job.said(name)
