"""Keeps a list of integers exact, where NumPy would make floats of it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._errors import UsageError


def exact_array(given: Any) -> NDArray[Any]:
    """Like `np.asanyarray`, whose common type of uint64 and a signed integer is float64."""
    array = np.asanyarray(given)
    if array is given or array.dtype != np.float64 or array.ndim == 0 or array.size == 0:
        return array
    first = given
    while isinstance(first, (list, tuple, range, np.ndarray)) and np.iterable(first):
        first = first[0]
    if not _is_integer(first):
        return array
    items = np.array(given, dtype=object).ravel()
    if not all(map(_is_integer, items)):
        return array
    integers = list(map(int, items))
    least, most = min(integers), max(integers)
    if least < 0 and most >= 2**63:
        raise UsageError(f"a list has the integers {least} and {most}, so it fits neither int64 nor uint64")
    return np.array(integers, np.int64 if least < 0 else np.uint64).reshape(array.shape)


def _is_integer(item: Any) -> bool:
    return isinstance(item, (int, np.integer)) or (isinstance(item, np.ndarray) and item.dtype.kind in "iu")
