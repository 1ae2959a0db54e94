# Bug: the launcher restarted a superseded rank, which then fought its replacement

**Found by** the review that opened this round.

**How it showed.** With `--restart-on failure`, a rank that had been shut out exited with an error, was started again, and as the younger process shut out its replacement.

**Cause.** The launcher saw only an exit code, and the program chooses that.

**Fix.** A rank that stops as *superseded* appends a line to a file in the supervisor's memory, before its caller hears of it (`observe/superseded.rs`). Such a rank is not restarted, and does not end the others. A rank that can't see the supervisor in `/proc` can't tell it, and is restarted as before.

**Cost.** One more variable in the ranks' environment, if `--max-restarts` is given, and `observe::Superseded` in the API.

**Tests.** `a_superseded_rank_is_not_restarted_and_the_others_go_on` in `crates/coscatter-cli/tests/resuming.rs`. It failed without the fix.
