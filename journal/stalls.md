# Telling a stall from a cut

This rule has since been [replaced](paths.md).

**Decision.** A quiet channel keeps its usual way for 32 times the longest delay that its rank has lately measured to *any* peer, and at most 3 s
or half the timeout. That counts from the first echo by another way. Before, it was 32 round trips of that one echo. See `channel/patience.rs`.

| option | verdict |
|---|---|
| Trust a connection whose bytes the other kernel acknowledges (`TCP_INFO`) | On paper. In back-off nothing is acknowledged, just as in a cut. A paused relay's kernel does acknowledge, and that way must still be left. |
| Trust a connection on which anything arrives | On paper. A cut may be one way, and the stall may be beyond a relay. |
| Keep every way until its connection is given up, after 5 s | On paper. An idle job would pay too, and so would one with a timeout of 2 s. |
| Take the detour, but resend only what is lost | Nobody can know: the frames are in a connection that may yet deliver them. |
| Scale by this peer's own round trips, as TCP does | On paper. On 256 hosts a channel has few samples, and its first loss comes unannounced. |
| **Scale by the longest recent delay of all the rank's peers** | Chosen. Long stalls are the tail of a distribution whose body the rank sees all the time. |

## The problem

A step without faults on 256 hosts had 6 to 124 resends, and about as many detours. A *resend* is a frame that is sent again, because an echo showed it lost or because
its channel changed its way. A *detour* is a frame that is sent through a third host. A change of way counts each unacknowledged frame once as both,
so the near equality of the two said that nothing was being lost: channels were leaving ways that still worked.

| chain | |
|---|---|
| A packet is lost four times in a row, and TCP pauses for 2.4 to 3 s. | **A cause.** The third host's path is idle, so its echo is quick and the grace was short. The way was left after 1.8 s, or 2.25 s on 256 hosts. |
| A relay gets no core for 3 s. | **A cause**, by the same rule. A direct link replaces it, so this gives resends with few detours. |
| The peer itself is starved, and reads the detour's probe first. | [Cured before](full-links.md#resends-and-detours): it takes a second echo. |
| Our own queue holds a frame, and the probe passes it. | Impossible. The probe queues behind both lanes. |
| An echo through a third host shows data in flight as lost. | Impossible. Only an echo by the present way is compared with what was sent. |
| The acknowledgements are what stalls. | Harmless. The detour's echo carries them, and the way no longer counts as quiet. |

## The rule

A sample is the time for which a way was quiet before an acknowledgement came by it, less the 50 ms for which one may be held back. Waits that a broken link or
a detour ended are left out, as in Karn's rule. The maximum is kept for one to two timeouts, so it covers the tail of a round, when only the stalled connection is left.

Only the usual way gets this grace. On a detour there is a fault already, and a second one must be heard as soon as before.
Detours are *sought* as early as ever, and their echoes count as signs of life. So the times at which a peer is suspected have not moved.

## What we measured

In the simulator (`scale/stalls.rs`): 8 unequal hosts, one of them slow, 20 seeds a row. A loss stalls its connection for 0.2 to 3 s.

| | steps with resends, before | after | mean time, before | after |
|---|--:|--:|--:|--:|
| 1 packet in 6 lost, 100 kB/s | 8 | 0 | 10.01 s | 10.11 s |
| 1 in 6, 1 MB/s | 4 | 0 | 3.87 | 3.88 |
| 1 in 12, 1 MB/s | 2 | 0 | 1.79 | 1.98 |
| a rank paused for 3 s, 500 kB/s | 7 | 0 | 3.87 | 3.87 |
| that, and 1 in 50 lost | 10 | 0 | 3.99 | 4.00 |

With real TCP: `bench/throttled 16x2 50 storm --writes 4e6 --cells 3e7`, while nftables dropped a share of the packets over 100 bytes at each host. Ten steps a job, all four jobs at once on a busy machine.

| dropped | | resends in each step | detours in all | median step |
|---|---|---|--:|--:|
| 12% | before | 0, 12, 26, 9, 12, 12, 32, 0, 5, 1 | 116 | 17.6 s |
| 12% | after | none | 0 | 16.9 s |
| 8% | before | none | 0 | 13.2 s |
| 8% | after | none | 0 | 14.8 s |

The last two rows ran the same protocol, so they show the noise. **This buys no time**: a needless detour cost little, and now and then it ended a stall early.

## What it costs, and what is left

- **A real cut under load is gone round later**: after 4.5 to 5.5 s at the default timeout, where it was 1.8 to 2.3. That is the old bound for a slow echo, but now the usual case.
  News of a death [does not wait for it](hedging.md). A job without delays is as prompt as before.
  With a cut every few seconds (`cargo xtask chaos --seed 6000003 --seconds 170 --job-seconds 170`, twice each, on a machine with 40 to 130 runnable threads for 32 cores)
  a job committed 350 and 384 rounds, and 543 and 546 before. Kills were named as soon: 0.51 s in the median, 0.9 s at the 90th percentile.
- **One of those two runs failed, before the change and after it**, at the same kill: of rank 3, during a cut from host 1 to host 0. Rank 2 heard of it after 1.00 and 1.02 s, where 1 s is promised.
  [Hedging](hedging.md) has the cause and the cure.
- A stall beyond 4.5 s still causes a detour, and after 5 s the connection is given up. So is a dial after 2 s, with the frames that wait for it; those are resends without detours.
- A relay whose queue is full drops frames, and those must be resent.
- With `COSCATTER_LOG=info` a rank logs each change of way, and how long the old one had been quiet.
