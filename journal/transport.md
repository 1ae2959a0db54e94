# Links: rings or sockets within a host, and how a link is made

Every write crosses from one rank of a host to another at least once, and a small round is a chain of
small frames. So both the rate and the latency of local links count. Rings in shared memory need `unsafe`
and a protocol for sleeping. A unix socket needs neither. Are rings worth it?

## Rings, unix sockets and loopback TCP

```sh
cargo test --release -p coscatter --lib net::tests::measure -- --ignored --nocapture --test-threads 1
```

Two threads, each with a whole `Net`. The round trip is a 64-byte frame and an empty answer. For the rates,
2 MiB are kept in flight, and each frame is answered. *Spin* is how long a side goes on turning after its
last frame before it sleeps. Median (range) of 5, on a 32-core virtual machine that others were using.
**The figures are noisy: believe only factors of two.** The unix socket is the `Stream` that carries TCP, so
this rival needed no code of its own, and stays in the measurement.

| way | spin | round trip, µs | 4 KiB frames, GB/s | 32 KiB | 256 KiB |
|---|---|---|---|---|---|
| rings of 1 MiB (4 ranks a host) | none | 62 (62-67) | 3.9 (2.2-4.3) | 4.1 (3.3-9.9) | 10.7 (10.6-11.0) |
| rings of 128 KiB (32 ranks a host) | none | 63 (61-65) | 2.9 (2.5-3.6) | 1.9 (1.9-2.2) | 2.1 (1.8-2.3) |
| unix socket | none | 59 (58-60) | 4.0 (3.6-4.2) | 4.9 (4.5-4.9) | 3.2 (2.9-3.3) |
| loopback TCP | none | 67 (65-70) | 4.2 (3.5-4.5) | 4.8 (4.5-6.6) | 3.9 (2.8-4.6) |
| rings of 1 MiB | 50 µs | 2.3 (1.6-3.7) | 4.4 (4.1-6.0) | 10.2 (5.0-11.0) | 10.8 (5.1-14.2) |
| rings of 128 KiB | 50 µs | 1.8 (1.4-3.2) | 5.5 (2.9-5.9) | 3.8 (3.8-8.4) | 8.1 (4.0-8.8) |
| unix socket | 50 µs | 8.9 (6.3-11.4) | 3.2 (2.6-5.3) | 6.6 (3.6-7.2) | 5.3 (4.0-6.7) |
| loopback TCP | 50 µs | 9.5 (9.0-19.1) | 2.6 (2.1-2.8) | 3.1 (3.0-3.3) | 3.2 (3.0-6.0) |

- **The wrong guess was that the transport sets the latency. Sleep does.** Waking a core costs about 30 µs a
  hop here, whatever woke it. Rings are four to five times as quick only while both sides are awake.
- **Small rings lose to sockets when the two sides sleep:** each fills or empties the ring, and then waits
  for the other to wake. At first a side published its count only after copying all that it could, and
  128 KiB rings gave 1.5, 1.6 and 1.4 GB/s without spin. Publishing every 16 KiB lets the peer wake during
  the copy, and gives the second row. Since 7516f72 the peer is woken only once a write is complete or the ring half full, so that
  on a crowded host it does not take the writer's core for each stride. [That saved little](pages.md#packets), and this table was not taken again.
- In that earlier run the unix socket's round trip without spin was once 9.6 µs (7.4-52). The scheduler
  had probably put both threads on one core; this was not checked.

Rings stay. A rank that is merging is awake, and then a frame costs it no system call. Large frames go two to
three times as fast through the rings of a small host. And their size is fixed, so it can be counted in the budget.

`Net` itself never spins. That pays when each rank has a core, and takes time from others when it has not. It
is the engine's choice (a turn with no timeout), and must be judged on whole rounds.

## One pass over all links, every turn

