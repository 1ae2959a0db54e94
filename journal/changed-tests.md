# A review of the tests that changed with the data path

**Decision.** A developer who wrote neither the new path nor its tests held each change against the test as it was. Two had become
weaker, and are strict again. Two sizes that fail are on record as misses. The memory bound had three holes: two are closed, and one is much smaller.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| The node's garbage (3c0c436) | Its topic is gone. | Yes for the address: nonsense for this call fails the round, and for another it does not. One of the six fuzzed topics had become the next round's, which a test of one round only queues. That case is new, and no case was lost: an early start now has the exchange's own topic. |
| The plan's tests (6c8c48f) | Lots, sieves and gates are gone. | Yes, and stricter: every bucket of a small tiling is checked, with each merger's slots. A range may stay with its owner only under a limit on slots, whose exact effect has a test. The balance tests kept their limits, but have no such limit, so they don't show what it costs. |
| The exchange's tests (8ab209a) | Most tested parts that are gone. | Yes. Every run checks the touched cells, their bits and conservation; 150 shapes of job lag, where 24 did. The test of slow and fast links no longer asks for several passes; the tests of passes run on a link that changes between the two. One mutant survived: see below. |
| The check of credit (6b89ddb) | Yes: at 256 MiB its writes no longer drew any credit, so its premise failed. | Yes. It still asserts that credit flows, and only to senders of entries. The budget is a 16th, and the writes a quarter. |
| A block too large (db44280) | In part: 2^50 cells now commit, and a test has that. | **No:** it had stopped asserting the rank, and any rank might be named. Now the owner of the largest block is, and that is asserted. |
| A load without memory | No. | **No:** its empty block loaded sparsely, so nothing failed. Now the allocator refuses the block's values, and the load must be put off. |
| Count 4 at 64 hosts and 2,000 writes (6b89ddb), and at 1,000 hosts and 10,000 (cfb0770) | **No.** | **No.** Both were taken out after they failed, at up to 1.20 and at 1.33 times the mean, against 1.15. The first went in a commit whose message does not say so. They are back. The bar has since been [restated for tiny rounds](ending-an-exchange.md#the-four-counts): the first meets it, and the second does not. |
| Control frames to a partner's host (7651fce) | It knew only the tree and the voters. | It had to be wider, since a block's first index now goes to its copy. But it allowed any number of frames, both ways. Now it is one for each copy, and acknowledgements are as they were. |
| The hanging disk of `coscatter status` (d47857c) | Its hook was: it waited for a buffer of 32 KiB, which the store no longer takes. | Yes. No assertion, limit or workload changed. The hang now begins at any allocation for a block's file, and saving the log still passes. With the hook aimed at no file, both tests that use it fail, so slow backtraces alone do not pass them. It needs line tables and the name `store/files.rs`. |

**The mutant.** An aggregator that does not wait for the entries that it relays still gives the right answer: it only sends more
messages, which is what relays are there to save. A test now counts them: at most one for each of 720 pairs of ranks, where the mutant sends 1,357.

## What the memory bound did not cover

The bound is as it was. These were found by adding up, not by a run that broke it. The tests of the last two fail without their cures:
2,220 notes waited for 15 tiles, and notes of 197 kB against a credit of 82 kB.

| hole | size (calculated) | cure |
|---|---|---|
| A block's record of what was touched, and its packed values | 0.25 blocks with 4 kept, and 1.45 with 64 | They come out of the accumulators' two blocks. |
| A spare array beside the block being made, if the caller drops an expired result in mid-round | A block | It is freed, not kept. |
| A merger's note of each waiting record or span | Up to 144 bytes, for a record of under 20 or a page of a few hundred | A record costs that much more credit. A source's pages for one bucket share one note, and take 8 bytes each. |

**Still open.** A source limits its spans by its own share of the budget, but all sources of a host can lend theirs to one reader. That takes
144 bytes for each source and tile at a merger, and about 40 for each span at an aggregator. Only the bound's unused blocks cover it, and no limit.

**The weights can blame a sound host.** With a little less room for accumulators, `slow_cores_that_keep_up_with_their_link_move_nothing` failed: the
[weights](weights.md) gave 0.54 to a host whose cores and link were like the others'. Smaller tiles were a wrong guess at the cause, since it also failed with
the tiles as they were. The test is unchanged, and has passed since the merge of cca1b62, which changed the plan and the order of messages. The cause was not found.

## The accumulators' bounds

7ea0898 changed three bounds of one test, and its message says so of none. **One could not hold, one is back, and the loss of the third hid a hole in the memory bound.**

| bound | became | finding | now |
|---|---|---|---|
| A slot claims at most 320 bytes. | 340 | An exact sum has 2,176 bits. That was 34 limbs of 64 bits, and is 39 digits of 56, which need no carry at each addition. With the pair that makes 332. The merger's room is divided by this claim, so it costs smaller bands, and no memory. | 332, with no slack; 9 for the other operations |
| The widest values take the claim, to within a byte a slot. | within 10% | The input did not reach the highest digit. | As it was, with a partial sum that does |
| A drained table is back at 25 bytes a slot. | dropped | A table now keeps its digits for the next tile, on purpose, or each tile of wide sums would fault them in again. But it kept them for the next *round* too, which counts its tables by its own, narrower claim. | A round keeps only the spare tables that it could have made itself. |

A round over 100 binades that followed one over 2,040 held 1,755,229 bytes, where its shares allow 1,518,816. After one over 600, with four times the cells, it was 3,893,620 of 3,666,816.
Both fitted with new tables. Only an input that streams fills its band with tables, and the test of such pairs of rounds had none; now it has.
To drop all spares whenever the claim changes would be simpler, but values whose span wavers round a digit's edge would then map their tables anew in every round.

## A second review: the judge and the contract

**Decision.** Another developer, who wrote none of the changes, held the simulator and docs/guarantees.md against 6707c7e. The proof about
[a replaced majority](replaced-majority.md) stands. The judge had lost two checks with it, and has them again. The system does worse than before in four cases, listed last.

| change | finding |
|---|---|
| A replaced majority's numbers (d5fa96d) | The proof is right: its run 3 is run 1 to one side and run 2 to the other, and the old guarantees fixed what each side does. They also allowed this history in words. So the old judge was wrong, and the new one does allow one history more. |
| The same | **Too wide twice.** Such a process could hear a round fail and later commit, and a `close` could go through on a call that its maker had heard fail. The old judge refused both. Each has a test with a forged ledger, which failed first. |
| The twin (ed59a39), the audit of copies (ef30d70), blocks, first indices and names in a partition | All stricter. |
| The umpire's restart (589ec48) | As strict: the same reads follow one more commit, and the time limit does not start anew. |
| A disk that gives a block in batches (3e8912b) | As strict. A block still waits once for the device, and each batch can fail. That later batches are read ahead is assumed, so no time of catching up is shown for a cold disk. |
| The model's last `mended` case | It failed after d33e8b4, since it demanded a *Stop* that no longer happens. Now it forbids one, with the same bounds, which is stricter. A third developer checked that. The model does not reach that commit's rule for two epochs of one number. |
| Count 4 at 1,000 hosts and 60,000 writes | It was dropped in 7651fce, whose message does not say so. It is back, and passes at 1.12 times the mean. |

### Where the system does worse than at 6707c7e

| | before | now | did the old words allow it? |
|---|---|---|---|
| **Old disks after vetoes** (blight 3096). Staged with 6 ranks: back up the five voters, fail three rounds as *disk*, commit one that the sixth rank has not yet heard of, and restart the voters on the backups. | *Log lost.* | **The commit is lost unnoticed.** With one veto or none it always was. | Yes: it is beyond the tolerance. |
| Several cuts leave two ranks no detour. | The round failed after about the timeout. | [10 s later.](suspicion.md) | They gave no time. |
| A sandbox parts the local sockets of two ranks of a host. | They used TCP. | They are unreachable, until given other host names. | They were silent. |
| Resident memory, as a scheduler adds it up. | All of a rank's counted against its bound. | Neighbours' pools don't, in promise 15 or in the outside check, so it can pass the bound. A dead rank's pool counts nowhere while neighbours hold it. | They did not say where a shared page counts. |

The first is a trade, and it could be undone by one line in `Evidence::adopt`: a job whose failing disks hid several vetoes would then stop
as *log lost* again. The disks look alike in both cases. To tell them apart, ranks would have to hear which vetoes went unsaved.
[Now they do](dead-disks.md#unsaved-vetoes-or-old-disks), and that history stops as *log lost* again.

Both corners of promise 11 lie within the old ones. The other new exceptions are on purpose, and in the changelog: a store of another
job or format is refused, damaged files can stay on the disk, more worlds are bare, and an input that changes under a round can give wrong values.

### The outside check, once, at 24b33ad

All 17 ranges of seeds, each from 731 on, up to four jobs at a time, with a load of 23 to 285 on 32 cores: 70 jobs, 2,236 faults and 6,833 commits.
No value was wrong and no data was lost. **Two jobs broke a promise of time.**

**Seed 10000734, promise 9: the first commit came 9.33 s after a restart, where 9.30 s were allowed.** The ranks had joined after 0.8 s. The rest was one
round: an f64 sum over 4,000 binades, of five times the usual size, with a budget of 9 MiB. The new data path merged less of it: [exact-sums](exact-sums.md#wide-sums-at-the-aggregator) has the cause and the cure.

| that round, 595 MB of input | sent in all | by the busiest host | time |
|---|--:|--:|--:|
| in the failed job | 655 MB | 186 MB | 8.5 s |
| without faults | 645 MB | 186 MB | 9.0 s |
| without faults, at 6707c7e | 377 MB | 119 MB | 4.2 s |

Of the job's other 32 steps, one sent 38% more than at 6707c7e, and the rest at most 15% more.

**Seed 6000733, promise J: joins timed out after 2.9 to 3.2 s, not 1.5 s**, when 17 ranks restarted at once. `World::join` starts the timeout only after it has opened the
store, as it did at 6707c7e. With that scene alone, two such restarts were late by 0.14 and 0.32 s then, and by 0.33 and 0.69 s now. So opening is probably what took the time: it now
reads every file's header first. It was not timed by itself. The timeout now counts from the call, and the seed passes, under less load. Opening itself still can't be cut short.

## A third review: the simulator's limits, and five other tests

**Decision.** A second reader, who wrote none of the changes, held each against the contract of 6707c7e and the test as it was. Three had become
laxer than they needed to be, and are tightened. The others stand.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| The limit on steps (30db247) | Yes: it called long, sound jobs spinning. | Yes on all that was planted, and twice as soon. It can allow more only after 5 million values have committed, and then two steps for each. |
| Promise 9's bound (9cb2c38) | Yes, under a budget that no user can set. | With a legal budget, yes. With another, **no:** it timed the first round of a new job, so a process that is slow to start excused its own slow restart. The planted bug hid that, since it was switched off in that job, as no real bug is. Now it stays on, and an empty round goes first. The six seeds still pass. |
| The twin's scene (75caa95) | Yes: it demanded news that a hang-up may lose, and promise 11 allows the twin to stop. | Yes. The assertions are the same, with 24 seeds for one. |
| Count 4 (10d8b00) | For tiny rounds. | **No:** it allowed up to 1.52 times the mean at sizes that had met 1.15, and the first series at 64 hosts was gone. From 4,000 writes on, 1.15 is asserted again, and both series run. 10,000 writes on 1,000 hosts miss either form. |
| The accumulators' claim (b70c4eb) | 320 fitted the old digits. No document promises it. | Stricter than 7ea0898 left it. Against the first test, 12 bytes are accounted for, and the other operations went from 320 to 9. A drained table's size stays unchecked, but the budget across rounds has a test. |
| An input that changes (0ddeeea) | Yes: it demanded that such a round finish, and let it double and drop writes. | **No:** values no longer changed, and 32 of its 36 jobs were refused. Four have two equal states, so no changed input was seen to finish. The old values are back beside the ones, with a size of one pass, and some changed inputs must finish. |
| Lent spans (5a03cd5) | It counted notes that are gone. | Yes. It bounds bytes at every reader, where the old one counted at one merger, and it fails without the window. |

The reader's own bugs, planted so that the second job had them too. Each cell is the number of seeds that caught it, from seed 0 on.

| bug | seeds | old check | as replaced | now |
|---|---|--:|--:|--:|
| Ranks echo stale messages for ever, and rounds stop. | 6, mild | 6 | 6 | the same check |
| The same, while rounds go on. | 8, mild | 3 | 3 | the same check |
| A rank that wakes from a pause does no work on rounds for 5.1 s. | 120, single | 45 | 45 | 45 |
| Survivors do none for 5.1 s after a founding. | 120, single | 92 | 92 | 92 |
| A new process does none for 5.1 s. | 120, single | 97 | **62** | 97 |

In the last three rows, the old check and the present one fail the same seeds. A bug that slows *every* round is still excused under an illegal budget, and only there.

### Where the contract is weaker than at 4922cfc

| promise | what it now allows |
|---|---|
| 15 (79a4465) | A plain copy for Python's `local` lies outside the bound, though the program wrote nothing: under 2 MiB for each result held, or whole blocks if it holds over 70 or the system refuses a file in memory. So do the pages that it writes to. |
| 13 (cce0d5c) | A program without a name does not resume even its own store, unless it is given one. Nothing is lost. |
| 3 (79a4465) | After `np.add.at`, that object's `local` differs from the round's values. It did before too, but the words did not allow it. |

Promise 13's new sentence on refused jobs covers only stores that have a history. Everything else is as strong or stronger.
