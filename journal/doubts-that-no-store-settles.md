# Doubts that no store can settle

Each of these looks, to every rank, just like a run in which the opposite is right. They were weighed again beside [the rule for missing stores](two-halves.md), and stay open.

| what happens | the run that looks the same | expected failure |
|---|---|---|
| Most voters start on unrestored snapshots, and their hung originals commit a round that the job fails. Or the job takes over what a program committed on a snapshot. | A restart on the same volumes after a power loss. A quorum does not help, since a snapshot doubles each vote. A declaration for every start on other machines would still miss a cloned machine, and a volume that is rolled back in place. | in `scenarios/recovery/copies.rs` |
| One of two hosts returns on old disks with an overruled commit, and the job stops as *disputed*. | The other host is on a snapshot that was started alone, and a caller was given that commit. | `known_issue_old_disks_with_an_overruled_commit_do_not_catch_up_in_a_job_of_two_hosts` |
| The same with disks from over 64 epochs ago, and a commit that the job has. The check of recorded histories found it. | That snapshot was started 65 times: `a_backup_that_was_tested_more_often_than_an_epoch_has_ancestors_drops_no_commit`. Only a record of all ancestors tells them apart, and the state has a fixed size. | `known_issue_a_disk_that_has_missed_over_64_epochs_does_not_catch_up_in_a_job_of_two_hosts` |
| A leftover process whose peers are silent turns the next launch away, or has it stop as *forked*. | Its peers are only paused, and the launch is a mistake. | in `leftovers.rs` and `newcomers.rs` |
| The newer process of a rank stops for a dead one, of which all news was late. | The dead one was the newer. | `known_issue_a_newer_process_stops_for_a_dead_one_of_which_all_news_was_late` |

Only the first can give a wrong outcome. In the others nothing is changed, and the job goes on once that host has empty stores, the leftover is killed, or the rank is started again.

[Snapshots](bug-snapshots-beside-hung-originals.md) have a page of their own.

## Why no state of a fixed size can place every old disk

Any earlier epoch may come back on an old disk, and a start on a snapshot may have ended that epoch at another round. Telling the two apart takes at least one bit for each epoch that the job has had.
More ancestors only move the limit. A file of all ancestors would end it, but would grow with every restart, and every new store would have to fetch it. That was not built.

## Old formats

[A hung process of format 4 or older](bug-unfenced-writers.md#what-stays) cannot be fenced wholly either.
