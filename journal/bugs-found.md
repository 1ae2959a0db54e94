# Bugs found

Each bug that a test found, how it showed, and its cure.

## By the end-to-end tests

`cargo test -p coscatter --test end_to_end`. They were written from the contract before the node was.
On its first version (0353a47), 59 of 63 passed. The four failures were two bugs; neither gave a wrong answer.

**One dead rank cut its host off from a whole rail** (fixed in cb22592). Three tests in `crashes.rs`
read *unavailable* from an owner that was alive. A rank reaches another seat of another host through
that seat on its own host, and every detour began with the same relay. Now a channel that has been quiet
for the detour's time also probes a link of its own, off the rails, and takes it if it answers.

**A restarted rank that took the only seed again never joined** (fixed in a119f8e). It showed in 15 of
120 runs of one test, as a join that never ended. The rank posted its card to itself, and did not know
where rank 0 was; the others had no reason to post. Only rank 0's own death had been provided for. Now
rank 0 announces itself while any rank is away.
`the_rank_that_held_the_only_seed_restarts_at_once_and_takes_it_again` chooses who holds the seed, and
fails without the cure.

**A test was wrong too** (changed in a119f8e). The restart tests expected the survivors' very next call to
fail as *restarted*. If the restart is slower than the notice of the death, one round has failed as
*unreachable* before it. They now allow exactly that one, naming a victim, and also check that the
restarted ranks know the same outcomes.

**One lost its premise.** `a_merger_that_gives_no_credit_is_named_and_asking_does_the_round_no_harm` needs senders to run out of credit. After
aef2eb5 its lots were too small for that: a speaker gets only three ahead of a stopped rank, which `status` rightly named as not answering.
We first blamed the resting speaker, and a cure for that changed nothing. The test now has larger blocks and the same assertions; a second reader checked the sums.

**Another left a race to chance.** `a_woken_older_process_is_shut_out` hung once on a busy machine. The rank that it
pauses had won the only seed, so its successor could find nobody, which promise 9 excludes. Choosing the holder showed
that: it hangs with that rank, and with no other. It now runs once for each of the others.

After both cures, 19 runs of the suite in a row passed, one of them on two cores. Over 100,000 rounds
(`-- --ignored 100_000 --nocapture`) the private memory of three ranks grew by 36 to 44 KiB each, and no store
ended with more than 16 files. Run again later, they grew by 68 to 96 KiB, with the same files.

## By the model check

`cargo xtask model`; see [founding.md](founding.md). Both were suspected on reading the code, and the model gave
the runs. Both stopped a job with *log lost* inside the tolerance; neither gave a wrong answer.

**A block's label hid the log.** A rank whose saved state is damaged still has its blocks, whose labels give the
epoch and an empty tail at position (0, 0). If no voter had yet saved an entry of that epoch, the true tails were
at (0, 0) too, and the first in the merge won. An empty tail lacks what was heard, so it looked like an old disk.
At first the longer ledger won a tie. Now a label has its epoch's first ledger as its tail, so there is no tie to break.

**A disk that had been full looked old.** Voters acknowledge a *disk* failure that they cannot save. If the disk
then recovers, the next block's label knows of a failure that no saved log has. After a crash at that moment, even
a job of one rank with its disk intact refused to start. Now a log may lag behind what was heard by failures
alone, if the last is a *disk* one. (Unsaved acknowledgements have since been removed, and this with them.)

**The guarantees said too much.** They promised the same fault for a round to every process that ever heard it.
That does not hold after an unsaved failure, or when the job goes on beyond the tolerance on a witness's word.
They also blamed only *several* old disks for an unnoticed loss, where one old disk among empty ones is enough.

## By the outside check

`cargo xtask chaos`, written from the documents alone.

