# A machine's next case passed for a restart on its default store

**Found by** looking for [the mistake of spares](bug-spare-of-the-next-case.md) elsewhere.

**How it showed.** Machines ran `CASE=1 coscatter run`, and then `CASE=2`, with no `--store`. One lost its ranks, went on, and joined the first case.

**Cause.** Launchers were not compared in their variables, and every default store is empty.

**Fix.** A launcher with neither a store nor a world's name must have the variables and the input of its rank's last one, but for those that say where it runs.

With a named store they are not compared. Cases would resume each other there, unless a script empties it between them. And a new machine, with variables of its own, must be able to run the lost one's command.

**Test.** `test_without_a_store_a_lost_machines_next_case_is_known_by_its_variables`.

**Cost.** Such a job's replacement needs `--replace=ID` if its variables differ.
