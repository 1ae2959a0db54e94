# A start on empty stores beside a resized part

**Decision.** It stays a limit, and a narrow one. Both halves go on only if old processes of a job that was launched *without* `resize` still run, somebody starts most of their voters
on empty stores, and somebody resumes the real stores of those voters with `resize`. Spares, absorbers and drains never do that. A job that is always launched with `resize` is safe.

| rule | what it would break |
|---|---|
| No survivor may vouch for most voters. | Durability, as released: a job whose voters' disks are really gone would stop with *log lost*, and its results with it. |
| It may not if the missing stores had every block, and so could be resized. | The same, for two of three hosts, which is the usual case. |
| A resize needs every store. | All of its use: a lost machine is why one resizes. |
| A resize needs the last launch to have had `resize` too. | Stores of earlier releases, and anybody who learns of the option when a machine is gone. |
| **The strict rule holds if any rank has `resize`, a survivor too.** | Nothing. It was so already, and now has a test. |

## No rule can close it

Take three hosts, A, B and C. From some moment on, nothing passes between C and the other two.

1. **A and B have burnt.** Their ranks are started on empty stores beside C's running process, which has not voted since the last commit. The guarantees say that the job goes on.
2. **C has burnt.** A and B are started with `resize`. They have most voters and every block, so by promise 31 they go on.
3. **Nothing has burnt**, and both starts are made. C's side sees just what it sees in 1, and the other side what it sees in 2. So both go on.

The same argument covers two plain starts that each have half of two or four voters, since either host of two may be lost.
If the two histories ever meet, the ranks stop as *forked*, and no store is changed.

## It takes a survivor

We had thought that any plain start could do it. But one without a witness needs half of the voters' stores, and a resize needs more than half, so they share a store. A process that has stopped in a doubtful `close` leaves its word in its store, and counts as a witness.

`cargo xtask model FalseLoss` drops the model's assumption that missing stores are lost, for three ranks and two starts with no store in common. Without survivors it finds nothing in 32,375 states. With them it finds run 3.
