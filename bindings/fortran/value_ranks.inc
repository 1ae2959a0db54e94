! Includes rounds.inc for each rank of values.
#define VALUES LIKE_VALUES(values)

#define VALUE_RANK 0
#define LIKE_VALUES(name) name
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 1
#define LIKE_VALUES(name) SHAPED(name,(:))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 2
#define LIKE_VALUES(name) SHAPED(name,(:, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 3
#define LIKE_VALUES(name) SHAPED(name,(:, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 4
#define LIKE_VALUES(name) SHAPED(name,(:, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 5
#define LIKE_VALUES(name) SHAPED(name,(:, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 6
#define LIKE_VALUES(name) SHAPED(name,(:, :, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 7
#define LIKE_VALUES(name) SHAPED(name,(:, :, :, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES

#define VALUE_RANK 8
#define LIKE_VALUES(name) SHAPED(name,(:, :, :, :, :, :, :, :))
#include "rounds.inc"
#undef VALUE_RANK
#undef LIKE_VALUES
