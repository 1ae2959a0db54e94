# A partly full block stays packed

**Decision.** A thick span holds only its touched values, beside its bitmap and a rank directory. `out` is written straight from the spans. A block gets a dense array
when `local` asks for it, or in its round if a quarter of the last blocks of its size were a third full or were asked. The first block of a size goes by its first sixteenth.
The stored format is as it was. This replaces the rule of [sparse-results](sparse-results.md), by which any block turned dense at a sixteenth.

| option | built | why not |
|---|---|---|
| Dense at a sixteenth, as before | yes | 7% of a block cost all of it, in each kept round |
| Dense at a half, moving in the round | no | the block is held one and a half times, and the bound has room for an eighth more |
| Packed always | no | a full block would be written twice, and again for `local` |
| Dense if the last blocks were half full | yes, in e2a3b981 | at 45% a packed block took 1.4 times as long as a dense one |
| **Dense if they were a third full, or were asked** | yes | |

Packed values lie on up to 32 *shelves*, by their place in the block. `local` moves and frees one at a time, so the block is never held twice, in whatever order its tiles came.

## What it gains

Three hosts of one rank scatter into `out`, on unthrottled links. The machine was very busy. Blocks have 3e7 cells, and a figure is the best of eight steps, in each of three runs:

| written | before | now |
|---|---|---|
| 5% | 0.07 to 0.08 s, 470 MB a rank | 0.08 s, 470 MB |
| 7% | 0.19 to 0.23 s, 1,660 MB | 0.13 to 0.15 s, 1,030 MB |

**The step that is left is the merger's.** It lists a tile's entries up to one for 16 slots, and then opens a table. Its buffers grew from 33 MB at 5.8% to 613 MB at 7%.

Milliseconds for blocks of 8e6 cells, in two runs each, while blocks still stayed packed up to a half. The first two columns vary by three times with the machine's load.

| written | 3% | 5% | 7% | 14% | 30% | 45% | 70% | 98% |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| before | 16, 55 | 25, 56 | 50, 52 | 87, 91 | 99, 102 | 104, 115 | 158, 169 | 677, 705 |
| packed | 18, 41 | 28, 60 | 35, 71 | 73, 135 | 102, 111 | 152, 155 | 158, 174 | 665, 682 |

So at this size packing saves memory, and no time that these runs can show. The main job's blocks are dense from their first sixteenth on, as before.
`bench/throttled 3x1 0 storm --writes 1e7 --cells 6e6` had best steps of 171, 114 and 106 ms before, and of 116, 109 and 105 ms after.

## What it costs

A `read` of a packed block goes through a bitmap and a directory, in small pages. At 18% full it took 119 ns an index at both ends together, against 56 from the dense array. A third of that was the search
for the span, which is now guessed from the place. [The sweep](sweep.md) then showed that thin spans were four times slower still, as they had always been: each value waited for its own misses in a list.
Now 64 searches go in lockstep. `block_speed 31457280 0.05` took 325 ns a place before that, and 87 after. At 0.003 it took 28 and 34.
