# A moved store and its original both counted as one voter

**Found by** an outside test of the operator's tools.

**How it showed.** One of three voters' stores was moved by `cp -a`, and the next start was cut short. Then two starts with no machine in common both committed, with no declaration.
After a complete move, a resize that included the old machine stopped as *no majority*.

**Cause.** A copy kept its original's id for good. So the new epoch's quorum looked like the old one, which was dropped from the joint quorum. And the copy looked like a store that some rank already had.

**Fix.** A copy votes under a name of its own from the first epoch that it stores (`Alias`). A start annexes such a store if it is ahead of a rank's with the same id.
A new id at the opening was weighed. But then a start on copies would stop as *log lost*, and not name `store restore`. And on sshfs every other rank's store would look like a stray.

**Tests.** `a_copy_and_its_original_never_both_count_as_one_voter`, `a_resize_finds_a_moved_store_though_a_rank_is_on_its_original` and `cargo xtask model "with a copy"`.

**Cost.** Up to 10 bytes of the saved state. If the first start on a copy is cut short, the next needs a quorum without that copy. A store that an earlier release has moved keeps its original's name.
