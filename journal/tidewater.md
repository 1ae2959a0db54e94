# Tidewater's checkpoint is its result

Its particles have since come to depend on the gathered depth, so it now takes [checkpoints](checkpoints.md), which name the rounds described here.

**Problem.** The example must resume after any crash, end with the same bits, and stay short enough to copy.

**Fields.** Each round takes the field's last result in among its writes, so the newest committed round is the whole
field. There is no checkpoint file, and nothing to keep in step with the log. The price is one more write a cell,
by its owner. It also makes the digest depend on every step, so a lost or doubled step shows.

The first design, dropped on paper, redid a whole step after a failure. A step is four rounds, and repeated failures
of the later ones would push the last whole step out of the kept rounds, however many are kept. Now each field knows
its own step from its tag, and skips one that has committed. So the last rounds are always one of each field.
Without that skip, `cargo test -p tidewater killed` failed 6 runs of 6. At first it passed: it killed ranks only
between steps, where no step is half done.

**Particles** are a function of their number and the step, and are recomputed. That costs all steps so far at each
retry, which a real code with coupled particles would replace with a checkpoint.

## A gather that needs no checkpoint

**Decision.** Each particle rides a wave of its own height. The depth field keeps the deepest, a gather brings that back to the particles, and they flag land as flooded by it.

| the gathered depth decides | after a restart |
|---|---|
| how particles move | They would depend on every earlier step's field, of which only the last is kept. They would need a checkpoint. |
| **what they deposit next** | The depth of this step is the last that committed until the flags have too, so the gather is simply made again. |

The writes are made on demand, with the field so far as one more item after the particles. That ended the overlap of rounds with computing, of which the sections below still speak:
`scatter_from` needs the caller's thread. The grid is `Layout::even_grid`, which a restarted rank makes alone. The program went from 598 lines to 592, with the gather added.

## Its skew comes from an estuary

**Decision.** Coarse silt sinks into a current along the bed, which runs into the river's channel and up it until the river's outflow
stops it. Real estuaries trap silt so. No particle is placed: all start evenly at sea, and a particle's weight says how much of the time it is at the bed.

The aim was 30% of a step's writes on under 0.1% of the cells, at a few owners. With wind and shore alone, that came only in the last steps, and all along the coast.
A throwaway count, at a width of 640 with 320,000 particles, gives the share of the fullest 0.1% and how many of 64 owners have nine tenths of that:

| after this much of the storm | 1/2 | 2/3 | 3/4 | 5/6 | 11/12 | all |
|---|--:|--:|--:|--:|--:|--:|
| wind and shore | 13%, 8 | 17%, 11 | 22%, 12 | 27%, 11 | 34%, 13 | 46%, 12 |
| **with the current along the bed** | 25%, 3 | 33%, 2 | 34%, 4 | 34%, 4 | 34%, 3 | 39%, 5 |

The program counts the last step's writes exactly, with one more scatter, and prints the skew. A count in every step would add a fifth round to what is timed.
It times the last quarter of the steps, on rank 0. The *scatter* is the sum of a step's four rounds, which run while the particles move.

A field's old values are now taken from `touched`, so cells that no particle has reached cost nothing.

| on one overloaded machine, stores in memory | skew | a whole step, adaptive | direct |
|---|--:|--:|--:|
| the demo: 32 hosts of one rank | 41.2%, 3 owners | 0.12 s | |
| 32 hosts of 2 at 250 Mbit/s, `--width 3200 --particles 8000000 --steps 24` | 36.9%, 5 owners | 1.38 s, and again 0.46 s | 0.54 s |
| 32 hosts of 2 at 50 Mbit/s, `--width 1600 --particles 2000000 --steps 24` | 36.9%, 6 owners | 0.35 s | 0.70 s |

These are rehearsals, and no measure of the gain: single steps under one policy varied by a factor of up to six with the machine's other load.

## A bug that it found in the library

When the first of four open rounds fails, Tidewater drops the other three and begins four again. Dropped rounds counted
as open until the engine had answered them, so a quick retry was refused for having too many: in 8 of 80 runs of
`cargo test -p tidewater a_bare`, where resuming takes no time. Those dropped behind a failure now don't count
(`desk/tickets.rs`, with a test that fails without the fix). After that, 0 of 160 runs failed.

## How many hosts the demo needs

This section and the next are from before the estuary. The demo ran on 6 pretend hosts, and its page then said that the plan had gained 1%. A hot cell reaches its owner once from each host, so
few hosts make no hot link. The page's figure for the worst link without the plan, over that with it, and the run's processor time:

| `coscatter run` | `-n 12 --hosts 6` | `-n 16 --hosts 16` | **`-n 32 --hosts 32`** | `-n 48 --hosts 48` |
|---|---|---|---|---|
| without the plan, estimated | 1.01 | 1.23 | 1.45 | 1.49 |
| processor seconds | not taken | 35 | 46 | 60 |

At 32 hosts a run with `COSCATTER_POLICY=direct` gave 1.37: 299 kB against 218. The plan still leaves that link at about 1.45 times
the mean. We did not look into why.

## Measured

On a machine that others kept busy, so the times are rough.

| what | result |
|---|---|
| the first demo: 8 ranks, 4 hosts, 60 steps | 6 s on 32 cores; 14 s under `taskset -c 6,7`; the same digest |
| 40 jobs of 6 ranks under `coscatter run --max-restarts 50`, a random rank killed every 0 to 0.4 s (a throwaway script) | 315 kills; every digest that of one process alone |
| particles on the fullest 0.1% of cells (a throwaway count) | 2% in step 10, 17% in step 40, 46% in step 60 |
