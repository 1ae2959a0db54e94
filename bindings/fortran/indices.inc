! Includes ranks.inc for each kind of index, and of position.

#define INDEX_KIND c_int32_t
#define INDEX_CODE COSCATTER_I32
#define INDEX_NAME _at32
#define INDEX_BITS 32
#define POSITION_KIND c_float
#define POSITION_CODE COSCATTER_F32
#include "ranks.inc"
#undef POSITION_KIND
#undef POSITION_CODE
#undef INDEX_KIND
#undef INDEX_CODE
#undef INDEX_NAME
#undef INDEX_BITS

#define INDEX_KIND c_int64_t
#define INDEX_CODE COSCATTER_I64
#define INDEX_NAME _at64
#define INDEX_BITS 64
#define POSITION_KIND c_double
#define POSITION_CODE COSCATTER_F64
#include "ranks.inc"
#undef POSITION_KIND
#undef POSITION_CODE
#undef INDEX_KIND
#undef INDEX_CODE
#undef INDEX_NAME
#undef INDEX_BITS
