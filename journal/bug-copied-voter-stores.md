# Bug: a hung host whose stores were copied committed a round that the job had failed

**Found by** a tester of the operator's tools, after the review had suspected it.

**How it showed.** The host of two of three voters hung. Its ranks were started on copies of their stores, and the third heard the open round fail. The host woke, and its callers got that round as a commit.

**Cause.** A voter counted as sealed if a process had its store's id, since that would hold the lock. A copy has the id, and a lock of its own.

**Fix.** The saved state records which lock its writer held: the machine's name, and the folder's inode and birth time. If these differ, the store is a copy until it stores another epoch.
A copy's log is still evidence. But if copies and lost stores together are most of the voters, and every survivor has voted for a round that is undecided, all stop as *unfenced*.
No outcome can be given there: the old voters may commit that round, or fail it.

That left the case with no survivor, which is [below](#a-whole-job-on-copies).

**Cost.** Most voters that restart at once on other machines, as on a shared file system, now stop the job if a round was open and voted for. A restart of all ranks on the same folders resumes it. About 20 bytes in the saved state.

**Tests.** In `crates/coscatter-sim/src/scale/scenes/copies.rs`: `voters_on_copied_stores_fail_no_round_that_their_hung_predecessors_can_commit`, which failed with the fix switched off.
`a_copy_of_a_store_has_its_id_and_another_lock` tests the store.

## A `close` got past it, found by a tester of that fix

A close is no yes, and the rule of [bug 12](bug-12-closed-job-revived.md) counted lost stores but not copies. So a survivor heard its close fail, and the old voters woke and decided it.
That rule now counts copies too, and the survivor stops as *may have closed*. It costs what the rule above does: all ranks must be started again.
`voters_on_copied_stores_fail_no_close_that_their_hung_predecessors_can_decide`, in `closes.rs`, failed without it.

## A whole job on copies

**How it showed.** With no survivor the job went on, and failed the open round. Old voters that only hung then committed it.

**Cause.** No choice of outcome is safe there. The old processes may commit that round or fail it, and if all ranks hang they may commit any number more. So the job must not begin until they are known to be dead.

**Fix.** Each process saves where it can be found: its machine's boot, its pid namespace, its pid, and its folder with the path and its descriptor of it (`store/writer.rs`). The next one on that state finds:

| the last writer | its fence |
|---|---|
| had this very folder under this kernel; or is not in `/proc`, or has closed that descriptor | holds |
| had a folder of this inode and birth time on another machine | is trusted at a start of all ranks, as before |
| still has the original open, or any process has its lock; or had another folder on another machine, before a reboot, or in another container | is open |

If lost voters and those with open fences are a majority, all stop as *unfenced* with no store changed, unless a survivor has not voted, or most voters' logs end with a close.
`COSCATTER_FENCED=yes` is the user's word for what the job can't see. Survivors on the same machine now go on where the old processes are seen to be dead, and had to stop before. The outside check had met that with one moved store beside two empty ones.
A state that was saved before this fix names no writer, and is taken as it was then.

**Cost.** A copy of a job that crashed or still runs needs the setting, if it is started on another machine, after a reboot, in another container, or beside the running original. Under 70 bytes and the path in each save, and a few reads of `/proc` in a join. Speed was not measured.

**Tests.** In `copies.rs`: `a_whole_job_that_restarts_on_copies_of_live_stores_fails_no_round_that_the_old_voters_commit`, which was the expected failure, and two that guard against refusing too much.
With real processes: `a_job_starts_on_copies_of_its_stores_only_once_the_old_processes_are_dead_or_vouched_for`. `the_writer_of_a_copy_is_gone_only_if_this_machine_can_know_it` has the table.
The first test of this page now vouches at its last restart, as the error says to.

**A tester of that fix** found a live process taken for dead, once its first thread had ended. Each thread is now asked (`a_writer_whose_first_thread_has_ended_is_alive`).
A copy from before the job's last restart named a dead writer, so the original's lock is now tried too (`a_copy_is_not_fenced_while_a_successor_of_its_writer_has_the_original`).
And another machine of the same name passed for a reboot, so a reboot no longer counts as proof for a copy.

## Survivors wait, found by the outside check

One store that was moved to another machine, beside two empty ones of five, stopped every rank, though the log tolerates two lost disks. The job cannot go on there unasked: the three old processes could be
hung, with every vote, and the new ones would see nothing else. But only the ranks on copies need stop. Survivors now wait, and go on once those are started with the setting. The check's script wants a commit with no setting, and so still fails.
`survivors_wait_while_voters_on_copies_are_refused_and_go_on_once_those_are_vouched_for` tests it. The first test of this page now expects the stop of the newcomer, and none of the survivor.

## A copy by `cp -al`, found by a tester of the check of the lock

A crashed job's copy was refused as *unfenced*: each rank found its own lock through the hard link. That lock no longer counts. Test: `a_copy_by_hard_links_does_not_take_its_own_lock_for_that_of_its_writer`.
A moved job is still refused, until the setting vouches for it, while another job runs in its old folders. The store's id would not tell: a rank of the same job on an emptied store has a new one too.

## What no fix can lift

Take a job whose open round has every vote, and three runs from there.

1. All machines lose power. The job is started again on the same volumes, on the same machines or on others.
2. All machines hang, for any time, and wake.
3. All machines hang. Their volumes are cloned block by block, and the job is started on the clones, on machines like those of run 1. No message passes between old and new. Then the old ones wake.

In run 1 the job must resume unasked (promise 13, and restart.md), and must fail the round, since no log has its commit. In run 2 the round must be able to commit, or the job to commit a later one (a pause).
In run 3 the new processes read the very bytes and get the very messages of run 1, and the old ones those of run 2. So each side does what it does there, and both use the same round numbers.
A lease would not help: to the old side it is a pause that outlasts the lease, after which the job must still go on.

`known_issue_a_job_that_restarts_on_snapshots_of_whole_volumes_does_not_fence_its_hung_processes`, in `copies.rs`, shows run 3.

**A backup from before a close or a restart** has the bytes of a job that has ended and been moved. The job sees that it is on a copy, and could ask for `COSCATTER_FENCED`. But it would then refuse every closed job
that is moved, which restart.md promises to resume, so one promise or the other must give. A setting that every move needs would be set for good, and guard nothing.

**`COSCATTER_FENCED` itself** is the other side of the same coin. On plain copies the job can tell run 3 from run 1, but not from a crashed job that was moved, so it refuses both:
`known_issue_a_job_that_has_crashed_does_not_resume_unasked_on_copies_on_other_machines`. If the user's word is false, run 3 follows.

## A close that counted twice

**Found by** reading. The check that most voters have saved a close counted ranks, whatever stores they had. With two ranks on copies of one store, a close in that one log passed for decided, and the job began unfenced.
It now counts the voters' stores, in that epoch. `a_close_in_one_log_does_not_count_twice_if_two_ranks_start_on_copies_of_it` failed without that.
