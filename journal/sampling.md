# Sampling: count cells, not writes

**Problem.** Rank 0 must learn what each link will carry, without an all-to-all. A link carries what is
left after a host has merged its writes. In Tidewater's bad step the shore has 30% of the writes but
under 1% of the entries that leave an 8-rank host (calculated), so a sample of writes would mislead.

**Choice.** Distinct sampling (Gibbons): keep a cell if its hash is under a threshold, and halve the
threshold when the table fills. Order and repeats can't change the result.

- A rank keeps up to 4,096 cells, or a 16th of its writes, and a host up to 16,384, or 65,536 when each stands for 1,024.
- The ranks of a host share a salt, so their samples unite exactly. Hosts have different salts. With one
  salt, all hosts would make the same error about the shore, and it would not average out.
- A host turns its sample into two lists of quantiles of equal weight: *remote* and *home* entries (and
  later a third, [the surplus](surplus.md)). Lists
  are merged up the tree, and cut back by systematic resampling to 8 points for each rank, or fewer
  when there is little traffic ([scale.md](scale.md)).
- A summary carries the variances that sampling and resampling gave it. The planner needs them.

## The hash

One multiplication by the golden ratio is the cheapest hash, and passed with strides from 1 to 4,096. With
a stride of 832,040, a Fibonacci number, its count had a relative spread of 4.06. Two multiplications stay
under 0.026 for all strides tried, where true chance gives 0.018. To see it, change `hash` in `sample.rs`:

    cargo test -p coscatter-core --lib no_stride_fools_the_count

## How many points

The busiest link over the mean, as the mean of five rounds. Change `POINTS_PER_RANK` (and, for 16,
`MOST_POINTS`), and run `report_loads` as in [planning.md](planning.md).

| points a rank | storm, 64x4 | zipf, 64x4 | Tidewater, 256 hosts | Tidewater, 1,024 hosts |
|---|---|---|---|---|
| 4 | 1.027 | 1.065 | 1.038 | 1.137 |
| **8** | 1.016 | 1.039 | 1.016 | 1.044 |
| 16 | 1.015 | 1.036 | 1.014 | 1.028 |

A parent receives eight summaries before anything else can start, so 16 would double a wait that every
round has. It pays only when hosts have very few ranks.

## Cost

One shared Xeon core, best of 20 runs. Times moved by up to 1.8x when the machine was busy.

    cargo test --release -p coscatter-core --lib report_times -- --ignored --nocapture

| storm | sampling, ns a write | sample, bytes | unite, us | host's summary, us | merge and shrink, us | summary, bytes |
|---|---|---|---|---|---|---|
| 8x2, 1,000 writes | 3.0 | 147 | 1 | 0.6 | 13 | 522 |
| 64x4, 4e5 writes | 1.8 | 7,444 | 47 | 28 | 343 | 4,226 |
| 256x8, 4e6 of Tidewater's writes | 0.95 | 14,105 | 73 | 53 | 3,098 | 49,451 |

Only hosts that have both a parent and children pay for merging and shrinking. Up to nine hosts, none does.

## What it can't see

How many hosts write the *same* cells, which is what decides the gain of a move. Different salts hide that.
The planner estimates it from density instead. A second sample under a common salt would show it; we did
not build one, because the estimate's one known failure costs under 1% ("flood" in planning.md).
