"""Large steps until the file `finish` appears. RESUMES says from what it goes on, and MORTAL that any failure ends it."""

import json
import os
import sys

import numpy as np

import coscatter

HOST, RESUMES = os.environ["COSCATTER_HOST"], os.environ["RESUMES"]
RANK, SIZE = (int(os.environ[f"COSCATTER_{it}"]) for it in ["RANK", "SIZE"])
BLOCK, TIMES = 100_000, 5
CELLS = np.random.default_rng(RANK).permutation(TIMES * BLOCK * SIZE).astype(np.uint32) % (BLOCK * SIZE)
EVENTS = os.open("events", os.O_WRONLY | os.O_APPEND)


def note(what: str, **more: object) -> None:
    event = dict(what=what, host=HOST, rank=RANK, pid=os.getpid(), **more)
    os.write(EVENTS, f"{json.dumps(event)}\n".encode())


def run(world: coscatter.World) -> None:
    layout = coscatter.Layout.blocks(BLOCK * SIZE, SIZE)
    last = {"commit": world.last_committed, "checkpoint": world.last_checkpoint, "nothing": lambda: None}[
        RESUMES
    ]()
    step = last.tag if last else 0
    while not world.allreduce("max", np.array([int(os.path.exists("finish"))]))[0]:
        step += 1
        result = world.scatter(layout, "sum", CELLS, np.full(len(CELLS), step + 0.5), tag=step)
        if (result.local != TIMES * SIZE * (step + 0.5)).any():
            note("wrong")
        note("step", step=step, round=result.round, hosts=[world.host_name(it) for it in range(SIZE)])
        if RESUMES == "checkpoint" and world.wants_checkpoint():
            world.checkpoint(step, [], np.zeros(1))
    world.close()


note("start")
if os.path.exists(f"fail-{HOST}"):
    sys.exit(3)
world = coscatter.join()
while True:
    try:
        run(world)
        break
    except coscatter.RoundFailed as failure:
        note("failed", fault=failure.fault)
        if "MORTAL" in os.environ:
            raise
