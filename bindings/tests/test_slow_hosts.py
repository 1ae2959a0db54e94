"""A host whose ranks are stopped for most of the time is replaced by a spare, if the program can outlive that."""

import collections
import contextlib
import json
import os
import signal
import subprocess
import threading

import pytest
from machines import Machines
from tools import PROGRAMS


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        machines.program = PROGRAMS / "slowed.py"
        # No rank may be restarted, and none is given up, however busy the machine is.
        machines.environment |= dict(RESUMES="commit", COSCATTER_TIMEOUT="60s", COSCATTER_RECORD="record")
        yield machines


@contextlib.contextmanager
def starved(job, host):
    """The process that the host has now runs for a twentieth of the time."""
    pid, is_over = job.events("start", host=host)[-1]["pid"], threading.Event()

    def stutter():
        with contextlib.suppress(ProcessLookupError):
            while not is_over.is_set():
                for number, seconds in [(signal.SIGSTOP, 0.1), (signal.SIGCONT, 0.005)]:
                    os.kill(pid, number)
                    is_over.wait(seconds)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def status(job, *options):
    command = ["coscatter", "status", *options]
    return subprocess.run(command, env=job.environment, cwd=job.folder, capture_output=True, text=True).stdout


def remedies(job, host):
    return [
        it["remedy"]
        for it in json.loads(status(job, "--json") or "{}").get("slow_hosts", [])
        if it["host"] == host
    ]


def steps_made_twice(job):
    counts = collections.Counter((it["rank"], it["step"]) for it in job.events("step"))
    return [step for step, count in counts.items() if count > 1]


@pytest.mark.parametrize(("resumes", "slow"), [("commit", "m2"), ("checkpoint", "m0")])
def test_a_spare_replaces_a_slow_host_which_is_then_a_spare_of_last_resort(job, resumes, slow):
    job.environment["RESUMES"] = resumes
    job.start([1] * 4)
    job.spare("spare", ranks=1)
    with starved(job, slow):
        job.hear(slow, "it is now a spare of last resort")
    job.goes_on(lambda hosts: "spare" in hosts and slow not in hosts)
    assert steps_made_twice(job) == []
    assert "from a slow host" in job.said("spare")
    story = f"{slow} was slow, and spare replaced it before round"
    job.wait(lambda: story in status(job), "the status tells of the move")

    job.kill("m3")
    job.goes_on(lambda hosts: hosts[3] == slow)
    job.finish()
    assert story in subprocess.check_output(["coscatter", "report", "record"], cwd=job.folder, text=True)
    assert story in (job.folder / "report.html").read_text()


def test_a_replaced_host_that_is_not_needed_again_ends_well(job):
    job.start([1] * 3)
    job.spare("spare", ranks=1)
    with starved(job, "m1"):
        job.hear("m1", "it is now a spare of last resort")
    job.goes_on(lambda hosts: "spare" in hosts)
    job.finish()
    assert job.code("m1") == 0


def test_a_program_that_ends_at_any_failure_is_started_again_and_stays_where_it_is(job):
    job.environment["MORTAL"] = "yes"
    job.start([1] * 3)
    job.spare("spare", ranks=1)
    with starved(job, "m1"):
        job.wait(lambda: len(job.events("start")) >= 6, "all ranks start again")
    job.goes_on()
    with starved(job, "m1"):
        job.wait(lambda: remedies(job, "m1") == [{"none": "ends_at_restart"}], "the host is reported")
    job.finish()
    assert job.events("start", host="spare") == steps_made_twice(job) == []


@pytest.mark.parametrize(
    ("setting", "obstacle"),
    [({"RESUMES": "nothing"}, "no_resumption"), ({"COSCATTER_SLOW_HOSTS": "report"}, "turned_off")],
)
def test_a_slow_host_is_only_reported_if_the_program_or_the_user_says_so(job, setting, obstacle):
    job.environment |= setting
    job.start([1] * 3)
    job.spare("spare", ranks=1)
    with starved(job, "m1"):
        job.wait(lambda: remedies(job, "m1") == [{"none": obstacle}], "the host is reported")
        job.goes_on()
    job.finish()
    assert job.events("failed") == job.events("start", host="spare") == []


def test_a_slow_host_keeps_its_ranks_if_the_program_cannot_start_on_the_spare(job):
    job.start([1] * 3)
    job.touch("fail-spare")
    job.spare("spare", ranks=1)
    with starved(job, "m1"):
        job.wait(lambda: "move_failed" in remedies(job, "m1"), "the move fails")
    assert job.goes_on() == ["m0", "m1", "m2"]
    job.finish()
    assert steps_made_twice(job) == []