**A call begun behind a failed round became a round.** This one could give a wrong answer. A second thread
called `open` on the failed round, that counted as the caller hearing of the failure, and the first thread's
next `begin` was paired with the other ranks' retry. Only its different layout stopped it from committing.
Now a question changes nothing, unless it is `outcome` after a call in doubt.

**A round that all heard fail later committed under the same number.** To fail rounds cleanly on dead disks,
voters acknowledged *disk* failures without saving them: no commit of such a round can exist, so forgetting
it seemed harmless. But after a restart of the whole job the numbers recurred. The model check had already
found a second hole in the same shortcut. It is gone: without a log nothing is decided. (Ending such a wait in doubt
was tried next, and the simulator refused it: without a deadline the contract says to wait.)
A narrower form, whose numbers cannot recur, [came later](dead-disks.md).

**Healthy ranks were blamed after a partition healed**, and once a rank was blamed 2 ms after a commit that
had its vote. Links come back one by one, and silence from before still counted. Now any suspect answering
gives all silent peers another 2.5 s, and a commit wipes out the silence from before its call. (Giving 2.5 s for a
commit too broke the time bound in the simulator: a commit can be heard long after it was voted for.)

**The documents put the copy on "the next host"**, which holds only for equal hosts. Blocks were lost within
what they said was tolerated. The placement was right, since it keeps a rank to one ward; they now give its rule.

**One reset stopped 40 hosts on 2 Mbit/s links for good.** Our first guess was the detours: a full link looked
cut, so its peers sent everything again by a way that passes the same link. That was real, and now a channel leaves
its way only when it has been quiet for four of the detour's round trips more. But the test still failed. Counting
bytes by topic showed what filled the link: replies to *reads* of the hot block. They went on the control lane, ahead
of signs of life, and impatient readers asked again without limit. Now they are bulk, and a reader asks a holder
nothing more while it owes two replies.

**Healthy ranks were still blamed**, in 2 jobs of 10 of `--seconds 60 --testbeds 10 --seed 120 --only partition`.
The records show the returning ranks hearing the failure within 0.1 s of the healing, and a healthy rank named 0.7 to
1 s later. So one link was back, and the silence of another still counted. The reprieve above needs a *suspect* to answer,
and the link that is back first need not have been suspected yet. A rank can't tell on which side it was, so now
every rank that hears of an unreachable one blames no *other* for silence during 2.5 s. The named rank, the dead
and the restarted are blamed as before, so no time bound moves. Only the blame waits: lifting the suspicion itself
would stop orphans from pleading. The command then passed twice, with 743 partitions in all. Not covered: a partition that
heals just before any round has failed as *unreachable* can still get the wrong side named.

**And 40 hosts still stalled**, for 25 s and more, with `--seconds 30 --seed 1000005`. The suspects were posts, rosters,
probes and the pacer's floor. We counted each second's frames by kind and topic, with a temporary counter in
`Channels::route`. A typical second of the stall, at rank 1, whose link carries 250 kB each way:

| sent | kB | | received | kB |
|---|---|---|---|---|
| replies to reads | 77 | | posts (80 connections) | 90 |
| the same, on detours | 45 | | | |
| posts (142 connections) | 24 | | | |

It was reads again. Their replies were bounded, but never asked the pacer, and two of 10 kB for each of 39 readers
are 3 s of that link. Its queue holds 0.1 s. So all connections lost packets and backed off, the holder seemed
silent, and detours sent the replies again. Now they trickle (`channel/trickle.rs`): 16 KiB are in flight at first, more
while acknowledgements are prompt, and half when they are late. The pacer is unchanged. Seeds also no longer tell ranks
that have a roster who is missing, since those ignored it. The longest time between commits fell from 27.4 and 24.6 s
to 5.2 and 6.6 s, faults included, on a busy machine. The two cures were not measured apart. Posts still fill a seed's
link of 2 Mbit/s for as long as a founding lasts.

