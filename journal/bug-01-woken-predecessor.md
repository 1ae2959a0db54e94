# Bug 01: a commit vanished under a running caller, with no error

**Found by** the review that opened this round.

**How it showed.** Rank 1 of two hangs and is replaced, and a round commits. The replacement hangs, rank 0 returns on an empty disk, and the first process wakes and goes on with it.
When the replacement woke, one of the two histories was dropped by chance.

**Cause.** Evidence was merged in pairs, and the greater epoch won, by number and then by random id. Nothing recorded descent, and nothing compared commits.

**Fix.** One rule, which also covers bugs [51](bug-51-history-forked-by-a-restore.md) and [11](bug-11-stale-store.md): *no rank takes part in an epoch that lacks a commit which its process or its store has given to a caller.*

- An epoch records its last 64 ancestors, each with the last commit that was taken over from it. A rank saves the last commit that it has given, by round and epoch.
  A charter's ledger will not do for that: it may adopt an undecided commit and never begin, and within the tolerance such a disk must be taken back.
- Nothing is chosen on the way up the tree. Rank 0 sees every epoch that is remembered, and prefers one whose log works, then the running processes' history, then
  the one that leaves the fewest ranks outside, and only then the greater number (`commit/evidence/descent.rs`). Within the tolerance that is the newest, as before.
- Ranks with a commit that it lacks stop as *forked*, at the roll call, before anybody saves. Running processes of a rival epoch without commits stop as *diverged*.
- An older process with the commit never reaches a roll call: it is shut out. It is now told the job's epoch, and stops as *forked*, not as *superseded*, if that lacks its commit.
  The job, which has a process for that rank, goes on.

The simulator's judge gave up on a run as soon as old disks could have rolled it back, which hid this. It now judges such a run in full. Where rival processes
leave it no one history, it still holds every ledger against the last commit that the process, or its store, has given (`judge/forks.rs`).
In one storm of four, a rank that lost its disk first comes back on the store of another run.

**Cost.** Format 5 of the saved state and the blocks, and other messages in a recovery. Up to about 800 bytes more in each save and label, after 64 restarts. Evidence lists every rank, in 1 to 3 bytes.
Ranks now stop where the job went on with a loss. A store that has missed over 64 epochs can't be judged: it is taken, and its blocks are kept as `orphaned-*`. Speed: see [bug 02](bug-02-old-voter-disks.md).

**Tests.** In `crates/coscatter-sim/src/scale/scenes/forks.rs`: `of_two_running_processes_that_have_given_different_commits_one_stops`, `a_job_goes_on_from_the_one_of_two_histories_that_has_all_commits` and
`a_replacement_that_restarts_on_its_own_store_does_not_drop_its_commit`. All three failed with the rule switched off, and so did `a_history_without_a_commit_does_not_win_by_a_greater_number` and `a_process_that_is_shut_out_by_a_history_without_its_commit_says_so`. `a_job_that_goes_on_without_a_commit_that_one_of_its_stores_has_given_is_caught` tests the judge.
The model's flaw *no promise step* now takes four restarts to lose a commit, not three, since an epoch that a running process has begun wins a tie.
