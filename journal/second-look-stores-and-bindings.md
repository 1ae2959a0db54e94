# A second look at the stores, the launchers and the bindings

**Decision.** The fixes below were tried from outside, with real processes and debug builds, by a reviewer who had written none of them. One wrong sum was found and closed.

## An argument's own error that made no round

A Python call leaves out its round if a signal handler raises while the arguments are converted. A handler was known by its arguments alone: an integer, and its caller's frame.
So an array that loads lazily, and guards itself with `SIGALRM`, passed for a signal. With two ranks that write 1, 10 and 100, and skip a step that fails, the sums were 11 and 110.

| option | |
|---|---|
| Every `Exception` in a conversion is bad input | One rule, but a program's `SIGTERM` handler would come as the cause of a `RoundFailed`, and a retry would lose it. |
| Take the round, give it up, and raise the exception | The next call is cancelled, so a program that skips steps is a step ahead all the same. |
| Take the round, wait for it, and raise the exception | `begin` must not wait, and a rank that has heard the failure early is out of step with those that have not. |
| Ask `signal.getsignal` after the exception | A handler that uninstalls itself is missed, and a timeout that has not been removed counts. |
| **Note the handlers as the call begins, and count only their code, called with their own plain number** | Chosen. It adds 1.4 µs to a call that took 79 µs in a debug build. `signal.getsignal` would add 32 µs, so the module under it is called. |

An argument can still call the installed handler with a bare number and its own frame. That is `raise_signal` by hand, and counts as the signal.
A handler behind a wrapper written in C, other than `partial`, is no longer known. Its exception fails the round on all ranks, and is the cause of that failure.
All 21 cases of `test_an_arguments_own_error_takes_its_round_though_it_comes_with_a_number_and_a_frame` fail without the rule.
