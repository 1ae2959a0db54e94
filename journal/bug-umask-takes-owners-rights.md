# Under the umask 777, stores and keys had the mode 000

**Found by** a check of the documents' promise of 0700 and 0600 under any umask.

**How it showed.** Their owner could not open them.

**Cause.** A mode that is given when a file is made only bounds it from above.

**Fix.** What is new and lacks its owner's rights gets them back: stores, default stores, keys and recordings.

**Test.** `stores_keys_and_recordings_are_their_owners_under_a_umask_that_allows_nothing`.

**What stays.** Under such a umask, a rank that enters a folder between another's `mkdir` and `chmod` is refused its join. Nothing is lost, and the next start works.
