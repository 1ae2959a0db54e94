! Includes gathers.inc for each rank of a block.

#define BLOCK_RANK 1
#define BLOCK SHAPED(block,(:))
#include "gathers.inc"
#undef BLOCK_RANK
#undef BLOCK

#define BLOCK_RANK 2
#define BLOCK SHAPED(block,(:, :))
#include "gathers.inc"
#undef BLOCK_RANK
#undef BLOCK

#define BLOCK_RANK 3
#define BLOCK SHAPED(block,(:, :, :))
#include "gathers.inc"
#undef BLOCK_RANK
#undef BLOCK

#define BLOCK_RANK 4
#define BLOCK SHAPED(block,(:, :, :, :))
#include "gathers.inc"
#undef BLOCK_RANK
#undef BLOCK
