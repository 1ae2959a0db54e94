#!/usr/bin/env python3
"""Looks for cliffs: varies one thing at a time by factors of two, and plots the time and bytes for each value.

    bench/sweep.py                                    # all of it, into out/sweep
    bench/sweep.py --axes repeats --calls read gather --mbit 400

It needs root, 16 GB, and the `coscatter` command and Python package. Jobs are bare, and run on the testbed.
The time is the slowest rank's, for each of its values. The bytes are the busiest link's, for each value of a host.
A point is a cliff if either is over twice or under half the last point's, by a quarter more than its floor has moved.
The floor of the time is the memory that a core must read and write, and that of the bytes its host's distinct cells.
Bytes are judged only on throttled links, since hosts do not merge for fast ones.
It exits with 1 if it has found one.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import asdict, dataclass, replace
from itertools import pairwise
from pathlib import Path

HERE = Path(__file__).resolve().parent
# The colours suit colour-blind readers.
CALLS = {
    "scatter": "#0072b2",
    "pattern": "#56b4e9",
    "accumulate": "#009e73",
    "callback": "#999999",
    "gather": "#e69f00",
    "read": "#cc79a7",
}
# Heartbeats and votes take up to so many bytes of a link in a step.
IDLE_BYTES = 50e3


@dataclass(frozen=True)
class Load:
    """Each rank draws its `writes` evenly from the same `distinct` ones of the array's `cells`."""

    hosts: int = 3
    ranks_a_host: int = 2
    writes: int = 1 << 20
    cells: int = 6 << 20
    distinct: int = 6 << 20
    components: int = 1
    binades: int = 4
    has_out: bool = False

    def values(self) -> int:
        return self.writes * self.components

    def drawn(self, ranks: int) -> float:
        """The distinct values that so many ranks write."""
        return -self.distinct * math.expm1(-ranks * self.writes / self.distinct) * self.components

    def floors(self, call: str) -> tuple[float, float]:
        """Of the time, in bytes of memory, and of the link's bytes. Both are for one value."""
        ranks = self.hosts * self.ranks_a_host
        block = self.cells * self.components if self.has_out else self.drawn(ranks)
        sent = self.drawn(1) * self.ranks_a_host if call == "read" else self.drawn(self.ranks_a_host)
        link = 8 * sent * (1 - 1 / self.hosts) / self.ranks_a_host
        memory = 8 + 8 / self.components + 8 * block / ranks / self.values()
        return memory * max(1, ranks / len(os.sched_getaffinity(0))), link / self.values()


def doublings(first: int, last: int) -> list[int]:
    return [1 << bits for bits in range(first, last + 1)]


