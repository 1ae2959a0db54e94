/* coscatter_array_of(pointer, count): a coscatter_array whose type the compiler takes from the pointer,
 * so that it cannot be misnamed. coscatter_field_of makes a coscatter_field in the same way.
 * Included by coscatter.h; needs C11 or C++11. */
#ifndef COSCATTER_ARRAY_H
#define COSCATTER_ARRAY_H

#include "coscatter.h"

/* Values with payloads, for COSCATTER_MINLOC and COSCATTER_MAXLOC. A payload is as wide as its value.
 * In an untouched cell it is the greatest integer, and a fill must have that one too. */
typedef struct { float value; int32_t payload; } coscatter_located_f32;
typedef struct { double value; int64_t payload; } coscatter_located_f64;
typedef struct { int32_t value; int32_t payload; } coscatter_located_i32;
typedef struct { int64_t value; int64_t payload; } coscatter_located_i64;
typedef struct { uint32_t value; int32_t payload; } coscatter_located_u32;
typedef struct { uint64_t value; int64_t payload; } coscatter_located_u64;

/* Where a block holds the first component of the cell (i, j, k), which lies in the box of `view`. */
static inline size_t coscatter_position(const coscatter_view *view, int64_t i, int64_t j, int64_t k) {
    return (size_t)((i - view->start[0]) * view->strides[0] + (j - view->start[1]) * view->strides[1] +
                    (k - view->start[2]) * view->strides[2]);
}

#ifdef __cplusplus
#include <complex>
#include <iterator>
#include <type_traits>
#include <vector>

template <typename T> inline coscatter_array coscatter_array_of(const T *data, size_t count) {
    static_assert(std::is_arithmetic<T>::value && (sizeof(T) == 4 || sizeof(T) == 8),
                  "coscatter takes floats and integers of 32 or 64 bits, plain, complex or located");
    const bool wide = sizeof(T) == 8;
    const coscatter_type type = std::is_floating_point<T>::value ? (wide ? COSCATTER_F64 : COSCATTER_F32)
                                : std::is_signed<T>::value       ? (wide ? COSCATTER_I64 : COSCATTER_I32)
                                                                 : (wide ? COSCATTER_U64 : COSCATTER_U32);
    return coscatter_array{data, count, type};
}

#define COSCATTER_ARRAY_OF(T, type) \
    inline coscatter_array coscatter_array_of(const T *data, size_t count) { return coscatter_array{data, count, type}; }
COSCATTER_ARRAY_OF(std::complex<float>, COSCATTER_F32_COMPLEX)
COSCATTER_ARRAY_OF(std::complex<double>, COSCATTER_F64_COMPLEX)
COSCATTER_ARRAY_OF(coscatter_located_f32, COSCATTER_F32_LOCATED)
COSCATTER_ARRAY_OF(coscatter_located_f64, COSCATTER_F64_LOCATED)
COSCATTER_ARRAY_OF(coscatter_located_i32, COSCATTER_I32_LOCATED)
COSCATTER_ARRAY_OF(coscatter_located_i64, COSCATTER_I64_LOCATED)
COSCATTER_ARRAY_OF(coscatter_located_u32, COSCATTER_U32_LOCATED)
COSCATTER_ARRAY_OF(coscatter_located_u64, COSCATTER_U64_LOCATED)
#undef COSCATTER_ARRAY_OF

/* Whether a type is known to hold its items next to each other. A view with strides has data() and size() too. */
namespace coscatter_detail {
template <typename T, typename Allocator> std::true_type is_vector(const std::vector<T, Allocator> *);
std::false_type is_vector(const void *);
template <typename All> auto is_dense(const All *all) ->
#ifdef __cpp_lib_ranges
    std::integral_constant<bool, std::contiguous_iterator<decltype(all->begin())>>;
#else
    std::is_pointer<decltype(all->begin())>;
#endif
std::false_type is_dense(const void *);
}

/* The same for a std::vector, std::array, std::span or the like. */
template <typename Contiguous> inline coscatter_array coscatter_array_of(const Contiguous &all) {
    static_assert(decltype(coscatter_detail::is_vector(&all))::value || decltype(coscatter_detail::is_dense(&all))::value,
                  "this type may have strides; if it has none, call coscatter_array_of(all.data(), all.size())");
    return coscatter_array_of(all.data(), all.size());
}

template <typename T> inline coscatter_field coscatter_field_of(T *data, size_t count) {
    return coscatter_field{data, coscatter_array_of(data, count).type, 1, {count}, {sizeof(T)}};
}

#else

#define coscatter_field_of(data, count) \
    ((coscatter_field){(data), coscatter_array_of(data, 0).type, 1, {(count)}, {sizeof *(data)}})

#define coscatter_array_of(data, count)                                                  \
    ((coscatter_array){(data), (count),                                                  \
                       _Generic(*(data),                                                 \
                       float: COSCATTER_F32,                                             \
                       double: COSCATTER_F64,                                            \
                       float _Complex: COSCATTER_F32_COMPLEX,                            \
                       double _Complex: COSCATTER_F64_COMPLEX,                           \
                       coscatter_located_f32: COSCATTER_F32_LOCATED,                     \
                       coscatter_located_f64: COSCATTER_F64_LOCATED,                     \
                       coscatter_located_i32: COSCATTER_I32_LOCATED,                     \
                       coscatter_located_i64: COSCATTER_I64_LOCATED,                     \
                       coscatter_located_u32: COSCATTER_U32_LOCATED,                     \
                       coscatter_located_u64: COSCATTER_U64_LOCATED,                     \
                       int: COSCATTER_I32,                                               \
                       unsigned: COSCATTER_U32,                                          \
                       long: sizeof(long) == 8 ? COSCATTER_I64 : COSCATTER_I32,          \
                       unsigned long: sizeof(long) == 8 ? COSCATTER_U64 : COSCATTER_U32, \
                       long long: COSCATTER_I64,                                         \
                       unsigned long long: COSCATTER_U64)})

#endif
#endif
