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
| 7114910, 7116010, 7117760, 7127051; earlier 4306 | A replaced majority had failed a number that the job then used. | [No implementation can avoid it.](replaced-majority.md) |
| 7059872 | A read was *unavailable*. | [The umpire's own restart.](#two-faults-of-the-check) |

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

**Round numbers of a replaced majority** have [a page of their own](replaced-majority.md).

## Two faults of the check

**The umpire's own restart.** Promise 11 lets an older process win if the starts are under a second apart and the wall clocks are the wrong way round. The umpire
then restarts the rank, as a launcher would. If it had already counted its two commits, it went on to read all blocks at once, from a process that had not yet joined.

**A twin that only seemed to win** (20061096). An older process began its own old epoch late, so the judge took its newer twin for beaten. It then held a commit against the
writes of a dead process from an earlier history, and reported a wrong value. With the right writes every value matches.

Both were corrected, and reviewed by somebody else. In 7059872 the job was bare and the dead rank alone on its host, so *unavailable* is the promised answer;
the umpire now demands one more commit, and then makes the same reads. The twin's correction only takes an excuse away. Each has a scene.

## Afterwards

Before those corrections, 4 of the 100,000 feuds from 20,000,000 failed: two by a replaced majority's numbers, one by the umpire's restart, and the twin. None let an older process in or
stopped the newest. Before, such failures were about 1 in 40,000, so this run alone is modest evidence, and the scenes are the better one. 100,000 blights from 40,000,000 passed, and so did `cargo xtask model`.

## Three more faults of the system

| seed | what showed | cause | rule |
|---|---|---|---|
| feud 40043122 at 1fa4409 | A hang. | A rank 0 connected, and died behind a cut before its roll call arrived. Its neighbour had nothing to send, so it kept the link, and refused every successor with a lesser name. | A link keeps out lesser names on its own word for 2 s only (`NAME_LEASE`). After that only a card does. |
| storm 1102 | **A commit was lost**, in a job of two ranks. | Both ranks were replaced within a second. The new rank 0 stored a charter with the old rank 1, which then stopped. That epoch never began, but had the number of the real one, and the greater id won. | Of two epochs with one number, the one that a running member remembers wins. |
| blight 3096 | *Log lost.* | Four voters' disks failed, and the fifth, which alone had saved a run of vetoes, was lost. The logs lacked what a rank had heard, and were taken for old. | A log is current if all that it lacks are vetoes. Before, it could lack one. |

The guarantees allowed the last two, and the judge did not. The system was changed, and the judge was not. Each has a scene that failed first.

- To close the link at the first refusal would let a living older process break its successor's link every 50 ms. TCP's keepalives would cost packets on every idle link.
- To let the later commit win between any two epochs would be wrong: a charter that never began can hold a commit that the job then failed, and a non-voter's disk may bring it back.
- The rule for vetoes has a price. Old disks beyond the tolerance, of which nothing is promised, were no longer noticed if only vetoes had happened since their backup.
  Now [ranks hear which vetoes went unsaved](dead-disks.md#unsaved-vetoes-or-old-disks), and only those are excused.

**Left.** If the new rank 0 *begins* an epoch with the old process before it hears from the newer, that is an old disk beyond the tolerance, as the guarantees say.

After these, with the exchange by tiles, 20,000 new feuds, 20,000 storms and 10,000 blights passed (from 60,000,000 and 61,000,000). That is too few to show
faults as rare as these, so the scenes remain the evidence. The simulator's time has no hot spot: a release build that keeps its assertions saved 11%.

## A scene that depended on a coin

`a_twin_that_begins_its_own_old_epoch_late_is_not_taken_for_the_winner` failed when a block's first index was sent a little later, and fa1eb38 moved the message back.
**The fault was the scene's, and the first index had no part in it.** The scene paused the twin with the news of its epoch still in the connection. Rank 0 then hung up on it,
and the simulated network loses the tail of a closed connection at random, as TCP can. Any change of the traffic tosses that coin anew.

| the old scene, with 200 seeds | the twin begins its epoch |
|---|--:|
| as it was | 169 |
| if a hang-up loses nothing | 200 |

In the other 31, as in the failed run, the twin stopped as *superseded* and the newer process went on, which is promise 11. Now the twin reads the news before it is paused,
and the scene runs with 24 seeds. Its assertions are the same, and it still fails on the judge as that was before ed59a39.

## A hang and a wrong list, under load

`a_restarted_seed_shuts_out_an_older_process_by_what_its_store_says` once began no second epoch in 60 s. [A slow disk does that](slow-disks.md), and fencing has no part in it.

The same load twice failed `a_restarted_rank_that_cannot_join_names_the_rank_that_is_still_dead`: the error named five ranks, where one was dead. That
happens if the seed is held by the restarted rank's child, which hears no news of the tree, and misses only its parent. A seed that misses nobody else
now passes on whom the other survivors have said to be away in the last 3 s. A test with that seed failed first.
