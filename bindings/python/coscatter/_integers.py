"""Keeps a sequence of integers exact, where NumPy would make floats of it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._errors import UsageError
from ._sequences import is_sequence


def exact_array(given: Any) -> NDArray[Any]:
    """Like `np.asanyarray`, whose common type of uint64 and a signed integer is float64."""
    array = np.asanyarray(given)
    if array is given or array.dtype != np.float64 or array.ndim == 0 or array.size == 0:
        return array
    if not _has_only_integers(given):
        return array
    integers = list(map(int, np.array(given, dtype=object).ravel()))
    least, most = min(integers), max(integers)
    if least < 0 and most >= 2**63:
        raise UsageError(
            f"a sequence has the integers {least} and {most}, so it fits neither int64 nor uint64"
        )
    return np.array(integers, np.int64 if least < 0 else np.uint64).reshape(array.shape)


def _has_only_integers(given: Any) -> bool:
    if isinstance(given, (int, range)):
        return True
    if is_sequence(given) and not hasattr(given, "__array__"):
        return all(map(_has_only_integers, given))
    return np.asarray(given).dtype.kind in "iub"
