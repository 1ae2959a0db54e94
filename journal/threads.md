# A rank's threads

**Decision.** A turn of the node forks and joins. A stage cuts its quantum into jobs on disjoint memory, the engine and its workers take them, and the stage keeps its accounts once all are done.
So there are no atomics in a table, no job outlives a turn, a failed round has nothing to wait for, and the simulator runs the same jobs one after another. The pool gives up 7 MiB for each further thread, and at most a third.

**The bars are missed for even writes.** Four threads should be 3 times as fast as one, and eight 4.5 times. On even writes they are 2.2 to 2.6 and 1.5 to 3.8 times as fast. Only a storm on a small array meets both. More ranks are still much faster than more threads.

| option | outcome |
|---|---|
| **fork and join within a quantum** | **kept** |
| jobs that report back as events, as the disk does | not built. It would overlap the sockets with the computing, but every stage would need a state for pages and tables that are out |
| each thread a member of the exchange, with a part of the input, block and budget | not built. It serves gathers and patterns too, but layouts, plans, blocks and stores would all have to know. The design notes measured 2.5 times for 4 threads |
| rayon's scopes as the workers | replaced. Their threads sleep between forks, and the engine spent about a fifth of its time waking them. Workers that watch for 2 ms take 8 to 28% off a step with several hosts, as below |
| a local input in no order: every thread reads all indices, and takes the writes of its part of the block ("Share out a local input in no order by regions of the block") | taken out. On the busy Xeon 8e6 writes of 3 components took 0.27 s with 3 threads, against 0.21 through the pool, and 4e7 of one took 0.89 with 4, against 0.27. Filtering and copying cost each thread more than adding did |
| rounding and encoding results on the threads | not built: 4 ns a cell could be saved, which is 0.1 ns a write in Tidewater |

## What is a job

| stage | a job | what stays on the engine |
|---|---|---|
| the scan, a pass, bundling | every n-th slice of 8,192 values, into partitions of the thread's own | taking and lending the pages |
| a local input | an n-th of it, into tables of the thread's own. Tables of one tile are merged at the end | the writes that no table takes |
| combining at the source | a tile, in a slim table | tiles of wide sums |
| the aggregator | a message to fill, a bucket to merge and encode, or a held table to add to | patterns' lists, sparse keys, wide sums |
| the far end | a message of bundles | credit |
| the merger | a table, with all that has come for it in this quantum | sparse buckets, rounding, the pieces for the store |
| the transport | a link to write or read, with its checksums | the channel; so a single link is served by one thread |

A gather, a pattern's source, coarse partitions and a callback's own code have one thread.

A write's number alone decides its thread, so each thread's checksum of a pass is the same in every pass. A quantum ends when the first thread has read its share, and the one that is furthest behind begins the next.
So a worker that wakes late, or loses its core, holds up nobody. Bulk's checksum moved from the channel to the link, where it is computed just before the kernel copies the bytes.

## The figures

The quiet machine: 32 virtual AMD EPYC cores, unthrottled links, stores in memory. Seconds for the median of six steps after the first, and of three runs. All thread counts gave the same bits.

```sh
COSCATTER_LINKS=fast COSCATTER_THREADS=4 RANK_PROGRAM=target/release/examples/thread_speed bench/throttled 2x1 0 calm 4e7 2e6
```

| hosts x ranks | writes a rank, cells | 1 thread | 4 | 8 | with rayon, 4; 8 |
|---|---|--:|--:|--:|--:|
| 2x1 | calm 4e7 2e6 | 0.82 | 0.31 | 0.21 | 0.34; 0.26 |
| 2x1 | storm 4e7 2e6 | 1.53 | 0.37 | 0.27 | 0.40; 0.33 |
| 4x1 | calm 8e7 3.2e7 | 2.65 | 1.23 | **1.72** | 1.40; 1.87 |
| 4x1 | storm 8e7 3.2e7 | 2.53 | 1.13 | **1.34** | 1.29; 1.54 |
| 4x1, the way for slow links | storm 8e7 3.2e7 | 5.19 | 1.50 | 1.57 | 2.08; 2.14 |
| 4x1, in zones (one run) | calm 1.6e8 1.4e8 | 7.4 | 3.6 | | |
| 1x1, bare | calm 4e7 4e6 | 0.67 | 0.20 | 0.14 | 0.21; 0.16 |
| 1x1, bare | local 4e7 4e6 | 0.21 | 0.076 | 0.069 | 0.081; 0.074 |
| 1x1, bare, 3 components | calm 8e6 1e6 | 0.24 | 0.15 | 0.09 | 0.15; 0.10 |

The host held back the virtual cores for 52 to 136 s in all in each of these runs, so the figures may be too high. It did so for 629 s in one of rayon's, which is left out. Those are means of two, and of a build that read a lone rank's input twice.
One thread took 0.56 s for the first row on another day, so only figures of one run compare.

- **Eight threads are slower than four on 4x1.** They fill every core of the machine, beside the stores and the kernel's copying. Whether that is the whole cause is not known.
- **Ranks beat threads.** The writes of the first row take 0.16 s as 2x4, and those of the third 0.69 s as 4x4.
- **Three threads on 3 components** are 1.4 times as fast as one (0.175 s). The bar is 1.8.

## Wrong guesses

- **That threading the three kernels would do.** A profile of each new shape showed another stage on the engine: the held sums, buckets of over two entries a slot, and the first touch of new tables.
- **That a fast link's limits could stay.** The outbox made 256 kB a turn, so no later stage had enough for two jobs. Backlog, credit and a turn's bytes now grow with the threads.
- **That page faults cost the same.** A new table's page is read before it is written, so it is mapped twice, and the second time interrupts every thread of the rank. A job now has the kernel map its table at once.
- **That 60% of local writes were enough for several readers**, as they are for one. What they leave comes in chunks that are too short to share: 3 threads took twice as long as one. They now need 85%.

## Fetching the input

The input was fetched with the hint that it is read only once. On a Xeon that limits a core to about 3 GB/s. With the hint for the second-level cache, `2x1 0 calm 4e7 2e6` on one thread took 0.86 and 0.85 s, for 1.13 and 1.15, in turn on a busy machine.
On the quiet AMD machine the slow mirror took 42.6 and 45.4 ns a write, for 43.0 and 44.8, and the fast one was as level.
