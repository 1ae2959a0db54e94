! Includes the file EACH for each type of value. JOIN(a)JOIN(b) makes one name of two.
#define JOIN(part) part

#define FIRST_TYPE
#define FLOAT_TYPE
#define VALUE_TYPE real(c_float)
#define VALUE_CODE COSCATTER_F32
#define VALUE_NAME _f32
#include EACH
#undef FLOAT_TYPE
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME
#undef FIRST_TYPE

#define FLOAT_TYPE
#define VALUE_TYPE real(c_double)
#define VALUE_CODE COSCATTER_F64
#define VALUE_NAME _f64
#include EACH
#undef FLOAT_TYPE
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define VALUE_TYPE integer(c_int32_t)
#define VALUE_CODE COSCATTER_I32
#define VALUE_NAME _i32
#include EACH
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define VALUE_TYPE integer(c_int64_t)
#define VALUE_CODE COSCATTER_I64
#define VALUE_NAME _i64
#include EACH
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define FLOAT_TYPE
#define VALUE_TYPE complex(c_float_complex)
#define VALUE_CODE COSCATTER_F32_COMPLEX
#define VALUE_NAME _f32_complex
#include EACH
#undef FLOAT_TYPE
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define FLOAT_TYPE
#define VALUE_TYPE complex(c_double_complex)
#define VALUE_CODE COSCATTER_F64_COMPLEX
#define VALUE_NAME _f64_complex
#include EACH
#undef FLOAT_TYPE
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define VALUE_TYPE type(coscatter_located_f32)
#define VALUE_CODE COSCATTER_F32_LOCATED
#define VALUE_NAME _f32_located
#include EACH
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define VALUE_TYPE type(coscatter_located_f64)
#define VALUE_CODE COSCATTER_F64_LOCATED
#define VALUE_NAME _f64_located
#include EACH
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define VALUE_TYPE type(coscatter_located_i32)
#define VALUE_CODE COSCATTER_I32_LOCATED
#define VALUE_NAME _i32_located
#include EACH
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME

#define VALUE_TYPE type(coscatter_located_i64)
#define VALUE_CODE COSCATTER_I64_LOCATED
#define VALUE_NAME _i64_located
#include EACH
#undef VALUE_TYPE
#undef VALUE_CODE
#undef VALUE_NAME
