# Exchange, broadcast and allgather

**Decision.** Each is one call of a [step](steps.md), made of a few *legs* of letters, and alone it is a step of one call. Long letters are read from the caller's memory and written
straight into the result, under the letters' own sliding window. The commit, the recovery and the data path are unchanged.

| question | chosen | other | why |
|---|---|---|---|
| What moves the records? | a step's letters | the scatter's pages and gateways | those sort by tile and merge. Letters also work inside a step, in one hop |
| | | a scatter that ORs them into a vast array, as users did | it took 8 times MPI's time, and a broadcast by sums 6 times |
| Who runs the legs? | the node | the caller, as several calls | a lone call then needs no new rule for deadlines, doubts or mismatches |
| How does a rank learn its senders? | up to 32 ranks, or among neighbours, all peers say so, and short records come along | | one hop |
| Among more ranks | two hops of counts, with √ranks peers each | counts up the tree and down | rank 0 would hold 4 million counts of 2,048 ranks |
| How are mixed records grouped? | a counting sort of their places, a lot at a time | a sorted copy | that grows with the input, beyond the memory bound |
| Records that are grouped already | one lot, with no sort | lots too | all ranks would send to rank 0 first, then to rank 1 |
| A broadcast's tree | a heap over the hosts and one in each, with 8 children, 2, or a chain, by length | the tree of the votes | its root would send 16 copies over one link |
| An allgather | an exchange to rank 0, and a broadcast | recursive doubling | it needs no code of its own, and the records enter each host once. But rank 0 takes a letter from every rank |
| A broadcast's array after a failure | may hold anything, like a gather's output | a copy after the commit | that would double the memory |
| A call in doubt that commits | is made again, and gives its records | loses them, like an allreduce | nobody could compute the particles again |

Only the chosen designs were built.

## Figures

Microseconds inside a step, bare, on a quiet machine of 32 AMD cores, with each rank pinned: the median of three runs, and in brackets our worst. A record has 48 bytes.
`bench/steps ./records SHAPE COUNT {mixed,grouped,cast,all}:{mpi,in}` gives a column. MPI's time for mixed records includes their grouping, and both sides allocate what arrives.

| MPI; ours; the ratio | 1x8, 1e6 records (bar 1.2) | 4x2, 1e6 (bar 1.2) | 1x8, 200 | 4x2, 200 |
|---|--:|--:|--:|--:|
| exchange, mixed | 32,806; 71,240 (74,063); **2.2** | 61,820; 84,434 (86,628); **1.37** | 14; 50 (51); 3.6 | 211; 149 (171); 0.71 |
| exchange, grouped | 17,318; 56,860 (61,723); **3.3** | 45,692; 62,986 (71,454); **1.38** | 13; 46 (46); 3.5 | 217; 148 (166); 0.68 |
| broadcast | 9,800; 37,927 (39,082); **3.9** | 157,761; 56,415 (60,118); 0.36 | 19; 31 (47); 1.6 | 62; 79 (110); 1.27 |
| allgather of that many in all | 24,638; 66,228 (67,853); 2.7 | 59,932; 88,874 (89,458); 1.48 | 19; 54 (75); 2.8 | 131; 163 (218); 1.24 |

MPI's broadcast between hosts is Open MPI's default, which is plainly a poor choice here.

These are single runs on a busy machine. On 1x4, an exchange of 200 mixed records took 16 µs from C, 27 from Fortran and 34 from Python. One of 1e6 took 70, 173 and 110 ms. Fortran's includes the copy of `coscatter_take`.
On 3x2 at 1,000 Mbit/s, with 1e5 records and a commit, an exchange took 0.87 times MPI's time, a broadcast 0.54 and an allgather 1.26.

**The limit within a host is copying.** A byte goes into a message, into the ring, into the receiver's message and into the result. MPI copies it once, by `process_vm_readv`.
In a profile of mixed records on a busy machine, `memmove` had 18% of all samples, the kernel's zeroing of the result 17% and the checksums 1%. MPI pays for that zeroing too.
Parts of 96 and 48 KiB, in place of 256, did not lessen the time in `memmove`.

Two changes to the sender were tried on a busy Xeon, for 1e6 records on 1x4 and 2x2, three runs in turn. Neither was kept.

| change | 1x4, ms | 2x2, ms | why not |
|---|--:|--:|---|
| mixed records are copied by two fixed moves each, and fetched 16 ahead, in place of a `memcpy` | 76 to 77 | 82 to 86 | no gain: the time leaves `memmove`, but stays as misses of the cache |
| grouped records are counted 64 at a time | 56 to 50 | 61 to 57 | MPI takes 25 and 42, and the test for runs slowed the counting and sorting of mixed records by a third |

Lending the pool's pages, as a scatter does, would leave two copies. It was not built. A sender whose round has failed may fill its pool anew while a slower rank still reads it,
and inside a step that rank would hand those bytes to its caller. So each part needs a checksum, and its page a receipt.

## The coastal model

[bench/coast](../bench/coast) needs no MPI. Milliseconds for a time step, with a commit every 20, on the same machine: the median of three runs, and their range.

| `race.py` | MPI | store on disk | over MPI | bar | bare | before steps, on disk |
|---|--:|--:|--:|--:|--:|--:|
| `short 1x8 0` | 1.32 (1.29 to 1.74) | 1.65 (1.61 to 1.65) | 1.25 | 1.3 | 1.55 (1.52 to 1.55) | 11.2 |
| `short 4x4 0` | 1.35 (1.20 to 1.47) | 1.86 (1.60 to 1.93) | **1.38** | 1.3 | 1.52 (1.46 to 1.81) | 13.0 |
| `large 4x4 0` | 42.7 (41.7 to 43.1) | 50.0 (47.3 to 53.7) | **1.17** | 1.15 | 45.1 (44.6 to 45.8) | 78 |

On `short 4x4`, three things each cost 0.13 to 0.14 ms more than MPI: the commit, of which 0.085 is [its three syncs](unstored-rounds-sync.md); the allreduce, which MPI
runs behind the deposit, and we cannot begin; and the rebalancing, which makes two new halos. On `large`, the runs on disk also computed 12% more slowly than MPI's, in the same loops. That is not explained.

With `snap=1` the model ends with the same digest after a kill, and after a kill and a resize from 6 ranks to 4. A lost host was not tried.
A checkpoint still has only one array, so the flood map and the time go into a scatter that it names. That has plain blocks, since `open` takes other boxes only after a resize.

## Checks

- **The model** (`cargo xtask model steps`) has a call of two legs with different peers. A rank that vetoes a letter for a later leg is found.
- **The simulator** (`cargo xtask sim --records`) compares every byte and count that is delivered, also in steps that then fail, and sees that the node has let go of the caller's memory.
  Its records have 1 to 5,001 bytes, and go evenly, to one rank or mostly nowhere.
- Real processes move 64 MB a rank with a budget of 16 MiB, and stay within the bound by the kernel's count.
