# Fault tests that were wrong, could not fail, or were missing

**Found by** the review and the full runs that opened this round. T5 and T6 were the system's fault: see [a needless new name](bug-needless-new-name.md) and [a join that names everybody](bug-join-names-everybody.md).

## T4: a call behind a failed round became a round (chaos seed 2119)

The client was wrong. Rank 3 had begun step 50 as round 115, and behind it made a blocking scatter, by a planned mistake. That gave *cancelled*, with round 115 and its fault. The client ignored this, and called step 51, which met
the others' step 50 as a *mismatch*. *Cancelled* gives the failure: the API says so of a dropped round, and restart.md said to begin both again. Were it otherwise, a caller that retries while it still holds the failed round's handle would be cancelled for ever.
A program that ignores *cancelled* can pair two steps, just as one that ignores *failed* can; tags turn that into a *mismatch*.

The client now takes the open rounds' outcomes after such a scatter, and gives it no deadline of its own, both as for the gather that it stands in for. The checker is unchanged. Promise 6 and the API's documentation now say what *cancelled* gives.
`a_cancelled_call_gives_the_failure_though_the_failed_round_has_not_been_waited_for` pins that, and passed before too.

## T3: "the job is spinning" with many buckets

The limit was wrong. At c5f75ab with the limit lifted, all three jobs closed and kept every promise, at most 50, 30 and 24 million steps ahead, where 13, 13 and 18 million are allowed. In the two whose steps were counted by kind, there were about 2.2 for each frame sent.
Under 128 KiB of budget, seed 2003's first round took 1.9 million frames for 0.6 million values, and a commit made up for two steps a value. The other two failed round after round, which made up for nothing.

With `--many-buckets` alone, an outcome now makes up for three steps for each frame, up to four frames for each write. So those jobs may take more steps than before, but only in sending frames, in rounds that end. All other jobs have the old rule.
With that rule at c5f75ab, the three seeds pass. `scale/spinning.rs` stages the failed round, and shows that a planted busy wait is still caught.

## T7: `rounds_of_several_passes_use_their_memory_again` timed out

The test was wrong: the harness waits 60 s for a round, and here one such wait covered 24. Each rank now reports each round, and each has that wait. The rounds and the counts of pages are as they were. With all eight ranks on one busy core, its two jobs took 88 s and passed; 65 s of that was work. The load of 250 was not staged, so a stall in those two runs is not ruled out.

## Tests that could not fail

| test | now | seen to fail with |
|---|---|---|
| `however_the_skew_moves_views_take_at_most_half_a_budget_for_each_neighbour` | also holds ranks that the skew spares to an eighth of a pool | readers that touch a whole pool |
| `a_rank_maps_half_a_budget_for_each_neighbour_however_often_they_restart` | new: the mappings of a real process, after four restarts | views that are never unmapped |
| `a_restarted_rank_makes_another_pattern_while_the_others_keep_theirs` | allows only *unreachable* of that rank, for a limited time, then one *restarted*, and then a commit | no bug was planted |
| `garbage_in_a_ranks_own_pool_stops_its_scatter_without_a_panic` | new, for d7d86f8 | that cure taken out |

## A planted bug that went uncaught

Since a rank saves each commit before its caller hears it, a disk that stalls at a random moment mostly keeps its rank from the next call. So the chaos job with the planted `vote-before-sync` found nothing, with the bug in place.
A scene from seed 18000000 takes that job's place: it holds a rank back, stalls its disk, and then lets it call a scatter. The planted bug and the check are unchanged. Four of four jobs caught it, three times each, and CI also runs the scene without the bug.

## Callers out of step

All callers used to retry together, which hid [bug 26](bug-26-lone-retry-waits.md). With `cargo xtask sim --out-of-step`, and in chaos jobs from seed 17000000, one caller retries alone while a fault lasts.
The others make no call, come back one by one, or sit in reads. Where the promised times hold, every call is held to them. The other seeds and jobs are as they were.
With bug 26 put back, 2 of 30 seeds of the weather *single* failed, and so did the chaos job that CI runs. With the fix, over 2,000 such seeds and five such jobs passed.

**The judge forgot who had called a `close` that failed.** It had excused *may have closed* in any job that closed at some time. Once that was narrowed to the very round, seed 3743 failed: a rank called `close`, was cut off,
and met only new processes on empty disks. It can't know that its round failed, and is right to stop. The judge had dropped that round's calls on seeing the failure. It now keeps them, and is still stricter than it was.
The seed failed at 1348523, and later changes have dealt it afresh. A tester found that the judge still catches two planted needless stops. The history has no scene of its own yet.
It then excused a rank that had heard its close fail, too, and no longer does. `a_stop_for_a_close_that_has_failed_is_caught_unless_that_rank_cannot_know` plants that stop in five places where it has no cause, and failed before.
