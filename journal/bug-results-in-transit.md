# Results on their way could take four blocks, where the memory bound counts three

**Found by** reading, when [the data path](data-path.md) was written.

**How it showed.** A plan may give a rank a whole block of others' cells. In a stored job it then sends those to their owner and to the partner, and its own block to its partner, while its own pieces wait for the disk.
With such a plan and a stalled link, a merger held 3.83 MB of results to send, with blocks of 1.6 MB. The bound leaves two blocks for that. This was staged among exchanges; no process was seen over its whole bound.

**Cause.** Results need no credit, and nothing held a merger back for them.

**Fix.** A merger finishes no bucket while its unsent results, and the bulk that ranks of its host have not acknowledged, are within a bucket's pieces of two blocks.
It goes on adding entries. That can't jam, since results wait only for links, and their receivers take them at once. Small blocks have a 64th of the budget, out of the slack.

**Cost.** A merger whose link is two blocks behind waits for it. Each quantum adds up one number for each rank of the host. Not measured.

**Tests.** `a_merger_of_two_blocks_whose_link_stalls_holds_results_of_two_and_not_three`, in `exchange/tests/lagging.rs`. It failed without the fix. No test stalls a rank of the same host at that moment.
