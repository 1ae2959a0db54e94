# After a shrink, a full disk never gave up its stray copies

**Found by** a test of the store on real processes.

**How it showed.** Eight ranks became four, on disks of the advised size. All 20 tries of the next checkpoint failed as *disk*.

**Cause.** A copy whose owner was beyond the job's size had no proper holders to ask.

**Fix.** They are those of the owner's number modulo the size, as everywhere else. Strays also go before a checkpoint begins, so that its first try commits.

**Cost.** The first checkpoint after ranks have moved waits for one question to the holders.

**Wrong first tries.** Asking as the checkpoint began lost the race on a fast disk. A holder that confirmed from its lists alone vouched for a disk that had failed,
in seeds 1081 and 1117 of `--checkpoints --fault-mix disk-failure`; it now touches the file.

**Tests.** `a_stray_copy_from_before_a_shrink_goes_when_a_neighbour_has_no_room_and_its_holders_have_caught_up`,
`copies_from_an_earlier_placement_make_way_for_a_checkpoint_before_any_disk_is_full`.
