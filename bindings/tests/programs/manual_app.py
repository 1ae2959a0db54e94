#!/usr/bin/env python
"""The manual's `./app`. It resumes, and takes steps for as long as there is a file `busy`."""

import time
from pathlib import Path

import coscatter


def run(world):
    layout = coscatter.Layout.blocks(1000, world.size)
    while True:
        mass = world.scatter(layout, "sum", [0, 0], [0.5, 0.25])
        assert world.rank != 0 or mass.local[0] == 0.75 * world.size
        Path("running").touch()
        while world.rank == 3 and Path("late").exists():
            time.sleep(0.01)
        if not world.allreduce("max", int(Path("busy").exists())):
            return world.close()


world = coscatter.join()
assert world.size > 1
while True:
    try:
        run(world)
        break
    except coscatter.RoundFailed as failure:
        if failure.fault not in ("unreachable", "restarted", "forgotten"):
            raise
