#!/usr/bin/env python3
"""Counts one rank's system calls, allocations and instructions for a tiny round.

It needs strace and valgrind, and short.c compiled: COSCATTER_DURABILITY=bare bench/counts.py ./short

Each figure is the difference between a long run and a short one, so the join and the close cancel.
Polls are left out, since their number depends only on how long the other ranks take.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path

ROUNDS = (100, 600)
STRACE = "strace -f --seccomp-bpf -e 'trace=!epoll_wait,sched_yield' -c -U calls,name -o"
CALLGRIND = "valgrind -q --tool=callgrind --compress-strings=no --callgrind-out-file="


def system_calls(report: str) -> Counter[str]:
    return Counter({name: int(calls) for calls, name in re.findall(r"^ *(\d+) (\w+)$", report, re.MULTILINE)})


def instructions(profile: str) -> Counter[str]:
    """Reads Callgrind's format, in which the line after `calls=` has the cost of those calls."""
    counts: Counter[str] = Counter()
    function, callee, is_call = "", "", False
    for line in profile.splitlines():
        key, _, value = line.partition("=")
        if key == "fn":
            function = value
        elif key == "cfn":
            callee = value
        elif key == "calls":
            is_call, calls = True, int(value.split()[0])
            counts["allocations"] += calls * callee.endswith("GlobalAlloc>::alloc")
            counts["allocations that reach the heap"] += calls * callee.endswith("Dlmalloc<A>::malloc")
        elif cost := re.fullmatch(r"[-+*\d]+ (\d+)", line):
            if is_call:
                counts["instructions"] -= int(cost[1]) * callee.endswith("Engine::poll")
            elif not function.startswith(("main", "make_writes")):
                counts["instructions"] += int(cost[1])
            is_call = False
    return counts


def count(
    args: argparse.Namespace, tool: str, read: Callable[[str], Counter[str]], rounds: int
) -> Counter[str]:
    with tempfile.TemporaryDirectory() as folder:
        script = f'[ "$COSCATTER_RANK" != {args.rank} ] || exec {tool}"$0" "$@"; exec "$@"'
        script = "export COSCATTER_WORLD=main; " + script
        launch = ["coscatter", "run", "-n", str(args.ranks), "--hosts", str(args.hosts), "--"]
        rank = ["sh", "-c", script, f"{folder}/out", args.program, str(rounds)]
        subprocess.run(launch + rank, check=True, stdout=subprocess.DEVNULL)
        return read(Path(folder, "out").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="short.c, compiled")
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--rank", type=int, default=2, help="the one that is counted")
    args = parser.parse_args()
    for tool, read in [(STRACE, system_calls), (CALLGRIND, instructions)]:
        few, many = (count(args, tool, read, rounds) for rounds in ROUNDS)
        for name, more in (many - few).most_common():
            if (each := more / (ROUNDS[1] - ROUNDS[0])) >= 0.1:
                print(f"{each:10.1f}  {'system calls' if name == 'total' else name}")


if __name__ == "__main__":
    main()
