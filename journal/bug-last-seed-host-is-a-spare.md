# A job stalled when its last seed's host was a spare

**Found by** an outside test of rolling maintenance. A seed's host came back as a spare and took over the other seed's ranks. After its reboot nobody listened at any seed.

**Cause.** A spare started its noted ranks unasked only if the job had reserve seeds, and a job with a seed's host on its roster has none.

**Fix.** It also does so if a seed's address is its own. The same kind: a seed on an empty disk did not know that the job was resuming, and never told a spare that its ranks were absent. It now learns that from the greetings.

**Tests.** `test_a_spare_on_the_host_of_the_only_seed_listens_there_again` and `test_a_spare_resumes_its_ranks_though_the_seed_has_an_empty_disk`.
