# Planning: move little, and don't let noise choose it

**Problem.** With every bucket at its owner, the busiest of Tidewater's 256 links takes 2.3 times the mean,
even after merging within hosts. The plan must even that out from a noisy summary, and leave even or
local input alone.

## The planner

1. Estimate the entries of each link and each rank. Stop, with the direct plan, unless one exceeds its
   share by 4% (a rank: 20%), by five standard deviations and by 1,000 entries.
2. Cut the heavy owners' blocks into stretches of like density. Moving a stretch relieves the link of its
   remote entries, less one forwarded value for each touched cell. A stretch that its owner's host writes
   about as much as all others do is never moved.
3. Bisect for the lowest level at which what the heavy links and ranks shed, densest first, fits the room
   that the others have. A heavy rank behind a quiet link is helped by its own host first.
4. Deal what was shed to the takers in proportion to their room, and to none more than a block of cells.

Between two hosts nothing moves: a cell then has one remote entry, and nothing can merge. [Within each it does](bug-two-hosts-move-nothing.md). On one host,
ranks play the part of hosts, and an excess must be 2x and 50,000 entries.

## Loads

Counted from the whole input, with no network: 64 hosts of 4 ranks, 4e5 writes each, 2e7 cells, five
rounds. Tidewater has synthesised samples and expected loads. The three policies' columns are the busiest
link's inbound entries over the *direct* plan's mean, so they include the traffic that a plan adds. A
*skew* is the busiest over the adaptive plan's own mean.

    cargo test --release -p coscatter-core --lib report_loads -- --ignored --nocapture

| input | direct | dealt | adaptive | link skew | at worst | rank skew at worst | ranges |
|---|---|---|---|---|---|---|---|
| storm | 1.91 | 1.28 | 1.017 | 1.016 | 1.023 | 1.120 | 253 |
| zipf | 19.47 | 1.57 | 1.095 | 1.039 | 1.046 | 1.235 | 255 |
| one block | 64.00 | 2.00 | 1.070 | 1.054 | 1.083 | 1.196 | 252 |
| solid shore | 2.01 | 1.29 | 1.015 | 1.014 | 1.018 | 1.122 | 253 |
| strided shore | 1.25 | 1.28 | 1.026 | 1.021 | 1.039 | 1.170 | 252 |
| wide shore | 5.73 | 1.22 | 1.035 | 1.025 | 1.034 | 1.150 | 256 |
| seven shores | 2.00 | 1.28 | 1.032 | 1.029 | 1.038 | 1.155 | 253 |
| unequal writers | 2.13 | 1.35 | 1.035 | 1.033 | 1.045 | 1.151 | 234 |
| ordered storm | 1.91 | 1.28 | 1.017 | 1.016 | 1.023 | 1.120 | 253 |
| graph | 7.04 | 2.16 | 1.079 | 1.051 | 1.057 | 1.238 | 362 |
| halo and shore | 29.34 | 17.38 | 1.062 | 1.054 | 1.067 | 1.093 | 252 |
| flood | 6.80 | 42.47 | 6.830 | 6.168 | 6.425 | 2.057 | 163 |
| calm | 1.00 | 1.20 | 1.002 | 1.002 | 1.002 | 1.006 | 0 |
| halo | 1.02 | 33.58 | 1.017 | 1.017 | 1.023 | 1.062 | 0 |
| Tidewater, 64 hosts | 1.11 | 1.04 | 1.009 | 1.009 | 1.013 | 1.156 | 1631 |
| Tidewater, 256 hosts | 2.32 | 1.05 | 1.016 | 1.016 | 1.027 | 1.229 | 1895 |
| Tidewater, 1024 hosts | 6.64 | 1.09 | 1.044 | 1.044 | 1.050 | 1.150 | 2043 |

Since this table, heavy ranks shed more and copies are counted: [scale.md](scale.md) has the figures.
Links and mergers are now weighed apart, and noise shapes the pieces less: see [surplus.md](surplus.md).

## What went wrong first

**Noise chose the stretches.** The first planner (d1ad288) cut blocks into equal stretches and moved the
densest. Where the true density is even, that moves the overestimated stretches, and the owner keeps the
underestimated ones. It looked fine on the storm, and lost to `dealt` at full size. Now neighbouring stretches
join until the density changes by 1.5x, and a link sheds first from its full ranks (92e1f40).

| link skew | storm | zipf | wide shore | Tidewater, 256 hosts | Tidewater, 1,024 hosts |
|---|---|---|---|---|---|
| d1ad288 | 1.046 | 1.134 | 1.182 | 1.156 | 1.262 |
| 92e1f40 | 1.016 | 1.039 | 1.025 | 1.016 | 1.044 |

