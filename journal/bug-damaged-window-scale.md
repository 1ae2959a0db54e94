# One damaged SYN could stop a job for good

**Found by** the chaos test, in seed 4: two hosts of three ranks, whose connections were reset while packets were damaged.

**How it showed.** Nothing committed in the 29 s after the last fault. Ranks 1 and 4, the ends of one connection, were named as unreachable, though both ran.

**Cause.** That fault overwrites byte 37 of TCP segments. In a SYN-ACK this is no payload, but the option that scales the window. The dialler's kernel then
scales nothing, while the acceptor's still divides by 1,024. So the dialler sees a window of 64 bytes, and fills it about twice a second.
A link is given up only when its bytes stand still for 5 s, which these never do.

We first suspected lazy credit and the other changes of the day, since the seed had passed before them. But the damage must meet a SYN-ACK, which is chance.

| seed 4, on a busy machine | jobs | stopped |
|---|--:|--:|
| as it is | 24 | 1 |
| with half of all SYNs hit during that fault | 6 | 2: just those in which `ss` showed `snd_wnd:64` |
| the same, with the fix | 24 | 0; each job refused such a connection |

**Fix.** A handshake ends if the other side's first message comes with a window of under 536 bytes. The link counts as broken, not as refused, and is dialled again.
A least rate for every connection would cover more causes. But it would also break slow links, and would act only after a round had failed.

**Cost.** One system call at each end of a new connection. Ranks with a receive buffer of 4 kB still connect.

**What remains.** Linux before 5.4 does not tell the window. A scale that is damaged into a slightly smaller one leaves a window of 1 kB or more, and a slow link.
On a real network, TCP's checksum must miss the damage first.

**Tests.** `a_connection_whose_window_scale_was_damaged_is_given_up_at_once_and_the_next_works`.
