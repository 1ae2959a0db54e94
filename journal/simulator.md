# The simulator

**The problem.** The faults that matter fall into windows of a millisecond, and real processes can neither be aimed
at them nor replayed. The core has no sockets, disks or clocks, so `crates/coscatter-sim` gives the production `Node`
seeded ones. What it found is in [bugs-found.md](bugs-found.md).

```
cargo xtask sim --seeds 100000              # names each seed that breaks a promise
cargo xtask sim --replay 448 [--frames]     # prints that run
cargo xtask sim --seeds 8 --ranks 2048
cargo xtask sim --seeds 200 --many-buckets      # --many-lots in the runs below
cargo xtask sim --seeds 30 --beyond-budget
cargo xtask sim --hosts 1000 --writes 20000
```

## Choices

**Links are modelled, not messages.** A network that drops messages at random is simpler, but the runtime never does
that, and the node's liveness rests on what it does do: refused dials, resets, TCP's back-off, and which incarnation
a link is for. So `net/` follows the rules of the runtime's links. Several of the bugs needed that. The price is a second
copy of those rules, which had a bug of its own.

**Each seed has one weather.** Under arbitrary faults nearly any refusal is excused, so nothing could show a needless
or a late one.

| weather | share | faults | checked beside the answers, outcomes and recovery |
|---|---|---|---|
| mild | 20% | resets, damage, and one short pause, slow host, or cut or lossy path at a time | no round is refused |
| single | 20% | one rank or host dies, goes silent or fills its disk | the 1 s, timeout + 2 s and 5 s bounds; reads from the copy |
| storm | 50% | all of them on top of each other, with partitions, lost disks, skewed clocks and older incarnations | |
| hostile | 10% | the same, with forged messages and stores | only that nothing panics or queues without bound |
| disaster | on request | the whole job crashes as a round is decided, and half its disks go bad | |
| feud | on request | one rank is started up to four times in a row under wrong clocks, and each process is paused, cut off or killed soon after | |
| aftershock | on request | a rank dies or is paused during the founding for another's restart | the same bounds ([handover.md](handover.md)) |
| partition | on request | one partition at a time, which mostly heals within 2 s of the timeout | no rank of the side with most voters is named ([suspicion.md](suspicion.md)) |
| blight | on request | most disks fail, and their ranks crash meanwhile ([dead-disks.md](dead-disks.md)) | |

**Faults are aimed.** The nemesis waits for a cue (a save, a seal, a post, a bulk frame, an outcome) and strikes a
moment later, at the rank that gave it or at one with a role. That was not enough for the planted reused voter: the
first storm to show it was seed 220 at 29f9bd6, and 4,306 a few commits later. Hence the disasters, where it is seed 136.

**Budgets go below the legal least**, down to 128 KiB, so that a few thousand writes need several sweeps and passes.
Each run of many seeds prints how many jobs really took those paths.

**Legal budgets with large inputs are on request**, since a round of millions of writes costs a second. `--beyond-budget` has 2 to 4 ranks with the least legal budget, and
by turns inputs of half that budget, of twice it, and a few writes into an array of 1,000 budgets. It sets only sizes. One test, `jobs_in_a_storm_commit_rounds_by_every_way_of_the_exchange`,
says which mechanisms they reach. For that array the reference became sparse, and of a block over 2^24 values the judge reads the touched ones and their neighbours.

**Thousands of lots are on request.** Staging takes another path when a pass has over 2,048 lots, and none of 2,000 ordinary seeds has so
many. Giving them to a share of those would have changed their runs, and costs seconds a seed. So `--many-lots` has 36 to 64 ranks,
blocks far beyond the budget, quick hardware and any weather, and aims most faults at a bulk frame anywhere in a round.
In `--seeds 200 --many-lots` at 7f5d05a, a counter added for the purpose saw 159 jobs stage in bundles, 104,189 times in all, and 23 of those
jobs also had rounds of several passes. There were 374 faults, 4,128 commits and 858 refusals, and no wrong answer. Seeds 94 and 97 were called *spinning*
while they committed round after round: the allowance of steps was made for rounds with few lots. Every job now
[makes up for steps by committing](simulator-limits.md). Staging has been rewritten since. At fd57544 the same counter saw
bundles in 27 of the first 40 such seeds, all of the first 8 among them, and in none of 2,000 ordinary ones. `--seeds 60 --many-lots` passed.

**A wrong guess:** that the bugs would be in the exchange or in the rule for taking over the log. No judged run gave a
wrong value, or lost a commit within the tolerance. Most bugs were in how ranks find each other.

## What the judge excuses

