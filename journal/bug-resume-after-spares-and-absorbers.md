# A job that had used spares and an absorber did not resume on all its machines

**Found by** an outside test of moves. Of four hosts, two were replaced by spares and one was absorbed. After a power cut all six ran their commands, and the start stopped with "whose ranks were started elsewhere". Nothing was lost.

**Cause.** Rank 0 waited for heirs only after `Order::Look`. At that look the absorber's ranks saw the folders that it had taken over, and withdrew. So no launcher was asked for its noted ranks.

**Fix.** The first 5 s of the wait come before the look, and all of it once an heir has answered. Putting the whole wait first would have delayed the advice for machines that have swapped places by minutes.

**Test.** `test_a_job_resumes_on_all_machines_after_spares_and_an_absorber`, which was an expected failure.

**Likewise** a job whose command still had `--resize` waited for no heirs at all, since it stops with other errors. A later outside test found that. It now waits too, unless its size has changed:
`test_a_job_that_may_resize_resumes_on_all_machines_after_two_takeovers`.

**Cost.** Under three or more launchers, that advice comes 5 s later.
