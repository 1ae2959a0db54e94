#!/usr/bin/env python3
"""Accounts for the time in which links stand idle, in text. It reads what `links.py plot` does.

For each step: the mean host's seconds before its first bytes left, sending, idle in between, and after its last bytes.
Then rows of digits, in tenths of the whole (`#` is full): the median and the slowest tenth of the hosts outwards,
the fullest link inwards, the cores, and both ways of the host whose link was the last to be busy.
"""

import argparse
import json
from pathlib import Path
from statistics import mean

from links import read_hosts, shares

FINE_BINS, DIGITS = 480, 60
# A host's first and last bytes are those of samples and votes, up to this part of all.
CHATTER = 0.002


def account(used: list[float]) -> list[float]:
    """The parts of the step that a link spent in its head, sending, in gaps, and in its tail."""

    def quiet_bins(bins: list[float]) -> int:
        left = CHATTER * sum(used)
        return next((at for at, part in enumerate(bins) if (left := left - part) < 0), 0)

    head, tail = quiet_bins(used), quiet_bins(used[::-1])
    return [bins / len(used) for bins in (head, sum(used), len(used) - head - tail - sum(used), tail)]


def digits(hosts: list[list[float]], quantile: float) -> str:
    wide = FINE_BINS // DIGITS
    columns = (sorted(mean(used[at : at + wide]) for used in hosts) for at in range(0, FINE_BINS, wide))
    return "".join("0123456789#"[min(round(10 * it[round(quantile * (len(it) - 1))]), 10)] for it in columns)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("steps", type=Path)
    parser.add_argument("counters", nargs="+", type=Path)
    args = parser.parse_args()
    records = [json.loads(row) for row in args.steps.read_text().splitlines()]
    hosts, began = (
        read_hosts(args.counters),
        {it["step"]: it["unix"] for it in records if it["kind"] == "begin"},
    )
    for step in (it for it in records if it["kind"] == "step"):
        times = [began[step["step"]] + step["seconds"] * at / FINE_BINS for at in range(FINE_BINS + 1)]
        parts = [shares(rows, times, records[0]["link_mbit"]) for rows in hosts]
        sent, received, cores = ([[it[panel] for it in host] for host in parts] for panel in range(3))
        head, busy, gaps, tail = (
            mean(part) * step["seconds"] for part in zip(*map(account, sent), strict=True)
        )
        most_out, most_in = (max(map(mean, way)) * step["seconds"] for way in (sent, received))
        print(
            f"{records[0]['workload']} {step['step']}: {step['x_floor']:.3f} floors of {step['floor_seconds']:.2f} s;",
            f"head {head:.2f}, sending {busy:.2f}, gaps {gaps:.2f}, tail {tail:.2f};",
            f"busiest out {most_out:.2f}, in {most_in:.2f}; {step['wrong_cells']} wrong",
        )
        for name, way, quantile in (
            ("out", sent, 0.5),
            ("low", sent, 0.1),
            ("in ", received, 1),
            ("cpu", cores, 0.5),
        ):
            print(name, digits(way, quantile))
        last = max(
            range(len(hosts)),
            key=lambda host: max(sum(way[host][-FINE_BINS // 10 :]) for way in (sent, received)),
        )
        print("l-o", digits([sent[last]], 0), last)
        print("l-i", digits([received[last]], 0))


if __name__ == "__main__":
    main()
