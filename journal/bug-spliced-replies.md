# A restarted rank spliced two replies, and `read` gave other cells' values

**Found by** a tester of the core. [The throttle](bug-43-news-behind-bulk.md) had caused it, and c5f75ab does not have it.

**How it showed.** A rank restarted while a neighbour read its cells from two threads. One read returned 5,842 wrong values of 6,000, with no error. With other lengths both replies were dropped as malformed, and the reader never asked that rank again.

**Cause.** Before its first roster a rank takes every peer for a distant one, and cuts its replies into fragments. Once the roster had come, the next reply to a neighbour went straight into the lane, between the first one's fragments.

**Fix.** Only two places put a frame into the bulk lane. The one that passes the throttle by now first sends all that the throttle holds for that peer.

**Cost.** One more lookup for each bulk message within a host. Not measured.

**Tests.** `a_message_that_was_cut_before_the_roster_came_is_not_spliced_with_the_next` in `channel/tests/fragments.rs`, which fails without the fix.
