# Spares that a resuming job had asked for shut out most of its voters

**Found by** `test_a_job_resumes_on_its_spares_though_all_its_first_hosts_start_on_empty_disks[3-2]`, by chance, on a busy machine.

**How it showed.** Three spares had the job's stores, and the three first hosts came back on empty disks. Mostly one launcher ended with the wrong code.
In two runs the job never resumed, and waited to stop as *stores missing*. No answer was wrong.

**Cause.** Rank 0 [asks the heirs](bug-resume-ignores-spares.md) for six ranks, whose programs load at different speeds. As soon as three had come, they were a quorum with a copy of every block,
and an epoch began with empty stores for the others. The other heirs had meanwhile settled with those processes, which had not joined yet. So they shut out three of the five voters of an epoch that their own stores lacked.
If they came a moment later, or the roll was called while the first hosts were only half up, the ranks of a machine were split between two launchers.

**Fix.** A launcher names the ranks that it is starting again, until they have joined. A start that would go on without one of their stores waits for it, for up to 10 s.
Rank 0 may itself be an heir's new process, so it first listens for 1 s, as it does before a new history.

| runs that failed, 8 to 12 at once on four shared cores | before | after |
|---|--:|--:|
| side by side | 4 of 30 | 0 of 30 |
| alone | 3 of 48 | 0 of 60 |

**Test.** `test_a_job_that_has_asked_its_spares_for_ranks_resumes_with_all_of_them` holds the late ranks, and failed in every run before.

**Cost.** Under three or more launchers, a whole job that starts with a replaced store takes up to 1 s longer, and up to 10 s if an heir's program hangs.

**Not chosen.** A joiner with commits could keep its seat against an empty store. That helps only the spares that started first, and the others still race.
A wait without its own limit would let one hung process hold up a job that does not need it.

**What stays.** The race is left for heirs that are over 10 s late, and then arrive just as the epoch begins. No store is changed by it.
