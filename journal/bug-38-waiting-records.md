# Bug 38: waiting records took a merger past its memory bound

**Found by** the review that opened this round.

**How it showed.** On 128 hosts, with crowded tiles beside nearly empty ones, a merger took 70.8 MiB against a bound of 44.

**Cause.** A record that waited for its sweep was a slice of its message. It kept all of that, though the credit for the rest had gone back.

**Fix.** Records stay in their message only if they wait in one queue, and are 15/16 of it. All others are copied out, whether they differ in urgency or in sweep. A gather already copied what waits.

**Cost.** One more copy of the messages that mix sweeps or forms. See [the costs](costs-of-the-fixes.md).

**Tests.** `a_record_that_waits_for_its_sweep_does_not_keep_the_rest_of_its_message`, in `exchange/tests/lagging.rs`. It failed without the fix.
