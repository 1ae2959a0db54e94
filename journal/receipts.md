# Receipts: TCP's acknowledgements move our windows

**Decision.** The windows stay, and a long message leaves in fragments of a few whole packets. A link tells the channel when the other host has a fragment, which TCP has told it anyway.
Only the last fragment is acknowledged by the peer itself. Several peers are served at once, and one that has nothing in flight goes first. An ask and a "go" are acknowledged by what answers them.

The traffic is a rotation's, with no computing. *A* is 25 hosts of 2 ranks at 250 Mbit/s, with one message of 850 kB for each pair, four times over. *B* is 25 of 4 at 200, with four messages of 1 MB in a row.
Each row is one job on three cores of a very busy machine, and shows its second step. *Floors* are the mean rank's time, and the last's, over what the bytes need.

| option | A: packets a MB | floors | B: packets a MB | floors | packets resent for a message |
|---|--:|---|--:|---|--:|
| as it was | 34.8 | 1.13, 1.20 | 31.5 | 1.14, 1.32 | 0.58 |
| the socket options, and an acknowledgement for each frame of an odd number of packets | 32.5 | 1.13, 1.17 | 31.5 | 1.06, 1.22 | 0.23 |
| a paced rate, and one acknowledgement for each message | [only modelled](#a-rate-in-place-of-the-windows) | | | | |
| the socket options alone | 32.6 | 1.15, 1.21 | 31.4 | 1.15, 1.33 | 0.54 |
| **the socket options, and receipts** | 30.8 | 1.09, 1.14 | 27.9 | 1.05, 1.20 | 0.10 |
| the same in fragments of about two packets | 30.4 | 1.10, 1.15 | 27.2 | 1.03, 1.13 | 0.03 |

The last column is B's. The fourth and fifth rows are of optimised builds of f1eaf45a, and the others of drafts without LTO.
Plain TCP, in the trial on 24 hosts at 250 Mbit/s, took 24.2 packets a MB, and 25.7 where it asked before each message. Its messages were longer than A's.

```sh
MTU=60000 LAPS=4 bench/rotation 25x2 250                       # A
MTU=60000 BYTES=1000000 IN_A_ROW=4 bench/rotation 25x4 200     # B
```

## The problem

On real hosts a packet costs about 0.27 ms of one or two cores, and we sent 39 to 103 a MB where plain TCP sends 26. The rotation removed the credit and the short messages.
That left the channel's share, and a new fault: a window holds only one or two long messages. With frames of half a window, the link idles whenever one is late, and senders that meet overflow their receiver's queue.
Finer frames cure both, but each cost about 1.4 packets: our acknowledgement, and often TCP's of that.

A's message now takes about 26 packets: 15 of data, 7 of TCP's acknowledgements, ours, the ask, the "go", and TCP's acknowledgements of what nothing follows within 40 ms. No option of a socket lengthens that wait.

## What each change gains

A, with one thing left out. The drafts that have these switches are 6f4876d4, b778ff8e and 410cfe72. The floors differ by 0.05 between like jobs.

| left out | packets a MB: first step; later | wakings a MB | the mean rank's floors | |
|---|---|--:|---|---|
| nothing | 32.1; 30.9, 30.8 | 15 | 1.09, 1.08 | |
| receipts | 34.7; 32.7, 32.6 | 9 | 1.14, 1.13 | 1.6 acknowledgements a message, for 0.9 |
| going on to further peers | 32.7; 31.8, 31.6 | 13 | **1.20, 1.24** | |
| unhurried asks and "go"s | 33.0; 31.5, 31.5 | 13 | 1.07, 1.04 | 1.6 acknowledgements a message |
| a first window of 1 MiB | **33.6**; 30.6, 30.0 | 9 to 15 | 1.11, 1.16 | 0.36 tail-loss probes a message in the first step, for 0.22 |
| reminding TCP to delay its acknowledgements, at a read or write | 33.1; 31.5, 31.2 | 11 to 14 | 1.04, 1.05 | |
| `SO_RCVLOWAT` for the rest of a frame | 32.2; 30.8, 30.8 | **19** | 1.06, 1.02 | With whole messages as frames it saved more: 9 for 21. |

`SO_RCVBUF` would have ended the buffer's growth, and on most machines it allows only 208 KiB. But Linux grows a buffer for `SO_RCVLOWAT`, with no privilege, so a new socket awaits that much for a moment.
It became 500 kB, since 1 MiB hid [a damaged window scale](bug-damaged-window-scale.md) from the handshake, as that fault's test showed.

Receipts are not free. Each fragment wakes its receiver up to twice, the sender looks for receipts about four times in a round trip, and the message is copied once more. So a host's windows together hold only ten fragments.
Here, where a packet is cheap, they cost 0.2 to 0.3 ms a MB of about 2.1. On real hosts the packets that they save calculate to 0.5 ms a MB for A, and 0.9 for B.

**In a whole job they have shown no gain in time yet.** Three cores can't drive many hosts at such rates. On 17 hosts at 150 Mbit/s (`calm --writes 2.5e6 --cells 1.7e7`), nine later steps took 1.17 to 1.31 floors with receipts, and 1.19 to 1.51 without.
Whole jobs sent 37.4 packets a MB, for 38.7, with their joins, checks and the copies, whose messages have 240 kB. Pauses and losses cost both alike. Beside three cuts, later steps took 1.56 to 1.81, for 1.48 to 1.57.

**On slower links they lost**, so they are used only from 100 to 160 Mbit/s on. A whole storm on 20 hosts of one rank at 60 Mbit/s took 1.26 to 1.68 floors in its later steps, for 1.15 to 1.51, to save 3 packets a MB of 50.
A window there holds two or three fragments and hears only a few waits a second, and in most steps one host's stayed too narrow. Each fragment is also a tail to TCP, which sent 1.1 probes a message in the first step.

## A rate in place of the windows

One rate for each rank, with no answer until a message ends, would have needed no receipts. We tried it on modelled links, whose hosts are away for nearly half of the time, in spells of up to 8 ms and now and then 60.
The queues have no limit, so the table gives the part of the bytes that waited over 80 ms at a receiver, where a real one drops them. Second steps:

| | 161 hosts of 2: floors, when half had sent and when all had arrived | late bytes | 65 of 8, at 500 Mbit/s | late bytes | acknowledgements a message |
|---|---|--:|---|--:|---|
| windows, frames of half a window | 1.08, 1.26 | 10% | 1.01, 1.17 | 27% | 1.1; 2.0 |
| a calmer rule for the host's window, and frames of 0.3 | 1.09, 1.17 | 1% | 0.98, 1.15 | 4% | 2.2; 4.4 |
| the true rate, told to the ranks | 1.05, 1.16 | 30% | 1.00, 1.21 | 63% | 1.0; 1.1 |
| a rate that begins there, and follows the waits | 1.08, 1.30 | 7% | 1.07, 1.64 | 48% | 1.0; 1.1 |
| the same from 0.64 to 0.96 of it | 1.08, 1.37 | 10% | 1.03, 1.71 | 55% | 1.0; 1.0 |
| **windows with receipts** | 1.08, 1.20 | 3% | 0.99, 1.20 | 8% | 1.0; 1.1 |

Even the true rate loses: nothing holds back the senders that meet. The trial has TCP's acknowledgements for that, which gave the idea. An estimated rate also lets the ranks of a host drift apart, since each hears only eight times a second.
The calmer rule gained little once there were receipts, and was dropped. We had guessed that the windows were the trouble, and it was the length of the frames.

## What the last acknowledgement costs

A sender keeps a message until it is acknowledged. Making it again from the input would spare that. To measure the most that this could gain, A ran with six laps, and in every other step the last fragment's acknowledgement waited for the pair's next traffic.

| steps of one job, in turn | acknowledgements a message | packets a MB | processor time, ms a MB | the mean rank's floors |
|---|--:|---|---|---|
| as it is | 0.93 | 30.9, 31.0, 30.9, 30.9 | 2.2, 1.9, 1.7, 2.1 | 1.03, 1.06, 1.03, 1.06 |
| without | 0.11 | 30.1, 30.1, 30.0 | 1.7, 2.0, 1.7 | 1.15, 1.25, 1.19 |

It costs 0.9 packets a MB, and no processor time that stands out from the noise. That calculates to 0.1 core-seconds of a step on 500 real hosts. It also brings the only measure of the queues, and takes the place of TCP's late acknowledgement of an odd last packet. Without it links were less full, so it stays.

## What is left

- **Tail-loss probes in a job's first step**: 0.2 a message, which is 1.3% of the bytes. A connection's round trip dates from the join, when no queue stood. Only a setting of the machine turns them off. Later steps have under 0.02.
- **Slow start after idling** is likewise the machine's. It leaves ten packets, which is more than a peer has in flight unless packets are short.
- **Links are 5 to 9% short of full** in A and B. A deeper queue gained up to 4%, and had receivers drop packets.
- Receipts say nothing of a path's health. [Trials](paths.md) do.
- Only a link to the peer itself gives receipts. Relayed and detoured fragments, and all in the simulator, are acknowledged as before.
