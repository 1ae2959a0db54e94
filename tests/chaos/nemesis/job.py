"""The processes of the job under test, and what their records say so far."""

import contextlib
import itertools
import json
import os
import secrets
import signal
import subprocess
import threading
import time
from pathlib import Path

from checker.faults import recovery_limit
from checker.hosts import Hosts

from .clocks import Clocks
from .machines import SCRATCH, Disk, Machine, make_switch, numbers
from .valve import Valve

RECORDS = SCRATCH / "records"


class Broken(Exception):
    """The job cannot go on, through no fault of the nemesis."""


def new_job(client: str, store: Path) -> str:
    """The id of a job that may begin once in `store`."""
    return subprocess.check_output([Path(client).with_name("coscatter"), "new", store], text=True).strip()


class Follower:
    """Reads a record as it grows."""

    def __init__(self, name):
        self.name = name
        self.record, self.rest, self.calls = None, "", {}
        self.committed_call = self.refused = 0  # when the last committed scatter was called; the last refusal
        self.leader, self.hot = None, 0
        self.latest, self.failures = {}, []  # the last event of each kind, and every failed round

    def catch_up(self):
        path = RECORDS / f"{self.name}.record"
        if not self.record and path.exists():
            self.record = open(path)
        *lines, self.rest = (self.rest + (self.record.read() if self.record else "")).split("\n")
        for event in map(json.loads, lines):
            self.latest[event["is"]] = event
            if event["is"] == "outcome" and event.get("error") == "Failed":
                self.failures.append(event)
            if event["is"] == "call":
                self.calls[event["call"]], self.hot = event["t"], event.get("hot", 0)
            elif event["is"] == "leader":
                self.leader = event["rank"]
            elif event["is"] == "outcome" and "tag" in event:
                self.committed_call = self.calls[event["call"]]
            elif event["is"] == "outcome" and event.get("fault") in ("Unreachable", "Disk"):
                self.refused = event["t"]


class Process(Follower):
    def __init__(self, job, rank, guest_of=None, settings=()):
        """`guest_of` is a machine and its name, if not those of the rank's own host."""
        super().__init__(f"rank{rank}-{next(numbers)}")
        host, topology = job.hosts.host_of[rank], job.topology
        machine, name = guest_of or (job.machines[host], job.names[host])
        store = (job.valves or job.disks)[rank].folder if topology.durability == "stored" else ""
        settings = job.settings | {"RANK": rank, "HOST": name, "STORE": store} | dict(settings)
        options = {"records": RECORDS, "name": self.name, "until": time.time() + 1e5, "seed": job.seed}
        options |= {"cells": topology.cells, "writes": topology.writes}
        options |= {"spread": "true", "weigh": "true"} if topology.spread else {}
        options |= {"curious": "true"} if topology.scenes else {}
        options |= {"forks": "true"} if topology.forks else {}
        options |= {"checkpoints": "true"} if topology.checkpoints else {}
        options |= {"more-calls": "true"} if topology.more_calls else {}
        options |= {"in-steps": "true"} if topology.in_steps else {}
        options |= {"arrays": "true"} if topology.arrays else {}
        options |= {"particles": "true"} if topology.particles else {}
        options |= {"exchanges": "true"} if topology.exchanges else {}
        self.child = job.run_client(machine.enter, settings, options, job.clocks.for_start_of(rank))

    def is_frozen(self):
        """Whether it has stopped. A thread that waits for a disk stops before it runs any more code."""
        states = set()
        for path in Path(f"/proc/{self.child.pid}/task").glob("*/stat"):
            with contextlib.suppress(OSError):
                states.add(path.read_text().rpartition(")")[2].split()[0])
        return states <= {"Z"} or "T" in states and states <= {"T", "D"}

    def kill(self):
        self.child.kill()
        self.child.wait()


