# Open: three ways past the comparison of identities

**Found by** the check of those fixes, on real processes. Each gives a wrong answer. No fix has been tried yet.

| how it shows | cause | what may fix it |
|---|---|---|
| After a takeover, the lost machine's next case takes its ranks back: 102 for 3 and 300. | A granted rank has no command, and only a rank's last process is compared. | Keep the last known command with the seat. |
| In a loop of tries, the second case's second try resumes the first case's named store. | The store records one digest of the process and its restarts, and refuses only an equal one. | Record the process, the restarts and the world's name apart. |
| The tasks of an array share a store, if each has several launchers or a plain run had it first. | Only a launcher of all ranks passes its part on, and a name without a part is kept. | Pass the task on always, and give the store to the first part that asks. |

**Tests.** `test_a_loop_of_tries_does_not_give_the_second_case_the_store_of_the_first` and
`test_the_second_task_of_an_array_is_refused_the_store_that_a_plain_run_has_made` are expected to fail. So is the first way's, in `test_open_bugs.py`.
