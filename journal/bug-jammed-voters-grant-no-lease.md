# No spare took over if rank 0's host died while a drained rank had two processes

**Found by** the simulator, in one of 2,400 seeds: `cargo xtask sim --replay 7000119 --fault-mix moves` at 3b2e110e.

**How it shows.** Seven hosts of three ranks, and one is drained. Its first rank's successor has started, and the old process has not stopped yet, when rank 0's host is killed.
The drain's lease lapses. Four of five voters run and spares wait, but neither host is taken over. Nothing is lost.

**Cause,** from the trace and by reading. Only rank 0 holds the roll call that would settle which of the two is the rank. Meanwhile the successor has taken the channels of three voters, and the old process goes on speaking.
After 2 s they count as jammed (`Channels::is_jammed`), so each takes a new name and leaves the log (`pass_rival`). The one voter that is left polls them as it would restarted ones.
They refuse its petitions, since only a rank that has not joined may vote so (`vacancies/restarted.rs`).

None of that code has changed since 0.2, whose simulator plays another story for this seed.

**Fix.** A new name counts only once rank 0 has called the roll. Each part has its test in `leases/jams.rs`, which hands the voters a successor's frames, since 520 staged moments for the kill had not met the jam.

| rule | why |
|---|---|
| A jammed rank keeps its name, and so its log, while rank 0 fails to answer. Unless rank 0's own channel is the jammed one. | The takeover needs that log. |
| A voter that has taken a new name votes as a reserve. | Rank 0 can die just after. It still has its leases, so they keep their invariant. This alone mends the seed at 3b2e110e. |
| Such a voter says nothing of a succession for which it has no lease. | It has no channels, so it called a dead successor *pending* for good, and no launcher took the rank back: `--replay 41000127 --fault-mix moves` at a374fa8b. |

**What stays,** by reading. If all the voters that are left take new names in the instant before rank 0 dies, none polls.
