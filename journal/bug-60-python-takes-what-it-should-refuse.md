# Bug 60: Python dropped the masks of rows, opened a real sum as complex, and let a `fill` overflow

**Found by** a tester of the clients. Another found the masks behind `__array__`.

**How it showed.** A masked -9999 was summed. A real sum of two components opened as complex with a layout of one. 1e300 became infinite in float32.

**Cause.** Only the outer object was asked for a mask. The log had nothing that told the two sums apart. Narrowing was not checked.

**Fix.** `_masks.py` looks into sequences and behind `__array__`, for every argument. A complex sum has the complement of its layout's digest in the log, and only such a round opens as
complex, in C and Fortran too. It still opens as its parts. A finite fill that would become infinite is bad input. `join` refuses an intercommunicator, as C does.

**Cost.** No format changes, but a complex sum in an earlier store opens only as its parts, and ranks that mix the two sums get a *mismatch*. A list is looked through once more; not measured.

**Tests.** `test_no_call_drops_a_mask`, `test_only_a_complex_sum_is_opened_as_complex` and `test_a_finite_fill_never_becomes_infinite` in `test_python_arguments.py`, and `test_python_refuses_an_intercommunicator`. All fail without the fix.

**Later.** A tester of this fix found two more. Masked rows lost their mask in a class that has only `__len__` and `__getitem__`, which NumPy goes through, though it is no `Sequence`.
`_masks.py` now asks for those two methods. And a NumPy complex `fill` of a real round lost its imaginary part, since it converts to a float. It is now bad input, as Python's own `complex` was.
`test_no_call_drops_a_mask[Rows]` and `test_a_real_round_refuses_a_complex_fill` fail without these fixes.