Most excuses were added after a seed had failed. So a developer who wrote none of the simulator held each against the
contract, and narrowed those that were wider than their reason. docs/guarantees.md now states every limit that is left.

| excuse or correction | verdict | now |
|---|---|---|
| Beyond the log's tolerance a job may stop with *log lost*; with an old disk among those it is judged no further. | A true limit. | The same. |
| There, a failed round may get another fault, or its number again. | Too wide: two *current* ranks could disagree. | Only if no living current process heard the first. |
| There, replaced voters may fail rounds among themselves. | Too wide: even one that committed with their own writes. | Not that one. |
| There, *bad input* and *mismatch* need no cause. | Not needed. | Removed. |
| After *history lost*, a dead process may have heard a commit that is gone. | The contract allows a new history, but the guarantees claimed promise 4 without exception. | Stated. |
| An older incarnation that runs while a history is lost ends the judging. | A true limit: nothing is left to know it by. Values go unchecked from then on. | Stated. |
| So does a replaced process that never joined, and is taken for a restart. | **It hid a breach** of promise 11, within the tolerance: see below. | Removed: the library was cured ([succession.md](succession.md)). |
| A process whose clock is behind a predecessor's may stop as *superseded*, even after joining. | **A breach** of "a restarted rank catches up", which costs another restart. The judge also counted its intact disk as lost. | Only beside a *twin*: a process that started under 1 s before it, by a later wall clock, when one of the two has joined. |
| Reads may then be *unavailable*, or in bare mode *lost*. | Too wide: any read of any rank. | Removed. |
| In bare mode a living rank's block may read as *lost* behind a firewall that refuses. | The error is untrue, but a refusal is the only sign of a death, and a dead rank's block must read as *lost*. Too wide: it lasted for ever, and covered *unavailable*. | Removed: the library was cured (see [bugs-found.md](bugs-found.md)). |
| After the close, any read may fail. | Too wide: a stored block is never *lost* for that. | *Lost* only in bare mode, once the owner has exited. |
| Reads may be *unavailable* for 5 s after a cut heals. | A true limit, TCP's user timeout. But it was weaker than what it replaced: the last reads were excused, and never repeated. | They wait for the 5 s, and must succeed. Stated. |
| A rank that is away at the close may be left behind. | A true limit: somebody must leave last. It is in doubt or has not joined, and hears nothing wrong. | Stated. |
| An older incarnation may begin, late, an epoch that was founded before it was replaced. | As strict: a current process with it in its roster still fails the run. | The same. |
| A job is stuck only after three more of its slowest rounds. | A longer limit, but no promise bounds a round's time. A hang still fails, and the promised bounds are checked apart. | The same. |
| The end-to-end tests allow one *unreachable* before *restarted*. | Right: a death must be reported within 1 s, before anyone can know of a restart. They allow one, naming a victim. | Stated. |

**The breach.** In `--replay 3236 --weather storm`, a process of rank 0 is paused before it has joined. Its successor,
whose clock is 0.65 s *ahead*, joins. The first wakes, finds a rival that started in its future, takes it for a
predecessor with a fast clock, and takes the rank back. From its side the two cases are the same, so a cure needs
an order of starts that is not a wall clock. [succession.md](succession.md) has it.

In storms, reads are held to succeed only at the end. Their values are always checked.

The narrowed judge passed `--seeds 3000`. Before its last change, the one about clocks, it also passed `--seeds 1000 --weather disaster`
and `--seeds 3000 --from 3600 --weather storm`, in which the takeover showed three times (5639, 5990, 6468). The results below are of the wider judge.

## A second review of changed tests

A developer who wrote none of them held every change to a fault test since b2deb9b against the tests as they were then.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| Twins (c7115a5) | Too wide: an older process that got in under any skew ended all judging. | Stricter. Each run that it excuses was excused or unjudged before. Once a twin has won, the two may change places again unnoticed; values and outcomes are still checked. |
| The woken process (bd21798) | Yes: with the sleeper holding the only seed, it waited for what promise 9 excludes. | It dropped that case. A new test has it: the sleeper wakes, its successor joins, and it is shut out. |
| Writing after a lost reset (7c8d3e4) | Yes. TCP repeats unacknowledged bytes, each repeat draws a reset, and `TCP_USER_TIMEOUT` ends it in 5 s. It never hangs with a full buffer. | Yes, and still harsher than TCP: only a new write draws the next reset. |
| Loads that answer *not now* (541006b) | No; this is one more fault. | Yes. It excuses nothing. Seeds that load from a bad disk now take another course. |
| `SIGXFSZ` blocked in the tests' ranks (541006b) | No. | **No:** the library's threads inherited the mask, so a full disk no longer showed that they block it themselves. It is now blocked after joining. |
| The model's failing disks dropped (845490d) | No, and they passed. | **No:** with one kind of fault left to propose, two leaders could not differ on a round's fault. They are back, at 6 s. |

