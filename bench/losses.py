#!/usr/bin/env python3
"""Races 100 steps of Tidewater with a checkpoint every 20 and one lost host against the same without either.

    bench/testbed 8 500 bench/losses.py --built target/release 5 0

Each host that is named is killed in a job of its own, and a spare takes over. The testbed's last two hosts are spares.
The kill comes half-way between two checkpoints, where it costs what one at any time does on average.
"""

import argparse
import json
import re
import signal
import time

from takeover import Job, send

STEPS, EVERY, LOST_AFTER = 100, 20, 50


def run(args: argparse.Namespace, victim: int | None) -> tuple[float, list[str]]:
    """Gives the seconds from the launch to the end of the last step, and the digest."""
    storm = f"{args.built}/tidewater --width {args.width} --particles {args.particles} --steps {STEPS}"
    storm += f" --checkpoint-every {STEPS + 1 if victim is None else EVERY} --picture $TMPDIR/flood.png"
    began, job = time.monotonic(), Job(args, storm)
    if victim is not None:
        job.wait(lambda: f"{LOST_AFTER} of" in job.text("log"))
        send(victim, signal.SIGKILL)
    job.wait(lambda: f"{STEPS} of" in job.text("log"))
    seconds = time.monotonic() - began
    job.wait(lambda: "picture:" in job.text("out"))
    digest = re.findall(r"digest:? (\w{16})", job.text("out"))
    assert digest and job.text("log").count("taking over") == (victim is not None)
    job.end()
    return seconds, digest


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
        result = {"calm_s": round(calm, 1), "struck_s": round(struck, 1), "speed": round(calm / struck, 3)}
        print(f"kill:{host}", json.dumps(result | {"same_digest": digest == expected}), flush=True)
        if digest != expected:
            raise SystemExit(1)


if __name__ == "__main__":
    main()
