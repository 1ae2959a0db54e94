"""Steps until the file `finish` appears. After every restart it reads back all that the job keeps."""

import json
import os
import sys
import time

import numpy as np

import coscatter

HOST, RANK, SIZE = (
    os.environ["COSCATTER_HOST"],
    *(int(os.environ[f"COSCATTER_{it}"]) for it in ["RANK", "SIZE"]),
)
ITEMS = int(os.environ.get("ITEMS", 1000))
CELLS = np.arange(50 * SIZE)
EVENTS = os.open("events", os.O_WRONLY | os.O_APPEND)


def note(what, **more):
    event = dict(what=what, host=HOST, rank=RANK, pid=os.getpid(), **more)
    os.write(EVENTS, f"{json.dumps(event)}\n".encode())


def items(step, first, count):
    return np.arange(first, first + count) * 1_000_000 + step


def check(expected, read, *arguments):
    while True:
        try:
            return np.array_equal(read(*arguments).ravel(), expected) or note("wrong")
        except coscatter.Unavailable:
            time.sleep(0.1)
        except coscatter.Lost as error:
            return note("lost", error=str(error))


def run(world):
    layout, saved = coscatter.Layout.blocks(len(CELLS), SIZE), world.last_checkpoint()
    for commit in world.kept():
        check((CELLS + commit.tag) * SIZE, lambda it: world.open(it, layout).read(CELLS), commit)
    if saved:
        check(items(saved.tag, 0, ITEMS * SIZE), world.restore, saved, range(saved.items), np.int64)
    step = saved.tag if saved else 0
    while True:
        step += 1
        time.sleep(0.05)
        result = world.scatter(layout, "sum", CELLS, CELLS + step, tag=step)
        if world.wants_checkpoint() or step == 1:
            world.checkpoint(step, [result], items(step, ITEMS * RANK, ITEMS))
        note("step", round=result.round, hosts=[world.host_name(it) for it in range(SIZE)])
        if world.allreduce("max", np.array([int(os.path.exists("finish"))]))[0]:
            return world.close()


def wait_while(*names):
    while any(map(os.path.exists, names)):
        time.sleep(0.002)


note("start")
if RANK == 0 and sys.stdin.read() != "parameters":
    note("wrong")
wait_while(f"hold-{HOST}", f"hold-{HOST}-{RANK}")
if os.path.exists(f"fail-{HOST}"):
    sys.exit(3)
try:
    world = coscatter.join()
    while True:
        try:
            run(world)
            break
        except coscatter.RoundFailed as failure:
            if failure.fault not in ("unreachable", "restarted", "forgotten"):
                raise
except coscatter.Error as error:
    note("stop", error=str(error))
    wait_while(f"linger-{HOST}")
    sys.exit(str(error))
