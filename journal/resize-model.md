# The rule for resuming on another number of ranks

**Decision.** A resize needs a strict majority of the last voters' stores, fenced and written. Until its epoch is saved in all the stores that it holds, whoever adopts that epoch
needs a majority of the earlier voters too. The model (`coscatter-check/src/resize.rs`, `cargo xtask model resized`) came first, with a rule of its own, and the counts below are of that. It now calls the library's. [resizing](resizing.md) has the rest.

| rule | smallest case tried | states | result |
|---|---|--:|---|
| half of the stores suffice, as for a restart | 2 ranks to 1 | 3,410 | two jobs go on |
| a surviving witness suffices, as for a restart | 3 to 1 | 63,052 | two jobs go on |
| stores without a rank are only read | 3 to 1 | 13,642 | two jobs go on |
| a strict majority, all written | 1 rank on 2 stores, three starts | 35,237 | **two jobs go on** |
| the same, with joint majorities | 3 to 1, 2 or 3; 2 to 1, 2 or 3; 4 to 2, with two starts | 0.8, 1.3 and 14 million | nothing found |
| | 3 to 1; 2 to 1, 2 or 3, with three starts | 13 and 19 million | nothing found |

## The wrong guess

The fourth rule was the design, and passes every case of two starts. With three:

1. A resize saves its epoch in the store of its only rank, and crashes before it has written the old voters' stores.
2. A second resize finds only those. They know nothing of the first but a promise, so it goes on.
3. A plain restart finds the first one's store. That is a majority of its epoch, so it goes on too.

No order of the saves helps. From five voters to three of them, two saves make a majority of the new, and leave one of the old untouched. It is Raft's problem of changing the membership, and has Raft's answer.

## Left out

The model has no terms, vetoes, handovers, old disks or blocks, and all ranks vote. It assumes that a plain restart on empty stores is right
that the old ones are lost, as the library does today. So a start that may resize must use the strict rule even if its size is unchanged.
