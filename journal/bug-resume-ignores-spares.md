# A resume on all machines ignored the spares' stores

**Found by** outside tests of the operator's commands and of power cuts. After two takeovers all machines ran their commands. The job stopped as *stores missing* or *log lost*, while the spares idled on the current stores.

**Cause.** A spare took up a noted rank only if no process claimed it. A crashed host does not know that it was replaced, and claims it at once.

**Fix.** Rank 0 puts off that refusal, and tells any launcher that had such a rank to start it (`vacancies/heirs.rs`). The seeds name rank 0 to the launchers. The newer process gets the seat, and the roll is called again. What a start may go on from has not changed.

**Test.** `test_a_job_resumes_on_its_spares_though_the_hosts_that_they_replaced_start_too`.

**Cost.** Under three or more launchers, a start that really lacks its stores warns at once but stops later: after 5 s, or after half the join timeout if a rank is on a replaced store. The replaced hosts' launchers exit as superseded, and take their ranks back if they are run again.

**Not chosen.** Holding back the old hosts' launchers: none of them knows enough, and a spare may boot last.
