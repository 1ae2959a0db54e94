# Scatters that are not stored

**Decision.** A scatter with `stored=False` is logged as a gather is, with the scatter's conservation check. Its block goes from the vote straight to the caller, and the job holds nothing.

| option | verdict |
|---|---|
| A flag in the log's record, and the round among the kept ones | It would expire stored rounds, or need a second list of kept ones, in the saved state and in every recovery. |
| Logged as a gather; owners serve `read` while their callers hold the result | Whether a read works would depend on when another rank frees a handle. |
| Logged as a gather; owners serve `read` until the next round | One more block in the memory bound, and reads that race with that round. |
| **Logged as a gather; `read` is refused** | No change to the log, the store or recovery. A gather fetches other ranks' cells. |

`read` is refused for a rank's own cells too, so that a program does not work on one rank and fail on two.

A call that passes its deadline has voted, perhaps, and the others go on. If its block were dropped, that rank alone would lack a committed result and could not ask for the round again.
So the node holds it until that caller's next call, for `outcome` and `open`. The simulator's `--unstored` checks this, and the bits, under all faults.

The flag is part of the digest in each message's address. So data that leaves before the calls are compared is never read by a rank that differs, and the survey names that rank.
The round takes the bare data path, and still saves its outcome before the caller hears it. It was not timed.
