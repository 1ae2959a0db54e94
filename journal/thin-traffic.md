# Thin traffic

**Decision.** What a host has for another goes through one rank, the pair's *gateway*, unless it is bulk. Where a pair's message would be a few packets, entries take
two hops over a square of hosts, by each host's first rank. Credit rides on entries that go the other way. Marks on last messages are gone.

64 machines of 2 cores and 8 ranks at 500 Mbit/s, stored. Medians of a job's steps, in ms. The same build moved by a quarter within an hour, so each figure has 4922cfc's beside it.

| `storm --writes 250 --cells 1.25e4` | ms | 4922cfc | ratio |
|---|--:|--:|--:|
| a message on each rail, relays on each rail, [full links](full-links.md) | 114 | 133 | 0.86 |
| gateways, no relays | 100 | 168 | 0.59 |
| **gateways and relays** (3e2632f) | 91 | 168 | 0.54 |
| and credit on the entries (2401922), two pairs of jobs | 88, 106 | 148, 178 | 0.59, 0.59 |
| and [a shorter chain](chain-of-waits.md) | 98 | 189 | 0.52 |
| the aim | | | 0.4 |

| `storm --writes 1e5 --cells 5e6` | over the floor |
|---|--:|
| 4922cfc | 3.98 |
| rails only | 4.01 |
| **gateways** | 3.57, 3.35, 3.41 |
| gateways, with more in flight from the start | 3.96, 3.45 |
| and credit on the entries, when 4922cfc took 4.30 and 5.25 | 3.99, 3.87 |
| the aim | 2 |

```sh
cargo test --package coscatter-sim --test counts -- --nocapture     # a host's messages don't grow with its ranks, nor a halo's with the hosts
```

## The problem

Each rank has its own connection to each other host, its *rail*. That suits bulk: no rank is a funnel, and nothing is copied twice. But a short round sent 8 small messages between each
pair of hosts, each with its credit and its acknowledgements. Plain TCP takes 32 to 42 ms for such an all-to-all, and 6 ms with one connection a pair (the design notes).

## Gateways

Both ends take the seat (our host + theirs) mod ranks, so the work is even and a pair has one connection. The gateway reads its neighbours' pages in place, as an aggregator does. The far side splits the message by merger, and hands the
records on as they are.

- **Each source chooses for itself**, by what it has for a host in this pass. So nobody waits for an agreement, and a pair may use both ways at once. The tally counts entries and not messages, so a merger need not know the way.
- **No credit.** Credit through a forwarder would be a second queue with its own deadlocks. Instead a source sends thin only within its share of what any rank on the way can hold, were all sources to do the same.
- **Faults need nothing new.** A round fails when any rank dies, and waits when any pauses. A gateway is one more such rank.

## Relays stay, barely

We expected gateways to make the square needless. On 64 hosts it saves 9% more, in one job each, which is within the noise. But a pair's one message is still 999 for a host among 1,000, where the square sends 62.
Relays used to run on every rail, and to merge what they passed on. They now share the gateways' forwarder, which is less code.

## Credit on the entries

Credit is shared among all hosts, so among many it is about two messages. Each message then earned its own packet of credit, and that its acknowledgement. Now every message of entries carries what its
receiver has earned, and credit travels alone only when the sender might otherwise be stuck.

## Marks are gone

They saved 0.3 ms of 5 in the simulator, and only below 25 hosts. With two ways from a source to a merger, "my last message" would also have needed a count of its own. Their last commit is the parent of 3e2632f.

## What is left

Of the 260 ms at 1e5 writes, 35 are the plan's way up and down the tree, 115 the mean host's exchange, and 80 the wait for the slowest host and the vote. The floor is 77, so the aim of 154 needs a shorter chain as well as
fewer packets. Eight ranks share two cores there, and each hop waits for one.

On 256 machines the gains are smaller or gone. One job each, at ca669bd and 4922cfc; the mean rank's ms:

| | whole step | waiting for the plan | exchange | slowest host and vote |
|---|--:|--:|--:|--:|
| storm, 1,000 writes | 292, 369 | 55, 50 | 83, 135 | 125, 136 |
| storm, 4e5 | 1,279, 1,285 | 133, 105 | 773, 930 | 372, 190 |
| halo, 4e5 | 247, 228 | 111, 77 | 24, 30 | 113, 84 |

Halo's waits grew. We suspect the [longer spinning](chain-of-waits.md), which on two cores takes turns from ranks that still have writes to read, but did not test that.

Blocks' copies still go rank to partner: 4 frames a rank, whatever was written.

## Wrong guesses

- **"The window is too small for a round of 100 ms."** A larger one changed nothing.
- **"Gateways will bring the tiny round near plain TCP's 6 ms."** They halved its exchange, and left the plan and the vote, which are two thirds of it now.
