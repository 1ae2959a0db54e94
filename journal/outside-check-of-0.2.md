# The outside check of 0.2

**Decision: hold random programs against an exact reference, beside the records of jobs under faults.** Neither found a wrong value or a lost commit.
Random scripts on a default store found one wrong answer, which is fixed. The checker is a model that had written none of the code. It wrote that fix, which another model read.

| option | what it found |
|---|---|
| Records of clients under faults, held against [the same promises as before](outside-check-of-resizing.md#promises-checked), now also with `out=`, drawn sizes and long runs of one pattern | Nothing |
| Random programs of all calls, over types, operations, components, layouts, floating-point modes, vector instructions, budgets of 9 MiB to 1 GiB, and links from 50 Mbit/s | Nothing |
| Random scripts of cases that crash and resume | [A case got another's results](which-world-resumes.md#an-attempt-to-break-it) |
| The examples of 0.1, unchanged | Conflict markers in the C header, now removed. CMake refuses a request for version 0.1 |
| Reading which decoders are fuzzed | Old formats, the export, pieces with places and a takeover's messages were not. They now are, and nothing panicked |

**The check can fail.** With the planted `inexact-sum`, the random programs reported 122 wrong arrays in 6 s.

## What ran on 550b423b

The machine was busy. Real processes had debug builds, and the simulator and the model check release builds.

| check | result |
|---|---|
| Eight jobs under faults, with spares, absorbers, drains, resizes and stores that 0.1 had just written: 727 processes, 112 faults, 1,259 scatters, 436 checkpoints, 31 exports | No violation |
| 787 random programs: 13,074 calls, and 449 million values on rank 0 | None wrong |
| 333 starts on changing machines, and 317 launches of scripts | None wrong. One case with new arguments began anew, with its notice |
| 256 ranks of a C client | At first none joined: the client predates the rule that ranks with their own arguments need `COSCATTER_WORLD`. With it, the same seed had no violation in two minutes of faults |
| 27 fuzzers. Those that draw their cases had 20,000 new ones each | No panic |
| The examples of 0.1 in five languages | All pass but the CMake project |
| The model check, built just before from the same `coscatter-control` and `coscatter-check` | 115 of 115, in 147 core-minutes |
| New seeds from 11020000: 10,000 of each of 11 fault mixes, spread over the options, and 200 of each large kind | 110596 of 110600 run, 1 failed |

**Seed 11063036** of `--fault-mix=duplicate-rank --checkpoints` fails, as it does on 70fb18e0: no round commits in the time allowed. A rank took 35 s to join, and the next round was under way at the end.
Its sockets hold 1 KiB, with a latency of 20 ms. That the fetch alone explains this is a guess. It stays open.

On 70fb18e0 the model check passed 113 cases, and 20,297 of 20,300 new seeds passed. In the other three, spares had replaced every seed's host before the whole job restarted, which promise 9 excludes.

## Changed tests

| change since 70fb18e0 | verdict |
|---|---|
| The simulated user names a seed once none is left | As strict on what is promised |
| A closed simulated socket frees its sender's buffers | Right: a kernel has copies |
| No simulated fault follows while a spare has a rank to start | Deals less, but only in the new mix with drains |
| An accumulation may run out of memory only for its own sums' digits | Stricter. One test of that refusal has longer terms, since its old ones now fit |
| The guide's quotations are no longer matched with the examples | Stricter: each block is run |
| Two tests of the default store no longer rename their world by `COSCATTER_WORLD` or `cd` | The checker's own, read by another model. Such a resume is now refused once |
| A script quotes its store's path | Stricter. It had never made that store look like one of 0.1 |

The rest were moved or given more cases. No expected failure loses data or gives a wrong answer, but for two true limits: snapshots of volumes, and gfortran's pointers to components.

## Not checked

Real processes with a release build, more than 256 ranks, real power losses and network file systems. No fuzzer changes a spare's offer or its reply.
Jobs were shaped to cross each threshold, but no coverage was measured.
