"""A drain ends, and loses no block. If it fails, the job is no worse off."""

import contextlib
import os
import resource
import signal
import time

import pytest
from machines import Machines, family

TIMEOUT = {"COSCATTER_TIMEOUT": "5s"}


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def test_a_drain_succeeds_only_once_its_host_can_be_switched_off(job):
    job.environment["ITEMS"] = "2000000"
    job.start([2] * 5, "--max-restarts=3")
    job.spare("s0")
    drain = job.drain("m1")
    job.hear(drain, "has left")
    # The second had the copies of the first's blocks.
    job.kill("m2", "m1")
    job.spare("s1")
    job.wait(lambda: "taking over" in job.said("s1") or "no holder" in job.said("s1"), "a verdict")
    job.finish()


def test_a_drained_host_stays_whole_if_only_one_of_two_absorbers_can_start_its_share(job):
    job.environment |= TIMEOUT
    job.start([2] * 3, "--absorb")
    hold, _ = job.touch("hold-m1"), job.touch("fail-m1")
    drain = job.drain("m2")
    job.wait(lambda: len(list(job.folder.glob("m0/rank-*"))) == 3, "the first share starts")
    # Time for it to join, if it could.
    time.sleep(3)
    hold.unlink()
    assert job.code(drain) == 1
    assert job.goes_on().count("m2") == 2
    job.finish()


def test_a_drain_that_only_the_leader_has_heard_of_is_called_off(job):
    job.start([1] * 3)
    job.spare("s0")
    # The voters could record no lease meanwhile.
    for name in ["m1", "m2"]:
        job.signal(name, signal.SIGSTOP)
    drain = job.drain("m2", "--now")
    job.hear(drain, "moving")
    job.kill(drain)
    for name in ["m1", "m2"]:
        job.signal(name, signal.SIGCONT)
    job.finish()


def test_a_finished_drain_does_not_come_back_with_its_host(job):
    job.start([2] * 3)
    job.spare("s0")
    assert job.code(job.drain("m1")) == 0
    job.code("m1")
    job.spare("s1")
    job.boot(1)
    job.goes_on(lambda hosts: hosts.count("m1") == 2)
    job.finish()
    assert "taking over" not in job.said("s1")


def test_a_rank_that_is_drained_back_to_its_first_store_stays_there(job):
    job.start([1] * 3)
    for host, spare in [("m2", "s0"), ("s0", "m2")]:
        job.spare(spare)
        assert job.code(job.drain(host)) == 0
        job.code(host)
    job.spare("s0")
    assert job.goes_on() == ["m0", "m1", "m2"]
    job.finish()
    assert "taking over" not in job.said("s0")


def test_a_drained_host_takes_its_ranks_back_if_the_holder_of_its_copies_dies_meanwhile(job):
    job.environment |= TIMEOUT
    job.start([2] * 5)
    hold = job.touch("hold-s0")
    job.spare("s0")
    drain = job.drain("m1")
    # Both must be ready to shut out their predecessors before the lease is revoked.
    job.wait(lambda: len(job.events("start", host="s0")) == 2, "the spare's ranks have loaded")
    job.spare("s1")
    job.kill("m2")
    hold.unlink()
    assert job.code(drain) == 0
    assert set(job.goes_on()) == {"m0", "s0", "s1", "m3", "m4"}
    job.finish()


def test_a_drained_host_takes_back_a_rank_whose_spare_has_died_before_it_joined(job):
    job.environment |= TIMEOUT
    job.start([2] * 4)
    job.touch("hold-s0-3")
    job.spare("s0")
    drain = job.drain("m1")
    job.wait((job.folder / "s0/rank-2").exists, "the first rank starts")
    # Time for it to shut out its predecessor.
    time.sleep(3)
    job.kill(drain, "s0")
    assert job.goes_on().count("m1") == 2
    job.finish()


def test_a_drained_host_absorbs_nothing_while_its_old_processes_linger(job):
    job.start([4] * 4, "--absorb")
    job.touch("linger-m3")
    for host in ["m3", "m2"]:
        assert job.code(job.drain(host)) == 0
    assert set(job.goes_on()) == {"m0", "m1"} and "taking over" not in job.said("m3")
    job.finish()


