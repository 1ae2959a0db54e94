"""A model in steps, of which so many are cut short by the death of a rank: `diffusion.py FOLDER KILLS`."""

import hashlib
import os
import signal
import sys
from pathlib import Path

import numpy as np

import coscatter

CELLS, TIMES_A_STEP = 5, 4


def die_once(world, time):
    marker = Path(sys.argv[1], f"killed-{time}")
    if (time, world.rank) in [(10, 2), (21, 0)][: int(sys.argv[2])] and not marker.exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)


def run(world, halo):
    time, depth = 0, np.random.default_rng(world.rank).random(CELLS + 2)
    if saved := world.last_checkpoint():
        time, depth = saved.tag, world.restore(saved, None, np.float64)
    while time < 32:
        with world.step():
            for _ in range(TIMES_A_STEP):
                time += 1
                halo.fill(depth)
                die_once(world, time)
                depth[1:-1] += 0.3 * np.diff(depth, 2) / world.allreduce("max", depth[1:-1].max())
        world.checkpoint(time, [], depth)
    totals = world.allreduce("sum", depth * (1 + world.rank))
    world.close()
    return totals


world = coscatter.join()
halo = world.halo(coscatter.Layout.blocks(CELLS * world.size, world.size), 1, periodic=True)
while True:
    try:
        print("digest", hashlib.sha256(run(world, halo)).hexdigest())
        break
    except coscatter.Unavailable:
        pass
    except (coscatter.RoundFailed, coscatter.StepFailed) as failure:
        assert failure.fault in ["unreachable", "restarted", "forgotten"]
