# Tests with real processes that failed now and then

**Decision.** Each failure was traced to its cause before anything was changed. No limit, seed or workload was. All figures are from a busy machine: 22 cores with a load of 40 to 200, and debug builds.

| failure | cause | in | before | after |
|---|---|---|--:|--:|
| a restarted rank never says "cannot store them" | SIGXFSZ ended it in its join | the library | 2 of 1,235 | 0 of 1,793 |
| the same, with a delay after `memfd_create` | | | 5 of 5 | 0 of 5 |
| the short chaos test misses time limits | a sync of its disks in memory took up to 1 s | the test | 3 of 4 runs, 9 jobs | 0 of 5 runs |
| two MPICH jobs get different keys | its script read the link of a descriptor that had just closed | the test | 1 of 2 | 0 of 22 |
| a commit comes 15 s after a minute's pause | a sleep after each missed failure | the benchmark and the examples | 14.6 s | 1.5, 1.9, 2.0 and 3.1 s |
| seed 7200761 | a large round was allowed the time of an empty one | the simulator | fails | passes |
| a live node "does not answer", or an MPI story hangs | the pretend cluster's bridge changed its address | the test's cluster | 14 of 100 clusters | 0 of 40 |
| Open MPI: "A call to mkdir was unable to create" | two of its launchers made one folder at once | `run --mpi`, and a test | 4 of 930 launches | they start in turn |
| a chaos job "keeps every promise ... FAILED" | no fault had met its moment | the test | 1 run of CI | it plays on |
| a call that is given up names round 1, not 2 | its engine had not read the input within 50 ms | the test | 1 of 600 | both are checked |
| "rank 0 does not answer" in the sums of any sizes | four rounds had one limit for hangs | the test | 9 of 24, at 6 ranks a core | a limit for each |
| PMIx misses its folder in a repeated MPI story | pretend clusters have the same host names and process ids, and shared `/tmp` | the test | 2 of 24 | 0 of 40 |
| the least budget is over its memory bound | the library's code had grown | the bound | -235 to +17 KiB | 2 MiB lower |
| a pattern's second round sends 233 bytes of plan, not under 200 | a report now carries the pace of a round that was slow | the test | 31 of 31 under load | 260 are allowed |
| a complex pattern's third round sends 234 bytes of plan, not under 200 | the same: 137, and 49 each for the finish and the pace of a slow round. A new sample takes 998. In both tests a probe could have come in any round, and it alone passed the first round's bound. | the tests, which now name the links' speed | 1 run of CI | 260 are allowed, and the first round must pass 600 without a probe |
| a batch script's output lacks three of six lines | the test stopped reading at rank 0's result | the test | 1 run of CI | 0 of 58 |
| emptied seed hosts don't get all their ranks back | [a stale call for heirs](bug-stale-call-for-heirs.md), which its first fix had left possible | the launcher | 1 of 31, and 2 of 72 with stalls | 0 of 72 with stalls |
| a spare "fails" after a return that gave way | the test noted the hosts between the return's two tries | the test | 1 of 2 | 0 of 70 |
| a drain waits for a spare for good | [it had given a spare half a host](bug-drain-splits-a-host.md), after one of two ranks had loaded late | the library; the test now also stages both ranks | 2 of 63 | 0 of 76 |
| a drain "never" succeeds | the test's own reading outlasts the limit for hangs | overload | 11 of 12, at 60 ranks a core | unchanged; 0 of 12 at half that |
| chaos seeds 12000001 and 14000000 miss promises 9 and F2, by 1 s and 0.16 s | not traced; both at one moment, at a load of 135 | open | 1 of 3 runs | 0 of 13 reruns, unchanged |

## A limit that falls during a join

`damaged_files_stay_until_good_copies_are_stored_and_then_go` lowers a rank's `ulimit -f` as soon as the rank has logged that its state is damaged. Right after that the join sizes its pool.
It read the limit, made the file, and called `ftruncate`, on the program's thread. A limit that fell between the first and the last raised SIGXFSZ, which ends a process without a word.

The first guesses were a hang in catching up, and a pause that had not taken effect. But the harness waits for a pause, and no rank had logged anything for a minute. 313 runs on 22 cores all passed.
Eight at a time on two cores gave two failures with the very same log, and in both the rank was a zombie with signal 25. This gave it every time:

```sh
strace -f --seccomp-bpf -e trace=memfd_create,clock_nanosleep -e inject=memfd_create:delay_exit=500000:when=2 \
    -e inject=clock_nanosleep:delay_exit=250000 END_TO_END --exact repairs::damaged_files_stay_until_good_copies_are_stored_and_then_go
```

| option | |
|---|---|
| the test waits until the pool is made | The library could still end a program. Three other tests lower the limit of a starting rank. |
| the test's rank ignores the signal | The same, and it would hide such a bug on any thread. |
| **the library blocks the signal, makes the call, and discards the signal** | There is no look at the limit any more. The job locator's file is written in the same way. |

