# An export made a private file readable by all

**Found by** a test of the operator's tools.

**How it showed.** A file of mode 600 had 644 afterwards.

**Cause.** The new file took its mode from the umask.

**Fix.** It is private while it is written, and then takes the old one's owner, group and mode. If the group cannot be kept, the group gets no rights.

**Test.** `test_a_file_that_is_replaced_keeps_its_permissions`, which fails on release 0.2.0.
