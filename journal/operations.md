# More operations: an operand of two words is two components

**A value with a payload, or a complex number, is two components of its cell.** Entries stay 10 bytes, and pages, runs, blocks and
stores keep their formats. A complex sum is a sum of floats, which the bindings view as complex. For minloc and maxloc the two
entries stay next to each other, and one table compares them as a 128-bit key.

| option for minloc | why not |
|---|---|
| pack both into one word | Only for 32 bits each. The usual case is an f64 distance with an i64 index. |
| two rounds: min, read it back, min of the winners' payloads | Two commits and a gather, and the caller reads its input twice. |
| entries of 18 bytes | A second form of every page, buffer, run and block, or 80% more bytes for all operations. |
| the payload in a run's extras | They exist only in runs. Pages, raw records and blocks would need a rule of their own. |
| **two entries, never parted** | Taken. Few places could part them, and other operations pay only a mask or a branch for each batch. |

| option for the payload's type | why not |
|---|---|
| the value's own, as in `MPI_2DOUBLE_PRECISION` | Indices beyond 2^53, or 2^24 with f32, would be rounded. |
| any, named in the round | A new field in the log's records and in every store. |
| **the signed integer of the value's width** | Taken. Widening the narrower of the two is exact. |

## What could part a pair

A cell's components are read in order, and lie in one tile if they begin at an even position. Buffers, pages and quanta are powers of two,
and a plan cuts between cells. The counting sorts were stable already. That left four places, found by reading the way of a write:

| place | what it did | now |
|---|---|---|
| a raw record | took as many entries as its message had room for, which may be odd | rounds down to whole operands |
| a drained run | the same | the table drains whole pairs |
| the refiner's shared bins | an unstable sort by tile | a stable one |
| the thin lists | a stable sort by position, which gives all of a cell's values and then all its payloads | sorts by the operand's first position |

A span or a record of an odd length fails the round as inconsistent, and the table asserts it. Slots are not checked against each other:
a dead rank may leave anything in its pages, and that must not be reported as our bug.

**A payload is no float.** Words have one NaN, and as a double the payload -1 is a NaN. So pairs become words as their bits, at the source
and in the block, and only the table knows the value's type. It makes a NaN value canonical, and lets it win, as min and max do.

Each of those rules was taken out in turn, to see a test fail. At first none did for the raw record or for a thin list that splits:
the usual budgets happen to give a message room for an even number of entries, and the sparse test's lists were too short. The simulator's
`--more-operations` missed the first too. A test now steps through budgets, and the sparse one crowds a sweep.

## What it costs

| 2 hosts of 2 ranks, bare, 4e6 even writes a rank into 4e6 cells of f64 | ms a round, in two runs |
|---|--:|
| min | 60, 62 |
| min of two components | 118, 114 |
| minloc | 128, 124 |

Medians of 15 rounds, taking turns, from Python, in the profile with assertions and on a very busy machine. So a pair costs about what its two entries do.

## What it leaves

- A round has one number for its fill, and a second would change the format of every store. So an untouched payload is always the greatest
  integer, which is the operation's identity, and a complex fill must have equal parts. The bindings refuse any other, and never ignore it.
- The log has a complex sum as a sum of floats. `open` in Python tells them apart by the caller's layout, and C by the type that is asked for.
- A run encodes values and payloads in one column, where they share no range. On a slow link a pair therefore takes about its full 16 bytes (calculated).
  Two columns would shorten small payloads.

## And, and xor

Both are folds. A table's untouched state must be zero, so that of `and` is the bits that some write lacked. Xor, like a sum, would show a write that
counted twice, and nothing on the way relies on idempotence.
