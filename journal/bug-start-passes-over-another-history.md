# A start took the wrong history, or began a new one

**Found by** the outside checks of starts and of the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| A resize onto a machine with a trial run resumed the trial. | The ranks' own stores chose the history, and all others were dropped unseen. | Unless every rank has its store of the last epoch, a store with commits of another run stops the start, and is named. | `a_job_does_not_go_on_from_a_trial_run_beside_the_stores_of_another` |
| After a shrink, machines that changed places began at step 0. | With no history, the full search ran only if a sample of 16 folders had blocks. | A start with no history always searches all folders. | `a_job_that_has_shrunk_finds_its_stores_among_many_old_folders_when_its_machines_change_places` |
| `--resize` from the wrong folder began at step 0. | Nothing said "must resume", and the manual advised the option for first starts too. | It stops as *nothing to resume*. A job [no longer splits](bug-two-halves-commit.md) without the option, so first starts have no use for it. | `a_resize_that_finds_no_store_begins_no_job` |

**Cost.** A new stored job makes one more trip along the tree, unless each rank's folder lies alone. In a shared folder each host then reads every rank's folder once, which was not timed on a network file system.
The leftovers of another run under the same name must be moved away before a machine that has them is added.

A resized launch of several cases now stops at its new ones. [Two ways around that](bug-resize-begins-a-later-case.md) gave wrong answers.
