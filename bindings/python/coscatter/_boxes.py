"""A layout's boxes as slices."""

import struct


def unpacked(ends: bytes, axes: int) -> list[tuple[slice, ...]]:
    """The boxes whose starts and ends follow each other, axis by axis."""
    return [tuple(map(slice, box[::2], box[1::2])) for box in struct.iter_unpack(f"{2 * axes}Q", ends)]
