# A check of a rank's threads, and of the tests that changed since fd0da34f

Model-reviewed, by a reader who wrote none of the code. No wrong answer, hang or crash was found, and no changed test needs tightening.
Two faults were found, and both are mended.

| fault | evidence | remedy |
|---|---|---|
| With two threads or more, a rank could pass its memory bound | 153 MiB of 147, on real processes | A held table grows only by what its room has free: 88 MiB |
| 91e3a6dc undid 29acbd85 and d8453c80 by accident | Eleven files were as before those commits, so chaos and MPI tests could again fail by chance | Both were applied again, unchanged |

No other commit up to c429e4a0 restores a whole file by accident.

## The held sums

One thread checks each held table against the room before it puts that back. The jobs of `aggregator/runs.rs` did not.
Terms that come late and need more digits widen a table from 20 bytes a slot to as much as 72, and all tables of a fork grew at once.

| option | |
|---|---|
| Leave a table to the first thread once the room is passed | Not built. One fork could still widen all its tables. |
| Set aside each table's widest size | Not built. A full room is usual, and would leave all work to one thread. |
| **Jobs share a count of the free room, and free a table that has grown and does not stay** | Held sums fill 99% of their room in the new test, and 127% before. |

The real case has 8 hosts, slow links, a budget of 128 MiB and 1.4 million cells. One rank accumulates 8 million ones, then as many terms of 300 binades,
and then their negatives. One thread takes 104 MiB. `coscatter bench` cannot show this, since its values are alike from first to last.

## Runs

| what | result |
|---|---|
| 98 random jobs of `bench/throttled`, before the remedy: all 14 workloads, five operations, 1 to 12 hosts, 16 to 128 MiB, both kinds of link, 2 to 16 threads asked for, also unequal; small budgets allow fewer | All right, and no round failed |
| 50 more after it, with 96 to 256 MiB and up to 48 million writes | The same. The fullest rank of all 148 had 78% of its bound. |
| Ten scatters of local and of even arrays whose later terms have up to 2,000 binades, with 2 and 8 threads | Right totals, and at most 76% of the bound |
| Chaos seeds 25000000 to 25000002 and 28000000 to 28000004, for 20 s each, with `COSCATTER_THREADS=3`; the last three after the remedy | All promises kept |

The chaos runs show little. Their budgets of 9 and 15 MiB allow two threads, and leave the second some 50 kB for each kind of scratch. So faults on real processes have not met most of the threaded stages.

| planted bug | tests of `scatter/tests/threads.rs` that fail |
|---|---|
| A tile that outgrows a slim table is dropped | 1 |
| The parts that a merger's job leaves are dropped | 2 |
| A held table's turn is chosen while a job has that table | 2 |
| Merging two readers' tables loses all but the first piece | 2 |
| A held table that was emptied midway is not emptied at the end | 2 |

Reading found no fault in the workers' board, the pump, or the sealing and checking of frames. It found two small things, which were neither run nor changed:

- Of several bad indices in a local input that is read in parts, a later one may be named. No document promises the first.
- If a host gained ranks and so cut a rank's threads, the pool grew while the further threads' slim tables stayed. A round now drops those.

## The changed tests

| test | finding |
|---|---|
| `short.py`, scenes | As strict. The first broken promise ends the plays and fails. An aim may now be missed seven times. |
| `short.py`, planted bugs | Looser: a bug has eight ever longer plays to show, where it had one, or four. A checker that had become less keen would pass. One play fails by chance, so this stays. |
| `short.py`, doctored records | As strict. Only a record that has nothing to falsify is played again. |
| `test_two_jobs_of_one_user_do_not_meet`, `LOGIN` | As strict. Only Open MPI's own folders move, and the two jobs' ranks still share theirs. |
| `places::a_call_that_is_given_up_before_its_last_round_names_a_round_that_fails` | Each try checks the fault and the next round, and the second round must be named in one. It no longer refuses the first round, which is a right answer too. |
| `terms_of_any_sizes` | Stricter on memory: the bound is checked after all four rounds. Each round now has the limit for hangs to itself. |
| The two known issues of `test_moves_faults_in_returns.py` | Any other failure still fails. A cure would go unnoticed. Strict ones fail by chance, so this stays. |
| The compilers' limit in `tools.py` | Ten times as long. It times no code of the library. |
| `frame.seal()` in the channel's tests and the simulator | As strict. It comes before any damage, and a damaged frame is still unchecked. |
| `source/tests.rs`, the harness, `bench/coast` | Only signatures, and a further contender |
| `test_memory.py`, `test_records.py`, `test_accumulate.py` | More cases. But a8bf5fb9 adds 2 MiB to the bound itself, so every test of promise 15 is that much looser. |
| The simulator's judge, for slow hosts | Once a host is to move, any failure may say *restarted*, for the rest of the job. A real restart has the same effect. |
| The chaos checker's promise 10, for slow hosts | It excuses only the ranks of a rehearsed move, and only during it. |
