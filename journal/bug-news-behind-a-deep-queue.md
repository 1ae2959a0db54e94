# Ranks behind a slowed link hear late, but they do hear

**Found by** the outside check: one of seven links, with a queue of 2 MB, slows from 1000 to 1 Mbit/s among large rounds, and another rank is killed a second later. In 5 of 9 jobs the rank behind it had heard nothing after minutes.

**The hang seems to be the test's.** It was staged again at c0858a51, with real TCP, and the queues were sampled every 3 s.

| the shaper's burst | jobs | the rank behind the link heard |
|---|--:|---|
| stays at 80 kB | 9 | in all, after 0.9 to 28.5 s |
| falls to 16 kB with the rate | 2 | in one after 13 s, and in the other not within 60 s |

In that last job the outgoing queue only grew, by 1.5 kB a second on a link of 125. `tbf` never sends a queued packet that is larger than its new burst, nor anything behind it, so that link was cut.
The earlier guess was that resent frames keep the queue full. But the incoming queue drained in each job that we looked at, and nothing is sent again before an echo has come.

**Still open: the news is late.** It waits behind up to 16 s of queue, and behind TCP's own repeats. Queued bytes can't be recalled, and [shorter queues were tried](bug-43-news-behind-bulk.md#attempts-at-the-rest-which-failed).

**Test.** `known_issue_a_death_is_heard_late_behind_a_link_that_slows_from_1000_to_1_mbit` takes 8 s. It fails for good if the news takes over a minute.
