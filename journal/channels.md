# Channels: once and in order, over links that break

## The problem

A reset, a damaged frame or a cut between two hosts must not fail a round, and nothing may count twice. A rank may
keep only O(hosts + ranks on its host) sockets, yet pieces and reads go between any two ranks. And a link that is
merely full must not look broken, or the cure becomes the fault.

The options here were weighed on paper, and then corrected by the fault tests. Only the chosen ones were built.

## Choices

**Numbers are end to end, and relays keep nothing.** A relay that acknowledged would hold frames that die with it.
So one mechanism serves both detours and ranks off each other's rails: a relay may drop a frame, and the ends make
up for it. The rival, a direct socket on demand, gives a hot owner one from every merger.

**No timer resends anything.** On a full link it would double the load just when that hurts most. A stalled sender
sends a probe, which queues behind all its frames; what the echo does not acknowledge is lost for certain. A loss
then costs 300 ms, which is fine for something that TCP makes rare.

**The same probe finds detours and deaths.** If no echo comes, it is sent through two other hosts too. A rank that
answers by no way is a suspect. A refused connection shortens the wait to 500 ms, not to nothing, because a firewall
can refuse for a living rank.

**Channels join incarnations, not ranks or epochs.** So reads go on while an epoch is founded, and a restarted rank
never sees its predecessor's frames.

**The header has its own checksum**, so a damaged length can't stall a link, and a relay can count hops without
reading the payload again.

## Which detours are tried

At first a detour named only its third host. It went along the receiver's rail, and its echo along the sender's. So all
detours of a channel shared the relays on the hosts of its ends, and each third host offered one way. A cut and one dead or
paused relay, or one stalled link to it, then hid ways that worked. We had seen that once, in
[chaos seed 3000100](bugs-found.md). `a_cut_is_gone_round_whichever_other_rank_is_down` shows it on three hosts of two ranks.

| option | verdict |
|---|---|
| Let the relay on the third host pick another of its ranks | It keeps no state, and can't if it is the one that is down. |
| Probe through every rank of every third host at once | Thousands of probes for each stalled channel, when a link is merely full. |
| Name a rank of the third host, but leave the other relays as they were | The relay on our own host is still in every way. |
| **Name a rank, the *pivot*, and keep to its rail from host to host** | Chosen. Only this was built. |

The echo now passes the same relays as its probe, and detours on different rails share none. They use no link off the rails.
The first search keeps to the receiver's rail, which needs the fewest relays. Each later one moves on by two hosts and one rail, so
a probe still tries two detours at most, and every rank has its turn in the end. The header did not grow.

The price is time: searches are 0.3 to 1.2 s apart, so one that is down costs a search or two, and about ten are made within the
default timeout. A way that only one of many ranks offers may be found after the round has been refused.

## What the tests taught us

Details are in [bugs-found.md](bugs-found.md). The pattern is that *exactly once* held from the start, while nearly
every rule about *time* was wrong at first.

| we believed | but |
|---|---|
| Detours through other hosts are enough. | All of them began with one relay on our own host. If that died, a whole rail was cut off. |
| One relay on each third host is enough. | A stalled link to it and a cut together refused 39 rounds. |
| Reads are small, so they can be control. | Forty readers of one hot block drowned its owner's signs of life. It took two cures. |
| A faster echo means a better way. | On a full link the detour passes the same queue, and switching sent everything again. |
| Silence is the other's fault. | After a partition, the side that had been cut off blamed healthy ranks. |
| Links can be made when first needed. | At 2,048 ranks all were dialled at once, and rounds were refused with no fault. |
