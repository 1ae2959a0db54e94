#!/usr/bin/env python3
"""Builds the coastal model, and races its versions in turn. Every run checks every particle and node.

race.py short|large HOSTSxRANKS MBIT [CONTENDER...] [NAME=VALUE...]

A contender is mpi, disk (coscatter with a store in WORK), memory, bare, or exact (disk, by `deposit`).
Any NAME=VALUE goes to model.h.
WORK is a folder on a disk, and REPEATS is 3. Each rank gets one of the cores that this script may use.
It needs root, mpicxx, and coscatter on the PATH and in pkg-config. Times are medians over the runs, in ms.
"""

import os
import random
import shlex
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
WORK = Path(os.environ.get("WORK", "out/coast")).resolve()
SIZES = {
    "short": {"nx": "256", "ny": "256", "particles": "3e5", "steps": "220", "warmup": "20"},
    "large": {"nx": "2048", "ny": "1024", "particles": "1.2e7", "steps": "25", "warmup": "5"},
}
PHASES = ["median_ms", "compute", "time_step", "deposit", "read_back", "migrate", "rebalance", "commit"]


def build() -> None:
    flags = ["-std=c++17", "-O3", "-march=native", "-ffp-contract=off", "-fopenmp", "-Wall"]
    library = subprocess.check_output(["pkg-config", "--cflags", "--libs", "coscatter"], text=True).split()
    for name, compiler, more in [("serial", "c++", []), ("mpi", "mpicxx", []), ("steps", "c++", library)]:
        subprocess.run([compiler, *flags, HERE / f"{name}.cpp", *more, "-o", WORK / name], check=True)


@dataclass
class Race:
    hosts: int
    ranks: int
    mbit: str
    arguments: list[str]

    def program(self, name: str, folder: str) -> list[str]:
        cores = " ".join(map(str, sorted(os.sched_getaffinity(0))))
        pin = f'c=({cores}); exec taskset -c ${{c[${{OMPI_COMM_WORLD_RANK:-$COSCATTER_RANK}} % ${{#c[@]}}]}} "$@"'
        return ["bash", "-c", pin, "-", str(WORK / name), *self.arguments, f"folder={folder}"]

    def command(self, contender: str, folder: str) -> list[str]:
        if contender == "mpi":
            launch = [str(HERE.parent / "launch"), f"{self.hosts}x{self.ranks}", self.mbit]
            return [*launch, "-x", "OMP_NUM_THREADS", *self.program("mpi", folder)]
        stores = {"disk": folder, "exact": folder, "memory": "/run/testbed/stores", "bare": ""}[contender]
        testbed = str(HERE.parent / "testbed")
        lines = [f"coscatter key {folder}/key", f"job=$(coscatter new {stores and stores + '/0'})"]
        lines += ["export COSCATTER_JOB=$job", "" if stores else "export COSCATTER_DURABILITY=bare"]
        for node in range(self.hosts):
            start = f"coscatter run --no-labels -n {self.ranks} --nodes {self.hosts} --node {node} --seeds 198.18.0.1:7000"
            start += f" --key-file {folder}/key {stores and f'--store {stores}/{node}'}"
            start += f" -- {shlex.join(self.program('steps', folder))} exact={int(contender == 'exact')}"
            lines.append(shlex.join([testbed, "on", f"198.18.0.{node + 1}", start]) + " &")
        return [testbed, str(self.hosts), self.mbit, "bash", "-c", "\n".join([*lines, "wait"])]

    def run(self, contender: str) -> dict[str, str]:
        with tempfile.TemporaryDirectory(dir=WORK) as folder:
            command, environment = self.command(contender, folder), {**os.environ, "OMP_NUM_THREADS": "1"}
            done = subprocess.run(
                command, env=environment, input="", capture_output=True, text=True, check=False
            )
        lines = [line.split() for line in done.stdout.splitlines() if " right mean_ms=" in line]
        if done.returncode or not lines:
            sys.exit(f"{contender} failed:\n{done.stdout}{done.stderr}")
        return dict(word.split("=") for word in lines[0][2:])


def report(runs: dict[str, list[dict[str, str]]]) -> None:
    print(" " * 7, *(f"{name:>9}" for name in ["step", "least", "most", "x_first", *PHASES]))
    first = 0.0
    for contender, lines in runs.items():
        steps = [float(line["mean_ms"]) for line in lines]
        step = statistics.median(steps)
        first = first or step
        phases = [statistics.median(float(line[phase]) for line in lines) for phase in PHASES]
        print(
            f"{contender:7}", *(f"{it:9.3f}" for it in [step, min(steps), max(steps), step / first, *phases])
        )


def main(size: str, shape: str, mbit: str, *rest: str) -> None:
    contenders = [it for it in rest if "=" not in it] or ["mpi", "disk", "bare"]
    options = SIZES[size] | dict(it.split("=", 1) for it in rest if "=" in it)
    reference = WORK / "-".join(["reference", *(options[it] for it in ("nx", "ny", "particles", "steps"))])
    arguments = [f"{name}={value}" for name, value in options.items()] + [f"reference={reference}"]
    hosts, ranks = map(int, shape.split("x"))
    WORK.mkdir(parents=True, exist_ok=True)
    build()
    if not reference.exists() or reference.stat().st_mtime < (HERE / "model.h").stat().st_mtime:
        subprocess.run([WORK / "serial", *arguments], check=True)
    race = Race(hosts, ranks, mbit, arguments)
    runs: dict[str, list[dict[str, str]]] = {it: [] for it in contenders}
    for _ in range(int(os.environ.get("REPEATS", "3"))):
        for contender in random.sample(contenders, len(contenders)):
            runs[contender].append(race.run(contender))
    print(size, shape, mbit, *rest)
    report(runs)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 and sys.argv[1] in SIZES else sys.exit(__doc__)
