# A job on snapshots of volumes does not fence its hung originals

This is now one of [the limits](job-id.md#what-no-rule-can-see).

**Found by** the simulator's scenes of copied stores.

**How it shows.** Two of three voters hang with a round's votes unread. The job is started on snapshots of their volumes, and fails that round. The two wake, and commit it.

**Cause.** A store's lock fences the process that had it. A snapshot has its own lock, and every byte, inode and time of birth of its original.

**No rule among the ranks can mend it.** `ranks_on_snapshots_cannot_tell_hung_originals_from_a_power_loss` runs the library twice for each of 80 moments of a round.
In one run the voters have lost power, and their volumes have moved. In the other they hang, and the job has snapshots. The new ranks start from the same bytes, exchange as many messages, and save the same bytes.
After the power loss they must resume (promise 13), and none of their stores has the commit. So they fail the round in both runs. The originals need no message to commit it.

**Tried in code.** A whole job on moved stores was made to stop as *unfenced*, unless it had closed. That refuses the snapshots, and the moved volumes with them.
24 scenes of recovery then failed, `a_whole_job_resumes_unasked_on_the_same_folders_or_if_few_voters_are_on_copies` among them. It was undone.

| tried on paper | why it fails |
|---|---|
| Votes and locks that expire. | The originals renew theirs among themselves. |
| A declaration for every start on other machines. | A cloned machine, or a volume that is rolled back in place, shows no move. And every requeued job on a shared disk would need an operator. |
| Leaving the open round undecided until the originals answer. | After a real power loss they never do. |

It takes a witness that is not copied with the stores. `coscatter store restore` makes the operator that witness.

**Test.** `known_issue_a_job_that_restarts_on_snapshots_of_whole_volumes_does_not_fence_its_hung_processes`.
