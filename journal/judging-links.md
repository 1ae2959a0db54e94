# Who judges the links, and from what

**The plan carries one verdict for all ranks. It comes from a probe of 8 ms between the survey and the plan, in which all ranks send at once.**
The links are fast if the slowest host delivers 250 MB/s for each core that the most starved host's ranks get.

| option | first step on unthrottled links | why not |
|---|---|---|
| Each rank votes by its frames' waits | slow in 12 jobs of 12, and so were 15 of 36 later steps | A busy receiver looks like a queue, and one rank holds up all. Last in 05218b91. |
| The plan takes the majority of those votes | slow | Nothing has been sent by then. It was 0feda41d. |
| The speed that the kernel reports | not built | A veth says 10 Gbit/s behind any shaper, and virtual cards say nothing. |
| One pair of ranks probes | not built | One core moves 10 to 20 Gbit/s, which says nothing of a link that serves 64. It would miss one slow host. |
| The last round's own rate | not built | The slow way never shows what the link could carry. |
| All probe once, as bulk | slow in the one job tried, on a busy machine | A rank that loses its core spoils it. In the simulator it also mistaught the channel's windows: a slow link stood out less among equal ones. |
| **All probe on the control lane, and a first probe has up to three tries** | **fast in 6 jobs of 6**, at a load of 150 on 32 cores | |

## The rule

A round ends with its last host. The slow way takes as long as the fewest cores need, and the fast way as long as the slowest link does. So the least rate is held against the least share of a core, even if they are different hosts'.
The share is the scheduler's own account of the engine's thread, so it sees pinning, other programs and ranks that share cores alike.

Rank 0 names the probe's end on the job's clock, and only what is echoed by then counts. Ranks that ran one after the other can't each claim the whole link.
A shaper's burst of 128 kB, or of a millisecond, is a small part of the 1.6 MB that each rank must deliver. That is 0.8 of the crossing's rate, since a probe on a simulated link of known rate counted 0.72 to 0.84 of it. Noise only lowers the count, so the better of the last two probes stands, and a verdict turns only 25% beyond the crossing.

## The crossing

`COSCATTER_DURABILITY=bare COSCATTER_LINKS=WAY bench/throttled 4x2 MBIT W --writes 5e6 --cells 3.2e7 --steps 3`, on eight cores of a busy AMD machine, so ranks got 0.5 to 0.8 of a core.
Seconds of the second and third timed steps. The upper figures are from before the exchange served hosts in rotation, and the lower from after.

| Gbit/s a rank | storm, slow way | storm, fast way | calm, slow way | calm, fast way | the verdict |
|--:|---|---|---|---|---|
| 0.5 | 0.55, 0.39 | 0.54, 0.57 | 0.59, 0.63 | 0.71, 0.71 | |
| 1 | 0.38, 0.53 | 0.45, 0.37 | 0.36, 0.37 | 0.39, 0.38 | |
| 2 | 0.26, 0.28 | 0.26, 0.25 | 0.36, 0.43 | 0.33, 0.24 | |
| 4 | 0.23, 0.29 | 0.29, 0.23 | 0.43, 0.41 | 0.23, 0.26 | |
| unthrottled | 0.15, 0.28 | 0.21, 0.21 | 0.40, 0.38 | 0.24, 0.20 | |
| 1 | 0.22, 0.23 | 0.29, 0.29 | 0.44, 0.40 | 0.37, 0.38 | slow |
| 2 | 0.21, 0.31 | 0.20, 0.23 | 0.18, 0.17 | 0.18, 0.19 | fast |
| 4 | 0.24, 0.25 | 0.24, 0.23 | 0.22, 0.18 | 0.11, 0.11 | fast, but slow until the last step of that storm |
| 1.5, and one host has half | 0.27, 0.28 | 0.37, 0.37 | | | slow |
| 1.5, and one host shares its cores with spinners | | | 0.24, 0.24 | 0.29, 0.36 | fast: 0.26, 0.26 |

The ways meet between 1 and 2 Gbit/s a rank, which is about 2 for each core that the ranks got. These are single jobs, and equal ones differed by up to twice.
The storm gains nothing from the fast way even on unthrottled links, and the starved host's row shows no gain from its verdict. **Measure again on a quiet machine, and whenever either way gets cheaper.**

## What it costs

A fast link ends a probe after 3.2 MB a rank. A slow one pays 8 ms for each try, and once more for what is on its way. Later probes take under 1% of the time.
A round with under 4,096 values a rank never probes, nor does a step. Hosts that are over about a millisecond apart can't open the probe's window in time, and count as slow.

## What failed

- **Counting all bytes sent towards the next probe.** The root of 256 hosts got there by plans alone, and a round of ten writes paid for it.
- **Three tries at any distance** made the first step among distant hosts 3.4 times as long as the second, just over what its test allows. A try that took four times its length is now the last.
- **The probe's delay turned a test of kills red**, with 44 senders to a link of 1 Mbit/s. Without any probe, two seeds of three failed it too. The senders' first windows made a queue of 0.8 s, which then swung.
  The plan now says if a link has carried next to nothing, and 32 ranks or more then begin with one fragment. Fewer don't: a distant host looks the same, and its first step went to 3.6 times the second.

| simulated, ten seeds | kills at 3, 4, 5 and 7 s that took over 1 s | the worst | kills at 1 s |
|---|--:|--:|---|
| the usual first windows | 8 of 40 | 5.5 s | 1.1 to 1.5 s |
| one fragment | 1 of 40 | 1.4 s | 0.9 to 1.1 s |

## Open

With `COSCATTER_LINKS=fast`, rounds of two layouts in turn stock up to 28 MB of tables again in about one round of seven, which the slow way does not (`fresh_pages.rs`, which therefore names the slow one).
The faults are in `Accumulators::prefault`. Why its need doubles late was not found.
