# Bug: the key of a communicator's world was sent in the clear

**Found by** the list of promises that opened this round.

**How it showed.** SECURITY.md said that the secret is never sent. launchers.md said that it crosses the network as any MPI message does.

**Cause.** Rank 0 made the secret, and put it in the second allgather.

**Fix.** The stronger sentence now holds. The same two allgathers carry a group Diffie-Hellman agreement (`introduction/agreement.rs`).
It keeps the key from listeners. Whoever can alter MPI's messages is not kept out, and has the program's data anyway.

**Cost.** A new dependency, `x25519-dalek`, and four of its multiplications for each rank at the join. Not measured. No cryptographer has reviewed it.

**Tests.** `ranks_agree_on_a_new_key_that_follows_from_no_run_of_bytes_that_they_sent` in `introduction/mod.rs`. It failed without the fix.
