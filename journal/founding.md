# Founding: how an epoch takes over the log, and the check of it

Raft assumes that a voter never forgets. Ours come back with old and empty disks, and cannot tell. With `raft` 0.7,
a voter back on an old disk under its old id made one node apply *commit* and another *abort*, silently (carried
over from the design notes). A change of membership needs a live majority, so it does not cover the restart of a
whole job. But a round needs every rank anyway. So every restart founds a new epoch among *all* ranks, with a
new log, and one path serves every case. That protocol is our own, which is why it is model-checked.

## Why it is as it is

**A roll call before the seal.** A sealed rank decides nothing until every rank has answered. If rank 0 sealed at
the first new card while another rank was dead, survivors would hang where the old epoch could have told them
*unreachable*. The roll call shows that all are there, and changes nothing. It is for liveness only.

**Store ids as the test for "sealed".** The old epoch must decide nothing more, and a silent voter may only be
paused. A voter is harmless if it has obeyed the seal, or if its successor holds its store's lock, so that it is
dead. Either way the store named in the old charter is on the new roster, and that store has its log. One
comparison of ids thus gives both things needed: if such voters meet every majority, the rest can decide nothing
new, and the newest of their logs has all that was decided. A *copy* of a store has its id and not its lock, which
is why old disks count against the tolerance, and cannot always be noticed.

**The undecided tail is adopted.** Nobody can know whether a majority had the last entry. Adopting it is always
right: a commit is proposed only with every vote, so its blocks are stored.

**A promise step.** The newest epoch is the one with the greatest number. Without the step: a charter numbered 2
reaches one disk; that disk goes away; the next founding also takes 2, and commits; the disk comes back, and its
stillborn epoch wins the tie. That loses a commit with only one bad disk at a time. So all store the number
before anyone stores the charter. It costs one more disk write.

**Witnesses.** A bare job has no disks, and a stored one can lose a host with most of the voters. Stopping would be
safe, but is seldom needed: nothing commits without every yes, so one survivor whose last yes is for a round
already heard proves that no commit is missing. It proves nothing about failures, so those may be forgotten.

**Labels.** Each block carries what its writer had heard. The block is written anyway, so this is free, and it
makes every rank's disk evidence, not only the voters'. A log that lacks what a label knows is old, which turns
most rollbacks into errors. No label knows its own round's outcome, so the last commit is not covered.

**Four voters on two hosts.** Of five, one host would hold three. It could decide a round alone, and then lose the
only disks that say so. A majority of four is three, so it spans both hosts, and either may be lost. The price is
that neither host can fail rounds alone while the other is down.

**Raft's term and vote need no disk.** They are stored to stop a restarted voter from voting twice. Ours never
returns to its epoch, so to Raft it has crashed for good. Only the log's end is saved, for the next founding.

**An entry is a whole ledger.** A ledger is small and bounded. So the last entry is the snapshot, the saved state and
the evidence at once: a save overwrites one fixed slot, which works on a full disk, there is nothing to replay or
to compact, and founding compares positions and merges no logs. "The first record for a round wins" is one test
by the leader, against its own last entry.

**Two things came later.** While the old log still works, nobody is sealed: see [handover.md](handover.md). And one kind of
failure is acknowledged without a save: see [dead-disks.md](dead-disks.md).

## The model

`crates/coscatter-model`. The production code takes every decision about a ledger: `Memory::absorb` at a start,
`Evidence::of`, `merge`, `next_number` and `adopt` in a founding, `extended` in a leader, and `Ledger`. The rest is
abstracted. A run begins before the first founding, and interleaves in every order:

- each rank's yes, with its label, and its hearing of outcomes;
- a Raft log with terms, elections and undecided tails, where a commit and a timeout race for a round;
- seal, promise and install, rank by rank, with a restart between any two;
- restarts on intact, empty, damaged (state gone, labels left) and old (any earlier copy) disks, and power loss of all;
- replaced processes that go on in their epoch for ever, or come back as their rank.

An outcome counts as heard once a majority has acknowledged it, which is stricter than waiting for a caller.

The search is our own and not stateright's, which was not tried: ranks are interchangeable, so a sum of their hashes
gives the symmetry without sorting. Clearing dead state, letting replaced processes act last and deciding the last
epoch's rounds in one step cut one case (3 voters, 2 restarts) from 8.4 million states to 0.19 million. Only 64 bits
of a state are kept: at 100 million states the chance that any is missed is about 1 in 4,000 (calculated).

**Left out**, for the simulator and the chaos test: messages, ballots and the tree (a commit has every vote by a rule of
the model, not by `Council`), the `raft` crate itself, two foundings at once under rival ranks 0, voters that change
with the hosts, the expiry of kept rounds, `close`, the blocks' contents, and liveness beyond "no error".

## Results

`cargo xtask model` takes about 3 minutes on six busy cores (noisy). `--small` is what `cargo test` runs, in about
12 s, and `--traces` prints a run for each finding. Each row is exhaustive, 153 million states in all.
*Voters* 3+1 has a fourth rank that does not vote. *Bad* is the most voters with a bad disk between two starts of an
epoch. The next four are totals for a run: restarts (a power loss of all is one), how many of them may be on old disks,
outcomes proposed (each founding fails a round besides), and changes of leader.

