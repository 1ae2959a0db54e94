"""Arrays that offer their memory only by DLPack, on two ranks."""

from typing import Any

import numpy as np
import pytest
from numpy.typing import ArrayLike

import coscatter
from coscatter import Layout, RoundFailed


class Tensor:
    def __init__(self, values: ArrayLike) -> None:
        self.array = np.asarray(values)

    def __dlpack__(self, **options: Any) -> Any:
        return self.array.__dlpack__(**options)

    def __dlpack_device__(self) -> tuple[int, int]:
        return 1, 0


class OldTensor(Tensor):
    """It is from before DLPack 1.0."""

    def __dlpack__(self, stream: None = None) -> Any:
        return self.array.__dlpack__()


class OnDevice(Tensor):
    def __dlpack_device__(self) -> tuple[int, int]:
        return 2, 0

    def __array__(self, *_: Any, **__: Any) -> Any:
        raise TypeError("can't convert")


with coscatter.join() as world:
    layout, me = Layout.blocks(4, 2), world.rank
    halo, pattern = world.halo(layout, 1, periodic=True), world.pattern(layout, Tensor([3, 0]))
    boxes = world.grid([4], [[(2 * me + nth, 2 * me + nth + 1)] for nth in range(2)])
    for of in Tensor, OldTensor:
        out, cells, values = np.zeros(2), of([0, 1, 2, 3]), of(np.arange(8.0)[::2])
        result = world.scatter(layout, "sum", cells, values, out=of(out))
        assert list(out) == [8 * me, 8 * me + 4] and list(result.read(of([3]))) == [12]
        result.merge_into(of(out))
        assert out[1] == 16 * me + 8
        world.begin(layout, "max", cells, values, out=of(out)).wait()
        assert list(out) == [4 * me, 4 * me + 2]
        world.scatter(boxes, "min", cells, values, out=[of(out[1:]), of(out[:1])])
        assert list(out) == [4 * me + 2, 4 * me]
        world.gather(layout, of([me, 7.0]), of([2, 1]), out=of(out))
        assert list(out) == [1, 7]
        pattern.gather(of([me + 5.0, 9.0]), out=of(out))
        assert list(out) == [9, 5]
        field = np.ones((4, 3))
        with halo.begin("sum", of(field[:, 1])):
            pass
        assert list(field[1]) == [1, 2, 1]
        assert list(world.allreduce("sum", of([1, 2]))) == [2, 4]
        assert list(world.exchange(of([1 - me]), of([me]))[0]) == [1 - me]
        world.checkpoint(1, [], of([me, 0.5]))
        world.restore(world.last_checkpoint(), out=of(out))
        assert list(out) == [me, 0.5]

    fixed = np.zeros(2)
    fixed.flags.writeable = False
    for words, values, out in [
        ("values is on a device", OnDevice([1.0]), None),
        ("out is on a device", [1.0], OnDevice(np.zeros(2))),
        ("writeable|readonly", [1.0], Tensor(fixed)),
        ("readonly", [1.0], OldTensor(fixed)),
    ]:
        with pytest.raises(RoundFailed, match=f"rank 1.*({words})"):
            world.scatter(layout, "sum", [0], values if me else [1.0], out=out if me else None)
print("passed")
