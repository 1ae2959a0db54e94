# Fault tests that were made strict again

A reading of the history found these to have been loosened. None of them had hidden a bug in the library, as far as the new runs show.

| what had been lost | now |
|---|---|
| Since the flatter tree, no fault test had three levels of hosts. | `deep_tree.rs` kills, pauses and cuts each level among 274 hosts, within the promised times. By hand, 26 seeds of five fault mixes passed at that size too. |
| That tree also let a parent have 4 more frames for each child beyond 8. | Unchanged. It is a count and no fault test, and each child must be sent those frames. |
| `KEPT_PACE` had no test. | The channel's `tests/pace.rs`. Both tests fail with that constant at 0. |
| `a_successor_that_is_vouched_for_needs_no_room` went with its setting. | It can't come back. `takeovers.rs` has the case that needs no room, and an expected failure for the one that does. |
| In the chaos test an old disk was never also a copy. | Among random faults, every other old disk is copied to a new folder. |
| In the chaos test any sync of over 50 ms lengthened the time limits. | Not if the rank's own writes explain it, at 4 MB/s. |
| One such sync excused any delay in opening a store. | The machine's stalls must account for all of the delay. A doctored record checks that. |
| The chaos test took any stop for missing stores, whomever it named. | It must name every emptied disk of a single fault, and no spared one (`checker/declarations.py`). |
| A restarted rank could be told *forgotten* or *expired* of any round. | Only after 24 runs of failures, as the documents say. |
| *Unavailable* was excused wherever faults overlapped. | They must strike the reader or both holders. Cuts, partitions and visits to other hosts still excuse it. |
| The test of a crash in a second world had one rank, since several may no longer use a name twice. | Another has three ranks, and a name for the second world. |
| A script's restart of its rank was tested only with `COSCATTER_WORLD`. | Also with only `COSCATTER_JOB`. The old cases, whose ranks choose different stores, wait out their join: those now count as different worlds. |

A light sync that a busy machine holds up still lengthens the limits, as a process that oversleeps does. Without that, the test would fail by chance.
