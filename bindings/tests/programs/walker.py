"""Adds each step's number to its last result, on any number of ranks, until the file `finish` appears."""

import json
import os
import time
from collections.abc import Callable
from functools import partial

import numpy as np

import coscatter

CELLS = np.arange(120)
EVENTS = os.open("events", os.O_WRONLY | os.O_APPEND)


def note(what: str, **more: object) -> None:
    event = dict(what=what, rank=world.rank, pid=os.getpid(), job=world.job, **more)
    os.write(EVENTS, f"{json.dumps(event)}\n".encode())


def run() -> None:
    layout, last = coscatter.Layout.blocks(len(CELLS), world.size), world.last_committed()
    mine = CELLS[world.rank :: world.size]
    step, values = (last.tag, patiently(lambda: world.open(last, layout).read(mine))) if last else (0, mine)
    while True:
        if not np.array_equal(values, mine + step * (step + 1) // 2):
            note("wrong", step=step)
        step += 1
        time.sleep(0.02)
        result = world.scatter(layout, "sum", mine, values + step, tag=step)
        note("step", step=step, round=result.round, hosts=[world.host_name(it) for it in range(world.size)])
        values = patiently(partial(result.read, mine))
        if world.allreduce("max", np.array([int(os.path.exists("finish"))]))[0]:
            return world.close()


def patiently(read: Callable[[], np.ndarray]) -> np.ndarray:
    while True:
        try:
            return read()
        except coscatter.Unavailable:
            time.sleep(0.1)
        except coscatter.Lost as error:
            note("lost", error=str(error))
            raise


world = coscatter.join()
while True:
    try:
        run()
        break
    except coscatter.RoundFailed as failure:
        if failure.fault not in ("unreachable", "restarted", "forgotten"):
            raise
