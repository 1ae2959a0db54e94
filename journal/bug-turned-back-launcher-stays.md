# A returning launcher never ended after its return had failed

**Found by** one failure of `test_a_return_ends_and_the_job_goes_on_while_no_host_has_room_for_third_copies` under load.

**How it showed.** The return failed for lack of room, and the job went on. The launcher said so, but did not exit.

**Cause.** It stayed until each of its ranks had another process. A rank that started late had never shut out its predecessor, so that one simply ran on.

**Fix.** It stays until an epoch has another process for any of them. That epoch ends the move.

**Test.** The same test with `late` at 3, which holds that rank back. That scene hung before.

**Cost.** None is known.

**Wrong guess.** At first the job itself seemed stuck. Its record of steps showed otherwise.

## Two faults of the tests

`test_a_returning_host_waits_for_an_absorber_that_is_paused_with_the_last_copies` hung in 4 of 50 runs under load, and the library was right in all.

- Three times the return was granted again just before the takeover's epoch, and so for rank 8 alone. The test held that rank back, and waited for rank 9 to start beside it.
  It now waits for the second grant, and demands that rank 9's next process is an absorber's.
- Once the job ran on beside the host that was to be paused. By reading, the tests' list of a launcher's children came back empty if one of its threads ended meanwhile. Each thread is now read by itself.
