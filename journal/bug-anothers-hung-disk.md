# A rank on a sound disk could not start while another folder's disk hung

**Found by** a tester of the operator's tools. Two fixes had caused it, and c5f75ab does not have it.

**How it showed.** A closed job was copied to a sound disk, and the file system of the original hung. Every rank timed out in its join, and blamed the sound disk. So did a rank beside another rank's folder on a hung mount.

**Cause.** The look for [the last writer's lock](bug-copied-voter-stores.md) and that for [stores beside one's own](bug-53-machines-change-places.md) had no limit on time.

**Fix.** They run on a thread that is left behind after 5 s, with a warning that names the folder. The writer then counts as alive, so a job that had not closed needs `COSCATTER_FENCED`.
(At first it counted as unknown. A tester of this fix showed that a snapshot then passed for fenced, and a round both failed and committed.)
A store beside counts as gone, but only for a rank whose own store has a history: a new one still waits, or it might start from nothing. A neighbour on the same device needs no thread.

**Cost.** 5 s for each hung folder and each of a start's two or three looks. One thread for a moment, in a start on a copy or beside another mount.

**Tests.** `a_copy_does_not_wait_for_the_hung_disk_of_its_original_nor_take_its_writer_for_gone` in `store/writer.rs`, and `a_store_with_a_history_does_without_one_beside_it_whose_disk_hangs` in `store/tests/outsiders.rs`. Both fail without the fix.
