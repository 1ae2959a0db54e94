# Bug 31: a sparse array took a megabyte for each hot cell

**Found by** the review that opened this round.

**How it showed.** 1,000 hot cells of 2^40 took 190 MiB more with each round. Results of 300 cells held 150 MiB each. The second round on 2^60 cells all but hung. `local_copy` after `local` made a sparse block resident, and a block of nearly 2^63 values overflowed a sum.

**Cause.** The room for accumulators counts a block as if it were dense, and tables were stocked up to that. A bucket got a table, and its result a whole tile, by the number of its entries, repeats included. The room's product saturated before it was divided, which left tiles of 64 slots, and stocking searched all tables for each that it made.

**Fix.** Where that room is over twice the budget, only half a budget is stocked. Once a merger holds that much, a bucket whose list has doubled is merged, and if few entries are left it gives its table back. So hot cells that share a sweep, or that stream, take no table each either. While a block is packed, a result is stored by its distinct cells. The room is computed in 128 bits, stocking walks the tables once a quantum, and a sparse block is copied as a sparse one.

**Cost.** A dense block of over about 1.1 budgets stocks fewer tables, so its second round may take page faults that it did not. The first sixteenth of a block goes through a run. See [the costs](costs-of-the-fixes.md).

**Tests.** In `exchange/tests/mod.rs`: `hot_cells_of_a_vast_array_take_no_table_each_in_any_round`, `a_sparse_result_holds_one_value_for_a_cell_however_often_it_was_written`, `a_block_of_2_to_the_60_values_has_tiles_as_large_as_one_of_2_to_the_50` and `a_block_of_nearly_2_to_the_63_values_takes_a_sum_of_any_floats`. In `end_to_end/sparse.rs`: `a_copy_of_a_sparse_block_takes_few_pages_also_after_local`. All failed without the fix.
