# A stale call for heirs took back a rank that the job had released

**Decision.** Once a member answers a newcomer's question for its seat, that newcomer wants no heirs, and calls the roll again before it wants any.
And a launcher whose process has just been shut out obeys a call only after a second without a word from a running job.

| option | verdict |
|---|---|
| A longer second thought before a launcher takes a rank back | A wrong guess. The launcher never heard that a succession had failed. It heard that its store was wanted, and obeyed at once. |
| Want no heir while the question is open, and for 3 s after the release | On paper. It ends by a timer, and a loaded job needs longer. |
| Have a launcher ignore ranks that have not joined while its job runs | On paper. At its first offer it cannot know that the job runs. |
| **A member's answer voids what the last roll call wanted** | Chosen. If that job then ends, the new roll call wants its stores again. By itself it was not enough. |
| Rank 0 calls the roll again for each heir that it has not heard before | On paper. It needs no timer, but delays every heir of every resume. |
| **The launcher of a member that was shut out gives its job a second to answer** | Added. A start that has ousted a member, and then needs its store, waits a second longer. |

**Found by** `test_seed_hosts_that_come_back_together_take_their_ranks_back_in_turn[empty]`, in 3 of 48 runs under load.

**Cause.** Three emptied seed hosts reach only each other, so they start without leases. If they meet before the job's next greeting, which comes four times a second, their roll call finds no history and wants the stores of all ranks.
Then they hear of the job, [ask for their seats](seats.md), and are given them in turn, as they should be. But the list of wanted stores stayed.
The launcher of a released rank makes its first offer to the seeds too. The new rank 0 told it that its store was wanted, so it started the rank again, which shut out the newcomer. No data was lost, but the hosts stayed split.

**Tests.** `no_launcher_is_called_to_take_back_a_rank_that_the_running_job_has_released` failed in the simulator every time.
`test_empty_seed_hosts_that_meet_before_they_hear_of_the_job_take_all_their_ranks_back` pauses the job until the newcomers have met.

**The first fix left a gap.** That test still failed in a loaded run of all tests, and in 2 of 72 runs with stalls of up to 0.4 s injected. Two ranks were released, and taken back at once, before the old rank 0 was.
Only rank 0 keeps the list, and only its own predecessor's answer voided it. But each newcomer asks as soon as it hears of its member, and rank 0 may be the last, as when another rank of its host has the seed.
That order was read from the launchers' logs and the code, and not from a trace. With the launcher's second, 72 of 72 such runs passed.
`a_released_member_does_not_start_again_for_a_start_that_has_yet_to_hear_of_its_running_job` holds the launcher to it.

**Still open.** In one more of the first 72, three of five voters were shut out within about a second of waking, and the job stopped as *log lost*, with all stores whole.
Their launchers went on asking the other members, and so never heard the call. A second of silence [stands in for a release](seats.md), and the stalls may have added up to that. It was not traced.
