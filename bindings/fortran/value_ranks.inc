! Includes rounds.inc for each rank of values.

#define VALUE_RANK 0
#define VALUES values
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 1
#define VALUES SHAPED(values,(:))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 2
#define VALUES SHAPED(values,(:, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 3
#define VALUES SHAPED(values,(:, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 4
#define VALUES SHAPED(values,(:, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 5
#define VALUES SHAPED(values,(:, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 6
#define VALUES SHAPED(values,(:, :, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 7
#define VALUES SHAPED(values,(:, :, :, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES

#define VALUE_RANK 8
#define VALUES SHAPED(values,(:, :, :, :, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef VALUES
