"""Arrays of other libraries, which offer their memory by DLPack."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._errors import UsageError

# DLPack's codes for the processor's own memory: plain, and pinned by CUDA or by ROCm.
_IN_HOST_MEMORY = (1, 3, 11)


class _Offer:
    """Passes an array to NumPy, and notes whether it came in the form from before DLPack 1.0."""

    def __init__(self, array: Any) -> None:
        self.array, self.is_unversioned = array, False

    def __dlpack__(self, **options: Any) -> Any:
        capsule = self.array.__dlpack__(**options)
        self.is_unversioned = "versioned" not in repr(capsule)
        return capsule

    def __dlpack_device__(self) -> Any:
        return self.array.__dlpack_device__()


class _Writeable:
    """The memory of a view, without its flag."""

    def __init__(self, base: NDArray[Any]) -> None:
        interface = base.__array_interface__
        self.base, self.__array_interface__ = base, interface | {"data": (interface["data"][0], False)}


def check_device(given: Any, name: str) -> None:
    if hasattr(given, "__dlpack_device__") and given.__dlpack_device__()[0] not in _IN_HOST_MEMORY:
        raise UsageError(f"{name} is on a device, such as a GPU; copy it to the host's memory first")


def view_of(given: Any, name: str) -> NDArray[Any]:
    """The same memory as a NumPy array."""
    check_device(given, name)
    offer = _Offer(given)
    view = np.from_dlpack(offer)
    # The old form has no flag for that, since a read-only array is not offered in it. But NumPy takes all such for read-only.
    return np.asarray(_Writeable(view)) if offer.is_unversioned else view
