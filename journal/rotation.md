# The rotation: long messages that receivers admit

**Decision.** Among over 16 hosts on slow links, a sender asks before a long message, and serves the next host until it is told to go. A merger keeps its whole block open, so no sender waits for
another's sweep. With 48 peers or more, a pass over the input serves the next few hosts, and a pair trades one turn in a whole step. This replaces [the pairwise schedule](pairwise-schedule.md).

**It has ended the lockstep, and has not yet shortened the step.** That is as long as the processor time of the most starved host, and [ours has hardly fallen](rotation-on-real-machines.md).

| question | chosen | others | why |
|---|---|---|---|
| What bounds a receiver's queues and sockets? | one room for all senders, into which it admits | credit for each connection; not reading | Credit is divided by the peers, and so is a message's length. Not reading leaves a stopped host's sockets unbounded. |
| And short messages? | a little credit for each connection, and no ask | an ask for all | Sparse and tiny rounds would pay a round trip, and send empty messages. |
| And among few hosts? | credit alone | admission too | Built, and [it left links idle](#what-failed). Each of a few peers can have credit for long messages. |
| What survives a broken link? | the sender keeps a message until its one acknowledgement | none, and making it again from the input | [Receipts](receipts.md) cost about one packet in 26. Input that is read once and detours must keep their data anyway, so making it again would be a second mechanism. Reasoned, not built. |
| What does a pass hold? | all sweeps for a window of hosts | a few sweeps for all hosts | In the mirror of 500x2 a rank sends 601 messages for 2,496, but [a real storm's plan has too many ranges](rotation-on-real-machines.md#windows-of-hosts-never-ran). With under 48 peers the messages are long either way. |
| How does a pass find its writes? | by up to 16 ranges of cells | a bitmap of tiles | The bitmap's gather cost 1.6 ns a write in each of five passes, on AMD's family 25. |
| When does a merger add? | in batches, tile by tile | as records come | A long message touches every tile of the block. The mirror took 33.7 ns a write for 35.1, on a busy machine. |

## One design for slow and fast links

Both ways share their two ends. A source partitions by the merger's host. A receiver admits into one room, gathers a batch, and adds that tile by tile into tables that stay open.
The plan judges the links once, for all ranks, and that chooses only the middle:

| | slow links | fast links, with many tiles |
|---|---|---|
| what is scarce | bytes and packets | cores and memory bandwidth |
| between the ends | the host sorts and combines its ranks' pages, and encodes them | pages are sent as they are, and only hot tiles are combined |
| who partitions by tile | the sender | the far end, as it fills its lot |
| passes | one for each window of hosts | one, streamed |

[two-partitions](two-partitions.md) has the second column. It kept credit, since its far end takes each message at once.

## Figures

On one quiet AMD machine, in floors: the median of three jobs in turn, and the range. Jobs ran side by side on cores of their own, with 64 MiB a rank.
**It gains in a first step on scarce cores, and loses 6% on 40x2, where the bar was no loss.** Credit alone has it too: [senders drift apart](#why-40x2-lost).

| stored storm | 05218b91: first step | later ones | the rotation: first step | later ones | bar |
|---|--:|--:|--:|--:|--:|
| `120x1 25`, 4e6 writes, 3e7 cells, 4 cores | 1.95 (1.68 to 2.55) | 1.43 (1.39 to 1.44) | 1.62 (1.61 to 1.76) | 1.40 (1.34 to 1.51) | about 1.31; 1.17 |
| `40x2 40`, 3e6 writes, 4.7e7 cells, 7 cores | 1.30 (1.28 to 1.89) | 1.14 (1.10 to 1.19) | 1.37 (1.37 to 1.42) | 1.20 (1.19 to 1.25) | no worse |
| the same with credit alone | | | 1.32 (1.29 to 1.39) | 1.23 (1.20 to 1.25) | |
| with `FAULT=pauses` | 1.40 (1.37 to 1.79) | 1.20 (1.15 to 1.25) | 1.39 (1.33 to 1.40) | 1.24 (1.21 to 1.24) | no worse |
| with one link at half speed | 2.28 (2.26 to 2.60) | 1.64 (1.63 to 1.75) | 2.35 (2.27 to 2.38) | 1.67 (1.65 to 1.69) | no worse |
| `18x8 500`, 8e6 writes, 1.4e8 cells, 16 cores | 1.50 (1.41 to 1.50) | 1.28 (1.20 to 1.42) | 1.43 (1.37 to 1.45) | 1.26 (1.14 to 1.32) | |

A second race, once [a probe judged the links](judging-links.md), gave the same. The first run of 05218b91 was disturbed. Later steps are the median of six, and for 4x8 of nine.

| | 05218b91: first step; later ones | now | bar |
|---|--:|--:|--:|
| 120x1, floors | 1.85; 1.45 | 1.71; 1.40 | about 1.31; 1.17 |
| 40x2 | 1.41; 1.13 | 1.42; 1.19 | no worse |
| the same with 2 laps; with 8; with no batch: later steps | | 1.25; 1.19; 1.21 | |
| `bench/throttled 4x8 0 storm --writes 4e7 --cells 3.125e7`, seconds | 1.92; 1.57 | 1.70; 1.52 | 0.6 times as long |
| the same for calm | 1.93; 1.77 | 1.89; 1.80 | 0.6 times as long |

An earlier build, with the bitmap, no [receipts](receipts.md) and 16 codegen units, did worse on four cores for each job: 2.02 to 2.10 and then 1.43 to 1.59 on 120x1, and 1.72 to 1.75 and then 1.24 to 1.32 on 40x2.
With `FAULT=stutter` it took 1.27 to 1.48, for 1.22. Its mirror with `LINK=slow` took 35.3, 34.1 and 38.8 ns a write, for 49.3, 35.7 and 36.2, where the bar is 0.6 times as much.

```sh
COSCATTER_BUDGET=64MiB taskset -c 0-3 bench/throttled 120x1 25 storm --writes 4e6 --cells 3e7
LINK=slow cargo test --release -p coscatter-data --lib report_mirrored_host -- --ignored --nocapture
```

## Why 40x2 lost

The links' counters show the same mean use under both builds, 91%. The loss is a tail of 1.5 to 2 s, for 1. Senders that meet at a receiver fall behind, and nothing holds the others back any more.
The last lap's results can leave only when the slowest sender has ended, and then take half a second more.

That sender also sent its own results first. Now a host whose merger is into the lap that it is still sending lets its entries go first. By itself that gave steps of 9.9 s for 10.0, on a busy machine, which is no more than noise:
the slowest sender seldom has its results long before its end. **So the loss stays**, at [1.17 floors](fewer-wakings.md#batches-of-events) for 1.13. A shorter last lap was not tried.

## What failed

- **The guess that fewer messages would save much of our own processor time.** The mirror's messages fell to a quarter and its time did not move: that goes into reading, partitioning and sorting.
- **Admission among 16 hosts or fewer.** A sender has too few others to serve while it waits for an answer. The simulator's tests of paused hosts found the idle links.
- **The bitmap.** The mirror of 500x2 took 47.1 ns a write with it, and 39.3 with passes over sweeps.
- **Other orders of serving, a longer lead of asks, and other shares of the room** gained nothing that a busy machine could show.
- **Sleeping 4 ms at a time, deaf to the host's other ranks,** to wake less often. On 18x8 the job's processor time rose by 3 to 7%, where like jobs differ by 5%.
- **One lap where four fit**: 1.24 floors for 1.20 on 40x2, since results leave only between laps.
