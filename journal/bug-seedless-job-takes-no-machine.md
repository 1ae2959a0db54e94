# A job that had left its seeds could take in no empty disk and no new spare

**Found by** an outside test of disk replacement. The reserve seeds had been only on the lost disk. With a live host as `--seeds` the rank counted as another job's, and was told nothing. A spare with such seeds was granted a drain, and held the job until its join timed out.

**Cause.** The list of seeds is both the job's name and its address, and only the address had moved. Offers did not carry the list.

**Fix.** `--via` gives the address alone. An offer has the digest of the list, and a job refuses one with another before it counts it. The launcher says so.

**Tests.** `test_an_empty_disk_and_a_new_spare_reach_a_job_that_has_left_its_seed` and `test_a_spare_with_other_seeds_is_told_so_and_gets_no_ranks`.

**Not chosen.** The unchanged command could work if a waiting rank listened at the seeds' port on its own host. But at every slow first start it would then take a port that may be another job's seed.
