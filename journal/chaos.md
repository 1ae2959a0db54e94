# The chaos test

**The problem.** The simulator and the library's own tests were written with knowledge of the code, and so share
its assumptions. This test was written from the documents and the API alone. [PROMISES.md](../tests/chaos/PROMISES.md)
came first, and the checker from it. All times below are from a shared machine with 32 cores, and are noisy.

## Choices

**Record seeds and digests, not values.** A call is recorded as its step and a variant, and a result as a digest.
The oracle makes the inputs again. So a line is about 100 bytes, and every cell of every commit is checked.
The price: a violation names the round and the rank, but not the cell.

**Python for the promises, Rust for the arithmetic.** A job of eight ranks submits about a million values a second
(calculated), which is too many for exact sums in Python. The promises read best as short generators. The oracle adds
big integers, and is itself held against the processor's sums of two.

**Vary some retries.** If every retry had the same input, a stale frame that took the place of its twin could not be
seen. If all ranks varied theirs, a machine that is lost with its record would leave its rounds uncheckable. So a
quarter of the ranks pick one of two inputs, and the checker tries the few choices of a lost record.

**Slow links, small rounds.** At 5 to 20 Mbit/s a round takes tens of milliseconds, nearly all of it on the links, so
faults land inside rounds at little cost in processor time. Ten jobs at once took 3 cores.

**Real power losses.** Killing a process keeps its unsynced writes. So each rank's disk is an ext4 on a loop device,
which is shut down without a flush. A trial confirmed that an unsynced overwrite and an unsynced file are gone after
it. A missing sync is then still a race to catch, so another fault freezes the disk: no round may commit meanwhile.
That catches `vote-before-sync` in seconds.

**Damage past TCP's checksum.** The kernel here has neither `netem` nor `pedit`. nftables can overwrite a byte of
payload, and a veth never checks the checksum. `doubled-frame` and the counts of damaged packets show that faults bite.

**Times on a busy machine.** Limits are the documents' own, plus the stalls that the clients measured in that span.
The report prints those stalls, so that one can see how much was allowed.

## What it found

| promise | seen | where |
|---|---|---|
| 6 | A call begun behind a failure that its caller had not heard became the next round, paired with the others' retry. With equal tags it would have committed another step's input. | 14 of the first 40 jobs, at `989e882`; not seen since `aad9be8` |
| 13, 14 | On hosts of unequal size, copies were not on the next host, as the documents said. Blocks were lost with disks that they called safe to lose. The documents now give the true rule, and that is checked. | seed 113 |
| F1, L1 | With 40 hosts on links of 2 Mbit/s, one reset stopped all commits for good. Two hosts' links were full and the other 38 idle, and rank 0's send queues grew by 0.2 MB a second. | seed 1000005, 3 times of 3; see below |
| 4 | With all disks failing, ranks heard failures that no disk held. After a restart the same numbers committed. For a while that was a documented limit, and the checker allowed it; now neither does. | seed 7, `--only failing_disk`; not seen since `aad9be8` |
| F2 | A killed rank's neighbour on its host heard the refusal after 1.74 s. | seed 309; not seen since `6bfb540` |
| F1 | After a partition healed, rounds were refused in the name of a healthy rank, or just after a commit. | seeds 110, 229; see below |

Faults were added since, so a seed may no longer give quite the same run.

## The long run before the last fixes

`cargo xtask chaos --seconds 120 --testbeds 20 --seed 100`, at `7f63e90`, in three minutes: 40 jobs and 2,332 faults.
13,194 rounds committed and 3,117 failed; 307,424 blocks and 170,134 reads were checked. No value was wrong, no
commit lost, and no outcome disputed. The longest stall allowed for was 0.16 s. **It was not clean: 39 jobs passed.**

| seconds | median | most |
|---|---|---|
| from a kill to a survivor's refusal | 0.51 | 0.91 |
| from a power loss to a refusal (timeout 2 s, or 10 s in a tenth of the jobs) | 2.49 | 10.47 |
| from a restart after a kill to the next commit | 0.16 | 1.45 |
| from a partition's end to the next commit | 0.88 | 2.08 |

Open at that commit, and [cured since](bugs-found.md):

- About a second after a partition heals, a round can be refused in the name of a healthy rank on the majority's
  side (F1). `--seconds 60 --testbeds 10 --seed 120 --only partition` showed it in 2 jobs of 10.
- With 40 hosts at 2 Mbit/s, a rank that restarts on another host delays the next commit by 12 s (9). After it
  returns home, nothing commits for over 29 s (L1). `--seconds 30 --seed 1000005` showed it 2 times of 2.

## Mistakes of the test itself

- It allowed *lost* in a bare job only after the owner's restart. The promise says after its death.
- Ranks died of SIGHUP: the kernel hangs up on an orphaned process group with a paused member. Each now has a session.
- Twice the faults left a job no seed, which promise 9 requires. The nemesis now keeps one.
- Beyond the log's tolerance it demanded the same fault everywhere, where the documents vouch only for commits.
- The collapse at 40 hosts was first put down to the kernel's table of neighbours. Fixed neighbours changed nothing,
  and the table's limit on that machine was 262,144. They stay, because the usual limit is 1,024.

## That it can fail

`tests/chaos/short.py` falsifies a clean record in 32 ways, and each must break its promise. In 6 s each, it caught
`doubled-frame` (334 wrong blocks), `inexact-sum` (56), `uncommitted-read` (259 violations) and `vote-before-sync`
(84 commits on a frozen disk). **`reused-voter` was not caught**, in 935 kills, power losses, replacements, pauses, cuts
and partitions. It needs a race that this test cannot arrange from outside.

## The check repeated after the last fixes

Someone who had not read the library's source listed the promises afresh from the documents, and compared that with
PROMISES.md. Three checks were missing, and were added before the runs: a commit waits for the *partner's* disk too (F5),
a refusal names somebody (F1), and *restarted* names no rank that never restarted (10). Each has a falsified record
that it catches. The list of what is not checked grew. No limit, timing, workload or seed was changed.

