# The manual

**Decision.** The manual says only what most users need, in whole sentences and with an example before each rule. What few need is moved
beside the code that it describes: to a reference in the crate's documentation, to each command's `--help`, and to the first lines of each benchmark.

The problem: the user documents had 37,000 words on 18 pages. A model that read an earlier README as a new user said that it read like a library that loses data.
Each fix had added its corner case to the page that a beginner reads, often in words that only the code used.

| option | for | against | |
|---|---|---|---|
| Compress the sentences, and keep every case in the manual | Nothing moves. | Earlier passes did that, and it is how the pages came to be full of riddles. | no |
| Delete the rare cases | It is the shortest. | The guarantees would promise less, or more than holds. The simulator's judge quotes those cases. | no |
| Spread them over the comments of each call | They stand where a Rust user looks. | Most concern no single call, and users of Python or Fortran would not find them. | only what was there already |
| Markdown pages that rustdoc includes, and `--help` | Any user can follow a link to them, they ship with the crate, and their Rust is tested. | The reference has 12,000 words and the help 2,000, beside the manual's 13,000. And the rules for lost disks were moved nearly word for word, so as to change no promise. They are still hard to read. | **chosen** |

The examples are tested as a user would meet them: each page is one shell session in an empty folder. Before, two Rust programs ran, C and Fortran
were only held to be lines of some tested file, and no Python or shell example ran at all. Those lines had also fallen behind: the page on PETSc still said that
a negative index could not be skipped.

An independent comparison with the old pages found that the first version had dropped one upgrade step, parts of two more, and six clauses of the promises. All are back.

## Shorter again for 0.3

New calls and launchers had brought the README to 1,126 words and the manual to 16,424, against limits of 850 and 14,000. Nothing moved to the reference this time.

| what | words saved |
|---|--:|
| Known issues: the cause is left to each linked page, and rows that need no action form a list. | 530 |
| Recovery: one table says what a start is, and errors lose the column that repeated their names. | 450 |
| Running: the table of launchers was in the reference too. | 470 |
| The guide: examples lose some asserts, and those of `deposit` and `exchange` join in one particle step. | 400 |
| The README: rare limits join the guarantees' list of what no library can detect. | 350 |
| Settings, observing and porting no longer repeat the other pages. | 540 |

The guarantees hardly shrank, since each clause is a promise. Where a known issue contradicts one, a dagger now links to it. Rewording such promises would have weakened them, and one sentence at the top had let "never" stand beside its exceptions.

## Where each section went

