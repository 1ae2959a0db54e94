# One old disk of three stopped the job as disputed

**Found by** a test of the rule for missing stores.

**How it showed.** One host came back on a store from 70 starts ago, just after a start had been killed. All ranks stopped as *disputed*, over a commit that the job had.

**Cause.** A dispute is dropped if most voters have the chosen epoch, since they are more than may be on bad disks. The killed start had saved that epoch on only one of them.

**Fix.** A voter also counts if it has promised that very epoch, or has any later one than the old disk's that does without the commit too.
The umpire now accepts *disputed* only where half of the voters have had other disks.

**Test.** `one_disk_of_three_that_has_missed_over_64_epochs_catches_up_also_after_a_kill_in_a_start`. The model's cases with snapshots still drop no commit. They do not model promises by id, but a store that has promised an epoch could have saved it in the next step, and that is covered.

**A wrong lead.** Over a quarter of some overlapping recoveries were thought to stop as *disputed*. In 89 more, none did. Seventeen stopped as *log lost*, whose text begins alike, and rightly: three of four voters had new disks.

[Jobs of two hosts](doubts-that-no-store-settles.md) can still stop.
