# A host that returned during an election ousted running ranks

**Found by** a new test of a return beside a lost host. The returning launcher heard from no leader for 3 s, started its ranks without a lease, and shut out the voter that made the majority.

**Cause.** A voter told it to wait only once it had given up most voters, which can take a timeout.

**Fix.** Any voter tells it to wait while all its ranks answer elsewhere.

**Test.** `test_a_host_that_returns_to_a_job_without_a_leader_ousts_no_running_rank`.
