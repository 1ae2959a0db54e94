# Bug: a read crawled while the reader's relay was dead

**Found by** a developer, since `a_rank_killed_in_a_founding_fails_round_after_round_until_it_is_back` failed in about one run of five on a loaded machine.

**How it showed.** Rank 2 was dead. Its neighbour read the block of a living rank on another host, and got *unavailable* after a minute.

**Cause.** The usual way has another relay in each direction. The reply came by a sound one, and its acknowledgements went back by the dead one. But the reader's nudges, which had found another way, carried them twice a second.
So the sender never stalled for long enough to look for another way, took the delay for a queue, and narrowed its window to a few hundred bytes.

**Fix.** A rank that has left the usual way to a peer acknowledges frames that came by it on its own way too (`Channels::acknowledge`).

**Cost.** A second frame for each such acknowledgement. No format changed, nor the wire.

**Test.** `a_reply_does_not_crawl_behind_the_nudges_of_a_reader_whose_relay_is_gone` in `channel/tests/stalls.rs` failed without the fix.

The test that showed it was also wrong, more rarely. A founding that the victim had promised can finish just after the victim was named, and fails a round as *restarted*. The test now allows one such round, and then demands that the victim is named again.
