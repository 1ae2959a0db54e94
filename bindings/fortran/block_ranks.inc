! Includes gathers.inc and outputs.inc for each rank of a block.

#define BLOCK_RANK 1
#define FIELD(array) SHAPED(array,(:))
#include "gathers.inc"
#include "outputs.inc"
#undef BLOCK_RANK
#undef FIELD

#define BLOCK_RANK 2
#define FIELD(array) SHAPED(array,(:, :))
#include "gathers.inc"
#include "outputs.inc"
#undef BLOCK_RANK
#undef FIELD

#define BLOCK_RANK 3
#define FIELD(array) SHAPED(array,(:, :, :))
#include "gathers.inc"
#include "outputs.inc"
#undef BLOCK_RANK
#undef FIELD

#define BLOCK_RANK 4
#define FIELD(array) SHAPED(array,(:, :, :, :))
#include "gathers.inc"
#include "outputs.inc"
#undef BLOCK_RANK
#undef FIELD
