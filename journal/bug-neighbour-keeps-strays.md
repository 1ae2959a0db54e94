# A rank kept stray copies on the disk that its neighbour needed

**Found by** a test of the operator's tools on real processes.

**How it showed.** A job grew to two ranks on each tight disk, and the new ranks' joins timed out.

**Cause.** Only the rank whose own write was refused asked about its strays, and only at that moment.

**Fix.** A refusal on the host, or a round that fails as *disk*, has each rank ask until its strays have gone.

**Cost.** None.

**Tests.** `a_stray_copy_from_before_a_shrink_goes_when_a_neighbour_has_no_room_and_its_holders_have_caught_up`.
