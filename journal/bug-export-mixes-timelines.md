# An export took a restored copy together with its original

**Found by** a test of the operator's tools.

**How it showed.** A stopped job was copied, and the copy was restored and run as a trial. An export from one machine's original and the other's copy wrote the trial's values, and exited with 0.

**Cause.** It only compared commits, and the original had none that the copy lacked.

**Fix.** It also compares timelines, as a job does. So it now refuses a half-restored backup too, until the restore is repeated.

**Test.** `an_export_refuses_an_original_together_with_a_restored_copy_that_has_gone_on`.
