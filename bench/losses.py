#!/usr/bin/env python3
"""Races 100 steps of Tidewater with a checkpoint every 20 and one lost host against the same without either.

    bench/testbed 8 500 bench/losses.py --built target/release 5 0

Each host that is named is killed in a job of its own, and a spare takes over. The testbed's last two hosts are spares.
The kill comes half-way between two checkpoints, where it costs what one at any time does on average.
"""

import argparse
import itertools
import json
import re
import signal
import time

from takeover import Job, send

STEPS, EVERY, LOST_AFTER = 100, 20, 50


def run(args: argparse.Namespace, victim: int | None) -> tuple[list[float], list[str]]:
    """Gives the seconds of each tenth of the steps, from the launch on, and the digest."""
    storm = f"{args.built}/tidewater --width {args.width} --particles {args.particles} --steps {STEPS}"
    storm += f" --checkpoint-every {STEPS + 1 if victim is None else EVERY} --picture $TMPDIR/flood.png"
    times, job = [time.monotonic()], Job(args, storm)
    while len(times) <= 10:
        job.wait(lambda: f" {len(times) * STEPS // 10} of" in job.text("log"))
        if victim is not None and len(times) * STEPS // 10 == LOST_AFTER:
            send(victim, signal.SIGKILL)
        times.append(time.monotonic())
    job.wait(lambda: "picture:" in job.text("out"))
    digest = re.findall(r"digest:? (\w{16})", job.text("out"))
    assert digest and job.text("log").count("taking over") == (victim is not None)
    job.end()
    return [round(end - start, 2) for start, end in itertools.pairwise(times)], digest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--built", default="target/release", help="where coscatter and tidewater are")
    parser.add_argument("--each", default=4, help="ranks on a host")
    parser.add_argument("--width", default=2000)
    parser.add_argument("--particles", default=12_000_000)
    parser.add_argument("hosts", type=int, nargs="+")
    args = parser.parse_args()
    args.program = f"{args.built}/coscatter"
    for host in args.hosts:
        (calm, expected), (struck, digest) = run(args, None), run(args, host)
        result = {"calm_s": calm, "struck_s": struck, "speed": round(sum(calm) / sum(struck), 3)}
        print(f"kill:{host}", json.dumps(result | {"same_digest": digest == expected}), flush=True)
        if digest != expected:
            raise SystemExit(1)


if __name__ == "__main__":
    main()
