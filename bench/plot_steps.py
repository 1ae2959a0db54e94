#!/usr/bin/env python3
"""Draws runs on real machines: each step against its bars, or the links and cores second by second.

bench/plot_steps.py steps FILE.jsonl... -o PLOT.svg    # records of `coscatter bench --record`
bench/plot_steps.py load FILE.csv -o PLOT.svg          # second, then least, median and most of Mbit/s and of % busy
"""

import argparse
import csv
import json
from pathlib import Path

from plot import line, text

WIDTH, ROW = 800, 20
BLUE, ORANGE = "#0072b2", "#e69f00"
DASHED, BOLD = 'stroke="#222" stroke-dasharray="3 3"', 'font-weight="bold"'
PANELS = [
    ("time over the floor", 1.5, lambda step: step["x_floor"]),
    ("busiest link over the mean", 1.15, lambda step: step["links"]["skew"]),
    ("busiest merger over the mean", 1.25, lambda step: step["merger_skew"]),
]


def page(height, parts):
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" width="{WIDTH}" '
        f'height="{height}" font-family="sans-serif" font-size="12" fill="#222">'
    )
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield from parts
    yield "</svg>\n"


def timed_steps(path):
    """A label, a colour and the record of each step that is no warm-up."""
    records = [json.loads(row) for row in path.read_text().splitlines()]
    setup = records[0]
    direct = setup["policy"] == "Direct"
    for step in records:
        if step["kind"] == "step" and not step["warmup"]:
            label = f"{setup['workload']}{', direct' if direct else ''}: {step['step']}"
            yield label, ORANGE if direct else BLUE, step


def draw_steps(paths):
    steps = [step for path in paths for step in timed_steps(path)]
    top, end = 48, 48 + ROW * len(steps)
    parts = [text(110, top + ROW * at + 14, step[0], 'text-anchor="end"') for at, step in enumerate(steps)]
    for panel, (title, bar, figure) in enumerate(PANELS):
        left = 120 + 225 * panel
        scale = 175 / max(bar, *(figure(step) for _, _, step in steps))
        parts += [text(left, 20, title, BOLD), line(left + bar * scale, top - 6, left + bar * scale, end, DASHED)]
        parts.append(text(left + bar * scale, top - 10, f"bar: {bar}", 'text-anchor="middle" fill="#555"'))
        for at, (_, colour, step) in enumerate(steps):
            y, width = top + ROW * at, figure(step) * scale
            parts.append(f'<rect x="{left}" y="{y + 2}" width="{width:.1f}" height="{ROW - 4}" fill="{colour}"/>')
            parts.append(text(left + 4, y + 14, f"{figure(step):.2f}", f'fill="white" {BOLD}'))
    return page(end + 12, parts)


def draw_band(rows, first, top, title):
    """The median of the hosts as a line, and their range as a band."""
    most = max(row[first + 2] for row in rows)

    def points(column, ordered):
        return " ".join(
            f"{50 + row[0] / rows[-1][0] * (WIDTH - 70):.1f},{top + 110 * (1 - row[column] / most):.1f}"
            for row in ordered
        )

    yield text(50, top - 8, f"{title}: the median host, and the range of all", BOLD)
    yield f'<polygon points="{points(first, rows)} {points(first + 2, rows[::-1])}" fill="{BLUE}" opacity="0.2"/>'
    yield f'<polyline points="{points(first + 1, rows)}" fill="none" stroke="{BLUE}" stroke-width="1.5"/>'
    yield text(44, top + 4, f"{most:.0f}", 'text-anchor="end"')
    yield text(44, top + 114, "0", 'text-anchor="end"')


def draw_load(paths):
    rows = [[float(cell) for cell in row] for row in list(csv.reader(paths[0].read_text().splitlines()))[1:]]
    parts = [*draw_band(rows, 1, 30, "Mbit/s sent"), *draw_band(rows, 4, 176, "% of the cores busy")]
    for second in range(0, int(rows[-1][0]), 30):
        parts.append(text(50 + second / rows[-1][0] * (WIDTH - 70), 304, f"{second} s", 'text-anchor="middle"'))
    return page(316, parts)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=["steps", "load"])
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("-o", "--output", type=Path, required=True)
    args = parser.parse_args()
    draw = draw_steps if args.kind == "steps" else draw_load
    args.output.write_text("\n".join(draw(args.files)), encoding="utf-8")


if __name__ == "__main__":
    main()