| claim | voters | bad | restarts | old | proposals | elections | states | found |
|---|---|---|---|---|---|---|---|---|
| tolerated | 1 | 0 | 3 | 0 | 3 | 1 | 131,826 | nothing |
| tolerated | 2 | 1 | 2 | 1 | 1 | 1 | 752,186 | nothing |
| tolerated | 3 | 1 | 1 | 0 | 1 | 1 | 359,823 | nothing |
| tolerated | 3 | 1 | 1 | 1 | 1 | 0 | 25,465 | nothing |
| tolerated | 3 | 1 | 2 | 0 | 1 | 0 | 165,768 | nothing |
| tolerated | 2+1 | 1 | 2 | 0 | 1 | 0 | 92,225 | nothing |
| tolerated, bare | 3 | 1 | 2 | 0 | 1 | 0 | 23,113 | nothing |
| tolerated | 2 | 1 | 2 | 1 | 2 | 1 | 9,518,210 | nothing |
| tolerated | 2 | 1 | 3 | 2 | 1 | 0 | 18,203,727 | nothing |
| tolerated | 2 | 1 | 4 | 0 | 1 | 0 | 1,191,312 | nothing |
| tolerated | 2+1 | 1 | 2 | 1 | 1 | 0 | 658,791 | nothing |
| tolerated | 3 | 1 | 1 | 0 | 1 | 2 | 13,326,153 | nothing |
| tolerated | 3 | 1 | 1 | 0 | 2 | 1 | 14,684,275 | nothing |
| tolerated | 3 | 1 | 2 | 0 | 1 | 1 | 8,479,281 | nothing |
| tolerated | 3 | 1 | 2 | 0 | 2 | 0 | 3,729,077 | nothing |
| tolerated | 3 | 1 | 1 | 1 | 1 | 1 | 1,607,488 | nothing |
| tolerated | 3 | 1 | 2 | 1 | 1 | 0 | 1,474,826 | nothing |
| tolerated | 3 | 1 | 3 | 0 | 1 | 0 | 2,481,515 | nothing |
| tolerated | 3+1 | 1 | 2 | 0 | 1 | 0 | 1,809,446 | nothing |
| tolerated, bare | 3 | 1 | 2 | 0 | 1 | 1 | 1,450,091 | nothing |
| tolerated | 4 | 2 | 1 | 0 | 1 | 1 | 5,399,568 | nothing |
| tolerated | 4 | 2 | 2 | 1 | 1 | 0 | 8,254,730 | nothing |
| tolerated | 5 | 2 | 2 | 0 | 1 | 0 | 15,945,081 | nothing |
| failing | 1 | 0 | 2 | 0 | 3 | 0 | 15,637 | nothing |
| failing | 2 | 1 | 2 | 0 | 3 | 0 | 1,448,591 | nothing |
| failing | 2 | 1 | 1 | 0 | 2 | 1 | 113,305 | nothing |
| failing | 3 | 1 | 2 | 0 | 2 | 0 | 12,319,227 | nothing |
| lost | 1+1 | 1 | 2 | 0 | 3 | 0 | 266,392 | Stop, OtherFault, ReusedNumber |
| lost | 2+1 | 2 | 2 | 0 | 3 | 0 | 8,710,680 | Stop, OtherFault, ReusedNumber |
| lost | 3 | 3 | 2 | 0 | 1 | 0 | 175,687 | Stop, OtherFault |
| lost | 3 | 3 | 3 | 0 | 1 | 0 | 3,268,709 | Stop, OtherFault |
| lost | 3 | 3 | 2 | 0 | 1 | 1 | 8,893,761 | Stop, OtherFault |
| lost | 3+1 | 3 | 2 | 0 | 1 | 0 | 1,869,833 | Stop, OtherFault |
| lost | 2 | 2 | 4 | 0 | 1 | 0 | 1,336,135 | Stop |
| bare | 1+1 | 1 | 2 | 0 | 3 | 0 | 64,682 | HistoryLost, OtherFault, ReusedNumber |
| bare | 3 | 3 | 2 | 0 | 3 | 0 | 5,018,590 | HistoryLost, OtherFault, ReusedNumber |

- **Within the tolerance** nothing goes wrong, and no founding stops. That is after two fixes: see
  [bugs-found.md](bugs-found.md).
- **With any number of empty or damaged disks**, no commit is lost, made up or contradicted. The job may *Stop*, or
  a bare one be told *HistoryLost*. Failures can be forgotten: a replaced process heard an *OtherFault*, or a failure
  under a *ReusedNumber*. The guarantees had not said so.
  Failing disks did the same, until voters stopped acknowledging what they could not save. Their four rows stay:
  only there can two leaders propose different faults for one round.
- **One bad disk too many, if one is old** (`cargo xtask model old:`), silently loses a commit with 1, 2 and 3 voters.
  With 2 it also commits a round that had failed: its undecided commit comes back on the old disk.

Too large to finish in the minute or two given to each, and so not checked: 3 voters with 2 restarts, 2 proposals and
an election; 3 voters with 3 restarts and an old disk. With 5 voters, old disks and elections were not tried.

### The check can fail

`cargo xtask model flawed --traces`. Each flaw gives a counterexample within about a second.

| flaw | voters | what goes wrong |
|---|---|---|
| a restarted voter counts as its former self (the planted bug) | 3 | two empty disks lose a commit, where the job should stop |
| a witness vouches whatever it voted for | 3 | the same |
| no promise step | 2 | a stillborn epoch wins the tie, and a commit is lost inside the tolerance |
| a voter gives evidence and goes on serving | 3 | the old epoch commits what the new one fails |
| the undecided tail is dropped | 2 | a commit that nobody had heard of yet is lost |
| an entry is acknowledged before it is saved | 2 | a crash loses a commit |
| a commit is proposed with a vote missing | 2 | it commits unvoted |
