# Open: a rank answers no `status` until its store is verified

**Found by** the review that opened this round.

**How it showed.** While a rank reads its store at a start, `coscatter status` does not find it.

**Cause.** The answer comes from the node, through sockets that are opened only once the store is locked, and the node begins with what the store holds.

**Fix.** Not fixed. A rank now warns after `COSCATTER_TIMEOUT` that it is still verifying, and other ranks name it as missing. Answering sooner needs a node that can run before it has its blocks, or a stand-in that holds the seed's port and drops what joining ranks send there. Neither was built.

**Cost.** None.

**Tests.** `known_issue_a_rank_answers_status_while_it_verifies_its_store` in `crates/coscatter/tests/end_to_end/hung_disks.rs` is expected to fail.
