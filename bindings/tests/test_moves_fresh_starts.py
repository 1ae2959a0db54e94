"""Ranks on empty stores begin nothing beside a launcher that has commits, and take nothing from it."""

import itertools
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest
import test_moves_returns
from machines import Machines
from test_moves_returns import FIRST, SPARES, reinstall, replace_hosts

job, launch = test_moves_returns.job, test_moves_returns.launch


def start_reinstalled_hosts_beside(job: Machines, launch: Callable[..., None], spare: str) -> None:
    """They must ask for the ranks of that spare, and begin nothing."""
    seen, starts = len(job.events("step")), len(job.events("start", host=spare))
    launch(*FIRST)
    job.wait(lambda: job.events("step")[seen:] or job.events("start", host=spare)[starts:], "a verdict")
    assert not job.events("step")[seen:]


def test_no_job_begins_beside_a_spare_whose_states_are_damaged(
    job: Machines, launch: Callable[..., None]
) -> None:
    replace_hosts(job, launch, 2)
    job.kill(*FIRST, "s0", "s1")
    reinstall(job)
    for state in job.folder.glob("s0/rank-*/state*"):
        state.write_bytes(b"x" * state.stat().st_size)
    launch("s0")
    start_reinstalled_hosts_beside(job, launch, "s0")


def test_no_job_begins_beside_a_rebooted_spare_that_has_heard_the_last_of_its_own(
    job: Machines, launch: Callable[..., None]
) -> None:
    replace_hosts(job, launch, 2)
    job.kill("s0")
    launch("s0")
    job.hear("s0", "has met the job")
    job.kill(*FIRST, "s1")
    reinstall(job)
    start_reinstalled_hosts_beside(job, launch, "s0")


def restart_spares_slowly(job: Machines, launch: Callable[..., None], restarted: str) -> list[Path]:
    """Spares get the whole job, and start its ranks again. Those load until these files are gone."""
    replace_hosts(job, launch, 3)
    holds, starts = [job.touch(f"hold-{it}") for it in SPARES], len(job.events("start"))
    if restarted == "ranks":
        pids = [job.events("start", rank=rank)[-1]["pid"] for rank in range(6)]
        for number, pid in itertools.product([signal.SIGSTOP, signal.SIGKILL], pids):
            os.kill(pid, number)
    else:
        job.kill(*SPARES)
        launch(*SPARES)
    job.wait(lambda: len(job.events("start")) == starts + 6, "the spares start their ranks")
    return holds


@pytest.mark.parametrize(
    ("restarted", "named"),
    [("ranks", "nowhere"), ("launchers", "nowhere"), ("ranks", "launchers"), ("launchers", "script")],
)
def test_no_job_begins_beside_spares_whose_program_is_still_loading(
    job: Machines, launch: Callable[..., None], restarted: str, named: str
) -> None:
    if named != "nowhere":
        job.environment["COSCATTER_WORLD"] = "a"
    if named == "script":
        job.wrapper = ["env", "COSCATTER_WORLD=b"]
    holds = restart_spares_slowly(job, launch, restarted)
    reinstall(job)
    last, seen = max(it["round"] for it in job.events("step")), len(job.events("step"))
    launch(*FIRST)
    job.wait(lambda: job.events("step")[seen:] or "only once" in job.said("m0"), "a verdict")
    for hold in holds:
        hold.unlink()
    assert job.wait(lambda: job.events("step")[seen:], "a step")[0]["round"] > last
    job.finish()


@pytest.mark.parametrize("restarted", ["ranks", "launchers"])
def test_a_case_begins_beside_spares_that_have_commits_of_another_job(
    job: Machines, launch: Callable[..., None], restarted: str
) -> None:
    restart_spares_slowly(job, launch, restarted)
    job.store = "{}-b"
    job.new_job()
    seen = len(job.events("step"))
    # Some ranks are at the seeds for long enough to hear the spares.
    launch("m0", "m1")
    job.wait(lambda: len(job.events("start", host="m1")) == 4, "the ranks start")
    time.sleep(2)
    launch("m2")
    job.wait(lambda: job.events("step")[seen:] or "only once" in job.said("m0"), "a verdict")
    assert sorted(set(job.events("step")[seen]["hosts"])) == FIRST


def test_spares_outlast_an_earlier_case_at_their_seeds_and_resume_their_own(
    job: Machines, launch: Callable[..., None]
) -> None:
    replace_hosts(job, launch, 3)
    job.kill(*SPARES)
    reinstall(job)
    last, seen = max(it["round"] for it in job.events("step")), len(job.events("step"))
    own, job.store = job.environment["COSCATTER_JOB"], "{}-a"
    job.new_job()
    launch(*FIRST)
    job.wait(lambda: job.events("step")[seen:], "the earlier case begins")
    job.environment["COSCATTER_JOB"], job.store = own, "{}"
    holds, starts = [job.touch(f"hold-{it}") for it in SPARES], len(job.events("start"))
    launch(*SPARES)
    job.wait(
        lambda: len(job.events("start")) == starts + 6 or job.commands["s0"].poll() is not None, "a verdict"
    )
    assert job.commands["s0"].poll() is None, job.said("s0")
    job.kill(*FIRST)
    seen = len(job.events("step"))
    for hold in holds:
        hold.unlink()
    step = job.wait(lambda: [it for it in job.events("step")[seen:] if it["host"] in SPARES], "a step")[0]
    assert step["round"] > last
    job.finish()


def test_an_absorber_keeps_its_note_from_a_job_that_began_from_nothing(job: Machines) -> None:
    job.start([2] * 3, "--absorb")
    job.kill("m2")
    hosts = job.goes_on()
    job.kill("m0", "m1")
    last, fresh = max(it["round"] for it in job.events("step")), ["n0", "n1", "n2"]
    own = job.environment["COSCATTER_JOB"]
    job.new_job("n0")
    for node, name in enumerate(fresh):
        job.launch(name, f"--first-rank={2 * node}")
        job.wait(job.has_seed, "the first machine has the seed")
    job.wait(lambda: job.events("step", host="n1"), "a new job begins")
    job.environment["COSCATTER_JOB"] = own
    job.boot(1)
    assert job.code("m1") == 1
    job.kill(*fresh)
    seen = len(job.events("step"))
    job.boot(0)
    job.boot(1)
    step = job.wait(lambda: job.events("step")[seen:], "a step")[0]
    assert step["round"] > last and step["hosts"] == hosts


def test_the_first_hosts_do_not_begin_again_on_empty_disks_while_the_jobs_own_are_down(
    job: Machines, launch: Callable[..., None]
) -> None:
    replace_hosts(job, launch, 3)
    job.kill(*SPARES)
    reinstall(job)
    seen, job.environment["COSCATTER_JOIN_TIMEOUT"] = len(job.events("step")), "20s"
    launch(*FIRST)
    assert [job.code(name) for name in FIRST] == [1] * 3 and "only once" in job.said("m0")
    assert not job.events("step")[seen:]
