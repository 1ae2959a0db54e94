# The bugs of c5f75ab, and their fixes

Reviews and testers reproduced 71 bugs in c5f75ab, and found more while those were being fixed. Each has a page. What is still open is under
[Known issues](../docs/known-issues.md). [The costs](costs-of-the-fixes.md) and [the outside checks](outside-checks.md) have pages of their own.

| bug | | state |
|---|---|---|
| [00](bug-00-failed-write-counts-as-stored.md) | A block whose write had failed counted as stored after a restart | fixed |
| [01](bug-01-woken-predecessor.md) | A commit vanished under a running caller, with no error | fixed |
| [02](bug-02-old-voter-disks.md) | Old voter disks dropped a commit that every caller had heard | fixed |
| [03](bug-03-temporary-store-deleted.md) | A failed start, or an exception, deleted a temporary store with its commits | fixed |
| [04](bug-04-closed-descriptors.md) | With stdin and stdout closed, `printf` overwrote the saved state | fixed |
| [05](bug-05-launcher-deletes-stores.md) | The launcher deleted unclosed stores in a subfolder of its own | fixed |
| [06](bug-06-launcher-loses-output.md) | `coscatter run` lost output, and exited with 0 | fixed |
| [07](bug-07-no-grace-at-scancel.md) | One `scancel` killed the ranks at once, with no time to save | fixed |
| [08](bug-08-fortran-components.md) | Fortran read `particles%mass` as contiguous, and a gather overwrote the other components | **in part** |
| [09](bug-09-fortran-assumed-size.md) | Fortran dropped the writes of `cells(*)`, and an empty temporary failed every round | fixed |
| [10](bug-10-derived-keys-recur.md) | A requeued Slurm job, or a second MPICH run, took another run's results | fixed |
| [11](bug-11-stale-store.md) | The store of an earlier run stopped a running job, or replaced its history | fixed |
| [12](bug-12-closed-job-revived.md) | The next run revived a job that had closed, and their writes were summed | **in part**: open where the next run has no tombstone for the store, which can also stop a run. A backup is no longer set aside |
| [13](bug-13-outcome-of-a-cancelled-call.md) | `outcome` gave another call's commit for a cancelled call in doubt | fixed |
| [14](bug-14-close-reads-as-failed.md) | A `close` that went through read as failed after a restart | fixed |
| [15](bug-15-weak-checksum.md) | Two changes cancelled in the passes' checksum | fixed |
| [16](bug-16-unsigned-index.md) | `scatter_from` put an unsigned index of 2^63 or more in another cell than `scatter` | fixed |
| [17](bug-17-fortran-grids.md) | Fortran took transposed cells in a chunk, and gave a line of boxes wrong bounds | fixed |
| [18](bug-18-python-conversions.md) | Python merged into a temporary, and `located` dropped a mask | fixed |
| [19](bug-19-vast-budget.md) | With a budget over 1.3 TiB, writes were lost | fixed |
| [20](bug-20-unseen-unmapping.md) | Blocks were unmapped unseen by MPI's registration cache | fixed |
| [21](bug-21-relayed-handshake.md) | Another user read a job's values and changed its committed sum | fixed |
| [22](bug-22-link-in-the-store.md) | Another user read and destroyed the owner's files through a link in the store | fixed |
| [23](bug-23-frozen-by-a-descriptor.md) | Another user froze a rank with one byte | **in part**: open before Linux 6.16 at `ulimit -u` |
| [24](bug-24-gather-in-a-callback.md) | In Python, a gather in a callback hung every rank | fixed |
| [25](bug-25-large-thread-locals.md) | A program with 2 MB of thread-local variables crashed in the join | fixed |
| [26](bug-26-lone-retry-waits.md) | After a kill, a rank that retried alone waited without limit | fixed |
| [27](bug-27-epochs-for-ever.md) | On slow disks, one restart founded epochs for ever | fixed |
| [28](bug-28-straddled-roll-call.md) | A roll call that straddled a handover stopped the log | fixed |
| [29](bug-29-blocked-stderr.md) | A blocked stderr hung a round, or made a healthy rank unreachable | fixed |
| [30](bug-30-aborts-without-address-space.md) | Calls aborted the process when address space ran out | fixed |
| [31](bug-31-sparse-arrays-grow.md) | A sparse array took a megabyte for each hot cell | fixed |
| [32](bug-32-many-ranks-without-root.md) | Without root, many ranks on a host called each other unreachable | fixed |
| [33](bug-33-valgrind.md) | Every program crashed in the join under valgrind | fixed |
| [34](bug-34-hung-disk.md) | A hung disk outlasted the join's timeout, the deadline of `close`, and a drop | **in part**: by up to 3 s |
| [35](bug-35-python-threads.md) | A Python rank stayed after Ctrl-C, and a second waiter got an error | fixed |
| [36](bug-36-blocked-sigchld.md) | A launcher that inherited a blocked SIGCHLD never ended | fixed |
| [37](bug-37-errors-in-c-and-fortran.md) | Fortran could not reopen a complex sum and aborted on a null communicator, and C panicked in `atexit` | fixed |
| [38](bug-38-waiting-records.md) | Waiting records took a merger past its memory bound | fixed |
| [39](bug-39-concurrent-reads.md) | Threads that read at once passed the bound, and starved each other | fixed |
| [40](bug-40-python-copies.md) | Python's copies passed the memory bound | **in part**: `local` is refused under a tiny `ulimit -f`, beyond 8,000 held ones, and a round's second with no descriptor to spare |
| [41](bug-41-lower-keep.md) | Resuming with a lower `COSCATTER_KEEP` passed the memory bound | fixed |
| [42](bug-42-small-budgets.md) | Budgets up to 24 MiB passed the memory bound | fixed |
| [43](bug-43-news-behind-bulk.md) | On full, slow links a kill was heard after up to a minute, and a living rank was named | **in part** |
| [44](bug-44-weights-overload-a-link.md) | Under a power law, weights overloaded a link | fixed |
| [45](bug-45-wrong-rank-named.md) | A short pause as a partition healed got a rank of the larger side named | fixed |
| [46](bug-46-only-detour.md) | Among 32 hosts or more, the only detour was not found in time | fixed |
| [47](bug-47-slow-signal-handler.md) | A slow signal handler silenced its rank | **in part**: Rust needs `coscatter::Allocator` |
| [48](bug-48-full-btrfs.md) | A full btrfs stopped the log, and refused the restart | fixed |
| [49](bug-49-refused-job-writes.md) | A job that was refused for its size changed the stores | fixed |
| [50](bug-50-needless-resends.md) | Steps without a fault had resends and detours | **in part** |
| [51](bug-51-history-forked-by-a-restore.md) | After a restore, one store from before it made every rank delete the rounds committed since | fixed |
| [52](bug-52-store-that-only-some-ranks-name.md) | Rounds committed as stored, and no restart found them | fixed |
| [53](bug-53-machines-change-places.md) | A job whose machines had changed places started from nothing beside its own stores | fixed |
| [54](bug-54-users-files-in-a-store.md) | A resumed job deleted a user's own files in the store | fixed |
| [55](bug-55-scratch-purge.md) | A scratch purge took files that were in use | fixed |
| [56](bug-56-hard-linked-copy.md) | A run on a `cp -al` copy overwrote the original store | fixed |
| [57](bug-57-deleted-blocks-go-unnoticed.md) | A running rank vouched for blocks that had been deleted | fixed |
| [58](bug-58-fortran-associate-names.md) | Fortran took an `associate` name of a section as contiguous | fixed |
| [59](bug-59-second-world-resumes-the-first.md) | Under `coscatter run`, a second world got the first one's answer | fixed |
| [60](bug-60-python-takes-what-it-should-refuse.md) | Python dropped the masks of rows, opened a real sum as complex, and let a `fill` overflow | fixed |
| [61](bug-61-grids-miss-two-checks.md) | Ranks could differ in a grid's components, and a chunk took half cells | fixed |
| [62](bug-62-one-interpreter-one-name.md) | Programs under one interpreter resumed each other | fixed |
| [63](bug-63-crash-during-a-long-close.md) | One crash during a long `close` ended the job | fixed |
| [64](bug-64-restart-recipe-for-grids.md) | The recipe of grids.md for restarts ended in a *mismatch* | fixed |
| [65](bug-65-resume-command-drops-settings.md) | The printed command to resume dropped the job's settings | fixed |
| [66](bug-66-mixed-builds-join.md) | Builds that could not talk joined one job | fixed |
| [67](bug-67-report-adds-up-two-jobs.md) | `coscatter report` added up two jobs that share a key | fixed |
| [68](bug-68-pause-uses-up-descriptors.md) | One short pause used up a rank's descriptors, and the job committed no more | fixed |
| [69](bug-69-restarted-ranks-hide-the-dead-one.md) | With 16 restarted ranks, failures named a healthy rank | fixed |
| [70](bug-70-orphans-swamp-rank-0.md) | Ranks whose parent was dead filled a core of rank 0, and passed its memory bound | **in part** |

