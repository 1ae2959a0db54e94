# Machines from before a resize neither caught up nor stopped

**Found by** the outside checks of the manual and of the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| A spare with a store of the old size stopped as *other size*, and the job stood still. So did a rank that had lost its state, and had blocks of the old size. | A process judged its own store's size before it had met the job. | That check is gone. Rank 0 compares the size of the job's last epoch, as it already did. | `a_machine_whose_stores_are_from_before_a_resize_catches_up`, `a_rank_that_has_lost_its_state_catches_up_though_its_blocks_are_from_before_a_resize` |
| Ranks that were cut off during a resize never stopped. They answered `status`, and turned later starts and spares away. | Settings were compared before epochs, and a rank that has joined ignores a refusal. | A greeting names its store's epoch. A process stops as *superseded* when it hears of one that it has not promised, on its own timeline. | `a_rank_that_has_slept_through_a_resize_stops_as_superseded` |

**Cost.** A start with the wrong number of ranks is refused once all have met, and no longer at once.

**Guessed wrongly.** The first version let only a process without a working log give way, and the check's script still failed. Dropping that condition did not help: it was the launcher that stayed, waiting to hear of the successors from a job of its own size. It now ends too. Only that script shows this last part.

The first row's two tests were not run without the fix.

That cost made `a_job_that_is_refused_for_its_size_changes_no_byte` wait, since it started its ranks in turn. It now starts them together, with the same assertions. That change has had no second reading.