**One link stayed dead for 17 s after a partition had healed** (seed 3000100). **The cause is not proven.** It showed
as a lone cut, from host 0 to host 1, that got no detour for rank 3: 39 refusals, and no wrong answer. The records show
that ranks 3 and 5 could not read each other either, and rank 5 was the relay. Their link had carried nothing since
host 1 went mute for 2.6 s in the middle of a large round. A detour through host 0 hid that until the cut.

We suspected a stuck dial, and the choice of ways, but reading found no run of either that fits. So we tried plain TCP
(BBR, two namespaces, 20 Mbit/s) with such a mute spell during a transfer. Some connections were left with a hole that
only the retransmission timer fills, and that timer had grown to the length of the spell. `TCP_USER_TIMEOUT` ended none.

| | directions | stalled over 2.5 s after the healing | longest |
|---|---|---|---|
| as before | 4,824 | 162 | 4.9 s |
| `TCP_RTO_MAX_MS` at 1 s | 4,816 | 0 | 1.6 s |

That is the same kind of stall, but we never saw one of 17 s. There are two cures. Sockets now have that cap, where the
kernel offers it (Linux 6.15). And on any kernel, a link whose written bytes have stood still for 5 s is dialled afresh:
`a_connection_is_given_up_if_its_bytes_stand_still_but_not_if_they_move_or_have_arrived`. The cap has no test of its own,
and its cost on a network whose round trip exceeds a second was not measured.

We tried again later, and came close. The first trial had left the link idle after the healing, where a real job goes on. So now
4 to 10 connections shared a link of 5 to 20 Mbit/s, with bursts of up to 8 to 150 kB, one side was mute for 2.6 s, and each
connection took up its bursts again as soon as it could. The time is until all that was written before the healing had arrived.

| | directions | over 2.5 s | over 5 s | over 10 s | longest |
|---|---|---|---|---|---|
| no cure, link idle afterwards | 7,436 | 237 | 1 | 0 | 5.1 s |
| no cure, link busy afterwards | 16,144 | 1,263 | 192 | 5 | **13.1 s** |
| the cap, link idle afterwards | 3,840 | 1 | 0 | 0 | 3.1 s |
| the cap, link busy afterwards | 9,476 | 228 | 23 | 0 | 9.4 s |

In the stalled connections that we looked at with `ss -ti`, the side that had *not* been mute had most of its segments
acknowledged out of order, a few holes, and a timer as long as the mute spell, though its round trip was down to 0.2 s again.
Several such waits in a row would give 17 s, but we saw none that long, so the cause is likely and still not proven. The busy rows include plain queueing.

