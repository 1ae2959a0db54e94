# Open: a forked child keeps the room of an accumulation's scratch file

**Found by** reading. It was not run, and has no test.

**Cause.** The file has no name, so its room is freed with its last descriptor. A child that is forked during the round, and does not `exec`, has one.
We see no way to a wrong sum: the child never uses it, each round has a new file, and each record has a checksum.

**Fix.** None was tried. Cutting the file to nothing at the round's end should do.
