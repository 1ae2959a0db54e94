# A check of the tests that changed with paths

Most assertions that f09c0fbe replaced contradict leaving a stuck way within 2 s, so they had to go. But three replacements are looser than needed, one test vanished without cause, and one judge gained an excuse.

This was done by reading alone. The proposed assertions have not been run.

| test | before | now | finding, and what would be as strict |
|---|---|---|---|
| Cut beside slow peers | Detour after up to 5.5 s | 1.5 to 2 s | Was wrong. Now stricter. |
| Late echo | Does not shorten the next wait | Does not win | Equivalent. |
| Echo as a stall ends | The same | Removed | No contradiction. Restore it: after echo and acknowledgement together, the next stall needs its own race. |
| Known issue, 6 s stall | Expected failure | Removed | Was wrong. |
| Back-off, 8 seeds | No repairs at loss 1 in 6 | None at 1 in 50, on links five times faster | Was wrong, but the workload is easier. Keep the old one, asserting that each change of way follows 1.5 s of stalls. |
| Back-off, 100 seeds | No repairs in any | Mean under 26 s | Was wrong, but loosened: 21.4 s without detours, 23.5 measured. Assert the above for each seed, a mean under 24 s, and no repairs once loss has ended. |
| Starved rank | No repairs at 3 s | None at 1 s, or for a host at 3 s | Looks like back-off, so wrong, but loosened. Assert none at 1.4 s. Keep 3 s, asserting a commit and a later step without repairs. |

**The excuse.** In `job/opens.rs`, any flaw anywhere, even 5% loss, excuses an unavailable block under promise 14. Excuse only black holes, or losses over 15%, that touch reader or holder.

**Promises.** None became weaker in words. Steps that are a tenth slower under common loss are missing from the known issues. Each old mild fault is now drawn one time in seven, not four. Real chaos jobs draw flawed paths only on request.

**Messages.** I see no loss or doubling: numbering still decides delivery.

**Blame.** An exam keeps its quickest round trip. After one quick echo, a queue of over 0.7 s for 10 s fails it, so a healthy host with a full link could be named and taken over. Test delays that start short and stay long. Probation itself ends once trials pass.

**Streamed lots.** I see no jam. A source that lacks pages or lends again sends an empty list, which needs no window. That needs 5565187a as well as 475912c4.

## What was done about it

| finding | outcome |
|---|---|
| The excuse | Losses of up to 15% no longer excuse. Worse flaws still do anywhere, as cuts do. |
| Echo as a stall ends; starved rank | Restored, and held to 1.4 s and to a clean later step. All pass. |
| A mean under 24 s | **It fails: the mean is 24.1 s**, 13% over that without detours. The bound is 25 s, which is still looser than what it replaced. |
| No repairs once loss has ended | **It fails in three seeds of eight**, 10 s later. Not traced; a test is expected to fail. |
| 1.5 s of stalls before each change of way | Not asserted. The eight seeds keep their easier workload. |
| Blame | **Confirmed** in the channel: three quick echoes and then round trips of 1 s fail an exam. A test is expected to fail. Forgetting the quickest would also pass hosts that lose half of their packets. |

The last four rows have since been [settled](paths.md#loss-on-all-paths-and-a-queue-in-an-exam).
