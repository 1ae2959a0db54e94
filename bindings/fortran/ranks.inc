! Includes value_ranks.inc for each rank of indices.
#define SPECIFIC(name) JOIN(name)JOIN(VALUE_NAME)JOIN(INDEX_NAME)JOIN(_)JOIN(RANK)JOIN(VALUE_RANK)

#define RANK 0
#define CELLS cells
#include "value_ranks.inc"
#undef RANK
#undef CELLS

#define RANK 1
#define CELLS SHAPED(cells,(:))
#include "value_ranks.inc"
#undef RANK
#undef CELLS

#define RANK 2
#define CELLS SHAPED(cells,(:, :))
#include "value_ranks.inc"
#undef RANK
#undef CELLS

#define RANK 3
#define CELLS SHAPED(cells,(:, :, :))
#include "value_ranks.inc"
#undef RANK
#undef CELLS

#define RANK 4
#define CELLS SHAPED(cells,(:, :, :, :))
#include "value_ranks.inc"
#undef RANK
#undef CELLS

#define RANK 5
#define CELLS SHAPED(cells,(:, :, :, :, :))
#include "value_ranks.inc"
#undef RANK
#undef CELLS

#define RANK 6
#define CELLS SHAPED(cells,(:, :, :, :, :, :))
#include "value_ranks.inc"
#undef RANK
#undef CELLS

#define RANK 7
#define CELLS SHAPED(cells,(:, :, :, :, :, :, :))
#include "value_ranks.inc"
#undef RANK
#undef CELLS