The test is unchanged. A new one flips the limit all through 20 joins, and failed 8 of 8 times without the fix. A test that fails now says which of its ranks had ended, and how.

## Slow syncs in the chaos test

Under a load of 100 to 200, scenes missed the limits of promises 9 and F2, and once the joins of promise J named a rank that was still opening its store. No client had overslept, so nothing was excused.
The records showed ranks *committing* for a second. Timing each request of the FUSE valve showed why: in one job, which failed too, 347 syncs took 4.6 s and the longest 1.0 s, and no other request took over 0.1 s.
Those disks are ext4 on loop devices in memory, so a sync waits only for the kernel's threads. Wrong guesses were the second for which a rank waits for a stranger's lock, and Python's own lock.

| option | |
|---|---|
| longer limits | They are the promises. |
| no real sync behind the valve | One scene cuts the power. |
| **the valve logs syncs of over 50 ms, and they count like a client's oversleeping** | On a calm machine it changes nothing. It excuses no refusal, and no delay that the nemesis means. |

The valve also made a full `fsync` of each `fdatasync`, which waits for the journal and saves more than was asked. It now passes each on as it is.
`vote-before-sync` went uncaught once in those runs, in a job with time for one stall of 0.8 s, where there are two or three as a rule. Nothing was changed for that.

## A commit 15 s after a pause

While two hosts were paused, the others retried, and 135 rounds failed. A rank that wakes is given each of those failures in turn, at once (promise 6). But the benchmark slept for 100 ms after every failure.
Tidewater and the programs in the documents slept for 500 ms, which by the same count costs two thirds of the time for which the others have retried.

| option | |
|---|---|
| give a rank that wakes only the last failure | Ranks that count their failures would part. |
| tell the caller that a failure is old | It is one more thing for every program to get right. |
| **don't sleep after *unreachable* or *forgotten*** | A retry already stays open for 250 ms. |

A program that does sleep there still pays for it. One run of `bench/takeover.py` lost both paused hosts to SIGHUP: its shell had ended during the pause, which orphaned their process group. Run it under `setsid`.

## Seed 7200761

Under a budget below the least, a recovery is allowed 5 s and the time that its rounds take with no fault, which a second job measures. That job makes an empty round first.
With `--patterns` its callers kept that round's indices for the next, so it timed another empty round: 155 ms. The real round sent over 2.6 MB to one rank through sockets of 1 KiB with 2 ms of latency.
With no fault and no patterns it takes 5.4 s. So the sockets were the limit. The seed draws another job today, so this was shown at 7666e849, where it passes with the same fix.

## What found nothing

A preloaded library slept at random: for up to 300 ms as a process starts or exits, and up to 100 ms in `epoll_wait`, `pthread_create` and `fsync`. Under it the 787 tests with real threads and processes ran twice.
One ran out of its 60 s once, at a load of 200: `many_threads_that_read_at_once_and_take_turns_at_scatters_stay_within_the_bound`, which takes 8 to 11 s without those sleeps, and then passed 20 of 20 times.

The scripts of `worlds.rs` that restart a rank with no barrier need none. Only a killed rank restarts there, and its shell has waited for it. They passed 20 of 20 times under those sleeps.

## Two launches of one test had the same id

`the_next_run_of_one_launch_does_not_join_the_survivors_of_the_last` hung once, at a load of about 150. Its log showed that the second launch's *first* run of rank 1 had been refused, for ranks of an earlier run.
Both launches had one pretended job id, and the test does not wait for the first one's ranks to die. Rank 1's retry then rightly joined, and waited in its close for ranks that never call.
Each launch now has its own id, as under Slurm. The assertions are the same.

## A bridge that changes its address

A test of `run --mpi` once judged a live node lost, and once hung. The first guesses were Open MPI's hangs at exit and its race for a folder. 40 runs of the story found nothing.
Bare launches of `true` did: 3 of 933 hung, all on one node of one cluster in its first 40 s, with `orted` waiting to connect.

A Linux bridge without an address takes the lowest of its ports', so it changed as nodes were added. A node whose `slurmd` had already asked kept an earlier port's address, and its packets to the head were dropped until that entry aged.
Of 100 clusters of four, 14 began with node 2 or 3 cut off so. The verdict was therefore right. With node 3 replaced from the start, the story crashed a machine that was not in use, and waited for ever.
The bridge now has its own address, also in the chaos test. A story that hangs shows what its job has printed.

## Open MPI's folder

All of a user's launchers on a machine share `$TMPDIR/ompi.HOST.UID`. The first makes it, and fails if another does so at the same moment. `run --mpi` started its heartbeats and the program together, so it could spend a restart on that.

