# Two parts of one job both committed

**Found by** the model check (`FalseLoss`), and shown on real processes by the outside check of starts.

**How it showed.** Two hosts were cut apart, and each side replaced the other by an empty machine. Both committed step 7, with different values. With three hosts, one survivor vouched for two empty machines while the real ones went on with `--resize`.

**Cause.** A start without `resize` took every store that it lacked for lost. Half of the voters sufficed, and so did one survivor.

**Fix.** `history/state/quorums.rs`: every start needs a quorum of the last voters' stores, or `COSCATTER_LOST`. [The decision](two-halves.md) has the options. Joint quorums now hold for every change of voters, and leave out what was declared.

A third way turned up by reading, and the model confirms it (`UnseenSuccessor`). A log hands over to an epoch that only some of its ranks have stored. Most old voters adopt the old log, while most new ones go on. So a store now saves the voters of each epoch that it promises for a handover, and a start needs their quorum too.
That list follows the saved state only while a handover is open, so all earlier stores read as they are.

The rule broke one thing, which seed 51 of `--fault-mix moves --checkpoints` showed. A host that returned to a job of two hosts took back half of the voters at once, and then needed an operator. It now takes under half at a time.

**Tests.** `scenarios/recovery/halves.rs`, and the model's `resized` cases. The simulator's umpire and the chaos client declare losses when asked, and fail a run in which the lost disks gave no cause to ask.

**Cost.** An operator is needed without most voters, or without the first of two hosts. A recovery under seal that changes a voter's store saves once more. Rounds are not affected.

**Guessed wrongly.** That the half with the first voter should win. It would need an operator for one host of three.

The first version added a step and four bytes to every job's first start. That dealt the simulator's fixed seeds afresh, and nine scenes failed, none for the rule. In one a death was heard after 1.038 s, where 1 s is promised. A new job's messages now have their old lengths.

Seed 4879 of `--checkpoints` stopped as *no majority*, which no declaration lifts. Old disks lacked the promise of a named successor, and were not listed as missing. Now they are.
