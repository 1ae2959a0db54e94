# Four small bugs of the launcher and the report

**Found by** a tester of the operator's tools. None lost a round.

| how it showed | cause | fix | test |
|---|---|---|---|
| If `coscatter` was installed anew while a job ran, the printed command began with `coscatter (deleted)`. | The kernel calls a replaced program so. | That ending is dropped. | `the_printed_command_resumes_a_job_during_which_the_launcher_was_installed_anew` |
| A program under `setsid` outlived a restart of its rank, and kept its store's lock. | Only the job's own session was searched. | All descendants are. In another session a process must be of this very launch, so the ranks of an inner one are spared. | `a_restart_kills_the_program_that_its_rank_has_left_in_another_session_and_no_rank_of_an_inner_launch` |
| With `--key-file`, a job that was resumed in its second world could restart no rank. | A close was known to be this launch's by the key alone. | The launcher's own name for the launch counts too. | `a_close_in_an_earlier_launch_with_the_same_key_does_not_keep_a_restarted_rank_out` |
| `coscatter report` left out a resumed job's earlier launches. | Files were parted by key first, and each launch makes its own. | A file with another key counts if it has the job's history. | `the_earlier_launches_of_a_job_are_shown_though_each_had_another_key` |

**Cost.** A daemon that a rank has started is killed when that rank is restarted. The report reads the files of earlier jobs once, for their histories. Not measured.

**Tests.** They are in `crates/coscatter-cli/tests/`, and each failed without its fix.

## A test of a backup wiped later rounds from the report

**Found by** a tester of the operator's tools, in the last fix above. The report gave 9 rounds for a job of 28.

**Cause.** The test has the job's history, so it was taken for a restore.

**Fix.** A start of a rank is left out if the next one's first round follows an earlier start's last round more closely than its own.
While the test is the latest launch, nothing tells it from a restore, and the report shows it as one.

**Cost.** The report parses each file once more. Not measured.

**Test.** `a_test_of_a_backup_undoes_no_round_and_adds_none` in `report.rs`, which failed without the fix.

## A paused world hid the others from `status --job`

**Found by** a tester of the operator's tools. With two worlds under one launcher and one paused, the exit code was 1, and the other might not be shown.

**Cause.** The first error ended the command. **Fix.** It is printed, and the next world is asked. **Cost.** Each paused world takes a `--timeout`.

**Test.** `a_world_that_is_paused_does_not_hide_the_others_under_its_launcher` in `status/main.rs`, which failed without the fix.
