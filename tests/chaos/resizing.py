#!/usr/bin/env python3
"""Cuts Tidewater's six hosts in two, with a spare on each side, and then starts each side again with `--resize`.

At most one side may go on, and one that has most voters and every block must. Then all machines resume together,
and must end with the digest of an undisturbed run. They would stop as forked if both sides had committed anything.
"""

import argparse
import os
import random
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nemesis.machines import SCRATCH, Machine, make_switch
from run import HERE, UNSHARE, make_out, why_no_testbed

HOSTS, RANKS, VOTERS, STEPS = 6, 2, 5, 40
# A partition is the set of hosts that are cut off from the last one, a bit for each.
PARTITIONS = range(1, 1 << (HOSTS - 1))
STORM = ["--width=96", "--particles=20000", f"--steps={STEPS}", "--checkpoint-every=1"]
TIMEOUT, PATIENCE = 3, 180


class Launch:
    """A launcher on each of some machines."""

    def __init__(self, name: str, machines: list[Machine], spares: list[Machine], job: str) -> None:
        self.path = Path(f"{name}.log")
        self.options = ["--job", job, "-n", str(RANKS), "--nodes", str(len(machines)), "--no-labels"]
        self.options += ["--resize"] if name != "first" else []
        self.options += ["--seeds", ",".join(f"{it.address}:7000" for it in machines)]
        self.launchers = {it: self.start(it, f"--node={node}") for node, it in enumerate(machines)}
        self.launchers |= {it: self.start(it, "--spare") for it in spares}

    def start(self, machine: Machine, place: str) -> subprocess.Popen[bytes]:
        command = [*machine.enter, "../coscatter", "run", place, *self.options]
        command += ["--store", str(SCRATCH / machine.address), "--", "../tidewater", *STORM]
        settings = {"KEY": "partitions", "TIMEOUT": f"{TIMEOUT}s", "BUDGET": "16MiB", "HOST": machine.address}
        environment = os.environ | {f"COSCATTER_{name}": value for name, value in settings.items()}
        with open(self.path, "a") as log:
            return subprocess.Popen(
                command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def numbers(self, pattern: str) -> list[int]:
        return [int(it) for it in re.findall(pattern, self.path.read_text())]

    def last_step(self) -> int:
        return max(self.numbers(r"step +(\d+) of"), default=0)

    def kill(self, machines: list[Machine]) -> None:
        for launcher in (self.launchers[it] for it in machines):
            launcher.terminate()
        self.codes(machines)

    def codes(self, machines: list[Machine]) -> set[int | None]:
        wait(lambda: all(self.launchers[it].poll() is not None for it in machines), f"{self.path} to end")
        return {self.launchers[it].poll() for it in machines}

    def check_end(self, after_step: int, digest: list[str]) -> None:
        resumed = self.numbers(r"back at the checkpoint after step (\d+)")
        assert resumed and resumed[0] >= after_step, f"{self.path} went on from {resumed}, not {after_step}"
        assert digests(self.path.read_text()) == digest, f"{self.path} has not the digest {digest}"


def digests(output: str) -> list[str]:
    return re.findall(r"digest:? (\w{16})", output)


def wait(is_so: Callable[[], bool], what: str) -> None:
    until = time.monotonic() + PATIENCE
    while not is_so():
        assert time.monotonic() < until, f"waited {PATIENCE} s for {what}"
        time.sleep(0.01)


def must_go_on(hosts: set[int]) -> bool:
    """The first hosts vote, and a host's copies are two hosts further on."""
    has_blocks = all({host, (host + 2) % HOSTS} & hosts for host in range(HOSTS))
    return has_blocks and 2 * len(hosts & set(range(VOTERS))) > VOTERS


def play(partition: int) -> str:
    """Runs in namespaces of its own."""
    make_switch()
    dice, machines = random.Random(partition), [Machine(it, HOSTS + 2, 200) for it in range(HOSTS + 2)]
    digest = digests(subprocess.run(["../tidewater", *STORM], capture_output=True, text=True).stdout)
    assert len(digest) == 1
    cut_off = {host for host in range(HOSTS) if partition >> host & 1} | {HOSTS}
    sides = dice.sample([cut_off, set(range(HOSTS + 2)) - cut_off], 2)

    job = subprocess.check_output(["../coscatter", "new", SCRATCH / machines[0].address], text=True).strip()
    first = Launch("first", machines[:HOSTS], machines[HOSTS:], job)
    wait(lambda: first.last_step() > 0, "the first steps")
    others = [", ".join(machines[it].address for it in side) for side in sides[::-1]]
    rules = [
        (machines[it], f"ip saddr {{ {far} }} drop")
        for side, far in zip(sides, others, strict=True)
        for it in side
    ]
    heal = [machine.filter(arriving=rule) for machine, rule in rules]
    time.sleep(dice.choice([0, 2 * TIMEOUT]))

    went_on = []
    for name, side in zip(["one-side", "other-side"], sides, strict=True):
        ours = dice.sample([machines[it] for it in sorted(side)], len(side))
        first.kill(ours)
        reached, launch = first.last_step(), Launch(name, ours, [], job)
        if launch.codes(ours) == {0}:
            launch.check_end(reached, digest)
            went_on.append(sorted(side))
        else:
            assert "No result has been changed" in launch.path.read_text(), f"{name} has ended otherwise"
            assert launch.last_step() == 0 and not must_go_on(side), f"{name} has stopped: {sorted(side)}"
    assert len(went_on) < 2, "both sides went on"

    for lift in heal:
        lift()
    dice.shuffle(machines)
    last = Launch("together", machines, [], job)
    assert last.codes(machines) == {0}, "the machines could not resume together"
    last.check_end(STEPS if went_on else first.last_step(), digest)
    return f"{went_on[0] if went_on else 'no side'} went on"


def judge(out: Path, partition: int) -> list[tuple[bool, str]]:
    folder = out / f"partition-{partition}"
    folder.mkdir()
    command = [*UNSHARE, sys.executable, str(HERE / "resizing.py"), "--inside", str(partition)]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    end = f"FAILED\n  kept in {folder}\n{done.stderr}" if done.returncode else f"ok ({done.stdout.strip()})"
    return [(done.returncode == 0, f"chaos: partition {partition:06b}, resized on both sides ... {end}")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("partitions", type=int, nargs="*", default=PARTITIONS, help="default: all 31")
    parser.add_argument("--testbeds", type=int, default=2, help="how many jobs run at once")
    parser.add_argument("--built", type=Path, default=HERE.parents[1] / "target/debug")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        return print(play(args.partitions[0]))
    if why := why_no_testbed():
        sys.exit(f"cannot run: {why}")
    out, failed = make_out(args.built, HERE.parents[1] / "out/chaos"), False
    with ThreadPoolExecutor(args.testbeds) as testbeds:
        for [(passed, text)] in testbeds.map(lambda it: judge(out, it), args.partitions):
            print(text, flush=True)
            failed |= not passed
    if failed:
        sys.exit(1)
    shutil.rmtree(out)


if __name__ == "__main__":
    main()
