# The report blamed the wrong machine after machines had changed places

**Found by** a test of the operator's tools.

**How it showed.** A job ran on a, b, c with b slow, and resumed on b, c, a. The report on its first rounds then named "host 1 (c)". A spare got the blame for the host that it replaced in the same way, in the trace too.

**Cause.** One map from hosts' numbers to names served all epochs, and the last name won.

**Fix.** Each step has the names under which its own lines were written. In the trace, each machine that has had a number is a process of its own.

**Test.** `a_round_is_blamed_on_the_machine_that_ran_it_and_not_on_its_successor`.
