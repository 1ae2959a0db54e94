from collections.abc import Callable, Iterable, Sequence
from os import PathLike
from types import TracebackType
from typing import Any, Literal, NoReturn, TypeAlias, final

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

__all__ = ["Commit", "Layout", "Pattern", "Pending", "Scattered", "World", "join"]

_Op: TypeAlias = Literal["sum", "max", "min", "or", "and", "xor", "minloc", "maxloc"]
_Box: TypeAlias = Iterable[slice | range | tuple[int, int]]
_Order: TypeAlias = Literal["C", "F"]
_Periodic: TypeAlias = bool | Iterable[bool] | None

def join(comm: Any = None, **settings: str | int | PathLike[str] | None) -> World: ...
@final
class Layout:
    @staticmethod
    def blocks(cells: int, ranks: int, components: int = 1) -> Layout: ...
    @staticmethod
    def ranges(blocks: Iterable[range], components: int = 1) -> Layout: ...
    @staticmethod
    def grid(
        shape: Sequence[int], boxes: Iterable[_Box], *, order: _Order = "C", periodic: _Periodic = None, components: int = 1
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
    def host_of(self, rank: int) -> int | None: ...
    def host_name(self, rank: int) -> str | None: ...
    def memory_bound_bytes(self, layout: Layout) -> int: ...
    def status(self) -> dict[str, Any]: ...
    def scatter(
        self,
        layout: Layout,
        op: _Op,
        cells: ArrayLike,
        values: ArrayLike,
        *,
        out: NDArray[Any] | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
    ) -> Scattered: ...
    def pattern(self, layout: Layout, cells: ArrayLike, *, first_index: int = 0) -> Pattern: ...
    def scatter_from(
        self,
        layout: Layout,
        op: _Op,
        items: int,
        callback: Callable[[int, int], tuple[ArrayLike, ArrayLike]],
        *,
        dtype: DTypeLike | None = None,
        out: NDArray[Any] | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
    ) -> Scattered: ...
    def begin(
        self,
        layout: Layout,
        op: _Op,
        cells: ArrayLike,
        values: ArrayLike,
        *,
        out: NDArray[Any] | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
        stored: bool | None = None,
    ) -> Pending: ...
    def grid(
        self,
        shape: Sequence[int],
        box: _Box,
        *,
        order: _Order | None = None,
        periodic: _Periodic = None,
        components: int | None = None,
    ) -> Layout: ...
    def gather(
        self,
        layout: Layout,
        block: ArrayLike,
        cells: ArrayLike,
        *,
        out: NDArray[Any] | None = None,
        tag: int | None = None,
        deadline: float | None = None,
        first_index: int | None = None,
    ) -> NDArray[Any]: ...
    def refuse(self, why: object) -> NoReturn: ...
    def outcome(self, round: int, deadline: float | None = None) -> Commit | None: ...
    def last_committed(self) -> Commit | None: ...
    def kept(self) -> list[Commit]: ...
    def open(self, commit: Commit, layout: Layout) -> Scattered: ...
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
        values: ArrayLike,
        *,
        out: NDArray[Any] | None = None,
        tag: int | None = None,
        fill: complex | None = None,
        deadline: float | None = None,
        stored: bool | None = None,
    ) -> Scattered: ...
    def gather(
        self,
        block: ArrayLike,
        *,
        out: NDArray[Any] | None = None,
        tag: int | None = None,
        deadline: float | None = None,
    ) -> NDArray[Any]: ...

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
    def merge_into(self, block: NDArray[Any]) -> None: ...
    def read(self, cells: ArrayLike) -> NDArray[Any]: ...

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
