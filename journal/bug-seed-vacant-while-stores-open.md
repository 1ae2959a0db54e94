# A seed refused `coscatter status` while slow stores were opening

**Found by** the chaos test's topology *9x2-stuck*, as with seed 6045301. In one run the stores took 2.1 s to open, and a seed refused two asks in a row.

**Cause.** After a second, a stand-in holds a rank's seeds. It closed them at the first post, even one from another machine, when no rank of its own machine was up to take them. It also closed them when the store was open, just before the rank bound them again.

**Fix.** A stand-in gives up its seeds only once another rank of its machine answers with an open store. Otherwise it hands the open sockets to its own rank.

**Tests.** `a_stand_in_keeps_a_seed_that_no_rank_of_its_machine_would_take` and `a_seed_stays_open_between_a_stand_in_and_its_rank`. Both fail without the fix.

**Cost.** Paused ranks of the same machine can delay such a slow join by 0.25 s, or by 20 ms each if they are many.

**What stays.** A seed that does pass to another rank is vacant for up to a second, as when its holder dies.

On a busy machine that topology can still fail the check that a join of 1.5 s names only the dead rank. In a traced run the ranks took 0.7 to 1.3 s to open their stores, so those that were named had only just begun to announce themselves.
No sync was slow. Seven ranks take 0.3 s. The likely reason is that one Python process serves all the test's disks, but that was not measured apart. The check is unchanged.
