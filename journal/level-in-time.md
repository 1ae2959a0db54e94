# A plan that is level in time

## The decision

An owner keeps the same part of every sweep. Where much moves, the round is cut into up to eight *phases*. Each is its own balancing problem, solved on top of the
loads that the earlier ones left, as in error diffusion. An uneven round also gets a finer summary. A hot owner merges some colder cells of others in place of its own, so that its link is
as full as its cores: see [the lower side](#the-lower-side).

Times the floor in `bench/model`, in steps after the first. Other jobs kept the cores busy, so 0.1 on zipf or graph is noise. The rows marked * also have that day's changes to the source.

| option | storm | wide-shore | zipf | graph |
|---|--:|--:|--:|--:|
| shed by phase, for loads over the whole round (4922cfc) | 1.49, 1.46 | 1.31, 1.32 | 1.64, 1.68 | 2.02, 1.88 |
| shed by sweep, and deal one queue in laps (4022cf9, replaced in a444ab2) | 1.16 | | | 2.04 |
| level each phase, with no mixing of kinds | | | 1.82 | 1.35 |
| the same in 30 phases | | | 1.68 | |
| 8 phases, mixed, in four laps each | | | 1.65 | |
| **level each phase, mixed** (a444ab2) * | 1.13 | 1.17 | 1.54 | 1.46, 1.51, 1.41 |
| ca669bd, three runs on a slower machine, without AVX-512 | **1.49**, **1.24**; **1.25**, **1.18**; **1.23**, **1.22** | | **1.94**; **1.91**; **2.00** | **1.77**; **1.76**; **1.77** |
| the aim | 1.12 | 1.15 | 1.3 | 1.4 |

a444ab2's storm and wide-shore were run just before the final treatment of noise. **No aim is met yet**, and zipf is far off.

ca669bd's row can't be compared with the others: no older build ran beside it, and its machine's cores were three quarters busy over whole runs. Storm's first steps took 1.47, 1.44 and 1.46 floors there, against an aim of 1.25.

## The problem

Entries travel a sweep at a time, and a link that idles can't make it up. At full size Tidewater's plan had one phase, so a hot owner shed the front of its
block and kept the last sweeps. Its link idled for two thirds of the step, and then worked alone:

![storm before](plots/model-storm-before.svg)
![storm after](plots/model-storm-level.svg)

**Why the rehearsals could not see it.** The tests of Tidewater's plan counted loads over the whole round, and those were even. The one test by sweep had a wide spot, which gets several phases, in
three made-up sweeps. And the races had so few sweeps, in one pass, that there was little time to be uneven in.

Cutting by sweep is enough for one stretch of even density. A graph's hot spots lie in different sweeps, and a host that is light over the round can be flooded in one of them:

![graph before](plots/model-graph-before.svg)
![graph after](plots/model-graph-level.svg)

## Loads by quarter

What a link takes in any quarter of the sweeps, over the mean, at 64, 256 and 1,000 hosts. The tests count entries, forwarded results and copies, and
hold every host to 0.85 and 1.15. 4922cfc's column has no copies.

    cargo test -p coscatter-core --lib level:: -- --show-output

| input | most, 4922cfc | most | least | in eight draws | busiest merger | plan, kB |
|---|---|---|---|---|--:|--:|
| Tidewater | 1.14, 2.05, 2.41 | 1.02, 1.04, 1.12 | 0.99, 0.96, 0.87 | 0.87 to **1.156** | 1.07 | 13 |
| a wide spot | 1.04, 1.32, 2.35 | 1.06, 1.06, 1.12 | 0.97, 0.95, 0.93 | 0.91 to 1.12 | 1.08 | 102 |
| a power law | 1.28, 1.47, 2.32 | 1.10, 1.07, 1.10 | 0.93, 0.93, 0.89 | 0.86 to 1.13 | 1.17 | 174 |
| a spot in one sweep | 1.02, 1.07, 1.09 | 1.02, 1.04, 1.08 | 1.00, 0.99, 0.95 | 0.91 to 1.10 | 1.08 | 3 |

The tests have the first draw. Tidewater on 1,000 hosts is just over the bar in two of eight, each time on one link in one quarter. Without donors the worst of those draws was 1.58.

## The lower side

A hot cell's sum costs a merger 2 entries and a link 1.2. So an owner wholly on the shore had its share of merging when its link had 0.6 of its own. Its margin for noise
then came out of that remnant, and left 0.33. No choice among its *own* cells can cure that. So for each sweep of a hot stretch the owner first takes up to a tile from a *donor*,
a rank that sheds nothing. The usual levelling then makes it shed that much more. How much follows from two equations, one for its link and one for its cores.

The least link in any quarter, at any of the three sizes, in three draws (eight in the last row):

| option | Tidewater | wide | power law |
|---|--:|--:|--:|
| no donors | 0.34 | 0.70 | 0.75 |
| donors for the room that a first draft leaves on the link | 0.84 | 0.90 | 0.86 |
| donors for what a first draft keeps of each stretch | 0.80 | 0.90 | 0.82 |
| as many donors as fit | 0.81, and 1.26 above | 0.90 | 0.79, and mergers of 1.34 |
| **donors for each hot stretch, from its densities alone** | 0.87 | 0.91 | 0.86 |

- **A first draft did not help.** At the shore's edge, a host's room is the small difference of noisy estimates of its cold cells. The third and fourth rows also counted a host's own entries as
  load on its link, which we found only afterwards.
- **A donor is not made good in the same phase.** Its piece in return would come in another sweep, on top of the one that it takes anyway. It loses at most 4% of a share.
- **The margin for noise shrinks with what the owner keeps.** Otherwise it sheds its cold cells too, and an edge's host falls to 0.78.
- **The price** is a result for each cell that a donor gives, a fifth of its entries at most, and more ranges. Writing each merger as a step from the last paid for those at the largest plan, which was 192 kB.
  The planner is about 160 lines longer. We had hoped for a shorter one that treats all hosts alike, but one mixture for all takers can't fill both a hot owner's link and its cores.
- **It makes no step faster, as far as we know.** The links that it fills are a few of hundreds. It was not raced.

## The edges of a hot spot

With 5,000 writes a rank on 256 hosts, one hot cell is 4% of a link's share, and a summary places the spot's edge to within about three. The taker of the first cold cells beside it got those too.
So where the density jumps fourfold, the dense side is extended by two deviations of the summary's resampling.

| option | the busiest link of 24 simulated storms | what else it did |
|---|--:|---|
| edges as estimated | 1.19 | |
| widen the dense side, with the same entries | 1.12 | dilutes a narrow spot: halo and shore went from 1.14 to 1.18 |
| move entries from the thin side to it | 1.12 | Tidewater's edge hosts reach 1.24 in a quarter |
| add entries to it, and to its owner's load | 1.13 | a graph's many narrow spots go from 1.09 to 1.12 |
| the same, only for spots of eight times that | 1.19 | |
| the same, but by at most 12% of the dense side | 1.10 | halo and shore is at 1.17, over its bar |
| **by at most 6%** | 1.14 | halo and shore is at 1.149 |

We chose among those by the tests' own figures. Halo and shore is as noisy in other draws, whatever is done about edges: up to 1.17 before, and 1.19 now.

A stretch stays put if the summary may have missed that its own host writes it. On 8 hosts that left a host of weight 0.05 with up to 0.14 of a share. The doubt is now scaled by the weight, and it
keeps under 0.07. Under a power law on 8 hosts, the owners of the thinnest blocks still keep 0.2; we did not find out why.

## What it took

These are expected loads for the model's size, with drawn samples. *End* is when the last link could finish, if none takes an eighth of the sweeps before the senders reach it.

| end, over the mean link | wide | power law | graph |
|---|--:|--:|--:|
| one phase | 1.35 | 1.76 | 1.80 |
| 4 phases | 1.12 | 1.14 | 1.34 |
| 8 phases | 1.16 | 1.18 | 1.26 |
| and 64 points a rank, for 8 | 1.03 | 1.07 | 1.13 |

- **The summary's resolution was the link skew.** We blamed the limit on mergers, but lifting it changed nothing, and less smoothing made it far worse (1.5 to 1.9). A summary now has 8 points a rank *for each
  phase*, up to a thousandth of a link's bytes. It judges its own unevenness, so storm and calm pay nothing.
- **Noise in short phases.** Raising every light load by two deviations starves those that really are light (0.84 in a quarter of a power law). From four phases on, each light load is drawn towards its
  neighbours' instead, by Lee's filter (0.89). In small rounds the filter was no better than the old rule, and failed two tests of balance.
- **Small leads are left alone.** At first the planner levelled whatever it could see, and moved cells between hosts for a lead of about 3% of a share. A phase must now put a link 4% ahead, or the link be heavy over the whole round.
- **Every taker gets the same mixture of kinds.** Without that the plan has a third fewer ranges and looks as good on paper. But on zipf 17 neighbouring takers received 1.2 floors.

## What is left

- **Zipf's mean link carries 1.05 floors or more,** and finer dealing did not help. Half its writes lie in the first sweep, which overflows the pool. Our reading was that the source then streams, and sends the
  hottest cells several times. Since 8bf4e31 only that sweep streams, and the busiest link carries 1.05 to 1.08 floors.
- **Giving keepers their entries early** was not built. The last sweep's results and copies leave when it closes, however early their link was free. Only a shorter last sweep shortens that tail.
- The alarm still looks at the whole round. Input that is even in total, but not in time, gets no plan.
