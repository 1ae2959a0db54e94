# An absorber rebooted during a return, and nobody started the returning rank

**Found by** a recheck of the fixes to moves, with reboots. It came with [the votes of restarted voters](bug-two-leases-replace-most-voters.md).

**How it showed.** Of three hosts, one had been absorbed and was loading its program to return. The absorber crashed and ran its command again.
The return's lease ran out, neither launcher started that rank, and the job waited with every machine up.

**Cause.** The last running voter stood in for the leader, and polled for the return again and again. Restarted voters are asked only about takeovers, so no poll could succeed.
But the stand-in recorded each lease itself, and a rank that has a lease is not taken back.

**Fix.** A stand-in plans no return, and answers that launcher as any voter without a leader does. The absorber takes the rank back, and the return follows once the job runs.

**Guessed wrongly.** The first suspect was the rule that holds back a returning launcher, which has no time limit. A stand-in never got as far as that answer.

**Test.** `an_absorber_that_reboots_during_a_return_takes_its_share_back`.

**Cost.** If a stand-in has given up the ranks and nobody takes them back, the returning host starts them without a lease, as in any job without a leader.
