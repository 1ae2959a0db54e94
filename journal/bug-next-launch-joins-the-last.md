# Two launches of `coscatter run` with one key and seeds became one job

**Found by** the check of how jobs start.

**How it showed.** A machine whose ranks were killed went on to its next case, passed for a restart on an empty disk, and both cases closed with 1332, for 360 and 3600. A fresh job on new stores took the history of a launcher that was left over. Two whole launches on one machine swapped ranks.

**Cause.** Such a launch was known only by its seeds.

**Fix.** A launcher that has all the ranks gives them its random id. Others can share none, since a lost machine is replaced by the same command. They compare what they can see (`config/marks.rs`):

| | compared with | unless |
|---|---|---|
| the working folder, the scheduler's id | every rank | `COSCATTER_WORLD` is set |
| those, and `--store` | the rank's last process | the new one's store has blocks, or a takeover has started it |

`--replace` waives both. A name could not do that, since the running job's can't be changed.

**Test.** `a_second_launcher_of_all_ranks_takes_none_from_the_first`, `the_next_launch_on_a_lost_machine_takes_its_ranks_only_as_a_declared_replacement`.

**Cost.** A replacement with another empty `--store` needs that option, and launchers in different folders a name. A fresh job is refused until the leftovers at its seeds have ended. Starts that are alike in all of this are one job.

**What failed:** a new field in each claim changed the saved state, and its one byte moved two simulated timings across their bars. It now shares a byte with a flag (`fencing/provenance.rs`).
