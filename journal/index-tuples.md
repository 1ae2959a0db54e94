# In Python, a tuple of NumPy arrays has one array for each axis

**Decision.** The type of `cells` says how it is read, and never its shape. A tuple of NumPy arrays is read as `np.add.at` reads it.
Anything else is a table with a row for each cell. A tuple of other things is refused if it has as many rows as the grid has axes.

| option | `(i, j)` with two writes | what it breaks | |
|---|---|---|---|
| Every sequence is a table, as before | transposed, in silence | nothing | a wrong answer |
| Refuse every tuple | refused | `((0, 1), (2, 3), (4, 5))` and `(7, 9)`, which have one reading | not built |
| Every tuple has axes, as in NumPy | right | `((0, 1), (2, 3))` changes its cells in silence | not built |
| Take whichever reading fits the shape | still two readings | a tuple of lists would pass its tests, and fail on the step with two writes | not built |
| **Arrays are axes, and a square tuple of anything else is refused** | right | square tuples of tuples or lists, with an error; tuples of rows that are arrays | built |

## The problem

The package calls itself `np.add.at` across processes, and that takes `(i, j)`. Every `cells` went through `np.asanyarray`, which makes an array of shape (2, n) of it.
That was refused for any n but 2. With two writes it passed for a table, so `(np.array([0, 1]), np.array([2, 3]))` wrote to (0, 1) and (2, 3), in place of (0, 2) and (1, 3).
All seven calls that take cells shared the one conversion, and still do: `bindings/python/src/cells.rs`.

## Details

- The arrays are broadcast, as in NumPy, but have one dimension at most. Those of `np.ix_` are refused: values and a gather's output are rows, and would need a rule for their shapes too.
- Each array is checked before they are stacked. Stacking would turn a Boolean mask beside an integer array into the indices 0 and 1.
- NumPy's common type of `uint64` and `int64` is `float64`, which rounds beyond 2^53. Such an array is cast to `int64` first, and refused if it does not fit.
- A single array, `(i,)`, is lent without a copy. So a gather looks for an overlap of `out` with each array, and not with the tuple, of which NumPy would make a copy.
- A list of arrays, `[i, j]`, stays a table. NumPy does not read a list as axes either.

## Cost

The axes are copied into a table, which is the program's memory, like the copy of a strided view. The time was not measured. A table is lent as before.

One program changes its meaning with no error: `tuple(table)`, whose rows are NumPy arrays, on a step with as many rows as axes. On any other step it is refused. Nothing tells it from `(i, j)`.

## Tests

`bindings/tests/test_python_cells.py` holds each call to `np.ravel_multi_index`, for 0 to 20 cells on one to three axes. Without the change 212 of its 238 cases fail, most of them by a refusal.
