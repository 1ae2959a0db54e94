# An earlier case sent the resuming spares away, and their own then began from nothing

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a recheck of [the fix that named a spare's world](bug-last-cases-spare-stops-the-next.md), which widened it, in 3 of 3 runs. With a bare earlier case it was so before.

**How it showed.** Hosts ran two named cases in turn, and spares had replaced them all in the second. All started their commands again, the hosts on empty disks.
The spares exited during the first case. The second then committed its first step again. The spares' stores stayed.

**Cause.** Ranks passed over an offer with another world's commits, but still answered it. The spare took that world's history, size or durability for its own job's.

**Fix.** Such an offer gets only the verdict *other world*. The launcher takes it as it takes a closed port.

**Test.** `test_spares_outlast_an_earlier_case_at_their_seeds_and_resume_their_own`, which failed before.

**Cost.** None.

**What stays.** A spare that [cannot name its world](bug-last-cases-spare-stops-the-next.md#what-stays) still exits if it meets another case that is bare or already runs. Its own can then [begin from nothing](bug-silent-beacons.md#still-open).
