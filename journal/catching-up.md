# Catching up

A restarted rank fetches its kept blocks, and the copies of its wards, before it takes part in a round. It did so one block
at a time: ask, receive, sync, ask again. That was simple, and its memory was plainly bounded. Two seeds showed what it cost.
In both, a rank of a job on one host comes back on a second, and so must hold a copy for every other rank.

## Where the time went

**`--weather aftershock`, seed 4263, at aacc4d4:** no commit within 5 s of a restart, with 7 wards and 8 kept rounds. `--frames` shows
that the founding took 0.09 s, and that the first two holders took 2.3 and 2.1 s. Each sent 3,912 records, 0.7 to 0.8 MB with their headers,
through a socket that holds 1 KiB and has a round trip of 4 ms. Between two blocks lay about 20 ms. So one connection was the limit, while six stood idle,
and the link was under 1% full. The syncs, which we had suspected too, were less than a tenth.

**`--weather feud`, seed 58371, at fd57544:** 40 s for 23 wards. Here the links are quick, and a load or a sync takes 100 ms on average. The holder's
disk and the rank's own took turns.

## What it does now

Each holder has a queue, and is asked for one block at a time. All are asked at once, and the next block is asked for while the last is being synced.

- **The holder has one batch in memory** for each rank that asks: see [below](#a-block-of-several-gb).
- **The rank has wards + 2 blocks in transit**, from the request until the sync. It is in no round meanwhile, so the bound leaves it 6 blocks and 2 for each ward.
  The rest is for one block cached for reads, and for batches. This is calculated; a test counts the blocks in transit.
- **At most 16**, since a write of the log waits behind every block that the disk has been given.
- **Syncs under way outlast an epoch.** Before, a new epoch forgot them and fetched the block again. From reading: the disk's answer to the first seal could then pass for
  the second's, and the rank would count as caught up while that block was being written again.

## Figures

Any change deals a seed's faults afresh, and **seed 4263 now passes without meeting the scene**. That proves nothing. So the scene is staged, with
each seed's ranks, rounds and hardware: `cargo test -p coscatter-sim --lib catching_up -- --nocapture`. Times are simulated, from the restart until the next commit.

| most blocks in transit | 7 wards, narrow sockets | 23 wards, slow disks |
|---|--:|--:|
| one, as before | 11.7 s | 40.2 s |
| 2 | 6.7 s | 26.5 s |
| **wards + 2, at most 16** | **3.3 s** | **21.8 s** |
| wards + 2 | 3.3 s | 23.8 s |

An earlier draft, which fetched in another order, happened to keep seed 4263's faults. There the rank joined after 2.8 s, and a round committed after 3.2.

## A rank loads its own blocks while it waits to be taken in

The scene with 23 wards came to take 23.2 s, against its limit of 23.4, and the new data path was suspected. It was not the cause. A trace shows 1.2 s
for the election and the founding, and then 208 loads and syncs in a row on the rank's disk, with no gap. Each takes from 0 to 200 ms by chance,
and any change deals those afresh. So the scene was run with 40 other deals, from the kill on:

| | mean | standard deviation | over the limit |
|---|--:|--:|--:|
| the old data path | 22.3 s | 0.7 s | 4 |
| the new one, with batches | 22.2 s | 0.8 s | 2 |
| **and the rank's own blocks are loaded from its start** | 21.6 s | 0.8 s | 2 |

The disk was idle during the election, so the 8 loads now go there. They are a guess, so an error in one sets nothing aside until an epoch has begun.
The test can still fail by an unlucky deal. The real store now syncs waiting blocks [as a group](write-back.md), which halves their time, but the simulator's disk does not.

## A block of several GB

**Decision.** The rank that wants a block pulls it in batches of 2 MiB, from a holder or from its own disk, and names the first record of
each. It asks for the next while it decodes the last, 131,072 values a turn. Checked records go to its disk at once. A copy is only
checked, and never built. An array that is of no more use is unmapped 16 MiB a turn.

Before, the holder loaded the block, decoded it to check it, and queued all of it. The receiver decoded it in one turn.

| option | |
|---|---|
| decode on the store's thread | The log's writes would wait behind it, and the simulator would not run that code. |
| the holder pushes, with credit | It needs a cursor and a window for each asker, and must notice when that dies. |
| the asker names a file offset | A wrong offset would read as damage, and have a good copy set aside. |
| **the asker names a record** | The holder keeps no state. Its store has an index of 16 bytes a batch. |

Two real processes on loopback with blocks of 3 GB, and stores in memory. Rank 1 is killed and restarted, and checks every value.
A throwaway probe took the processor time of each turn of both engines, since the machine was overloaded. One run each.

| | longest turn before | now | by the clock, now | join before | now |
|---|--:|--:|--:|--:|--:|
| an empty disk: two blocks are loaded, served and received | 3,133 ms | 8.6 ms | 12 ms | 17.6 s | 11.7 s |
| an intact disk: one block is loaded | 1,649 ms | 4.7 ms | 9.6 ms | 5.3 s | 3.9 s |
| both blocks expire, among small rounds | 28 ms | 17 ms | 70 ms | | |

A block keeps its values packed until they are a sixteenth of its dense array, and moving that many is a long turn too. The number of records is
known from the first batch, so a block that will be dense moves after 262,144 values.

## Left

- The 184 syncs of the second scene take 18.4 s on average, whatever the order.
- A record travels in a frame of its own. Those of the first scene average 130 bytes, and each has a header of 56. Packing them would save about a third there, and nothing on large pieces.
- A rank with one ward has at most two holders, so it gains at most the overlap of two transfers and its disk. That was not timed with real processes.
- A new epoch starts the fetch of a block from its beginning.
- A store is verified at the start, and its rank's blocks are then read a second time.
- The longest turn in the round that made the blocks of 3 GB took 390 ms, probably to move a sixteenth of a block to its dense array. An owner now
  foretells the size from its first sweeps, so an even block moves about a 128th. That was not timed again. A block that begins thin still moves a sixteenth,
  and a sparse one with a hot stretch in its first sixteenth may become dense for nothing.
