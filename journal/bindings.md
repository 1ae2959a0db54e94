# The bindings

**Problem.** Four languages must offer the whole contract, hold no logic, and never misread an argument.
One thing makes that harder than usual: a round is collective, so a binding that rejects an argument by itself
leaves every other rank waiting. Each binding therefore turns its own complaints into `World::refuse`, and the
round fails everywhere with that rank's words. This is why Python's `scatter` takes untyped arguments: pyo3
would have raised before we saw them.

Every result here comes from `cargo xtask bindings`, unless a command is given.

## C

- **One `coscatter_scatter`, not 24.** An array is a pointer, a count and a type. `coscatter_array_of` takes the
  type from the pointer, by `_Generic` or a template, so it cannot be misnamed as an `MPI_Datatype` can.
- **Codes are integers**, because C can put any number in an enum, which is undefined behaviour in Rust.
- **An open round has no `free`.** It borrows the caller's arrays, so the only safe end is a wait.
- **Statistics go by name**, through their serialised form. A struct would change the ABI with each new figure.
  Times are seconds in that form itself, so no binding converts them.

## Fortran

The module joins from an `mpi_f08` communicator, yet is compiled without MPI. The usual way is a source file that
each user compiles with their own `mpifort`, which is one more step to get wrong. Instead, the module declares
its own `bind(C)` type `MPI_Comm`, which the standard makes the same type as MPI's, and gets a datatype from
`MPI_Type_create_f90_integer`, since `MPI_BYTE` differs between MPIs. One archive passes under Open MPI 4.1 and
MPICH 4.0, and a program without MPI links it too.

**A wrong guess:** that a `contiguous` dummy copies only arrays with gaps. gfortran 12 also copied contiguous arrays
that came through an assumed-shape argument, which is how a real code passes them. Every answer was right, so
only a test of addresses found it (`bindings/tests/programs/no_copy.f90`: 2 of 3 cases before, 3 after). The
module now asks `is_contiguous` itself.

**A wrong answer, found by reading.** With components, the library takes a flat array and checks only its length. Fortran codes
often keep `velocity(n, 3)`, which has the right length and the wrong order, and was summed without complaint. Python already
checked the shape. Now Fortran does too (f755c5d), though a square table can't be told apart.

## Python

Ctrl-C needs the main thread back every 50 ms. A round can be waited for in slices. A join, read or close cannot,
so each runs on a short-lived thread. In a bare world of one with 9 cells, on a busy machine:

| call | waits | µs |
|---|---|---|
| `scatter` | in slices | 85 |
| `read` | on a thread | 127 |
| `local` | not at all | 0.25 |

```
python -m timeit -s 'import coscatter as c, numpy as n; w = c.join(durability="bare"); g = c.Layout.blocks(9, 1)
i = n.arange(9); r = w.scatter(g, "sum", i, i)' 'r.read(i)'
```

So a read costs more than a whole round: read many cells in one call. Sliced waits for reads would need a
`begin` for them in the library, which nothing else wants yet.

A strided array is copied, not refused, as NumPy's users expect. A dtype is never converted: a silent cast
would change the sum. The one exception is an empty list of cells, which NumPy calls floats.
