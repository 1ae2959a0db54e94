"""A checkpoint's items as NumPy has them, which is one in each row of an array, and as the library takes them: bytes."""

import math
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._errors import UsageError


def _bytes_of(array: NDArray[Any]) -> NDArray[np.uint8]:
    if array.dtype.hasobject:
        raise UsageError("items cannot hold Python objects; pickle those into bytes")
    return array.reshape(-1).view(np.uint8)


def to_save(items: Any) -> tuple[NDArray[np.uint8], int | None]:
    """Their bytes, which are a copy only if the array is not in C order, and the size of one item."""
    array = np.frombuffer(items, np.uint8) if isinstance(items, bytes) else np.asarray(items, order="C")
    if array.ndim == 0:
        raise UsageError("items must be bytes, or an array with a row for each item")
    if array.shape == (0,) and array.dtype == float:  # An empty list shows no size.
        return _bytes_of(array), None
    return _bytes_of(array), array.itemsize * math.prod(array.shape[1:])


def to_restore(
    items: range, item_bytes: int, dtype: DTypeLike | None, out: NDArray[Any] | None
) -> tuple[NDArray[Any], NDArray[np.uint8]]:
    """The array for a range of items, which is `out` or a new one, and its bytes."""
    if not isinstance(items, range) or items.step != 1 or not 0 <= items.start <= items.stop < 2**63:
        raise UsageError(f"items must be a range from 0 or more, in steps of 1, not {items!r}")
    if out is None:
        size = np.dtype(np.uint8 if dtype is None else dtype).itemsize
        if size == 0 or item_bytes % size:
            raise UsageError(f"cannot restore items of {item_bytes} bytes into a dtype of {size}")
        shape = (len(items),) if size == item_bytes else (len(items), item_bytes // size)
        out = np.empty(shape, np.uint8 if dtype is None else dtype)
    elif dtype is not None:
        raise UsageError("give dtype or out, not both")
    elif (
        not isinstance(out, np.ndarray)
        or hasattr(out, "mask")
        or not (out.flags.c_contiguous and out.flags.writeable)
    ):
        raise UsageError("out must be a writeable, unmasked array in C order")
    elif out.ndim > 1 and len(out) != len(items):
        raise UsageError(f"out has {len(out)} rows for {len(items)} items")
    elif _has_gaps(out.dtype):
        # The gaps of a view such as `particles[["x", "v"]]` are the other fields.
        return out, _bytes_of(np.empty(out.shape, out.dtype))
    return out, _bytes_of(np.asarray(out))


def restored(out: NDArray[Any], its_bytes: NDArray[np.uint8]) -> NDArray[Any]:
    """The array from `to_restore`, once its bytes have been filled."""
    if not np.may_share_memory(out, its_bytes):
        out[...] = np.ndarray(out.shape, out.dtype, its_bytes)
    return out


def _has_gaps(dtype: np.dtype[Any]) -> bool:
    fields = [dtype[name] for name in dtype.names or ()]
    used = sum(field.itemsize for field in fields)
    return bool(fields) and (used != dtype.itemsize or any(_has_gaps(field.base) for field in fields))
