"""Tells the arguments whose items NumPy reads one by one from those that bring their own dtype."""

from typing import Any


def is_sequence(given: Any) -> bool:
    """Whether NumPy would go through its items. For that, a class need not say that it is a `Sequence`."""
    if isinstance(given, (str, bytes, range, memoryview, dict)):
        return False
    if hasattr(given, "__array_interface__") or hasattr(given, "__array_struct__"):
        return False
    return hasattr(type(given), "__len__") and hasattr(type(given), "__getitem__")
