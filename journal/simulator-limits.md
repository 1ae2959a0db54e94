# The simulator's limits on spinning and on recovery

**Decision.** A job is *spinning* when its steps get 10 million ahead of its progress, where a commit makes up for two past steps for each
of its values. A job with a legal budget must commit within 5 s of a fault's end, as before. One with a smaller budget also gets the time that the same rounds take in a job without faults.

| limit on steps | a livelock | ranks that busy-wait while rounds commit | a long, sound job |
|---|---|---|---|
| 20 million in all (before) | caught | caught | **failed**: 5 of 900,864 seeds |
| 20 million since the last commit | caught | **missed** | passes |
| **10 million that commits have not made up for** | caught twice as soon | caught | passes |

| time for promise 9 | legal budgets | 128 KiB |
|---|---|---|
| 5 s (before) | the promise | **failed** on slow rounds: 6 seeds |
| plus the scenario's estimate of its slowest round | looser | up to 20 s more, whatever the round |
| plus the round's time by its own statistics | looser | excuses a stall within the exchange |
| **plus its time in a second job, under an illegal budget only** | unchanged | what the round needs, and no more |

Both limits on steps add 2,000 for each pair of ranks.

## Spinning

Jobs with many buckets have since got [a rule of their own](bug-fault-tests-that-were-wrong.md).

The five jobs had 10 to 12 ranks on one host, a budget of 128 KiB, and callers that hardly think. Run to their end, they committed 200 to 430 rounds in 11 to 36 million
steps: 0.6 to 0.8 steps a value, and never over 274,000 between two commits. They were long, not stuck.

Our first thought was to count from the last commit. But the old limit also caught a rank that never sleeps, and such a job commits all the while. So a commit
takes off only what its size accounts for. The count never goes below zero, so nothing is saved up for a later livelock. With two steps a value it peaked at 268,000 in those five jobs,
at 461,000 in three with many buckets, and at 3.0 million in 1,500 ordinary seeds and 400 of aftershock. A job must commit 5 million values before it can have more steps than it had.

`Bug::Livelock` and `Bug::BusyWait` are caught at seeds 0 and 1, the second after 55 commits.

## Checkpoints earn no steps

This has [since been fixed](bug-checkpoints-called-spinning.md). Seed 191 of `--fault-mix spares --checkpoints` is stopped as *spinning* at 55 s. The judge counts the values of scatters and gathers, and nothing of a checkpoint.
That job has 18 ranks with 128 KiB each, so its checkpoints of 2 MB go to their copies in frames of 524 bytes. A build that printed the steps between outcomes gave, up to the limit:

| rounds | how many | steps | steps that they could earn |
|---|---|---|---|
| committed checkpoints, 430 MB in all | 203 | 9.87 million | 0 |
| all others | 198 | 0.87 million | 91,000 |

A checkpoint takes about 4,800 steps, and one more for each 48 bytes (correlation 0.95). No two outcomes are more than 77,000 steps apart. When that build ran past the limit,
the job closed at 61 s after 429 commits, and met every other check. So it is long, not stuck. Our first guess, the 21,000 restored records, was wrong: the trace has 33,000 loads against 850,000 flushes.

The likely repair is for `expect_checkpoint` to add to `committed_values`, about one for each 64 bytes. One for each 8 would earn twelve times what a checkpoint takes, and could hide a busy wait.
Neither was tried. It changes a fault test's limit, so it needs `Bug::BusyWait` planted among checkpoints, and a check by somebody else.

## Promise 9

In the six jobs the fault was soon over: a restarted rank had joined within 0.2 s, for one. The rounds that followed were simply slow: up to 20,000 to 40,000 writes a rank,
under 4 KiB of credit and a latency of 2 ms. No user can set that budget, which is a 64th of the least.

The outside check allows a round its bytes at the link's rate. Here credit sets the pace, and a formula for that would have to follow every change to the exchange. So the time
is measured, and only when the 5 s have run out: a second job, with the same hardware and no faults, runs an empty round and then one of the same shape and counts of writes.
Only that one is timed, or [a slow start would excuse a slow restart](changed-tests.md#a-third-review-the-simulators-limits-and-five-other-tests).
A bug that slows every round would stretch that allowance too, which is one reason why legal budgets get none.

`Bug::LateRecovery` keeps a process out of rounds for 5.1 s after its start. Of the first 300 seeds of `--weather single`, the old check caught it in 239, and the new one in the same 239.
A first version timed the largest input that the round could have drawn, and missed one that the old check caught.
