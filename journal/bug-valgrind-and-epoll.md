# valgrind reported an uninitialised argument of `epoll_pwait`

**Found by** `test_a_program_runs_under_valgrind`, in a release build. That is also its test.

**How it showed.** A rank under `--error-exitcode` failed, though its answers were right.

**Cause.** rustix 1.1 passes five of the call's six arguments. The kernel ignores the last without a signal mask, but valgrind does not. What that register holds depends on the build.

**Fix.** The one such wait calls the C library.
