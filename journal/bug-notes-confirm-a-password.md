# A name in `/dev/shm` confirmed a guess at a password

**Found by** a check of [the fix](bug-check-run-stops-retries.md) that caused it.

**How it showed.** Another user could list the notes of a script's runs, and try out guesses at a variable that it had set.

**Cause.** Their names had a plain digest of those variables. No key is known as the library is loaded.

**Fix.** The digest also covers the script's auxiliary vector, with its random addresses, and its environment. Only the user can read those. [The first run keeps that salt](bug-last-try-after-a-check.md).

**Test.** `test_the_notes_of_a_run_do_not_follow_from_its_command_and_variables`.
