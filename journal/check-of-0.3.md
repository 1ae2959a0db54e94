# The check of 0.3

**No write was lost, and no answer was wrong. One call could outlast its deadline without limit, and is mended. Of three hangs, two are mended and one is open.**
Model-reviewed, by a reader who wrote none of the library, but for that one fix. **The simulator ran about a third of the seeds that were wanted, and the model check lacks 5 of its 170 cases.**

| what was found | by | now |
|---|---|---|
| A deposit on several threads stayed in its call past the deadline, until the round was decided (promise 7). The threads' parts held the particles after the input was dropped. | real processes, seed 30000003 | mended, with a test that fails without |
| A drain's successor is killed, the old process stops a timeout later, and nobody takes the rank back (28). | 41000127 and 41004007 of `moves` | mended: both pass at 755d53a4 |
| [Rank 0's host dies while a drained rank has two processes](bug-jammed-voters-grant-no-lease.md), by the look of its trace. | 41004506 of `moves --checkpoints` | mended: it passes at 755d53a4 |
| [Two starts of rank 0 in one instant never settle](bug-two-starts-in-one-instant.md) (11). | 41000082 of `drains` | open, as in 0.2 |
| A stop as *stores missing*, after a loss 50 ms into a return among three hosts. | 41008333 of `moves`, at both commits | not traced further; it looks like [the known one](bug-loss-as-a-drain-joins.md) |
| An exchange that is made again after a doubt is *cancelled* if its round failed. The same ranks leave a slow host only twice. | real processes | Both are meant, and the documents now say so. |

## Real processes

[PROMISES.md](../tests/chaos/PROMISES.md) lists each promise with its check. New are deposits and interpolations, records, threads, `coscatter run --mpi`, and a slow host that dies during its move.
All jobs ran on six cores of a machine whose load was 70 to 320. The table counts only builds without planted bugs.

| | jobs | faults | scatters committed | jobs that failed |
|---|--:|--:|--:|--:|
| a374fa8b to 7a732763: the new kinds, full traffic, zones, long inputs, steps, halos, slow hosts, the usual faults | 72 | 1,431 | 3,150 | 4 |
| 755d53a4, the final library: a sample of those, and spares, drains and returns | 36 | 596 | 1,547 | 0 |

No limit was changed for the four:

| seed | broke | judged from its record |
|---|---|---|
| 30000001 | 9, with 8.7 s | The ranks had joined after 0.2 s. One deposit of 4 million terms under 9 MiB then took 7 s. In other runs it took 2.9 s, and a scatter of its terms under 0.8 s. That gap was not traced. |
| 25000305 | 9, with 23 s | The rank had joined after 0.3 s. One round of 47 passes then took 20 s, at a load of 320. |
| 26000300 | L1 | Rounds went on, but one gather of 48 hosts took 15 s. That job needs eight cores, so **windows of hosts have not passed in this check**. |
| 29000102 | L2 | The scene was wrong: it wanted a third move of the same ranks. It now asks for two at most. |

Two earlier jobs with records failed because the client did not expect *cancelled*, and are not counted.

### Planted bugs

Each was switched on in a build that was not committed, for one job of 8 to 30 s. That build also showed that workers run jobs at all eight places where a rank forks.

| bug | broke |
|---|---|
| A worker copies an entry over the next; adds a bucket's page twice; adds to a held table twice. | 1-2, in each |
| A worker of the merger adds a record twice. | 1-2. It was **missed** in a job that never reached it. |
| Merging two readers' tables loses the last piece. | 1-2 |
| A long gather's held values are shifted. | 23 |
| A deposit's sample is added again as stencils. | 1-2. It was **missed** under 9 MiB, which never reached it. |
| An interpolation skips a batch of each gather but the last. | 35 |
| An interpolation overlooks a gather's failure. | **Missed** twice: no fault met that moment. |
| A record in a later part of a long letter is turned round. | 34, at full traffic |
| A step takes a letter of an earlier round. | 8 |
| The neighbour of a slow host is moved. | 10 |
| `--mpi` keeps a lost machine; it restarts the job without its stores. | L2, in both. In the second the checker itself was stopped after 9 minutes. |

Not checked under faults: an MPI program with a communicator, `srun`, and an interpolation with a deadline.

## The simulator and the model

The release build has no assertions, so all seeds ran in the debug profile, from 41,000,000 on, and only on idle cores.

| new seeds | at a374fa8b | at 755d53a4 | failed |
|---|--:|--:|---|
| moves | 3,500 | 500 | 2, and 1 |
| drains | 3,500 | 500 | 1 |
| spares, storm | 3,500 each | 500 each | |
| the other eight mixes | 3,500 each | | |
| moves and drains with `--checkpoints` | 210 each | | 1 |
| `--steps --gathers`, `--gathers`, `--workers`, `--checkpoints` | 1,050 each | | |
| `--records`; read once with workers; patterns with gathers and grids | 350 each | | |
| `--zones --workers`; `--beyond-budget --workers`; `--many-hosts` | 56; 28; 28 | | |

The model check passed 165 cases at 56626975. Five large ones of *mended* did not finish. Neither the model nor the states that it shares with the library have changed since.

## Changed tests

| change | verdict |
|---|---|
| A pattern's second round may report 260 bytes, for 200. | Looser by 60 bytes. It still tells a round with a sample and a plan, of over 600, from one without. |
| Property tests have a fixed seed. | Narrower, since runs no longer add cases. All 26 passed with five new seeds. |
| The sweep's values are centred on 1. | An easier load, which [its page](sweep.md) says, with the cliff that it leaves out. |
| A third of the plots of `--fault-mix moves` slow a host. | More faults, and other stories for the same seeds. |
| Trials are spaced by their round trip. | It had no test. The new one is the only one of the channel's 59 that fails without the rule. |
| The return beside the only seed has no test with real processes. | **Looser.** It was an expected failure that could pass, and a simulated move has its place. |
| One of six hosts with slow cores is an expected failure beyond five steps. | It had lost its bound of 20, which is back. The other bounds on slow hosts are stricter. |
| An ousted member is taken back a second later. | The rule changed, and the test says when. |
| The judge's rehearsals, 7 MiB of code, the scripts under MPI, the stores of more releases | As strict, or stricter |
