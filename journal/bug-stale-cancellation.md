# `outcome` called a committed round cancelled

**Found by** a check of a record of clients' requests. It came with [the one outcome of an allreduce](bug-allreduce-left-halfway.md).

**How it showed.** An allreduce of two rounds was in doubt behind a failure. Its caller asked, was told, and scattered. `outcome` of that scatter then gave the old cancellation, on this rank alone.
Once, `outcome` of a later call in doubt did the same.

**Cause.** A number stands for a cancelled call until its caller has asked about it. But the doubt had named only the second round, so nobody asked about the first.
And a doubt that is made from an answer which has come, as after Ctrl-C, did not take the number over.

**Fix.** The node is told in both cases that the number stands for no cancelled call.

At first an interrupted `open` told it so too, and a tester then got a commit for a cancelled call. Only collective calls do now: `an_interrupted_open_leaves_its_number_to_the_cancelled_call`.

**Cost.** None.

**Tests.** `a_cancelled_call_of_two_rounds_leaves_the_number_that_it_never_named_to_the_next` and `an_interrupted_call_takes_over_the_number_of_a_cancelled_one` in `bindings/tests/programs/outcomes.py`. Both fail without the fix.
