# Open: no spare takes over if rank 0's host dies while a drained rank has two processes

**Found by** the simulator, in one of 2,400 seeds: `cargo xtask sim --replay 7000119 --fault-mix moves` at 3b2e110e.

**How it shows.** Seven hosts of three ranks, and one is drained. Its first rank's successor has started, and the old process has not stopped yet, when rank 0's host is killed.
The drain's lease lapses. Four of five voters run and spares wait, but neither host is taken over. Nothing is lost.

**Cause,** from the trace and by reading. Only rank 0 holds the roll call that would settle which of the two is the rank. Meanwhile the successor has taken the channels of three voters, and the old process goes on speaking.
After 2 s they count as jammed (`Channels::is_jammed`), so each takes a new name and leaves the log (`pass_rival`). The one voter that is left polls them as it would restarted ones.
They refuse its petitions, since only a rank that has not joined may vote so (`vacancies/restarted.rs`).

None of that code has changed since 0.2, whose simulator plays another story for this seed.

**No fix was built.** A renamed voter still has its leases, so it could vote as a reserve does. That changes who may grant a lease, where a mistake would split a job.

**No test.** Two staged sweeps, of 520 moments for the kill in all, did not meet the jam. A test that names the seed would stop failing at the next change of timing.
