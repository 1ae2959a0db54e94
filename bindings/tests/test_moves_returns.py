"""After ranks have moved, machines run the commands that they had."""

import itertools
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable

import pytest
from machines import Machines
from tools import leave_out, need, run

TIMEOUT = {"COSCATTER_TIMEOUT": "5s"}
FIRST, SPARES = ["m0", "m1", "m2"], ["s0", "s1", "s2"]
ADDRESSES = {name: f"198.18.0.{at + 1}" for at, name in enumerate(FIRST + SPARES)}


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


def test_a_rank_whose_absorber_has_been_replaced_is_absorbed_again(job):
    job.environment |= TIMEOUT
    job.start([3, 2, 2, 2, 2], "--absorb")
    job.kill("m4")
    absorber = job.goes_on()[-1]
    job.kill(absorber)
    (job.folder / absorber).rename(job.folder / "broken")
    job.boot(int(absorber[1]))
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


@pytest.fixture
def launch(job):
    """Starts machines that have addresses of their own. The only seed is on the first."""
    need("ip", "nsenter")
    if subprocess.run(["unshare", "--net", "true"], check=False).returncode:
        leave_out("needs network namespaces")
    add = "".join(f"ip address add {it}/32 dev lo; " for it in ADDRESSES.values())
    job.spawn("net", "unshare", "--net", "sh", "-ec", f"ip link set lo up; {add} echo ready; exec sleep 1h")
    job.hear("net", "ready")
    job.enter, job.sizes, job.store = ["nsenter", "-n", f"-t{job.commands['net'].pid}"], [2] * 3, "{}"
    job.environment["COSCATTER_SEEDS"] = f"{ADDRESSES['m0']}:7000"

    def launch(*names, options=()):
        for name in names:
            place = "--spare" if name[0] == "s" else f"--first-rank={2 * int(name[1])}"
            job.launch(name, place, *options, "--max-restarts=1", f"--interface={ADDRESSES[name]}")

    return launch


def test_a_host_with_the_only_seed_that_returns_after_it_was_absorbed_loses_no_block(job, launch):
    job.environment["ITEMS"] = "2000000"
    launch("m0", "m1", "m2", options=["--absorb"])
    job.goes_on()
    job.kill("m0")
    run(*job.enter, "ip", "address", "del", f"{ADDRESSES['m0']}/32", "dev", "lo")
    job.goes_on()
    run(*job.enter, "ip", "address", "add", f"{ADDRESSES['m0']}/32", "dev", "lo")
    launch("m0", options=["--absorb"])
    job.goes_on(lambda hosts: hosts.count("m0") == 2 or job.commands["m0"].poll() is not None)
    job.finish()


def test_a_host_that_returns_at_once_and_joins_only_after_its_absorbers_loses_no_block(job):
    job.environment["ITEMS"] = "2000000"
    job.start([2] * 3, "--absorb")
    job.kill("m0")
    hold = job.touch("hold-m0")
    job.boot(0)
    assert sorted(job.goes_on()[:2]) == ["m1", "m2"]
    hold.unlink()
    job.goes_on(lambda hosts: hosts.count("m0") == 2 or job.commands["m0"].poll() is not None)
    job.finish()


@pytest.mark.parametrize("restarted", ["ranks", "launchers"])
def test_a_job_that_has_left_the_hosts_of_all_its_seeds_meets_again(job, launch, restarted):
    launch("m0", "m1", "m2", "s0")
    job.hear("s0", "has met the job")
    job.goes_on()
    job.kill("m0")
    run(*job.enter, "ip", "address", "del", f"{ADDRESSES['m0']}/32", "dev", "lo")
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


def replace_hosts(job: Machines, launch: Callable[..., None], count: int) -> None:
    """Starts a job whose hosts are all seeds, and has spares take over so many of them."""
    job.environment |= TIMEOUT | {"COSCATTER_SEEDS": ",".join(f"{ADDRESSES[it]}:7000" for it in FIRST)}
    launch(*FIRST)
    for name, spare in zip(FIRST[:count], SPARES, strict=False):
        job.goes_on()
        launch(spare)
        job.hear(spare, "has met the job")
        job.kill(name)
        run(*job.enter, "ip", "address", "del", f"{ADDRESSES[name]}/32", "dev", "lo")
    job.goes_on()
    for name in FIRST[:count]:
        run(*job.enter, "ip", "address", "add", f"{ADDRESSES[name]}/32", "dev", "lo")


def reinstall(job: Machines) -> None:
    for name in FIRST:
        shutil.rmtree(job.folder / name)


@pytest.mark.parametrize("stores", ["old", "empty"])
def test_seed_hosts_that_come_back_together_take_their_ranks_back_in_turn(job, launch, stores):
    replace_hosts(job, launch, 3)
    last, seen = max(it["round"] for it in job.events("step")), len(job.events("step"))
    if stores == "empty":
        reinstall(job)
    launch(*FIRST)
    job.goes_on(lambda hosts: sorted(set(hosts)) == FIRST)
    assert min(it["round"] for it in job.events("step")[seen:] if it["host"] in FIRST) > last
    job.finish()


