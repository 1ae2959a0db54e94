# What a lost machine costs

**Decision.** Nothing more is built for the 80% of a job that loses a host every 100 steps. It reaches 77 to 80%, and its link and its repeated steps allow 82%.

| option | gain | verdict |
|---|---|---|
| A replacement fetches its copies after it has joined. | 1 point | No: a second loss then [costs the checkpoint](checkpoint-repair.md). |
| Checkpoints in the background | up to 5 points | Not built: it needs a copy of the state, against the bound of 64 MiB. |
| Tidewater saves 32 bytes a particle, and not 48. | 2 points | Not done: it would only make the benchmark easier. |

Those gains are calculated. The figures below are from a quiet machine of 32 cores, three runs each, with stores in memory. Every run had the undisturbed digests. 0.1 can do none of this.

## A checkpoint every 20 steps, and a host lost every 100

`bench/testbed 8 500 bench/losses.py --built $PWD/target/release --each 2 --width 1200 --particles 6000000 0` kills rank 0's host, ten steps after a checkpoint.
The speed was **77.2, 80.1 and 79.9%** of that without either, so two runs missed the bar. The undisturbed runs took 47.6 s. Ten repeated steps need 4.9 s, five checkpoints 3.8 s of link, and the replacement's fetch 1.5 s.
The other 1.6 to 3.8 s are the takeover and noise. A step takes 0.48 s and a checkpoint 0.77 s, so more cores for a link would do worse, and a faster link better. With steps of 0.22 s a busy machine gave 75%, and 66% in a debug build.

## A checkpoint

`RANK_PROGRAM=$PWD/target/release/examples/checkpoint_speed bench/throttled 4x2 1000 100`: all twelve took 1.01 or 1.02 times the link's time, where the bar is 1.2.
The first raised a rank's peak by 7 to 9 MiB. With restores of another host's items it rose by 37 to 41, where the bar is 64.

## A takeover

`bench/testbed 8 200 bench/takeover.py --program $PWD/target/release/coscatter FAULT`, from the fault to the next commit, with the fetch. The pause ran beside the others.

| fault | seconds | bar |
|---|---|--:|
| `kill:5` | 1.82, 1.77, 1.83 | 3 |
| `kill:0` | 1.70, 1.81, 1.81 | 5 |
| `kill:1+4` | 2.36, 2.54, 2.66 | 5 |
| `silence:5` | 11.19, 11.70, 11.32 | 15 |
| `silence:0` | 11.30, 11.33, 11.42 | 17 |
| `silence:0+5` | 11.17, 11.22, 11.77 | 17 |
| `pause:3+5:60` | no takeover, nothing lost, and a commit 1.3 s after waking | |

## The benchmark's retry

[On 256 hosts](real-machines.md) the retry began 10 s after the next commit, since every rank made its input and its checks again. Survivors now keep both. A new rank allocates while it joins, and leaves its checks until after the timed round.
On a busy machine, with four ranks of 4e7 writes and two runs each, the commit came 0.6 s after a kill (before: 0.8 and 0.95), and the retry after 1.1 and 1.2 s (2.3 twice). These changes were not timed apart.

## What the tests showed

- One of the 31 partitions failed, though the job was right: a rank's warning had landed in the middle of Tidewater's line about its checkpoint. That line is now one write.
- If somebody starts a lost rank by hand while a spare is still starting, the two can join together. The spare's own process of that rank then shuts the first out, as any later start does. The simulator struck again before that recovery was complete, and now waits for it.
- Seed 191 of `--fault-mix spares --checkpoints` ended as *spinning* while rounds were committing. It had made 21,000 restores, which earn no steps. We guessed that this was the cause, but [it is the saving](simulator-limits.md#checkpoints-earn-no-steps).
- Seed 965 of `--fault-mix drains --checkpoints` waited for ever for a holder whose window was full of records for a paused process. We first blamed the count by rank, and counting by process changed nothing. The simulated socket had kept the buffers of its sender after the hang-up, where a kernel has copies.
