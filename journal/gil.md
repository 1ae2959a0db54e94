# The Python module says that it needs the GIL

**Decision.** The module declares `gil_used`, so a free-threaded Python turns the GIL on as it imports it. If the GIL is off even then, the import fails.

| option | | |
|---|---|---|
| PyO3's default, as before | The module claims to need no GIL. | unsound |
| Make it sound without the GIL | NumPy changes an array's flags under no lock that we could take. | not built |
| Declare `gil_used` alone | `PYTHON_GIL=0` overrules the declaration, and is what Python's own warning suggests. | not enough |
| **Declare it, and refuse the import if the GIL is still off** | | built |

## The problem

It was found by reading. `read_only.rs` changes an array's flags through a raw pointer, and `arrays.rs` checks an array's type and order and then takes its address. Only the GIL keeps other threads from those flags.
`results.rs` also counts on the GIL to keep its lock from being held at a fork. Under Python 3.14.7t, `sys._is_gil_enabled()` was false after the import. No race was provoked.

## Cost

A program under a free-threaded Python gets the GIL back, and Python's warning about that. Calls release it while they wait, as before. Other Pythons see no change.

## Tests

Both tests of `bindings/tests/test_python_gil.py` failed under 3.14.7t, and pass there now. Under a Python with a GIL, the module is built for the stable ABI of 3.10, which has no slot for the declaration.
So there only the refusal is tested, with a stand-in for `sys._is_gil_enabled`. If the declaration were lost, that refusal would stop every import under a free-threaded Python.
