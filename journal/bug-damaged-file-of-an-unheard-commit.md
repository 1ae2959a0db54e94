# A damaged file was deleted before its rank had heard of the commit

**Found by** the simulator, in a seed of `--checkpoints --fault-mix=disk-failure`.

**How it showed.** All disks failed just as a checkpoint committed. One rank set its file of that round aside, and deleted it with no good copy in its place.

**Cause.** The rank had not heard the outcome yet. So it lacked no kept block, and took the file for repaired.

**Fix.** Damaged files stay until the last round among them is decided.

**Test.** `a_damaged_file_stays_while_its_round_may_have_committed_unheard`. It costs nothing.