Rings must be looked at without being signalled. Instead of lists of active links that can fall out of step,
each turn asks every link. With warm caches an idle turn takes 0.3 µs with 8 links, 2.9 µs with 264 (about
Tidewater's case) and 10 µs with 1,000, by the same command, with sockets for links. The engine computes for
up to 1 ms between turns, so this was left simple. That was a wrong guess: in real jobs the walk took 5 to 7% of
a rank's time, and now a turn looks only at the links that stir ([full-size.md](full-size.md)).

## Crossed dials

"The lower rank's dial wins" is not enough. The higher rank gives up its dial when it welcomes the lower's,
but its proof may already be on the way. That proof then looks like a new connection, which replaces the good
one. So a dial also loses if it was challenged before our own was welcomed. Without this rule
`crossed_dials_lose_nothing_in_any_order_of_turns` fails on its second seed.

That test still passed with the *first* rule taken out, because on loopback a verdict is never late. So
`the_lower_ranks_dial_wins_and_the_higher_keeps_its_frames_if_that_fails` holds one dial up.

## Strangers

One cap on unproven connections cannot serve both cases. If it throws out the oldest, a flood or 2,048 honest
ranks push out handshakes that are half done. If it waits for timeouts, idle strangers shut the door. So the
dialler speaks first, with a hello made with the key. That proves nothing, since it can be replayed, but it
sorts visitors into two rooms. Silent ones are thrown out freely. Vouched ones keep their place, and the rest
wait in the kernel's backlog. Of 2,048 posts sent to one rank at once, all arrived, in 0.16 s (the same
command; one thread drove all ranks).

Handshake messages carry a checksum beside their tag. Without it a flipped bit would look like another job's
key, which is a refusal, and the core would take a live rank for dead.

## What a bulk frame costs

**Payload buffers are recycled (`channel/buffers.rs`). Nothing else that was tried paid.** On a fast link a write is ten
bytes of a message of 100 to 256 KB. glibc gives freed buffers of that size back to the kernel, so the next one
is faulted in and cleared page by page.

```sh
cargo test --release -p coscatter --lib net::tests::bulk -- --ignored --nocapture
```

Eight threads, each with a whole `Net`, send all to all over loopback TCP. A message is copied out of a pool of 32 MiB,
checksummed at both ends, added into a table and answered. The figures are nanoseconds of processor time for ten bytes, sender and
receiver together, with 40 messages in flight from each: the medians of two series of five, on a crowded machine. The last
five rows were edits to the source.

| | ns | page faults beyond the pools', in 28 GB |
|---|---|---|
| buffers from malloc | 7.0, 8.0 | 1.2 and 1.9 million |
| **recycled, up to 4 MiB idle** | **5.8, 6.0** | **0.2 million** |
| up to 8 MiB idle | 5.7, 6.2 | 0.2 million |
| a turn of 1 MiB, not 4 | 5.4, 6.3 | |
| a turn and a link's share of 256 KiB | 5.7, 6.3 | |
| socket buffers fixed at 1 MiB | 6.0, 5.8 | |
| no checksums | 6.0, 5.4 | |

- By `perf`, the copy out of the pool, the kernel's two copies and its clearing of new socket pages are nearly half of the
  work, the adding is a third, and the two checksums a tenth.
- **The wrong guess was that shorter turns would keep received bytes in the cache.** It made no difference that the noise lets one see.
  Whole rounds agree: `4x2 0 calm 4e6 1.6e7` took 0.146 and 0.163 s with turns of 4 MiB, and 0.193 and 0.169 s with 512 KiB.
- **Checksums stay, also within a host.** They cost about 0.3 ns at each end, writes no longer pass through the rings, and
  the simulator damages frames on every link.
- A buffer has one of four sizes for each power of two, so a held payload can take a quarter more than its length.

## Not tried

`TCP_NOTSENT_LOWAT`. An urgent frame overtakes only what is still in our queue, not what the kernel holds for
that socket. Credit bounds that, but on a slow link it may be worth bounding further.
