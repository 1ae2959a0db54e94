# Annexed folders kept their files if the rank that had them died

**Found by** reading the code that empties annexed stores.

**How it showed.** A rank took in another's folder, and was killed before all ranks had caught up. It joined again, but the folder's blocks stayed until the whole job next started.

**Cause.** Only the process's memory said that there were folders to empty.

**Fix.** The rank's state says so, and each such folder's state says that it was vacated. A restarted rank empties those once all have caught up with no block lost (`control/vacated.rs`).

**Test.** `a_rank_that_is_killed_after_it_has_annexed_a_store_empties_that_when_it_is_back`.

**Cost.** One more save for a rank that annexes.

## On another store

An empty store has no such record. So a rank whose store has replaced another now goes by the vacated folders beside it: `a_rank_that_comes_back_on_an_empty_store_empties_the_one_that_it_had_annexed`.

**Still open.** If it comes back on another machine, nobody looks at that folder until the whole job next starts:
`known_issue_an_annexed_store_keeps_its_files_if_its_annexer_comes_back_on_another_machine`.
