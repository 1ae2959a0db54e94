# Under the umask 777, stores and keys had the mode 000

**Found by** a check of the documents' promise of 0700 and 0600 under any umask.

**How it showed.** Their owner could not open them.

**Cause.** A mode that is given when a file is made only bounds it from above.

**Fix.** What is new and lacks its owner's rights gets them back: stores, default stores, keys and recordings.

**Test.** `stores_keys_and_recordings_are_their_owners_under_a_umask_that_allows_nothing`.

**A race stayed at first.** A rank that entered a folder between another's `mkdir` and `chmod` was refused. It now finishes a folder of its user's that has no subfolder, and lacks just what its own umask takes:
`a_rank_finishes_a_folder_that_another_is_making_under_a_umask_that_allows_nothing`.
