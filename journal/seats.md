# Seats: a later start asks before it replaces a live member

A process used to take its rank's seat by being the newer. Only then did a roll call check its history and its stores. By that time the member had stopped.
That one order of events was behind [a job that began again from nothing](bug-reimaged-seeds-start-afresh.md), [one that ended](bug-old-seeds-end-live-job.md),
[ousted holders](bug-refused-start-ousts-a-holder.md) and [a lost majority](bug-move-beside-a-lost-host.md).

**The rule.** A process that lacks the member's store asks for the seat, and answers no roll call meanwhile. The member holds it for as long as most voters confirm it.
Rank 0 calls the roll of the present members, and releases as many as leave a quorum and a holder of each block. A released member answers no further roll call. So there is nothing to expire or to give back.
A lease, a closed port, a second of silence or a rank that misses the member stands in for the release.

| option | why not |
|---|---|
| Refuse any start beside a live member. | Promise 11 lets the later start win, and the hosts would need an operator. |
| Let the member stay until its successor has joined. | The successor's name takes the channels, and a new rank 0 leads the recovery. Each refusal would have to undo both. |
| Have each member decide by the news that it has. | Two decide at once, and each counts on the other. The model's `NoRollCall` is that. |
| Give the newcomer a lease, as a launcher gets. | It would have to renew and return it. The roll call is already a poll of all ranks. |

It replaces the rule for last holders. Ages still say which start is the later one.

**Checks.** `cargo xtask model seats` runs the library's rule of release beside any starts, and finds five planted flaws. It has no faults, timers or messages. The simulator has those, and asserts the invariant at every release.
`scenarios/recovery/seats.rs` starts every set of ranks afresh, in four shapes of job.

**Cost.** A start on another store waits 1 s for a hung predecessor that nobody misses yet, and 1.5 s for a live leftover, or a timeout more if its voters are only silent. It waits for as long as another rank is away.
Ranks that start apart beside live ones join in several recoveries, each after the last has caught up. A new run on empty stores beside most of an old run's voters joins the old run.

**What failed on the way.**

| how it showed | cause | cure |
|---|---|---|
| Three staged scenes, in which a killed rank is back at once on an empty disk. | It asked the dead process for a second. | A post that is refused is reported to the node. |
| 2 of 1,600 seeds of `duplicate-rank` never recovered, and then 4 of 6,000. | The waiting process held the only seed, and rank 0 ignores what a refused process passes on. The first cure left out the member's own greetings. | It passes on every greeting as it is. |
| Seed 7518 stopped for stores that were not needed. | A new store that lacked one block gave way at once, though it had the last copy of another. | It does so only while a rank is away. |

**What it does not settle.** A job that has lost a rank gives way to a younger history, since that is just what leftovers look like. Its ranks then stop as *forked*.
The doubts about [leftovers and late news](doubts-that-no-store-settles.md) stay too: there the rival is dead, or of another launch, and there is nobody to ask.