*Reference* is [crates/coscatter/src/reference](../crates/coscatter/src/reference), and *help* is [the commands' long help](../crates/coscatter-cli/src/help).

| old page and section | in the manual | the rest |
|---|---|---|
| README: example in Rust; use from Rust | porting | |
| README: figures, and the limits of speed | README's table; performance | below |
| README: the wait for a checkpoint; wide accumulations | recovery; guide | |
| README: "Some things no library can tell" | running (names, unknown launchers); guarantees (lost disks, snapshots); recovery (shared file systems) | reference: launching (the default store), stores |
| checkpoints | recovery | reference: calls |
| export | recovery | help: export |
| grids | guide; recovery (after a restart); porting (names) | reference: calls, faults (the Rust recipe); the C header and the Fortran modules |
| halos | guide; porting (names) | reference: calls |
| guarantees: promises 1 to 8, 15 to 27, 30, 32 | guarantees, under the same numbers | reference: calls |
| guarantees: faults, promises 9 to 12, 28, 31 | guarantees | reference: faults |
| guarantees: durability, bare mode, damaged stores, failing disks | guarantees | reference: stores |
| guarantees: known violations | known issues, which had them all already | |
| guarantees: the tests | | [tests/README.md](../tests/README.md) |
| known issues | known issues. Three of the 36 [were fixed](drains.md): the takeover of rank 0 with a restarting holder, and both of drains. The rest stand, in 28 rows: the two of leftover processes, the three of Python's `local`, the two of its signal handlers and two of Fortran's `pack` are merged | |
| launchers | running | reference: launching; the top of job.sbatch |
| observing | observing | help: status, report; the comments of `Stats` |
| porting: MPI, PETSc, Fortran, what changes | porting | examples/porting; coscatter.f90; reference: calls (threads, inputs) |
| porting: operations, gathers, patterns, accumulations, callbacks, sparse arrays | guide | reference: calls |
| resizing, spares | recovery | reference: faults; help: run (exit codes), drain |
| restart | recovery | reference: faults (the Rust program), stores (copies, old formats) |
| running: machines, networks, worlds, memory | running | reference: launching |
| running: how a job ends, restarts | | help: run |
| running: the default store | running | reference: launching |
| running: the benchmark; thousands of ranks | observing | help: bench; tests/README.md |
| settings | settings | reference: launching, faults, calls; tests/README.md (planted bugs) |
| SECURITY | SECURITY | reference: security |
| CHANGELOG | CHANGELOG, with every upgrade step | below |
| bench/README | bench/README | the first lines of each tool; below |

## The smaller fixes of 0.2

- A lone Rust program was bare although it had assigned `Stored`.
- A closed job's temporary store could be resumed, and a crash under `mpirun` left stores in `TMPDIR`.
- Python read `(i, j)` transposed if there were as many writes as axes, and left out a round if an argument raised from a signal handler of its own.
- A call from a coroutine could overwrite the memory below its stack. A static plugin that never joined leaked 64 KiB at each `dlclose`.
- A whole restart stopped if a rank's old folder lay beside a neighbour's, though the job needed nothing from it.
- Under FUSE, two starts at once could empty a store's state, and a restart could wait for ever. Another user's lock could keep a rank from starting.
- `COSCATTER_ROOT`, `COSCATTER_DIR` and other variables of module systems refused every join. `EINVAL` from a folder's `fsync` was fatal.
- A stray copy of a block could be removed on a holder's outdated word, which left one copy.
- A job could start from nothing beside its own stores of another size. A join could die of `SIGXFSZ` if `ulimit -f` fell at that moment.
- A rank near its `ulimit -v` could abort while it stored a block. A rank that hung at the end of its join was named a timeout late.
- A damaged SYN could leave a link that only trickled. One TCP flow of another program could starve a job. A long catch-up could fail a join: `COSCATTER_JOIN_TIMEOUT` now counts from the last data fetched.
- With dozens of senders to one link of 1 Mbit/s, a kill was often heard late.

## Figures that left the manual

- On slow links, MPI that adds mostly local writes in place was twice as fast as a bare job, and 3 to 5 times as fast as a stored one, whose copy must cross the link.
- On a few hosts, MPI code that merges within each host keeps up on slow links too. In one run of `bench/run 4x2 200 storm 4e5 2e7 2`, coscatter took 0.34 s, as did PETSc, and mpi-host took 0.31 s.
- On `64x4 100 storm 4e5 2e7`, plain TCP moves 13 MB a host, about what the storm needs with entries of 9 bytes, in 1.2 s. That is 1.34 times the floor.
- With 256 spinning ranks on 32 cores, MPI pays 0.5 to 1.5 s that is not link time.
- Finding a cell's box takes 5 to 6 ns in slabs, pencils and bricks.
- Compiling everything for speed made a large scatter from C take a fifth to two fifths less time.
- [The plot of the race](../docs/plots/race.svg) shows [the first data path](first-path-races.md#where-links-are-the-limit). It is three runs each of
  `bench/run 64x4 100 WORKLOAD 4e5 2e7 5 coscatter mpi-combine mpi-host mpi-2stage petsc` for storm, zipf, calm and halo, saved in `bench/results/WORKLOAD.txt` and drawn by `bench/plot.py`.
  That takes about an hour, half of it for PETSc on zipf (calculated).

## The rivals among themselves

Median seconds on 32 shared cores, Open MPI 4.1 and PETSc 3.18, measured before coscatter was written. They move
by 10-30% between runs, and by 2x for mpi-direct on calm.

| run | floor | mpi-direct | mpi-combine | mpi-host | mpi-2stage | petsc |
|---|---|---|---|---|---|---|
| 64x4 100 storm 4e5 2e7 | 0.89 | 30.0 | 6.5 | 2.8 | 2.6 | 8.6 |
| its link_MB | 11.2 | 347 | 68 | 26 | 17 | 70 |
| 64x4 100 calm 4e5 2e7 | 1.17 | 4.1 | 1.9 | 2.1 | 3.2 | 4.0 |
| 64x4 100 zipf 4e5 2e7 | 0.54 | | 18.8 | 10.8 | 2.4 | |
| 64x4 100 halo 4e5 2e7 | 0.21 | | 1.5 | 0.69 | 2.2 | |
| 8x2 0 storm 1e7 3.2e7 | | 0.48 | 0.66 | 0.96 | 1.20 | 1.35 |
| 8x2 0 calm 1e7 3.2e7 | | 0.39 | 0.75 | 1.19 | 1.49 | 1.51 |
| 8x2 0 halo 1e7 1.6e7 | | 0.27 | 0.47 | 0.54 | 0.59 | 0.31 |
| 8x2 0 storm 1e3 5e4 | | 0.00048 | 0.00050 | 0.00047 | 0.00085 | 0.00108 |

No one of them wins everywhere, and all leave about 3.7M of storm's 20M cells inexact.
