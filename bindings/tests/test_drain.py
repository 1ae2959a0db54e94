"""Tidewater leaves a host or loses one, whose ranks go to a spare or are absorbed by the other hosts."""

import collections
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time

import pytest
from tools import HANG_SECONDS, digests, job_in, run

PORTS = itertools.count(7900)
STEPS = 60


def wait(is_so, what):
    until = time.monotonic() + 2 * HANG_SECONDS
    while not is_so():
        assert time.monotonic() < until, f"never happened: {what}"
        time.sleep(0.005)


class Cluster:
    """Machines m0, m1 and so on, each with two ranks and a store. The first has the only seed, and five vote."""

    def __init__(self, folder, tidewater):
        self.folder, self.commands, self.machines = folder, {}, 0
        self.storm = [tidewater, "--width=96", "--particles=20000", f"--steps={STEPS}"]
        # A loopback address that no other test has.
        self.seed = socket.inet_ntoa((0x7F40_0000 | os.getpid()).to_bytes(4, "big")), next(PORTS)
        self.timeout = "300s"
        run("coscatter", "key", folder / "key")
        self.job = job_in(folder / "m0")

    def spawn(self, name, *arguments):
        settings = dict(HOST=name, BUDGET="16MiB", RECORD="record", TIMEOUT=self.timeout, KEY_FILE="key")
        settings["JOB"] = self.job
        settings["SEEDS"] = "{}:{}".format(*self.seed)
        environment = os.environ | {f"COSCATTER_{name}": value for name, value in settings.items()}
        with open(self.folder / f"{name}.log", "w") as log:
            pipes = dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self.folder)
            self.commands[name] = subprocess.Popen(["coscatter", *arguments], env=environment, **pipes)

    def add(self, *options):
        name, self.machines = f"m{self.machines}", self.machines + 1
        # A spare's second rank is slow to start, so the job could go on with only the first.
        delay = "sleep $((COSCATTER_RANK % 2 * 5));" if "--spare" in options else ""
        delay += "while [ -e hold-$COSCATTER_HOST-$COSCATTER_RANK ]; do sleep 0.05; done;"
        program = [
            "sh",
            "-c",
            delay + 'echo $$ >pid-$COSCATTER_RANK; exec "$@"',
            "-",
            *self.storm,
            self.every,
        ]
        # Each rank of a drained host must stop by itself, and not be ended by its launcher.
        options += ("--grace=1h",)
        self.spawn(name, "run", "-n2", f"--nodes={self.hosts}", f"--store={name}", *options, "--", *program)

    def start(self, *options, hosts=6, every=1000, absorbers=()):
        """Returns with the job paused after some steps."""
        self.hosts, self.every = hosts, f"--checkpoint-every={every}"
        for host in range(hosts):
            self.add(f"--node={host}", *options, *["--absorb"] * (host in absorbers))
            wait(self.has_seed, "the seed listens")
        self.pause_at("m0", "step ")

    def has_seed(self):
        with socket.socket() as caller:
            return caller.connect_ex(self.seed) == 0

    def signal(self, rank, number):
        os.kill(int((self.folder / f"pid-{rank}").read_text()), number)

    def pause_at(self, name, words):
        self.hear(name, words)
        self.signal(3, signal.SIGSTOP)

    def go_on(self):
        self.signal(3, signal.SIGCONT)

    def said(self, name):
        return (self.folder / f"{name}.log").read_text()

    def hear(self, name, words):
        wait(lambda: self.commands[name].poll() is not None or words in self.said(name), words)
        assert words in self.said(name)

    def code(self, name):
        wait(lambda: self.commands[name].poll() is not None, f"{name} ends")
        return self.commands[name].returncode

    def destroy(self, name, ranks):
        for rank in ranks:
            self.signal(rank, signal.SIGKILL)
        self.code(name)
        shutil.rmtree(self.folder / name)

    def taken(self):
        found = {name: re.findall(r"taking over ranks? (.*) from", self.said(name)) for name in self.commands}
        return {name: [int(it) for it in re.findall(r"\d+", str(all))] for name, all in found.items() if all}

    def finish(self, *gone):
        """Gives the number of steps that were repeated."""
        assert {name for name in self.commands if self.code(name) != 0} == set(gone)
        assert digests("".join(map(self.said, self.commands))) == digests(run(*self.storm))
        [record] = (self.folder / "record").glob("*.3.*.jsonl")
        commits = [json.loads(line).get("committed") for line in record.read_text().splitlines()]
        masses = collections.Counter(it["tag"] for it in commits if it and it["ty"] == "F64")
        assert len(masses) == STEPS
        return masses.total() - STEPS


