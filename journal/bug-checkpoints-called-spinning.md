# The simulator called long jobs with checkpoints spinning

**Found by** the simulator: seed 191 of `--fault-mix spares --checkpoints`, and four seeds of `--fault-mix crash-in-recovery --checkpoints --gathers`.

**Cause.** The judge was wrong. It took no checkpoint for progress. With the limit lifted, at c0858a51, all five jobs closed and met every other check. Each had a budget of 128 KiB, and so records of 512 bytes.

| seed | checkpoints | their MB | million steps | steps for each record |
|---|--:|--:|--:|--:|
| 191 | 238 | 504 | 12.5 | 12.7 |
| 730900162 | 174 | 829 | 19.9 | 12.3 |
| 730900618 | 296 | 571 | 16.9 | 15.1 |
| 730900983 | 155 | 643 | 13.2 | 10.5 |
| 730901235 | 180 | 663 | 15.7 | 12.1 |

**Fix.** A committed checkpoint makes up for 12 past steps for each record, which is about what it takes. The limit is unchanged, and nothing is saved up. It goes by records and not by bytes, since under a legal budget the same bytes take far fewer steps.
All five seeds pass. Two of them had begun to pass before this change, when other fixes altered their timing.

**Tests.** `checkpoints_make_up_for_their_steps` fails without the fix. `a_busy_wait_is_caught_though_checkpoints_go_on_committing` plants that bug in a job of nothing but checkpoints.

**Cost.** None. The library is unchanged.
