# A layout that is too large failed as *out of memory*

**Found by** the outside check of resizing.

**How it showed.** 2^60 cells on one of eight ranks gave "cannot allocate 18446744073709551615 bytes", with the advice to use more ranks, which makes it worse.

**Cause.** A value's position counts tiles across all blocks, as if each were the largest, and has 63 bits. No memory is involved.

**Fix.** The round fails as *bad input*, and states the limit. That stays: wider positions would slow every scatter. A sweep of slack, a 128th, is part of it.

**Test.** `a_layout_whose_values_cannot_be_numbered_is_bad_input_and_no_lack_of_memory`. An older test had asserted the wrong fault.
