# Python's `refuse` raised on one rank alone

**Found by** a tester of the clients, in passing.

**How it showed.** `world.refuse(exception)`, or a text with a lone surrogate, raised an error of Python's and took no round. A rank that went on was one call behind the others.

**Cause.** PyO3 converted the argument to a string before the call began.

**Fix.** It takes any object, and tells the others `str(why)`, with what UTF-8 can't hold replaced. If `str` fails, that is the reason, as for a scatter's arguments.

**Cost.** None.

**Tests.** `test_a_refusal_is_a_round_whatever_its_reason` in `bindings/tests/test_python.py`, which failed without the fix.

## A join after Ctrl-C

The same tester saw that an interrupted join goes on in the background, so that the others can hear *restarted*. If it succeeds, nobody holds its world, which is dropped.
To the others that is a crash just after the join, and a second `join` is a restart, so no promise is broken. `help(coscatter.join)` now says so. This was judged by reading.
