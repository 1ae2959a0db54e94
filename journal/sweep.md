# A sweep for cliffs

**Decision.** `bench/sweep.py` doubles one thing at a time, for each of six calls, and flags a point whose time or bytes for a value jump by over twice, and by a quarter more than its floor.
It runs the Python package on the testbed, and checks each answer.

| option | why not |
|---|---|
| The earlier `bench/sweep`, over `coscatter bench` | it had two axes, one call and no bytes |
| Bytes from a round's statistics | a `read` has none |
| **Bytes from each host's link, and loads made in NumPy** | one machine has room for only 4 to 64 ranks |

## What it finds

**The last run flagged no point.** It had three hosts of two ranks on four cores of a busy machine, and took the best of five steps. It is one run, and equal loads differed by up to half.

| links | axes | calls |
|---|---|---|
| unthrottled ([plot](plots/sweep-fast-links.svg)) | binades, cells, repeats, share, components | all that apply |
| 1,000 Mbit/s ([plot](plots/sweep-writes.svg)) | writes | all six |
| 1,000 Mbit/s | cells, binades, repeats | scatter and pattern |

The ranks were not swept again: that needs a core for each. Nor does any axis have two things far from usual at once.

The first run had found these:

| axis | call | jump | now | by |
|---|---|---|---|---|
| writes, at 1,000 Mbit/s | scatter | 3.4e7 to 6.7e7: 0.77 to 2.9 bytes | 0.49 to 0.25 | [held sums](long-inputs.md) |
| the same | gather | 0.17 to 1.2 bytes | 0.42 to 0.23, of values with more bits | [held values](long-inputs.md#gathers-patterns-and-wide-sums) |
| cells, share | read | from 12% written to 6%: 340 to 1,100 ns | 230 to 350 | [packed blocks](packed-blocks.md#what-it-costs) |
| cells | scatter | 3e9 to 6e9: 425 to 880 ns | 302 to 280 | [thin below 32 writes](hashed-keys.md#sorted-runs-of-keys) |
| cells | read | 3,150 ns at 1.3e10 | 665 | it did not come again |
| binades | all four scatters | 16 to 32: 44 to 63 ns become 106 to 129 | 53 to 78 become 87 to 110 | see below |
| share | scatter | 0.2% to 0.4%: 5.5 to 14 bytes | 7.0 to 6.8, unthrottled | it did not come again |

## Sums that outgrow two limbs

A source combined a tile of four writes a cell, as it does narrow ones. But it listed and sorted such terms, and split each sum into two or three words, which saved little: 22% of the profile was the draining, and 12% the list.
Nanoseconds for each of 1e6 writes a rank, on fast links, in one job each:

| writes a cell; binades | 4; 16 | 4; 32 | 4; 64 | 4; 512 | 8; 32 | 32; 32 | 32; 512 |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 74 | 154, 175 | 182, 220 | 324 | 139 | 106 | 172 |
| a table that is told of repeats skips the list | 75 | 152 | 143 | | | | |
| **and a tile needs three writes for each word of its sums** | 64 | 88 | 79 | 90 | 105 | 72 | 130 |

The first alone was expected to halve it, and gained nothing at 32 binades. A scale that fits 32 binades exactly would only move the step, and was not built.

## Steps that are left

None of these doubles a cost from one point of the sweep to the next.

| where | ns a value | profile and limit | designs |
|---|---|---|---|
| A merger has an entry for one slot in eight, just above `SLOTS_A_LISTED_ENTRY` | 123, **199**, 153 over 2.5e7, 5e7 and 1e8 cells | Flat. Additions take 7% there and 4% on either side: each meets a cold line of a table, where a list is added to one that stays in the cache. The limit is the list's cost. | Longer lists need more than the two bytes a slot that the budget has for them. Not tried. |
| A source has 32 to 64 writes for each tile, at 1.6e9 cells | 253, **362**, 302; a pattern 299, **453**, 316 | Flat, with nothing above 11%: a span and a record for each tile. The limit is the 260 of thin buckets. | Thin up to 64 writes would double those writes' bytes on fast links. Not tried. |
| A `read` of a block that is 6% full, then 3% | 254, **404**, 387 | Not profiled. | |

**One cliff lies on no axis.** Values under about 2^-970 have subnormal parts, which the processor adds slowly: 169 ns at 2^-1000, 71 at 2^-980 and 53 at 2^-960. The kernel that splits terms then takes 30% of the profile.
The limit is the 55 ns of other values. Scaling such terms up first would cost every term a multiplication, or need a second kernel, and neither was tried.

## What it got wrong at first

- On unthrottled links bytes jumped by up to six times where hosts stop merging, which they do on purpose. Now bytes are judged only on throttled links.
- Doubling the ranks on the same three cores took 2.0 to 3.2 times as long. The floor now counts the ranks on a core. That axis needs a core for each rank to say much.
- The gathered values had only 20 random bits, so they were coded to under their floor. Now they have 52. The gather's bytes above are from before that.
- The values of every scatter began at 2^-1000, so all narrow ones paid for subnormal parts. That could hide a jump of twice. Now they are centred on 1.
