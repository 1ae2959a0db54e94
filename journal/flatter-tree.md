# A flatter tree

**Decision.** Over the hosts, the tree has two levels, or the fewest that 16 children allow, and the least arity from 8 up that gives those.

| tree over the hosts | levels at 16, 80, 256 and 1,000 hosts | the busiest link over the mean at 1,000 hosts of two ranks: storms of 10,000 and 40,000 writes |
|---|---|---|
| arity 8, as it was | 2, 3, 3, 4 | under 1.15 |
| two levels, with the root of the hosts as arity (*Hang all hosts in a tree of two levels*) | 1, 2, 2, 2 | 1.75, 1.37 |
| the same with coded counts (*Send the tally's counts as Rice-coded differences*) | 1, 2, 2, 2 | 1.26, 1.19 |
| **at most 16 children** | 2, 2, 2, 3 | under 1.15 |

All are the simulator's counts. The limit of 1.15 is that of `tests/counts.rs`.

## The problem

A round that starts early crosses each level four times: counts up, totals down, votes up and the outcome down. The log adds two hops. So 80 hosts took 14 hops, and 1,000 took 18. They now take 10 and 14.

## Why not two levels everywhere

A parent's messages were no trouble: at 1,000 hosts it sent 78 frames in an empty round. Its bytes were. Each child's counts name every rank that it writes to, so 32 children brought the root about 400 kB, beside a mean of 516 kB.
Neighbouring ranks have like counts, and their differences take under a byte each where varints took two or three. That alone took 257 kB off the busiest link at 10,000 writes, and at 256 hosts took it from 1.11 means to 1.08.
What is left is probably the summaries, whose sum grows as the root of the arity; I did not break it down.

By calculation the excess is 4 ms of a link of 250 Mbit/s, and the third level costs four hops. Which is dearer depends on real hosts' hops. The aim is that no link take more than its share, so the limit stayed and the tree gave way.

## One level for up to 17 hosts

That was built, and taken back. The fault tests of 10 to 17 hosts then had no host in the middle of the tree, and so passed without staging what they are for. Its gain was not measured.

## The coded counts came out again

With 16 children the limits hold without them. They also shifted the timing of small simulated jobs, and then three tests of the throttle failed: `the_links_of_the_others_do_not_stop_for_a_host_at_half_speed`,
`the_first_step_among_distant_hosts_is_not_much_slower_whatever_the_seed` and `a_host_with_a_slow_link_is_named_as_the_last_and_its_link_as_the_cause`. On an earlier base, a lossy step took over a minute.
A few bytes fewer in a message can't have made the system worse, so those tests pass by chance today. I did not find their causes. All passed under the first form of a throttle with one rule.

## A wrong turn

I lowered the plan's charge for a parent's counts to their new size. The busiest *rank* under `graph` on 64 hosts then took 1.251 shares, against a limit of 1.25, and 1.21 to 1.27 in six draws.
Less slack for ranks only moved the excess to the links:

| slack | `graph`, six draws: links | ranks | `zipf`: links |
|--:|---|---|---|
| 0.04, as it is | 1.08-1.14 | 1.21-1.27 | 1.04-1.06 |
| 0.02 | 1.09-1.15 | 1.18-1.27 | 1.05-1.06 |
| 0 | 1.10-1.16 | 1.16-1.24 | 1.06-1.07 |

So the charge and the slack stay. That test has next to no margin under `graph`, and other draws than its own would probably fail it.

## Not built: counts that ride on the votes

They would take the totals off the path: 7 hops for 10 at 80 hosts, and about 170 µs of 970 on 8 hosts of one machine. A rank must then finish its block before it knows that nobody else writes to it.

| way | the obstacle |
|---|---|
| finish on a guess, and begin again if it was wrong | A stored block would be sealed twice under one name. A disk that is rolled back to the first holds a wrong block of a committed round. The attempt must go into the block's name and the log. |
| vote on what has come, and finish after the commit | A lack of memory would come after the commit. A stored round gains nothing, since its yes follows the block's sync. |
| counts along the rows and columns of a square of hosts | 8 hops, for twice the root of the hosts in messages from every host. |
