# A panic or Ctrl-C hid the failure of its round

**Found by** the review that opened this round, as a suspicion. A tester of the clients reproduced it.

**How it showed.** A survivor's call met Ctrl-C and failed as *restarted*. It saw only the interruption, so it did not go back to its checkpoint, and a wrong sum committed.

**Cause.** The failure counted as given, and was then dropped in favour of the panic or the exception.

**Fix.** Such a call is left in doubt: the next collective call is cancelled with the fault, or `outcome` gives it. At first bad input was an exception, which a tester of this fix found: the caller did not retry as the others did.
Now only a callback's failure counts as given, and only to a caller whose own callback has panicked or been interrupted. Whose it was does not matter, since the log names any one of several.

**Cost.** None seen.

**Tests.** `a_failure_behind_an_interruption_is_given_by_the_next_call` in `waits.py`, which fails without the fix. `a_failure_that_a_panic_would_hide_is_given_by_the_next_call` in `end_to_end/on_demand.rs` does too.
For bad input: `a_panic_does_not_hide_another_ranks_bad_input_and_panics_on_all_ranks_cancel_nothing` and `bad_input_behind_an_interruption_is_given_by_the_next_call`, in the same files. Both fail without the fix.
