# Naming the host that finished last

**Decision.** The last host is the one whose last entries left or arrived longest after the median host's, a sender's delay
being weighed by how busy it was itself, with the time added that it was busier than the median host. Its cores held it if its ranks wanted a core for most of the time in which their entries
flowed, with the wait on the run queue. The measures are in `node/round/flow.rs`, and the rule in `model/straggler.rs`.

| who was last | why not, or why |
|---|---|
| the last block to be whole | Every block waits for the slowest sender. |
| the last bulk sent | Results and copies follow the slowest sender on every host. |
| the last entries sent | It named a host that only waited for credit, in both of the simulator's first trials. |
| the same against the median, times the part of its time that it was busy; or the last entries taken in | Where all wait for a slow link they end together, and a receiver that was 0.1 s late by chance was named. |
| **that, plus the time that a sender was busier than the median host** | It names the slow host in all six trials. |

| time with work for a core | why not, or why |
|---|---|
| from a quantum with work to the next | It misses turns that only read sockets, and the wait for a core after a sleep. |
| the thread's time running and on the run queue | An engine that polls would always seem busy, and a caller who drives it never. |
| the lateness of the alarm | Most sleeps end by traffic, whose time of arrival is not known. |
| **turns with work by the wall clock, and the run queue across each sleep** | Two reads of `/proc/thread-self/schedstat` for each sleep in a round. |

It had taken counters from outside to find that links stood idle, and that one host finished alone. So a recorded round also keeps
its bytes in up to 64 bins that double in width: a line of the recording grew to 1.7 kB for a round of 4 s. Ranks are lined up at the
outcome, since a small round has no plan to line them up by.

## What the runs showed

They shared their cores with other work (a load of 60 to 140 on 32 cores), so other hosts were slow at times too.

| `bench/throttled` | step | named | late by | working | link full |
|---|---|---|--:|--:|--:|
| `SLOW_LINK=3`, `8x2 50 storm --writes 5e5 --cells 2e7` | 0, 1 | host 3, link | 2.3, 2.5 s of 3.9 | 5, 4% | 89, 100% |
| | 2, with weights | **host 1**, link | 1.7 s of 3.1 | 5% | 86% |
| `CORES=1 SLOW_CORES=5`, `8x4 0 storm --writes 3e6 --cells 2e7` | 0, 1 | host 5, cores | 0.47 s of 1.7, 0.41 of 1.1 | 99, 98% | 97, 72% |
| | 2 to 5 | hosts 1, 1, 5, 6; cores | 0.23 to 0.34 s | | |

- **A busy host's link seems full.** We first blamed whichever was busy for longer. With four ranks on a core, hosts that worked for 85% of
  the time had a full window for 86 to 93%, probably since they read their acknowledgements late. So beyond three quarters the cores are blamed.
- **A sender can't tell its own link from its receiver's.** Host 1 sends its copies to host 3, and they probably filled its window. The picture
  shows host 3 receiving at half speed to the end, but the verdict names host 1. To mend it, the pacer would have to say whose bytes fill the window.
- **The delay is not the cost.** We expected a slow host always to be later than the last of equal hosts, and first tested for that. With the least
  budget the others wait for it all along: in the simulator, cores at a quarter of the speed made the flow three times as long, and were only 47 ms late
  in 400. What stood out was the busy time, 100% against 46%. So the verdict gives the median host's too, and the test asserts on that.

To keep the page of 2,048 ranks under 100 kB with four more charts, those of ranks and of links went from 128 rows to 64.
