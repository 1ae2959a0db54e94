# A spare that was started for the next case joined the last

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a check of [the comparison of launchers](bug-gaps-in-the-identity.md).

**How it showed.** Two cases had one key, the same seeds and the same arguments. The second one's spare took over a host of the first, with its own input.

**Cause.** A spare was compared in nothing but the world's default name and its working folder. Machines may differ in their stores and variables, so no one value could be demanded.

**Fix.** A spare offers itself only once it knows the job for its own: by `COSCATTER_WORLD`, by `--replace=ID`, or because it differs from the voters' launchers only where those differ from each other (`config/traits.rs`).
Otherwise it ends at once, and names the difference and the id.

| other way | why not |
|---|---|
| every spare needs a name | It breaks every script with a spare, and a name that is held constant guards no better than the key. |
| one digest of the whole environment | A single variable of each machine's own would hide all the others. |

**Tests.** `test_a_spare_that_may_be_of_another_case_is_refused_until_it_names_the_job`, `test_a_spare_may_differ_where_the_jobs_machines_do`.

**Cost.** A spare that is started from another kind of session, in another job of the scheduler, or on a store of its own beside a shared one, needs the id or a name. One that comes after the loss takes over a quarter of a second later.

## What stays

A launcher of the next case joins if it looks like one of this case. For a spare, that takes cases that differ only in the contents of files, or in values that each machine has for itself.
A launcher with ranks of its own is compared in its arguments, store, folder and scheduler's job, and [only without a store](bug-next-case-on-a-default-store.md) in its variables.

Take one machine whose input file has been rewritten for the next case, and one that has rebooted with its own part of the input. Both run the same command on an empty store, and the second must go on.
`test_known_issue_a_next_case_that_differs_only_in_a_file_is_refused` shows it with a spare.

**Tried in code.** Launchers with a named store were compared in their variables too. On real processes, that refused the next case with `CASE=2` on an emptied store.
It equally refused the lost machine's command on a new machine with another `NODE_SERIAL`, which must take its place. Nothing says which of the two a variable is, so it was undone.
