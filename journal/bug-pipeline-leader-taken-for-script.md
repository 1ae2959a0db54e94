# The first command of a pipeline was taken for the script

**Found by** a check of [the fix](bug-detached-case-resumes-the-last.md) that caused it.

**How it showed.** Under a launcher that gives no id and no session, a script with `set -m` ran `yes | ./app` for two cases. The second resumed the first one's store, and printed its sum.

**Cause.** A group's leader with the rank's variables counted as the script whenever it was no ancestor. Under job control, a pipeline's first command is such a leader, and is new for each case.

**Fix.** A leader does not count if it is itself below the script that was found among the ancestors.
Taking the older of the two was not tried: start times come in ticks, and a script and its first child can share one.

**Test.** `test_the_first_command_of_a_pipeline_is_not_taken_for_the_script`, which failed before.