USUAL = Load()
AXES: dict[str, dict[float, Load]] = {
    "writes": {n: replace(USUAL, writes=n) for n in doublings(16, 26)},
    "cells": {6 * n: replace(USUAL, cells=6 * n, distinct=6 * n) for n in doublings(14, 34)},
    "share": {
        1 / n: replace(USUAL, writes=(1 << 24) // n, cells=6 << 24, distinct=(6 << 24) // n, has_out=True)
        for n in reversed(doublings(0, 10))
    },
    "repeats": {
        n: replace(USUAL, writes=1 << 22, cells=6 << 22, distinct=(6 << 22) // n) for n in doublings(0, 12)
    },
    "binades": {n: replace(USUAL, distinct=1 << 18, binades=min(n, 1990)) for n in doublings(1, 11)},
    "components": {
        n: replace(USUAL, writes=(1 << 22) // n, cells=(6 << 21) // n, distinct=(6 << 21) // n, components=n)
        for n in doublings(0, 16)
    },
    # One machine has no room for three decades of these.
    "ranks": {
        2 * n: replace(USUAL, hosts=n, writes=1 << 18, cells=n << 19, distinct=n << 19)
        for n in doublings(1, 5)
    },
}


@dataclass
class Point:
    x: float
    # Nanoseconds and bytes for a value, and their floors.
    costs: tuple[float, float]
    floors: tuple[float, float]
    is_cliff: tuple[bool, ...] = (False, False)


def applies(call: str, axis: str, load: Load) -> bool:
    """A gather needs its blocks dense, and values that are only copied have no range."""
    return not (
        (call == "gather" and load.cells > 6 << 24) or (call in ("gather", "read") and axis == "binades")
    )


def run(call: str, loads: list[Load], mbit: int) -> list[list[float]]:
    """The seconds and bytes of each load. All have the same ranks."""
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump([asdict(load) for load in loads], file)
        file.flush()
        settings = {
            "PROGRAM": shutil.which("coscatter") or sys.exit("there is no `coscatter` on the PATH"),
            "RANK_PROGRAM": f"{sys.executable} {HERE / 'sweep_rank.py'} {call} {file.name}",
            "COSCATTER_DURABILITY": "bare",
            "OPENBLAS_NUM_THREADS": "1",
        }
        command = [str(HERE / "throttled"), f"{loads[0].hosts}x{loads[0].ranks_a_host}", str(mbit)]
        job = subprocess.run(command, env=os.environ | settings, capture_output=True, text=True, check=False)
    if job.returncode != 0:
        sys.exit(job.stderr)
    return [json.loads(line) for line in job.stdout.splitlines()]


def jumps(costs: tuple[float, float], floors: tuple[float, float]) -> bool:
    rise, floors_rise = costs[1] / costs[0], floors[1] / floors[0]
    return rise > max(2, 1.25 * floors_rise) or 1 / rise > max(2, 1.25 / floors_rise)


def sweep(call: str, axis: str, mbit: int) -> list[Point]:
    loads = {x: load for x, load in AXES[axis].items() if applies(call, axis, load)}
    jobs = [[load] for load in loads.values()] if axis == "ranks" else [list(loads.values())]
    measured = [pair for job in jobs if job for pair in run(call, job, mbit)]
    points = []
    for (x, load), (seconds, sent) in zip(loads.items(), measured, strict=True):
        costs = 1e9 * seconds / load.values(), max(sent, IDLE_BYTES) / load.values() / load.ranks_a_host
        points.append(Point(x, costs, load.floors(call)))
    for last, point in pairwise(points):
        point.is_cliff = tuple(
            (nth == 0 or mbit > 0)
            and jumps((last.costs[nth], point.costs[nth]), (last.floors[nth], point.floors[nth]))
            for nth in (0, 1)
        )
    for point in points:
        marks = " ".join(word for word, is_so in zip(["TIME", "BYTES"], point.is_cliff, strict=True) if is_so)
        row = f"{point.x:10.4g} {point.costs[0]:9.1f} {point.costs[1]:9.3f} {point.floors[1]:9.3f}"
        print(f"{axis:10} {call:10} {row} {marks}".rstrip(), flush=True)
    return points


def panel(lines: dict[str, list[Point]], nth: int, title: str) -> str:
    """One of the two costs, on logarithmic axes, in 440 by 190 pixels. A ring marks a cliff."""
    points = [point for line in lines.values() for point in line]
    xs, ys = sorted({point.x for point in points}), [math.log10(point.costs[nth]) for point in points]
    low, high = math.floor(min(ys)), math.floor(max(ys)) + 1

    def place(x: float, cost: float) -> tuple[int, int]:
        return round(50 + 370 * xs.index(x) / (len(xs) - 1)), round(
            160 - 135 * (math.log10(cost) - low) / (high - low)
        )

    parts = [f'<text x="50" y="14" font-weight="bold">{title}</text>']
    for power in range(low, high + 1):
        y = place(xs[0], 10.0**power)[1]
        parts.append(
            f'<path d="M50 {y}h370" stroke="#ddd"/><text x="44" y="{y + 4}" text-anchor="end">{10.0**power:g}</text>'
        )
    for x in xs[:: math.ceil(len(xs) / 6)]:
        parts.append(f'<text x="{place(x, 1)[0]}" y="176" text-anchor="middle">{x:.3g}</text>')
    for call, line in lines.items():
        places = [place(point.x, point.costs[nth]) for point in line]
        corners = " ".join(f"{x},{y}" for x, y in places)
        parts.append(f'<polyline points="{corners}" fill="none" stroke="{CALLS[call]}" stroke-width="2"/>')
        for (x, y), point in zip(places, line, strict=True):
            if point.is_cliff[nth]:
                parts.append(
                    f'<circle cx="{x}" cy="{y}" r="5" fill="none" stroke="#d55e00" stroke-width="2"/>'
                )
    return "".join(parts)


def plot(found: dict[str, dict[str, list[Point]]]) -> str:
    parts = [
        f'<text x="{50 + 90 * nth}" y="18" fill="{colour}">{call}</text>'
        for nth, (call, colour) in enumerate(CALLS.items())
    ]
    for row, (axis, lines) in enumerate(item for item in found.items() if any(item[1].values())):
        for nth, cost in enumerate(["nanoseconds", "bytes"]):
            drawing = panel(lines, nth, f"{cost} for a value, by {axis}")
            parts.append(f'<g transform="translate({440 * nth} {30 + 190 * row})">{drawing}</g>')
    size = f'width="880" height="{30 + 190 * len(found)}"'
    start = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12"><rect {size} fill="white"/>'
    return "\n".join([start, *parts, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--axes", nargs="+", choices=AXES, default=list(AXES), help="what is varied")
    parser.add_argument("--calls", nargs="+", choices=CALLS, default=list(CALLS))
    parser.add_argument("--mbit", type=int, default=0, help="of each link; by default they are not throttled")
    parser.add_argument("--plot", type=Path, default=HERE.parent / "out/sweep/sweep.svg")
    args = parser.parse_args()
    print("axis       call                x  ns_value   B_value   B_floor cliff")
    found = {axis: {call: sweep(call, axis, args.mbit) for call in args.calls} for axis in args.axes}
    args.plot.parent.mkdir(parents=True, exist_ok=True)
    args.plot.write_text(plot(found))
    sys.exit(
        any(any(point.is_cliff) for lines in found.values() for line in lines.values() for point in line)
    )


if __name__ == "__main__":
    main()
