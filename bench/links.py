#!/usr/bin/env python3
"""Shows whether links are busy in time, and not only in total. It reads the kernel's counters, not the library's.

bench/links.py watch PATTERN > FILE.csv                    # until it is ended: each interface whose name matches
bench/links.py plot STEPS.jsonl FILE.csv... -o PLOT.svg    # the steps that `coscatter bench --record` wrote
"""

import argparse
import bisect
import csv
import json
import re
import sys
import time
from collections import defaultdict
from pathlib import Path

from plot import line, text
from plot_steps import BLUE, BOLD, DASHED, ORANGE, WIDTH, page

BINS, PANEL = 100, 90


def watch(pattern, is_switch, period_s):
    """Prints the time, an interface, the bytes that its host has sent and received, and the machine's busy and all ticks."""
    while True:
        now, ticks = time.time(), [int(it) for it in Path("/proc/stat").read_text().split(None, 9)[1:9]]
        for row in Path("/proc/net/dev").read_text().splitlines()[2:]:
            name, *counts = row.replace(":", " ").split()
            if re.fullmatch(pattern, name):
                sent, received = (counts[0], counts[8]) if is_switch else (counts[8], counts[0])
                print(f"{now:.3f},{name},{sent},{received},{sum(ticks) - ticks[3] - ticks[4]},{sum(ticks)}")
        sys.stdout.flush()
        time.sleep(period_s)


def read_hosts(paths):
    hosts = defaultdict(list)
    for path in paths:
        for row in csv.reader(path.read_text().splitlines()):
            if len(row) == 6:
                hosts[path, row[1]].append([float(it) for it in (row[0], *row[2:])])
    return list(hosts.values())


def counts_at(rows, when):
    at = min(max(bisect.bisect(rows, [when]), 1), len(rows) - 1)
    before, after = rows[at - 1], rows[at]
    part = min(max((when - before[0]) / (after[0] - before[0]), 0), 1)
    return [old + part * (new - old) for old, new in zip(before, after)]


def shares(rows, times, mbit):
    """For each bin: the parts of the link that were used outwards and inwards, and the part of the cores."""
    counts, full = [counts_at(rows, when) for when in times], (times[1] - times[0]) * mbit * 1e6 / 8
    return [
        ((b[1] - a[1]) / full, (b[2] - a[2]) / full, (b[3] - a[3]) / max(b[4] - a[4], 1e-9))
        for a, b in zip(counts, counts[1:])
    ]


def draw_panel(bins, box, colour):
    """The median host as a line, the middle 80% as a dark band, and the least and the most as a pale one."""
    left, top, width = box

    def points(quantile, order):
        place = [(at + 0.5, min(hosts[round(quantile * (len(hosts) - 1))], 1.1)) for at, hosts in enumerate(bins)]
        return " ".join(f"{left + x / BINS * width:.0f},{top + PANEL * (1 - y / 1.1):.0f}" for x, y in place[::order])

    for edge in (0, 0.1):
        yield f'<polygon points="{points(edge, 1)} {points(1 - edge, -1)}" fill="{colour}" opacity="0.22"/>'
    yield f'<polyline points="{points(0.5, 1)}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
    yield line(left, top + PANEL, left + width, top + PANEL, 'stroke="#222"')


def plot(records, hosts):
    began = {it["step"]: it["unix"] for it in records if it["kind"] == "begin"}
    steps = [it for it in records if it["kind"] == "step" and not it["warmup"]]
    setup, scale = records[0], (WIDTH - 90) / sum(step["seconds"] * 1.06 for step in steps)
    title = f"{setup['workload']}, {setup['hosts']} hosts at {setup['link_mbit']} Mbit/s"
    parts = [text(4, 16, title, BOLD), text(330, 16, "The median host, the middle 80%, and all. Dashes mark the floor.")]
    tops, left = [42 + (PANEL + 8) * panel for panel in range(3)], 80
    for top, name in zip(tops, ["sent", "received", "cores"]):
        parts += [text(4, top + PANEL / 2 + 8, name), text(76, top + 12, "100%", 'text-anchor="end" fill="#555"')]
    for step in steps:
        times = [began[step["step"]] + step["seconds"] * at / BINS for at in range(BINS + 1)]
        by_bin = list(zip(*(shares(rows, times, setup["link_mbit"]) for rows in hosts)))
        for panel, top in enumerate(tops):
            bins = [sorted(host[panel] for host in each) for each in by_bin]
            parts += draw_panel(bins, (left, top, step["seconds"] * scale), ORANGE if panel == 2 else BLUE)
        floor = left + step["floor_seconds"] * scale
        parts.append(line(floor, tops[0], floor, tops[2] + PANEL, DASHED))
        parts.append(text(left, 36, f"{step['seconds']:.1f} s, {step['x_floor']:.2f} floors"))
        left += step["seconds"] * 1.06 * scale
    return page(tops[2] + PANEL + 10, parts)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    watcher, plotter = verbs.add_parser("watch"), verbs.add_parser("plot")
    watcher.add_argument("pattern")
    watcher.add_argument("--switch", action="store_true", help="the interfaces are the far ends of the hosts' links")
    watcher.add_argument("--period", type=float, default=0.05, metavar="SECONDS")
    plotter.add_argument("steps", type=Path)
    plotter.add_argument("counters", nargs="+", type=Path)
    plotter.add_argument("-o", "--output", type=Path, required=True)
    args = parser.parse_args()
    if args.verb == "watch":
        watch(args.pattern, args.switch, args.period)
    records = [json.loads(row) for row in args.steps.read_text().splitlines()]
    args.output.write_text("\n".join(plot(records, read_hosts(args.counters))), encoding="utf-8")


if __name__ == "__main__":
    main()