def test_a_drain_asks_which_of_two_jobs_with_its_key_is_meant(job, tmp_path_factory):
    job.start([1] * 3)
    with Machines(tmp_path_factory.mktemp("other")) as other:
        other.environment["COSCATTER_KEY_FILE"] = str(job.folder / "key")
        other.start([1] * 2)
        seeds = job.environment.pop("COSCATTER_SEEDS")
        drain = job.drain("m2")
        assert job.code(drain) == 1 and "choose one" in job.said(drain)
        job.environment["COSCATTER_SEEDS"] = seeds
        job.hear(job.drain("m2"), "waiting for a spare")
        job.spare("s0")
        assert job.code(drain) == 0 and job.goes_on()[-1] == "s0"


def test_a_drain_has_a_damaged_copy_repaired_before_it_gives_up_the_good_one(job):
    job.start([2] * 3)
    job.spare("s0")
    # One of rank 2's items in the checkpoint of the first step.
    item, copies = (2500 * 1_000_000 + 1).to_bytes(8, "little"), 0
    for path in job.folder.glob("m2/rank-4/block-*"):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if (at := file.read().find(item)) >= 0:
                copies += os.pwrite(file.fileno(), bytes([item[0] ^ 1]), at)
    assert copies == 1
    assert job.code(job.drain("m1", "--now")) == 0
    job.finish()


def test_a_rank_says_that_a_drain_holds_up_its_round(job):
    job.environment |= TIMEOUT
    job.start([1] * 3)
    hold = job.touch("hold-s0")
    job.spare("s0")
    job.drain("m2")
    job.hear("m0", "held for a drain")
    hold.unlink()
    job.finish()


def test_a_drained_host_takes_its_ranks_back_if_the_spare_is_lost_before_it_has_their_blocks(job):
    job.environment["ITEMS"] = "2000000"
    job.start([2] * 3)
    # The spare has room for a rank's state, but not for its part of the checkpoint.
    job.wrapper = ["prlimit", f"--fsize={8 << 20}"]
    job.spare("s0")
    drain = job.drain("m1")
    job.hear(drain, "two other disks")
    job.kill("s0")
    assert job.goes_on().count("m1") == 2 and job.commands[drain].poll() is None
    job.finish()


@pytest.mark.parametrize("lost", ["m0", "m2"])
def test_a_host_is_taken_over_that_is_lost_before_the_ranks_of_a_drain_have_their_blocks(job, lost):
    job.environment["ITEMS"] = "2000000"
    job.start([2] * 3)
    job.wrapper = ["prlimit", f"--fsize={8 << 20}:"]
    job.spare("s0")
    job.wrapper = []
    drain = job.drain("m1")
    job.hear(drain, "two other disks")
    job.spare("s1")
    job.kill(lost)
    for pid in family(job.commands["s0"].pid):
        resource.prlimit(pid, resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE))
    job.hear("s1", "taking over")
    assert job.code(drain) == 0
    job.finish()


def limit_files(job, names, limit):
    for pid in (pid for name in names for pid in family(job.commands[name].pid)):
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))


def test_a_drain_fails_and_the_job_goes_on_while_no_host_has_room_for_third_copies(job):
    job.environment["ITEMS"] = "2000000"
    job.start([2] * 3)
    job.spare("s0")
    limit_files(job, ["m1", "m2"], 8 << 20)
    drain = job.drain("m0", "--now")
    assert job.code(drain) == 1 and "third copies" in job.said(drain)
    assert "m0" in job.goes_on()
    limit_files(job, ["m1", "m2"], resource.RLIM_INFINITY)
    assert job.code(job.drain("m0", "--now")) == 0
    job.finish()


@pytest.mark.parametrize("late", ["none", "3"])
def test_a_return_ends_and_the_job_goes_on_while_no_host_has_room_for_third_copies(job, late):
    job.environment["ITEMS"] = "2000000"
    job.start([2] * 3)
    job.spare("s0")
    job.kill("m1")
    job.goes_on(lambda hosts: "s0" in hosts)
    limit_files(job, ["m0", "m2"], 8 << 20)
    hold = job.touch(f"hold-m1-{late}")
    job.boot(1)
    job.hear("m1", "third copies")
    assert job.code("m1") == 1 and "s0" in job.goes_on()
    limit_files(job, ["m0", "m2"], resource.RLIM_INFINITY)
    hold.unlink()
    job.boot(1)
    job.goes_on(lambda hosts: "s0" not in hosts)
    job.finish()
