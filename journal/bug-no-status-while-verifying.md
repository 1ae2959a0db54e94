# A rank answered no `status` until its store was verified

**Found by** the review that opened this round.

**How it showed.** While a rank read its store at a start, `coscatter status` did not find it.

**Cause.** The answer comes from the node, through sockets that are opened only once the store is locked, and the node begins with what the store holds.

**Fix.** If the store is not open after a second, the joining thread listens as a stand-in (`net/stand_in.rs`), and answers that this rank is joining and waiting for its disk.
It takes the seeds that are free, so that it can be asked from another machine. It can't pass cards on, so it gives them up at the first post: some rank is then up, and can be asked instead.
It closes before the rank's own sockets open. A rank also warns after `COSCATTER_TIMEOUT` that it is still verifying.

**Cost.** Where stores take over a second to open, a seed can be vacant for up to a second, until another rank takes it. Not measured.

**Tests.** `a_rank_answers_status_while_it_verifies_its_store_and_leaves_the_seed_to_those_that_join` in `hung_disks.rs`. It takes the place of an expected failure that asked the same seed.

## The first second

Chaos seed 6000001 failed once: it asked half a second after the ranks' start, and their stores, behind the test's own file system, took 0.7 s to open. In that run opens took 0.1 to 1.0 s.

| option | result |
|---|---|
| a stand-in from the first moment | `a_member_joins_again_under_a_new_name_and_keeps_its_results` was refused a connection, presumably between the stand-in and the rank. |
| the scene asks only once stores are open | An independent review refused that: the manual promises an answer while a rank joins. |
| **a rank binds the free seeds before it opens its store** | Callers wait in the kernel's queue, until the rank or its stand-in takes those sockets over. Others' posts can wait there for up to a second too. |

A stand-in still closes its seeds, so the vacancy after an open of over a second stays.
