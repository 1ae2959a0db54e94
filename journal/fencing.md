# Fencing: the seeds that still failed

**Decision.** Four rules were added to [succession](succession.md). Each says that a process may act only on evidence as good as can be had.

| rule | where |
|---|---|
| Who the members are is saved, and their ages go on by the machine's uptime. | `commit/members.rs` |
| A founding carries each process's age by its own word, up the tree and down again. | `News` in `commit/founding.rs` |
| A rank begins every epoch that it slept through before it promises the next. | `hear_news` in `commit/orders.rs` |
| A rival's time to answer runs only while there is news of it. | `GRACE_STEP` in `commit/succession.rs` |

## The problem

At 6707c7e, 9 of the 160,000 seeds from 7,000,000 failed under `--weather feud`. None gave a wrong value. Earlier runs had shown the same kinds,
and each had become one more sentence in promise 11.

**Why no check had caught them.** The simulator did, at about 1 seed in 20,000. But every change runs only the first 1,600 feuds, and deals
all seeds afresh, so a failing seed passed after any commit, cured or not. Each situation is now staged by hand in
`coscatter-sim/src/scale/scenes.rs`, or as a unit test. Each scene was seen to fail on the old code.

| seeds | what showed | cause |
|---|---|---|
| 7051333, 7128016; earlier 58643, 57608 and blight 9188 | An older process took the rank. | All ranks that had seen the newer one join had restarted, and no disk knew of it. |
| 7027698 | A rank began an epoch with a process that had been shut out. | It had slept through one handover, and promised the next. It then heard of the first from a stale neighbour, after the others had begun the second. Nothing could commit there, but its caller was shown that roster. |
| 7123255 | The newest stopped. | Two starts were 0.44 s apart. A partition used up the newer one's 3 s to prove its age, so wall clocks decided at the first news after it. |
| earlier 32686 | The newest stopped. | Its dead predecessor's age was known only from a post that had been 3.5 s late. |
| 7114910, 7116010, 7117760, 7127051; earlier 4306 | A replaced majority had failed a number that the job then used. | [No implementation can avoid it.](#what-no-implementation-can-avoid) |
| 7059872 | A read was *unavailable*. | [The umpire's own restart.](#what-no-implementation-can-avoid) |

## Options for remembering the members

| option | why not |
|---|---|
| Save each member's start by its wall clock. | The promise is "whatever their wall clocks say". |
| Save only when the epoch began, and stop any outsider that ran before. | The newer process loses if the older one joined first. |
| Every rank saves every member. | A voter saves its state with each entry, in at most 60 KiB. |
| **Each rank saves the next three, with the uptime of the save.** | Chosen. Every rank must answer a roll call, so one that remembers is enough. |

A process that has the member's store needs no proof, since it holds that store's lock. So the usual restart of a whole job exchanges no more posts than before.
After a reboot or a move the saved age is only a lower bound. It can then prove a claimant newer, but never older, so the member is asked at its address.
The members follow the old state in the same record, and a state without them is still read.

## What no implementation can avoid

**An older process, when nothing is left to compare it with.** Let the member be silent, and all who remember it have rebooted. A claimant on a new disk
that nobody has heard from may have started before the member, or after its death. No clock spans the reboot, so the two runs look alike to every process. In
the second the claimant must be let in (promise 9). Promise 11 keeps this one corner.

**Round numbers of a replaced majority.** Two of three voters are cut off from the third and from the seed, and are started again on empty disks while they still run.

1. To the old two, this run is the same as one in which the third has died. There they must fail every retry, each under the next number (promises 4 and 6, and the table of faults).
2. To the new three, it is the same as one in which the old two died with their disks. There they must go on by the survivor's word, from the next number (Durability, and promise 10).

So both use the same numbers. The guarantees have always said so, and the judge allows it if the job's outcome is heard first. It fails the same history if the
old processes hear theirs first, though no message passes between the two.

**The umpire's own restart.** Promise 11 lets an older process win if the starts are under a second apart and the wall clocks are the wrong way round. The umpire
then restarts the rank, as a launcher would. If it had already counted its two commits, it went on to read all blocks at once, from a process that had not yet joined.

**A twin that only seemed to win** (20061096). An older process began its own old epoch late, so the judge took its newer twin for beaten. It then held a commit against the
writes of a dead process from an earlier history, and reported a wrong value. With the right writes every value matches.

These three are faults of the check, and correcting the first allows one more order of events. The judge is unchanged until somebody else has reviewed that.

## Afterwards

With that judge, 4 of the 100,000 feuds from 20,000,000 failed: two by a replaced majority's numbers, one by the umpire's restart, and the twin. None let an older process in or
stopped the newest. Before, such failures were about 1 in 40,000, so this run alone is modest evidence, and the scenes are the better one. 100,000 blights from 40,000,000 passed, and so did `cargo xtask model`.

**Open: feud 653.** Moving the first index to the blocks dealt the seeds afresh, and this one now fails, within the share that CI runs on 14 cores or more. It is the replaced
majority again: the old ranks 0 and 1 fail round 30 among themselves at 19.4 s, and the job commits its own round 30 at 29.7 s. The guarantees have always allowed that.
Neither the seed nor the judge has been changed for it.

Of 100,000 more feuds, from 40,000,000, two failed. One was the umpire's restart. **The other is a hang that is not cured** (40043122). A rank 0 connected to rank 1, and died
behind a cut before its roll call arrived. Rank 1 has nothing to send, and keepalives end with the handshake, so it keeps that link for good. It then refuses the dials of every successor with a
lesser name (`net/link.rs` has the same rule as the simulator). That needs a wall clock that is behind, and a rank that has no roster yet. A cure to try: close a link to a process
that is on no roster, when it is the reason for a refusal.