Two things follow. Waits of 3 s each would pass under the audit's 5 s, so before Linux 6.15 such a stall can still happen. And the
cap only shortens it. So the cure that counts is the third: a stalled link no longer hides the other detours
([channels.md](channels.md#which-detours-are-tried)). `a_cut_is_gone_round_while_the_link_to_the_nearest_relay_is_stalled` is this seed's case.

**One rank heard of a death only after the timeout** (seed 3000110: 2.46 s, where 1 s is promised). Its parent was killed
just after a partition had healed, and we infer that their channel was still on a detour. No socket of such a channel closes when
the peer dies. The others refused the round at once, but outcomes come through the parent, and a rank pleaded with the voters only
once it had given that up. Now a rank whose parent is behind a detour asks the voters for each outcome as well.
`a_rank_whose_parent_dies_behind_a_detour_hears_of_it_with_the_others` waits 10.5 s without that. Pleading whenever the parent is
merely slow would cover more, but under load it would send hundreds of ranks to the five voters.

## By reading

**A restarted rank could take its predecessor's records.** A holder queues a fetched block by rank, and every
incarnation numbered its fetches from the same start. If a slow transfer outlasted a restart, the rest of it would pass
for the answer to the new process's question, and the block would count as lost or be the wrong one. No test has shown
it. Each incarnation now starts its numbers at a place of its own.

**A shortage of descriptors destroyed a copy.** Any error in loading a block passed for damage, and the file was removed.
So a program at its limit of open files lost the copy of a rank that was down, just when it was needed. Now a shortage
of descriptors or memory only delays the load. `a_copy_that_cannot_be_loaded_for_want_of_descriptors_is_kept` holds that.

**A half-open dial held its link for 10 s.** A dial that has said its hello only listens. If the other kernel gave up during a
cut, nothing told it so. Its own frames waited until its deadline, and if it was the lower rank's, the peer's dials were all
sent away as *crossed*. A post held up the others for its address in the same way.
`a_dial_whose_other_end_vanished_in_a_cut_does_not_hold_off_the_peers_until_its_deadline` took the whole 10 s. A shorter deadline
would fail the honest dials of a crowded start. Letting an old dial give way would free only the peer's frames, and can end with each side
closing the other's connection. So a dial now sends TCP keepalives, one a second, until it is a link: a slow peer's kernel
answers them, and one that has forgotten the connection resets it. The two older tests with a network of their own were marked as
ignored, so CI had never run them. Now all three run wherever a namespace can be had.

**A disk that hung could fill the memory.** The store's queue was bounded by a round's blocks only while each round waited for it.
If rounds kept failing for another reason, such as another rank's full disk, each retry left its blocks in the queue. Now the
records of a block that is to be removed are dropped where they wait (`store/backlog.rs`); a few words for each round remain.
Holding back the next round until the disk had caught up would have turned those refusals into a wait.
`the_blocks_of_failed_rounds_do_not_wait_in_memory_for_a_disk_that_hangs` fails without the cure.

**A long read got its healthy reader blamed.** The node sorted all of a read's cells by owner in one event, and held them three
times over. One rank of three read a whole array of 9e7 cells, with a timeout of 1 s. The others' next round failed, naming it as *unreachable*, and
the process peaked at 3.1 GB, of which 1.1 GB were the caller's own. Now `Scattered::read` hands the node batches within the budget's share for
reads, each taken from 16 places of the list so that as many owners still answer at once. No round failed, the peak was 1.4 GB, and the
read took 5.0 s against 5.8 s (one run each, on a busy machine). That trial is too large to keep; the tests hold the batches' sizes and answers.

**In bare mode, a living rank's block read as *lost*** behind a firewall that rejects. With no copy to ask, a refused
dial passed for a death. It was known, and the simulator's judge excused it. But *lost* tells the caller to compute
again, and here it was untrue.

| who could say that a rank is dead | verdict |
|---|---|
| anyone whose dial is refused | A firewall sends the same reset. |
| anyone who saw the connection closed in order, and is then refused | Living ranks close links too, and that can pass a one-way cut. |
| the log | It holds only *unreachable*, which a partition causes as well. |
| its successor | True, and it already answered so. But there may never be one. |
| a rank of its host, if refused | Our first cure. But a living process can take a new name, and then refuses dials for the old one. |
| a rank of its host, if the local socket is gone | True: only the end of the process removes it. |

So a reader that cannot reach an owner asks the other ranks of that host (`results/deaths.rs`), for 1.5 s at most, and
their word counts for that one incarnation. Without it the block is *unavailable*. A host whose ranks are all dead thus
reads as *unavailable* until they are restarted: nobody is left who can know. The judge now excuses *lost* only after
a death or a restart. It finds the old rule in 1 of `--seeds 2000 --weather storm`, and passes the new in `--seeds 20000`.

## By the simulator

`cargo xtask sim`; see [simulator.md](simulator.md). A seed replays a bug only on the code that had it: the parent
of the cure's commit, or near it. Any change to a message or a timer gives every seed another run.
Only the first bug let a caller hear something wrong. The others cost time, or hung.

| seed | what showed | cause | cure |
|---|---|---|---|
| 4552, 5885 | An older incarnation was let in again, and committed rounds. | A restarted rank 0 knows no cards, and enrolled whoever spoke first. | 8c4f5c2: a rank refuses a roll call with a card that it knows to be replaced. A running process that has missed an epoch's promise stops. |
| 448 | A death was heard after more than 1 s. | The dead rank was the relay to a voter that the majority needed, and other ways were tried only after 1.5 s. | df493b6: at once, when the relay refuses. |
| 4853 | An orphan heard of its parent's silence late. | Its plea to the voters went through that parent. | 2a92c34: a suspected relay is gone round at once. |
| 50952 | A founding never ended. | A lost roll call is resent only after an echo. The receiver, by its older roster, sent every echo through a dead relay. | 9773e33: a quiet channel always probes the straight way too. |
| 721 | A read across a cut was *unavailable*, though a detour existed. | Each commit wiped out the silence of a channel that only reads used, so it never grew quiet enough for a detour. | A commit counts as a sign of life, not as a sign that the way works. |
| 4983 | A read was *unavailable* with every rank alive. | The reader counted its own pause against the owner. | 4ab7340 |
| 1952 | After a `close` in doubt, asking for its outcome hung. | The job closed while nobody held a ticket. | 94119f2 |
| 19774 | The same question waited for ever when the others had closed and left during a partition. | Only the call itself ended after three timeouts. | 3b61b3b |
| 29431, 30353 | `close` hung when a parent restarted just after it. | The new parent acknowledged pulses, so it never counted as away. | bffff4d |
| 11450 | A new incarnation never joined, and an older rank 0 never stopped. | The seed had passed to a process that knew nobody, while the job missed nobody. | c7736a0: rank 0 announces itself every 3 s. |
| 64, 1361 | A forged message made `raft` panic. | It trusts its peers' terms and indices. | 5f4a901: they are checked first. |
| 2742 | A forged ledger made a read panic. | The read took its sizes from the record. | d61f0c5 |

Five more needed a rank to restart with a wall clock behind its predecessor's. Each left the job unable to found an epoch.

| seed | cause | cure |
|---|---|---|
| 371, 942 | Rank 0 took a greater name and called the roll in one turn, and only then were its channels renewed, which lost the call. | 7acd4e6 |
| 2194, 2296 | Only the sender of a post was told that it was outranked, not those whose cards a seed passed on. | ddf5c34 |
| 2987 | A seed did not pass on a card that its own, older, roster already had. | 0799917 |
| 10817, 13880 | Two successors of one predecessor both took its name plus one. | 5d5ea71: plus a random amount. |
| 2396, 15244 | The only ranks that knew the predecessor's card never said so. Announcing the cards of rank 0 and the parent (ddf5c34) cured the first seed, but was not enough. | 0f5a846: all known cards, 16 at a time. |

**Not cured then** (seeds 39750, 66043, 68803). If a rank joins with a clock behind that of a dead predecessor whom nobody
knew, and that one's last post arrives later still, the post looks like a newer start. The living rank stops as
*superseded*, and must be restarted. No answer is wrong.

**The simulator was wrong too.** A dial whose node had lost the card waited for ever, where the runtime fails it
(seeds 2706, 5246). A caller stopped for good after a `close` in doubt (657). The judge demanded reads while TCP was
still backing off from a healed cut (4279), and took an older incarnation that began its own epoch late for one let in
again (7583). It could not tell whose writes counted when two incarnations of a rank took turns (6516).
It took a round of 15 s over a very slow network for a hang (72755).
It also held runs to promises that docs/guarantees.md does not make; simulator.md lists what it excuses now.

**A process that was paused before it joined could take its rank back**, from a successor whose clock was ahead: it
looked like a restart whose clock is behind. One that knows that it was paused now gives way. That leaves a pause too
short to notice, or a cut. Both cases needed an order of starts that is no wall clock: [succession.md](succession.md).

### Of 900,864 seeds

Each has a staged test, in `scale/overlaps.rs` or `commit/log/tests.rs`, which failed before its cure and needs no seed.

| seed | what showed | cause | cure |
|---|---|---|---|
| feud 50039231 | A restarted rank 0 never joined. | A process with a fast clock called the roll and died. Only then did the old log begin the epoch of an earlier one, which took the seat back. The seat forgot the greater name, but the links' roster did not: posts accepted the next process, and every link refused it. | The seat keeps that claim and refuses lesser names, and orphans announce it. |
| hostile 50093362 | `raft` panicked. | A forged append named a term below that of the committed entry, and `raft` searched back for it into the compacted log. | It is refused first. |
| aftershock 50079631, 50096732 | A rank heard of a death after over 1 s. | It began the epoch late, and only then started the 400 ms of grace for its replaced parent. | It asks the voters for outcomes as soon as the parent is replaced. |

**Refusing lesser names was half of the first cure.** It passed the staged scene with a seed on another host. Where rank 0 is the only seed nobody hears its claim, so nobody can refuse it,
and the scene still hung. No seed had shown that.

**Others like the panic.** No unit test had a log long enough to be compacted. A property test now sends such a follower, and a leader, runs of messages of every kind with numbers near its own.
It found this panic in its 18th case, and no other in 50,000 (`PROPTEST_CASES`).

### Of 100,000 more seeds of each weather

These replay at 4022cf9.

**Storm 90094083, a newer process stopped: the check was wrong.** Two processes of rank 1 started 65 ms apart, and the older one's wall clock was ahead by 0.4 s.
Posts took longer than 65 ms, so no age could prove the order. The ranks saved an epoch with the older one, and their rank 0 was replaced before it began.
The newer one asked for 3 s, and yielded by the wall clocks. Promise 11 allows that for starts under a second apart, and did at 6707c7e.
The umpire allowed it only once an epoch had *begun*. Our first suspect, the seat's memory of the greatest name, had no part in it.

| option | verdict |
|---|---|
| Let the newer one win. | It can't know that it is the newer. |
| Let it wait until the epoch begins, and yield then. | The same end, later. |
| Excuse all close starts with reversed clocks. | Within the promise, but it would miss a process that yields to one that is no member. |
| **Also count a process that another rank's disk has as a member.** | Chosen. `scale/twins.rs` stages it, and plants a stop without each of the three conditions. |

With that check the seed runs on to its close. An older twin that was renamed before it was saved is not excused, nor is one that ranks hold as a member only in memory.

**Aftershock 90083723, rounds did not fail in time: not cured.** Voters 1, 2 and 4 answered a roll call while they served epoch 2, and had promised epoch 3. Then the old log handed over,
and a rank that answered later named epoch 3 as the last. By those answers no voter served it, though four did by then. `Evidence::handover` needs one, so rank 0 sealed all ranks.
Rank 5 had just died, and rank 6 fell silent in the next attempt. Sealed ranks have no log to fail a round with, so they waited, and named both.

Rank 0 could call the roll again when the answers straddle a handover, or count voters that have only promised. The first needs an argument that it ends, and the second changes a rule
that the model checks. Neither was tried. The guarantees list it as a known violation.

### A campaign during the save of a snapshot

Feud seed 90002387, at 4022cf9: `raft` panicked with "unexpected error getting unapplied entries [1, 21)". No peer lied. A snapshot replaces the entries
in memory at once, but we moved raft's `applied` only once the disk had saved it. A voter whose election timeout came in between
looked for membership changes in the entries after `applied`, which were gone.

| cure | for and against |
|---|---|
| **A snapshot counts as applied when it is taken in** (chosen) | It is true: its ledger is reported as decided then. It sets a public field, since `advance_apply_to` refuses what is unsaved. Acknowledgements and requests for votes still wait for the disk. |
| Stop the election clock until the save ends | The same clock ends the old leader's lease, so the voter would ignore candidates for a further timeout. |
| Keep the old entries until the save ends | Those between the old log and the snapshot were never there. |

**The property test had missed it** because its voter had no disk and its runs no pauses. A second one adds timeouts, and saves that are late or fail.
It finds this panic within the default 256 cases. Two more panics came of the search, both of which need a forged message, and both messages are now refused:

| message | what happened | found by |
|---|---|---|
| A vote for a candidate whose request still waits for the disk | `raft` asserts that a new leader's log is saved. | reading its assertions |
| A snapshot at the committed index, with another term | `raft` took it and the store did not, so they disagreed on the last index. | the new property test, in a run of up to 1,000,000 cases; 50,000 had passed |

Each of the three has a staged test that failed first. After the cures 2,000,000 cases passed, and so did the 2,000 feud seeds from 90001000.

## I/O errors that pass

**Three losses of committed data**, found by the outside check once it failed reads and syncs *while a store was being opened*
(`cargo xtask chaos --seed 9000000`, and seed 8000005). The store took an I/O error for damage, on the guess that it means a bad sector. But a disk
that drops out for a second gives the same error for every file, and on one machine for blocks and copies alike.

- A sync that failed at the start deleted every intact block.
- A read that failed at the start made the store a new one. A job of one machine began again at round 1, without a word, and overwrote its history.
- A read that failed later gave up the copy that was being loaded, for good.

Now only bytes that were read and are wrong count as damage. The price is that a real bad sector needs a person: the start fails, and says which file
to remove. The simulator could not have found these, since its store is not the real one, and its judge excused blocks that a failing disk could not load.

The same scenes found two errors that misled. A restarted rank whose `join` timed out named nobody, or itself, instead of the rank that was
still dead; survivors now tell the seeds whom they miss. And asking for the outcome of a `close` in doubt gave a usage error when it went through.

## A close that raced a seal

In `--replay 28333 --weather feud` at 3d72a56, some ranks were sealed and ignored the news that the job had closed. The others had heard it, and ignored
the seal. Each side waited for the other for ever. A sealed rank now still hears of a close, since its founding can then never end. With that change
alone the seed passes. 12,000 storms that all close early did not hit the race again, even without the cure.

## After the check at f3bb8fc

None of these three gave a wrong answer. [chaos.md](chaos.md) has the run that found them.

**A rank's heap crept up by about 16 bytes a round**, and the test of 100,000 rounds failed. Counting live allocations showed no leak: they stayed
at 165 KB while the heap passed 2 MB. A source took 64 KiB for each batch, and shrank it in place if it stayed short. The small block then pinned the start
of the hole, so the next batch needed new ground. A short batch is now copied. Growth over 100,000 rounds fell from 628 and 1,500 KiB to 132 to 152.

**A restart of 22 ranks of 40 took 7 s**, on links of 2 Mbit/s (chaos seed 1000005). Every orphan posted all 40 cards to every seed twice a second,
which filled the seeds' links, and the posts that settle each succession queued behind them. Our first guess, repeated roll calls, was wrong: there were five.
A rank now posts all cards only every 30 ms for each rank of the job, and at least every 1.2 s. The same seed had joined after 4.8 to 7.3 s, and now did after 1.6 to 2.6 (two runs each).

**A healthy rank was blamed after a partition just short of the timeout** (seed 8000100; timeout 1 s). TCP brings links back one by one, and a rank that had been cut off
gave its verdict on the last. That cause is inferred from the record. Other peers got a reprieve only once a *suspect* answered, and there had been none. Now an answer after half
the time of silence puts other verdicts off too, by at most 0.6 s, which is what the promised bound leaves. That narrows the window and does not close it, and the guarantees now say so.

A second reader found two small risks in those cures, neither seen in a run. A full post that is lost is not repeated for up to 1.2 s; that is left. And a rank that was already suspected
could count as only slow again during the 0.6 s, so that any frame from it gave all quiet peers the longer reprieve. Now only peers without a verdict are spared
(`a_link_that_comes_back_does_not_take_back_the_verdict_on_another`). One reprieve for both cases was weighed, and not built. At 2.5 s, the end of any long pause would put the
verdict on a dead host off to the timeout plus 3 s. At 0.6 s, a suspect's answer would no longer give TCP the time to bring back the other links.
That reader also found the tighter outside checker (e05b047) only stricter.

## Three starts within a second

**An older process was let in after a newer one had been a member** (feud 90013051 at 4022cf9, 1 in 100,000; promise 11). No answer was wrong.
Three processes of rank 0 started within 0.15 s. The third joined, and later stopped. The first then beat it by wall clocks, as close starts may,
and joined. The second beat the first by age, and joined too, though both age and wall clock put it behind the third. Each step was right
for its pair, but the two orders together make a cycle, and a seat remembers only its last member.
We suspected 4d06b7d, which had just changed the seats. The scene fails without that commit too.

| option | why not |
|---|---|
| Excuse it in the judge. | Promise 11 lets wall clocks order two close starts. Here they agree with the ages. |
| Never beat a member by wall clocks. | With true clocks the newer of two close starts would stop ([succession](succession.md), seed 15057). |
| Seats remember beaten members. | The second could still prove itself to the first directly, and stop it for nothing. |
| **The winner by wall clocks stands for the loser's start too.** | Chosen. Its claim says by how much that may be later, and a proof by age must clear both. |

A process that started between the two is within a second of both, so wall clocks decide. The winner takes a new name, which voids
earlier proofs against it; that case came from reading, and no test stages it. Claims are saved, so the state and the blocks go to version 4.
The scene `a_process_that_a_member_beats_by_age_and_by_wall_clock_stays_out_when_an_older_twin_has_won` failed first.

## In the exchange by tiles

None of these gave a wrong answer. `exchange/tests` runs exchanges without nodes, under seeded lag; 6,000 of its jobs did not jam.

| bug | found by | cure |
|---|---|---|
| A link counted as fast until it was measured, so a job's first large round went unmerged. The plan balances merged entries: a link took 1.59 shares and a merger 2.44. | `at_scale` | A round with a plan merges until the link is known to be fast, and a block that the plan relieves is merged on any link. Now 1.01 and 1.04. The second rule alone left 1.26 under `zipf`, since raw and merged entries differ in size. |
| With a budget of 10 MiB a rank took 14.5 MB of the 12.9 allowed. A pass now fills its pool, and a rank with hardly any writes already takes 4.5 MB. | `at_scale` | The pool gives up 2 MiB: 11.7 MB. Our first guess, accumulators left from a round with other values, could not be made to break the bound. |
| A superseded rank whose own pool had been spoilt took an index from it, and panicked. | seeds 1669 and 3996 | The slot is bounded first. |
| A rank that set off early took a spare table with an earlier round's widest digits, and the plan's band then filled beside it: 2.5 MB of tables where 2.0 were allowed. | reading | When the plan comes, the sums move to a table that fits. Holding the band back would jam a streaming source. |
| A round in which all ranks had set off still sent a plan down the tree. | a count of messages | Only rank 0 follows it. |
| Where partitions are coarse, such a rank also took a *tile* from its spoilt pool, found no bucket for it, and panicked. | seed 3184 | The round fails there as inconsistent. |
| The library's code grew, and a rank with a budget of 10 MiB took 12.5 of its 12.3. | `at_scale` | The pool gives up 3 MiB, but keeps 2. **Budgets under 10 MiB are not cured**: 9 MiB took 11.4 of 11.3. A pool of 1 MiB cures them, but then the test that no link stops for a slow host streams. With 10 MiB in its place, one of that test's links idled for 5 to 8% of the step, where it allows 2; we have not found why. |
