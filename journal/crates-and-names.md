# Crates and names

**Decision.** The core is six crates whose imports the compiler keeps one-way, the runtime is seven folders, and what stays has the
words of MPI, databases and consensus. [ARCHITECTURE.md](../ARCHITECTURE.md) has the result.

| option | taken | why |
|---|---|---|
| one crate, with a rule on imports | no | That was the state: 35,000 lines, all rebuilt after any edit, and nothing checked the rule. |
| system calls in a folder of `coscatter-base` | no | The crate that every protocol imports would depend on `libc` and `rustix`. With `coscatter-os` apart, a system call in a protocol needs a new line in a manifest. |
| `history` inside `recovery` | no | The log, the directory and the recovery all use what ranks remember, and the recovery uses the directory. The folders would import each other. |
| sample messages behind a feature of `coscatter-base` | no | Each selection of packages would build the whole tree again. `coscatter-pins` is only a dependency of tests. |
| one file of wire digests | no | Every change of a message met every other there. Each crate has its own. |
| splitting `Control` by state | not yet | The fixes of recovery were being written at the same time. A split is no mechanical step, and would have held them up. |

## The problem

The runtime had 37 modules side by side. `exchange/` was 22 files, and `commit/` held membership, liveness, commit and recovery.
Ten circles of imports ran through the tree, and the code used over 70 words of its own.

## Method

A script resolved every path, moved the modules, and replaced words in names and comments, but in no string. So no message, log line,
setting or field of a recording changed. The compiler's errors said what had to become public.

Seeds 0 to 599 of the simulator, with gathers, grids, patterns and callbacks mixed in, have the same digest before and after. That digest covers every
frame and its time. The wire's digests cover the names of fields too, so its version rose to 15.

## Names

| was | is |
|---|---|
| council, pulse, ledger | coordinator, heartbeat, commit state |
| founding, charter, heir, roll call | recovery, epoch config, pending config, membership check |
| testify, evidence, descent | report state, recovery state, ancestry |
| succession, card, `Post` | fencing, member info, `Announcement` |
| orphan, plea, guardian | detached rank, outcome request, proxy |
| `Commit`, `Terms`, `Boot`, the council's `Tally` | `Control`, `JobConfig`, `StartupState`, `Votes` |
| desk, helm, loan, linger | request queue, progress lock, affinity hint, busy poll |
| shelf, door, badge | block store, acceptor, job locator |
| ward, stray, census, patrol, stock | primary, extra replica, durability check, scrub, prefault |
| seat | local rank in a host, voter index in the log, permit for a read |
| `Letter`, `Trouble`, `Findings` | `Envelope`, `ExchangeError`, `SourceReport` |
| `Deposit`, `Visit`, `Recall` | `ScatterCall`, `PatternUse`, `PatternVersion` |
| the channel's patience, vigil, trickle | timeouts, close timer, read window |
| weather; feud, blight, aftershock | fault mix; duplicate rank, disk failure, crash in recovery |
| `results/`, `net/`, `introduction/`, `scale/`, `coscatter-model` | `blocks/`, `transport/`, `allgather/`, `scenarios/`, `coscatter-check` |

Older pages of this journal use the left column.

Some words stayed. *Partner* is what checkpoint libraries call the holder of a copy, and the user documents show it. *Seal*, *promise* and *install*
are the words of shared logs, Paxos and view changes. *Lot* and the exchange's *tally* belong to the part of the data path that is to be rebuilt.
Weather did not become *scenario*, since a `Scenario` is everything that a seed decides.

## What went wrong

- Replacing a word everywhere hit its other meanings: the *terms* of a sum and of Raft, and *orphans* that were files or page pools. All of it compiled.
  They were found by listing the new name in files that have no value of its type, and put back.
- `Stats` is `non_exhaustive` for users. Once it lay in another crate, the node could no longer build it with a struct expression.
- Items that crossed a new border became public, and so needed documents: 88 of them.
