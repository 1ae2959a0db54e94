from collections.abc import Callable, Iterable, Sequence
from os import PathLike
from types import TracebackType
from typing import Any, Literal, NoReturn, Protocol, TypeAlias, final

import numpy as np
from numpy.typing import ArrayLike as _NumPyLike
from numpy.typing import DTypeLike, NDArray

__all__ = ["Accumulation", "Checkpoint", "Commit", "Halo", "Layout", "Pattern", "Pending", "PendingHalo", "Scattered", "Step", "World", "join", "new_job"]

class _DLPack(Protocol):
    def __dlpack_device__(self) -> Any: ...

_Op: TypeAlias = Literal["sum", "max", "min", "or", "and", "xor", "minloc", "maxloc"]
_Ops: TypeAlias = _Op | Literal["fill"] | Sequence[_Op | Literal["fill"]]
_Array: TypeAlias = NDArray[Any] | _DLPack
_Arrays: TypeAlias = _Array | list[NDArray[Any]] | list[_DLPack]
_Input: TypeAlias = _NumPyLike | _DLPack
_Box: TypeAlias = Iterable[slice | range | tuple[int, int]]
_Order: TypeAlias = Literal["C", "F"]
_Outside: TypeAlias = Literal["error", "skip"] | None
_Periodic: TypeAlias = bool | Iterable[bool] | None

def join(comm: Any = None, **settings: str | int | PathLike[str] | None) -> World: ...
def new_job(store: str | PathLike[str] | None = None) -> str: ...
@final
class Layout:
    @staticmethod
    def blocks(cells: int, ranks: int, components: int = 1) -> Layout: ...
    @staticmethod
    def ranges(blocks: Iterable[range], components: int = 1) -> Layout: ...
    @staticmethod
    def grid(
        shape: Sequence[int],
        boxes: Iterable[_Box | Iterable[_Box]],
        *,
        order: _Order = "C",
        periodic: _Periodic = None,
        components: int = 1,
        gaps: bool = False,
    ) -> Layout: ...
    @staticmethod
    def even_grid(
        shape: Sequence[int], parts: Sequence[int], *, order: _Order = "C", periodic: _Periodic = None, components: int = 1
    ) -> Layout: ...
    @property
    def shape(self) -> tuple[int, ...]: ...
    @property
    def order(self) -> _Order: ...
    @property
    def periodic(self) -> tuple[bool, ...]: ...
    def box(self, rank: int) -> tuple[slice, ...]: ...
    def boxes(self, rank: int) -> list[tuple[slice, ...]]: ...
    def cell_at(self, indices: Sequence[int]) -> int | None: ...
    @property
    def cells(self) -> int: ...
    @property
    def ranks(self) -> int: ...
    @property
    def components(self) -> int: ...
    def block(self, rank: int) -> range: ...
    def owner(self, cell: int) -> int | None: ...

@final
class World:
    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...
    @property
    def hosts(self) -> int: ...
    @property
    def restarted(self) -> bool: ...
    @property
    def job(self) -> str: ...
    def host_of(self, rank: int) -> int | None: ...
    def host_name(self, rank: int) -> str | None: ...
    def memory_bound_bytes(self, layout: Layout) -> int: ...
    def status(self) -> dict[str, Any]: ...
    def scatter(
        self,
        layout: Layout,
        op: _Op,
        cells: _Input,
        values: _Input,
        *,
        out: _Array | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
        outside: _Outside = None,
    ) -> Scattered: ...
    def accumulate(
        self,
        layout: Layout,
        op: _Op,
        *,
        dtype: DTypeLike | None = None,
        out: _Array | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
        outside: _Outside = None,
    ) -> Accumulation: ...
    def pattern(self, layout: Layout, cells: _Input, *, first_index: int = 0, outside: _Outside = None) -> Pattern: ...
    def halo(self, layout: Layout, ghosts: int | Sequence[int], *, periodic: _Periodic = None) -> Halo: ...
    def shared(self, ids: _Input) -> Halo: ...
    def scatter_from(
        self,
        layout: Layout,
        op: _Op,
        items: int,
        callback: Callable[[int, int], tuple[_Input, _Input]],
        *,
        dtype: DTypeLike | None = None,
        out: _Array | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
        outside: _Outside = None,
    ) -> Scattered: ...
    def begin(
        self,
        layout: Layout,
        op: _Op,
        cells: _Input,
        values: _Input,
        *,
        out: _Array | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
        outside: _Outside = None,
    ) -> Pending: ...
    def grid(
        self,
        shape: Sequence[int],
        box: _Box | Iterable[_Box],
        *,
        order: _Order | None = None,
        periodic: _Periodic = None,
        components: int | None = None,
        gaps: bool | None = None,
    ) -> Layout: ...
    def gather(
        self,
        layout: Layout,
        block: _Input,
        cells: _Input,
        *,
        out: _Array | None = None,
        tag: int | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        outside: _Outside = None,
    ) -> NDArray[Any]: ...
    def deposit(
        self,
        layout: Layout,
        positions: _Input,
        values: _Input,
        *,
        order: int | None = None,
        out: _Array | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
        outside: _Outside = None,
    ) -> Scattered: ...
    def interpolate(
        self,
        layout: Layout,
        block: _Input,
        positions: _Input,
        *,
        order: int | None = None,
        out: _Array | None = None,
        tag: int | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        outside: _Outside = None,
    ) -> NDArray[Any]: ...
    def allreduce(self, op: _Op, values: _Input, *, tag: int | None = None, deadline: float | None = None) -> Any: ...
    def exchange(
        self,
        ranks: _Input,
        items: _Input,
        *,
        among: Halo | None = None,
        tag: int | None = None,
        deadline: float | None = None,
    ) -> tuple[NDArray[Any], NDArray[np.int64]]: ...
    def allgather(
        self, items: _Input, *, tag: int | None = None, deadline: float | None = None
    ) -> tuple[NDArray[Any], NDArray[np.int64]]: ...
    def broadcast(
        self, data: _Input | None, root: int | None = None, *, tag: int | None = None, deadline: float | None = None
    ) -> Any: ...
    def step(self, *, deadline: float | None = None) -> Step: ...
    def checkpoint(
        self, tag: int, rounds: Iterable[Scattered | Commit | int], items: _Input, *, deadline: float | None = None
    ) -> None: ...
    def wants_checkpoint(self) -> bool: ...
    def last_checkpoint(self) -> Checkpoint | None: ...
    def restore(
        self,
        saved: Checkpoint,
        items: range | None = None,
        dtype: DTypeLike | None = None,
        *,
        out: _Array | None = None,
    ) -> NDArray[Any]: ...
    def refuse(self, why: object) -> NoReturn: ...
    def outcome(self, round: int, deadline: float | None = None) -> Commit | None: ...
    def last_committed(self) -> Commit | None: ...
    def kept(self) -> list[Commit]: ...
    def open(self, commit: Commit | int, layout: Layout) -> Scattered: ...
    def close(self) -> None: ...
    def __enter__(self) -> World: ...
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None, /
    ) -> None: ...

