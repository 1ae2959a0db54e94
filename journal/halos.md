# Halos: a scatter that only moves bits, and a merge at the receiver

[Steps](steps.md) have since replaced the scatter. The slots and the merge remain.

**Decision.** Each cell that a rank sends has a slot of its own in its receiver's block. The round is an unstored scatter of a pattern, by `Or` on 64-bit words,
and the receiver merges the slots with its own values once it is given the commit. A cell with two terms takes one addition, and others the usual accumulator.

| question | chosen | others | why |
|---|---|---|---|
| What is scattered? | bits, into slots | ghosts and the owners' border cells, by the caller's operation | not built. It has twice the entries, and an exact table for cells whose one addition is exact already. The owner's value would be fixed at `begin` |
| | | a gather from the packed buffers | not built. It asks before it is answered, which costs hops |
| A fill | the same scatter, the other way round | a gather from the block | that needs the block as one dense array |
| Shared nodes | every holder sends to every other | a scatter to an owner, and a gather | one round, not two. It costs k - 1 values for a node with k holders, which is why `allreduce` is another call |
| Finding the holders | a rendezvous at the rank that an id hashes to, in three scatters | an exchange of its own | a scatter into a sparse array is an all-to-all |
| Who holds the fields during a `begin`? | nobody: the wait is given them again | the round | gfortran frees its copy of `nodes%wave` after the call, and Rust could not let the caller work on them |
| After a doubt | `resume` | the same call again, as `World::grid` has it | a caller who went on to its next step would silently get the last step's ghosts |
| An accumulation's large arrays | lent, while the caller waits | copied into the callback's buffers | see below |

## The problem

Five ports spent 80 to 140 lines on ghost cells, with two rounds, and were 4 to 60 times as slow as before.

## Speed

Microseconds, the median of the slowest rank's, on 8 cores of a busy machine with AVX2, from one run of `bench/halo.c` each.

| 8 ranks | 1 host | its rival | 4 hosts | its rival |
|---|--:|--:|--:|--:|
| a sum of 3 fields on 64^3, 1 layer, against `DMLocalToGlobal` | 1,599 | 2,343 | 2,145 | 2,396 |
| the same with 2 layers | 2,915 | 2,756 | 3,876 | 3,310 |
| a fill, 1 layer, against `DMGlobalToLocal` | 1,590 | 1,566 | 2,090 | 2,132 |
| the same with 2 layers | 2,585 | 2,191 | 3,525 | 2,796 |
| shared nodes of 30^3 hexahedra, against `MPI_Isend` | **152** | 29 | **331** | 109 |

The bar for ghosts was 1.25. PETSc is not in place, so it also passes over the inside of each box, and that is why we are level. With two layers, by `perf`, half of our time goes into
reading and writing the caller's cells, at 3 ns a value: most lie one to a cache line. From Fortran the first row took 1,756, and from Python 1,682.

**Shared nodes miss their bar of 1.5, at 5.2 and 3.0.** A rank sends 2,977 values, which the halo packs and merges in about 20 µs, by `perf`. The rest is the round, in which no function takes over 6 µs but those that poll: the plain exchange is one hop, and a commit is
at least three. From Fortran they took 220 and from Python 318, where an `allreduce` stands in for the barrier and lets the ranks start further apart.

## Accumulations

Milliseconds, from `bench/run 4x2 0 W 5e6 8e6 7 coscatter-bare coscatter-accumulate` on the same cores. The bar was 1.3.

| parts of 1e5, over one scatter | calm | storm | mesh |
|---|--:|--:|--:|
| copied | 129 / 117 | 120 / 112 | **58 / 32** |
| lent, from two buffers' worth on, with the caller's core | 110 / 121 | 120 / 114 | 29 / 28 |

The copy itself was only 9 ms of mesh's 26. With half as many ranks as cores it cost 10, so the rest went to two busy threads for each core. Lending gives up the overlap of a large `add` with the caller's next part.
"Add accumulations, which take a round's writes in any number of parts" is the commit that copies. Both rows add a rank's own writes straight into their tables. Those go to the merger as soon as the other writes fill the pool.

## What a mesh's pattern still costs

`TASK=pattern bench/run 4x2 0 mesh 1e5 8e5` took 1.10 ms against PETSc's 0.28. With 100 writes in place of 100,000 it took 0.74 against 0.09. So the bar of 1.25 would be missed even if writes were free,
and the replay was left as it is. By `perf` a rank adds for 0.17 ms, and copies its block for 0.04; no other function of the round reaches 0.07.

## Wrong guesses

- **"A rank that gives up after its values have left can still commit."** Not until every rank has called. The first test of `resume` waited for that for ever. It now steers its deadline to the time between its vote and the outcome.
- **"A layout's components should bind its fields."** The first example wanted one halo for three components and for six.
- **"The lattice needs nothing more for gaps than an empty list."** A patch that meets one box named it unchecked. Where planes are rounded or thinned, a write into a gap went to another cell. The simulator's
  writes avoid gaps and our tests had small grids, so only the outside check saw it.
- **"An accumulation can hold whatever a scatter can."** A scatter finishes a band of sweeps at a time, and an accumulation none until its end. Sums of terms 2^200 apart on a block of a million values did not fit 16 MiB.
