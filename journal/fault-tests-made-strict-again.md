# Fault tests that were made strict again

A reading of the history found these to have been loosened. None of them had hidden a bug in the library, as far as the new runs show.

| what had been lost | now |
|---|---|
| Since the flatter tree, no fault test had three levels of hosts. | `deep_tree.rs` kills, pauses and cuts each level among 274 hosts, within the promised times. By hand, 26 seeds of five fault mixes passed at that size too. |
| That tree also let a parent have 4 more frames for each child beyond 8. | Unchanged. It is a count and no fault test, and each child must be sent those frames. |
| `KEPT_PACE` had no test. | The channel's `tests/pace.rs`. Both tests fail with that constant at 0. |
| `a_successor_that_is_vouched_for_needs_no_room` went with its setting. | It can't come back. `takeovers.rs` has the case that needs no room, and an expected failure for the one that does. |
| In the chaos test an old disk was never also a copy. | Every other old disk is copied to a new folder, in scenes too. |
| In the chaos test any sync of over 50 ms lengthened the time limits. | Only in the jobs from seed 5000000, and not if the rank's own writes explain it, at 4 MB/s. No other scene cuts the power, so the disks of those pass no sync on to the machine, and have the old limits. |
| One such sync excused any delay in opening a store. | The machine's stalls must account for all of the delay. A doctored record checks that. |
| The chaos test took any stop for missing stores, whomever it named. | It must name every emptied disk of a single fault, and no spared one (`checker/declarations.py`). |
| A restarted rank could be told *forgotten* or *expired* of any round. | Only after 24 runs of failures, as the documents say. |
| *Unavailable* was excused wherever faults overlapped. | They must strike the reader or both holders, and so must cuts and partitions. Any fault but a restart counts only until 5 s after its end. A visit to another host counts only until the rank is home. Four doctored records check that. |
| A restart that another fault outlasted had 20 s and two timeouts, where 5 s are promised. | It has 5 s from the end of that fault, and 5 more after a cut or a partition. Two doctored records check that. |
| The test of a crash in a second world had one rank, since several may no longer use a name twice. | Another has three ranks, and a name for the second world. |
| A script's restart of its rank was tested only with `COSCATTER_WORLD`. | Also with only `COSCATTER_JOB`. The old cases, whose ranks choose different stores, wait out their join: those now count as different worlds. |

A process that oversleeps still lengthens the limits, and so does a light sync that a busy machine holds up in a job that cuts the power. Without that, the test would fail by chance.

## The judges of spinning, stuck and late jobs

Only checkpoints under a budget that no user can set had needed more. All other jobs have the bounds of 0.2 again (`Scenario::has_tiny_records`), and 4,816 seeds passed with those.
For the jobs that keep the allowances, both judges were given the same planted bugs:

| planted | jobs | the old judges fail | the new ones |
|---|--:|--:|--:|
| a livelock | 8 | 8 | 8 |
| a busy wait | 12 | 5 | the same 5 |
| a recovery after 5.1 s | 60 | 54 | 53 of those |

The one that is missed is seed 5 of `--checkpoints --fault-mix single`, where the allowance for the checkpoint covers the 0.1 s.
`a_livelock_is_caught_after_checkpoints_have_committed` and `a_recovery_that_is_100_ms_late_is_caught_among_checkpoints_too` keep two of these.

## A return beside a paused absorber

`a_return_waits_for_a_paused_absorber_that_has_the_last_other_copies` shows the wait again, for 30 simulated seconds. With a grant that asks no holder it fails, as `a_return_that_asks_no_holder_is_caught` checks.

## Four scenes of speed

[Their old bounds](tests-that-hang-on-chance.md#all-scenes-dealt-afresh) fail in some share of all jobs, so any change of timing can turn them red. Only work on speed would end that, and none was done.
**They are still looser than in 0.2.** But each now fails again if every job gets worse.

| scene | jobs that miss the old bound | added |
|---|--:|---|
| links that must not idle | 1 of 4 | One of six jobs must keep the old bound, by the old measure. |
| the first step among distant hosts | 0 of 32, at a mean of 3.2 | The mean must be under 3.4. |
| equal links beside a slow one | 28 of 75 | A quarter must be under the old 1.25. |
| the weight of a link that has recovered | 8 of 16 | One of twelve jobs must keep the old bound. |
