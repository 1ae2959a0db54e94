"""A round that fills the pool, and then one of local writes, whose tables take a part of the pool's room."""

import contextlib
import ctypes
import os
import re
import sys
from pathlib import Path

import numpy as np

import coscatter

BLOCK, WRITES = 2_000_000, 6_000_000


def pool():
    """The bytes that its file holds, and the start and the size of its mapping."""
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "coscatter-pool" in os.readlink(path):
                file, maps = path.stat(), Path("/proc/self/maps").read_text()
                if found := re.search(rf"(\w+)-\w+ rw-s \S+ \S+ {file.st_ino} ", maps):
                    return file.st_blocks * 512, int(found[1], 16), file.st_size
    raise AssertionError("no pool")


with coscatter.join(budget="64MiB") as world:
    layout, random = coscatter.Layout.blocks(BLOCK * 2, 2), np.random.default_rng(world.rank)
    world.scatter(layout, "sum", random.integers(0, 2 * BLOCK, WRITES), np.ones(WRITES), stored=False)
    before, start, size = pool()
    is_locked = sys.argv[1] == "locked"
    if is_locked:
        page = os.sysconf("SC_PAGESIZE")
        assert ctypes.CDLL(None).mlock(ctypes.c_void_p(start), ctypes.c_size_t(size // page * page)) == 0
    cells = random.integers(0, BLOCK, WRITES)
    for _ in range(2):
        result = world.scatter(layout, "sum", cells + BLOCK * world.rank, np.ones(WRITES), stored=False)
        assert np.array_equal(result.local, np.bincount(cells, minlength=BLOCK))
    assert pool()[0] >= before if is_locked else pool()[0] < 0.8 * before, (before, pool())
print("passed")