class Job:
    def __init__(self, topology, seed, client, folder):
        make_switch()
        RECORDS.mkdir()
        self.topology, self.seed, self.client, self.folder = topology, seed, client, folder
        self.hosts = Hosts([host for host, ranks in enumerate(topology.hosts) for _ in range(ranks)])
        self.ranks, count = range(len(self.hosts.host_of)), len(topology.hosts)
        self.machines = [Machine(number, count + 2, topology.mbit) for number in range(count + 2)]
        self.spares = [self.machines.pop(), self.machines.pop()]
        self.everywhere, self.seeds = self.machines + self.spares, self.machines[:3]
        self.abandoned = set()  # machines whose host is moving away, or where an older incarnation lingers
        self.names = [f"host{host}" for host in range(count)]
        self.disks = [Disk() for _ in self.ranks]
        stored = topology.scenes and topology.durability == "stored"
        # Many threads that pass Python's lock from core to core take three times as long to open their stores.
        cores = sorted(os.sched_getaffinity(0))
        cores = [secrets.choice(cores)] if len(self.ranks) > 16 else cores
        may_lose_power = "all_disks_die_and_then_the_job" in topology.scenes
        self.valves = [
            Valve(self.disks[it].folder, RECORDS / f"{it}.syncs", cores, may_lose_power)
            for it in (self.ranks if stored else [])
        ]
        self.snapshots, self.old_disks = [[] for _ in self.ranks], itertools.count()
        self.settings = {
            "SIZE": len(self.ranks),
            "SEEDS": ",".join(f"{machine.address}:7000" for machine in self.seeds),
            "KEY": secrets.token_hex(32),
            "JOB": new_job(client, (self.valves or self.disks)[0].folder),
            "TIMEOUT": f"{round(topology.timeout * 1000)}ms",
            **{name.upper(): getattr(topology, name) for name in ("keep", "durability", "policy", "budget")},
        }
        if topology.links:
            self.settings["LINKS"] = topology.links
        if topology.threads:
            self.settings["THREADS"] = topology.threads
        if topology.deadline:
            self.settings["DEADLINE"] = f"{round(topology.deadline * 1000)}ms"
        self.limit = recovery_limit(topology.timeout) + 5
        self.lock, self.down, self.ending = threading.RLock(), set(), False
        self.founding_seconds = None  # on slow disks, once a scene has measured it
        self.founding_hits = []  # for each kill that aimed at a founding, whether it came in time
        self.clocks = Clocks(topology.clocks, seed)
        self.processes = [Process(self, rank) for rank in self.ranks]

    def run_client(self, enter, settings, options, clock=()):
        environment = os.environ | {f"COSCATTER_{name}": str(value) for name, value in settings.items()}
        environment.update(clock)
        command = [*enter, self.client, *(f"--{name}={value}" for name, value in options.items())]
        with open(RECORDS / f"{options['name']}.log", "w") as log:
            # In a session of its own, since the kernel may hang up on a group that has a paused member.
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            return subprocess.Popen(command, env=environment, start_new_session=True, **streams)

    def signal(self, ranks, number):
        for rank in ranks:
            self.processes[rank].child.send_signal(number)

    def kill(self, ranks):
        with self.lock:
            self.down |= set(ranks)
        self.signal(ranks, signal.SIGKILL)
        for rank in ranks:
            self.processes[rank].kill()

    def start(self, ranks, guest_of=None, settings=()):
        for rank in ranks:
            process = Process(self, rank, guest_of, settings)
            with self.lock:
                self.processes[rank] = process
                self.down.discard(rank)

    def put_back(self, rank, snapshot):
        """Gives a rank an old disk: by turns a backup that is copied back, and a volume that is rolled back."""
        self.disks[rank].restore(snapshot)
        if is_copy := bool(snapshot) and next(self.old_disks) % 2 == 0:
            self.disks[rank].move_to_copy()
        return is_copy

    def abandon(self, machine):
        """Gives up a machine as a seed, unless it is the last in use: a restart needs one."""
        with self.lock:
            if not set(self.machines) & set(self.seeds) - self.abandoned - {machine}:
                return False
            self.abandoned.add(machine)
            return True

    def release(self, machine):
        with self.lock:
            self.abandoned.discard(machine)
            if machine not in self.machines:
                self.spares.append(machine)

    def log(self, fault):
        with self.lock, open(self.folder / "faults.jsonl", "a") as log:
            print(json.dumps(fault), file=log)

    def wait(self, condition, seconds, nap=0.025):
        """Waits until the condition holds, and says whether it came to that."""
        until = time.time() + seconds
        while True:
            with self.lock:
                for rank, process in enumerate(self.processes):
                    process.catch_up()
                    if rank not in self.down and not self.ending and process.child.poll() is not None:
                        raise Broken(f"{process.name} ended by itself, with code {process.child.returncode}")
            if condition() or time.time() > until:
                return condition()
            time.sleep(nap)

    def commits(self, since):
        """Whether every rank has heard a commit of a call that it made after this time."""
        return all(process.committed_call > since for process in self.processes)

    def settle(self):
        since = time.time()
        if not self.wait(lambda: self.commits(since), self.limit):
            raise Broken(f"rounds stopped committing: none in {self.limit} s")

    def close(self):
        self.ending = True
        (RECORDS / "close").touch()

    def has_ended(self):
        return all(process.child.poll() is not None for process in self.processes)

    def wait_for_end(self):
        self.wait(self.has_ended, self.limit)
        for process in self.processes:
            # With 1 it has recorded an error, which the checker judges.
            if process.child.returncode not in (0, 1):
                raise Broken(f"{process.name} did not close: its exit code is {process.child.returncode}")
