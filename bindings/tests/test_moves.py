"""A drain, a takeover or an absorption ends, loses no block, and leaves every rank with one launcher."""

import contextlib
import itertools
import os
import signal
import subprocess
import time

import pytest
from machines import Machines
from tools import leave_out, need, run

# A lease lasts for the timeout and 5 s.
TIMEOUT, LEASE_SECONDS = {"COSCATTER_TIMEOUT": "5s"}, 10


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def test_a_host_that_returns_after_its_ranks_were_absorbed_loses_no_block(job):
    # Its two ranks have become each other's partners, and their blocks take a while to fetch.
    job.environment["ITEMS"] = "2000000"
    job.start([2, 2, 2], "--absorb", "--max-restarts=3")
    job.kill("m0")
    assert sorted(job.goes_on()[:2]) == ["m1", "m2"]
    job.boot(0)
    job.goes_on(lambda hosts: hosts.count("m0") == 2)
    job.finish()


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


def test_a_drain_fails_and_the_job_goes_on_if_the_absorbers_share_the_drained_hosts_store(job):
    job.start([2] * 4, "--absorb", store="shared")
    drain = job.drain("m3")
    assert job.code(drain) == 1 and "stay on m3" in job.said(drain)
    assert job.goes_on() == [f"m{rank // 2}" for rank in range(8)]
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


def test_a_rank_whose_absorber_has_been_replaced_is_absorbed_again(job):
    job.environment |= TIMEOUT
    job.start([3, 2, 2, 2, 2], "--absorb")
    job.kill("m4")
    absorber = job.goes_on()[-1]
    job.kill(absorber)
    (job.folder / absorber).rename(job.folder / "broken")
    job.boot(int(absorber[1]))
    job.finish()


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


def test_a_drained_host_takes_its_ranks_back_if_the_holder_of_its_copies_dies_meanwhile(job):
    job.environment |= TIMEOUT
    job.start([2] * 5)
    hold = job.touch("hold-s0")
    job.spare("s0")
    drain = job.drain("m1")
    job.hear("s0", "taking over")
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


def test_an_absorber_with_half_of_the_voters_starts_its_share_again_after_a_reboot(job):
    job.start([2] * 3, "--absorb")
    job.kill("m2")
    hosts = job.goes_on()
    job.kill("m1")
    job.boot(1)
    assert job.goes_on() == hosts
    job.finish()


@pytest.mark.parametrize("options", [[], ["--absorb"]], ids=["spare", "absorbers"])
def test_the_printed_commands_resume_a_job_that_has_lost_a_host(job, options):
    job.start([2] * 3, *options, store=None)
    if not options:
        job.spare("s0")
    job.kill("m2")
    hosts = job.goes_on()
    for name in set(hosts):
        job.commands[name].terminate()
    for name in set(hosts):
        job.code(name)
    last, seen = max(it["round"] for it in job.events("step")), len(job.events("step"))
    for name in set(hosts):
        job.spawn(name, "sh", "-c", job.said(name).splitlines()[-1])
    assert job.goes_on() == hosts and job.events("step")[seen]["round"] > last
    job.finish()


def test_launchers_end_a_job_that_has_lacked_a_rank_for_longer_than_they_were_told_to_wait(job):
    job.start([1] * 3, "--max-absence=3s")
    job.kill("m2")
    for name in ["m0", "m1"]:
        assert job.code(name) == 1 and "longer than --max-absence" in job.said(name)


@pytest.mark.parametrize("restarted", ["ranks", "launchers"])
def test_a_job_that_has_left_the_hosts_of_all_its_seeds_meets_again(job, restarted):
    need("ip", "nsenter")
    if subprocess.run(["unshare", "--net", "true"], check=False).returncode:
        leave_out("needs network namespaces")
    addresses = {name: f"198.18.0.{at + 1}" for at, name in enumerate(["m0", "m1", "m2", "s0"])}
    add = "".join(f"ip address add {it}/32 dev lo; " for it in addresses.values())
    job.spawn("net", "unshare", "--net", "sh", "-ec", f"ip link set lo up; {add} echo ready; exec sleep 1h")
    job.hear("net", "ready")
    job.enter, job.sizes, job.store = ["nsenter", "-n", f"-t{job.commands['net'].pid}"], [2] * 3, "{}"
    job.environment["COSCATTER_SEEDS"] = f"{addresses['m0']}:7000"

    def launch(*names):
        for name in names:
            place = "--spare" if name == "s0" else f"--first-rank={2 * int(name[1])}"
            job.launch(name, place, "--max-restarts=1", f"--interface={addresses[name]}")

    launch(*addresses)
    job.hear("s0", "has met the job")
    job.goes_on()
    job.kill("m0")
    run(*job.enter, "ip", "address", "del", f"{addresses['m0']}/32", "dev", "lo")
    hosts = job.goes_on()
    if restarted == "ranks":
        pids = [job.events("start", rank=rank)[-1]["pid"] for rank in range(6)]
        for number, pid in itertools.product([signal.SIGSTOP, signal.SIGKILL], pids):
            os.kill(pid, number)
    else:
        job.wait(lambda: len(list(job.folder.glob("*/launcher-*"))) == 3, "the launchers have noted the move")
        job.kill(*set(hosts))
        launch(*set(hosts))
    assert job.goes_on() == hosts
    job.finish()