**Feud 4306 failed then, within a stated limit** ([in full](succession.md#what-a-second-reader-found)). Two of three voters are started on empty disks, which is one too many, and the
job goes on by the third's word. Their older processes still run, cut off from the seed. Being a majority, they fail rounds 18 to 56 among
themselves and commit none. The job later commits its own 36 and 37. The judge excuses that only if the job's outcome is heard first.
It was not widened; the guarantees now spell the case out.

The same reader found no wrong answer in the new data path. Two tests were added: a head start ignores the messages of
another call (it fails if the address is not compared), and sums added four at a time equal those added singly.
240 random exchanges, 192 of them with overlapping passes, gave exact answers; that test was not kept, at 50 s on ten threads.

## Results

| `cargo xtask sim` | at commit | passed | faults | rounds committed, refused |
|---|---|---|---|---|
| `--seeds 100000` | 3b61b3b | all | 395,056 | 3,812,110 and 842,038 |
| `--seeds 10000 --weather disaster` | 0227c03 | all | 26,553 | 111,395 and 20,764 |
| `--seeds 2 --ranks 2048` | 29f9bd6 | all | 4 | 18 and 7 |
| `--seeds 6 --from 2 --ranks 2048` | 9773e33 | all | 11 | 178 and 27 |
| `--replay` 0 to 5, `--ranks 2048`; 1 to 16 minutes each | d7cb086 | all | not kept | not kept |

Of the 100,000 jobs, 85,951 closed, 743 rightly stopped with *log lost*, and 13,306 were hostile (about 10,000) or went
beyond the promises. Committed rounds had several sweeps in 22,195 jobs, several passes in 3,254, credit stalls in 9,961, moved
ranges in 23,697, resends in 24,932 and detours in 13,754. That was 616 simulated hours, in 12 minutes on 12 threads of a
busy machine: 49 ms of CPU a seed. A seed of 2,048 ranks takes 2 to 7 minutes and over 3 GB.

`cargo xtask test` runs the first 300 seeds, 50 disasters and 50 feuds for each core, a job with many lots for every four cores, and two jobs of 128 ranks.

The planted bugs are caught by `cargo test -p coscatter-sim`: an inexact sum at seed 0, a vote before the sync at 1, a
doubled frame at 2, an uncommitted read at 3, a reused voter at 136. In a release build, planting them changes no frame of any run tried.

## Very many hosts

`cargo xtask sim --hosts H --writes W [--direct]`: hosts of 2 and 3 ranks by turns, 500 Mbit/s links, 30% of the writes on
0.1% of 50 W cells, every cell checked. A link's *floor* is 8 bytes for each distinct cell of other hosts that its host writes, and
for each written cell of its own. Bytes are of frames in the busier direction, without TCP's headers.

| H | ranks | W | plan | most links | most control messages | busiest link, kB | highest floor, kB | mean link / mean floor, kB |
|---|---|---|---|---|---|---|---|---|
| 40 | 100 | 100,000 | adaptive | 60 | 56 | 3,102 | 2,544 | 2,457 / 2,131 |
| 40 | 100 | 100,000 | direct | 60 | 56 | 4,312 | 2,544 | 2,421 / 2,131 |
| 200 | 500 | 20,000 | adaptive | 300 | 64 | 567 | 384 | 438 / 321 |
| 200 | 500 | 20,000 | direct | 300 | 64 | 1,445 | 384 | 427 / 321 |
| 1,000 | 2,500 | 20,000 | adaptive | 1,500 | 52 | 864 | 348 | 625 / 290 |
| the same, at 84b620b | | | adaptive | 1,500 | 53 | 765 | 348 | 595 / 290 |
| the same, at 002d564, with [gates](gates.md) | | | adaptive | 1,500 | 60 | 732 | 348 | 597 / 290 |
| the same, at 84b620b | | | direct | 1,500 | 54 | 6,379 | 348 | 628 / 290 |

Control messages are those that one rank sent and received in the round for sampling, planning, liveness and the commit.
They don't grow. A rank has 1.5 links a host because one of a host of two also speaks to the third seats.

At 1,000 hosts the busiest link carries 2.5 times the highest floor. That is a fixed cost, not skew: each rank sends
each other host a parcel and an acknowledgement, of about 14 entries here. No link passed its own floor by more than 519 bytes
for each other host, or 173 for each of its three ranks. With that job, in simulated time: the ranks joined in 60 ms; all
heard of a killed rank after 0.51 s, and of its silent host after 10.5 s; the retries committed 0.13 s and 0.21 s after the restarts,
on empty disks. Computing takes almost no simulated time, so these are not predictions. The run took 11 minutes and 15 GB.
At 84b620b the refusals took as long, and the retries 0.15 s and 0.23 s.

**16,384 ranks, calculated**, as 2,048 hosts of 8:

| cost | rule | at that size |
|---|---|---|
| links of a rank | hosts + ranks on its host - 2 | 2,054 |
| control messages of a rank, a round | fixed by the tree's arity; 8 ranks a host give up to 15 children instead of 10 | about 100 |
| depth of the tree | log8 of the hosts, plus one | 5 |
| fixed bytes on a link, a round | 173 x ranks on the host x other hosts | 2.8 MB: 45 ms at 500 Mbit/s |
| the same beside Tidewater's 40M writes a rank | the floor is about 1.7 GB | 0.2% |
| a roll call, once a founding | 36 bytes a rank, plus its host's name | about 1 MB to each child |

So small rounds on very many hosts are bound by that fixed cost, and Tidewater's are not.

## Not covered

The runtime: its sockets, rings, store and threads are stood in for, and the chaos test has them. A one-way cut here lets the
other way flow, where TCP would soon stall both. Memory is checked by the node's own count and the links' queues, not by the allocator.
Clocks differ in their offset, never in their rate.

## Repeated on later commits

At ee975bb, `--seeds 100000` passed all seeds: [chaos.md](chaos.md) has the counts.

At f7f125f, with the tightened judge, `cargo xtask sim --seeds 100000` passed all seeds in one run: 395,183 faults,
4.1 million commits and 842,214 refusals. 13,271 seeds were hostile or went beyond the promises, and so were not fully judged.

At 021790c, with assertions, 100,096 new seeds from 50000000 of each of the nine weathers: **17 of the 900,864 failed.** None gave a wrong answer or lost a commit.
Mild, storm, disaster, blight and partition passed all. [The messages](results/simulator-021790c-failures.txt) are kept, and at that commit `--weather W --replay SEED` shows each.

| weather | failure | seeds |
|---|---|---|
| single | promise 9: no commit within 5 s | 50014479, 50034215, 50036074, 50039549, 50054126 |
| aftershock | the same | 50009696, 50034215 |
| aftershock | promise 12: a rank has not heard of a chain of failures in time | 50066759, 50079631, 50096732 |
| aftershock | the job is spinning | 50009365, 50020532, 50036669, 50074037, 50082040 |
| feud | a restarted rank 0 stays founding, and the others find it unreachable | 50039231 |
| hostile | a panic in raft's `handle_append_entries`: "term(2) must be valid" | 50093362 |

Two of them passed at later commits, by chance. The other 15 had five causes. Three were [bugs](bugs-found.md#of-900864-seeds), and two were
[faults of the simulator's own limits](simulator-limits.md).

After those cures, `cargo xtask sim --weather W --from 60000000 --seeds 3000` passed every seed of every weather: feud and aftershock just before 9d0c830, the others at it or within a few commits.
The 100,000 seeds have not been run again. Core-seconds are for 1,000 seeds, with assertions, on a busy machine.

| mild | single | aftershock | partition | storm | feud | disaster | blight | hostile |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 80 | 199 | 599 | 236 | 49 | 64 | 26 | 54 | 18 |

From the same first seed, 36 of `--beyond-budget` passed at 4.5 core-seconds each, 24 of `--many-hosts` at 0.5, and 16 of `--many-buckets` at about 20.
Of the 36, 35 committed rounds with several passes, 25 with streaming and 11 with sorting.

At 4022cf9, with assertions, 100,000 new seeds from 90000000 of each of the nine scenarios: 4.13 million faults and 86.3 million commits. **Four seeds failed.**
None gave a wrong answer or lost a commit. [bugs-found](bugs-found.md) has each.

| scenario and seed | failure | |
|---|---|---|
| feud 90013051 | promise 11: an older process was let in | cured in 05fc703 |
| feud 90002387 | a panic in `raft` | cured in 1e7b3e4 |
| storm 90094083 | a newer process was stopped | the check was wrong, and is replaced in 90e6aa7 |
| aftershock 90083723 | promise 12: rounds did not fail in time | **not cured**; a [known violation](../docs/guarantees.md) |

At ceae9f8, 15,324 new seeds from 95000000 passed, with 59,272 faults and 572,153 commits: 300 to 3,000 of each of the nine scenarios, 100 of `--many-hosts` and 24 of `--beyond-budget`; so did 19 jobs of the chaos test, with 1,122 faults.
