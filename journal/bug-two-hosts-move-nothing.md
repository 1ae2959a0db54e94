# On two hosts, one rank merged all of a hot block

**Found by** the outside check of the promises.

**How it showed.** `coscatter run -n 16 --hosts 2 -- coscatter bench one-block --writes 5e5` had a merger skew of 16, and `zipf` one of 10. On one host, with few writers, nothing moved either.

**Cause.** Moving across the only link can't relieve it, so two hosts always got the direct plan. But the owner's own host has idle ranks.

**Fix.** On two hosts, once a rank would merge three times its share, ranges move within its host. The skews are now 2.0 and 2.4, and 2 is the least with half of the ranks.
A stretch moves only if it has over 1.5 entries for each touched cell. At twice the share, as on one host, an ordinary storm was moved too, and two tests of `fresh_pages.rs` failed.

**One host with few writers stays as it was.** Where cells hardly repeat, the owner's work is to store them, which no plan takes from it. Here 4 of 16 ranks write at random into one block, in a bare job
from Python. The figures are processor time for a round, the median of three, on a very busy machine. `dealt` shows what moving everything would gain.

| writes of each, and cells | policy | merger skew | owner | busiest rank | all ranks |
|---|---|--:|--:|--:|--:|
| 4e6 into 8e6 | `adaptive`, which moves nothing | 16 | 256 ms | 256 ms | 441 ms |
| | `dealt` | 1.0 | 233 ms | 233 ms | 627 ms |
| 4e5 into 5e5 | `adaptive`, which moves little | 14.5 | 14 ms | 14 ms | 80 ms |
| | `dealt` | 1.0 | 9 ms | 17 ms | 89 ms |
| 4e6 into 5e5 | `direct` | 16 | 17 ms | 42 ms | 171 ms |
| | `adaptive`, which moves most | 1.1 | 6 ms | 35 ms | 172 ms |

So moving would even out the count of entries, but take at most a tenth from the busiest rank, for up to two fifths more work in all. settings.md gives the limit. The aim of "no more than its share" is still not met there, so
`known_issue_on_one_host_an_owner_merges_all_of_a_hot_block_whose_cells_hardly_repeat` is expected to fail.

**Cost.** On two hosts, a relieved block's entries are packed, and rounds with moves take more fresh pages. Weights never moved anything there, and are now reported as 1.
`one-block` with 2e6 writes took 0.58 s a step, and 0.68 s before: the medians of 12 steps, at a load of over 100 on 32 cores, so the difference may be noise.

**Tests.** `on_two_hosts_a_hot_rank_is_helped_by_its_own_host_and_the_link_takes_no_more` in `plan/tests/balance.rs`, which fails without the fix.
