# Which half of a job may go on

**Decision.** An empty store declares nothing. A start goes on by itself only with a quorum of the last voters' stores: most of them, or the half that lacks the last. Otherwise it needs `COSCATTER_LOST`, which names one epoch.
Until then this was filed as a limit, since no rule keeps both safety and the availability of 0.2.0. Availability has given way. [The bug's page](bug-two-halves-commit.md) has the rest.

| rule | why not |
|---|---|
| Any half, or one survivor's word (0.2.0). | Both halves commit. |
| A strict majority always. | Either host of two needs an operator, and so does the largest of three hosts with 2, 1 and 1 voters. |
| The half that has the first voter. | It fails those three hosts too, if the largest is the first. The last voter is always on the largest. |
| No survivor may vouch for most voters. | A job whose voters' disks are really gone would lose its results. |
| A flag that says "missing stores are lost". | It stays in the job script, and the bug is back. |
| A resize needs every store. | A lost machine is why one resizes. |
| **Most voters or the half without the last; else a declaration for one epoch.** | Chosen. |

## No rule can do without an operator

Take three hosts, A, B and C. From some moment on, nothing passes between C and the other two.

1. **A and B have burnt.** Their ranks are started on empty stores beside C's running process, which has not voted since the last commit.
2. **C has burnt.** A and B are started with `resize`. They have most voters and every block, so by promise 31 they go on.
3. **Nothing has burnt**, and both starts are made. C's side sees just what it sees in 1, and the other side what it sees in 2.

So C's side must not go on by itself in 1. The same argument covers two starts that each have half of two or four voters.

`cargo xtask model FalseLoss` has starts with no store in common, where no missing store is lost. With no declaration it finds nothing. With false declarations it finds run 3.

Three starts with true declarations were exhausted only on three stores. On four, with or without a handover, the search ran out of 10 GB.
