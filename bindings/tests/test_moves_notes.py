"""What a launcher has noted of its moves brings the job back after a reboot."""

import os
import signal


import pytest
from machines import Machines, family
from test_moves_resumes import Site


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def test_an_absorber_takes_back_a_rank_that_had_joined_unknown_to_its_last_launcher(job):
    job.environment["COSCATTER_TIMEOUT"] = "10min"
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


def test_a_spare_that_reboots_and_reaches_no_seed_finds_the_other_voters(job):
    site = Site(job)
    for name in ["m0", "m1", "m2", "s0"]:
        site.launch(name)
    job.hear("s0", "has met the job")
    job.goes_on()
    job.kill("m2")
    hosts = job.goes_on()
    note = job.folder / "s0/launcher-s0"
    job.wait(lambda: note.exists() and note.read_text().count("Member") == 2, "its note")
    job.wait(lambda: '"voters":[]' not in note.read_text(), "the voters")
    job.kill("s0")
    site.name(m0="198.18.0.99")
    site.launch("s0")
    assert job.goes_on() == hosts


def test_a_job_that_may_resize_resumes_on_all_machines_after_two_takeovers(job):
    job.start([1] * 4)
    job.kill(*job.commands)
    job.start([1] * 4, "--resize")
    for lost, spare in [("m1", "s0"), ("m2", "s1")]:
        job.spare(spare, "--resize")
        job.kill(lost)
        job.goes_on()
    job.kill(*job.commands)
    for node in range(4):
        job.boot(node)
    for spare in ["s0", "s1"]:
        job.launch(spare, "--spare", "--resize")
    job.goes_on()


def test_a_new_spare_notes_its_ranks_before_they_have_made_its_store(job):
    job.start([1] * 3)
    hold = job.touch("hold-s0")
    job.spare("s0")
    job.kill("m2")
    job.wait(lambda: job.events("start", host="s0"), "the rank starts")
    assert "cannot note" not in job.said("s0") and (job.folder / "s0" / "launcher-s0").exists()
    hold.unlink()
    job.finish()
