# A seed refused `coscatter status` while slow stores were opening

**Found by** the chaos test's topology *9x2-stuck*, as with seed 6045301. In one run the stores took 2.1 s to open, and a seed refused two asks in a row.

**Cause.** After a second, a stand-in holds a rank's seeds. It closed them at the first post, even one from another machine, when no rank of its own machine was up to take them. It also closed them when the store was open, just before the rank bound them again.

**Fix.** A stand-in gives up its seeds only once another rank of its machine answers with an open store. Otherwise it hands the open sockets to its own rank.

**Tests.** `a_stand_in_keeps_a_seed_that_no_rank_of_its_machine_would_take` and `a_seed_stays_open_between_a_stand_in_and_its_rank`. Both fail without the fix.

**Cost.** Paused ranks of the same machine can delay such a slow join by 0.25 s, or by 20 ms each if they are many.

## A seed that passes to another rank

It is vacant for up to a second, as when its holder dies, and `coscatter status` took that refusal for the answer. It now tries a refusing address for 2 s, or half of its timeout if that is less.
So it takes that much longer to say that no job is there. The test is `a_seed_answers_also_while_it_passes_to_another_rank`.

## The join's timeout in that topology

On a busy machine, joins of 1.5 s also named ranks that had been started. Those had taken 1.2 to 1.4 s to open their stores, with no slow sync, and so had only just begun to announce themselves.

The test's disks were the cause. One Python process serves all 18, and its threads passed the interpreter's lock from core to core. With all on one core the stores open in 0.4 to 0.5 s, and the test now keeps them there.
The check, the timeout and the library are unchanged.
