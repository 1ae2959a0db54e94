# Python: `join(resize=True)` was refused

**Found by** a test of the Python interface.

**How it showed.** The error said that "True" is not one of yes, no.

**Cause.** Keywords are passed on as text.

**Fix.** A `bool` becomes yes or no. Times still need a unit, and seeds are still one text, as the settings say.

**Test.** `test_a_join_takes_a_flag_for_resize`, which fails on release 0.2.0.
