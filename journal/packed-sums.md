# An accumulation's sums are packed where their tables would not fit

**Decision.** A merger that is short of room keeps a bucket as encoded runs and a log of later entries, and merges the two when the log is its largest.
Each sum then takes only the digits that it has. The round fails only if those alone fill fifteen sixteenths of the room.

| option | bytes a value, log-normal weights | verdict |
|---|--:|---|
| tables alone, as before | 36 to 60, calculated | failed as out of memory: the room was under 30 |
| **runs and a log, only under pressure** | about 17, calculated, and the log | chosen: the codec was there, and other rounds pay one comparison |
| a table whose slots each have an exponent | 24 | not built. It would be faster under pressure, but is one more kind of table, and still needs a way out for wider cells |
| a new scale for limbs, when later terms are larger | 20 | not built. It mends the report of terms 2^10 apart, and not log-normal weights |
| spilling to disk | none | not built: a bare job has no disk |

## The problem

A scatter finishes a band of sweeps at a time. An accumulation beyond the pool finishes none until its end, so a whole block has tables at once.
A table gives each slot the digits of *all* its tile's terms. Terms only 2^10 above a table's first ones were enough to turn its limbs into planes.

## The limit that is left

The room is an eighth of the budget and 38 bytes a value, less two tables for combining and one of the widest kind. That leaves at least 25 bytes for the sums.
It now includes the third block for results, less the ranges that others merge. Three words fit, so a typical cell's terms may lie about 2^100 apart.
A plan may give a rank a second block to merge, in the same room.

No design without a disk can do away with the limit. Forty terms of a cell can have 2,100 independent bits, and any of them may decide the sum once later terms have cancelled the rest. The whole bound is 80 to 96 bytes a value.

With no allowance in the simulator, 4 of 700 seeds of `--on-demand --read-once` failed, and 2 of 24 with `--beyond-budget`. Before, 6 of 126 did.
Its terms span 1, 20, 200 or all binades. The judge now allows the failure only from 200 on, and only if the digits of that round's own sums exceed the room.

## Speed

Nanoseconds a write, through Python, on 4 ranks of a busy machine. It is a cloud-in-cell deposit in parts of 1e5, the best of four rounds, with the scatter's very bits.

| cells a rank | σ of the weights' logarithm | budget | particles | scatter | accumulation |
|---|--:|--:|---|--:|--:|
| 160^3 | 3 | 256 MiB | anywhere | 23.5 | 23.4 |
| 200^3 | 5 | 256 MiB | anywhere | 34.1 | 40.9 |
| 64^3, with room for tables | 2 | 256 MiB | local | 11.1 | **15.4** |
| 100^3 | 3 | 16 MiB | anywhere | 31.1 | 38.9 |
| 100^3 | 10 | 16 MiB | local | 22.2 | **58.3** |

The bar of 1.3 is met by `bench/run 4x2 0 W 5e6 8e6 5 coscatter-bare coscatter-accumulate`: 1.01 for calm, 0.82 for storm and 1.04 for mesh, in one run each.

## Small adds

A port of `VecSetValues` adds an element at a time. Each call from C or Fortran changed the floating-point environment and read the clock, though it only copies. Now only a wait does.

| writes a call | 1 | 8 | 64 | 1,000 | one scatter |
|---|--:|--:|--:|--:|--:|
| Fortran before, ns a write | 396 | 52 | 12 | 6 | 11 |
| Fortran now | 117 | 19 | 7 | 9 | 12 |
| C now | 49 | 12 | 7 | 8 | 10 |

From Python, parts of 1,000 still take twice a scatter's time on full cores. By `perf` that is blocked signals round each allocation, and two busy threads for each core.

## Wrong guess

**"Packed, any sum of the simulator's will fit."** The first 200 seeds passed, and so seemed to show it. A first test with 200 binades and 160 terms a cell did not.
