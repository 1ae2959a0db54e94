# A merger keeps its whole block open

**Decision.** If the round's *usual* values fit limbs, all of a merger's tables take one scale from the plan, and list the *rare* values. A slot then takes 22 bytes whatever else comes.
A large block borrows from the room for results. Both apply among over 16 ranks. A hot tile whose sums are wide is combined in parts, in a small table that holds any sum.

| option | Tidewater's band, of 15 sweeps | verdict |
|---|--:|---|
| room for the digits of all values, and the worst sweep's moved slots in every sweep | 6 | as it was |
| that, with moved slots counted as they are: 1.13M slots in all, not 2.09M | 6 | kept, but at 38 bytes a slot 7.8 MB are still lacking |
| that, and a loan from results | 6, but 15 on 1,024 hosts | no: one tiny value undoes it, and hot owners need that room at the far ends that hand on their results |
| **one scale, and rare values listed** | 15, with 10 MB to spare | chosen |
| every table picks its scale, and the merger packs or spills beyond its room, as for input that is read once | 15 | not built: a bare job has no disk, and would fail where it commits today |
| sources hold their rare values back for a narrow band | 15 | not built: it bounds every case without a disk, but is a second way through the whole exchange |
| tiles dealt to sweeps in a scrambled order | 6 | not built: see below |

The bands are those of `plan/tests/open_blocks.rs`, which runs the real planner for 256 hosts.

## The problem

All mergers open the same few sweeps. So a host can lead the slowest by no more than a band, and ranks that write to different sweeps take turns.
Masses of `1025 u v` span over 30 binades among 8e10, so a slot was given four digits, though only one mass in a million needs more than two limbs. One value of 1e-300 made that 22 digits.

## Usual and rare

A rank looks at 32 values from all over its input. Its usual exponents end two binades above the greatest of those, and reach down as far as its values do, up to 26 binades. The rest are rare, and are counted.
The survey unites the ranges. If two lie over 29 binades apart, the one with fewer values becomes rare. A batch without rare values costs no more than it did.
An array beyond the pool counts only what its [scan](scan-and-stream.md) sees, and reports twice the estimate. Its passes then refuse it as changed if they find far more.

A rare value spoils at most two words of any partial sum, and a listed word takes 18 bytes. Sums of usual values are added to the limbs up to 2^16 times beyond their limit, by a slower path.

| job | room for rare values | beyond that |
|---|---|---|
| bare | all of the job's, at one merger | the band is narrow, as before |
| stored | a merger's even share | it [packs or spills](packed-sums.md), and first frees room for one wide table |

**So a bare job of Tidewater's size with one tiny value in a thousand still has bands.** Its 8e7 rare values could all be for one merger, and the survey does not say where they fall.
Rounds in which a rank has tables of its [own writes](own-writes.md) go by all values too, since those tables have scales of their own.

## The loan

Accumulators have 14 bytes a value and an eighth of the budget, so under the default, limbs for a block and a quarter fit only up to 1.6M values. The bound has two blocks for results that wait to leave.
A larger block's results keep half a block, or what is stocked for them, and lend the rest. A merger then waits sooner for its link before it finishes a bucket.
Nothing is lent where that would be under 3 MiB, or where a block is larger than the budget: such room is mostly on paper.

## Wide hot cells

A source's table has 72 bytes a slot. A tile that outgrows it, or whose sums outgrow the scratch space, is sorted into 16 or more parts. Each is combined in one table with room for any sum.
The sample counts a cell's writes up to the 43 words that a sum can have, so the plan weighs a hot cell over 1,000 binades as 19 entries, and not as 2.
Merging a table's list slot by slot would have been shorter, but sorts every term. It was not built.

## Figures

Hosts are namespaces on three cores of a busy machine, and the build has 16 codegen units. The figures from before are of another day, and those since include the new exchange.

| case | before | since |
|---|--:|--:|
| 6 hosts add 5e6 weights from 1 to 1e-297 each into one cell: MB into its owner, where an even round has 42 | 233 | 0 |
| the same round's seconds, where masses take 0.07 | | 0.26 |
| 20 hosts at 40 Mbit/s and 32 MiB write transposed into blocks of 4e6, one value in a thousand tiny: seconds over those of even writes | 5.0 | 0.84; 0.93 |
| the same with blocks of 6e6, which get no loan | | **1.62** |
| the same with all values spread over 200 binades | | **2.04** |
| `bench/throttled 5x4 0 calm --writes 3e6 --cells 6e7`, bare, 32 MiB, in turn: median seconds | 0.98; 1.03; 0.97 | 0.94; 1.00; 1.05 |

## Where bands remain

The two bold figures are what a scrambled order could win. It is not only a change of `Tiling::position`: an owner and its partner take the pieces of a range in order, and fill in what one skips,
and thin lists and gathers take a sweep to be one range of a block. Each would need a record of what has come.

## Failures and wrong guesses

- **"The usual range can grow either way."** With rare values of all sizes, each rank's range filled up in another direction. Their union was too wide, and a third of all values became rare.
- **"A stored job can set aside one wide table."** That is 12 MB of Tidewater's 35, and left it 6 sweeps. It is now freed only once rare values have outgrown their share.
- **"The plan can say what is lent."** The loan then came and went as the hot spot moved. The layout alone now decides.
- **"A band only permits tables."** It also says how many are stocked, and a round that seems slow opens them all. Two layouts in turn on 8 ranks took up to 6,900 fresh pages a round, which
  `rounds_of_two_layouts_in_turn_use_their_memory_again` caught. Most came from a smaller round freeing the larger one's spares. Without that it was 200 to 600, since both layouts' tables do not fit together.
  Stocking half a band made it up to 4,000. So few ranks keep their bands, unless rare values have narrowed them. **Many ranks with two such layouts still map some tables anew.**
