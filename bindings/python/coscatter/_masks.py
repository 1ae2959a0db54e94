"""Finds the masks that NumPy would drop in making a plain array."""

from typing import Any

import numpy as np

from ._integers import exact_array
from ._sequences import is_sequence


def converted(given: Any) -> tuple[Any, bool]:
    """An array of what is given, unless it has a mask anywhere, and whether it has."""
    if hasattr(given, "__array__"):
        given = np.asanyarray(given)  # Only once: it may be read from a disk.
    return (given, True) if has_mask(given) else (exact_array(given), False)


def has_mask(given: Any) -> bool:
    if hasattr(given, "__array__"):
        return hasattr(np.asanyarray(given), "mask")
    if not is_sequence(given):
        return False
    # No generator: the exception of a signal handler that interrupts one would pass for the argument's own.
    for kind in set(map(type, given)):
        if not issubclass(kind, (int, float, complex, np.generic)):
            return any(map(has_mask, given))
    return False
