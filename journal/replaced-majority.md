# A replaced majority's round numbers

**Decision.** The simulator's judge now accepts one history that it refused: old processes, most voters among them, fail a round among
themselves after they were replaced on empty disks, and the job later commits under that number. The guarantees have always said that this can
happen. **It is the one place where the judge allows more than at 6707c7e.** The reviewer wrote neither the protocol nor the first two corrections.

## The problem

About 1 feud in 35,000 failed so: 7114910, 7116010, 7117760 and 7127051 at 6707c7e, and 653 at 841e17a. The old judge accepted the same history
if the job heard its outcome first, though no message passes between the two sides.

## No implementation of the guarantees can meet the old judge

Take three ranks, A, B and C, which have all heard round *n*. C has not voted since. From here on nothing passes between C's side and A or B.

1. **C has died.** A and B are most voters. By the table of faults their next round fails, and "retries fail the same way until it is back".
   By promise 6 each call is the round after the failed one. So they hear *n* + 1, *n* + 2 and so on fail, without end.
2. **A and B have lost power and disks**, and start again elsewhere. C can vouch, so by Durability "the job goes on". By promise 10 one round fails as
   *restarted*, and by promise 9 the next can commit. By promise 6 its number is some *m* that a caller can count to.
3. **A and B are only cut off**, and are started again as in 2. To them this run is run 1, and to C and the newcomers it is run 2. Let the job's callers
   wait until A has heard *m* fail, and then call. Round *m* commits, after a process has heard it fail. The old judge refuses that.

So the old judge alone can be met, but only by breaking a written promise in a run with no rival at all:

| rule | what it breaks |
|---|---|
| Voters stop failing rounds after some number, or some time. | The table of faults, in run 1: the death of one rank would hang the job. |
| A founding without most voters' disks stops as *log lost*, unless their processes are known to be dead. | Durability, in run 2: a host without power is only silent. Committed results would become unreadable, to protect a process that can commit nothing. |
| Such a founding fails a million numbers. | Promise 10, and by promise 6 each survivor is given them one by one. The old voters still get there in the end. |
| It jumps to a new range of numbers, as ZooKeeper's do with each epoch. | Promise 6, which lets a program count its rounds. The old simulator and the outside check both hold that. |
| Voters stop when they learn of a successor to any of them. | Nothing, but in run 3 they learn nothing. |

## The correction

| | |
|---|---|
| Forget any failure that only older processes have heard, when the job hears otherwise. | Too wide: the process may have been the member when it heard, and the job's calls for the round are gone by then. |
| Record no failure of a process whose successor has joined, once the log's tolerance was ever passed. | Too wide: one old process would do, and its writes could then commit unnoticed. |
| **Record none of a process that later epochs have replaced, with most voters of its own roster, on other disks.** | Chosen (`judge/outcasts.rs`). It is the guarantees' own sentence. |

Such a failure must still have a cause. A commit that such a process hears is judged as ever. No process that heard a round fail may hear it commit or close,
or have its call in it. `a_replaced_majority_commits_nothing_and_the_job_commits_under_the_numbers_that_it_failed` stages run 3, and
`a_commit_of_writes_that_a_replaced_majority_heard_fail_is_caught` shows that the rest still bites.
