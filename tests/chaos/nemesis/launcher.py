"""Jobs that `coscatter run` starts. Their ranks are killed, they end in every way, and resume on the same stores."""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from checker.faults import recovery_limit

from .job import RECORDS, Broken, Follower
from .machines import SCRATCH, make_switch

RESTARTS, GRACE, OWN_CODE = 2, 1, 7
ENDINGS = ["out of restarts", "close", "own code", "SIGKILL", "SIGTERM"]


def running():
    """The command lines of all else in this namespace, which has only what the job started."""
    lines = []
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int(folder.name) != os.getpid() and (line := (folder / "cmdline").read_text()):
                lines.append(line.replace("\0", " "))
    return lines


class Launch:
    """One launcher, from its start to its end."""

    def __init__(self, topology, seed, client, folder, ending):
        self.topology, self.folder, self.ending = topology, folder, ending
        self.ranks, self.limit = range(sum(topology.hosts)), recovery_limit(topology.timeout) + 5
        self.earlier, self.followers = set(RECORDS.glob("*.record")), {}
        options = {"records": RECORDS, "until": 1e10, "seed": seed, "curious": "true"}
        options |= {"cells": topology.cells, "writes": topology.writes}
        program = [client, *(f"--{name}={value}" for name, value in options.items())]
        if ending == "own code":
            program = ["sh", "-c", f'"$@"; exit {OWN_CODE}', "sh", *program]
        command = [Path(client).with_name("coscatter"), "run", "--store", SCRATCH / "store"]
        command += f"-n {len(self.ranks)} --hosts {len(topology.hosts)}".split()
        command += f"--max-restarts {RESTARTS} --grace {GRACE}s --".split()
        environment = os.environ | {"COSCATTER_TIMEOUT": f"{topology.timeout}s"}
        if (permit := SCRATCH / "store/job-id").exists():
            environment["COSCATTER_JOB"] = permit.read_text()
        self.output = RECORDS / f"launcher-{len(self.earlier)}.log"
        with open(self.output, "w") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self.child = subprocess.Popen(
                command + program, env=environment, start_new_session=True, **streams
            )

    def processes(self, rank):
        """The rank's processes so far, oldest first."""
        for path in sorted(set(RECORDS.glob(f"rank-{rank}-*.record")) - self.earlier):
            follower = self.followers.setdefault(path, Follower(path.stem))
            follower.catch_up()
            if "settings" in follower.latest:
                yield follower

    def wait(self, condition, what):
        until = time.time() + self.limit
        while not condition():
            if time.time() > until:
                raise Broken(f"{what} in {self.limit} s")
            time.sleep(0.02)

    def settle(self):
        since = time.time()
        commits = lambda rank: any(it.committed_call > since for it in self.processes(rank))
        self.wait(lambda: all(map(commits, self.ranks)), "rounds stopped committing: none")

    def pid(self, rank):
        return list(self.processes(rank))[-1].latest["settings"]["pid"]

    def log(self, fault):
        with open(self.folder / "faults.jsonl", "a") as log:
            print(json.dumps(fault), file=log)

    def crash(self, rank, dice):
        count, begin = len(list(self.processes(rank))), time.time()
        os.kill(self.pid(rank), dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGUSR1]))
        self.wait(lambda: len(list(self.processes(rank))) > count, f"rank {rank} was not restarted")
        started = list(self.processes(rank))[-1].latest["start"]["t"]
        self.log({"kind": "kill", "ranks": [rank], "begin": begin, "end": started, "fetch": 0})
        self.settle()

    def key(self):
        environment = Path(f"/proc/{self.pid(0)}/environ").read_text().split("\0")
        found = dict(it.split("=", 1) for it in environment if "=" in it)
        return found.get("COSCATTER_KEY") or Path(found["COSCATTER_KEY_FILE"]).read_text().strip()

    def live(self, dice):
        """Gives the fault that ended it, which lasts until the next launch."""
        self.settle()
        last, key = dice.choice(self.ranks), self.key()
        crashes = [it for it in self.ranks if it != last for _ in range(dice.choice([0, 0, 1, RESTARTS]))]
        crashes += [last] * (RESTARTS if self.ending == "out of restarts" else 0)
        for rank in dice.sample(crashes, len(crashes)) if self.ending != "own code" else []:
            self.crash(rank, dice)
        shown, begin = any(key in it for it in running()), time.time()
        if self.ending == "close":
            (RECORDS / "close").touch()
        elif self.ending.startswith("SIG"):
            self.child.send_signal(getattr(signal, self.ending))
        else:
            os.kill(self.pid(last), signal.SIGKILL)
        self.wait(lambda: self.child.poll() is not None, f"after {self.ending}, the launcher did not end")
        ended = time.time()
        # After a SIGKILL the supervisor outlives the launcher, to clean up.
        while self.ending == "SIGKILL" and running() and time.time() < ended + GRACE + 3:
            time.sleep(0.02)
        (RECORDS / "close").unlink(missing_ok=True)
        output = self.output.read_text()
        seen = {"ending": self.ending, "code": self.child.returncode, "ended": ended, "left": running()}
        seen |= {"grace": GRACE, "own code": OWN_CODE, "key shown": shown or key in output}
        seen |= {"panicked": "panicked at" in output}
        seen["restarts"] = [
            [it.latest["settings"]["restarts"] for it in self.processes(r)] for r in self.ranks
        ]
        seen["crashes"] = [crashes.count(it) * (self.ending != "own code") for it in self.ranks]
        return {"kind": "kill", "ranks": list(self.ranks), "begin": begin, "launcher": seen}


def run(topology, seed, client, folder, seconds):
    make_switch()
    RECORDS.mkdir()
    until = time.time() + seconds
    for turn in itertools.count():
        over = time.time() > until
        launch = Launch(topology, seed, client, folder, "close" if over else ENDINGS[turn % len(ENDINGS)])
        launch.log(launch.live(random.Random(f"{seed} {turn}")) | {"end": time.time()})
        if over:
            return
