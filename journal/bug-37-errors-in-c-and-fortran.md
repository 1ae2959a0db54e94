# Bug 37: Fortran could not reopen a complex sum and aborted on a null communicator, and C panicked in `atexit`

**Found by** the review that opened this round.

**How it showed.** `coscatter_open` said "another layout". `coscatter_join(MPI_COMM_NULL, ...)` ended the job in spite of `stat`. `coscatter_last_failure` gave an internal error at exit.

**Cause.** A commit shows a complex sum as floats. The module knows no constant of MPI's. The last error had a destructor, which had run.

**Fix.** `coscatter_open` tries the complex type too, which the log now confirms ([bug 60](bug-60-python-takes-what-it-should-refuse.md)). The null handle is the parent communicator of a process that was not
spawned; a spawned one goes by the numbers that Open MPI and MPICH's family have fixed for it, as it has no local call that gives it. Only in a spawned process of a third kind of MPI would that still end the job. The last error lies in storage without a destructor.

**Cost.** An error's text is cut at 4 KiB.

**Tests.** `a_complex_sum_is_opened_again` in `contract.f90`, `test_fortran_gives_an_error_for_the_null_communicator` and `test_the_last_failure_is_known_in_an_atexit_handler`. All fail without the fix.
`test_fortran_gives_an_error_for_the_null_communicator_in_a_process_that_has_a_parent` stages the parent, and spawns nothing.

## A round in an `atexit` handler ended its rank

**Found by** a tester of the clients: a `close` in a global object's destructor panicked in most jobs. A waiting caller turns the engine, and Raft's elections use a thread-local generator, which is destroyed by then.
**Fix.** A thread whose variables are being destroyed leaves the work to the engine's own. Its rounds cost a waking more.
**Test.** `a_thread_turns_no_engine_once_its_variables_are_being_destroyed` in `spare.rs`, which fails without the fix.

A tester of that fix had a read panic in a key's destructor of the second pass, where `thread::current` does. Readers now queue by the kernel's thread ids.
`a_thread_gets_a_seat_after_the_standard_library_has_forgotten_it` in `desk/seats.rs` fails without that.
