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

- **The holder's memory is as before.** It has a block in memory until that is sent, and each rank still asks it for only one.
- **The rank has wards + 2 blocks in transit**, from the request until the sync. It is in no round meanwhile, so the bound leaves it 6 blocks and 2 for each ward.
  Of those it may be sending wards + 1 to others that catch up, have one cached for reads, and be assembling one. One is spare. This is calculated; a test counts the blocks in transit.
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

## Left

- The 184 syncs of the second scene take 18.4 s on average, whatever the order. Fewer would need several blocks in one file, or a store that syncs several files at once.
- A record travels in a frame of its own. Those of the first scene average 130 bytes, and each has a header of 56. Packing them would save about a third there, and nothing on large pieces.
- A rank with one ward has at most two holders, so it gains at most the overlap of two transfers and its disk. That was not timed with real processes.
- A rank that holds stray copies of many former wards can be asked by all of them at once, as before. The bound counts only its present wards.