**A shore took cold cells with it.** Each point stood for the cells up to halfway to the next. At the edge
of a shore that is far, and with halo input around it those cells were all touched and came back as
forwarded values. Limiting a crowd's reach took "halo and shore" from 1.193 to 1.067 at worst.

**Even input can load links unevenly.** A host receives nothing from itself, so with unequal writers the
quietest host receives the most, and two hosts moved ranges for nothing. The alarm now allows for that.

**Light hosts are partly luck.** A load just under the median is raised towards it by two deviations.
Without that (`DOUBT_DEVIATIONS = 0`) the storm has 1.027 in place of 1.016, and Tidewater on 1,024 hosts 1.068
in place of 1.044. It costs zipf, whose light hosts really are light, 1.039 in place of 1.029.

**Two wrong guesses, in tests.** We expected halo input with very unequal writers to move nothing. But one
heavy writer floods its neighbour with more than the neighbour writes, and the summary can't tell one sender
from many. That input is now "flood": ranges move in vain, and the busiest link takes 0.4% more. We also
expected a lone host to share out a block whose touched cells have 1.65 writers each. It does not, since the
owner would still store every value, so that test now uses a block that all ranks fill.

**A merged float sum is two entries.** The tables above count one entry for each host and cell. On real
processes the busiest rank of the storm merged up to 2.2 times the mean: a host's sum for a hot cell has a
remainder, so the hot cells that an owner kept weighed twice what was planned. In a float sum, a cell that several
of a host's ranks write now counts twice. The worst of five steps, before and after:

    coscatter run -n 256 --hosts 64 -- coscatter bench WORKLOAD --writes 1e5 --warmup 0

| | storm | wide-shore | unequal | graph | zipf | storm, 32 hosts | storm, `--op max` |
|---|---|---|---|---|---|---|---|
| merger skew | 2.20, 1.14 | 1.32, 1.23 | 1.57, 1.25 | 1.39, 1.26 | 1.70, 1.62 | 2.67, 1.61 | 1.42, 1.42 |
| busiest link, MB | 2.83, 2.73 | 3.15, 3.15 | 8.03, 8.04 | 2.31, 2.45 | 1.87, 1.97 | 5.21, 5.07 | 2.69, 2.69 |

It is not free: graph and zipf put 5 to 6% more on the busiest link, probably because a remainder costs a link less
than a whole entry. Separate weights for links and ranks [came later](surplus.md). The skew that is left in the last two columns
seems to come from the merger's own host, whose writes reach it, and are counted, before they are combined.

## Cost

    cargo test --release -p coscatter-core --lib report_times -- --ignored --nocapture

One shared Xeon core, best of 20 runs, four or five sweeps.

| input and policy | planning, us | plan, bytes | routes, us | routes, bytes | `locate`, ns |
|---|---|---|---|---|---|
| 64x4 calm, adaptive | 33 | 1 | 7 | 15,960 | 2.0 |
| 64x4 storm, adaptive | 134 | 1,111 | 23 | 36,620 | 3.8 |
| 64x4 zipf, adaptive | 944 | 1,264 | 25 | 34,344 | 3.8 |
| 64x4 storm, dealt | 0 | 3 | 2,586 | 3,822,108 | 16 |
| Tidewater 256x8, direct | 0 | 1 | 57 | 144,084 | 2.1 |
| Tidewater 256x8, adaptive | 1,088 | 9,141 | 232 | 318,400 | 6.9 |
| Tidewater 256x8, dealt | 0 | 2 | 3,407 | 4,356,628 | 18 |

`locate` runs for every write, and we wanted 2 ns. Equal blocks with no moves reach that by arithmetic
alone (efad067; through the tables they took 3.7 and 5.4). With moves it is four dependent loads and a
division, and it misses the aim. The tiles have two levels because moved ranges are narrow and take 30% of
a storm's writes: a search in crowded tiles would not be the rare case. Tried, and not kept:

| change | gain |
|---|---|
| guess the quotient, and check it with a rare branch | none at 256 ranks, 0.3 ns at 2,048 |
| on top of that, locate 1,024 cells in two loops | 3.9 to 3.4 ns; 6.7 to 4.5 at 2,048 ranks. Worth having if `locate` shows in a profile at that size |
| no bounds checks (in a copy of the loop) | 0.5 to 0.8 ns, for `unsafe` |

The dealt policy's time is cache misses in its tables. Arithmetic could replace them, so compare it with
the adaptive policy by loads, or on slow links.

## Limits

- Only inbound entries are evened out. No plan helps a host that *sends* far more than the others.
- A host with more ranks than most is allowed its ranks' share, since it sends that much too.
- Forwarded values count against a link, but not against the owner's rank.
- Entries are counted, not bytes (but for what remainders add), and all links are taken to be equally fast.