Each command ran once, at `c6077ab`. **Neither found a violation**, and no stall was allowed for (at most 0.00 s).

| `cargo xtask chaos` | jobs passed | faults | rounds committed | failed | blocks checked | reads checked |
|---|---|---|---|---|---|---|
| `--seconds 120 --testbeds 20 --seed 100` | 40 of 40 | 2,438 | 16,647 | 3,290 | 331,446 | 172,200 |
| `--seconds 30 --testbeds 2 --seed 1000005` (40 and 64 ranks) | 2 of 2 | 53 | 140 | 84 | 40,278 | 28,472 |

| seconds, as median / most | first run | second run |
|---|---|---|
| from a kill to a survivor's refusal | 0.51 / 1.09 | no sample |
| from a power loss to a refusal (timeout 2 s, or 10 s in a tenth of the first run's jobs) | 2.48 / 10.48 | 2.43 / 2.43 |
| from a partition to a refusal | 2.48 / 10.50 | no sample |
| from a restart after a kill to the next commit | 0.14 / 1.58 | 0.84 / 1.11 |
| from a restart after a power loss to the next commit | 0.15 / 1.52 | 0.64 (one) |
| from a partition's end to the next commit | 0.74 / 2.56 | no sample |
| from the end of overlapping faults to the next commit | 0.24 / 3.30 | 0.95 / 2.91 |

The slowest refusal of a kill, at 1.09 s, is over the promised second. The checker passed it, so either the victim may
have led the log, which allows 2 s more, or that caller spent part of the time outside the library. A clean job's
record is not kept, so we can't say which.

The two failures that were open at `7f63e90` did not come back. That is weak evidence for the first, a race that
showed in 1 job of 40. The second had shown 2 times of 2.

## On real machines

The same client and checker, [as the README says](../tests/chaos/README.md#on-real-machines), on virtual machines with 2 ranks each,
the default load and the default timeout of 10 s. A power loss drops a machine's unsynced writes. Each job ran once, and was checked
with `check.py --skew 0.05 --faults`. **Neither had a violation**, nor with the three checks added at `c6077ab`, and no stall was allowed for.

| | 16 machines, at `2833588` | 8 machines, at `50dcaae` |
|---|---|---|
| links, and length | 500 Mbit/s, 339 s | 100 Mbit/s, 163 s |
| faults | [8](results/chaos-16x2-faults.jsonl): power losses of a host, of rank 0's, of a silent one and of all; a partition; a cut; a short and a long pause | [3](results/chaos-8x2-faults.jsonl): a power loss of rank 0's host; two voters' hosts partitioned off; a voter's machine replaced by an empty one |
| rounds committed, and failed | 10,599 and 808 | 2,151 and 327 |
| of those, failed on purpose by the client | 729 | 176 |
| blocks and reads checked | 501,686 and 125,948 | 69,295 and 28,428 |
| seconds from a power loss to a refusal | median 0.49, most 8.21 | most 0.90 |
| from a partition or a long pause to a refusal | most 10.46 | most 10.34 |
| from a restart to the next commit | most 0.32 | 0.16, and 0.26 on the new machine |
| from a partition's end to the next commit | 1.22 | 1.24 |

Times count from when a fault, or its undoing, was certainly complete, so they can be short: by up to 2.5 s for the silent host, 1.7 s for the new machine's start, and under a second
otherwise. The replaced machine's records were copied off after its power loss. In the first job 431 rounds committed during the cut of 15 s, the first after 3.3 s.
That job's log of faults has no `fetch`, so its restarts were timed but not held against promise 9's limit.

**A third job**, at `4d469e3`, followed the new [rule of succession](succession.md): 8 machines of 3 ranks at 100 Mbit/s, and
[four faults](results/chaos-8x3-faults.jsonl). Rank 0's host lost power, two hosts were partitioned off, all lost power, and a
machine was destroyed with its records and replaced. There was no violation in 2,232 commits, 285 failures, 109,166 blocks and 46,754 reads.
Refusals came 0.47 s after the power loss and 10.3 s after a silence, and a commit at most 0.2 s after a restart.

**A fourth**, at `d7cb086`, followed the [handover](handover.md), with the same shape and [the same four faults](results/chaos-8x3-handover-faults.jsonl). The replaced machine's
records were copied off first. There was no violation in 2,725 commits, 324 failures, 133,738 blocks and 54,624 reads. Refusals came at most 0.94 s after a power loss and 10.4 s after
the partition, and a commit at most 0.35 s after a restart.

**The checker seemed to hang** on the first record: nothing in 500 s on a crowded machine. Fast links had let the job commit 10,599
rounds, and one oracle made all their inputs again, which is about ten minutes of one core. Now each core runs an oracle (5dceb94), and
the check took 70 s. No check changed, and `short.py` still caught every falsified record and planted bug.

## The check repeated at `84b620b`

The promises were listed afresh, again without reading the library's source. The checker gained five checks, each with a falsified
record (`2e8683c`): a bare block is *lost* only after a death and with a witness; it is not *unavailable* beside a witness; *forgotten*
needs a lag of 24 runs; nothing commits on a failing disk; and no thread panics. Seeds from 3000000 are new, and give each process
a wall clock up to a year off. Nothing was loosened, and the older seeds' workloads are unchanged.

Each command ran once. No value was wrong, and no stall was allowed for (at most 0.00 s). **One job broke a limit of time.**

| `cargo xtask chaos` | jobs passed | faults | rounds committed | failed | blocks checked | reads checked |
|---|---|---|---|---|---|---|
| `--seconds 120 --testbeds 20 --seed 100` | 40 of 40 | 2,470 | 16,790 | 3,110 | 333,722 | 173,120 |
| `--seconds 30 --testbeds 2 --seed 1000005` (40 and 64 ranks) | 2 of 2 | 45 | 130 | 68 | 40,354 | 28,756 |
| `--seconds 60 --testbeds 2 --seed 2000000` (small rounds) | 2 of 2 | 119 | 657 | 153 | 10,866 | 5,151 |
| `--seconds 120 --testbeds 6 --seed 3000100` (clocks apart) | **11 of 12** | 826 | 3,986 | 907 | 70,675 | 35,977 |

| seconds, as median / most | first run | large | small | clocks |
|---|---|---|---|---|
| from a kill to a survivor's refusal | 0.51 / 1.04 | no sample | 0.83 / 0.87 | 0.56 / **2.46** |
| from a power loss to a refusal (timeout 2 s, or 10 s in a tenth of the first run's jobs) | 2.48 / 10.46 | 2.45 / 2.45 | 2.48 / 2.50 | 2.46 / 2.51 |
| from a partition to a refusal | 2.48 / 10.50 | no sample | 2.46 / 2.46 | 2.47 / 2.57 |
| from a restart after a kill to the next commit | 0.15 / 1.58 | 1.55 / 3.29 | 0.13 / 0.43 | 0.15 / 0.86 |
| from a partition's end to the next commit | 0.46 / 1.80 | no sample | 0.14 / 0.79 | 0.21 / 1.30 |
| from the end of overlapping faults to the next commit | 0.23 / 1.72 | 1.39 / 4.37 | 0.14 / 1.01 | 0.16 / 1.79 |

The 1.04 s passed, so its victim may have led, or the caller spent part of it outside the library. The large jobs recovered more slowly
than at `c6077ab` (3.29 s against 1.11 s after a kill), on few samples.

`RUST_BACKTRACE=0 cargo xtask sim --seeds 100000` passed every seed: 395,257 faults, 4,119,789 commits and 841,890 refusals in 625.5
simulated hours. 733 jobs rightly lost their log, and 13,312 were hostile or beyond the promises.

**Three findings.**

- **Seed 3000110, at `84b620b` (F2).** Rank 0 was killed 0.64 s after a short partition of its host had healed. It no longer led.
  The four other voters heard the refusal within 0.63 s. Rank 5, the only rank that is no voter, heard it after 2.46 s, about the
  timeout plus half a second, where 1 s is promised. Its reads were answered meanwhile. `ee975bb` is [the cure](bugs-found.md).
- **Seed 3000100, at `2e8683c` (F1, 14).** A one-way cut began 1.6 s after a partition healed, and one rank took no detour for 13 s.
  39 rounds were refused and 77 reads were *unavailable*. It showed in 1 job of 12, and not in 14 more aimed at it.
  `37b83db` is [the cure](bugs-found.md). The seed passes now, which is weak evidence for so rare a race.
- **Seed 601, at `2e8683c` (3, 4): a mistake of the test.** With `--seconds 180 --job-seconds 180 --only cut replace kill partition`,
  five of a bare job's six ranks were killed or replaced just after a commit, and the survivor heard that round as *history lost*.
  The documents allow that a replaced process heard such a commit. The checker forgives only dead ones, and one was merely paused;
  the documents also want it dead by then, which the nemesis does not ensure. The checker is unchanged, so this false alarm can recur.

**Still unchecked from outside:** the memory bound (15), the key in command lines (16), forged messages (17), `Drop` (18), who is
named while disks or a death hold up the log or a founding (12), the corners of 11, a firewall that rejects, and the launcher.
[PROMISES.md](../tests/chaos/PROMISES.md#not-checked-here) has the whole list.

## The check repeated at `ee975bb`

Someone who had not read its source ran each command once, with the checker unchanged. No value was
wrong, no commit lost and no limit of time broken. No stall was allowed for (at most 0.00 s), and no refusal was put down to one.
**It was not clean: one job of 56 failed, on a read that the documents allow to fail.**

| `cargo xtask chaos` | jobs passed | faults | rounds committed | failed | blocks checked | reads checked |
|---|---|---|---|---|---|---|
| `--seconds 120 --testbeds 20 --seed 100` | **39 of 40** | 2,433 | 16,263 | 3,107 | 329,720 | 172,286 |
| `--seconds 120 --testbeds 6 --seed 3000100` (clocks apart) | 12 of 12 | 825 | 4,206 | 879 | 73,073 | 36,661 |
| `--seconds 30 --testbeds 2 --seed 1000005` (40 and 64 ranks) | 2 of 2 | 46 | 124 | 65 | 40,090 | 29,307 |
| `--seconds 60 --testbeds 2 --seed 2000000` (small rounds) | 2 of 2 | 118 | 625 | 124 | 10,474 | 4,831 |

| seconds, as median / most | first run | clocks | large | small |
|---|---|---|---|---|
| from a kill to a survivor's refusal | 0.50 / 0.91 | 0.59 / 0.90 | no sample | 0.90 / 0.90 |
| from a power loss to a refusal (timeout 2 s, or 10 s in a tenth of the first run's jobs) | 2.48 / 10.47 | 2.46 / 2.49 | 2.47 / 2.53 | 2.48 / 2.49 |
| from a partition to a refusal | 2.48 / 10.51 | 2.48 / 2.55 | no sample | 2.47 / 2.47 |
| from a restart after a kill to the next commit | 0.16 / 1.43 | 0.14 / 0.81 | 0.94 / 2.72 | 0.17 / 0.39 |
| from a partition's end to the next commit | 0.45 / 1.51 | 0.18 / 0.76 | no sample | 0.24 / 0.90 |
| from the end of overlapping faults to the next commit | 0.23 / 2.31 | 0.15 / 1.75 | 0.77 / 4.33 | 0.16 / 0.94 |

Seed 3000110 passes, and all 904 timed refusals of a kill came within the second. That is weak evidence for the cure: the race showed
once in 56 jobs, and the seed's timing is the machine's.

`RUST_BACKTRACE=0 cargo xtask sim --seeds 100000` passed every seed: 395,256 faults, 4,120,964 commits and 842,196 refusals in 625.6
simulated hours. 733 jobs rightly lost their log, and 13,311 were hostile or beyond the promises.

**Seed 136 (14): judged a mistake of the test.** The job, of 9 hosts with 2 ranks each, closed during a one-way cut from host 0 to host 4.
Rank 9, on host 4, called `close` 0.505 s into the cut, and rank 5's `close` returned at 0.509 s. At 0.552 s another thread of rank 9 began to
read rank 5's cells. Rank 7, which had the copy, closed at 0.562 s, and at 1.154 s the read was *unavailable*. Promise 3 has long said that this
"is usual once others have closed", but the checker excuses *unavailable* only by a fault. Ranks 8 and 9 closed at 3.6 s, after the cut had healed.
The job was not run again and the checker is unchanged, so this false alarm can recur, as can that of seed 601. A check as strict
would excuse such a read only if the owner and its partner had both closed before the answer.

**The promises, listed afresh,** differ from PROMISES.md in these ways.

- `ee975bb` also narrowed a promise: a killed rank that a cut hides from all its neighbours "only falls silent", so it gets the timeout and
  not 1 s. F2 has no such exception, and was not loosened. But it times only kills on their own, so no kill during a cut is timed at all.
  The documents don't say there who a rank's neighbours are, so a user can't tell which limit holds.
- PROMISES.md names two places where the checker allows less than the documents. Reads after others have closed are a third, and a
  bare job's replaced but paused process (seed 601) is a fourth.
- Neither checked nor listed as unchecked: that a join which
  times out names the missing ranks; `COSCATTER_DEADLINE` on reads and `close`; what `coscatter status` says; that no round waits for a
  recording; and that the launcher leaves nothing behind. Even load and cheap planning are the [benchmarks'](../docs/performance.md) to show.

## Scenes, and the promises listed a fourth time

Someone who had not read the library's source listed the promises afresh. The join timeout, deadlines on reads and `close`,
`coscatter status`, warnings, the launcher and kills during a cut were unchecked. Random faults rarely meet in such corners, and
where they overlap no time is checked. So new ranges of seeds play *scenes*: faults in a set order, with random victims and
delays. The older seeds play as before.

**A disk that can be mended.** An ext4 that has been shut down stays dead until its rank is killed. An immutable flag can be
lifted, but gives EPERM and cannot slow a sync. A preloaded library would miss raw system calls. So the nemesis serves each store
through 200 lines of FUSE, in front of the same ext4. That it can fail syncs alone, or reads alone, found both losses below.

**Aiming at a founding.** Syncs are slowed to 40 ms, one restart is timed undisturbed, and later second faults come at a random part
of that time. A *hit* falls between the restarted rank's start and its joining: 184 of 253 kills and pauses did. The first aim was the
survivors' stage, *founding*. It hit 26 of 49, and then none of 89, once survivors went on working meanwhile; only the count showed it.
At `3d72a56` all 6 such jobs failed by waiting, as did all 6 with dead disks. The library did not yet promise otherwise, so those checks can fail.

**What the scenes found,** from `3d72a56` to `9d97600`. The first three were cured by `d694851`, the next two by `92bfff8`, and the sixth by `2eaf046`.

| promise | seen | seed |
|---|---|---|
| 13 | **Committed blocks were deleted** when a sync failed while their store was being opened. `strace` showed a good read, a failed `fdatasync` and an `unlink` for each file. | 8000005, 9000000 |
| 4, 13 | **A whole history was overwritten** when reads failed while a store was being opened. A world of one began again at round 1, after 2,748 rounds, without a warning. | 9000002 |
| 13 | A copy that could not be read for a second stayed *lost* once its disk was mended. | 9000001 |
| J | A restarted rank whose join timed out named nobody, or itself, and not the dead rank that held it up. | 6000001 |
| 7 | `World::outcome` of a `close` in doubt gave a usage error when that close committed. | 6000002 |
| F7 | With half of the voters' disks dead, a round with bad input or a passed deadline waited until they were mended, in 5 jobs of 6. | 5000003 |
| 4 | Three failing voters of five acknowledged a failure before the two sound disks had it. All were killed 5 ms later, and it came back as *restarted*. The documents allowed that only if no disk could write. | 5000001 |

The last was settled by narrowing the promise, and the check with it: failing disks count as lost ones for a failure's reason and
number. Falsified records show that both must still stand within the tolerance.

Two alarms were the new test's own mistakes. In a world of one, the client took another tag for bad input, with nobody to differ from.
And a check excused a read that met its deadline only if the owner was paused, but a pause of
any rank may delay a read, and the documents make it *unavailable* at the deadline.

**After the cures,** each command once. No job failed, and no stall was allowed for.

| `cargo xtask chaos --seconds` | at | jobs | faults | seconds, as median / most |
|---|---|---|---|---|
| `60 --testbeds 6 --seed 4000000` | `9d97600` | 6 | 336 | a kill in a founding is named in 0.51 / 1.79, and a pause in 2.50 / 2.71 (timeout 2 s) |
| `50 --testbeds 12 --seed 5000000` | `34ea5d9` | 12 | 680 | dead disks refuse a round in 0.22 / 0.34 |
| `60 --testbeds 8 --seed 6000000` | `9d97600` | 8 | 322 | a kill during a cut is named in 0.51 / 1.10; status names the culprit in 0.63 / 1.61 |
| `60 --testbeds 12 --seed 8000000` | `9d97600` | 12 | 1,112 | a storm's end to the next commit, 0.21 / 1.83 |
| `50 --testbeds 6 --seed 8500000` | `34ea5d9` | 6 | 539 | the same, 0.18 / 1.10 |
| `15 --testbeds 3 --seed 9000000` | `9d97600` | 3 | 133 | |

The times over 1 s passed because an election was allowed, or because the caller spent part of them outside the library.

**`reused-voter` is caught now.** The first guess was the textbook race: a voter of a bare majority restarts on an old disk and
meets only the minority. That showed nothing in 12 tries, nor did 1,406 cuts and kills on slow disks. What shows it is beyond the
tolerance: a minority votes and is cut off, the rest commit, and all of those lose their disks. The job must stop as *log lost*,
and did in 32 jobs of 32. With the bug it went on, and failed the committed round, in 30 of 32.

**The two false alarms** were judged again, from their records. Both were the checker's, and both records pass now.

- Seed 136 (`9764c40`, `1b163e4`). Owner and partner had closed 0.6 s before the read was *unavailable*, which promise 3 allows.
  That alone is now an excuse. Falsified records in which either has called `close` but not returned still break promise 14.
- Seed 601 (`4897814`). The paused process had heard its commit 0.35 s before it was replaced, and stopped as *superseded* when it
  woke. In a bare job that lost its history, that is now forgiven. Falsified records in which it hears the commit after its
  replacement, a survivor hears it, or the job is stored, still break promise 4.

## The full run at `d9211cc`

Someone who had not read the library's source ran each of [the twelve commands](../tests/chaos/README.md#the-full-run) once, with the
checker unchanged. No value was wrong, no commit lost and no outcome disputed. No stall was allowed for (at most 0.00 s).
**It was not clean: one job of 132 failed, and one that passed missed promise 9's time.** The test of flat memory failed too.
None of the three was run again, and none is cured.

| `cargo xtask chaos --seconds` | jobs passed | faults | rounds committed | failed | blocks checked | reads checked |
|---|---|---|---|---|---|---|
| `120 --testbeds 20 --seed 100` | 40 of 40 | 2,439 | 15,364 | 3,254 | 318,360 | 168,603 |
| `120 --testbeds 6 --seed 3000100` | 12 of 12 | 835 | 4,265 | 955 | 74,080 | 37,232 |
| `30 --testbeds 2 --seed 1000005` | 2 of 2, **but see below** | 44 | 139 | 70 | 42,194 | 29,482 |
| `60 --testbeds 2 --seed 2000000` | 2 of 2 | 116 | 611 | 139 | 10,452 | 4,868 |
| `50 --testbeds 12 --seed 4000100` | 12 of 12 | 574 | 499 | 1,504 | 71,520 | 63,283 |
| `30 --testbeds 12 --seed 5000100` | 12 of 12 | 373 | 1,357 | 620 | 33,659 | 26,181 |
| `40 --testbeds 16 --seed 6000100` | 16 of 16 | 445 | 1,315 | 643 | 65,176 | 46,115 |
| `10 --testbeds 2 --seed 7000100` | 2 of 2 | 68 | 669 | 106 | 6,099 | 1,781 |
| `50 --testbeds 12 --seed 8000100` | **11 of 12** | 990 | 1,469 | 727 | 38,169 | 23,314 |
| `20 --testbeds 8 --seed 8500100` | 8 of 8 | 311 | 804 | 188 | 10,870 | 6,325 |
| `15 --testbeds 8 --seed 8600100` | 8 of 8 | 71 | 118 | 39 | 1,703 | 919 |
| `10 --testbeds 6 --seed 9000100` | 6 of 6 | 188 | 219 | 39 | 1,735 | 383 |
| all | 131 of 132 | 6,454 | 26,829 | 8,284 | 674,017 | 408,486 |

The scenes hit their aims: 123 kills and 65 pauses in a founding, of 142 and 73; most disks dead 114 times and all 130 times; and 32 commits
unheard by a minority. Two builds ran beside the first two commands, at the lowest priority.

**Seed 8000100 (F1): a healthy rank was blamed.** In a bare job of 5 hosts with a timeout of 1 s, ranks 6 to 9 were partitioned off for 0.78 s,
with no other fault. 0.72 s after that healed, a round failed everywhere as *unreachable*, naming rank 1. That rank was on the
majority's side and the leader's host, and never stalled. The next round committed 0.15 s later. A refusal was allowed, but not in that name, so the check is right.
It is the symptom of seeds 110 and 229 again. Our guess is that a complaint from the minority arrived late, when TCP's back-off ended.

**Seed 1000005 (9): 7.66 s from a restart to the next commit.** 22 of 40 ranks, rank 0 among them, restarted together on empty or damaged
disks, over links of 2 Mbit/s. They joined after 6.83 to 7.34 s, most within a tenth of a second of each other, so the time seems to be the founding's.
The promise is 5 s plus the fetch, which the test puts at 0.67 s. The checker does not time a restart beyond the tolerance; only the report's table showed it.

| seconds | most | |
|---|---|---|
| from a kill on its own to a refusal | 0.97 | 1,122 refusals |
| from a kill in a founding until it is named | 1.92 | 9 of 142 kills took over 1 s |
| from a kill during a cut until it is named | 1.09 | 11 of 46 kills took over 1 s |
| from a silence to a refusal, beyond the timeout | 0.65 | 0.80 in a founding |
| from a restart to the next commit | **7.66** | otherwise 2.38, and 3.00 after overlapping faults |

In all 20 kills over 1 s the victim was rank 0, and it led, so an election was due. In those scenes, a kill with no election due took at most 0.55 s.

`RUST_BACKTRACE=0 cargo xtask sim --seeds 100000` passed every seed: 395,460 faults, 4,104,362 commits and 857,541 refusals in 627.3
simulated hours. 712 jobs rightly lost their log, and 13,219 were hostile or beyond the promises. None committed a round with thousands of lots.
`cargo xtask sim --seeds 4 --ranks 2048` was **stopped unfinished** after 16 minutes. It had printed nothing, so it shows nothing.

**The test of flat memory failed.** `cargo test --release -p coscatter --test end_to_end -- --ignored --nocapture disk_and_memory_stay_flat_over_100_000_rounds`
ran once, beside the simulation of 2,048 ranks, and ended after 114 s with "rank 0 grew from 768 to 1396 KiB". It was not run again, and the cause is not known.
Another program, of 4 ranks and 200,000 tiny stored rounds, grew in steps that died away: rank 0 had 700 KiB of anonymous memory at round 1,000,
884 at 100,000 and 912 at 200,000. That looks like high-water marks and not a leak in each round, but it does not explain the test's 628 KiB.

**The promises, listed a fifth time,** added a few to those [not checked](../tests/chaos/PROMISES.md#not-checked-here), and a table of
[where a check allows more than the documents](../tests/chaos/PROMISES.md#where-a-check-allows-more-than-the-documents). The records of the last ten commands, 80 jobs, were
read again without most of those allowances. Only seed 1000005 needed one: promise 9's. All 200 reasons recalled as *restarted* were of the last failure, no number
recurred, no short pause made a read *unavailable*, no rank was blamed in a founding after it had joined, and no join named a healthy rank.
All 72 joins that failed on a disk that failed only its reads named the file.

**The replaced checks, read a second time.**

| | verdict |
|---|---|
| `9764c40`, `4897814` | Stricter than the documents, and their falsified records test both sides of the line. |
| `1b163e4` | Stricter than before: those records now break promise 14 only by what was falsified. |
| `8b8e3ff` | Promise 14's formula, exactly. |
| `8155d6e` | No limit changed. A rank that is alone cannot mismatch. A "hit" is from the start to the joining, which is a little more than the founding. |
| `33c75b6` | Its limits and names are promise 12's. One gap: the restarted rank may still be blamed after it has joined. |
| `534a3c7` | As strict within the tolerance. **Beyond it, looser than "Failing disks"**, for both reasons and numbers: see the table. This run needed neither allowance. |

## The full run at `d7cb086`

The three findings above had each had a fix. Someone who had not read the library's source ran each of the twelve commands once more, with
`--keep` and the checker unchanged. **All 132 jobs passed.** Six single-threaded simulations ran beside them, and at a low priority
a build, two small jobs and the reading of records.

| `cargo xtask chaos --seconds` | jobs passed | faults | rounds committed | failed | blocks checked | reads checked |
|---|---|---|---|---|---|---|
| `120 --testbeds 20 --seed 100` | 40 of 40 | 2,420 | 16,013 | 3,357 | 323,177 | 168,979 |
| `120 --testbeds 6 --seed 3000100` | 12 of 12 | 845 | 4,210 | 888 | 72,079 | 36,419 |
| `30 --testbeds 2 --seed 1000005` | 2 of 2 | 46 | 155 | 65 | 44,118 | 30,385 |
| `60 --testbeds 2 --seed 2000000` | 2 of 2 | 116 | 575 | 133 | 10,223 | 4,988 |
| `50 --testbeds 12 --seed 4000100` | 12 of 12 | 568 | 497 | 1,492 | 70,128 | 61,602 |
| `30 --testbeds 12 --seed 5000100` | 12 of 12 | 410 | 1,535 | 693 | 32,980 | 25,086 |
| `40 --testbeds 16 --seed 6000100` | 16 of 16 | 452 | 1,383 | 646 | 66,269 | 46,410 |
| `10 --testbeds 2 --seed 7000100` | 2 of 2 | 72 | 739 | 116 | 6,408 | 1,687 |
| `50 --testbeds 12 --seed 8000100` | 12 of 12 | 986 | 1,499 | 750 | 37,822 | 22,860 |
| `20 --testbeds 8 --seed 8500100` | 8 of 8 | 304 | 796 | 210 | 10,714 | 6,134 |
| `15 --testbeds 8 --seed 8600100` | 8 of 8 | 67 | 94 | 31 | 1,464 | 775 |
| `10 --testbeds 6 --seed 9000100` | 6 of 6 | 185 | 179 | 40 | 1,469 | 258 |
| all | 132 of 132 | 6,471 | 27,675 | 8,421 | 676,851 | 405,583 |

The scenes hit their aims: 117 kills and 57 pauses in a founding, of 142 and 70; most disks dead 126 times and all 145 times; and 32 commits
unheard by a minority.

| seconds | most | |
|---|---|---|
| from a kill on its own to a refusal | 1.03 | 1,143 refusals; one kill took over 1 s |
| from a kill in a founding until it is named | 1.95 | 6 kills took over 1 s |
| from a kill during a cut until it is named | 1.10 | 9 kills took over 1 s |
| from a silence to a refusal, beyond the timeout | 0.60 | 0.79 in a founding |
| from a restart to the next commit | 3.46 | seed 1000005; 1,395 restarts |

In all 16 kills over 1 s the victim was rank 0, so an election was allowed.

**Seed 1000005** restarted the same 22 of 40 ranks on lost disks. They joined after 2.32 to 2.94 s, and the next commit came 3.47 s after the first
of them started. It had been 7.66 s, and 5.67 s are allowed. **Seed 8000100** blamed no healthy rank. That was a race, so one clean run says little. The guarantee for
partitions has since been narrowed ("a failure can name a rank of either side"); the checker does not allow that, and no job needed it.

Then these two ran together, once each:

- `RUST_BACKTRACE=0 cargo xtask sim --seeds 100000` passed every seed: 395,476 faults, 4,103,961 commits and 857,072 refusals in 627.1
  simulated hours. 711 jobs rightly lost their log, and 13,222 were hostile or beyond the promises. None committed a round with thousands of lots.
  No simulation of 2,048 ranks was part of this check.
- `cargo test --release -p coscatter --test end_to_end -- --ignored --nocapture disk_and_memory_stay_flat_over_100_000_rounds` passed in 280 s.
  Its three ranks grew by 188, 136 and 84 KiB, from about 830, and had at most 16 files. Rank 0 had grown by 628.

**The promises, listed a sixth time,** added only a few to those [not checked](../tests/chaos/PROMISES.md#not-checked-here). Then the checker was tightened, and nothing loosened:

| | it allowed | now |
|---|---|---|
| 9 | L1's limit for restarts in scenes, after other faults or beyond the tolerance | 5 s plus the fetch for every restart that ends an episode. The old record of seed 1000005 fails this. |
| 4 | any failure that failing disks took to lose its reason | only the last |
| 4 | numbers to recur once failing and lost disks were over the tolerance | only if no other voter could write |
| 12 | a restarted rank to be blamed after it had joined | in no round that it has called |
| 14 | *unavailable* after a pause of any length | only after one of a whole timeout |
| J | healthy ranks beside the missing ones | only those whose own joins have timed out |
| all | the stalls of replaced processes to extend limits | they don't. In seed 138 one that was paused on purpose had counted as 4.56 s of a busy machine. |

All but the last have a new falsified record. The 132 records were read again with these checks, the fetch filled in where the nemesis had not yet logged it:
**no violation**, and no stall was allowed for. `short.py` passed with them, 108 of 108, at its first try and beside the simulation.

## Gates, lingering and fetches from several holders

**The promises, listed a seventh time,** had one change: a *restarted* may name nobody if rank 0 is cut off for 10 s as a founding ends.
The checker does not allow that, and no scene aims at it.

**Do jobs reach the gates?** The API does not say. But a gate hands parcels on through shared memory, so the same steps were run at `d7cb086`,
which has no gates, and at `ef11db0`. A commit counts as gated if its `bytes_shared` over `bytes_sent` grew by over 15%.
Seeds 0, 6, 8, 9 and 1000000 had 65 of 79, and the one-host seed 7, which cannot have gates, 4 of 274. So they did, but mostly with two ranks a host, and in one sweep.
The new seeds from 10000000 had 783 of 857, in up to 102 sweeps. Fourteen such jobs, with 900 faults and 1,929 commits, broke no promise but 15.

**Lingering** changed nothing that callers see. In those runs the median read took 4 to 14 ms at both commits, the median doubt came 0.2 to 0.4 ms after its deadline,
and `coscatter status` answered a busy job in 10 ms (at most 0.17 s, and 0.14 before). Jobs that had 20 cores to themselves agreed.

**Fetches.** Twelve jobs from seed 11000000 had 356 faults before an emptied rank had joined, and no violation.

**Memory is now weighed, and promise 15 failed.** `cargo xtask chaos --seconds 25 --seed 10000006 --only pause_in_turn` has a bound of 20.0 MB,
and its caller holds at most 5.8 MB between calls.

| MB gained since the join, at rest, over 18 ranks | least | most |
|---|---|---|
| `d7cb086` | 19 | 30 |
| `ef11db0` | 21 | 37 |
| `ef11db0` with `MALLOC_ARENA_MAX=1` | 16 | 24 |

`peak_buffer_bytes` never passed 7.5 MB, so it is freed memory that malloc keeps. With a budget of 64 MiB, one rank reached 137 MB, of 111 and 24.
The first guess was that malloc kept the client's own inputs, and a fixed `MALLOC_MMAP_THRESHOLD_` did make the job pass. But that also hid what the library
left behind. So malloc has its defaults, and only the inputs are mapped apart. The planted `no-credit` takes three times the bound in this job.

**Two mistakes of the new test**, both in the first run of seed 10000004. `coscatter status` was aimed at a machine that was no seed. And two reads were
*unavailable* after exactly their deadline of 1 s, during a cut. The documents allow that, but the checker did so only during a pause, since no job had
had both cuts and a deadline. It now does during a cut, damage or a slow link too, and still only after the whole deadline.

**A second reader** found those two corrections and the mapping of inputs true to the documents, and no older seed judged more loosely. But the check of memory
was looser than promise 15 in two ways, both mended. It judged only a process's last high, so a large input could excuse an earlier excess. And it allowed
every open call a second copy of its input, which the client drops once the call has begun.

**A missed aim.** In `short.py`, seed 4000000 could miss its aim, and then failed with no violation. It times one founding and aims by that, and its first can take
1 s where later ones take 0.2. With 16 such jobs at once, 2 of 8 missed at `ce07c71`, and 3 of 8 at `d7cb086`.
Now a job plays its scenes as before, and if all its kills came late, it halves that time and kills again, up to eight times. Holding back a late kill
would have been simpler, but those just after a join test something too. With 12 jobs at once on 12 cores, 24 of 24 hit, two of them by an added kill.
With the first timing made 20 times too long, 4 of 4 hit, and 0 of 4 without the added kills.

## The full run at `002d564`

Large rounds were back on the engine's thread, and staging gave its memory back to the kernel. Someone who had not read the library's source
ran each of the fourteen commands once, with the checker unchanged since `99ee086`. **All 148 jobs passed.**

| `cargo xtask chaos --seconds` | jobs passed | faults | rounds committed | failed | blocks checked | reads checked |
|---|---|---|---|---|---|---|
| `120 --testbeds 20 --seed 100` | 40 of 40 | 2,421 | 16,591 | 3,279 | 331,380 | 170,290 |
| `120 --testbeds 6 --seed 3000100` | 12 of 12 | 823 | 4,240 | 970 | 73,091 | 36,818 |
| `30 --testbeds 2 --seed 1000005` | 2 of 2 | 50 | 152 | 94 | 46,771 | 33,513 |
| `60 --testbeds 2 --seed 2000000` | 2 of 2 | 116 | 632 | 130 | 10,664 | 5,038 |
| `50 --testbeds 12 --seed 4000100` | 12 of 12 | 574 | 500 | 1,493 | 70,423 | 61,850 |
| `30 --testbeds 12 --seed 5000100` | 12 of 12 | 379 | 1,400 | 636 | 33,708 | 26,442 |
| `40 --testbeds 16 --seed 6000100` | 16 of 16 | 448 | 1,388 | 647 | 66,548 | 46,666 |
| `10 --testbeds 2 --seed 7000100` | 2 of 2 | 54 | 565 | 82 | 5,119 | 1,556 |
| `50 --testbeds 12 --seed 8000100` | 12 of 12 | 1,000 | 1,440 | 723 | 37,267 | 22,944 |
| `20 --testbeds 8 --seed 8500100` | 8 of 8 | 311 | 753 | 214 | 10,665 | 6,268 |
| `15 --testbeds 8 --seed 8600100` | 8 of 8 | 67 | 88 | 30 | 1,401 | 757 |
| `10 --testbeds 6 --seed 9000100` | 6 of 6 | 176 | 158 | 43 | 1,404 | 275 |
| `50 --testbeds 7 --seed 10000100` | 7 of 7 | 386 | 838 | 466 | 97,752 | 69,799 |
| `30 --testbeds 9 --seed 11000100` | 9 of 9 | 307 | 836 | 514 | 35,528 | 24,730 |
| all | 148 of 148 | 7,112 | 29,581 | 9,321 | 821,721 | 506,946 |

The scenes hit their aims: 125 kills and 63 pauses in a founding, most disks dead 120 times and all 143, 32 commits unheard by a minority,
1,723 calls with several sweeps, and 138 faults during a fetch. A kill on its own was heard in at most 1.08 s (1 s, or 3 with an election, are allowed),
and a restart took at most 2.95 s to the next commit.

**Promise 15 now holds** in the jobs that broke it, each run once more. Seed 10000006 with pauses gained 16 to 19 MB at rest, where it had gained 21 to 37.
The job with a budget of 64 MiB gained 65 to 83 MB, where it had gained 92 to 137. Seeds 10000006 and 10000013, with random faults, used at most 0.72 of the bound.
These jobs have at most 63 commits, so they say little of slow growth with large inputs. The default budget has not been filled and weighed.

Then, once each, and the first two together:

| command | result |
|---|---|
| `RUST_BACKTRACE=0 cargo xtask sim --seeds 100000` | All passed: 395,349 faults, 4,108,435 commits and 855,890 refusals. |
| `cargo test --release -p coscatter --test end_to_end -- --ignored --nocapture disk_and_memory_stay_flat_over_100_000_rounds` | Passed in 276 s. The ranks grew by 156, 128 and 92 KiB. |
| `cargo xtask sim --seeds 200 --many-lots` | All passed: 372 faults, and 181 jobs with thousands of lots. |
| `cargo xtask sim --seeds 32 --ranks 256` | All passed: 48 faults and 742 commits, none with several sweeps. |

## Once more, at dd2b327

One threshold of the gates changed after that run (3c17b70), so the check was repeated, under the tighter judgement of memory. The machine was not quiet: the simulator and
the tests of CI ran beside it, at a low priority. The promises were compared again. None about faults is new, and what porting.md now says of lending a core and of polling is not checked.

| each run once | result |
|---|---|
| the 14 commands of the full run | 148 of 148 jobs: 7,119 faults, 26,009 commits and 9,475 refusals. Every scene hit its aim. |
| `cargo xtask sim --seeds 100000` | All passed. The totals are those of 002d564, so these seeds may never come near the threshold. |
| the test of 100,000 rounds | Passed. The ranks grew by 208, 160 and 144 KiB. |

A kill on its own was heard in at most 1.07 s, and one in a founding in 1.80. Ranks used at most 0.64 of their bound. The slowest restart took **4.60 s** to the next commit,
in seed 1000005, where it had taken 2.95. That is within the promise. The load may explain it, which was not tested.

## The changed tests, reviewed

The fixes to repairs, formats, fencing and suspicion changed tests as well, and so did the shared page pools. Someone who wrote none of them
read each change to a test, checker or judge since 6707c7e. **Two were weaker, and each hid a step back in the system.** Both are mended.

| change | as strict? |
|---|---|
| The simulator drew first indices only for ranks below 7. | **No.** It hid a new limit, which is [gone](callers-process.md#where-a-first-index-is-kept). The workload is as it was, and the judge now checks the index too. |
| The channels' test of links that come back one by one was removed (eef84d0). | **No.** The sweep of healing times replaces its first half, that nobody is blamed wrongly. Nothing held its second, that a rank which stays down is still suspected on time, and [that had become false](suspicion.md#a-suspect-that-answers-at-once). That half is back, with its times. |
| The simulator's judge: failed seals, disks at a join, the count of copies, names under a partition | Stricter. Two excuses went, and none came. |
| The simulator's storms have a sixth kind of fault. | The judge is the same, but each seed is dealt afresh. [Two seeds](repairs-and-formats.md#left) failed in between, and no test stages the second. |
| The outside check of partitions | Its code has not changed. Only PROMISES.md moved the rule from "allows less than the documents" to F1. |
| The FUSE layer counts a disk's room. | Yes. Only the new scene sets a limit, and the older ones still fill a real ext4. It gives no room back for a deleted file, so it can't show whether deleting helps. |
| `all_ends_well` excuses a process that refused a foreign store. | Yes. Only one that the scene started on such a store, that never joined, and that said why. |
| The test of a panic in the engine moved into `world.rs`. | Yes, at the desk. An input can no longer panic there, so the open round is awaited without `Pending::wait`. |
| The test of a member's new name now empties the seed's disk. | Yes. The old scene is a test of its own, in which the older process must now be shut out. |
| The stores' tests and the flat disk count one more file, and expect damaged ones to stay. | Yes. That file is the job's name, and the limit on bytes is the same. |
| Pools: `housekeeping.rs` | Stricter. It adds the rank's pool to its private memory, under the same limit. |
| Pools: the outside check's client, and `memory.py` | Yes. No limit changed, and two checks are new. Views of neighbours' pools are left out, but count at their owners, which free a page by punching it out of the file. A dead neighbour's counts nowhere, until the first commit with its successor; then it must be gone. |
| Pools: `bench/resident.rs` | Nearly. It errs upwards while views grow. It can read low if they shrink and grow again between two looks, or if a peak falls between reading the kernel's mark and resetting it. |

**The guarantees** were compared line by line. Promise 11 had lost two conditions when its corners were reworded: that all other ranks have restarted,
and that the predecessor joined after the newer process's start. Both are back. Nothing else is weaker, but for the worlds that are now bare by default.
