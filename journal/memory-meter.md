# The memory meter

**`coscatter bench` reads the kernel's count of its own memory just before any is released, on the thread that releases it.** A peak can only come then, or at the end.
The meter before it was too high by up to 283 MiB, which is enough to explain the 423 MiB [at full size](full-size.md).

| option | why not |
|---|---|
| The kernel's peak (`VmHWM`), less the views of neighbours' pools, which a thread looks at every 2 ms | Built first. Too high by what the views grow while that thread waits for a core. It took 1.1 core-seconds of a host's 15 s. |
| A thread that reads private memory often | Misses what lies between two readings, and takes the cores. Used here as the check. |
| Count the bytes of each allocation and mapping | Weighed. Blind to what malloc keeps and to stacks, and counts the untouched pages of sparse blocks and of sums' planes. The bound is about what is resident. |
| A control group for each rank | Weighed. Exact, sockets included, but it needs privileges, and counts the store's page cache. |
| **Read before each release** | Built. Needs a wrapper round the allocator, and one hook in the library for the arrays that it maps itself (`observe::before_unmap`). |

## What the old meter got wrong

Both meters ran in one process, on 2 hosts of 8 ranks with 4 cores in all. In a second run a thread that read `RssAnon`, `RssFile` and the pool every 0.2 ms took the old one's place.

```sh
COSCATTER_DURABILITY=bare taskset -c 0-3 coscatter run -n 16 --hosts 2 -- coscatter bench storm --writes 2e7 --cells 1.6e7 --steps 1 --json
```

| MiB, over 16 ranks and 2 steps; the bound is 332 | `storm` | `wide-shore` |
|---|--:|--:|
| the fullest rank, by the new meter | 160 | 163 |
| by the old one | **437** | **426** |
| old less new, median and most | 77, 283 | 48, 270 |
| the reading thread less new, least and most | -0.2, 0.2 | -0.2, 0.0 |

A view grows by 2 MiB for each byte that is read in a new stripe, so by hundreds of MiB in one time slice. The old meter took those for the rank's own.

## How exact, and at what cost

A reading is `/proc/self/statm` and the size of the pool's file. A thread takes one whenever it has released 1 MiB since its last, and at its first release in each tick of the coarse clock.
The second rule is for malloc, which may return a large top of its heap when a few bytes are freed. Such a peak can be low by what was first touched within that tick.
Code and rings only grow, and are added at the end. Sockets have no peak in the kernel, so they are still sampled, within the same readings, at most every 20 ms and for a five-hundredth of a core.

Each step reports the readings' wall time as `meter_share`. On a crowded machine it was 0.2 to 0.6% of a core, from 2 hosts to 128, and 0.2 to 0.9% in steps of 1,000 writes. The clock's reading at every other `free` is not in that.

## What a scheduler sees

The kernel's own peak is reported too, as `with_views`. With 2 hosts of 8, and a pool of 118 MiB:

| MiB, the last step | passes | the fullest rank's own | the largest resident size | the mean of the fuller host |
|---|--:|--:|--:|--:|
| `storm`, 5e6 writes | 1 | 96 | 221 | 178 |
| `calm`, 2e7 writes | 2 | 161 | 274 | 272 |
| `wide-shore`, 2e7 writes | 2 | 164 | 636 | 308 |
| `storm`, 2e7 writes | 2 | 160 | 743 | 700 |

**The wrong guess** was that [stripes](shared-pages.md) keep the views to about one pool. They do for even writes, or in one pass. A skewed input that fills the pool had five pools' worth in the mean rank, of seven that there are.
So [the advice to users](../docs/running.md#how-much-memory-to-ask-for) counts all of them.
