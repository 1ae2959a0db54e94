# Two refusals did not hold under `torchrun`

**Found by** a test of [the fixes](bug-cases-share-a-named-store.md) to identities.

**How it showed.** A script's second unnamed case resumed the first one's named store, and ranks behind `env -i` summed alone.

**Cause.** Both guards looked for a daemon by its name. `torchrun`, DeepSpeed, `jsrun`, `aprun` and plain PMI had none.

**Fix.** Both now go by the ancestors' environments, which needs no name (`launchers/launched.rs`). Only `exec env -i` leaves no such ancestor, so for that there is a short list of the launchers' own programs.
Under a launcher that tells no size, the ranks' worlds of one also shared a store. Each is now a part of the launch.

**Tests.** `test_under_torchrun_*`, `test_a_launcher_that_only_its_variables_show_is_guarded_too` and `test_a_cleared_environment_is_refused_right_below_a_daemon`.
Only `torchrun` was at hand. The other names in that list were not checked against their launchers.
