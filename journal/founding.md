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
is why old disks count against the tolerance. See [copied stores](bug-copied-voter-stores.md), and [descent](bug-01-woken-predecessor.md) for histories that fork.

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
most rollbacks into errors. No label knows its own round's outcome, so each rank also [saves a commit](bug-02-old-voter-disks.md) before it tells its caller.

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
`Evidence::merge`, `next_number`, `handover` and `adopt` in a founding, `Handover::last_entry` and `charter`, `Memory::install`,
`extended` and `needs_saved_tail` in a leader, `is_forgettable` in a voter, and `Ledger`. The rest is abstracted.
A run begins before the first founding, and interleaves in every order:

- each rank's yes, with its label, and its hearing of outcomes;
- a Raft log with terms, elections and undecided tails, where a commit, a timeout, a veto and every promised heir race for a round;
- seal, promise and install, rank by rank, with a restart between any two;
- each rank's hearing of an heir, and its save of that later or never, while further foundings go on;
- restarts on intact, empty, damaged (state gone, labels left) and old (any earlier copy) disks, and power loss of all;
- saves that fail, with acknowledgements all the same, and that succeed later;
- replaced processes that go on for ever, in their epoch and in each heir that they promised, or come back as their rank;
- in some cases, new names, and a rank 0 that tires of waiting and calls the roll again.

An outcome counts as heard once a majority has acknowledged it, which is stricter than waiting for a caller. A bad disk stops counting
once every rank that had one has saved the new epoch, which is sooner than the guarantees say.

The search is our own and not stateright's, which was not tried: ranks are interchangeable, so a sum of their hashes
gives the symmetry without sorting. Clearing dead state, letting replaced processes act last and deciding the last
epoch's rounds in one step cut one case (3 voters, 2 restarts) from 8.4 million states to 0.19 million. Only 64 bits
of a state are kept: at 20 million states the chance that a search misses any is about 1 in 100,000 (calculated).

Handovers took that case to 1.36 million, since each rank now leaves the old epoch at a moment of its own. Sealing all at once after the
last restart, and clearing the seats of logs that have ended, brought it to 0.50 million. That is still four times the same case under seal,
and the larger cases grow more. So the large cases are marked *sealed*: every
founding in them seals, as it does when the roll call comes at a bad moment. Handovers have smaller cases of their own.
We first called the roll within the restart's step. As a step of its own it adds 16% to the states, and took about half the time (noisy),
since many restarts lead to one state. One reduction was not made: ordering all of a log's steps before the restart that they follow.
It would have assumed away the very races that are to be checked.

**Left out**, for the simulator and the chaos test: messages, ballots and the tree (a commit has every vote, and a veto comes in place of a yes, by
rules of the model, not by `Council`), the `raft` crate itself, two foundings at once under rival ranks 0, voters that change
with the hosts, the expiry of kept rounds, `close`, the blocks' contents, and liveness beyond "no error". The roll is reopened at most
five times less the restarts. Two ways to get stuck in a handover were found by reading, and the model could not have seen them.

## Results

