# After a takeover, the printed commands did not resume the job

**Found by** an outside test of starts and restarts. The spare's command still had `--spare`, so nobody started its ranks. Absorbers' commands lacked theirs too.

**Cause.** Which ranks a launcher had taken was only in its memory.

**Fix.** It notes them in its store. Its next start runs each one that the job misses, so the same command works after a reboot too, where nothing is printed. That needs no leader, so it also serves an absorber that has half of the voters.

**Test.** `test_the_printed_commands_resume_a_job_that_has_lost_a_host` in `bindings/tests/test_moves_returns.py`, which fails on 0.2.0. So does `test_an_absorber_with_half_of_the_voters_starts_its_share_again_after_a_reboot`.

**Cost.** Such a start takes 3 s longer, in case the ranks' first machine is only late.
