# Deposit and interpolate

**Decision: a deposit is a scatter whose input makes its terms from the particles, a chunk at a time. An interpolation reads the rank's own box in place, and gathers the rest in bounded parts.**

| question | chosen | not chosen | why |
|---|---|---|---|
| Who makes a deposit's terms? | the engine's thread, 128 kB at a time | the caller's, as for a callback | no queue and no waking, and the terms are still in the cache when they are read |
| In what order? | one corner of 128 particles at a time | particle by particle | every loop is then a plain vector loop, whatever the dimensions and the order. An exact sum has no order |
| How does an interpolation get other ranks' cells? | an allreduce of the number of gathers, and then gathers of up to an eighth of the budget | one gather of the distinct cells | for dealt particles in a large grid, those are all the terms |
| | | one gather for each corner | 27 rounds for the quadratic shape, even if all particles are at home |
| | | parts that fit the budget's slack, 2 MB | 1e7 dealt particles would take 1,700 rounds (calculated) |
| And if the strays crowd? | one gather of the box round them | their terms | it has fewer cells, and the loop for the rank's own box reads it |
| A share of 0 beyond the grid | left out | bad input, as when spelled out | codes clamp their particles to the last node |