@pytest.fixture
def cluster(programs, tmp_path):
    cluster = Cluster(tmp_path, programs / "tidewater")
    yield cluster
    for name, command in cluster.commands.items():
        command.kill()
        command.wait()
        print(f"{name}:\n{cluster.said(name)}")


@pytest.mark.parametrize("host, ranks", [("m5", [10, 11]), ("m0", [0, 1])])
def test_a_drain_waits_for_a_spare_has_a_checkpoint_taken_and_repeats_no_step(cluster, host, ranks):
    cluster.start()
    cluster.spawn("drain", "drain", host)
    cluster.hear("drain", "waiting for a spare")
    cluster.go_on()
    cluster.pause_at("m0", f"{STEPS // 2} of")
    cluster.add("--spare")
    cluster.hear("drain", "next checkpoint")
    assert cluster.taken() == {}
    cluster.go_on()
    assert cluster.finish(host) == 0 and cluster.taken() == {"m6": ranks}
    assert f"has left {host}" in cluster.said("drain") and cluster.said(host).count("shut out") == 2


def test_a_drain_whose_command_is_ended_while_the_ranks_move_repeats_no_step(cluster):
    cluster.start()
    (hold := cluster.folder / "hold-m6-10").touch()
    (cluster.folder / "hold-m6-11").symlink_to(hold)
    cluster.add("--spare")
    cluster.spawn("drain", "drain", "m5")
    cluster.hear("drain", "next checkpoint")
    cluster.go_on()
    cluster.hear("m6", "taking over")
    cluster.commands["drain"].kill()
    # A drain that has not begun to move is called off within 5 s.
    time.sleep(7)
    hold.unlink()
    cluster.hear("m0", "back at the checkpoint")
    cluster.commands["m5"].terminate()
    assert cluster.finish("m5", "drain") == 0 and cluster.taken() == {"m6": [10, 11]}


def test_one_more_spare_does_if_the_first_ends_when_only_one_of_its_ranks_has_started(cluster):
    # The next spare waits for the lease of the first, which lasts a timeout.
    cluster.timeout = "10s"
    cluster.start()
    (cluster.folder / "hold-m6-11").touch()
    cluster.add("--spare")
    cluster.spawn("drain", "drain", "m5")
    cluster.hear("drain", "next checkpoint")
    cluster.go_on()
    wait((cluster.folder / "m6/rank-10").exists, "the first rank starts")
    # Time for it to join, if it could.
    time.sleep(3)
    cluster.commands["m6"].terminate()
    cluster.add("--spare")
    assert cluster.finish("m5", "m6") == 0 and cluster.taken() == {"m6": [10, 11], "m7": [10, 11]}


def test_a_spare_takes_over_the_host_of_rank_0_though_the_holders_of_its_blocks_restart(cluster):
    cluster.start("--max-restarts=1", every=4)
    cluster.add("--spare")
    cluster.hear("m6", "has met the job")
    for holder in (4, 5):
        cluster.signal(holder, signal.SIGSTOP)
    cluster.commands["m0"].terminate()
    cluster.code("m0")
    shutil.rmtree(cluster.folder / "m0")
    for holder in (4, 5):
        cluster.signal(holder, signal.SIGKILL)
    cluster.go_on()
    assert cluster.finish("m0") <= 4 and cluster.taken() == {"m6": [0, 1]}


