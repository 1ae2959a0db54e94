#!/usr/bin/env python3
"""Runs one group of the races in docs/performance.md, and prints a line of milliseconds for each."""

import argparse
import os
import subprocess
from pathlib import Path
from typing import NamedTuple


class Race(NamedTuple):
    run: str
    rivals: str
    task: str = "scatter"


def large(workload: str, rivals: str, task: str = "scatter") -> Race:
    return Race(f"8x4 0 {workload} 5e6 3.2e7 3", rivals, task)


ALL_MPI = "mpi-local mpi-direct mpi-combine mpi-host"
# On fast links mpi-host never wins a large round, and only skew makes mpi-combine pay.
EVEN, SKEWED = "mpi-local mpi-direct", "mpi-direct mpi-combine"
GROUPS = {
    "large": [
        *(large(it, EVEN) for it in ("calm", "stencil", "mesh", "unstructured")),
        *(large(it, SKEWED) for it in ("storm", "zipf", "unequal", "wide-values")),
    ],
    "other": [
        *(large(it, EVEN) for it in ("ordered", "halo")),
        *(large(it, SKEWED) for it in ("islands", "wide-shore", "surge", "graph")),
    ],
    "short": [
        *(Race(f"8x2 0 {it} 1e3 5e4 200", ALL_MPI) for it in ("halo", "storm")),
        Race("1x32 0 storm 1e3 5e4 200", ALL_MPI),
        *(Race(f"8x2 0 {it} 1e5 5e6 20", ALL_MPI) for it in ("halo", "storm")),
    ],
    "tasks": [
        *(large(it, SKEWED, "gather") for it in ("calm", "storm", "zipf")),
        Race("4x2 0 mesh 1e5 8e5 50", "petsc", "pattern"),
        large("graph", "petsc", "pattern"),
    ],
}


def line(race: Race) -> str:
    """The best rival, then each build stored and bare. Long races have their slowest 1% after a slash."""
    builds = ["coscatter", *(it.split("=")[0] for it in os.environ.get("BUILDS", "").split())]
    ours, rivals = [name + kind for name in builds for kind in ("", "-bare")], race.rivals.split()
    command = [str(Path(__file__).with_name("run")), *race.run.split(), *ours, *rivals]
    output = subprocess.check_output(command, text=True, env=os.environ | {"TASK": race.task})
    head, *rows = (it.split() for it in output.splitlines() if not it.startswith("#"))
    table = {row[0]: dict(zip(head[1:], map(float, row[1:]), strict=True)) for row in rows}
    columns = ["median_s", "p99_s"] if int(race.run.split()[-1]) > 100 else ["median_s"]
    best = min(rivals, key=lambda name: table[name]["median_s"])
    times = ("/".join(f"{1e3 * table[name][it]:.4g}" for it in columns) for name in [best, *ours])
    wrong = sum(it["wrong"] for it in table.values())
    return f"{race.task} {race.run}: {best} {' '.join(times)} wrong={wrong:.0f}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog=line.__doc__)
    parser.add_argument("groups", nargs="+", choices=GROUPS)
    for group in parser.parse_args().groups:
        for each in GROUPS[group]:
            print(line(each), flush=True)
