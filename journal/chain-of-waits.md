# The chain of waits between machines

**The chain keeps its eleven hops, and the hosts stay awake through it.** A waiting caller spins through a round without a plan for 12 ms, and
12 more for each hop along the tree (`engine/spin.rs`), unless other work wants the cores.

All figures are from 64 virtual machines of 2 cores and 8 ranks, joined by tunnels that use those cores, at 500 Mbit/s, stored:
`coscatter bench halo --writes 100 --cells 5e4`. They are medians in milliseconds. One program took from 56 to 209 within half an hour, so most
options were switched from step to step within one run, by patches that are not kept. Each pair is one run, or two that followed each other.

| option | without → with | |
|---|---|---|
| **the caller spins through the round** | 75 → 53; 77 → 50; 62 → 43; 62 → 60 | kept |
| a block's first index leaves with its copy | 41.5 → 38.8; 70 → 66; 62 → 60; 60 → 62; 65 → 69 | a third fewer packets, but the time is within the noise; and two of the simulator's tests of weights then gave a sound host less weight, which we did not explain |
| only as many ranks spin as there are cores, in place of all | 50 → 47; 43 → 49; 60 → 63 | no gain |
| only a host's first rank spins | 70 → 64; 62 → 59 | the other core still sleeps |
| the engine's thread spins, in place of sleeping | 62 → 51; 72 → 59 | it would take a core from a caller who overlaps the round |
| 2,048 `pause` instructions between looks | 41.5 → 52 | the rank with work waits for those without |
| the caller drives, but sleeps between messages | 77 → 70; 72 → 65; 62 → 62 | spinning includes it |
| acknowledgements wait 150 or 200 ms, not 50 | 38.8 → 37.2; 66 → 66; 60 → 53; 62 → 58; 69 → 71 | too little for a change to every timer that finds faults |
| a flat tree over the hosts | 77 → 62; with spinning 50 → 43 | rank 0's messages would grow with the hosts, which the tests forbid |
| votes don't wait for the disk | 66 → 59; 53 → 50 | only to measure: it breaks durability |

**The bar, 0.6 of 4922cfc's time beside it, is not shown to be met.** Each row is runs in turn, of 41 steps each:

| version | ours | 4922cfc | ratio of the means |
|---|---|---|--:|
| spinning, before its rules on other work | 52.7 | 68.4, 85.0 | 0.69 |
| with the rule on turns, and the later first index | 48.9, 42.7 | 75.9, 72.8 | 0.62 |
| with both rules, and the later first index | 41.4, 43.4, 43.7, 40.1 | 61.8, 63.5, 64.8 | 0.67 |
| the same, four minutes later | 41.9, 43.5, 41.7 | 77.0, 69.9 | 0.58 |

Our time is the steadier, so the ratio follows how busy the machines' own hosts are. What is kept, both rules without the later index, was not run there.

## Where the time went

We recorded every message, sleep and wake-up of every rank, and aligned the clocks by the quickest message each way. Milliseconds from rank 0's call,
as medians over 16 rounds, with callers that drive but sleep, the later first index and later acknowledgements:

| stage | hops | median rank | last rank |
|---|--:|--:|--:|
| called, once the last outcome had come down | 2 | 3.6 | 13.7 |
| rank 0 has the counts | 2 | | 19.7 |
| has the totals | 2 | 23.6 | 33.8 |
| has its ward's copy | 1 | 25.9 | 38.9 |
| has synced both files, and voted | | 28.0 | 47.3 |
| rank 0 has the votes | 2 | | 51.5 |
| the log has a majority | 2 | | 54.9 |
| returned | | 59.4 | 73.0 |

The time of a step is the longest of any rank's, from its own call. So the outcome's way down counts once.

**A hop is quick, but each gather waits for the slowest of 64 hosts.** A message along the tree took 1.2 to 1.7 ms at the median, and 5 to 7 at the
99th percentile. The median rank votes at 28 ms, and the last at 47. The last host changes from round to round, though a few are last often.
Its record shows gaps of 3 to 12 ms in which a thread is due to run, mostly without the kernel counting any wait for a core. We take those for the time that an
idle virtual core needs to be run again; we could not see the hypervisor. A host had about 100 wake-ups in a round.

Plain TCP, with one sleeping process a host, pays the same: down and up the same tree took 10.9 ms, or 2.7 a hop, where the least round trip is 1.7.
Eleven such hops are 30 ms. **A flat tree took 9.2**, with half the hops.

Our wrong guesses were that rank 0 is slow to write to its children, and that the benchmark's work after a step holds up its neighbours.
Fifteen frames take rank 0 about 0.2 ms, and reading the memory meter takes a rank as long.

## When spinning harms

| case | without → with | so |
|---|---|---|
| `storm --writes 1e5 --cells 5e6`, spinning throughout | 314 → 344 | a round with a plan gets no time for hops |
| `bench/throttled 64x4 0 halo --writes 1e3 --cells 5e5`, on 16 cores of a busy machine | 48 to 53 → 145 | other work must be noticed |
| the same, if a caller whose turns are 0.5 ms apart gives up | 56 → 125 | not enough: spinners take turns quickly |
| the same, if it also counts the machine's runnable threads | 53 → 46 | kept |

The rule on turns is for a few threads that compute on our own cores, which the count lets pass. That case was not measured.
A job on one host has no hops, and spins as it did. The price is processor time: behind a late rank a caller spins for up to 108 ms on 64 hosts, where it was 12.

## Not tried

- **Finishing a block before the totals come,** on a guess of who sends, with the conservation check to catch a wrong guess. It would take four hops out, and needs a way to reopen a stored block.
- **Votes sent to every voter,** as in Paxos Commit. It saves one hop of the log's two, which together take 3.4 ms.
- **Two levels in place of three at 256 hosts.** Going by the flat tree it would gain about a tenth, at twice the messages for a parent.
