! Includes ranks.inc for each kind of index.

#define INDEX_KIND c_int32_t
#define INDEX_CODE COSCATTER_I32
#define INDEX_NAME _at32
#define INDEX_BITS 32
#include "ranks.inc"
#undef INDEX_KIND
#undef INDEX_CODE
#undef INDEX_NAME
#undef INDEX_BITS

#define INDEX_KIND c_int64_t
#define INDEX_CODE COSCATTER_I64
#define INDEX_NAME _at64
#define INDEX_BITS 64
#include "ranks.inc"
#undef INDEX_KIND
#undef INDEX_CODE
#undef INDEX_NAME
#undef INDEX_BITS
