# The check of the rotation, two partitions, steps and ids

**No write was lost or counted twice in the new exchange. Three faults beside it are mended, and one hang stays open.**
A model that wrote none of that code extended [the chaos test](../tests/chaos/README.md), and read the changed promises and tests from 05218b91 on.

| what was found | by | now |
|---|---|---|
| A step's commit was in doubt and then went through. The wait for a begun call still gave the doubt, so its field never got its values (promise 33). | the first four jobs with steps, in two of them | mended |
| A new job on an empty folder resumed stores of 0.1.0 on the other machines, if those had been restored. A restore renews the state by which their age was told. | by hand, on the fixtures | mended: their blocks tell too |
| A pattern of wide cells had one room for its scatters' dictionaries and another for its gathers', and outgrew its stated size (24). | seed 28000110 of five topologies | mended: one room |
| [No spare takes over if rank 0's host dies during a drain.](bug-jammed-voters-grant-no-lease.md) | the simulator, once in 2,400 seeds | open, and without a test |
| A job of two ranks stops as *stores missing* while a replaced process of the other rank has just woken. No store is changed. | `--replay 9000045 --steps --gathers`, at 3b2e110e too | not traced; it looks like a leftover process |
| The simulator's judge sees no cause for a *mismatch* if two ranks blunder in one round, one of them inside a step. | `--replay 8000287 --steps --gathers` at 3b2e110e | a false alarm; the judge now tells the two apart |

## The promises

[PROMISES.md](../tests/chaos/PROMISES.md) lists them, each with its check. These have become weaker since 05218b91, beyond what an id asks users to type:

| promise | then | now |
|---|---|---|
| 15, memory | 7 MiB for code | 9 MiB. [0.2 was over its bound.](check-of-changed-tests-after-the-rotation.md#the-memory-bound) |
| 15, for halos | The bound counted a halo's round as a scatter. | A halo's buffers are outside it, at a stated size. |
| of two histories, the older keeps its places | if all its ranks are up | if it has a commit, and all its ranks answer within 3 s |
| a job that has lost rank 0's disk | begins further worlds | does not, since the permit was there |

## The jobs

All ran on a machine of 32 cores at a load of 60 to 350, so the stalls that extend a limit were common.

| seeds from | jobs | result |
|---|--:|---|
| 25000000: admission, receipts, slow, fast and probed links | 12 of 30 s, one of each topology | all passed |
| 26000000: windows among 48 and 50 hosts | 2 of 40 s | all passed |
| 27000000: steps | 6 of 30 s | all passed, after the first fix |
| 28000000: two partitions, and held sums | 12 of 30 s | the pattern's size, and two jobs whose halos were weighed |
| again at 86ce3428: 25000120, 27000120, 28000120; and 100 and 10000100 with `COSCATTER_LINKS=fast` | 33 of 20 to 25 s | all passed |
| again at 7f5ca278: 25000129, 26000102, 28000126 | 11 of 25 s | all passed |

**It missed a breach of the memory bound** that 500 real hosts showed, and that 7f5ca278 mends: each waiting turn kept a whole slab. Its jobs are far smaller.
Records (`exchange`, `broadcast`, `allgather`) and `coscatter run --mpi` came later, and are not checked here.

Three mixes are left out, because the checker would blame the library for what is not promised. It has gained no excuse for them.
A replaced process that wakes hands its pool's descriptor to a neighbour for under 0.2 s, so weighed jobs have no such fault. Halos of 300,000 shared nodes take 20 MB outside the bound.
An accumulation's tables may take three blocks beside the budget, which `peak_buffer_bytes` counts.

Only about one round in three of `18x1-zones` is partitioned twice. It needs over 16 ranks, many tiles, narrow values and arrays on every rank. The first sizes that were tried met it in one round of 40.

### Planted bugs

Each was switched on in a build that was not committed, for one job of 5 to 60 s.

| bug | broke |
|---|---|
| A record of a merger's batch is added twice; so is one on a fast link. | 1-2, in both |
| Pinned tables drop their rare values. | 1-2 |
| A window of hosts lacks the first cell of a range. | 1-2 |
| A far end skips a bundle's first write; a held table is emptied. | 1-2, in both |
| An ask is lost; admission gets back half its room. | L1, in both |
| A frame is given up at its receipt, and the connection is reset. | L1 |
| A step takes a letter of the try before. | F1 |
| A step takes a letter of another call. | 33, in 60 s. It was **missed** in 15 s, so ranks now err three times as often. |
| A long letter's last word is lost. | 33 |
| A rank votes before it has its letters. | 17. It was **missed** until all ranks of some steps left their waits for after the commit, and still is with short letters. |
| A far end that ran out of pages begins its bundle again. | **Missed.** Probably none ran out in mid-bundle. |

## The simulator and the model

The aim was 10,000 new seeds of each mix, which takes 13 core-hours.

| new seeds | at 3b2e110e | at a7c30e36 | failed |
|---|--:|--:|---|
| mild, storm, hostile, duplicate-rank, disk-failure | 1,000 each | 2,000 each | |
| disaster | 1,000 | 2,000 | |
| single, partition, drains | 1,500 each | 400 each | |
| spares, crash-in-recovery | 2,000 each | 400 each | |
| moves | 2,000 | 400 | the hang above, and two stops as *stores missing*. 05218b91 has [such stops](bug-loss-as-a-drain-joins.md) in 2 of 500. |
| `--steps --gathers` | 1,000 | 2,000 | the stop above, and the false alarm twice |
| `--many-hosts`; `--zones`; read once beyond the budget | 80; none; none | 40; 160; 40 | |

The full model check did not finish: its first 32 cases passed at 3b2e110e, and 42 small ones at a7c30e36.

## Stores of earlier releases

The chaos client of 05218b91 was killed under load three times, with checkpoints and halos. This version resumed each job under its recorded name, and the checker passed the two records together.
A start without that id was refused, and the error gave it. The fixtures of every earlier release open whole under a name, in `upgrades.rs` and `formats.rs`, which no change has touched.
Stores of 0.1.0 refuse only an id of 16 hexadecimal digits, and stay unchanged.

Three starts of one id at once, in three subfolders, were tried six times at 7f5ca278. One began each time, and no later start did on an emptied folder or a new one.

## Changed tests

| change | verdict |
|---|---|
| `a_merger_that_gives_no_credit_…` names the links | As strict. It has the same assertions, now on both ways, and the default has a test of its own. |
| two tests of `at_scale.rs` set `COSCATTER_LINKS=slow` | **Weaker.** The limits are the same, but no test holds the links' skew under the default. There the probe's filler makes a small first step 6 times as large, and on starved cores gave a skew of up to 4.4. |
| `a_world_that_follows_a_closed_one_…`; `a_whole_job_keeps_its_seats_against_a_younger_history` | Strict again, as at 05218b91. |
| the model's permit: two starts for one or two ranks, and two more flaws; its seats: a younger history | Stricter. |
| `the_launchers_folder_and_its_permit_…`; `a_recovery_spends_a_permit_…` | As strict: a mark is now a folder. |
| the simulator's judge knows a step that refuses | Exact, and no excuse: a *mismatch* gains a cause only where one rank was in a step and the other was not, or in another. |
| the model's calls of a step have legs, and one more flaw | Stricter. |