@pytest.mark.parametrize(("spares", "early"), [(3, 0), (3, 1), (3, 2), (2, 0)])
def test_a_job_resumes_on_its_spares_though_all_its_first_hosts_start_on_empty_disks(
    job: Machines, launch: Callable[..., None], spares: int, early: int
) -> None:
    replace_hosts(job, launch, spares)
    job.kill(*FIRST, *SPARES[:spares])
    reinstall(job)
    last, seen = max(it["round"] for it in job.events("step")), len(job.events("step"))
    starts = len(job.events("start"))
    launch(*SPARES[:early])
    job.wait(lambda: len(job.events("start")) == starts + 2 * early, "the early spares start their ranks")
    launch(*SPARES[early:spares], *FIRST)
    assert job.wait(lambda: job.events("step")[seen:], "a step")[0]["round"] > last
    job.finish()


def test_a_spare_serves_no_job_that_lacks_the_commits_in_its_store(
    job: Machines, launch: Callable[..., None]
) -> None:
    replace_hosts(job, launch, 3)
    job.kill(*SPARES)
    reinstall(job)
    last, seen = max(it["round"] for it in job.events("step")), len(job.events("step"))
    own = job.environment.pop("COSCATTER_JOB")
    launch(*FIRST)
    job.wait(lambda: job.events("step")[seen:], "a new job begins")
    launch(*SPARES)
    for name in SPARES:
        job.wait(lambda it=name: job.said(it), "the spare has an answer")
        assert "has met the job" not in job.said(name)
        assert job.code(name) == 1 and f"--job {own}" in job.said(name)
    job.kill(*FIRST)
    job.environment["COSCATTER_JOB"] = own
    seen = len(job.events("step"))
    launch(*SPARES)
    assert job.wait(lambda: job.events("step")[seen:], "a step")[0]["round"] > last
    job.finish()


def test_a_returning_host_waits_for_an_absorber_that_is_paused_with_the_last_copies(job):
    job.environment["COSCATTER_TIMEOUT"] = "3s"
    job.start([2] * 5, "--absorb")
    job.kill("m4")
    holder = job.goes_on()[9]
    hold = job.touch("hold-m4")
    job.boot(4)
    job.hear("m4", "moving rank 8")
    job.signal(holder, signal.SIGSTOP)
    job.wait(lambda: job.said("m4").count("moving rank") > 1, "the return begins again")
    # The return has given way, and the paused host has been absorbed from the copies that rank 8 had.
    assert "ended before they join" in job.said("m4")
    third = job.wait(lambda: job.events("start", rank=9)[2:], "rank 9 moves again")[0]
    assert third["host"] not in ("m4", holder)
    job.signal(holder, signal.SIGCONT)
    hold.unlink()
    job.goes_on(lambda hosts: hosts.count("m4") == 2)
    job.finish()


@pytest.mark.parametrize("silence", ["before", "after"])
def test_a_return_gives_way_to_the_takeover_of_a_host_with_which_it_would_cost_the_majority(job, silence):
    job.environment |= TIMEOUT
    job.start([2] * 4, "--max-restarts=3")
    job.spare("s0")
    job.kill("m2")
    job.goes_on()
    holds = [job.touch("hold-m2"), job.touch("hold-s1")]
    if silence == "before":
        job.kill("m0")
    job.spare("s1")
    job.boot(2)
    if silence == "after":
        job.hear("m2", "moving ranks")
        job.kill("m0")
    job.hear("s1", "taking over")
    assert job.said("m2").count("moving ranks") == job.said("m2").count("are ended before they join")
    for hold in holds:
        hold.unlink()
    job.goes_on(lambda hosts: hosts.count("m2") == hosts.count("s1") == 2)
    job.finish()


def test_a_host_that_returns_to_a_job_without_a_leader_ousts_no_running_rank(job):
    job.environment |= TIMEOUT
    job.start([2] * 4)
    job.spare("s0")
    job.kill("m2")
    job.goes_on()
    job.kill("m0", "m1")
    # A spare meets the job once another machine has the seed.
    job.spare("s1")
    job.kill("s1")
    job.boot(2)
    time.sleep(6)
    assert len(job.events("start", host="m2")) == 2
    job.boot(0)
    job.boot(1)
    job.goes_on(lambda hosts: hosts.count("m2") == 2)
    job.finish()


def test_empty_seed_hosts_that_meet_before_they_hear_of_the_job_take_all_their_ranks_back(job, launch):
    replace_hosts(job, launch, 3)
    reinstall(job)
    for name in SPARES:
        job.signal(name, signal.SIGSTOP)
    launch(*FIRST)
    job.hear("m0", "for any machine that had taken over ranks")
    for name in SPARES:
        job.signal(name, signal.SIGCONT)
    job.goes_on(lambda hosts: sorted(set(hosts)) == FIRST)
    job.finish()
