# A rank's subprocess in the background shut out its parent

**Found by** the check of how jobs start.

**How it showed.** After `os.system("python3 tool.py &")` the tool passed for a restart, and a bare job lost a block.

**Cause.** Only ancestors were searched for the rank, and the shell between the two had ended.

**Fix.** A launched rank binds a local socket that is named after its id, for as long as its world lives. A second process with that id is refused before it greets anybody.
By reading, a rank's other worlds also wrote to its launcher's logbook, and took their contacts from it. Only the launcher's own world now uses that. The first test of this named a variable that was gone, and so passed without the fix.

**Test.** `a_process_that_a_rank_has_left_in_the_background_does_not_take_its_place`, `a_ranks_other_worlds_tell_its_launcher_nothing`.

**Cost.** One descriptor. Among ranks that are started by hand, such a process still looks like a restart.
