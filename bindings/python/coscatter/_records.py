"""Records as NumPy has them, which is one in each row of an array, and as the library moves them: bytes."""

import ast
import math
import zlib
from typing import Any

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import NDArray

from ._errors import UsageError
from ._items import _bytes_of

# The digests of the types of records so far. Describing a structure takes as long as a small exchange.
_KINDS: dict[tuple[np.dtype[Any], tuple[int, ...]], int] = {}


def _text_of(dtype: np.dtype[Any], shape: tuple[int, ...]) -> bytes:
    return repr((dtype_to_descr(dtype), shape)).encode()


def _array_of(items: Any) -> NDArray[Any]:
    return np.frombuffer(items, np.uint8) if isinstance(items, bytes) else np.asarray(items, order="C")


def to_send(items: Any) -> tuple[NDArray[Any], NDArray[np.uint8], int, int]:
    """The array, which is a copy only if it is not in C order, its bytes, the size of a record, and a digest of its type."""
    array = _array_of(items)
    its_bytes, row = _bytes_of(array), (array.dtype, array.shape[1:])
    if row not in _KINDS:
        _KINDS[row] = zlib.crc32(_text_of(*row))
    return array, its_bytes, array.itemsize * math.prod(row[1]), _KINDS[row]


def arrived(its_bytes: NDArray[np.uint8], count: int, like: NDArray[Any]) -> NDArray[Any]:
    """So many records of the type that was sent, in the same memory."""
    return np.ndarray((count, *like.shape[1:]), like.dtype, its_bytes)


def to_broadcast(data: Any) -> tuple[Any, NDArray[np.uint8], bytes]:
    """What the root returns, its bytes, and their description, which for `bytes` is empty."""
    if data is None:
        raise UsageError("the root of a broadcast must give an array, a number or bytes, not None")
    array = _array_of(data)
    if isinstance(data, bytes):
        return data, _bytes_of(array), b""
    return array[()] if array.ndim == 0 else array, _bytes_of(array), _text_of(array.dtype, array.shape)


def described(its_bytes: NDArray[np.uint8], description: bytes) -> Any:
    """What the root has given."""
    if not description:
        return its_bytes.tobytes()
    descr, shape = ast.literal_eval(description.decode())
    dtype = descr_to_dtype(descr)
    if dtype.hasobject:
        raise UsageError("the root of a broadcast has described Python objects")
    return np.ndarray(shape, dtype, its_bytes)[()]
