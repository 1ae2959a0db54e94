# A halo took operations that its items lack, and fields that overlap

**Found by** a test of the Python module, and by reading.

**How it showed.** The max of 1+9i and 5+2i was 5+9i, and a min of located values gave the loser's payload. Fields that overlapped in part overwrote each other.

**Cause.** A field had only the type and the number of its parts, so nothing checked the operation as for a scatter. Of its strides only 0 was refused.

**Fix.** A field knows its item, and the library checks it for all languages. `halo/overlap.rs` finds overlaps exactly, so interleaved fields pass. So does an array that is given twice, which was always right.

**Cost.** A few small allocations for each array, and a few steps for each pair whose addresses interleave. Not measured.

**Tests.** `a_halo_refuses_an_operation_that_its_items_lack` and `a_halo_refuses_fields_that_overlap_in_part` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix. The search is held to a list of all bytes on 20,000 random pairs.
