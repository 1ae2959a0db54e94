# Bug: copies from an earlier placement could keep a job on a tight quota from joining

**Found by** the review that opened this round, as a suspicion.

**How it showed.** Four ranks on four hosts, each on a tmpfs with room for one more round, were started again on two hosts. The join timed out. With the fix they joined, five rounds failed while room was made, and the job went on to its end.

**Cause.** A copy that is no longer with its owner's partner was kept until its round expired, and that takes commits.

**Fix.** When a disk refuses a block, its rank asks the owner and the partner of each such copy whether they have it, and removes it once both do (`results/strays.rs`). The question is a fetch from beyond the block's end, so the wire is the same. A disk needs room for one block to begin.

**Cost.** None while disks have room.

**Tests.** `a_full_disk_gives_up_a_stray_copy_only_once_the_proper_holders_have_the_block` in `crates/coscatter/tests/end_to_end/resuming.rs`. Seen to fail without the fix.

**A yes could grow old.** Seed 120 of `--checkpoints` showed it: the owner said yes and then lost the block to a read error, and 1.5 s later the partner's yes
removed the stray copy, which left one. Now each refusal forgets the earlier answers. A holder can still lose its copy just after its yes, as it could just after the removal.
`a_stray_copy_is_not_given_up_on_the_old_word_of_a_holder_that_has_since_lost_the_block` failed without the change.
