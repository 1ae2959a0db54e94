# Bug 14: a `close` that went through read as failed after a restart

**Found by** the review that opened this round.

**How it showed.** `outcome` of an earlier run's close gave *restarted*, naming nobody, and after a second close *forgotten*.

**Cause.** The answer for a closed round was a failure, and the ledger kept only the last close.

**Fix.** It is given as gone through. The ledger keeps the last 24 closes that are not older than all kept rounds, and an earlier one has expired. Since [bug 12](bug-12-closed-job-revived.md), no caller of a close is there to hear it as a failure.

**Cost.** A few bytes in the ledger, in format 5.

**Tests.** `every_close_is_given_as_one_or_has_expired_and_never_as_a_failure` in `model/ledger/tests.rs`, and `a_close_that_went_through_is_no_failure_in_later_runs` in `end_to_end/restarts.rs`. The first failed with only one close kept; the second fails without the fix.