| without a number | state |
|---|---|
| [The advice for *forgotten* sent one slow rank back alone](bug-advice-for-forgotten.md) | fixed |
| [A rank on a sound disk could not start while another folder's disk hung](bug-anothers-hung-disk.md) | fixed |
| [The benchmark forgot a wrong answer, and exited with 0](bug-benchmark-forgets-a-wrong-answer.md) | fixed |
| [A hung host whose stores were copied committed a round that the job had failed](bug-copied-voter-stores.md) | fixed, up to a limit |
| [One host that was restored from a tested backup dropped a commit, or stopped the job](bug-tested-backup.md) | fixed, up to a limit |
| [So did one whose test had made a scatter, was cut short, was not of one whole backup, or was one of over 64](bug-tested-backup.md#five-more-tests-that-dropped-a-commit) | fixed, but for [three kinds of test](bug-tested-backup.md#what-can-still-drop-a-commit) |
| [A read crawled, and ended as *unavailable*, while the reader's relay was dead](bug-acknowledgements-by-a-dead-relay.md) | fixed |
| [A replaced process that woke in an epoch which nobody else had stored stopped the job](bug-forgotten-heir.md) | fixed |
| [A close under a lowered `ulimit -n` left its temporary store to the next job](bug-close-without-descriptors.md) | fixed |
| [Three calls put their rank out of step with the others](bug-calls-out-of-step.md) | **in part** |
| [C++ read a view with strides as contiguous](bug-cpp-strided-views.md) | fixed |
| [Fault tests that were wrong, could not fail, or were missing](bug-fault-tests-that-were-wrong.md) | mended |
| [A panic or Ctrl-C hid the failure of its round](bug-hidden-failure.md) | fixed |
| [Inherited variables split a job into worlds of one, each with a wrong sum](bug-inherited-launcher-variables.md) | fixed |
| [A join that timed out named 16 ranks, where one was missing](bug-join-names-everybody.md) | fixed |
| [The key of a communicator's world was sent in the clear](bug-key-sent-under-mpi.md) | fixed |
| [A replaced process heard *disk* for a round that the job had failed as *restarted*](bug-late-veto.md) | the judge was wrong |
| [The launcher deleted the store of a program that was linked with another format](bug-launcher-deletes-another-format.md) | fixed |
| [A restart under Open MPI was refused a store's lock](bug-lock-of-a-dying-rank.md) | fixed |
| [A launch inside a rank became one job with the outer one](bug-nested-launch.md) | fixed |
| [An inner launch deleted a job in a subfolder of the default store, or leaked its own store](bug-nested-launch.md#the-default-stores-of-inner-launches) | fixed |
| [A test of a backup wiped later rounds from the report](bug-small-finds-in-the-launcher.md#a-test-of-a-backup-wiped-later-rounds-from-the-report) | fixed |
| [A paused world hid the others from `status --job`](bug-small-finds-in-the-launcher.md#a-paused-world-hid-the-others-from-status---job) | fixed |
| [Four small bugs of the launcher and the report](bug-small-finds-in-the-launcher.md) | fixed |
| [*restarted* named a rank that had not restarted](bug-needless-new-name.md) | fixed |
| [A rank answered no `status` until its store was verified](bug-no-status-while-verifying.md) | fixed |
| [One machine counted as several hosts, so its disk took committed rounds with it](bug-one-machine-as-several-hosts.md) | fixed |
| [After a refused upgrade, the old version was refused too](bug-refused-upgrade-leaves-a-store.md) | fixed |
| [Another user could pass for a rank's own, or keep the lock of its store](bug-other-users-leftovers.md) | **in part**: open for a `state` that is empty, damaged or made private by hand |
| [Unloading the library, slow fork handlers, a vast layout on one rank, and a file left open](bug-small-leads.md) | **in part**: open for a fork handler from before the first join |
| [A plugin that was unloaded hung its host, or leaked until the host aborted](bug-unloaded-plugins.md) | fixed, [also for one that never joins](unloaded-heap.md) |
| [A Python daemon thread that was in a call aborted its program at the end](bug-daemon-thread-at-exit.md) | **open** |
| [A store was named after a path's `repr`, and two faults where no thread can start](bug-paths-and-threads.md) | fixed, but for a handler's exception beside a bad argument |
| [Python's `refuse` raised on one rank alone](bug-refusal-refused.md) | fixed |
| [`coscatter report` panicked on a closed pipe](bug-report-on-a-closed-pipe.md) | fixed |
| [A restarted rank joined its program's second world as if it were the first](bug-restart-in-a-later-world.md) | fixed |
| [A restarted partner served no reads while the owner was down](bug-restarted-partner-serves-no-reads.md) | fixed |
| [A restarted rank spliced two replies, and `read` gave other cells' values](bug-spliced-replies.md) | fixed |
| [A restarted rank 0 found its input already read](bug-restarted-rank-0-input.md) | fixed |
| [The printed command to resume deleted the results of a folder that had been opened with `--store`](bug-resume-command-deletes-results.md) | fixed |
| [Results on their way could take four blocks, where the memory bound counts three](bug-results-in-transit.md) | fixed |
| [One seed whose name did not resolve kept every restart out](bug-seed-that-does-not-resolve.md) | fixed |
| [Five small faults of the bindings' calls](bug-small-finds-in-the-bindings.md) | fixed |
| [On a shared file system without locks, old ranks woke and overwrote the job](bug-shared-store-without-locks.md) | fixed; on a full disk a restart elsewhere waits for room |
| [A takeover missed the old process's last saves, and two starts at once renamed each other's file](bug-shared-store-without-locks.md#what-stays-open) | fixed, unless the successor ends just after its rename, or FUSE fails both renames |
| [A caller with a stack of 32 KiB crashed in a brief round](bug-small-stack.md) | fixed, [also in any coroutine](callers-stack.md) |
| [Rounds went on committing into a store that had been moved away](bug-store-moved-away.md) | fixed |
| [A communicator's stored rounds were never found again](bug-stored-communicator.md) | fixed |
| [Copies from an earlier placement could keep a job on a tight quota from joining](bug-stray-copies-fill-a-disk.md) | fixed |
| [The launcher restarted a superseded rank, which then fought its replacement](bug-superseded-rank-restarted.md) | fixed |
| [The throttle panicked before any round trip had been measured](bug-throttle-overflow.md) | fixed |
| [One damaged SYN could stop a job for good](bug-damaged-window-scale.md) | fixed |
| [Two jobs that shared a key file and a range of ports merged](bug-two-jobs-with-one-key-merge.md) | fixed |
| [A rank joined another world of its launch, and wrong sums committed](bug-another-world-of-the-launch.md) | **in part**: no fix can lift the rest |
| [A plugin's join hung in `dlopen`, and its close was not noted in `dlclose`](bug-plugins-and-the-loaders-lock.md) | fixed |
| [One leftover process turned the job's next launch away](bug-leftover-of-the-last-launch.md) | fixed, up to a limit |
| [After a restart, a lagging rank heard *forgotten* one run of failures too soon](bug-restart-costs-a-reason.md) | fixed |
| [`coscatter status --job` showed another job that had the same key](bug-status-of-another-job.md) | fixed |
| [A wrapper that was called like a launcher split a job into worlds of one](bug-wrapper-called-like-a-launcher.md) | fixed |
| [A lone rank committed as stored, and no restart found it](bug-stored-world-of-one.md) | **in part**: open for an assignment to the field |
| [A serial tool, or a full disk, split the launcher's default store](bug-default-store-split.md) | fixed |
| [`coscatter report` counted the rounds that a restore had undone](bug-report-after-a-restore.md) | fixed |
| [On two hosts, one rank merged all of a hot block](bug-two-hosts-move-nothing.md) | **in part** |
| [A join that could not open `state` named only the folder](bug-unreadable-state-not-named.md) | fixed |
| [A rank could make its view of a neighbour's pool writable](bug-writable-view.md) | fixed |
| [A rank that hangs at the end of its join is named as *unreachable* only after two timeouts](bug-joiner-that-hangs.md) | fixed |
| [Two calls in doubt: the next call was cancelled on one rank alone](bug-two-doubts.md) | fixed |

## Attempts to break the fixes

Testers who had not written them attacked the fixes on the real system. The bugs' pages say what became of each find.

| what they did | fixes up to d8c8d50 | later fixes |
|---|---|---|
| broke, at first | 04, 05, 08, 11, 12, 21 to 23, 29, 30, 34, 39, 43 to 45, 47, 51, 53, 55, 57 to 60, 62, 68; copied voters, one machine as several hosts, a restart in a later world, a refused `begin` | 08 (three times), 40 and 47 (twice each), 51, 53; a store moved away, copied voters, a tested backup (twice), the throttle's rewrite, two jobs with one key, another world of the launch, calls out of step (twice) |
| attacked in vain | 00 to 03, 06, 07, 09, 10, 13 to 16, 18, 19, 24 to 27, 31, 33, 35, 36, 41, 46, 48, 49, 52, 54, 56, 61, 63 to 67, 69, T5, T6; 38 for answers only; 28 and 70 weakly | 11, 21, 30, 42, 44, 45, 70; the resume command, *forgotten*, hot ranges on two hosts, hidden bad input |
| only read, or ran the first reproduction | 17, 20, 32, 37 | 50, the door's silent room, wrappers named like launchers, a lone stored world |
| did not try | 50 | a sealed pool, a lowered `ulimit -n`, an unreadable `state`, the last fixes to 51, 70, copied voters and another world of the launch |

Of the fixes after cc17960:

| what they did | |
|---|---|
| broke, at first | Python's handlers (three times), the files of `local`, calls at exit, the notes of cases (three times), a leftover that gives way, the fence on shared file systems (three times), distance in the throttle, a join without room, another folder's hung disk, a tested backup, repairs without address space, a stranger's lock, a vast layout; fork handlers, whose fix was undone |
| attacked in vain | Fortran's `begin` and strides, freed results, `begin` behind dropped rounds, lowered limits, the holder of bug 30, spliced replies, moved stores, a missed close, spoilt stores beside, the copies that a store remembers, a hung original, a close without descriptors, a changed link before `..`, a link that slows, and the last fixes to the fence and to a join without room. Of the earlier ones: 17, 20, 32, the sealed pool, `cp -al`, an unreadable `state`, and the orphans' handover (for answers only) |
| broke, of the earlier ones | 37, 68, the throttle, heirs and tested backups, inherited variables, a lone stored world |
| only read, or ran the first reproduction | hedged acknowledgements, sealed orphans, the forgotten heir, process titles, `status --job`, `dlclose` |
| did not try | the last change to Python's handlers, which only removes an exception from a rule, and that to the notes of cases, which its tester proposed |

Of the fixes after afc9ede:

| what they did | |
|---|---|
| broke, at first | the grace in other process groups (three times), the witness of a close, a launch inside a rank (twice), tombstones (three times), the fence on a full disk, the notes of cases, the check that threads start, the report of a resumed job, the rests of senders, the stated time for a hung host; a leftover with silent peers, whose fix was undone |
| attacked in vain | the reason of a restart, moved stores, the fence's mark of a taker, Python's handlers with valid arguments, the join on a small stack, a late name on fast links |
| broke, and recorded as costs | the rule for a script that goes back, job names under `dlopen`, the takeover's second look |
| attacked in vain, for only 10 minutes | the last rules for tested backups and tombstones, the wait for room, inner launches' stores, room for a thread |
| only read, or did not try | the mark of denied notes, unloading a plugin, Python's paths, a damaged state's fence, acknowledgements by a second way, a read's patience, the last changes to SIGTERM and to a serial tool |

## Tests that were changed

The same testers checked these. They accepted the replacements for [the fault tests that were wrong](bug-fault-tests-that-were-wrong.md), the judge's allowance for [a late veto](bug-late-veto.md),
the tests whose budgets [rose for the same buffers](bug-42-small-budgets.md), and those of a refused `begin`, of descriptors and of the stores' records.

| they found laxer than before | now |
|---|---|
| four of the umpire's allowances | narrowed |
| the start order in the test of a leftover process, two MPI tests, and the test of another seed | as strict again |
| Python's `local` under `ulimit -f` may be refused | a case beside it allows no refusal |
| Fortran's pointers to components are refused, where they were read rightly | so it stays: [a refusal, not a guess](bug-08-fortran-components.md) |
| a few items from `pack` may be refused | its strict form is expected to fail |
| the sweep's refusal is read from any rank's warnings | so it stays: that join now waits, and times out |
| [a holder without address space](bug-30-aborts-without-address-space.md) has 12 MB, where it had up to 2.5 | as strict again |
| two tests of a script's cases see the refusal's warning, and no longer look at the sums | as strict again: two more run those scripts to their end |
| a power loss behind a slowed link [had become a cut](bug-43-news-behind-bulk.md#a-silent-host-behind-a-long-queue) | as strict again, and expected to fail |
| a power loss behind a slowed link had become a cut | it is back, and is expected to fail; a tester accepted it |
| under `--moves` only, the umpire accepts *forked* once most voters' disks are lost | narrowed to where a voter's disk is old; it does not look at whom the stop names |
| a job of two hosts that moves as it overrules a commit now stops also after a scatter | its old form is expected to fail: [a stop in place of a lost commit](bug-tested-backup.md) |
| a whole backup of a closed job's temporary stores now stops first, where it resumed | so it stays: [it resumes once the tombstone is deleted](bug-12-closed-job-revived.md) |
| idle links [at 400 Mbit/s, where it was 2](bug-43-news-behind-bulk.md) | **still laxer**; its old form is expected to fail |

## Seen or suspected, with no test

- The tests of a host with a slow link in `scale/stragglers.rs` and `scale/weights.rs`, and that of idle links at 400 Mbit/s, pass with little margin.
- Two more tests have almost no margin, so that any change of timing or of the wire may tip them: `costs_follow_what_moves_at_64_hosts`, and [the hundred seeds without resends](bug-50-needless-resends.md).
- Two planted bugs that widen `Evidence::keeps` pass all scenes and 1,500 seeds with `--moves`. So the conditions that make it safe have no test of their own.
- `a_death_is_heard_within_1_s_after_44_ranks_...` takes 977 ms, the same in every run.
- A fenced process that wakes in its join can finish that, and give an expired block as *lost* before it stops. A tester saw it twice in 198 runs on FUSE.
- By a tester's model of the rules for cases, a restarted script that skips a case which it has tried can still join another. That was not staged.
- A rank behind a link that has slowed from 1000 to 1 Mbit/s can [stay cut off for minutes](bug-43-news-behind-bulk.md#cut-off-behind-a-slowed-link).
- Bug 30's holder once hung after its limit had been lifted. That has not been traced, and did not recur in 168 runs. Nor did its failure in CI, in 312 runs before the fix; with less room it did.
