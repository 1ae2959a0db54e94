# Five small faults of the bindings' calls

**Found by** a tester of the clients.

**How it showed.** (1) A call whose arguments a binding refused ignored its deadline. (2) A `World::grid` that committed after a doubt left its rank without the layout.
(3) Fortran's pointer from `coscatter_local`, given as an output, changed the committed block. (4) An `array.array` could be written to under `begin`. (5) Making a pattern raised the *inexact* flag.

**Cause.** (1) The refusal had no deadline. (2) The gather's output was dropped. (3) Fortran has no pointer to constants. (4) NumPy's flag guards only its own arrays. (5) The first call with an array, of any kind, loaded NumPy's interface, which parses a version.

**Fix.** (1) It has the call's. (2) The output is kept, and the next call gives the layout without a round. (3) The C library refuses such a block as an output. It can't stop an assignment through the pointer,
nor the copying back of a section with strides. (4) `begin` copies such a buffer. (5) The import loads it, in the default mode. The first fix, which made patterns in that mode, had missed the cause.

A refused `begin` also waited for its round, and gave the failure itself. Its caller had then heard, so a second `begin` was a round on that rank and *cancelled* on the others.
It is now an open round like any other. Fortran opens it by `coscatter_begin_refusal`. If C gives no place for the handle, the round is dropped, and its failure cancels the next call.

**Cost.** A lock for each output in C and Fortran; not measured. A program that looked for bad arguments in the status of `begin` finds them in that of `wait`.
Three places in the Fortran tests did so, and now check the same failure there.

**Tests.** (1) `a_call_that_is_refused_keeps_its_deadline` in `waits.py`, (3) `a_committed_block_is_no_output` in `contract.f90` and (4) `test_an_open_round_holds_no_buffer_that_cannot_be_made_read_only` fail without the fix.
(2) `a_grid_that_was_in_doubt_and_committed_is_given_again_without_a_round` stages the doubt. (5) `test_the_first_call_with_an_array_raises_no_floating_point_flag` fails without it.
For `begin`: `test_a_begin_with_unusable_arguments_returns_at_once`, which failed before, and a second `begin` behind a refused one in each of `contract.c`, `contract.f90` and `contract.py`.
