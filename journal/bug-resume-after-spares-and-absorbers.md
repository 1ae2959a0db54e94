# Open: a job that has used spares and an absorber does not resume on all its machines

**Found by** an outside test of moves. Of four hosts, two were replaced by spares and one was absorbed. After a power cut all six ran their commands, and the start stopped with "whose ranks were started elsewhere". Nothing is lost: a start on only the machines that the job last had goes on.

**Cause**, by reading. Rank 0 waits for heirs only after `Order::Look`. At that look the absorber's ranks see the folders that it had taken over, and withdraw. So no launcher is asked for its noted ranks.

**Fix.** None yet. Calling `Heirs::put_off` before the look should do, but was never run. It would also delay the refusal of machines that have swapped places.

**Test.** `test_known_issue_a_job_resumes_on_all_machines_after_spares_and_an_absorber`, which is expected to fail.