| option | |
|---|---|
| `orte_create_session_dirs=0` for the heartbeats | 160 of 160 launches fail. |
| a folder for each launch | It stays behind on every machine. |
| **the program starts once the heartbeats are heard** | They keep the folder in place. It costs one launch's time, under Open MPI only. |

Probes still start together, and are tried three times. `test_two_jobs_of_one_user_do_not_meet` gives each launcher its own folder, while the ranks share `TMPDIR` as before.

## Aims in the short chaos test

Whether a kill meets a step is up to the machine, and 22 scenes, 7 planted bugs and the doctors' records each need such a meeting.

| option | |
|---|---|
| longer jobs | Every run pays, and a miss is only rarer. |
| the nemesis goes on until it has hit | Most aims are known only to the checker, afterwards. |
| **a job that has missed is played again, for 2, 3 and up to 8 times as long** | Each play of a sound build is checked in full, and a broken promise ends the test at once. |

## The memory bound, again

With a budget of 8,300 KiB the margin was once 1,155 KiB. The shared library has since grown from about 14 to 15.2 MB, and ranks came within 31 KiB of the bound with one thread, and passed it by 17 with six.
No part of the code is large: the two sets of vector kernels take 0.56 MB each, and no other function over 0.23. So `CODE_BYTES` rose from 9 to 11 MiB. That weakens promise 15, and every test of it, by 2 MiB. [Smaller code](code-in-the-bound.md) has since brought the 7 MiB back.

## Output that is read too early

`srun` forwards each node's lines by itself, so rank 0's result can pass the first lines of other ranks. The batch script's test stopped at that result. It now waits until the launcher has ended, and also asserts its exit code.
40 runs of the old form with injected stalls did not repeat the failure, so the cause rests on CI's log. The other stories of that file all wait for their launcher.

## Hosts that are noted too early

`Machines.finish` notes the hosts of some steps, and expects their launchers to end well. A return that gives way is made again, and the spare may have the ranks for ten rounds between. Its launcher then rightly ends with 1.
The test of a crash in a return now waits until the spare has no ranks. That of the only seed passed 70 of 70 times with such a wait, but [was removed for another reason](bug-only-seed-lost-in-a-return.md).

## Overload

In `test_a_drain_succeeds_only_once_its_host_can_be_switched_off` each of ten ranks reads back and compares 160 MB after every restart. Twelve at once on four cores passed, in about 135 s. On two cores eleven ran out of the 120 s of one wait.
All twelve drains ended, every lost host that had a spare was taken over, no block was lost or wrong, and the open rounds waited only for ranks that had yet to call.

`test_a_rank_whose_absorber_has_been_replaced_is_absorbed_again` failed once, at a load of 340 on 12 cores. The rebooted host took over 5 s to load Python, so others absorbed its ranks meanwhile, and one of those loaded only after the job had closed.
It passed 30 of 30 times with stalls. It still needs a start within the wait for closed ports.

A wrong guess cost eight minutes: to shorten a pause, the test of the emptied seed hosts held their programs and paused the job later. In 32 of 72 runs the six programs then never all started together. The test was left as it was.

## The hunt before 0.3

On 12 cores, mostly with more workers than cores. *Stalls* are a preloaded library that makes each thread sleep about 0.3 to 1 time a second, for up to 0.3 to 0.6 s, and one sync in ten for up to 0.1 s.

| what | runs | failures by chance |
|---|--:|---|
| all tests of the bindings | 2, and most of them once more with stalls | the stale call for heirs |
| `test_run_mpi.py` | 15, of which 5 with stalls | none |
| `test_slow_hosts.py` | 21, of which 6 with stalls | none |
| the tests of moves, beyond those whole runs | 6 | the hosts noted too early, the split drain, and one by overload |
| the crash in a return, since its fix | over 170 | none |
| 36 new or changed tests in Rust, most with real threads or processes | 30 | none |
| the 991 tests of the library, the command and the examples | 2 | none |
| `at_scale.rs` | 3, and its longest test 2 | none; the closest skew was 1.136 for 1.25 |
| the short chaos run | 4 | none |
| the install from a wheel | 1 | none |

Two more failures came from the hunt itself: the preloaded library's arithmetic trapped in the test of floating-point traps, and another user could not write to the hunt's temporary folder.
Most tests thus ran only two or three times, so one that fails once in a hundred runs may well remain. The moves are the likeliest place.

## Changed before they failed

- Most property tests drew new cases in every run, so a rare one could fail a change that had nothing to do with it. All now have the seed that two suites had. `PROPTEST_RNG_SEED` asks for other cases.
- The two expected failures of `test_moves_faults_in_returns.py` depended on a race, and were allowed to pass until they were fixed.
- Two nodes that are to be lost together were killed in turn, with a call to Slurm between. A restart could have found the second alive.
- A compiler had the 120 s of any command, and on a busy machine the test with the largest Fortran source took 104.
