"""Whatever moves came before, the machines' own commands start the job again."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from machines import Machines
from tools import leave_out, need, run

ADDRESSES = {name: f"198.18.0.{at + 1}" for at, name in enumerate(["m0", "m1", "m2", "s0", "s1"])}


@pytest.fixture
def job(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


class Site:
    """Machines that have addresses and names of their own."""

    def __init__(self, job):
        need("ip", "nsenter")
        if subprocess.run(["unshare", "--net", "--mount", "true"], check=False).returncode:
            leave_out("needs network and mount namespaces")
        self.job = job
        self.name(**ADDRESSES)
        (job.folder / "nsswitch").write_text("hosts: files\n")
        script = (
            "mount --bind hosts /etc/hosts; mount --bind nsswitch /etc/nsswitch.conf; ip link set lo up; "
        )
        script += "".join(f"ip address add {it}/32 dev lo; " for it in ADDRESSES.values())
        job.spawn("net", "unshare", "--net", "--mount", "sh", "-ec", f"{script} echo ready; exec sleep 1h")
        job.hear("net", "ready")
        job.enter, job.sizes, job.store = (
            ["nsenter", "-n", "-m", "-w", f"-t{job.commands['net'].pid}"],
            [2] * 3,
            "{}",
        )
        job.environment["COSCATTER_SEEDS"] = "m0:7000"

    def name(self, **addresses):
        (self.job.folder / "hosts").write_text("".join(f"{ip} {name}\n" for name, ip in addresses.items()))

    def launch(self, name, *options, is_spare=False):
        place = "--spare" if is_spare or name[0] == "s" else f"--first-rank={2 * int(name[1])}"
        self.job.launch(name, place, *options, "--max-restarts=1", f"--interface={ADDRESSES[name]}")

    def address(self, verb, name):
        run(*self.job.enter, "ip", "address", verb, f"{ADDRESSES[name]}/32", "dev", "lo")

    def leave_the_seed(self):
        for name in ["m0", "m1", "m2", "s0"]:
            self.launch(name)
        self.job.hear("s0", "has met the job")
        self.job.goes_on()
        self.job.kill("m0")
        self.address("del", "m0")
        hosts = self.job.goes_on()
        files = [self.job.folder / it / f"launcher-{it}" for it in hosts]
        self.job.wait(
            lambda: all(it.exists() and json.loads(it.read_text())["reserve_seeds"] for it in files),
            "the notes",
        )
        return hosts


@pytest.fixture
def site(job):
    return Site(job)


def test_a_spare_on_the_host_of_the_only_seed_listens_there_again(job):
    job.start([2] * 3)
    job.spare("s0")
    job.kill("m0")
    job.goes_on()
    job.kill("s0", "m1", "m2")
    # On loopback every machine has the seed, so the others come only once the spare has taken it.
    job.launch("s0", "--spare")
    job.wait(lambda: job.events("start", host="s0")[3:] and job.has_seed(), "the spare has the seed")
    job.boot(1)
    job.boot(2)
    job.finish()


@pytest.mark.parametrize(("hosts", "case"), [(3, "early"), (3, "late"), (5, "late"), (5, "empty")])
def test_a_job_resumes_on_its_spares_though_the_hosts_that_they_replaced_start_too(job, hosts, case):
    job.start([2] * hosts)
    for lost, spare in [("m1", "s0"), ("m2", "s1")]:
        job.spare(spare)
        job.kill(lost)
        placed = job.goes_on()
    job.kill(*set(placed))
    last, seen = max(it["round"] for it in job.events("step")), len(job.events("step"))
    for name in ["m1", "m2"] if case == "empty" else []:
        shutil.rmtree(job.folder / name)
    for name in ["s0", "s1"] if case != "late" else []:
        job.launch(name, "--spare")
    for node in range(hosts):
        job.boot(node)
    for name in ["s0", "s1"] if case == "late" else []:
        job.hear("m0", "for any machine that had taken over")
        job.launch(name, "--spare")
    job.wait(lambda: job.events("step")[seen:] or job.commands["m0"].poll() is not None, "a verdict")
    assert job.events("step")[seen]["round"] > last
    job.finish(replaced=["m1", "m2"])


@pytest.mark.parametrize("late", ["s0-3", "s1"])
def test_a_job_that_has_asked_its_spares_for_ranks_resumes_with_all_of_them(job, late):
    job.start([2] * 5)
    for lost, spare in [("m1", "s0"), ("m2", "s1")]:
        job.spare(spare)
        job.kill(lost)
        placed = job.goes_on()
    job.kill(*set(placed))
    for name in ["m1", "m2"]:
        shutil.rmtree(job.folder / name)
    holds = {it: job.touch(f"hold-{it}") for it in ["s0-2", "s0-3", "s1-4", "s1-5"]}
    seen, starts = len(job.events("step")), len(job.events("start"))
    for node in range(5):
        job.boot(node)
    job.hear("m0", "for any machine that had taken over")
    for name in ["s0", "s1"]:
        job.launch(name, "--spare")
    job.wait(lambda: len(job.events("start")) == starts + 14, "the spares start their ranks")
    for name in [it for it in holds if not it.startswith(late)]:
        holds.pop(name).unlink()
    job.wait(lambda: job.events("step")[seen:] or "on the last stores" in job.said("m0"), "enough stores")
    for hold in holds.values():
        hold.unlink()
    assert job.wait(lambda: job.events("step")[seen:], "a step")[0]["hosts"] == placed
    job.finish()


def test_a_spare_ends_with_the_job_though_one_of_its_ranks_has_loaded_too_late(job):
    job.start([2] * 5)
    for lost, spare in [("m1", "s0"), ("m2", "s1")]:
        job.spare(spare)
        job.kill(lost)
        placed = job.goes_on()
    job.kill(*set(placed))
    for name in ["m1", "m2"]:
        shutil.rmtree(job.folder / name)
    job.touch("hold-s1-5")
    for node in range(5):
        job.boot(node)
    job.hear("m0", "for any machine that had taken over")
    for name in ["s0", "s1"]:
        job.launch(name, "--spare")
    job.goes_on(lambda hosts: hosts[4:6] == ["s1", "m2"])
    job.hear("m2", "a newer process")
    job.finish(replaced=["m2"])


def test_a_job_resumes_on_all_machines_after_spares_and_an_absorber(job):
    job.start([2] * 4, "--absorb")
    job.spare("s0")
    job.spare("s1")
    for lost in ["m0", "m2", "m1"]:
        job.kill(lost)
        placed = job.goes_on()
    job.kill(*job.commands)
    assert set(placed) == {"s0", "s1", "m3"}
    seen = len(job.events("step"))
    for node in range(4):
        job.boot(node)
    for name in ["s0", "s1"]:
        job.launch(name, "--spare")
    job.wait(lambda: job.events("step")[seen:] or job.commands["m3"].poll() is not None, "a verdict")
    assert "started elsewhere" not in job.said("m3")
    job.finish()


def test_a_spare_resumes_its_ranks_though_the_seed_has_an_empty_disk(job):
    job.start([2] * 5)
    job.spare("s0")
    job.kill("m2")
    hosts = job.goes_on()
    job.kill(*set(hosts))
    shutil.rmtree(job.folder / "m0")
    for node in [0, 1, 3, 4]:
        job.boot(node)
        job.wait(job.has_seed, "the first machine has the seed")
    job.launch("s0", "--spare")
    assert job.goes_on() == hosts
    job.finish()


@pytest.mark.parametrize("names", [{}, {"m0": "198.18.0.99"}], ids=["gone", "changed"])
def test_a_job_that_has_left_its_seed_resumes_whatever_becomes_of_the_name(job, site, names):
    hosts = site.leave_the_seed()
    site.name(**names)
    os.kill(job.events("start", rank=5)[-1]["pid"], signal.SIGKILL)
    job.goes_on()
    for _ in range(2):
        job.kill(*set(hosts))
        for name in set(hosts):
            site.launch(name)
        assert job.goes_on() == hosts
    job.finish()


def test_an_empty_disk_and_a_new_spare_reach_a_job_that_has_left_its_seed(job, site):
    site.leave_the_seed()
    site.name(s0=ADDRESSES["s0"])
    job.kill("m2")
    shutil.rmtree(job.folder / "m2")
    site.launch("m2", "--via=s0:7000")
    job.goes_on()
    site.launch("s1", "--via=s0:7000")
    job.hear("s1", "has met the job")
    job.kill("m1")
    assert "s1" in job.goes_on()
    job.finish()


def test_a_spare_of_another_job_is_told_so_and_gets_no_drained_ranks(job):
    job.start([2] * 3)
    job.launch("s0", "--spare", "--job=another")
    job.hear("s0", "of another job")
    drain = job.drain("m2")
    job.hear(drain, "waiting for a spare")
    seed = job.environment["COSCATTER_SEEDS"]
    job.spare("s1", f"--seeds={seed},{seed.split(':')[0]}:8199")
    assert job.code(drain) == 0 and job.events("start", host="s0") == []
    job.finish()


@pytest.mark.parametrize("kind", ["is no plain file", "is a symbolic link", "belongs to another user"])
def test_a_launcher_trusts_no_note_that_a_stranger_can_have_made(job, kind):
    (job.folder / "m1").mkdir()
    note = job.folder / "m1" / "launcher-m1"
    if "plain" in kind:
        os.mkfifo(note)
    elif "link" in kind:
        note.symlink_to(job.touch("elsewhere"))
    elif os.geteuid() != 0:
        leave_out("needs root")
    else:
        os.chown(job.touch(note), 4343, 4343)
    job.start([1] * 3)
    assert kind in job.said("m1")
    job.finish()
