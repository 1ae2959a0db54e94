# Annexed folders kept their files if the rank that had them died

**Found by** reading the code that empties annexed stores.

**How it showed.** A rank took in another's folder, and was killed before all ranks had caught up. It joined again, but the folder's blocks stayed until the whole job next started.

**Cause.** Only the process's memory said that there were folders to empty.

**Fix.** The rank's state says so, and each such folder's state says that it was vacated. A restarted rank empties those once all have caught up with no block lost (`control/vacated.rs`).

**Test.** `a_rank_that_is_killed_after_it_has_annexed_a_store_empties_that_when_it_is_back`.

**Cost.** One more save for a rank that annexes. If the rank comes back on another store, the files still stay until the whole job next starts.
