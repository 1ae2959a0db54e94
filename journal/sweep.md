# A sweep for cliffs

**Decision.** `bench/sweep.py` doubles one thing at a time, for each of six calls, and flags a point whose time or bytes for a value jump by over twice, and by a quarter more than its floor.
It runs the Python package on the testbed, and checks each answer.

| option | why not |
|---|---|
| The earlier `bench/sweep`, over `coscatter bench` | it had two axes, one call and no bytes |
| Bytes from a round's statistics | a `read` has none |
| **Bytes from each host's link, and loads made in NumPy** | one machine has room for only 4 to 64 ranks |

## What it found

These runs had six ranks on three cores of a machine with four to five times as many busy threads as cores. Each is one run, with the best of five steps. Bytes repeat well, but a lone jump in time may be the machine's.
They are of e2a3b981 and the commits next to it, and later work may have removed some.

| axis | call | jump | cause | state |
|---|---|---|---|---|
| writes, at 1,000 Mbit/s | scatter | 3.4e7 to 6.7e7: 0.77 to 2.9 bytes and 34 to 75 ns, while the floor halves | a long input streams | [held sums](long-inputs.md) |
| writes, at 1,000 Mbit/s | gather | the same points: 0.17 to 1.2 bytes | the same | open |
| cells, share | read | from 12% written to 6%: 340 to 1,100 ns | a search of a thin span's list for each value | [mended](packed-blocks.md#what-it-costs) |
| cells | scatter | 3e9 to 6e9: 425 to 880 ns, and back to 300 at 2.6e10 | tiles with a few writes each | open |
| cells | read | 3,150 ns at 1.3e10, between 1,300 and 1,400 | the same, or the machine | not run again |
| binades | all four scatters | 16 to 32: 44 to 63 ns become 106 to 129 | probably sums that outgrow two limbs | open |
| share | scatter | 0.2% to 0.4%: 5.5 to 14 bytes, and back to 6.7 at 1.6% | not looked into | open |
| components | all six | none, from 1 to 65,536 | | |
| repeats, writes | read | none in bytes, which follow the floor | | |

Patterns, accumulations and callbacks were run only over components and binades.

## What it got wrong at first

- On unthrottled links bytes jumped by up to six times where hosts stop merging, which they do on purpose. Now bytes are judged only on throttled links.
- Doubling the ranks on the same three cores took 2.0 to 3.2 times as long. The floor now counts the ranks on a core. That axis needs a core for each rank to say much.
- The gathered values had only 20 random bits, so they were coded to under their floor. Now they have 52. The gather's bytes above are from before that.
