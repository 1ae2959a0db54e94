# An export gave a file's group the rights of its access list

**Found by** a test of the operator's tools.

**How it showed.** One colleague could read a private file. After an export over it, the whole group could, and the colleague could not.

**Cause.** Beside such a list, the mode's group bits are only its mask. [The earlier fix](bug-export-widens-permissions.md) copied them without the list.

**Fix.** The new file takes the old one's list, or loses the one that its folder gave it.

**The fix broke** exports in a user namespace, which refuses a list with unmapped ids. Its recheck found that. Now the two lists are compared afterwards, and if they differ, the group and the list get no rights.

**That in turn** let in a user whom the list had denied what others could do. So others now lose their rights too:
`test_a_user_whom_an_access_list_denies_gains_nothing_if_the_list_cannot_be_kept`.

**Test.** `test_a_file_that_is_replaced_keeps_its_access_list_and_gains_none`, which fails without the fix.
