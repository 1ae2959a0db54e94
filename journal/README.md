# The journal

Why coscatter is built as it is. Each page gives a problem, the options that were tried, their figures, and the
command that gives them. Figures are measured unless marked as calculated, and most times come from a busy machine.
Times from `bench/run`, `bench/throttled` and `cargo xtask scale` had their stores in memory unless a page says otherwise, and those from real machines on disk.
*The design notes* are measurements and sums made before the first line of code; they are quoted, and can't be run
again from here. A page tells how things stood when it was written. [ARCHITECTURE.md](../ARCHITECTURE.md) tells how they stand.

The developers, reviewers and testers that a page names were models.

The index has four parts: [today's design](#todays-design), [checks](#checks), [bugs](#bugs) and [history](#history).

## The problem, and the words

The first user is *Tidewater*, a made-up flooding code: 2,048 ranks, each of which deposits 40 million particles a step
into 2 billion cells. In a bad step 30% of the writes land on 0.1% of the cells, which about a dozen ranks own.
Three things then go wrong that no small test shows: a hot owner's queue grows without bound, finding the hot spots costs
more than it saves, and buffers that were sized for the average overflow. And every round must commit everywhere or
nowhere while ranks crash and links break.

| word | meaning |
|---|---|
| storm, calm, zipf, halo | That bad step, even writes, a power law, and mostly local writes. `coscatter bench --help` lists all workloads. |
| `64x4 100 storm 4e5 2e7` | 64 hosts of 4 ranks, links of 100 Mbit/s (0 is unthrottled), the workload, writes a rank, and cells. |
| floor | The time that the busiest link needs for 8 bytes a distinct cell. [Its definition.](../bench/README.md) |
| skew | The busiest link or rank over the mean. |
| bar | A figure that we set out to reach, before measuring. |
| bare, stored | Without and with a disk and a second copy. |
| promise 9, F1 | From [the guarantees](../docs/guarantees.md), and from [the outside check's list](../tests/chaos/PROMISES.md). |

ARCHITECTURE.md has the rest: tile, gateway, merger, rail, epoch. A design that lost is often in the history, under the
hash that its page names. With half an hour, read [research](research-two-stage-routing.md), [planning](planning.md),
[data-path](data-path.md), [rotation](rotation.md), [founding](founding.md) and [rotation-on-real-machines](rotation-on-real-machines.md), in that order.

## Today's design

The decisions on these pages stand, though a later page may have refined one.

### Where the time goes

| page | question |
|---|---|
| [figures-of-0.3](figures-of-0.3.md) | How fast is release 0.3 on one machine, which bars does it meet, and what stands in the way of the rest? |
| [rotation-on-real-machines](rotation-on-real-machines.md) | Where does a full-size step's time go with the rotation? |
| [scale](scale.md) | What broke at 2,048 ranks, and what would at 16,384? |
| [sweep](sweep.md) | Where does the cost of a value jump, as one thing at a time is doubled? |
| [cliffs](cliffs.md) | What does a write cost as the array grows to 2^50 cells, and as the input grows? |
| [full-hosts](full-hosts.md) | Why are some storms slow among 32 or 128 ranks a host? |
| [short-rounds](short-rounds.md) | For each aim of short rounds and local writes: where does the time go, what is the limit, and what was tried? |
| [stored-on-fast-links](stored-on-fast-links.md) | Where does a stored round on a fast link spend its time? |
| [calls-against-their-bars](calls-against-their-bars.md) | Why do shared nodes and patterns miss their bars, and what did untuned calls cost? |
| [lost-machines](lost-machines.md) | What do checkpoints and a lost machine cost? |

### The way of a write

| page | question |
|---|---|
| [research-two-stage-routing](research-two-stage-routing.md) | What did others do, and what did we take? |
| [data-path](data-path.md) | How does a write get from its caller to its block, within a fixed budget? |
| [sampling](sampling.md) | How are hot spots found without an all-to-all? |
| [planning](planning.md) | Which ranges move, and where to? |
| [level-in-time](level-in-time.md) | How does a plan keep links even in every part of a round, and not only in total? |
| [weights](weights.md) | When does a slow host get less to merge, and what can that gain? |
| [judging-links](judging-links.md) | Who decides whether the links are fast, and from what? |
| [partitioning](partitioning.md) | What does a write cost on its way into pages and out of them, at full size and beyond the budget? |
| [cheap-passes](cheap-passes.md) | How few passes can a long input take, and why does partitioning still cost twice what it might? |
| [straight-to-pages](straight-to-pages.md) | Do thousands of partitions want write-combining buffers, and why is calm no faster on fast links? |
| [scan-and-stream](scan-and-stream.md) | How can a plan come before a long input has been read, and where does a write's time still go? |
| [pass-checksum](pass-checksum.md) | How is an input that changes between passes caught, at a third of the cost? |
| [two-partitions](two-partitions.md) | How is a write partitioned on fast links when the tiles outnumber the cache, and what stands between that and the roofline? |
| [own-writes](own-writes.md) | How do a rank's own writes reach its block without the pool, and what does that cost beside a plain loop? |
| [lending](lending.md) | How does a reader take the pages of 128 sources within its budget, and what if an input changes between passes? |
| [long-inputs](long-inputs.md) | How does a cell cross the link once when the input is many times the budget? |
| [hashed-keys](hashed-keys.md) | How can a write into 2^62 cells cost little more than sorting it? |
| [thin-traffic](thin-traffic.md) | How does a short round on many hosts send few packets? |
| [gateways-and-laps](gateways-and-laps.md) | How does a long round on many hosts take few connections and messages, and why is there still credit? |
| [rotation](rotation.md) | How do many hosts trade long messages without keeping step, and what do slow and fast links share? |
| [full-links](full-links.md) | Why did links stand idle in turn while their hosts read, and how large should a pass be? |
| [encodings](encodings.md) | How does an entry with its index fit in less than a double? |
| [open-tables](open-tables.md) | How does a merger keep its whole block open whatever rare values come, and how is a hot cell of wide values combined? |
| [integer-limbs](integer-limbs.md) | How can an exact sum cost one addition, and should a merger let records wait? |
| [packed-sums](packed-sums.md) | How does an accumulation keep a whole block's exact sums within the bound? |
| [operations](operations.md) | How do minloc and complex sums fit entries of one word? |
| [ending-an-exchange](ending-an-exchange.md) | How does a merger know that it has everything, if nobody says that it has nothing? |
| [sparse-results](sparse-results.md) | How does a result cost only what was touched, and still give a plain slice? |
| [packed-blocks](packed-blocks.md) | When is a partly full block worth a dense array? |
| [threads](threads.md) | How does a rank use several cores, and what does each further one gain? |
| [rivals](rivals.md) | Does merging within a host pay, and should the merger be the second copy? |
| [smaller-data-path](smaller-data-path.md) | Which of its mechanisms earn their lines? |

### Small rounds

| page | question |
|---|---|
| [small-rounds](small-rounds.md) | What does a tiny round cost? |
| [turns](turns.md) | Which part of that is the runtime's, and why is a cold round still slow? |
| [chain-of-waits](chain-of-waits.md) | Why does it cost 40 times as much on 64 machines? |
| [flatter-tree](flatter-tree.md) | How few levels can the tree have, before its parents take more than their share? |
| [counts-beside-entries](counts-beside-entries.md) | What is on a tiny round's critical path, and which hops can go without a guess? |
| [unstored](unstored.md) | What does the job hold of a scatter that is not stored? |
| [unstored-rounds-sync](unstored-rounds-sync.md) | Why does a round that stores nothing still wait for the disk? |

### The other calls

| page | question |
|---|---|
| [gather](gather.md) | How are values read back once for each host, with no hot link, and in the order asked? |
| [gather-by-rank](gather-by-rank.md) | What does a gather on a fast link cost, and when do sets of slots pay? |
| [whole-cells](whole-cells.md) | Why was a gather of two components slower than two gathers, and what do wide rows cost? |
| [gather-rounds](gather-rounds.md) | How does a bounded log remember rounds that commit and store nothing? |
| [reads](reads.md) | Why did a long `read` take several times as long as a request and reply in MPI? |
| [repeats-in-a-read](repeats-in-a-read.md) | How does a read ask once for each cell, in fixed memory? |
| [callers-output](callers-output.md) | When is the array that a caller supplies for its block written? |
| [patterns](patterns.md) | How do rounds with fixed indices move only values, and never give a stale answer? |
| [on-demand](on-demand.md) | How are writes partitioned that a callback makes, when nobody knows their number and each reading is dear? |
| [grids](grids.md) | How is a global (i, j, k) turned into an owner and a place, for any boxes? |
| [deposit](deposit.md) | How are particles deposited and read back by position, with the bits of their terms and without holding those? |
| [steps](steps.md) | How do many halos and allreduces share one commit, and each wait only for its neighbours? |
| [records](records.md) | How do an exchange, a broadcast and an allgather work, and how fast is a whole particle code without MPI? |
| [checkpoints](checkpoints.md) | How is a program's own state committed with its results? |
| [export](export.md) | How is a result put together from stores alone, and which round may be trusted? |

### Links

| page | question |
|---|---|
| [transport](transport.md) | Rings or sockets within a host? |
| [shared-pages](shared-pages.md) | How do the ranks of a host read each other's memory, when any of them may die? |
| [channels](channels.md) | How does each message arrive once, over broken links? |
| [networks](networks.md) | Which network do links take, when are they dialled, and how long does TCP wait? |
| [paths](paths.md) | When is a way left, and a host given up, that still answers but delivers little or nothing? |
| [hedging](hedging.md) | How is a death heard within 1 s, when a cut takes longer than that to go round? |
| [pacing](pacing.md) | How is a link kept full without flooding it? |
| [one-window](one-window.md) | What left some hosts underfed, and how small can the throttle be? |
| [receipts](receipts.md) | How does a long message cross a full link in as few packets as plain TCP needs? |

### Faults and stores

| page | question |
|---|---|
| [suspicion](suspicion.md) | Whom does a failure name, when a rank cannot tell which side of a partition it is on? |
| [founding](founding.md) | How does the log survive voters with old or empty disks? |
| [handover](handover.md) | How do survivors hear of a crash in the middle of a restart? |
| [commit-dropped-only-on-proof](commit-dropped-only-on-proof.md) | When may a recovery go on without a commit that a voter has logged? |
| [two-halves](two-halves.md) | Can any rule keep a start on empty stores from going on beside a resized part? |
| [doubts-that-no-store-settles](doubts-that-no-store-settles.md) | Which runs look to every rank like others in which the opposite is right? |
| [replaced-majority](replaced-majority.md) | Can replaced voters be kept from using the job's round numbers? |
| [succession](succession.md) | Which of two processes is the rank, when clocks differ? |
| [fencing](fencing.md) | Why did rare seeds still let an older process in, or stop the newer? |
| [seats](seats.md) | When may a later start take the place of a live rank? |
| [catching-up](catching-up.md) | How does a restarted rank get its blocks back quickly, within its memory bound? |
| [checkpoint-repair](checkpoint-repair.md) | When does a replacement get a checkpoint back? |
| [store](store.md) | What does a round pay for its disk? |
| [write-back](write-back.md) | How does a large block reach its disk without the vote waiting, and what does a store in memory cost? |
| [slow-disks](slow-disks.md) | Why did one disk with syncs of a second stop the log for good? |
| [dead-disks](dead-disks.md) | How can a round fail cleanly when no disk can record it, and how is that told from an old disk? |
| [state-files](state-files.md) | How does a start shut out an older one that only hangs, where locks do not reach across machines? |
| [passed-over-stores](passed-over-stores.md) | When must a job stop for a store that lies unused beside its own? |
| [repairs-and-formats](repairs-and-formats.md) | How did a full disk and an upgrade lose committed rounds, and why did no check see it? |
| [restore](restore.md) | How does a copy of a job become a job, with no guess about its originals? |
| [upgrades](upgrades.md) | How do the stores of every release open in a later one, and what had changed its meaning? |

### Starts and moves

| page | question |
|---|---|
| [job-id](job-id.md) | Which job does a process belong to, and who may begin one? |
| [permit-reserved](permit-reserved.md) | How does a job begin only once when two starts race, or its launcher outlives its store? |
| [joining](joining.md) | How do ranks find each other with nothing configured? |
| [other-launchers](other-launchers.md) | Which launcher has started a process, and when may it believe that it is alone? |
| [launcher](launcher.md) | How does a job leave nothing behind? |
| [named-stores](named-stores.md) | Why is nothing stored but in a named folder, and which world gets which folder of the launcher's? |
| [restarting-mpi](restarting-mpi.md) | How does a program that needs MPI outlive a rank or a machine? |
| [moves](moves.md) | How do takeovers, absorptions, drains and returns share one mechanism? |
| [spares](spares.md) | Who decides that a spare takes over a host, and how is no block given up for it? |
| [drains](drains.md) | How does a job leave a host, and go on without a spare? |
| [replacing-slow-hosts](replacing-slow-hosts.md) | When does a job move the ranks of a slow host by itself, and how does its program outlive that? |
| [resize-model](resize-model.md) | By what rule may a job resume on another number of ranks? |
| [resizing](resizing.md) | How does a job take in the stores and blocks of ranks that it no longer has? |

### In the caller's process

| page | question |
|---|---|
| [runtime](runtime.md) | Which thread drives the protocol? |
| [keeping-the-core](keeping-the-core.md) | Why was a step slower than MPI's, at less processor time? |
| [fewer-wakings](fewer-wakings.md) | Why does a write cost more among many hosts, and what does its receiving half cost? |
| [callers-process](callers-process.md) | What may the program around the library do, and why had no check tried it? |
| [callers-stack](callers-stack.md) | How can a caller do the engine's work if nobody knows where its stack ends? |
| [address-space](address-space.md) | How does a rank with no address space left still say so? |
| [fresh-pages](fresh-pages.md) | Which pages does a steady job touch for the first time, or again? |
| [unloaded-heap](unloaded-heap.md) | What does a plugin leave behind when it is unloaded? |
| [bindings](bindings.md) | How do four languages offer one contract? |
| [index-tuples](index-tuples.md) | Does a Python tuple hold cells or axes? |
| [what-outlives-a-call](what-outlives-a-call.md) | Why do Fortran's `begin`, Python's `local` and its signal handlers stay as they are? |
| [gil](gil.md) | May the Python module run without the GIL? |

### Around the library

| page | question |
|---|---|
| [observing](observing.md) | How does a user learn whom a job waits for? |
| [the-last-host](the-last-host.md) | Which host finished last, and did its cores or its link hold it? |
| [tidewater](tidewater.md) | How does the example resume after any crash, and where does its skew come from? |
| [crates-and-names](crates-and-names.md) | How is the code divided, and what are its parts called? Older pages use the names that it lists as old. |
| [build-times](build-times.md) | How is a release compiled, and which checks may run side by side? |
| [packaging](packaging.md) | How does the wheel bring the command, and how does the build do without `protoc`? |
| [the-manual](the-manual.md) | How did 37,000 words of documents become a short manual, and where did each section go? Older pages name the old ones. |

## Checks

### How it is tested

| page | question |
|---|---|
| [simulator](simulator.md) | Does the protocol hold under thousands of seeded faults? |
| [simulator-limits](simulator-limits.md) | When is a simulated job spinning, or late? |
| [chaos](chaos.md) | Do the promises hold from outside, under faults? |
| [checking-answers](checking-answers.md) | How is an answer checked that no rank can hold? |
| [code-in-the-bound](code-in-the-bound.md) | How does the code fit the memory bound, and what does a control group count? |
| [memory-meter](memory-meter.md) | How is a peak of memory measured, when the kernel counts shared pages in every reader? |
| [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md) | Why did tests with real processes fail on a busy machine, and why did a commit come 15 s after a pause? |
| [tests-that-hang-on-chance](tests-that-hang-on-chance.md) | Why does one byte more in a message turn a simulated test red, and what gave those tests more margin? |

### What independent checks found

The newest come first.

| page | question |
|---|---|
| [check-of-0.3](check-of-0.3.md) | Do particles, records, threads, moves of slow hosts and restarts under MPI keep their promises under faults? |
| [check-of-threads-and-changed-tests](check-of-threads-and-changed-tests.md) | Can threads give a wrong answer or pass the memory bound, and were tests loosened to make them steady? |
| [check-of-tests-changed-for-paths](check-of-tests-changed-for-paths.md) | Did judging paths loosen any test or judge? |
| [check-of-the-rotation-and-steps](check-of-the-rotation-and-steps.md) | Do the new exchange, steps and ids keep their promises under faults, on real processes? |
| [second-look-job-id](second-look-job-id.md) | With one id for each job, can somebody else still get a wrong sum or a second history? |
| [check-of-changed-tests-after-the-rotation](check-of-changed-tests-after-the-rotation.md) | Did the job's id, the rotation and steps weaken any test or promise? |
| [fault-tests-made-strict-again](fault-tests-made-strict-again.md) | Which fault tests had been loosened, and had that hidden a bug? |
| [outside-check-of-0.2](outside-check-of-0.2.md) | Does the code of 0.2 keep its promises, and is each changed test as strict? |
| [outside-check-of-resizing](outside-check-of-resizing.md) | Do resizing, the new calls and the new data path keep their promises when they are crossed, under faults? |
| [check-of-changed-tests-after-resizing](check-of-changed-tests-after-resizing.md) | Did resizing, halos, the scan and the new throttle weaken any test or promise? |
| [check-of-changed-tests-after-limbs](check-of-changed-tests-after-limbs.md) | Did the new data path, spares and checkpoints weaken any test? |
| [outside-check-of-the-rules](outside-check-of-the-rules.md) | Do the promises hold under load, at hundreds of ranks, through upgrades and restores, and is any weaker? |
| [seeds-after-the-rules](seeds-after-the-rules.md) | Do the model check and 93,000 new seeds pass under the rules for worlds and stores? |
| [second-look-recovery](second-look-recovery.md) | Do the rules for disputes and restores hold when somebody else tries to break them? |
| [second-look-stores-and-bindings](second-look-stores-and-bindings.md) | Do upgrades, state files, launchers and the bindings hold when somebody else tries to break them? |
| [second-look-worlds](second-look-worlds.md) | Can somebody else still get two cases summed, or a store lost? |
| [outside-checks](outside-checks.md) | What did the first checks from outside find? |
| [changed-tests](changed-tests.md) | Are the changed tests as strict as those that they replaced, and is the contract as strong? |

## Bugs

Each page `bug-*.md` tells of one, and is listed on one of the first three pages here. [The known issues](../docs/known-issues.md) are those that are still open.

| page | question |
|---|---|
| [bugs-since-0.2](bugs-since-0.2.md) | Which bugs did release 0.2 have, and what have their fixes cost? |
| [fixes](fixes.md) | Which bugs did the reviews and testers of c5f75ab find, which are fixed, and at what cost? |
| [bugs-found](bugs-found.md) | Which bugs did the tests find, and how were they cured? |
| [costs-of-the-fixes](costs-of-the-fixes.md) | What did the fixes to c5f75ab cost in time? |

## History

### Earlier figures and releases

| page | question |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | Where did the time of a full-size step go before the rotation, and how far was that from a trial? |
| [figures-of-0.2](figures-of-0.2.md) | How fast is release 0.2 on one machine, and which bars does it meet? |
| [real-machines](real-machines.md) | How does the rebuilt data path fare on 64 to 500 machines? |
| [figures-of-0.1](figures-of-0.1.md) | How fast were release 0.1 and its forerunners on one machine? |
| [real-machines-of-0.1](real-machines-of-0.1.md) | What did each step of 0.1 take there? |
| [full-size](full-size.md) | How does it do on many machines? |
| [slow-links](slow-links.md) | Where is a slow link idle, what made the odd step slow, and how do other inputs fare against MPI? |
| [surplus](surplus.md) | Why did a hot owner merge more than the plan gave it? |
| [first-path-races](first-path-races.md) | How did it fare against MPI on one machine? |
| [first-version](first-version.md) | Where did we start, and what are later versions measured against? |
| [changes-within-0.1](changes-within-0.1.md) | What changed between the four builds of 0.1? |

### Designs that were replaced

| page | question | now |
|---|---|---|
| [pairwise-schedule](pairwise-schedule.md) | Where do links stand idle, and does a schedule without credit do better? | [rotation](rotation.md) |
| [exact-sums](exact-sums.md) | How can a sum have the same bits by any route? | [integer-limbs](integer-limbs.md) |
| [local-input](local-input.md) | Can writes that stay in their own block skip the pool, how much may wait at a merger, and when may it add out of turn? | [own-writes](own-writes.md) |
| [halos](halos.md) | How are ghost cells and shared nodes merged in one round, and writes added as they come? | [steps](steps.md) |
| [stalls](stalls.md) | How long may a connection be quiet under load before it counts as cut? | [paths](paths.md) |
| [sharing-a-link](sharing-a-link.md) | How does a job keep its share beside other programs' TCP, and could a smaller throttle do? | [one-window](one-window.md) |
| [world-id](world-id.md) | How do the cases of a script stay apart when a rank fails? | [job-id](job-id.md) |
| [whose-store](whose-store.md) | Who may resume from a store, and when is the default one worth keeping? | [job-id](job-id.md) |
| [which-world-resumes](which-world-resumes.md) | Which world of a later launch gets a crashed one's results in the default store? | [job-id](job-id.md) |

The first data path ended with 841e17a. Its pages speak of a *speaker* (now the aggregator), of its *parcels* (messages of entries), and of a *lot* as all the buckets
of one merger in one sweep.

| page | question | now |
|---|---|---|
| [exchange](exchange.md) | How do the stages overlap within a fixed budget? | [data-path](data-path.md) |
| [fast-links](fast-links.md) | What happens when the cores are the limit, and not the links? | [data-path](data-path.md) |
| [pages](pages.md) | How is a large input read without stopping the link, and what does a slow host spend its cores on? | [partitioning](partitioning.md) |
| [grouping](grouping.md) | How is an input of several times the budget put in order, in few nanoseconds a write? | [partitioning](partitioning.md) |
| [marks](marks.md) | How can one sifting of the input serve all its passes? | [partitioning](partitioning.md) |
| [gates](gates.md) | How do hundreds of hosts exchange small parcels in full packets? | [ending-an-exchange](ending-an-exchange.md) |
