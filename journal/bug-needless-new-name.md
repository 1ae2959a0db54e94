# Bug T5: *restarted* named a rank that had not restarted

**Found by** the full chaos run that opened this round (seed 3002111).

**How it showed.** Rank 1 came back on an old disk, among hosts whose clocks differ. The round failed as *restarted*, naming ranks 1 and 2. Rank 2 had run throughout.

**Cause.** The system was at fault, and the checker is unchanged. The old disk remembered a dead process of rank 2, with a later clock and so a greater name. Rank 1 had the living one settle with it, as it must.
The living one then also took a name above the dead one's, which to the job is a restart. That is needed only if some link knows the greater name, and no link is told of a name that a disk recalls.

**Fix.** A refusal says whether the rival holds a seat or is only recalled. A member that has joined keeps its name in the second case. One that is still joining takes a new one as before, since that costs nothing.
A member still takes a new name where a living process has announced a greater one, as promise 11 says.

**Cost.** The wire: one more byte in that post. Speed was not measured.

**Tests.** `an_old_disk_that_remembers_a_dead_process_with_a_later_clock_gets_no_living_rank_called_restarted`, in `end_to_end/succession.rs`. Without the fix it heard of ranks 1 and 2, as the chaos job did. That job passed with the fix, in its one run.
