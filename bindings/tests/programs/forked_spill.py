"""Forks while an accumulation has sums on disk. The child says how many bytes it keeps there once the round has ended."""

import os
import signal
import sys
from pathlib import Path

import numpy as np

import coscatter

CELLS = 1 << 19


def nameless_bytes(store: Path) -> int:
    """The sizes of this process's open files that were in the store, and have no name now."""
    total = 0
    for descriptor in Path("/proc/self/fd").iterdir():
        try:
            name, size = os.readlink(descriptor), descriptor.stat().st_size
        except FileNotFoundError:
            continue
        total += size * (name.startswith(f"{store}/") and name.endswith(" (deleted)"))
    return total


def main(ending: str, store: Path) -> None:
    dice, cells = np.random.default_rng(0), np.arange(CELLS)
    parent_is_gone, parent_lives = os.pipe()
    with coscatter.join(budget="16MiB", store=store) as world:
        with world.accumulate(coscatter.Layout.blocks(CELLS, 1), "sum") as writes:
            while not nameless_bytes(store):
                writes.add(cells, np.ldexp(dice.random(CELLS), dice.integers(-1000, 1000, CELLS)))
            if os.fork() == 0:
                os.close(parent_lives)
                os.read(parent_is_gone, 1)
                print("the child keeps", nameless_bytes(store), "bytes", flush=True)
                os._exit(0)
            if ending == "kill":
                os.kill(os.getpid(), signal.SIGKILL)


main(sys.argv[1], Path(sys.argv[2]).resolve())
