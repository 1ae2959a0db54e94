# Third copies came too early, and went too early

**Found by** an outside test of [the first version of deputies](bug-successor-without-blocks-keeps-its-rank.md), which fetched as soon as they were appointed. It was never released.

| how it showed | cause |
|---|---|
| A return failed a checkpoint as *disk*, on disks that had the room which the manual asks for. | Rounds go on while a returning host loads its program, and the third copies had taken their room. |
| A drain that was ended early held the job for 22 s. | Nothing dismissed the deputies, which started no round while they fetched. |
| A drain on a shared store took 21 s instead of 1 s. | Its successors need no fetch, which nobody knows before they start. |
| A takeover waited for the successor's whole fetch. | The deputy dropped each block that both holders had, so no rank had all. |

**Fix.** A deputy fetches only once a roll call shows a successor on another store, and no round is writing to its disk. It keeps all its copies until all ranks have caught up.
For `--max-absence`, a successor that answers is not absent.

**Guessed wrongly.** The failure as *disk* was foreseen, and taken for a rare cost. Programs end on it.

**Tests.** `third_copies_are_on_no_disk_while_rounds_can_commit` and `a_deputy_keeps_all_its_copies_until_the_successor_has_all`. They were not run on the first version. The shared store has only the outside test.
