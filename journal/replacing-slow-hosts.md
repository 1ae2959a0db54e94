# Replacing a slow host

**Decision.** Rank 0 charges each host with the time that its cores or its link have cost a round. Once that is more than a move would cost, it holds a round where the program can resume,
fails it as a rehearsal, and has the host [drained](drains.md) to an unused spare. Nothing new is in the log or on a disk. Of the other options, only those with figures were built.

| question | chosen | not chosen, and why |
|---|---|---|
| Who is slow? | A host whose cores or link were busy 1.75 times as long as the median host's, and which cost a tenth of the round. | The last host: all who wait for it end as late. The stolen time: some hosts run at half speed with none. [The weight](weights.md): it also falls for more writes. |
| How is more work told from slowness? | The 1.75 grows with the square of the host's writes, entries or bytes over the median's. | In proportion: ranks that share a core also wait for each other. A timed probe: a short one misses what is stolen in bursts. |
| What is a link held against? | All that the median host needs, for its cores too. | The median link. A busy host's link seems full, and in the simulator that moved one of four equal hosts after 67 rounds. |
| How does loss show? | As overdue answers, charged to both ends of the path. | As a full link alone. With real TCP that was full for 7 to 11 s of 25, but in the simulator for 1 s of 20. |
| When has it cost enough? | At 4 s and half a round, of which no round counts for more than a third. A good round pays off a quarter of its length. | A count of rounds: a move costs more than many short ones. |
| Where does the job stop? | At the end of a survey, where all ranks are in a call that the program has made before. | At the leader's next call, as in a drain. That may be the close, and other ranks may still be reading or writing output. |
| How do we know that the program outlives a restart? | The round fails as one before any rank has moved. Ranks that end are all started again, and stay. | Free restarts during the move. On paper, the successors and the others then end each other's first calls in turn, for good. |
| What keeps it from flapping? | Only an unused spare takes a slow host's ranks, at most twice, in four tries. | A memory of each host's speed: rank 0 may itself move. |

## Against the bars

| | bar | result |
|---|--:|--:|
| six hosts at 100 Mbit/s, one at a tenth: a healthy job's steps in 60 s over this one's, once 6.6 to 7.7 | 2 | 1.31 |
| steps before the move | 5 | 3 with real processes; 3 to **6** in the simulator, and **never** in its shortest steps |
| steps after it, over a healthy job's | 1.1 | 0.94 to 1.02 in the simulator |
| moves among equal hosts, with up to six times the writes on one | none in 1,000 steps | none, and no host was called slow, in 1,000 simulated steps of each of ten jobs (an ignored test, run once in a release build of 755d53a4) |
| 250 real hosts and 6 spares, three starved | 1.05 | [the third question](rotation-on-real-machines.md) there |

The first row is one run of a debug build on a busy machine. Real processes in namespaces, under `coscatter bench`, one run each with an earlier form of the rule:

| | steps before, s | steps after, s |
|---|---|---|
| `6x1` at 100 Mbit/s, one host at 10 | 7.0, 6.8, 6.1 | 0.89, 0.75, 0.80, 0.76 |
| `4x4` at 500 Mbit/s, one host's core shared with three spinners | 3.4, 3.0, 2.9 | 2.0, then 1.7 to 2.0, on a core that it shared with another host |

The simulator, with sockets of 256 KiB and turns of 200 ms. On `4x2` the slow host is rank 0's. Times are means of six steps, to 20 ms:

| | healthy, s | steps until the lease | after, s |
|---|--:|--:|--:|
| a third of its cores, `6x1`; `4x2` | 1.51; 1.67 | **6**; 3 | 1.43; 1.70 |
| a tenth of its link | 0.48; 0.38 | 3; 4 | 0.46; 0.36 |
| 30% loss | 0.48; 0.38 | 3; 3 | 0.47; 0.35 |

For a while that test allowed 20 steps and 1.4, with smaller sockets. It asserts the bars again, and each miss is an expected failure.

## Faults during a move

A sweep struck the moves of 3 to 7 hosts of 1 to 3 ranks once each: at the lease, at the first or the last successor's start, or at its promise, and up to 2,000 events later. It is not kept, and each kind of find has a staged test.

| the blow | failed before, of 50 a kind | after, of 150 |
|---|--:|--:|
| a rank or a host restarts, or the spare dies (three kinds) | 0 | 0 |
| another host is killed, or loses power, or rank 0's is cut from some and killed (three kinds, together) | 1 | 11 |
| a host is back at once on empty disks | 13 | 6 |
| a rank restarts, and a host is lost as the next epoch begins | 14 | 2, both mended since |

All of the 17 that remain are [a loss as the ranks join](bug-loss-as-a-drain-joins.md), among three or four hosts, struck after the promise. The two columns had other sockets, and so other moments.
Left out are the jobs in which no move began, and before, ten in which the emptied disk tripped the simulator's check of a leased start. The later sweep empties disks only after those starts.
The 384 seeds of the ignored `so_it_does_in_many_more_seeds`, whose blows fall at random times, all pass at 755d53a4.

## Wrong guesses

- **A slow host's entries flow for long.** In a round of a few turns it sends and takes in all in one, and was left out as unmeasured. The whole round's length now decides that.
- **A lease that is gone has failed.** One lapsed before its spare had started anything, and the host had to cost a move again. Rank 0 now asks on, unless the program or a deputy has failed.
- **Only the program calls `last_committed`.** The join did too, for its warning, so every program counted as one that resumes. Only a test with real processes could show that.
- **A slow link is full.** While a whole round fits the sockets it is so for a quarter of the time, and the move came after 11 steps. It is also full while results and copies flow, and counting that made it 3.

## What is left

- **Five steps and a move's price conflict** where steps are short, and the price wins. The charge is also a lower bound, often half of the true loss or less.
- Only scatters and gathers are measured. A program of halos alone has no slow host, and slowness in its own computing is not seen. Nor is it on two hosts' links, or on over half of the hosts.
- A new rank 0 is told of past moves, but not of debts. So other slow hosts take three more rounds after rank 0's has moved.
- The simulator charges a turn in full however little it does, and a slow host does more in each. So a third of its cores shows as 1.5 to 2.4 times the median's busy time: it lags in some rounds only, and with turns of 20 ms or two hosts in none.
- Among three hosts, a lossy one's stalls are charged to both others too, and so to the median. In 15 of the sweep's jobs, all of that kind, no move began in 200 s.
- Of the chaos test's jobs from seed 29,000,000, only the first has been run. It passed, with 42 s from the slowing of a link to its takeover.
