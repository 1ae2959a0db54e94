# A forked child's `add` succeeded, and its writes were lost

**Found by** a tester of the clients.

**How it showed.** The workers of a forked pool added to their rank's accumulation. The round committed without those writes.

**Cause.** A small `add` only copies into a buffer, and so met no check for a fork.

**Fix.** Every call of an accumulation refuses a forked child.

**Cost.** One load for each `add`. The first fix called `getpid`, and a tester found that an `add` of one write then took 250 ns in place of 55.

**Test.** `a_forked_child_cannot_add_to_an_accumulation` in `bindings/tests/programs/outcomes.py`, which fails without the fix.
