# Bug: one seed whose name did not resolve kept every restart out

**Found by** a tester of the operator's tools.

**How it showed.** A seed's machine died and its name went with it. The same command on the replacement failed at once, though two seeds were up.

**Cause.** Any failed lookup failed the whole setting.

**Fix.** Bad syntax is still refused. A name that does not resolve is left out, with a warning at the join, as long as another does.

The same tester showed that survivors never found a replaced seed at its new address. A rank that is posting to the seeds now looks their names up again, at most every 5 s and on a thread of its own, and posts to any new address as well (`config/seeds.rs`).

**Cost.** A misspelt name among several is now a warning, and no error. If the seeds have names, rank 0 looks them up about every 6 s, and so does any rank that is waiting for another.

**Tests.** `a_seed_whose_name_does_not_resolve_is_left_out_while_another_does` in `config/tests.rs`, seen to fail without the fix. `a_post_to_the_seeds_also_goes_where_their_names_now_lead` in `config/seeds.rs` tests only the new code: no test changes a name under a running job.
