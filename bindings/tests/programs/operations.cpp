// The header names the types of complex and located values in C++ too.
#include <coscatter.h>
#include <vector>

template <typename T> bool is_named(coscatter_type type) {
    std::vector<T> items(3);
    const coscatter_array whole = coscatter_array_of(items), part = coscatter_array_of(items.data(), 2);
    return whole.type == type && whole.count == 3 && whole.data == items.data() && part.type == type;
}

int main() {
    return !(is_named<std::complex<float>>(COSCATTER_F32_COMPLEX) &&
             is_named<std::complex<double>>(COSCATTER_F64_COMPLEX) &&
             is_named<coscatter_located_f64>(COSCATTER_F64_LOCATED) &&
             is_named<coscatter_located_u32>(COSCATTER_U32_LOCATED) && is_named<double>(COSCATTER_F64));
}