`cargo xtask model --threads 8` took 5 min 28 s on a busy machine. `--small` is what `cargo test` runs, in about
15 s, and `--traces` prints a run for each finding. Each row is exhaustive, 191 million states in all.
*Voters* 3+1 has a fourth rank that does not vote. *Bad* is the most voters with a bad disk between two complete
recoveries. The next four are totals for a run: restarts (a power loss of all is one), how many of them may be on old disks,
outcomes proposed (each founding fails a round besides), and changes of leader. In *failing*, a disk that fails counts as bad. In *mended*,
any number fail besides the bad ones. The states of those two were counted before ranks [heard which vetoes went unsaved](dead-disks.md#unsaved-vetoes-or-old-disks), which makes up to six times as many.

| claim | voters | bad | restarts | old | proposals | elections | states | found |
|---|---|---|---|---|---|---|---|---|
| tolerated | 1 | 0 | 3 | 0 | 3 | 1 | 144,716 | nothing |
| tolerated | 2 | 1 | 2 | 1 | 1 | 0 | 87,760 | nothing |
| tolerated | 2 | 1 | 2 | 0 | 1 | 1 | 116,511 | nothing |
| tolerated, sealed | 3 | 1 | 2 | 0 | 1 | 0 | 119,055 | nothing |
| tolerated, sealed | 2 | 1 | 2 | 1 | 2 | 1 | 9,882,092 | nothing |
| tolerated, sealed | 2 | 1 | 3 | 2 | 1 | 0 | 19,975,711 | nothing |
| tolerated, sealed | 2 | 1 | 4 | 0 | 1 | 0 | 1,116,592 | nothing |
| tolerated, sealed | 3 | 1 | 1 | 0 | 1 | 2 | 5,949,385 | nothing |
| tolerated, sealed | 3 | 1 | 1 | 0 | 2 | 1 | 7,488,391 | nothing |
| tolerated, sealed | 3 | 1 | 2 | 0 | 1 | 1 | 5,598,737 | nothing |
| tolerated, sealed | 3 | 1 | 2 | 0 | 2 | 0 | 2,676,810 | nothing |
| tolerated, sealed | 3 | 1 | 1 | 1 | 1 | 1 | 1,165,368 | nothing |
| tolerated, sealed | 3 | 1 | 2 | 1 | 1 | 0 | 1,658,268 | nothing |
| tolerated, sealed | 3 | 1 | 3 | 0 | 1 | 0 | 1,937,777 | nothing |
| tolerated, sealed | 3+1 | 1 | 2 | 0 | 1 | 0 | 1,066,076 | nothing |
| tolerated, sealed, bare | 3 | 1 | 2 | 0 | 1 | 1 | 966,666 | nothing |
| tolerated, sealed | 4 | 2 | 1 | 0 | 1 | 1 | 1,133,986 | nothing |
| tolerated, sealed | 4 | 2 | 2 | 1 | 1 | 0 | 10,032,949 | nothing |
| tolerated, sealed | 5 | 2 | 2 | 0 | 1 | 0 | 7,114,397 | nothing |
| handover | 3 | 1 | 1 | 0 | 1 | 1 | 427,173 | nothing |
| handover | 3 | 1 | 1 | 1 | 1 | 0 | 22,285 | nothing |
| handover, bare | 3 | 1 | 2 | 0 | 1 | 0 | 22,716 | nothing |
| handover | 5 | 2 | 1 | 0 | 1 | 0 | 172,013 | nothing |
| handover | 3 | 1 | 2 | 0 | 1 | 0 | 504,153 | nothing |
| handover, renames | 2+1 | 1 | 2 | 0 | 1 | 0 | 258,607 | nothing |
| handover | 3 | 1 | 2 | 0 | 2 | 0 | 10,053,215 | nothing |
| handover | 3 | 1 | 2 | 0 | 0 | 1 | 641,217 | nothing |
| handover | 3 | 1 | 3 | 0 | 0 | 0 | 1,188,483 | nothing |
| handover | 4 | 2 | 2 | 0 | 0 | 0 | 112,032 | nothing |
| handover | 5 | 2 | 2 | 0 | 0 | 0 | 717,052 | nothing |
| handover | 1+1 | 0 | 2 | 1 | 1 | 0 | 120,209 | nothing |
| handover | 2+1 | 1 | 2 | 1 | 1 | 0 | 2,430,966 | nothing |
| handover | 1+1 | 0 | 3 | 1 | 1 | 0 | 6,122,685 | nothing |
| handover | 3 | 1 | 2 | 1 | 1 | 0 | 11,643,151 | nothing |
| handover, renames | 1+1 | 0 | 3 | 0 | 2 | 0 | 2,929,713 | nothing |
| handover, renames | 2+1 | 1 | 3 | 0 | 1 | 0 | 11,290,905 | nothing |
| failing | 2 | 1 | 2 | 0 | 2 | 0 | 282,650 | nothing |
| failing | 2 | 1 | 2 | 0 | 3 | 0 | 3,243,001 | nothing |
| failing | 2 | 1 | 1 | 0 | 2 | 1 | 314,521 | nothing |
| failing | 3 | 1 | 1 | 0 | 2 | 0 | 1,697,418 | nothing |
| failing | 3 | 1 | 2 | 0 | 1 | 0 | 2,074,075 | nothing |
| mended | 1 | 0 | 2 | 0 | 3 | 0 | 25,715 | DiskForgotten |
| mended | 2 | 0 | 1 | 0 | 3 | 0 | 303,027 | DiskForgotten |
| mended | 1+1 | 0 | 2 | 0 | 1 | 0 | 34,923 | DiskForgotten |
| mended | 1+1 | 0 | 2 | 0 | 3 | 0 | 3,152,091 | DiskForgotten |
| mended | 1+1 | 0 | 2 | 0 | 2 | 1 | 2,132,414 | DiskForgotten |
| mended | 2 | 0 | 1 | 0 | 3 | 1 | 6,885,708 | DiskForgotten |
| mended | 2+1 | 0 | 1 | 0 | 3 | 0 | 8,112,757 | DiskForgotten |
| mended | 3 | 0 | 1 | 0 | 1 | 1 | 3,701,157 | DiskForgotten |
| mended | 3 | 0 | 1 | 0 | 2 | 0 | 2,766,909 | DiskForgotten |
| mended | 3 | 0 | 2 | 0 | 1 | 0 | 1,607,282 | DiskForgotten |
| mended | 2 | 1 | 2 | 0 | 3 | 0 | 4,986,983 | DiskForgotten, OtherFault, ReusedNumber |
| lost | 1+1 | 1 | 2 | 0 | 3 | 0 | 635,872 | Stop, OtherFault, ReusedNumber |
| lost, sealed | 2+1 | 2 | 2 | 0 | 3 | 0 | 6,360,196 | Stop, OtherFault, ReusedNumber |
| lost, sealed | 3 | 3 | 3 | 0 | 1 | 0 | 2,492,251 | Stop, OtherFault |
| lost, sealed | 3 | 3 | 2 | 0 | 1 | 1 | 5,974,455 | Stop, OtherFault |
| lost, sealed | 3+1 | 3 | 2 | 0 | 1 | 0 | 1,115,785 | Stop, OtherFault |
| lost | 3 | 3 | 2 | 0 | 1 | 0 | 539,727 | Stop, OtherFault |
| lost | 2 | 2 | 4 | 0 | 1 | 0 | 1,523,080 | Stop |
| bare | 1+1 | 1 | 2 | 0 | 3 | 0 | 73,429 | HistoryLost, OtherFault, ReusedNumber |
| bare, sealed | 3 | 3 | 2 | 0 | 3 | 0 | 3,560,200 | HistoryLost, OtherFault, ReusedNumber |
| bare | 2+1 | 2 | 2 | 0 | 3 | 0 | 621,126 | HistoryLost, OtherFault, ReusedNumber |

- **Within the tolerance** nothing goes wrong, and no founding stops, under seal or by handover, with failing disks or without.
  That is after two fixes: see [bugs-found.md](bugs-found.md).
- **If all disks fail and come back intact**, one vetoed round can get another reason (*DiskForgotten*).
  No process that is still its rank has heard the old one. No number is used again, and no founding stops.
  With a lost disk besides, all of those can happen, and still no commit is lost.
- **With any number of empty or damaged disks**, no commit is lost, made up or contradicted. The job may *Stop*, or
  a bare one be told *HistoryLost*. Failures can be forgotten: a replaced process heard an *OtherFault*, or a failure
  under a *ReusedNumber*. The guarantees had not said so.
- **One bad disk too many, if one is old** (`cargo xtask model old:`), silently loses a commit with 1, 2 and 3 voters.
  With 2 it also commits a round that had failed: its undecided commit comes back on the old disk.

Too large to finish in the minute or two given to each, and so not checked: 3 voters with 2 restarts, 2 proposals and
an election; 3 voters with 3 restarts and an old disk. With 5 voters, old disks and elections were not tried. With handovers and a proposal,
also: 3 voters with 3 restarts, or with 2 and an election or a fourth rank, and 4 voters with 2 restarts; most of these were tried only before the last reductions.
One gap is known by name: an unsaved veto against a former leader's saved entry for the same round. It takes 3 voters, 2 proposals and an election,
and with all disks failing that search was stopped after 9 minutes and 4.7 GB. `adopt` has a branch for it, which we have only read.

### The corners are reached

A case fails if it no longer takes the paths that it is there for. These are the steps of each kind in all rows above, as the same command prints them.

| path | steps |
|---|--:|
| a log names an heir | 4,719,250 |
| it names one of several that all had promised | 860,004 |
| a rank begins an heir after it has promised a later number | 2,003,306 |
| a rank skips an epoch | 75,012 |
| a rank is sealed before it begins an heir that was named | 802,231 |
| a founding under seal takes over a log that names an heir | 530,451 |
| a paused process comes back as its rank, and still serves its epoch | 5,251,294 |
| an unsaved acknowledgement decides a round | 1,175,476 |
| a founding takes over a failure that somebody heard, and no log has | 28,555 |

### The check can fail

`cargo xtask model flawed --traces`. Each flaw gives a counterexample within a few seconds.

| flaw | voters | what goes wrong |
|---|---|---|
| a restarted voter counts as its former self (the planted bug) | 2 | two empty disks lose a commit, where the job should stop |
| a witness vouches whatever it voted for | 1+1 | one does |
| no promise step | 2 | a stillborn epoch wins the tie, and a commit is lost inside the tolerance |
| a handover before all have promised | 1+1 | an heir that one rank began has the number of a later epoch, and the job stops inside the tolerance. It lost a commit, until [such a voter counted as lost](bug-51-history-forked-by-a-restore.md) |
| a voter gives evidence and goes on serving | 2 | the old epoch commits what the new one fails |
| a sealed rank still begins an heir | 2+1 | the heir does |
| the undecided tail is dropped | 2 | a commit that nobody had heard of yet is lost |
| an entry is acknowledged before it is saved | 2 | a crash loses a commit |
| a commit is proposed with a vote missing | 2 | it commits unvoted |
| a label lacks its epoch's first ledger | 1+1 | it outranks the old epoch's log, and the job stops inside the tolerance |
| a rank has joined before it has saved its epoch | 3 | the next lost disk is the old epoch's second, and the job stops |
| two vetoes go unsaved | 1 | a number is used again, and commits |
| a timeout goes unsaved | 1 | it gets another reason |
| an unsaved veto is announced as saved | 1+1 | intact disks are taken for old, and the job stops |

The label and the join were in the first draft of the handover. We had thought that a label was safe once its writer had saved the epoch.
The model showed otherwise: that state can be damaged, and the label is then all that knows of the epoch.

We also broke the production rules, one at a time, and ran `cargo xtask model --small` on *mended* or *handover*:

| the change | found |
|---|---|
| `adopt` never excuses a log that lacks the unsaved failure | Stop |
| `is_forgettable` takes any one entry | LostCommit |
| `needs_saved_tail` is never true | ReusedNumber |
| `extended` adds to a log that has ended | Split |
| `last_entry` does | the log outgrows the model, which panics |
| `charter` begins any heir, named or not | at first nothing, since two restarts are too few for harm; now two heirs of one epoch are a Split |
| `install` forgets a later promise | nothing: other ranks still remember the number |
