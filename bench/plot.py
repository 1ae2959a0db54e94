#!/usr/bin/env python3
"""Draws saved outputs of bench/run: coscatter against the best MPI and PETSc, as multiples of the floor.

bench/plot.py                          # bench/results/*.txt into docs/plots/race.svg
bench/plot.py FILE... -o PLOT.svg

All outputs must have one set-up. A bar is the median of a workload's runs, and the best MPI is the fastest mpi-* that ran.
"""

import argparse
import re
import sys
from dataclasses import dataclass
from html import escape
from pathlib import Path
from statistics import median

ROOT = Path(__file__).resolve().parent.parent
HEADING = re.compile(r"# (?P<workload>\S+): (?P<setup>.*), seed \d+; floor \S+ MB, (?P<floor>\S+) s$")
STORES = re.compile(r"# stores (?P<medium>.*)$")
ROW = re.compile(r"(?P<name>[\w-]+) +(?P<seconds>[\d.]+)(?: +\S+){7} +(?P<wrong>\d+)(?: +[\d.]+)?$")

WORKLOADS = {"storm": "a hot shoreline", "zipf": "a power law", "calm": "no hot spot", "halo": "mostly local"}
# A side is shown by the fastest of the contenders whose names match. The colours suit colour-blind readers.
SIDES = [
    ("coscatter", "coscatter", "#0072b2"),
    ("best MPI", "mpi-.*", "#e69f00"),
    ("PETSc", "petsc", "#999999"),
]

WIDTH, LEFT, RIGHT, TOP, BOTTOM = 800, 205, 175, 84, 46
BAR, GAP = 20, 14
LONGEST = 12  # In floors. A longer bar is cut, so that the others can still be told apart.


@dataclass
class Run:
    workload: str
    setup: str
    floor_seconds: float
    seconds: dict
    medium: str = "in memory"  # Outputs that don't say are from before there was a choice.


@dataclass
class Bar:
    side: str
    colour: str
    contender: str
    floors: list
    seconds: list


def read_runs(path):
    """The tables in one file. Other lines, such as MPI's warnings, are passed over."""
    runs = []
    for line in path.read_text().splitlines():
        if heading := HEADING.match(line):
            runs.append(Run(heading["workload"], heading["setup"], float(heading["floor"]), {}))
            if not runs[-1].floor_seconds > 0:
                sys.exit(f"{path}: this run has no floor; its links must be throttled")
        elif runs and (stores := STORES.match(line)):
            runs[-1].medium = stores["medium"]
        elif runs and (row := ROW.match(line)):
            if int(row["wrong"]):
                sys.exit(f"{path}: {row['name']} gave wrong answers, so its time means nothing")
            runs[-1].seconds[row["name"]] = float(row["seconds"])
    if not runs:
        sys.exit(f"{path}: this is no output of bench/run")
    return runs


def bars_of(runs):
    """One workload's bars: for each side that ran, its contender with the lowest median."""
    names = sorted({name for run in runs for name in run.seconds})
    bars = []
    for side, pattern, colour in SIDES:
        rivals = []
        for name in filter(re.compile(pattern).fullmatch, names):
            times = [(run.seconds[name], run.floor_seconds) for run in runs if name in run.seconds]
            rivals.append(Bar(side, colour, name, [s / floor for s, floor in times], [s for s, _ in times]))
        bars += sorted(rivals, key=lambda bar: median(bar.floors))[:1]
    return bars


def text(x, y, words, style=""):
    return f'<text x="{x:.1f}" y="{y:.1f}" {style}>{escape(words)}</text>'


def line(x1, y1, x2, y2, style):
    return f'<path d="M{x1:.1f} {y1:.1f}L{x2:.1f} {y2:.1f}" {style}/>'