@final
class Pattern:
    @property
    def layout(self) -> Layout: ...
    @property
    def bytes(self) -> int: ...
    def scatter(
        self,
        op: _Op,
        values: _Input,
        *,
        out: _Array | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        stored: bool | None = None,
    ) -> Scattered: ...
    def begin(
        self,
        op: _Op,
        values: _Input,
        *,
        out: _Array | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        stored: bool | None = None,
    ) -> Pending: ...
    def gather(
        self,
        block: _Input,
        *,
        out: _Array | None = None,
        tag: int | None = None,
        deadline: float | None = None,
    ) -> NDArray[Any]: ...

@final
class Accumulation:
    @property
    def result(self) -> Scattered: ...
    def add(self, cells: _Input, values: _Input) -> None: ...
    def finish(self) -> Scattered: ...
    def __enter__(self) -> Accumulation: ...
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None, /
    ) -> None: ...

@final
class Halo:
    @property
    def bytes(self) -> int: ...
    def combine(self, op: _Ops, *fields: _Arrays, tag: int | None = None, deadline: float | None = None) -> None: ...
    def fill(self, *fields: _Arrays, tag: int | None = None, deadline: float | None = None) -> None: ...
    def begin(self, op: _Ops, *fields: _Arrays, tag: int | None = None, deadline: float | None = None) -> PendingHalo: ...
    def begin_fill(self, *fields: _Arrays, tag: int | None = None, deadline: float | None = None) -> PendingHalo: ...
    def resume(self, *fields: _Arrays, deadline: float | None = None) -> None: ...

@final
class PendingHalo:
    def ready(self, patience: float = 0.0) -> bool: ...
    def wait(self, deadline: float | None = None) -> None: ...
    def __enter__(self) -> PendingHalo: ...
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None, /
    ) -> None: ...

@final
class Step:
    def commit(self) -> None: ...
    def __enter__(self) -> Step: ...
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None, /
    ) -> None: ...

@final
class Pending:
    def ready(self, patience: float = 0.0) -> bool: ...
    def wait(self, deadline: float | None = None) -> Scattered: ...
    def __enter__(self) -> Pending: ...
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None, /
    ) -> None: ...

@final
class Scattered:
    @property
    def local(self) -> NDArray[Any]: ...
    @property
    def local_blocks(self) -> list[NDArray[Any]]: ...
    @property
    def first_index(self) -> int: ...
    @property
    def local_cells(self) -> range: ...
    @property
    def local_box(self) -> tuple[slice, ...]: ...
    @property
    def round(self) -> int: ...
    @property
    def tag(self) -> int: ...
    @property
    def layout(self) -> Layout: ...
    @property
    def stats(self) -> dict[str, Any]: ...
    def touched(self) -> tuple[NDArray[np.integer[Any]], NDArray[Any]]: ...
    def merge_into(self, block: _Arrays) -> None: ...
    def read(self, cells: _Input) -> NDArray[Any]: ...

@final
class Checkpoint:
    @property
    def round(self) -> int: ...
    @property
    def tag(self) -> int: ...
    @property
    def rounds(self) -> list[Commit]: ...
    @property
    def item_bytes(self) -> int: ...
    @property
    def items(self) -> int: ...
    @property
    def ranks(self) -> int: ...
    @property
    def own_items(self) -> range: ...
    def items_of(self, rank: int) -> range: ...

@final
class Commit:
    @property
    def round(self) -> int: ...
    @property
    def tag(self) -> int: ...
    @property
    def op(self) -> _Op: ...
    @property
    def dtype(self) -> np.dtype[Any]: ...
    @property
    def cells(self) -> int: ...
    @property
    def components(self) -> int: ...
