# `--resize` in the command of two hosts refused a new disk

**Found by** reading the rules of resizing, and then on real processes.

**How it showed.** The option had stayed in the command. The second host came back on an empty disk, and the start stopped as *no majority*. Without the option it went on.

**Cause.** The strict majority of a resize was asked of every start that had the option.

**Fix.** It is asked where the size changes. Any other start goes on with the usual quorums.

**Test.** `test_the_option_may_stay_in_the_command_of_two_hosts_when_a_disk_is_replaced`.
