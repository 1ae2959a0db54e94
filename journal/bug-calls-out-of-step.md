# Three calls put their rank out of step with the others

**Found by** a tester of the clients (the first two), and a tester of the fixes to the calls (the third).

**How it showed.**

1. After a failure, the retry of a step of three begun scatters got a usage error, if the handles of the cancelled ones were still held, as they are in Python.
2. A rank whose `World::grid` was in doubt, and had committed, called it again as told. If the next round had failed meanwhile, that made a new gather, and the job ended in a *mismatch*.
3. With the most rounds open, Python's `scatter` was refused, but one with bad arguments became a round. From then on the ranks were one call apart, and could commit a mix of two steps.

**Cause.** 1: only cancelled calls that had been dropped were not counted as open. 2: the claims were kept only until the next round was decided, which can happen without this rank.
3: Python's `scatter` is a `begin` and a `wait`, and so met the limit on open rounds.

**Fix.** 1: no call from before the failure that the caller has heard counts, unless it has committed. Sibling: hearing of an old failure again no longer takes the retries out of the count.
2: the claims are kept until the caller's next collective call. 3: it does not count as open, as in the other languages.

Sibling, from a tester of this fix: a dropped round counts until it is decided, so a `begin` was refused on one rank alone when another was slow. It now waits for the oldest dropped round.
So such a `begin` can block. `test_dropped_rounds_are_not_refused_because_another_rank_is_slow` holds that; the same calls were refused before.
At its deadline it was still refused on one rank alone, as a tester of that fix showed. Now it takes its round and gives it up, as a scatter does: it is *in doubt*, and the round fails everywhere.
Only rounds that the program holds get a `begin` refused, and every rank has as many of those. `a_begin_that_waits_for_a_dropped_round_until_its_deadline_is_a_round_in_doubt` in `rounds.rs` and
`test_dropped_rounds_are_not_refused_at_a_deadline_because_another_rank_is_slow` hold that, and both failed before.

**Cost.** Not measured.

**Tests.** `cancelled_calls_that_are_still_held_leave_room_for_the_retry_and_make_none_when_they_are_waited_for` in `desk/tickets.rs`,
`a_grid_in_doubt_is_given_again_though_the_next_round_has_failed_without_this_rank` in `grid.rs`, and `test_a_scatter_is_a_round_however_many_are_open` in `test_python_arguments.py`. They, and the two below, fail without their fixes.

## Two more, found by the tester of the clients

- **A forked child heard that nothing had committed.** `last_committed` and `kept` are now refused there; in Rust, where they can give no error, by a panic.
  `test_a_forked_child_is_not_told_that_nothing_has_committed` holds it.
- **Python took a signal handler's exception for bad input**, if it came while an argument was converted. One whose traceback has a handler in it is now raised, as Ctrl-C is, and makes no round.
  An argument's own is the `__cause__` of the blocking call's failure. `test_a_handlers_exception_in_a_conversion_is_raised_and_an_arguments_own_is_the_cause_of_bad_input` holds it.
  A tester of this fix found that a handler that has uninstalled itself, a `partial` or a callable object was not known for one. Now any frame is whose arguments are a number and the frame that it has interrupted.
  The conversions of keywords and of a box no longer replace such an exception. `test_the_exception_of_any_kind_of_handler_is_raised_even_if_it_has_uninstalled_itself` holds both.
  A tester of that got wrong sums: the first version also looked for each handler's `__call__`, which for `SIG_DFL` is that of every `Enum`, so an argument's own error made no round. That is gone, and a decorator's shared wrapper no longer counts by its code:
  `test_an_arguments_own_error_is_not_taken_for_a_handlers`. The same tester lost a signal in the second `str()` of the operation's name, which is gone too: `test_no_signal_is_lost_while_a_name_is_read` fails with it.
  The next tester got wrong sums again, from a program that calls its handler itself, or raises a handler's old exception. So a frame's code no longer counts at all, and the frames must be one chain of calls:
  `test_an_argument_that_calls_a_handler_or_raises_its_old_exception_is_bad_input`, which fails without that. An installed handler that deletes its arguments used to be known, and now fails the round.
  A generator that has ended forgets its caller, and was at first let through. Another tester got a wrong sum by one that stored the exception, so it breaks the chain too. That test has the case.
  A tester of that found that our own search for masks in a list had a generator, so a third of the signals in such a call failed its round. It is now a loop:
  `test_lists_are_converted_without_a_generator_which_would_hide_a_handlers_exception` fails without that.
  `join` still lost an exception while it read a setting or the job's name, and went on with a store called `<unprintable ...>`, or with no name. A handler's is now raised, and a setting's own is a usage error:
  `test_no_signal_is_lost_while_a_join_reads_its_settings` and `test_a_setting_that_has_no_text_is_refused` fail without that.
  **Still open:** one that has deleted or rebound its arguments, has no frame, or whose exception passes through a generator or Cython.
  `test_known_issue_the_exception_of_a_handler_that_has_left_no_trace_is_raised` is expected to fail.
