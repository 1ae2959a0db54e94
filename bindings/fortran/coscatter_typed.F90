! Fortran has no templates, so each type gets modules of its own. `use` merges their generic interfaces.

#define VALUE_TYPE real(c_float)
#define VALUE_CODE COSCATTER_F32
module coscatter_local_f32
#include "local.inc"
end module
module coscatter_f32_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_f32_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE real(c_double)
#define VALUE_CODE COSCATTER_F64
module coscatter_local_f64
#include "local.inc"
end module
module coscatter_f64_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_f64_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE integer(c_int32_t)
#define VALUE_CODE COSCATTER_I32
module coscatter_local_i32
#include "local.inc"
end module
module coscatter_i32_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_i32_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE integer(c_int64_t)
#define VALUE_CODE COSCATTER_I64
module coscatter_local_i64
#include "local.inc"
end module
module coscatter_i64_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_i64_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE complex(c_float_complex)
#define VALUE_CODE COSCATTER_F32_COMPLEX
module coscatter_local_f32_complex
#include "local.inc"
end module
module coscatter_f32_complex_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_f32_complex_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE complex(c_double_complex)
#define VALUE_CODE COSCATTER_F64_COMPLEX
module coscatter_local_f64_complex
#include "local.inc"
end module
module coscatter_f64_complex_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_f64_complex_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE type(coscatter_located_f32)
#define VALUE_CODE COSCATTER_F32_LOCATED
module coscatter_local_f32_located
#include "local.inc"
end module
module coscatter_f32_located_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_f32_located_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE type(coscatter_located_f64)
#define VALUE_CODE COSCATTER_F64_LOCATED
module coscatter_local_f64_located
#include "local.inc"
end module
module coscatter_f64_located_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_f64_located_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE type(coscatter_located_i32)
#define VALUE_CODE COSCATTER_I32_LOCATED
module coscatter_local_i32_located
#include "local.inc"
end module
module coscatter_i32_located_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_i32_located_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE

#define VALUE_TYPE type(coscatter_located_i64)
#define VALUE_CODE COSCATTER_I64_LOCATED
module coscatter_local_i64_located
#include "local.inc"
end module
module coscatter_i64_located_at32
#define INDEX_KIND c_int32_t
#include "rounds.inc"
#undef INDEX_KIND
end module
module coscatter_i64_located_at64
#define INDEX_KIND c_int64_t
#include "rounds.inc"
#undef INDEX_KIND
end module
#undef VALUE_TYPE
#undef VALUE_CODE
