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

One sum of ghosts, in µs: the median of the slowest rank, in two runs. Ranks are pinned, and the machine had five times as many busy threads as cores.
`CORES="0 1 2 3" bench/steps ./step SHAPE SIDE one:mpi one:in one:alone` gives them. Short turns and muting are one change, and own links matter only on 2x2.

| | MPI | in a step: whole turns | with short turns and own links | alone, with its commit |
|---|--:|--:|--:|--:|
| 1x4, 8^3 | 3.9, 4.7 | 26, 35 | 21, 27 | 64, 77 |
| 4x1, 8^3 | 54, 53 | 114, 120 | 74, 71 | 235, 233 |
| 2x2, 8^3 | 43, 47 | 145, 154 | 57, 62 | 238, 275 |
| 2x2, 64^3 | 199, 193 | 328, 334 | 259, 265 | 423, 448 |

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

- **The model** (`cargo run -p coscatter-check -- steps`) came before the code. Three ranks make any two calls, and letters arrive in any order: about 98,000 states for each shape of tree.
  No step hangs, no value is wrong, and a veto and a commit are never both proposed, though a rank may take back its yes. Each of six planted flaws is found.
- **The simulator** (`cargo xtask sim --steps`) checks every delivered value against the sequential answer, in steps that later fail too. About 2,300 seeds passed, under all fault mixes.
  It does not run the short turns or the muted alarm, which belong to the runtime. The tests with real processes do.

## Left to do

- Within a host a letter is still a frame. In the trial, mailboxes in shared memory halved a small time step.
- Whole time steps and the slowest 1% of calls need a quiet machine: here MPI's own times moved by a factor of three.
