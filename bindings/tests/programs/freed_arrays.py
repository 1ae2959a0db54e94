"""Arrays whose owners try to free them while a call uses them, on two ranks. That is refused until the call is over."""

import mmap
import signal
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from numpy.lib.stride_tricks import as_strided

import coscatter

COUNT = 1000
ROW, CELLS = coscatter.Layout.blocks(2 * COUNT, 2), np.arange(COUNT)
TRIED = Path(sys.argv[1], "tried")


def shrink(array):
    array.resize(1, refcheck=False)


def an_open_round_keeps_its_arrays(world):
    pattern = world.pattern(ROW, CELLS)
    for begin in [world.begin, lambda _, op, __, *values, **out: pattern.begin(op, *values, **out)]:
        owners = cells, values, out = CELLS.copy(), np.ones(COUNT), np.empty(COUNT)
        pending = begin(ROW, "sum", cells, values, out=out)
        for owner in owners[begin != world.begin :]:
            with pytest.raises(ValueError, match="cannot resize"):
                shrink(owner)
        pending.wait()
        assert (out == 2 - 2 * world.rank).all()
        for owner in owners:
            shrink(owner)


def a_view_keeps_what_owns_its_memory(world):
    def over(buffer):
        return np.ndarray(COUNT, buffer=buffer)

    for owner, view, free in [
        (np.ones(2 * COUNT), lambda it: it[COUNT:], shrink),
        (np.ones(COUNT, complex), lambda it: it, shrink),
        (np.ones(COUNT), as_strided, shrink),
        (np.ones(COUNT), lambda it: np.asarray(memoryview(it)), shrink),
        (bytearray(8 * COUNT), over, bytearray.clear),
        (mmap.mmap(-1, 8 * COUNT), over, mmap.mmap.close),
    ]:
        pending = world.begin(ROW, "sum", CELLS, view(owner))
        with pytest.raises((ValueError, BufferError)):
            free(owner)
        pending.wait()
        free(owner)


def an_accumulation_keeps_its_output(world):
    out = np.empty(COUNT)
    with world.accumulate(ROW, "sum", out=out), pytest.raises(ValueError, match="cannot resize"):
        shrink(out)
    shrink(out)


def keeps_while_it_waits(world, call, *owners):
    """Rank 1 makes the call only once a handler has tried to free the arrays within that of rank 0."""

    def handler(_, frame):
        # The call's own frame, and not that of a helper which converts the arguments.
        if frame.f_code is not call.__code__:
            return signal.setitimer(signal.ITIMER_REAL, 0.2)
        for owner in owners:
            with pytest.raises(ValueError, match="cannot resize"):
                shrink(owner)
        TRIED.touch()

    if world.rank == 0:
        signal.signal(signal.SIGALRM, handler)
        signal.setitimer(signal.ITIMER_REAL, 0.2)
    else:
        while not TRIED.exists():
            time.sleep(0.01)
        TRIED.unlink()
    call(*owners)
    for owner in owners:
        shrink(owner)


def a_call_that_waits_keeps_its_arrays(world):
    pattern, nodes = world.pattern(ROW, CELLS), world.shared(CELLS)
    for call, owners in [
        (lambda cells, values, out: world.scatter(ROW, "sum", cells, values, out=out), "iff"),
        (lambda block, cells, out: world.gather(ROW, block, cells, out=out), "fif"),
        (lambda values, out: pattern.scatter("sum", values, out=out), "ff"),
        (lambda block, out: pattern.gather(block, out=out), "ff"),
        (lambda values: world.allreduce("sum", values), "f"),
        (lambda items: world.checkpoint(1, [], items), "f"),
        (lambda field: nodes.combine("sum", field), "f"),
        (lambda ids: world.shared(ids), "i"),
    ]:
        keeps_while_it_waits(world, call, *(CELLS.astype(f"{kind}8") for kind in owners))


with coscatter.join() as world:
    an_open_round_keeps_its_arrays(world)
    a_view_keeps_what_owns_its_memory(world)
    an_accumulation_keeps_its_output(world)
    a_call_that_waits_keeps_its_arrays(world)
print("passed")
