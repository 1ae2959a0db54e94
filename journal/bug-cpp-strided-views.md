# C++ read a view with strides as contiguous

**Found by** the review that opened this round, as a suspicion. A tester of the clients reproduced it with Eigen.

**How it showed.** `coscatter_array_of(matrix.row(3))` committed other numbers.

**Cause.** It took any type with `data()` and `size()`.

**Fix.** It takes a `std::vector`, or a type whose iterator is a pointer or, from C++20 on, contiguous. Anything else does not compile.

**Cost.** Some dense types, such as Eigen's vectors, must now be given as `(data(), size())`.

**Tests.** `test_cpp_takes_no_array_that_may_have_strides` in `test_c.py`, which fails without the fix.
