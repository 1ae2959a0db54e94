# The check of changed tests, after resizing, halos, the scan and the new throttle

Eight checks had become weaker. Four are strict again, and four stay weaker. A model that wrote none of the changes read each one, from 05a7d7c5 on.
Rows marked * were in no author's list.

| change | verdict |
|---|---|
| a death behind 44 senders: 17 times of the kill became 3, picked after drafts had been late | **Weaker. Restored:** all 17 pass. |
| five tests in `resuming.rs` and one in `formats.rs` resume, where they were refused | Each reads the committed values or outcome. But none was left for a whole restart that can't annex: with `may_lack_blocks` always false, all of `resuming.rs` and `resizes.rs` passed. **Restored** by a new test, which then fails. |
| chaos: a slow sync lengthened a short pause, and so excused a refusal* | **Weaker. Restored.** |
| `counts.rs` allowed any number of empty frames along the relays' square | **Weaker. Restored** by its author, with the square's removal. |
| chaos: time limits grow by the time that real syncs took beyond 50 ms | **Weaker on a busy machine.** Any rank's disk counts, also for news of a death, and so would syncs that the library itself made slow. Injected delays don't count. The old check failed by chance, so it stays. |
| chaos, J: a join may name a rank that had a slow sync and no pool yet | **Weaker,** narrowly: a sync of 51 ms excuses any delay in opening a store. It stays for the same reason. |
| the pacer's test is deleted with the pacer | **Weaker:** its successor, `KEPT_PACE`, has no test of its own. |
| a gather's host asks once for a cell: only on a slow link | **Weaker, on purpose.** The values are checked as before. `docs/porting.md` still promised it for all links, and is mended. |
| the simulator's `time_undisturbed` has no patterns | Right: it had timed an empty round. Jobs with patterns now get the allowance of those without. |
| the simulator's judge allows *out of memory* in an accumulation of wide sums | No old job is judged differently. It allows more than the documents, since it does not ask whether the input exceeds the budget. |
| the simulator's judge, notices, disks and restores, for relaunches | the same for a job of one size |
| the model of resizing calls the library's `adopt` | stricter |
| `the_least_change_after_the_first_pass..` turns at the first closed sweep | As strict. The new refusal of changed floats had no test: with its limit lifted, all of `passes.rs` passed. One is added. |
| `lagging.rs` holds the plan back; `on_demand.rs` expects one reading more than for arrays | as strict: the same bounds, and still an equality |
| half of the scatter harness's seeds send counts straight | the same assertions, with fewer seeds for the tree |
| the channel's cut message and `any_frame`; new signatures in the tests of the sorter*, tiles*, grid*, voters*, refiner, output, rounding and encoding | as strict |
| the valve keeps `fdatasync`; the fixture of format 6 has a checkpoint | stricter |
| the hung disk of `status`, the MPICH keys, deposit's recipes, the harness's report of ended ranks | the same assertions |
| new tests that changed after failing: `--grace=1h` for drains; narrower terms in `accumulate.py`; the doubt of a halo | The first is right. The second gave way to a limit of the product, and the third can pass without resuming a commit. |
| the new resize under mpirun takes 20 steps, not 40* | the same launches, kills and checks |

## Promises

Promise 19 has one more refusal: floats that the caller changes to other sizes in mid-round. Promise 26 lets `open` take other layouts after a resize. No other old promise is weaker.

An accumulation may fail as *out of memory*, where a scatter of the same writes commits. Exact sums of any width can't fit the bound unless they are read again or spilled to a disk, and promise 32 says so.
But the caller's parts are then gone, so "any number of parts within the bound" holds only for narrow sums.

## What the code showed

| tried | result |
|---|---|
| accumulations of two sizes of term, 1.5 million cells a rank | Under 16 MiB some failed with terms only 2^10 apart. The documented room left out two combining tables, and the error advised a lower budget. Both texts are mended. Under 100 MiB, 2^14 and 2^26 passed. |
| a drain whose spare starts one rank and fails with the other | The job halts until two more spares come. Nothing is lost. It is a known issue. |
| a drain that is killed while ranks move | 14 steps were repeated. It is a known issue. |
| a spare that fails wholly; two drains at once; three in a row with `--absorb` | right |
| 77 starts in a row on 1 to 6 ranks, with up to 2^61 cells, and stores that sat out 68 of them | right |
| sampled exponents: rare terms among zeros or infinities, subnormals, the greatest doubles, ranks 2^300 apart | All committed, and the two ranks looked at grew by at most 14 of 33 MiB. The sums of subnormals and of the greatest doubles were compared, and right. |
| 546 random jobs on the schedule | No jam. Without its last fix 3 of 67 jammed, and that had no test. The first 20 are one now. |
| 4,511 random long gathers and 1,933 scatters, with thin buckets and inputs that are read once | right, after the fix below |

The reading missed a wrong answer, which the outside check found. A gather's passes cut their batches differently, so with about a quarter of own cells some outputs stayed unwritten.
It also missed a job that began anew beside its stores of another size. Both are fixed, each with a test.
