"""Combining scatters into a distributed array: ``np.add.at`` across processes.

    with coscatter.join() as world:          # or join(MPI.COMM_WORLD); with no launcher, a world of one
        grid = coscatter.Layout.blocks(2_000_000_000, world.size)
        mass = world.scatter(grid, "sum", cells, masses)   # committed everywhere, or failed everywhere
        mass.local                                         # my block, as a read-only array
        mass.merge_into(my_field)                          # or add its touched cells to my own
        mass.read([17, 1_999_999_999])                     # anyone's cells

A float sum is what ``math.fsum`` gives, for any number of ranks.
"""

import sys

from ._errors import (
    Cancelled,
    ConfigError,
    Error,
    Expired,
    InDoubt,
    JoinTimeout,
    Lost,
    NoMemory,
    RoundFailed,
    StepFailed,
    Stopped,
    Unavailable,
    UsageError,
)
from ._located import located
from ._native import (
    Accumulation,
    Checkpoint,
    Commit,
    Halo,
    Layout,
    Pattern,
    Pending,
    PendingHalo,
    Scattered,
    Step,
    World,
    join,
    new_job,
)

# A free-threaded Python has turned the GIL on for `_native` by now, unless it was told not to.
if not getattr(sys, "_is_gil_enabled", lambda: True)():
    raise ImportError("coscatter needs the GIL: run Python without PYTHON_GIL=0 and -X gil=0")

__all__ = [
    "Accumulation",
    "Cancelled",
    "Checkpoint",
    "Commit",
    "ConfigError",
    "Error",
    "Expired",
    "Halo",
    "InDoubt",
    "JoinTimeout",
    "Layout",
    "Lost",
    "NoMemory",
    "Pattern",
    "Pending",
    "PendingHalo",
    "RoundFailed",
    "Scattered",
    "Step",
    "StepFailed",
    "Stopped",
    "Unavailable",
    "UsageError",
    "World",
    "join",
    "located",
    "new_job",
]
