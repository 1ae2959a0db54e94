"""One rank of bench/sweep.py: makes each load that it is given, times a call on it, and checks the answer."""

import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import coscatter

Array = np.ndarray[Any, Any]
STEPS = 5
ADDED_VALUES = 1 << 20
# Odd, so it permutes the numbers below any power of two.
SPREAD = np.uint64(0x9E3779B97F4A7C15)


def link_bytes() -> Array:
    """What this host has received and sent."""
    row = next(row for row in Path("/proc/self/net/dev").read_text().splitlines() if "link0:" in row)
    return np.array(row.split(":")[1].split(), dtype=np.int64)[[0, 8]]


def weights(cells: Array) -> Array:
    """A number from 1 to 2 for each cell."""
    return 1 + (cells.astype(np.uint64) * SPREAD >> np.uint64(12)) / 2**52


def total(cells: Array, values: Array) -> float:
    return float(weights(cells) @ values.reshape(len(cells), -1).sum(axis=1)) if len(cells) else 0.0


def timed(world: coscatter.World, call: Callable[[], Any]) -> tuple[float, float, Any]:
    """The least seconds of the slowest rank and bytes of the busiest link, since other work only adds to them."""
    steps, answer = [], None
    for _ in range(STEPS):
        world.allreduce("sum", 0)
        before, began = link_bytes(), time.perf_counter()
        answer = call()
        seconds = float(world.allreduce("max", time.perf_counter() - began))
        steps.append((seconds, float(world.allreduce("max", (link_bytes() - before).max()))))
    seconds, sent = np.min(steps, axis=0)
    return seconds, sent, answer


def accumulate(world: coscatter.World, layout: coscatter.Layout, cells: Array, values: Array) -> Any:
    step = max(1, ADDED_VALUES // layout.components)
    with world.accumulate(layout, "sum") as writes:
        for first in range(0, len(cells), step):
            writes.add(cells[first : first + step], values[first : first + step])
    return writes.result


def scatter(world: coscatter.World, call: str, load: dict[str, int], cells: Array) -> tuple[float, float]:
    layout = coscatter.Layout.blocks(load["cells"], world.size, load["components"])
    shape = (len(cells), layout.components) if layout.components > 1 else (len(cells),)
    rng = np.random.default_rng([1, world.rank])
    # Centred on 1: near the least double, sums have subnormal parts, which the processor adds slowly.
    exponents = rng.integers(0, load["binades"], shape, np.int32) - load["binades"] // 2
    values = np.ldexp(1 + rng.random(shape), exponents)
    out = np.ones((len(layout.block(world.rank)), *shape[1:])) if load["has_out"] else None
    pattern = world.pattern(layout, cells) if call == "pattern" else None
    calls: dict[str, Callable[[], Any]] = {
        "scatter": lambda: world.scatter(layout, "sum", cells, values, out=out),
        "pattern": lambda: pattern and pattern.scatter("sum", values, out=out),
        "accumulate": lambda: accumulate(world, layout, cells, values),
        "callback": lambda: world.scatter_from(
            layout, "sum", len(cells), lambda a, b: (cells[a:b], values[a:b])
        ),
    }
    seconds, sent, result = timed(world, calls[call])
    written, held = world.allreduce("sum", [total(cells, values), total(*result.touched())])
    assert abs(held / written - 1) < 1e-9, "a wrong answer"
    return seconds, sent


def fetch(world: coscatter.World, call: str, load: dict[str, int], cells: Array) -> tuple[float, float]:
    layout = coscatter.Layout.blocks(load["cells"], world.size, load["components"])

    def values_of(some: Array) -> Array:
        return (
            np.outer(weights(some), np.arange(1, layout.components + 1))
            if layout.components > 1
            else weights(some)
        )

    if call == "gather":
        own = layout.block(world.rank)
        block, out = values_of(np.arange(own.start, own.stop)), values_of(cells) * 0
        seconds, sent, _ = timed(world, lambda: world.gather(layout, block, cells, out=out))
    else:
        result = world.scatter(layout, "max", cells, values_of(cells))
        seconds, sent, out = timed(world, lambda: result.read(cells))
    assert (out == values_of(cells)).all(), "a wrong answer"
    return seconds, sent


def main() -> None:
    call, loads = sys.argv[1], json.loads(Path(sys.argv[2]).read_text())
    with coscatter.join() as world:
        for load in loads:
            drawn = np.random.default_rng(world.rank).integers(0, load["distinct"], load["writes"], np.uint64)
            # The distinct cells lie at random, one in each of so many equal ranges.
            gap = np.uint64(load["cells"] // load["distinct"])
            cells = drawn * gap + (drawn * SPREAD >> np.uint64(24)) % gap
            seconds, sent = (fetch if call in ("gather", "read") else scatter)(world, call, load, cells)
            if world.rank == 0:
                print(json.dumps([seconds, sent]), flush=True)


if __name__ == "__main__":
    main()
