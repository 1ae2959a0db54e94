# Bug 07: one `scancel` killed the ranks at once, with no time to save

**Found by** the review that opened this round.

**How it showed.** Under job.sbatch, ranks that save their state on SIGTERM lost it in 24 of 27 cancellations.

**Cause.** Slurm signals every process. The supervisor got Slurm's signal and the launcher's copy, and took that for a second request.

**Fix.** Only the launcher counts requests, and it tells the supervisor of a second one by another signal. Signals within 1 s of the first (0.2 s for SIGINT) are the same request, as `timeout` and systemd send two. Siblings: the copy also ended the wait for the last output; a wrapper script that died of the signal had its program killed at once, and now the rank's whole process group has the grace; a first request that came while the supervisor was ending the ranks itself had no grace; and a rank that died of the signal before the supervisor had its own was restarted, so such a death now waits 0.5 s.

**Cost.** A rank that is killed by SIGTERM, SIGINT, SIGHUP or SIGQUIT is restarted 0.5 s later. A second Ctrl-C within 0.2 s is ignored.

**Tests.** In `crates/coscatter-cli/tests/ending.rs`: `a_signal_to_every_process_is_one_request_and_leaves_ranks_their_grace`, `signals_that_come_together_are_one_request`, `a_program_has_its_grace_though_its_wrapper_script_dies_at_once` and `a_rank_that_dies_of_sigterm_is_not_restarted_before_the_supervisor_could_have_its_own`. `a_second_request_does_not_wait` holds what was true before. The first four failed without the fix.

## A program in a process group of its own

**Found by** a tester of the operator's tools.

**How it showed.** With `sh -c 'timeout 1h ./app; echo done'` as the rank, one SIGTERM ended the job within 50 ms. The program was killed unasked, or as it saved.

**Cause.** The supervisor signalled and awaited only the ranks' own groups. `timeout`, `setsid` and `set -m` make others.

**Fix.** When the ranks' groups have ended, the request goes to the groups that they have left behind, and these have the rest of the grace. SIGINT goes at once to a command that a rank's shell has started under `timeout`.
Siblings: Ctrl-Z and SIGCONT go to all descendants. And before a restart, the groups that the rank has left are killed,
so that its program does not live on beside the new one. SIGUSR1 and SIGUSR2 still go only to the ranks' groups, since they would kill `timeout` or a daemon.

**Cost.** A daemon that a rank has started is now asked to end after the ranks, and has the rest of the grace. A restart of that rank kills it, even if it serves other ranks too. Each request and each restart lists `/proc` once. Not measured.

**Tests.** In `ending.rs`: `a_program_has_its_grace_also_in_a_process_group_of_its_own`, `ctrl_z_stops_a_program_in_a_process_group_of_its_own`
and `a_restart_kills_the_program_that_its_rank_has_left_in_another_group_and_no_other_ranks`. All three failed without the fix.

**A tester of this fix found** that its first form, which asked all descendants at once, gave a program two signals where its wrapper passes one on. Under an inner `coscatter run`, Ctrl-C then broke off 20 of 20 saves.
Now a wrapper that outlives the request is left to pass it on, as it would be without the launcher. GNU `timeout` shares a group with its command and repeats a signal twice, which broke off 15 of 20, so it alone is left out.
`a_request_is_left_to_a_wrapper_that_passes_it_on`, `a_timeout_that_would_repeat_the_request_does_not_get_it` and `a_daemon_is_asked_to_end_only_after_the_ranks` failed with the first form.

**The next tester found** four more, all from these two forms:

| find | now | test in `ending.rs` |
|---|---|---|
| After Ctrl-Z, a script with `set -m` saw its command stop, and ran the next. | Groups are stopped from the top down, each once its parent is, and go on from the bottom up. | `a_script_with_job_control_...` |
| Under `timeout`, a command could die of the request before its script had it, so that the script ran the next. | Parents are signalled first. A command that is forked under `timeout` while `/proc` is listed is not asked. | `a_script_under_timeout_...` |
| SIGINT went to all commands of a shell: also to a daemon, and to a program whose script passes it on. | Only to those under `timeout`. A shell that waits for a command under `setsid` or `set -m` does not pass it on, as at a terminal. | `a_request_is_left_...`, `ctrl_c_reaches_a_command_under_timeout_...` |
| After Ctrl-C, a daemon that ignores SIGINT held the launcher for the whole grace. | It gets SIGTERM. | `a_daemon_is_asked_...` |

A third tester found that SIGTERM then came twice under a script that passes it on to `timeout`. So only SIGINT goes to such a command at once, and a script that passes that on too doubles it.
`sigterm_is_left_to_a_script_that_passes_it_on_...` failed before. Nobody has attacked this last change, which takes SIGTERM back to the earlier rule.