def draw_bar(bar, y, x_of):
    floors, middle = median(bar.floors), y + BAR / 2
    weight = 'font-weight="bold"' if bar.side == "coscatter" else ""
    yield text(LEFT - 8, middle + 4, bar.side, f'text-anchor="end" {weight}')
    yield f'<rect x="{LEFT}" y="{y + 2}" width="{x_of(floors) - LEFT:.1f}" height="{BAR - 4}" fill="{bar.colour}"/>'
    if floors > LONGEST:
        yield line(x_of(floors) - 10, y, x_of(floors) - 18, y + BAR, 'stroke="white" stroke-width="5"')
    elif len(bar.floors) > 1:
        yield line(
            x_of(min(bar.floors)), middle, x_of(max(bar.floors)), middle, 'stroke="#222" stroke-width="1.5"'
        )
    label = f"{floors:.2f}×, {median(bar.seconds):.2f} s"
    if bar.contender != bar.side.lower():
        label += f" ({bar.contender})"
    yield text(x_of(max(bar.floors)) + 6, middle + 4, label, weight)


def draw(groups, setup):
    bars = [bar for group in groups.values() for bar in group]
    longest = min(LONGEST, max(1, *(max(bar.floors) for bar in bars)))
    end = TOP + BAR * len(bars) + GAP * (len(groups) - 1)

    def x_of(floors):
        return LEFT + min(floors, longest) / longest * (WIDTH - LEFT - RIGHT)

    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {end + BOTTOM}" width="{WIDTH}" '
        f'height="{end + BOTTOM}" font-family="sans-serif" font-size="12" fill="#222">'
    )
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield text(
        16,
        26,
        "One step of an f64 sum, in multiples of the floor (less is better)",
        'font-size="16" font-weight="bold"',
    )
    yield text(16, 46, setup, 'fill="#555"')
    y = TOP
    for workload, group in groups.items():
        yield text(16, y + 15, workload, 'font-size="14" font-weight="bold"')
        yield text(16, y + 32, WORKLOADS.get(workload, ""), 'fill="#555"')
        for bar in group:
            yield from draw_bar(bar, y, x_of)
            y += BAR
        y += GAP
    yield line(x_of(1), TOP - 8, x_of(1), end + 4, 'stroke="#222" stroke-dasharray="3 3"')
    yield text(
        x_of(1) - 14, TOP - 13, "floor: the busiest link's time for 8 bytes a distinct cell", 'fill="#555"'
    )
    fewest, most = min(len(bar.floors) for bar in bars), max(len(bar.floors) for bar in bars)
    count = fewest if fewest == most else f"{fewest} to {most}"
    runs = "One run each." if most == 1 else f"Medians of {count} runs; lines show their range."
    yield text(
        16,
        end + 30,
        f"{runs} Only coscatter's sums are exact, committed and copied to a second host.",
        'fill="#555"',
    )
    yield "</svg>\n"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("files", nargs="*", type=Path, default=sorted(ROOT.glob("bench/results/*.txt")))
    parser.add_argument("-o", "--output", type=Path, default=ROOT / "docs/plots/race.svg")
    args = parser.parse_args()

    runs = [run for path in args.files for run in read_runs(path)]
    setups = sorted({f"{run.setup}; stores {run.medium}" for run in runs})
    if len(setups) != 1:
        sys.exit(
            "one plot needs runs of exactly one set-up, but these have:\n  " + "\n  ".join(setups or ["none"])
        )
    workloads = dict.fromkeys([*WORKLOADS, *(run.workload for run in runs)])
    groups = {
        name: bars for name in workloads if (bars := bars_of([run for run in runs if run.workload == name]))
    }
    if not groups:
        sys.exit("these runs have none of coscatter, mpi-* and petsc")
    args.output.write_text("\n".join(draw(groups, setups[0])), encoding="utf-8")
    for workload, group in groups.items():
        print(f"{workload}:", ", ".join(f"{bar.contender} {median(bar.floors):.2f}" for bar in group))


if __name__ == "__main__":
    main()
