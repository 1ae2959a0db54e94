# A plan that is level in time

## The decision

An owner keeps the same part of every sweep. Where much moves, the round is cut into up to eight *phases*. Each is its own balancing problem, solved on top of the
loads that the earlier ones left, as in error diffusion. An uneven round also gets a finer summary.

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

![storm before](../docs/plots/model-storm-before.svg)
![storm after](../docs/plots/model-storm-level.svg)

**Why the rehearsals could not see it.** The tests of Tidewater's plan counted loads over the whole round, and those were even. The one test by sweep had a wide spot, which gets several phases, in
three made-up sweeps. And the races had so few sweeps, in one pass, that there was little time to be uneven in.

Cutting by sweep is enough for one stretch of even density. A graph's hot spots lie in different sweeps, and a host that is light over the round can be flooded in one of them:

![graph before](../docs/plots/model-graph-before.svg)
![graph after](../docs/plots/model-graph-level.svg)

## Loads by quarter

The most that a link takes in any quarter of the sweeps, over the mean, at 64, 256 and 1,000 hosts:

    cargo test -p coscatter-core --lib level:: -- --show-output

| input | 4922cfc | now | least now | least of hosts that shed | plan, kB |
|---|---|---|--:|--:|--:|
| Tidewater | 1.14, 2.05, 2.41 | 1.01, 1.03, 1.12 | 0.96 | 0.33 | 12 |
| a wide spot | 1.04, 1.32, 2.35 | 1.05, 1.08, 1.11 | 0.94 | 0.69 | 96 |
| a power law | 1.28, 1.47, 2.32 | 1.10, 1.08, 1.11 | 0.89 | 0.74 | 190, from 154 |
| a spot in one sweep | 1.02, 1.07, 1.09 | 1.02, 1.06, 1.09 | 0.98 | 0.94 | 3 |

**A hot owner takes less than 85%, and the tests allow that.** A hot cell's sum costs a merger 2 entries and a link 1.2. So an owner wholly on the shore has its share of merging when its link has
0.6 of its own. To fill the link would break the bound of 1.15 on mergers. An owner with several stretches still keeps the thinnest, wherever in the phase that lies: hence the 0.33.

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
