# Steps: many exchanges in one round

**Decision.** A step is one round, inside which ranks trade letters with their neighbours as MPI's neighbourhood collectives do. Each call gives its values at once, and one ordinary vote at the end commits them all.
A lone halo is a step of one exchange, applied after its commit. [The scatter that halos used to be](halos.md) is deleted. Commit and recovery are unchanged.

| option | a time step of 0.9 ms on 4x2, µs | hops between 256 hosts, calculated | verdict |
|---|--:|--:|---|
| a round for each call, as in 0.2 | 3,587 | 70 | every exchange waits for the slowest host |
| Paxos Commit in every round | not built | 35 | keeps the stronger promise, but each exchange still waits for all, and seals, founding and the model change |
| **a step for each time step** | 1,831 | 16 | chosen |
| **many time steps in one step** | 1,734 | 10 | the same code |
| the allreduce rides on the votes | 1,837 | | gained 14% at best, and the commit could overtake the total |
| the commit lags two steps behind | 1,754 | | programs would keep three states |
| MPI | 1,633 | 14 | |

That column comes from a trial that was thrown away, on a quiet machine. A time step is three sums of ghosts, three fills and an allreduce.
The price is promise 33: a rank sees values of a round that may yet fail. So steps are a choice, and their failure is an error of its own, which no loop round a single call catches.

## Figures

Microseconds, bare, on a quiet machine of 32 AMD cores, with each rank pinned: the median of three runs, and in brackets the worst.
`CORES="0 1 ..." bench/steps ./step SHAPE SIDE one:mpi one:in one:alone shared:mpi shared:in` gives two rows.

| one sum, the median of the slowest rank | MPI | in a step | over MPI (bar 1.35; 2 for tiny boxes on one host) | alone | over MPI (bar 2.5; 80 µs there) |
|---|--:|--:|--:|--:|--:|
| ghosts, 1x8, 8^3 | 7.0 | 43 (47) | **6.1** | **147** (163) | |
| 1x8, 64^3 | 164 | 297 (299) | **1.81** | 402 (406) | 2.45 |
| 4x2, 8^3 | 119 | 167 (173) | **1.40** | 414 (434) | **3.5** |
| 4x2, 64^3 | 385 | 471 (472) | 1.22 | 686 (739) | 1.8 |
| 8x4, 8^3 | 292 | 357 (361) | 1.22 | 773 (778) | **2.6** |
| 8x4, 64^3 | 649 | 812 (832) | 1.25 | 1,247 (1,286) | 1.9 |
| shared nodes, 1x8, 8^3 | 6.3 | 39 (41) | **6.2** | | |
| 1x8, 64^3 | 100 | 187 (188) | **1.87** | | |
| 4x2, 8^3 | 117 | 158 (160) | 1.35 | | |
| 4x2, 64^3 | 217 | 311 (320) | **1.43** | | |
| 8x4, 8^3 | 279 | 342 (345) | 1.23 | | |
| 8x4, 64^3 | 515 | 794 (815) | **1.54** | | |

