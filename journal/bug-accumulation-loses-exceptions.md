# `with world.accumulate(...)` lost Ctrl-C and a handler's exception

**Found by** a test of the Python module.

**How it showed.** Ctrl-C was printed as ignored if the round failed at that moment. A handler's exception in `add` came out as *in doubt*, with no deadline.

**Cause.** `__exit__` formatted the block's exception, which runs handlers and drops what they raise. It then raised any error but bad input in that exception's place.

**Fix.** What a handler raises during the formatting is raised, for a callback's exception too. An exception that ended an `add` goes on. [A first fix](bug-exception-hides-a-failure.md) let every exception go on.

**Cost.** None.

**Tests.** `no_signal_is_lost_while_an_exception_fails_a_round` and `a_handlers_exception_leaves_an_accumulation_and_its_failure_comes_next` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix.
