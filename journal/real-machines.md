# The rebuilt data path on real machines

Each question is written before its machines are borrowed.

## First question: what limits a step on two cores?

On one machine the cores are pooled, and no packet costs a host anything. So it can't tell whether a full-size step on a host of two cores now waits for its cores,
its link, or the other hosts, nor whether one connection for each pair of hosts fills a link that has 80 ms of queue. 64 machines are the fewest on which ranks share their connections.
We run 0.1 and the new build in turn, and profile two hosts.
