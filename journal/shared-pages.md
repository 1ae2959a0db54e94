# Shared pages: one pool for each process, read in place by its host

**Decision.** Each process keeps its pages in one sealed, nameless file (a memfd) of `staging_bytes`. The handshake of a
local link passes it both ways, and the neighbour maps it read-only. A pool belongs to the *incarnation* that speaks on
that link, and stays mapped as long as the channel to it. Ranks with one host name can always share pools.

## The problem

A write that stayed on its host was encoded, checksummed, copied into a ring, copied out and checked again. Reading pages
in place removes all that, but a reader then depends on memory that another process may leave in any state, at any moment.

| option | why not |
|---|---|
| A named file in `/dev/shm` | It outlasts a killed job, containers give that folder 64 MiB, and whoever shrinks it kills its readers with SIGBUS. |
| One pool for a host | Somebody must own it and take back a dead rank's pages. A paused rank could wake and write into pages that are another's by then. |
| `process_vm_readv` | It is a copy and a system call, and needs the right to trace the neighbour. |
| Sealing the file against others' writes | `F_SEAL_FUTURE_WRITE` also forbids punching holes, so the owner could not give memory back. A peer has the key, and can lie in messages anyway. |
| **A sealed memfd for each process** | |

These were weighed, not built.

## Whose pool is it?

The first design kept one pool for each *rank*. That can commit a wrong answer. A rank hands over its pages, votes and is
killed. Its successor dials, and its empty pool takes the place of the old one, while a neighbour is still reading for a
round that can commit. Naming the incarnation in the handshake is not enough either, since a process can take a new name
and keep its links. So `channel/pools.rs` ties a link's pool to the incarnation in the first frame that comes on it, and
gives it out only for the incarnation on the roster.

That needs frames between two ranks of a host to take their own link. The usual way always does, and no detour is
sought within a host. The one gap was the late echo of a detour that was sought under an older roster; it is now ignored.

## Every local link must bring the pools

A dial to a rank of the same host used to fall back on TCP whenever the local socket failed.

| why it failed | now |
|---|---|
| The peer is dead. | TCP is still dialled, to learn that. Such a dial stops before its proof, so it never becomes a link. |
| The backlog is full, or descriptors have run out. | The link counts as lost, and the next probe dials again. |
| This rank can have no local socket, may not connect to one, or can have no such file (`ulimit -f`). | It finds out at its start, warns, and takes a host name of its own. All reach it by TCP, as before. |
| A sandbox parts two ranks that each pass that trial. | **This worked and no longer does.** The peer is unreachable, and a warning says to set `COSCATTER_HOST`. |

## Limits

- A rank needs address space for all pools of its host: 3 GiB for 32 ranks at the default budget. That is tried when the
  roster comes, so `ulimit -v` or a huge budget fails the join, with an error that names the setting, [on every rank](address-space.md).
- With `vm.overcommit_memory = 2` the kernel charges a file's page at its first touch, and refuses by SIGBUS. So there the pool
  is allocated at the start and never given back. That setting holds for a whole machine, and this path has not been run.
- Pools are in 4 KiB pages unless `shmem_enabled` says otherwise, and each reader takes its own faults. So a new link keeps the old mapping.

## Stripes: a rank maps about one pool of its neighbours'

The kernel maps a huge page, or sixteen small ones, for a reader of one byte. While pages were handed out in any order, every rank
had all pools of its host resident. That costs no memory, but a scheduler that adds up resident sizes would kill the job, and
`coscatter bench` called it past its bound. Now a pool is cut into stripes of 2 MiB (`exchange/source/stripes.rs`). A tile's pages come
from the stripes of the rank that is expected to read them, which keeps those from round to round. A reader whose views had outgrown
one pool used to unmap the stripes that the last round did not read; [it no longer does](fresh-pages.md).

| MiB, bare, default budget (a pool is 118) | mean rank's resident shared memory, with its own pool | the meter of that time, in the first step |
|---|--:|--:|
| `storm`, 2 hosts of 8, 5e6 writes | 394 → 113 | 458 → 218 |
| `wide-shore`, the same | 390 → 140 | 560 → 280 |
| `storm`, 2e7 writes, in several passes | 952 → 294 | 730 → 417 |
| `calm`, one host of 32, 1e7 writes | 3,292 → 250 | 3,318 → 277 |

The last took 0.149 s a step before and 0.148 after, so the huge pages' gain is kept. A round of 100 writes peaks at 3.4 MiB, from 3.1.

| option | why not |
|---|---|
| Stripe `c` for seat `c mod seats`, for ever | Weighed, not built. 59 stripes do not divide by 32, and a hot reader needs several shares. Who steals which would differ each round. |
| A reader takes an unclaimed stripe before another's spare one | Built. As the storm moved, the pool grew until it was whole: 123 MiB of shared memory where 59 had done. Now 71. |
| Stealing pages whenever a reader's own have run out | Weighed. Later passes run with a full pool, and would mix everything again. A source waits instead, if that reader has pages to return. |
| Unmapping all views after each round | Weighed. A steady job would take its page faults again and again. |

What is left: the first pass cannot know the plan, so the stripes of a range that it moves are mapped by all who read there. And the one reader
of a hot block does map all that it reads. The front of a pool becomes huge pages only once the round fills half of the stripes that it reaches.

## Weighing

A page is resident in every process that has read it, but promise 15 counts it once, at its owner. The chaos client adds
up `smaps` without the read-only pools. `coscatter bench` needs a *peak*, and [keeps its own](memory-meter.md).

## How it is tested

The simulator scribbles over the pool of a dead or replaced process as soon as anybody has heard the outcome of its round, when
neighbours may still be reading. Hostile seeds do it at once. The outside check's seeds from 15000000 kill, pause and restart
ranks in mid-round with their neighbours, and follow every shared file by its inode.
