# Keeping a link busy while its host reads

**Decision.** On a slow link a pass takes three fifths of the pool, and the first takes a third of that or less. A pass that lacks pages for one
reader takes another's. A merger adds whatever its band has room for, so no source waits for another host to get its pages back.
Streaming stays, but only for inputs that passes can't serve in linear time.

Storm on 64 machines of 2 cores and 8 ranks at 500 Mbit/s, `--writes 4e7 --cells 5e8`, stored. Every step over the floor, the job's first in brackets.
All but the first row have the [level plan](level-in-time.md)'s first cure. The same build moved by 0.1 within half an hour, as the machines' neighbours came and went.

| option | passes | steps | |
|---|--:|---|---|
| 4922cfc | 4 | (1.53) 1.40 | 417 and 564 resends |
| lent pages are merged at once | 4 | (1.36) 1.24, 1.21 | no stops, but three dips |
| streaming in place of passes | 4 | (2.21) 1.96 | 1.49 floors of bytes, where passes send 0.93 |
| passes of 55% of the pool, and a first of one sweep | 6 | (1.25) 1.16, 1.16; later (1.41) 1.31, 1.26, 1.20, 1.25 | smaller dips |
| passes of 40% | 8 | (1.37) 1.31, 1.26 | each pass costs the slowest host 2% of a step |
| passes of 80%, taking any reader's pages | 5 | (1.34) 1.22 | |
| passes of 60%, taking any reader's pages | 6 | (1.39) 1.15 | no dips |
| 55%, and 140 ms in flight for 70 | 6 | (1.36) 1.17, 1.23 | hundreds of resends |
| 60%, with weights, and the source waits while the aggregator has work | 6 | (1.43) 1.27, 1.21 | no gain, dropped |
| **as it is** | 6 | (1.29) 1.19, 1.14, 1.19, 1.14, 1.15 | one job, just after the first row's; 4 resends in all |

```sh
bench/model storm       # the scale model, with a plot; on machines, `bench/links.py watch` runs beside `coscatter bench --record`
```

## The problem, and why no rehearsal saw it

At full size the second data path was slower than the first, though its totals were even. Links stood idle in turn. We had rehearsed with 4e5 or 5e6
writes a rank, which fit the pool: one pass, no pages to come back, and a hot stretch within a few ranks. Nor did we have a picture of links over time, only sums.
`bench/model` keeps Tidewater's ratios of input to budget and of shore to host, and draws the kernel's counters.

![4922cfc on 64 machines](plots/64-before.svg)

## Each pass was a barrier

Entries for a merger of the source's own host waited until their sweep was the oldest, to keep one table in the cache. The slowest host of all decides
that, and the source needed those pages for its next pass. So every link stopped for the slowest host, once a pass.
Now a merger adds later sweeps whenever it has nothing else to do. In the simulator, with one host at half speed, the others' links idle for under 2% of their
busy time, and for 50% under the old rule (`scale/pauses.rs`). A host can still lead the slowest by no more than a band and its credit: that is the memory bound.

## Then the link dipped at each pass

![Passes of four fifths of the pool](plots/64-large-passes.svg)

The cores' spikes gave it away: a pass ended in a lump, when the one before had nearly left. It had four fifths of the pool, and pages that are not full took another
tenth. Smaller passes helped less than we had calculated. The rest was [stripes](shared-pages.md): a pass stalled while any *one* reader's pages were out, and the ranks of a host
don't share its link evenly. So a pass now takes other readers' pages while an eighth of the pool is free, if a slow link is waiting for it.
The price is that a rank maps more of its neighbours' pools, which `top` shows and the bound does not count.

![As it is](plots/64-after.svg)

What is left is cores. The slowest hosts are 85 to 90% busy over a whole step: a quarter of their time goes to the machines' tunnel, and a tenth to the passes.
[Weights](weights.md) take a little off them.

## The start

The first pass reads all of the input, since it also samples. With one sweep to partition, entries leave 0.5 to 0.7 s after the call in most steps and 1.1 s in some, which is 1.9 to 4.6% of the floor; **the aim was 2%**.
With four sweeps it was 0.7 to 0.9 s. In a job's first step it is 1.2 s, and the link then runs at a fifth for 2 s more, while the pools' pages are first touched.

| option | |
|---|---|
| Sample a part of the writes first | Not built. A distinct count needs every write: a sixteenth of them shows nearly all hot cells, but a sixteenth of the cold ones. |
| A pass that only samples | Measured as the first pass of streaming: 0.49 s, against 0.50 to 0.61. The slowest host, whose end counts, would read everything once more. |
| Send the first sweep before the plan | Not built. On a power law, the first sweep is where the plan matters most. |

A long round also began with 10 ms in flight, and took 2 s to reach 70. The window now follows the time that the input will take, if that is more than the round has lasted.

## Resends and detours

Steps without a fault had thousands. Most went with the uneven plan: a full queue drops a connection's packets twice or three times in a row, it is quiet for 1.5 s, and a probe through
a third host gets there first. The rest came from ranks that woke from a stall, and read the detour's probe before the older frames.
A way is now left only on a second echo, 32 of its round trips after the first (at most 3 s). A real cut is gone round one probe later than before, which is 0.3 to 0.6 s.
The hundred that were left on 256 hosts have [their own page](stalls.md).

## Wrong guesses

- **"Streaming costs 5% more bytes."** It does at 256 hosts, where a host writes a ninth of the cells. At 64 it writes most of them more than once, and hot cells cross once for every lot.
- **"The source should give way to the aggregator."** A core-bound host's window is full because its acknowledgements are late, so the rule could not tell a busy link from a starved tunnel.
- **"The outbox must run a second ahead, to cover the gaps between passes."** That only moved work to the start, where the cores are fullest.
