# Tidewater's checkpoint is its result

**Problem.** The example must resume after any crash, end with the same bits, and stay short enough to copy.

**Fields.** Each round takes the field's last result in among its writes, so the newest committed round is the whole
field. There is no checkpoint file, and nothing to keep in step with the log. The price is one more write a cell,
by its owner. It also makes the digest depend on every step, so a lost or doubled step shows.

The first design, dropped on paper, redid a whole step after a failure. A step is four rounds, and repeated failures
of the later ones would push the last whole step out of the kept rounds, however many are kept. Now each field knows
its own step from its tag, and skips one that has committed. So the last four rounds are always the four fields.
Without that skip, `cargo test -p tidewater killed` failed 6 runs of 6. At first it passed: it killed ranks only
between steps, where no step is half done.

**Particles** are a function of their number and the step, and are recomputed. That costs all steps so far at each
retry, which a real code with coupled particles would replace with a checkpoint.

## A bug that it found in the library

When the first of four open rounds fails, Tidewater drops the other three and begins four again. Dropped rounds counted
as open until the engine had answered them, so a quick retry was refused for having too many: in 8 of 80 runs of
`cargo test -p tidewater a_bare`, where resuming takes no time. Those dropped behind a failure now don't count
(`desk/tickets.rs`, with a test that fails without the fix). After that, 0 of 160 runs failed.

## How many hosts the demo needs

It ran on 6 pretend hosts, and its page then said that the plan had gained 1%. A hot cell reaches its owner once from each host, so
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
