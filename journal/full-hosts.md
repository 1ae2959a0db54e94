# Storms on full hosts

**The planner is not the cause, and was left alone. The one slow storm in three is a job's second large round, which stocks the pool.**
The slower storm on `2x128` did not show again on another processor, and its cause is not known.

| suspect | evidence | verdict |
|---|---|---|
| The plan overloads a rank or a link | Merger skew 1.12 in the slow step, and 1.10 and 1.11 in the others. Bytes on the busiest link: 171 MB against 162. | no |
| Resends or detours | none in any step | no |
| A weight from the warm-up | One host had 0.61, which moved 610 ranges and not 90. But 3 s had passed before there was a plan. | at most a part |
| **Stocking the pool** | The step is the first timed one. A rank grows by 65 to 70 MB in it. | **yes** |

All runs are `bench/throttled SHAPE 0 W --writes 2e6 --steps 3 --json` with 1e5 cells a rank, at 05218b91, one job each, on 32 AMD cores that others were using.

## The slow step

| `8x32` storm | warm-up | first | second | third |
|---|--:|--:|--:|--:|
| seconds | 3.6 | **7.3** | 1.5 | 1.5 |
| the mean rank's first pass, before any plan | 1.52 | **1.85** | 0.23 | 0.23 |

[A job stocks in its second round](fresh-pages.md): four times each reader's share of the input, in as many stripes as the input needs *and one more for each rank of the host* (`Stripes::prefault`).
With 32 ranks that is 42 stripes of 2 MB for an input of 20 MB. So 256 ranks touch 17 GB more at once, and a virtual machine's first touch of a page is dear.

On `2x32` the resident size went from 49 MB to 120 in that step, and then stayed at 132. The steps took 0.92, 0.51 and 0.41 s. In the second around the first, 138 of 318 samples of a profile lay under `MADV_POPULATE_WRITE`.
Calm stocks alike: on `2x128` both grew from 51 MB to about 115.

**A round now stocks at most half of its input, or 8 MB.** The stock is the same in the end, but takes several rounds. On `2x32` the resident size grew by 20, 14, 11, 10, 7, 4 and 4 MB in the steps after the warm-up, where it had grown by 72 in the first. `8x32` was not timed again.

## Two hosts of 128

| `2x128` | steps, s | first pass, s | merger skew | the most entries that a rank sent, over the median |
|---|---|---|---|--:|
| storm | 3.3, 3.0, 3.7 | 0.97, 0.81, 0.86 | 1.16, 1.35, 1.24 | 1.1 |
| calm | 3.8, 3.1, 2.4 | 0.79, 0.69, 0.57 | 1.20, 1.42, 1.42 | 3.7 |

The storm's plan is as even as calm's load, with 190 to 270 ranges from two or three owners. Its first pass, which no plan touches, takes a fifth to a half longer.
Both still took 2,700 to 3,000 page faults a rank in their last step, since each rank maps pages of 128 pools. In calm some ranks took the link for fast and the others for slow, which [the plan now settles](judging-links.md).

## 4,096 ranks on 32 hosts

Simulated by `Trial::for_counting(32, 128, ..)`, stored, on links of 500 Mbit/s. Every cell was right. It took 15 minutes and 24 GB, so it is no test.

| round | simulated ms | a host's frames, most and mean | the busiest link over the mean | the same on 8 hosts of 128 |
|---|--:|--:|--:|---|
| the join | 75 | | | 15 ms |
| halo, 1,000 writes | 18.5 | 411, 394 | 1.01 | 14 ms, 1.00 |
| calm, 1,000 | 34 | 687, 645 | 1.04 | 27 ms, 1.03 |
| storm, 10,000 | 173 | 11,297, 8,965 | 1.00 | 125 ms, 1.01 |
| calm, 10,000 | 229 | 8,548, 8,448 | 1.02 | 157 ms, 1.01 |

Links stay even, and the last two rounds take 1.15 and 1.2 times what their bytes need. But each of the 3,968 rails of a host carries one frame of 2 to 3 kB, and gets one acknowledgement.
Among up to 32 hosts every rank is a gateway, however little it has to send. Real cores would pay for those frames, which the simulator does not charge.
