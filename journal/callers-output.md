# The caller's output

**Decision: `out` is written once, on the caller's thread, after the commit.** After any error it is as it was.

| option | what `out` holds after an error | a kept round |
|---|---|---|
| `out` is the block's only memory | parts of a result | changes with the caller's array |
| each tile goes to the block and to `out` as it is rounded | parts of a result | has its own values |
| **`out` is written after the commit** | what it held before | has its own values |

A kept round can be read by other ranks while its owner computes, so it needs values of its own. Two arrays are therefore written in any case.
So **a dense block is still copied once**, inside the call. A sparse one is no longer made dense first.

The second option would save only the copy's reading, and was not built. In a profile of `4x2 unstructured 5e6` on a busy machine, all of `memmove` on the
caller's thread was 1.5 ms of a round's 55. In `4x2 halo 1e5` all of it was 0.5 ms of 5.6. Half of that is not worth an array that can hold a part of a result.
A round that is not stored keeps nothing, so it could take the first option, at the same price.
