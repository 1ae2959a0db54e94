"""Spares and absorbers on a shared file system take a rank's own folder, whoever holds its lock."""

import signal

import pytest
from machines import Machines


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        machines.environment["COSCATTER_TIMEOUT"] = "5s"
        yield machines


def resumes_on_its_first_machines(job):
    job.finish()
    job.kill(*job.commands)
    last = max(it["round"] for it in job.events("step"))
    job.seen.clear()
    job.start(job.sizes, store="shared")
    assert min(it["round"] for it in job.events("step")) > last
    job.finish()


def test_a_job_whose_hosts_were_all_drained_to_spares_resumes_from_the_same_folder(job):
    job.start([1] * 3, store="shared")
    for node in [1, 2, 0]:
        job.spare(f"s{node}", ranks=1)
        assert job.code(job.drain(f"m{node}")) == 0
    assert job.goes_on() == ["s0", "s1", "s2"]
    resumes_on_its_first_machines(job)


def test_a_drain_to_absorbers_succeeds_and_the_host_can_return(job):
    job.start([2] * 4, "--absorb", store="shared")
    assert job.code(job.drain("m3")) == 0
    assert "m3" not in job.goes_on()
    job.code("m3")
    job.boot(3)
    job.goes_on(lambda hosts: hosts == [f"m{rank // 2}" for rank in range(8)])
    resumes_on_its_first_machines(job)


def test_a_host_that_hangs_with_its_locks_is_taken_over_and_stops_when_it_wakes(job):
    job.start([2] * 3, "--max-restarts=3", "--restart-on=failure", store="shared")
    job.spare("s0")
    job.signal("m2", signal.SIGSTOP)
    hosts = job.goes_on(lambda hosts: hosts[4:] == ["s0", "s0"])
    job.signal("m2", signal.SIGCONT)
    assert job.code("m2") == 1 and len(job.events("start", host="m2")) == 2
    assert job.goes_on() == hosts
    resumes_on_its_first_machines(job)


def test_ranks_go_back_if_their_taker_dies_after_it_has_fenced_one(job):
    job.start([2] * 3, store="shared")
    job.spare("s0")
    job.touch("hold-s0-5")
    drain = job.drain("m2")
    job.wait(lambda: job.events("stop", host="m2", rank=4), "rank 4 is fenced")
    job.kill(drain, "s0")
    assert job.goes_on()[4:] == ["m2", "m2"]
    job.finish()


def test_ranks_go_back_if_their_taker_hangs_with_the_lock_of_one(job):
    job.start([2] * 3, store="shared")
    job.spare("s0")
    job.touch("hold-s0-5")
    drain = job.drain("m2")
    job.wait(lambda: job.events("stop", host="m2", rank=4), "rank 4 is fenced")
    job.kill(drain)
    job.signal("s0", signal.SIGSTOP)
    assert job.goes_on()[4:] == ["m2", "m2"]
    job.finish()


def test_absorbers_keep_their_own_ranks_if_a_late_host_is_first_to_have_those_that_they_take_back(job):
    job.start([2] * 4, "--absorb", store="shared")
    job.kill("m3")
    hosts = job.goes_on()
    job.kill(*set(hosts))
    holds = [job.touch(f"hold-{hosts[rank]}-{rank}") for rank in [6, 7]]
    for node in range(3):
        job.boot(node)
    for absorber in hosts[6:]:
        job.hear(absorber, "so it starts here again")
    job.boot(3)
    job.goes_on()
    for hold in holds:
        hold.unlink()
    for absorber in hosts[6:]:
        job.hear(absorber, "before it joined")
    job.finish()


def test_a_resized_job_is_drained_without_a_wait_for_the_old_locks(job):
    job.environment["COSCATTER_JOIN_TIMEOUT"] = "24h"
    job.start([1] * 4, store="shared")
    job.kill(*job.commands)
    job.start([1] * 4, "--absorb", "--resize", store="shared")
    assert job.code(job.drain("m3")) == 0
    job.finish()
