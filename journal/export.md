# Export

**Decision.** `coscatter export` reads the stores' files directly. Saved states choose the round, labels give the boxes, and the round's digest confirms them.
Each stored piece is written at its place in a temporary file, which is renamed at the end.

| option | for | against | |
|---|---|---|---|
| start a world on the stores, and `read` | no new reader | needs every rank's store, takes the locks, and begins an epoch in them | not built |
| build each block, and copy it into a mapped file | simple | a block of memory, and a full disk is a SIGBUS | not built |
| a piece at a time, by `pwrite` | memory of one piece and 65,536 values; zeros stay holes | a system call for each row of a box | **chosen** |

## Which round

A block on a disk proves nothing: its round may have failed. Nor does a voter's log, whose last entry may be undecided. Even `Memory::heard` is too much, since a
recovery saves its epoch config there before that has begun. So a round counts up to `Memory::given`, or, in formats without that, if the epoch is seen to have begun.
The state with the latest such commit is used, and it must have the last commit of each of the others. Otherwise the stores are of different runs.

The first version fell back to an older commit of the tag, with a warning, if the newest round's outcome was unheard. The stores of the crashed releases showed that to be
a wrong answer: up to format 4 a commit was saved as heard only with the next entry, so callers had read round 15, and the export wrote round 9. Now that is
refused, unless half of the voters' logs lack the round. So a job that crashed in the middle of a round still exports the one before.

## Which layout

The first plan was to ask for the whole layout of an upgraded store. But old labels have their blocks' lengths, which are all of a linear layout. And order, periods and
the mark of a complex sum have only a few dozen combinations, which are tried against the digest. So only a grid's shape and boxes are asked for.
New stores go the same way, since only the digest says whether a sum was complex.

A block in Fortran order keeps a cell's components together, which no `.npy` of the shape (x, y, component) can. Putting that axis first would have been
contiguous, but then `numpy.load` would not equal `read`. So each component gets a plane.

The header is 10 lines of our own. Writing out of order, into holes, leaves nothing else for a library to do.