def test_a_resize_beside_survivors_refuses_most_voters_on_empty_stores_and_those_go_on_alone(
    cluster, monkeypatch
):
    monkeypatch.setenv("COSCATTER_WORLD", "storm")
    cluster.start(hosts=5, every=4)
    for name in (away := ["m0", "m2", "m4"]):
        cluster.commands[name].terminate()
        cluster.code(name)
    cluster.go_on()
    for host in (0, 2, 4):
        cluster.add(f"--node={host}", "--resize")
    for name in (refused := ["m5", "m6", "m7"]):
        assert cluster.code(name) == 1 and "2 of the job's 5 voters" in cluster.said(name)
    for name in (survivors := ["m1", "m3"]):
        assert cluster.commands[name].poll() is None and "2 of the job's 5 voters" not in cluster.said(name)
    for name in survivors:
        cluster.commands[name].terminate()
    for name in survivors:
        cluster.code(name)
    cluster.hosts = 3
    for host, name in enumerate(away):
        (cluster.folder / name).rename(cluster.folder / f"m{cluster.machines}")
        cluster.add(f"--node={host}", "--resize")
    assert {name for name in cluster.commands if cluster.code(name) != 0} == {*away, *refused, *survivors}
    assert "back at the checkpoint" in cluster.said("m8")
    assert digests(cluster.said("m8")) == digests(run(*cluster.storm))


def test_a_drained_host_is_absorbed_by_two_others(cluster):
    cluster.start("--absorb")
    cluster.spawn("drain", "drain", "m2")
    cluster.hear("drain", "next checkpoint")
    cluster.go_on()
    assert cluster.finish("m2") == 0 and sorted(cluster.taken().values()) == [[4], [5]]


def test_a_drain_that_waits_for_no_checkpoint_repeats_the_steps_since_the_last(cluster):
    cluster.start()
    cluster.add("--spare")
    cluster.spawn("drain", "drain", "--now", "m4")
    cluster.hear("m6", "taking over")
    cluster.go_on()
    assert cluster.finish("m4") >= STEPS // 10


def test_a_drain_of_an_unknown_host_or_of_half_of_the_voters_is_refused(cluster):
    cluster.start(hosts=2)
    for name, host, words in [("unknown", "m9", "no host `m9`"), ("half", "m1", "half of the job's voters")]:
        cluster.spawn(name, "drain", host)
        cluster.hear(name, words)
    cluster.go_on()
    assert cluster.finish("unknown", "half") == 0


def test_a_host_is_absorbed_that_is_lost_while_all_others_are_starting_the_ranks_of_another(cluster):
    cluster.start(hosts=6, every=4, absorbers=(0, 1))
    (hold := cluster.folder / "hold-m0-10").touch()
    (cluster.folder / "hold-m1-10").symlink_to(hold)
    cluster.destroy("m5", [10, 11])
    cluster.go_on()
    cluster.hear("m0", "taking over")
    cluster.hear("m1", "taking over")
    cluster.destroy("m4", [8, 9])
    hold.unlink()
    assert cluster.finish("m4", "m5") <= 4
    assert sorted(itertools.chain(*cluster.taken().values())) == [8, 9, 10, 11]


def test_lost_hosts_are_absorbed_by_those_with_the_fewest_ranks(cluster):
    cluster.start("--absorb", hosts=7, every=4)
    cluster.destroy("m6", [12, 13])
    cluster.go_on()
    cluster.pause_at("m0", f"{STEPS // 2} of")
    first = cluster.taken()
    assert sorted(first.values()) == [[12], [13]]
    host = next(it for it in (0, 2, 3) if f"m{it}" not in first)
    cluster.destroy(f"m{host}", [2 * host, 2 * host + 1])
    cluster.go_on()
    assert cluster.finish("m6", f"m{host}") <= 8
    assert sorted(cluster.taken().values()) == [[2 * host], [2 * host + 1], [12], [13]]
