"""What all scenes do."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from checker.faults import ELECTION
from checker.waiting import NEWS_SECONDS, named, warned_of

from ..job import RECORDS
from ..valve import FAILURES


class Stage:
    def __init__(self, job, dice, turn):
        self.job, self.dice, self.turn, self.timeout = job, dice, turn, job.topology.timeout
        # A refusal that has not come by then is overdue, whatever the fault.
        self.overdue = self.timeout + 2 + ELECTION + 1
        self.log_sizes = {path: path.stat().st_size for path in RECORDS.glob("*.log")}

    @contextlib.contextmanager
    def fault(self, kind, ranks, strike, heal, **details):
        """Logs a fault that is in force throughout the block."""
        fault = {"kind": kind, "ranks": sorted(ranks), **details, "begin": time.time()}
        strike()
        fault["struck"] = time.time()
        try:
            yield fault
        finally:
            fault["healing"] = time.time()
            heal()
            self.job.log(fault | {"end": time.time()})

    def killed(self, ranks, settings=(), **details):
        job = self.job
        details["fetch"] = job.topology.fetch_seconds()
        return self.fault(
            "kill", ranks, lambda: job.kill(ranks), lambda: job.start(ranks, None, settings), **details
        )

    def paused(self, ranks, **details):
        send = lambda number: lambda: self.job.signal(ranks, number)
        return self.fault("pause", ranks, send(SIGSTOP), send(SIGCONT), **details)

    def dead_disks(self, ranks, how=None, **details):
        how = how or self.dice.choice(["syncs", "writes", "writes and reads"])

        def set_to(failing):
            for rank in ranks:
                self.job.valves[rank].failing = failing

        strike, heal = lambda: set_to(FAILURES[how]), lambda: set_to(set())
        return self.fault("dead-disks", ranks, strike, heal, fail=how, **details)

    def hold(self, seconds, until=lambda: False):
        return self.job.wait(until, seconds)

    def others(self, ranks):
        return [self.job.processes[it] for it in self.job.ranks if it not in ranks]

    def hold_until_named(self, ranks, processes, since, times=1):
        """Until each process has heard so many refusals in the name of these ranks, or that is overdue."""
        names = lambda it: (
            it["t"] > since and it["fault"] in ("Unreachable", "Disk") and {*it["ranks"]} & {*ranks}
        )
        heard = lambda process: sum(bool(names(it)) for it in process.failures)
        self.hold(self.overdue, lambda: all(heard(it) >= times for it in processes))

    def pick(self, among=None):
        """Rank 0, the leader, a voter, the hot owner or anyone."""
        job, among = self.job, list(among or self.job.ranks)
        voter = self.dice.choice(sorted(job.hosts.voters))
        aims = [
            0,
            job.processes[voter].leader,
            voter,
            job.processes[voter].hot,
            *self.dice.choices(among, k=3),
        ]
        return self.dice.choice([it for it in aims if it in among])

    def host_of(self, rank):
        return self.job.hosts.ranks[self.job.hosts.host_of[rank]]

    @contextlib.contextmanager
    def held_back(self, rank):
        """Keeps a rank from its next call, and waits until all rounds that it has begun are decided."""
        order = RECORDS / f"hold-{rank}"
        order.touch()
        self.hold(self.job.limit, lambda: self.job.processes[rank].latest.get("holding", {}).get("held"))
        try:
            yield
        finally:
            order.unlink()

    def ask(self, avoid, key=None):
        """Runs `coscatter status` from outside the job's machines, at a seed where no rank is to be avoided."""
        job = self.job
        seeds = [it for it, machine in enumerate(job.machines) if machine in job.seeds]
        hosts = [it for it in seeds if not set(job.hosts.ranks[it]) & set(avoid)]
        address = f"{job.machines[self.dice.choice(hosts)].address}:7000"
        command = [Path(job.client).with_name("coscatter"), "status", "--json", address]
        began, environment = time.time(), os.environ | {"COSCATTER_KEY": key or job.settings["KEY"]}
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
        said = json.loads(done.stdout) if done.returncode == 0 else done.stdout + done.stderr
        return {
            "began": began,
            "t": time.time(),
            "code": done.returncode,
            "said": said,
            "stranger": bool(key),
        }

    def ask_until_named(self, fault, reasons):
        """Asks once without the key, and then with it, until a victim is named or that is overdue."""
        avoid = fault["ranks"] if fault["kind"] in ("kill", "pause") else []
        asks = [self.ask(avoid, key="a stranger's")]
        fault |= {"asks": asks, "reasons": reasons}
        until = time.time() + NEWS_SECONDS + 1
        while True:
            asks.append(ask := self.ask(avoid))
            if ask["began"] > until or not ask["code"] and named(ask["said"], reasons) & set(fault["ranks"]):
                return
            self.hold(0.3)

    def note_shortage(self, fault):
        """Asks until `status` lists all victims as short of copies, or that is overdue. Notes who has warned."""
        until, victims = time.time() + NEWS_SECONDS + 1, set(fault["ranks"])
        while True:
            ask = self.ask([])
            listed = [it["rank"] for it in ask["said"].get("short_of_copies", [])] if not ask["code"] else []
            if victims <= set(listed) or ask["began"] > until:
                break
            self.hold(0.3)
        log = lambda rank: (RECORDS / f"{self.job.processes[rank].name}.log").read_text(errors="replace")
        warns = lambda rank: any("warn" in it and "No space" in it for it in log(rank).splitlines())
        self.hold(NEWS_SECONDS, lambda: all(map(warns, victims)))
        fault["shortage"] = {"listed": listed, "warned": sorted(filter(warns, victims))}

    def note_warnings(self, fault):
        """Waits for a warning that names a victim, which is due once a round has been open for the timeout."""
        logs = [RECORDS / f"{it.name}.log" for it in self.job.processes]

        def warns():
            written = (
                path.read_bytes()[self.log_sizes.get(path, 0) :].decode(errors="replace") for path in logs
            )
            fault["warnings"] = [line for text in written for line in text.splitlines() if "warn" in line]
            return warned_of(fault["warnings"]) & set(fault["ranks"])

        self.hold(self.timeout + NEWS_SECONDS, warns)
