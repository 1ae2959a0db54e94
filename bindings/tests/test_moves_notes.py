"""What a launcher has noted of its moves brings the job back after a reboot."""

import os
import signal


import pytest
from machines import Machines, family


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def test_an_absorber_takes_back_a_rank_that_had_joined_unknown_to_its_last_launcher(job):
    job.environment["COSCATTER_TIMEOUT"] = "30s"
    job.start([2] * 3, "--absorb")
    hold = job.touch("hold-m1")
    job.kill("m2")
    job.wait(lambda: len(job.events("start", host="m1")) == 3, "the share starts")
    ranks = {it["pid"] for it in job.events("start", host="m1")}
    for pid in set(family(job.commands["m1"].pid)) - ranks:
        os.kill(pid, signal.SIGSTOP)
    hold.unlink()
    hosts = job.goes_on()
    job.kill("m1")
    job.boot(1)
    assert job.goes_on() == hosts
    job.finish()


def test_of_two_spares_that_have_had_a_rank_only_the_later_resumes_it(job):
    job.start([1] * 3)
    for lost, spare in [("m2", "s0"), ("s0", "s1")]:
        job.spare(spare)
        job.kill(lost)
        hosts = job.goes_on()
        job.wait(
            lambda it=job.folder / spare / f"launcher-{spare}": it.exists() and "Member" in it.read_text(),
            "its note",
        )
    job.kill(*hosts)
    for spare in ["s1", "s0"]:
        job.launch(spare, "--spare")
    job.boot(0)
    job.boot(1)
    assert job.goes_on() == hosts
    job.hear("s0", "has met the job")
    assert "starts here again" not in job.said("s0")
    job.finish()


def test_a_spare_that_reboots_while_the_only_seed_is_lost_finds_the_other_voters(job):
    job.start([1] * 5)
    job.spare("s0")
    job.kill("m2")
    job.goes_on()
    job.spare("s1")
    hold = job.touch("hold-s1")
    job.kill("m0")
    job.hear("s1", "taking over")
    job.signal("s1", signal.SIGSTOP)
    job.kill("s0")
    job.launch("s0", "--spare")
    job.wait(lambda: job.said("s0"), "the spare speaks")
    assert "has met the job" in job.said("s0").splitlines()[0]
    hold.unlink()
    job.signal("s1", signal.SIGCONT)
    job.finish()
