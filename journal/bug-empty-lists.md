# A rank that passed `[], []` failed a scatter that was not of float64

**Found by** a test of the Python interface.

**How it showed.** The round failed as a *mismatch* on all ranks. So did an empty block of a gather, an empty list of a checkpoint's items, and an empty field of a halo.

**Cause.** A round's type is that of each rank's values, and NumPy makes an empty list float64.

**Fix.** Such a rank's call is *deferred*: it waits until it knows another rank's, and takes the type from that (`node/round/deferring.rs`). It must wait, since it merges and owns values though it gives none.
It hears from a child's report, or asks its parent once all its children have asked. Everything else of the call is still compared.

A first fix took the type only from `out` or the operation, and named the likely cause. A silent retry was weighed then: a rank that used `begin`, or another language, would have fallen out of step.
To ask all neighbours in the tree was weighed now. A child may still be in the round before, and would drop the question.

A tester found three gaps in this. A complex round left out the rank's pattern, and so was planned anew each time. A rank that had copied a wrong type counted for it, so a *mismatch* named innocent ranks; it now counts for none. And a halo judged the type of an empty field against the operation before it deferred.

**Cost.** Such a rank begins up to two trips along the tree later, also where the others have float64. Other rounds send nothing more. Not measured.

**Tests.** `test_an_empty_list_takes_the_type_of_whichever_rank_has_values`, which fails without the fix. `cargo xtask sim --deferred` lets most ranks wait so, under faults.

## Gathers of pairs

An empty list at first followed only plain blocks, since a gather's round did not show whether pairs of numbers are complex or located. [Now it does](bug-gather-of-unlike-pairs.md).

**Cost.** Such a rank's output takes address space for two doubles a value, of which it touches what the type needs. Its pattern also prepares the form for pairs, as for a scatter.

**Test.** `test_an_empty_list_may_be_the_block_of_a_gather_of_complex_or_located_values`, which fails without the fix. It replaces the expected failure.
