# Open: on sshfs, a resume can take itself for a second start

**Found by** a test of the operator's tools, in 7 of 89 starts. With `-o dir_cache=no` it was none of 69.

**How it shows.** A job that is run again as soon as it has ended stops with "another start of this rank still writes to it". There is no other start. A later one works, and no loss was seen.

**Cause,** traced in part. After its takeover a rank reads its blocks' files again, and finds a block that it had not found at first. That passes for a rival's. Why the first reading missed it is not known.

**An attempt that failed.** We guessed that the kernel had cached an old length or old pages, and dropped both before each file's first reading. 11 of 198 starts still failed, against 14 of 170 without it, so the change was undone.
Two tests of the store alone did not show the bug: a file that grows behind the cache, and 388 starts in turn on four folders.

**Test.** `test_known_issue_a_job_on_sshfs_resumes_as_soon_as_it_has_ended`. It shows the bug only by chance, so it is not strict.
