# The caller's output

**Decision: `out` is written once, on the caller's thread, after the commit.** After any error it is as it was.

| option | what `out` holds after an error | a kept round |
|---|---|---|
| `out` is the block's only memory | parts of a result | changes with the caller's array |
| each tile goes to the block and to `out` as it is rounded | parts of a result | has its own values |
| **`out` is written after the commit** | what it held before | has its own values |

A kept round can be read by other ranks while its owner computes, so it needs values of its own. Two arrays are therefore written in any case.
