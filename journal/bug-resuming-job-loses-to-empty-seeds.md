# Reinstalled seed hosts began from nothing beside a job that was resuming

**Found by** a test of [the rule for seats](seats.md), in 7 of 7 runs. It was so before that rule too.

**How it showed.** Spares had replaced the seeds' hosts, and then lost power. All machines ran their commands again, the first three on empty disks.
Those committed from step 1, and the machines with the job's stores became their spares. Nobody stopped as *forked*. Two spares were enough for that.

**Cause.** Ranks on empty stores took no notice of a launcher that offered the ranks which it last had. If those had started already, they lost their seats by age, and nobody remembered them.
A restarted spare then took any job at its seeds for its own.

**Fix.** A launcher's offer says whether its noted ranks have commits in their stores, as a rank's greeting always did. Whoever hears either says so at the roll call.
Ranks that are all on empty stores then begin no history. They ask for [the heirs](bug-resume-ignores-spares.md), whose processes are the newer, and stop as *cannot join* if none comes.
A spare that comes too late stops with the reason, and keeps its note, so that the old job can still resume.

**Not chosen.** A joiner with commits could hold its seat. But a lost host that reboots is such a joiner too, and would hold up the spare that has its lease.

**Tests.** `test_a_job_resumes_on_its_spares_though_all_its_first_hosts_start_on_empty_disks` and `test_a_spare_serves_no_job_that_lacks_the_commits_in_its_store` with real processes. All five cases failed before.
The simulator has `seeds_on_empty_stores_begin_no_history_beside_a_job_that_is_resuming`.

**Cost.** A fresh job needs empty stores on its spares too, if those have run ranks. Offers are a byte longer.
The reinstalled hosts' launchers exit as superseded, and take their ranks back if they are run again.

**On the way.** The first form added a byte to every answer to a roll call. With that timing, `a_death_is_heard_within_1_s_at_other_times_while_44_ranks_send_to_a_link_of_1_mbit` heard three kills after 1.2 to 1.9 s.
Now only a rank that has something to say sends more. That does not cure [the late news](bug-43-news-behind-bulk.md), which is a known issue.

**What stays.** Hosts that [hear from no machine of the job](bug-silent-beacons.md#still-open) still begin from nothing.
