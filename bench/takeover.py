#!/usr/bin/env python3
"""Times the takeover of hosts that are lost in the middle of a step, and checks each step against an undisturbed run.

    bench/testbed 8 200 bench/takeover.py --program target/release/coscatter kill:5 silence:5 kill:0 kill:1+4

Each fault strikes a new job, in which the testbed's last two hosts are spares.
    kill:H[+H]          the hosts' processes are killed, and their kernels refuse connections
    silence:H[+H]       the switch drops all that they send and are sent
    pause:H+H:SECONDS   their processes are stopped for so long
"""

import argparse
import contextlib
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SPARES = 2
TESTBED = Path(__file__).with_name("testbed")


def address(machine: int) -> str:
    return f"198.18.0.{machine + 1}"


def send(machine: int, number: int) -> None:
    for pid in subprocess.check_output(["ip", "netns", "pids", address(machine)]).split():
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), number)


def plug(machine: int, where: str) -> None:
    subprocess.run(f"ip link set port{machine + 1} {where}".split(), check=True)


class Job:
    """Its only seed is on host 0. Its ranks run `program`, or else the benchmark."""

    def __init__(self, args: argparse.Namespace, program: str = "") -> None:
        self.folder, machines = Path(os.environ["TESTBED_STORES"]) / "job", len(os.listdir("/run/netns"))
        self.folder.mkdir(parents=True)
        self.launchers, environment = [], os.environ | {"COSCATTER_KEY": secrets.token_hex(16)}
        # The very file that `coscatter new` writes, so that the program can be a build without that command.
        environment["COSCATTER_JOB"] = secrets.token_hex(8)
        (self.folder / "0").mkdir()
        (self.folder / "0/job-id").write_text(environment["COSCATTER_JOB"])
        if not program:
            program = f"{args.program} bench storm --writes {args.writes} --steps {args.steps} --patience 10m"
            program += f" --record {self.folder}/record"
        for machine in range(machines):
            place = f"--node {machine}" if machine < machines - SPARES else "--spare"
            line = f"exec {args.program} run -n {args.each} --nodes {machines - SPARES} {place}"
            line += f" --seeds {address(0)}:7400 --store {self.folder}/{machine} -- {program}"
            line += f" >>{self.folder}/out 2>>{self.folder}/log"
            self.launchers.append(subprocess.Popen([TESTBED, "on", address(machine), line], env=environment))

    def text(self, name: str) -> str:
        return (self.folder / name).read_text() if (self.folder / name).exists() else ""

    def records(self, kind: str) -> list[dict[str, Any]]:
        return [it for it in map(json.loads, self.text("record").split("\n")[:-1]) if it["kind"] == kind]

    def wait(self, condition: Callable[[], object]) -> None:
        until = time.time() + 300
        while not condition():
            if time.time() > until:
                raise SystemExit(f"the job is stuck:\n{self.text('log')}")
            time.sleep(0.005)

    def digests(self) -> set[tuple[int, str]]:
        self.wait(lambda: self.records("summary"))
        return {(it["step"], it["digest"]) for it in self.records("step")}

    def end(self) -> None:
        for machine, launcher in enumerate(self.launchers):
            send(machine, signal.SIGKILL)
            launcher.wait()
            plug(machine, "master switch")
        shutil.rmtree(self.folder)


def strike(job: Job, fault: str) -> float:
    """Gives the time from which the job may recover."""
    kind, hosts, *seconds = fault.split(":")
    job.wait(lambda: len(job.records("begin")) > 2)
    time.sleep(random.uniform(0.2, 0.8) * job.records("step")[-1]["seconds"])
    struck, victims = time.time(), [int(it) for it in hosts.split("+")]
    for host in victims:
        if kind == "silence":
            plug(host, "nomaster")
        else:
            send(host, {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}[kind])
    if kind != "pause":
        return struck
    time.sleep(float(seconds[0]))
    for host in victims:
        send(host, signal.SIGCONT)
    return time.time()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--program", default="coscatter")
    parser.add_argument("--each", default=2, help="ranks on a host")
    parser.add_argument("--writes", default="5e5", help="of a rank in a step")
    parser.add_argument("--steps", default=4)
    parser.add_argument("faults", nargs="+")
    args = parser.parse_args()
    job = Job(args)
    calm, is_right = job.digests(), True
    for fault in args.faults:
        job.end()
        job = Job(args)
        struck, digests = strike(job, fault), job.digests()
        result = {
            "next_commit_s": round(job.records("recovery")[-1]["next_commit_unix"] - struck, 2),
            "takeovers": job.text("log").count("taking over"),
            "lost_blocks": job.records("summary")[0]["lost_blocks"],
            "same_digests": digests <= calm and max(digests) == max(calm),
        }
        print(fault, json.dumps(result), flush=True)
        is_right &= bool(result["same_digests"]) and not result["lost_blocks"]
    raise SystemExit(not is_right)


if __name__ == "__main__":
    main()
