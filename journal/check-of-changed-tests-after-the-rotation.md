# The check of changed tests, after the job's id, the rotation and steps

Seven checks had become weaker. Three are strict again, and four stay weaker. A model that wrote none of the changes read each one, from 05218b91 to b4c1a407.
Rows marked * were in no author's list.

| change | verdict |
|---|---|
| `a_world_that_follows_a_closed_one_…` expects the launcher's folder to stay | **Weaker, and it hides a fault.** The folders `after-close-N` are gone, so nothing says that a store which outlived its close is stale. If one rank of three leaves its store and the next world crashes, the printed command repeats the closed world, which stops: "the outcome of round 2 cannot be known". Before, it began from nothing. No answer is wrong, and the open world still resumes. |
| `a_whole_job_keeps_its_seats_against_a_younger_history`, and the model's `YoungerHistory`* | **Weaker.** The permit keeps that history from beginning, which is tested. But if a copy of an unused permit lets it begin, the whole live job now stops as *forked*, and the empty one goes on. It used to be the other way round. A new test holds the job to naming its commit. |
| `a_job_that_has_resumed_keeps_its_seats_…` | **Weaker, on purpose.** Ranks with the id on empty stores now take the live job's seats, as they do of any other. The commit is checked on every rank, and so is one more round. |
| a host whose link has stalled, among many: only a stopped host was left, with no bound on what the others hold | **Weaker. Restored,** both. |
| `a_block_becomes_dense_without_one_long_move_…` had only full spans* | **Weaker. Restored** with spans that are half full. An eighth now stays packed. |
| `fresh_pages.rs` names the links' speed for its three large cases* | **Weaker.** The bounds are the same, but no large round is held to them under the default, where a verdict can turn. |
| the simulator's umpire accepts *nothing to resume* | **Weaker. Restored.** It did so once most voters' disks were lost, and now only if all are. |
| the chaos client records no deadline for an allreduce | Right: it had never given one. It draws fewer numbers now, so a seed with allreduces plays another story than before. |
| the large round of `bounds.rs` is three times as large; `pauses.rs` counts from the plan; the channel's verdict on its link | As strict. An empty round still fails the first, the second has the same limits, and the probe has nine tests in place of the third. |
| `CODE_BYTES` rose from 7 to 9 MiB | An honest correction: see below. |
| the three other tests of the pairwise schedule | The schedule and its window are gone. The test of jams has the same seeds and jobs, and what a receiver admits has a bound. |
| the flood; the share for credit; `counts.rs`; `lagging.rs` | As strict. The flood runs on both kinds of link, and keeps its upper bounds on each. An ask is allowed only where entries follow. |
| `known_issue_a_paused_member_…` | Stricter: it passes, as part of the test beside it. The simulator itself decides that those starts lack a permit, so only the model and the tests of real processes check the permit. |
| `machines_that_change_places_…`, and the tests of programs' names, arguments, variables, folders, counts of runs and `--replace` | Those guesses are gone. Where two cases were told apart, a script without names is now refused, and one with names is kept apart. |
| two cases of one name, of which a rank loses the first; snapshots beside hung originals | Still wrong. They moved from the known issues to the README's limits. The first has lost its test under a script, and keeps the one within a process. |
| a halo's `begin` no longer waits, so its `wait` is in doubt; the simulator judges a halo as a step | As strict: the same failure, and the same bits in each field. |
| 65,537 components for 1,025; the block that can't be loaded; when a block is dense | They follow the new limits. |
| the other chaos checks; open tables, receipts, reads and gathers | No limit, seed, timing or workload is eased. |
| `tests/README.md` | Each test that it names exists. One pattern had matched none since before 0.2, and is mended. |

One later change has had no second reader. `a_merger_that_gives_no_credit_…` stops a rank just after its report, and failed: the plan now waits for that rank's probe, so no sender runs out of credit.
It now runs with slow and with fast links, which need no probe. A new test runs the default, where the rank is named as *not answering*.

## The memory bound

`peak.c` ran on eight ranks, with release builds of 05218b91 and 2406dc6b. These are the KiB of the rank with the highest peak.

| budget | library | resident at `main` | peak | below the bound by |
|---|---|---|---|---|
| 8300 KiB | before | 19,936 | 33,688 | 1,903 |
| | after | 17,820 | 34,368 | 1,155 |
| 24 MiB | before | 19,936 | 43,828 | 8,039 |
| | after | 17,816 | 44,360 | 7,435 |

The test counts from 2,116 KiB lower, and the bound rose by 2,048. Counted in that way, 0.2 was about 200 KiB over its bound. The peak did rise, by 530 to 760 KiB over the four budgets, and the code by 600 KiB.
That came out of the margin, so the new bound hides none of it.
