# The model check and new seeds, after the rules for worlds and stores

**Result.** No wrong answer and no lost commit. Two seeds missed a promised time, and both causes have since been found.

| check | code | result |
|---|---|---|
| `cargo xtask model` | 0c49378a; the control protocol has not changed since | 104 of 104 cases |
| 10,000 new seeds of each of the nine fault mixes: 6,000 plain from 7000000, 2,000 with `--gathers` from 7100000, and 2,000 with `--patterns --grids` from 7200000 | 7666e849, before the new checksum of a pass | 89,998 of 90,000 |
| 3,000 seeds of *disaster* with `--moves`, from 7300000 | the same | all |

## The two that failed

- `cargo xtask sim --replay 7004858 --fault-mix=crash-in-recovery`. A restarted rank hangs at the end of its join. It is named as *restarted* in time, and as *unreachable* late. That was [the known bug](bug-joiner-that-hangs.md), which has since been fixed.
- `cargo xtask sim --replay 7200761 --fault-mix=single --patterns --grids`. After a disk is mended, no round commits within 5 s. The job does not hang: a large round sends to one rank all the while, at about 600 kB/s,
  through sockets of 1 KiB with a latency of 2 ms. Its fragments follow each other within 5 ms, so no sender rests. The time allowed for that round was [that of an empty one](tests-that-fail-now-and-then.md#seed-7200761).

## Again, with the new data path, checkpoints and spares

At 5ac292a4 the model check passed 113 of 113 cases, and six jobs of the outside check had no violation. Just before the check of a new connection's window, 4,600 new seeds passed:
450 of each of ten fault mixes from 8001000 on, in thirds with more operations on demand, with checkpoints, unstored rounds and gathers, and with patterns and grids; and 50 each with many hosts and beyond the budget.
Calls now draw their own inputs, so the two seeds above deal other jobs, and replay only at 7666e849.

## Size

The rules were to take about 2,000 lines out. The library's sources grew instead, from 52,400 lines to 53,500: restoring, the old formats, the launchers and the takeover came in as the guesses went.
