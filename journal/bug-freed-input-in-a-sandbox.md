# In a sandbox, a freed input of Fortran's `coscatter_begin` crashed its rank

**Found by** reading the journal of the checked inputs.

**How it showed.** Where `process_vm_readv` is forbidden, both ranks of a job ended with SIGSEGV.

**Cause.** Without that call the engine copied the input itself.

**Fix.** It then copies through a pipe, so the kernel still does the reading. If no pipe can be opened, the round fails and says so.

**Test.** `test_in_a_sandbox_an_unmapped_copy_fails_its_round_and_sound_arrays_commit`, which fails on release 0.2.0.

**Cost.** In such a sandbox a large `begin` takes four descriptors, and copies its input twice.
