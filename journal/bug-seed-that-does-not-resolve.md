# Bug: one seed whose name did not resolve kept every restart out

**Found by** a tester of the operator's tools.

**How it showed.** A seed's machine died and its name went with it. The same command on the replacement failed at once, though two seeds were up.

**Cause.** Any failed lookup failed the whole setting.

**Fix.** Bad syntax is still refused. A name that does not resolve is left out, with a warning at the join, as long as another does. Names are still looked up only at a rank's start.

**Cost.** A misspelt name among several is now a warning, and no error.

**Tests.** `a_seed_whose_name_does_not_resolve_is_left_out_while_another_does` in `config/tests.rs`.
