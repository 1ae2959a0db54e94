# A gather of complex values on one rank and of located ones on another committed

**Found by** reading, and then shown with two Python ranks.

**How it showed.** One rank got the other's payload as an imaginary part. A scatter or a halo of such arrays is a *mismatch*.

**Cause.** The bindings pass both as two plain numbers a cell. A scatter's operation tells them apart, but a gather has none.

**Fix.** Such a gather names its pairs in the purpose that ranks compare (`Collective::GatherOf`), in C, Fortran and Python.
Either kind still goes with a plain gather of its parts. To mark the layout's digest, as a complex sum does, was weighed: it would have failed jobs in which a Rust rank gathers the same array.

**Cost.** A few bytes in the survey of such a gather.

**Test.** `a_gather_of_complex_and_of_located_values_is_a_mismatch` in `bindings/tests/programs/outcomes.py`, which fails without the fix.

## The fix failed an empty block of parts

**Found by** a test of that fix. A rank that gathered parts from an empty block got a *mismatch* beside one that gathered complex values.

**Cause.** An empty block took the others' pairs, though its layout had already counted both parts.

**Fix.** The numbers of components say whether it has pairs or parts. Beside parts, an empty array of pairs keeps its own type. A plain `[]` for pairs still needs the type from a rank that gathers pairs, so give it a type if any rank gathers parts.

**Test.** `pairs_go_with_their_parts_though_either_block_is_empty`, which fails without it.
