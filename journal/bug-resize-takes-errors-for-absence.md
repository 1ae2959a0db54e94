# A resize took stores that it could not read for missing

**Found by** the outside check of the operator's tools. Both stopped as *blocks missing*, with every block on the disk.

| how it showed | cause | fix | test |
|---|---|---|---|
| 128 ranks shrank to one, under `ulimit -n 256`. | Each annexed store stays open, and any error counted as no store. | The rank first tries whether it may open four descriptors a store. It raises its soft limit, or stops and says what to set. | `a_rank_that_may_not_open_all_stores_that_it_must_take_over_says_which_limit_it_needs` |
| A host was lost, and so was the `state` of a store with one of its copies. | Stores without a state were neither listed nor annexed. | They are, under a name made from their folder. Their blocks' labels say what they know, as in a rank's own store. | `a_resize_takes_the_blocks_of_a_store_that_has_lost_its_state` |

Any other error still makes a start do without that store, with a warning that names it. That can cost the start, but no result: [no missing store counts as lost](two-halves.md).
