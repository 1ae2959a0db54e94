"""Holds a job's records against the promises of PROMISES.md. It shares no code with the library."""

from . import answers, callbacks, checkpoints, declarations, faults, gathers, losses, memory, outcomes, scenes, spares, steps, stores, unstored, waiting
from .history import History

PARTS = (outcomes, answers, gathers, unstored, steps, checkpoints, declarations, callbacks, faults, losses, scenes, spares, stores, waiting, memory)
CHECKS = [it for part in PARTS for it in part.CHECKS]


def violations(history: History):
    """Every broken promise, as (its number, what was seen)."""
    return [found for check in CHECKS for found in check(history)]