The slowest 1% of calls in a step took 0.9 to 1.7 times MPI's, against a bar of 2. For tiny boxes on one host they took 6 to 9 times.
On 1x4, Fortran adds about 1 µs to a call from C, and Python 7 to 10. [The coastal model](records.md#the-coastal-model) shows what all this costs a whole program.

### Where a tiny sum's time goes

On a busier machine of the same kind, 1x8 with 8^3 took 23 µs against MPI's 5.5. Why the quiet one needs twice that is not known.
These are samples of `perf` on the busier one, by the names of their functions. No function has over 1.4 µs.

| µs a call | what | would mailboxes save it? |
|--:|---|---|
| 3.6 | packing and merging | no |
| 3.4 | frames: names, checksums, channels and rings | yes |
| 2.8 | the signal mask, the floating-point mode and `getpid` (promises 19, 20 and 22) | most, if the caller never enters the engine |
| 2.8 | the engine's turns, `epoll`, and all else | the same |
| 2.7 | waiting for neighbours | a part |
| 2.4 | allocating, for frames and for the checked fields | a part |
| 0.7 | checking the fields, and the C interface | no |

So mailboxes that the node reads would save about 5 µs, and leave three times MPI's time. To reach the bar, the caller must trade letters past the engine.
That would be a second protocol, which the simulator does not run, for 15 to 30 µs a call. It was not built.

### Earlier runs

These two tables are from a machine with three to five busy threads for each core, in two runs.

| a time step with 0.9 ms of computing (`CALLS=6 LAPS=15`, `step150`) | MPI | each call alone | a step for each (bar 1.25 times MPI) | one step for all |
|---|--:|--:|--:|--:|
| 1x4, 8^3 | 998, 1,649 | 2,211, 1,897 | 1,388, 1,563 | 1,108, 1,105 |
| 2x2, 8^3 | 1,224, 1,197 | 2,613, 3,002 | **1,715, 1,615** | 1,422, 1,349 |
| 2x2, 64^3 | 2,921, 3,425 | 4,959, 6,066 | 3,547, 4,089 | 3,202, 3,580 |
| 2x2, 8^3, stored, one run | 1,854 | 4,261 | 2,015 | 1,353 |

These are means, which other programs disturb far more than medians: MPI's 1,649 and 1,854 are such runs. With longer laps its times moved by a factor of three.

| each change's gain, for one sum in a step | before | after | verdict |
|---|--:|--:|---|
| short turns and muting, 1x4, 8^3 | 26, 35 | 21, 27 | kept |
| the same, 4x1, where no frame is relayed | 114, 120 | 74, 71 | |
| those and own links, 2x2, 8^3 | 145, 154 | 57, 62 | kept |
| 2x2, 64^3 | 328, 334 | 259, 265 | |
| no fetching ahead, 1x4, 64^3 | 175, 179 | 138, 138 | kept up to 65,536 values |
| the same for three fields of 96^3 | 2,797, 2,844 | 3,167, 3,129 | |
| a plain scalar loop over the lines instead, 1x4, 64^3 | 175, 179 | 173, 168 | dropped |
| whole turns while the throttle holds bulk, 2x2, 64^3, 1,000 Mbit/s, where MPI takes 1,080 | 1,052, 1,091 | 1,083, 1,090 | dropped |

## Choices

| question | chosen | other | why |
|---|---|---|---|
| How is a step numbered? | like any call, when it is opened | each letter names the last failure that its sender met, as in the trial | the rules for cancelled calls and retries then hold as they are |
| Who compares the calls at the end? | the survey, beside the votes | the conservation check | it can name the odd rank, and a lone halo's messages stay as they were |
| Which letter belongs to which call? | each pair of ranks counts its letters | the order of arrival | short and long letters take different lanes, and overtake each other |
| What bounds a late rank's memory? | the first part leaves at once, and the rest when the receiver asks | whole letters, as in the trial | a halo may be larger than the budget. The question that finds a hang is also the credit |
| Which lane? | control for short letters and on fast links, otherwise bulk | always one | in the trial, bulk cost 25% on a fast link. Control would hold up heartbeats on a slow one |
| A scatter inside a step | a usage error | it commits the step so far | not built yet |

## Checks

- **The model** (`cargo run -p coscatter-check -- steps`) came before the code. Three ranks make any two calls, and letters arrive in any order: about 142,000 states for each shape of tree.
  No step hangs, no value is wrong, and a veto and a commit are never both proposed, though a rank may take back its yes. Each of seven planted flaws is found.
- **The simulator** (`cargo xtask sim --steps`) checks every delivered value against the sequential answer, in steps that later fail too. About 2,300 seeds passed, under all fault mixes.
  Five planted bugs were each caught within 300 seeds: no retraction, no questions, and a letter taken whatever its round, its name or its turn.
  It does not run the short turns or the muted alarm, which belong to the runtime. The tests with real processes do.

## Left to do

- **Mailboxes**, as above. In the trial, two shared buffers for each neighbour halved a small time step. They would also save two of the four copies of a long letter, which is the miss at 64^3.
  They need room beside the pool, a bell for a reader who sleeps, a second look at the stamp after reading, and a question from every rank that has waited 100 ms, which the model must learn.
- A lone allreduce is still two rounds of the data path, and could be a step of one exchange.
- Times with long time steps, and on many hosts.
