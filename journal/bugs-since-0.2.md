# The bugs since 0.2, and what their fixes cost

**The main job took 1% longer a step in these runs, and about 1 s longer to start.** Runs vary by more: earlier series gave 1.37 to 1.46 s for 0.2.0, and 1.42 to 1.49 s for d36e2c29. These are the median seconds of five stored steps of
`bench/throttled 8x2 200 storm --writes 2e6 --cells 2e7 --steps 5`, in three runs each, in turn, on a quiet 32-core machine. The floor is 1.28 s.

| build | runs |
|---|---|
| c0858a51, which is 0.2.0 | 1.38, 1.38, 1.38 |
| 51c28db9 | 1.35, 1.40, 1.42 |

The other costs are on each bug's page, and most were not timed. The largest:

- [An operator must declare stores lost](bug-two-halves-commit.md) without the first of two hosts, most voters, or both copies of a block.
- [Launches that nothing tells apart](bug-launchers-without-an-id.md) need a name.
- [Data keeps to the seeds' network](bug-traffic-leaves-tunnel.md) unless the fastest is asked for. [A communicator](bug-communicator-guesses-its-network.md) may need its network named.
- [A last copy that is found damaged](bug-stale-store-passes-for-current.md) while a replaced store catches up stops the job until the old store is declared lost.
- [A start on another store](seats.md) waits up to a timeout for a hung predecessor, and the first start of a stored job on several machines waits 1 s.
- [A drain or a return](bug-successor-without-blocks-keeps-its-rank.md) fetches the moved blocks twice.
- [Every rank reads its store again](bug-damage-in-place.md) in each recovery.
- [A release](bug-code-outgrows-the-bound.md) takes twice as long to build, and [Fortran's `use`](bug-fortran-assumed-rank.md) four times as long.

[Moves](moves.md) has the new design of takeovers and drains, and [another page](fault-tests-made-strict-again.md) the fault tests that were restored.

## Checks that became looser

Second readings of the changed tests found these. They have yet to be made as strict as before.

- The simulator's judges of [spinning](bug-checkpoints-called-spinning.md), [stuck](bug-long-fetch-called-stuck.md) and [late](bug-checkpoint-called-late.md) jobs allow more to checkpoints under a budget that no user can set. There they miss one of 54 planted late recoveries.
- [Four scenes of speed or statistics](tests-that-hang-on-chance.md#all-scenes-dealt-afresh) had passed only by their seeds, and hold only the usual job to their old bounds.
- The tests of restarts no longer have unnamed worlds whose script gives their ranks different stores. Those now need a name.
- The chaos test makes real syncs only in the scene that cuts the power. Its client repeats a grid's confirming round without a record of that.
- The tests of third copies lack a drain that is called off.
- The test of a first case that dies before its join has no variant in which the cases share one name. Those can still be summed.

## The bugs

[The known issues](../docs/known-issues.md) say which are open.

- [A host that returned after it was absorbed destroyed its blocks](bug-absorbed-host-returns.md)
- [An absorbed rank 0 was restarted without its input](bug-absorbed-rank-0-input.md)
- [Nobody started the rank of an absorber that had rebooted](bug-absorber-reboot.md)
- [Absorbers never took a host with more ranks than their own](bug-absorbers-refuse-larger-host.md)
- [An accumulation behind a failed round was cancelled on some ranks only](bug-accumulation-behind-a-failure.md)
- [`with world.accumulate(...)` lost Ctrl-C and a handler's exception](bug-accumulation-loses-exceptions.md)
- [An accumulation is planned from its first part, and can lack memory for wide sums](bug-accumulations-are-read-once.md)
- [Different calls, lengths and shapes committed together](bug-alike-rounds-of-unlike-calls.md)
- [An allreduce in doubt committed on one rank and failed on the other](bug-allreduce-left-halfway.md)
- [Annexed folders kept their files if the rank that had them died](bug-annexed-files-stay.md)
- [A rank could delete the proper copies in a folder that it had once annexed](bug-annexer-deletes-proper-copies.md)
- [A rank's subprocess in the background shut out its parent](bug-background-subprocess-takes-rank.md)
- [Ranks on a restored backup shut out the live ones](bug-backup-ousts-live-ranks.md)
- [A leftover `COSCATTER_DURABILITY=bare` overrode `--store` and `--resize`](bug-bare-variable-overrides-store.md)
- [A batch job with no spare left held its nodes until its time limit](bug-batch-job-outlives-its-spares.md)
- [A batch job that finished after a takeover was recorded as failed](bug-batch-job-recorded-as-failed.md)
- [The batch script lost its key under `sbatch --export=LIST`](bug-batch-script-exports.md)
- [The batch script's spare died of a hung node's lock](bug-batch-spare-shares-store.md)
- [A start listed its blocks before it fenced, and a confirmed checkpoint was given up](bug-blocks-listed-before-fence.md)
- [The news of a death waited behind the bulk of the round that it had doomed](bug-bulk-of-a-doomed-round.md)
- [Ctrl-C in a callback gave its round's failure twice](bug-callback-interrupt-fails-twice.md)
- [A drain that was called off stopped the job in silence](bug-called-off-drain.md)
- [Python: a cancelled round kept its arrays from the retry](bug-cancelled-round-keeps-its-arrays.md)
- [`pthread_cancel` of a thread within a call aborted its rank](bug-cancelled-thread-aborts.md)
- [Cases that shared a job's name, or a process, were summed](bug-cases-of-one-name.md)
- [The second case of a loop resumed the first, once `--store` was given](bug-cases-share-a-named-store.md)
- [Both holders of a deleted block stayed *catching up*](bug-catching-up-for-good.md)
- [Machines that had changed places waited for heirs, and a launcher hung](bug-changed-places-taken-for-empty.md)
- [A run without a join made the next try another case](bug-check-run-stops-retries.md)
- [The simulator called a recovery late while a checkpoint crossed narrow connections](bug-checkpoint-called-late.md)
- [Checkpoints of uneven parts needed more than four times their size](bug-checkpoint-outgrows-four-times.md)
- [Python's `checkpoint` dropped any exception of its `rounds`](bug-checkpoint-swallows-failure.md)
- [The simulator called long jobs with checkpoints spinning](bug-checkpoints-called-spinning.md)
- [Ranks whose wrapper cleared the environment each summed alone](bug-cleared-environment.md)
- [A result kept a thread and a descriptor of its closed world](bug-closed-world-keeps-thread.md)
- [The fixes' own code broke the memory bound](bug-code-outgrows-the-bound.md)
- [A join from a communicator guessed its network](bug-communicator-guesses-its-network.md)
- [A communicator's ranks each summed alone under `coscatter run`](bug-communicator-sums-alone.md)
- [A spare killed its joined ranks if they ran in a container](bug-contained-ranks-killed.md)
- [A moved store and its original both counted as one voter](bug-copy-votes-as-its-original.md)
- [A job hung if ranks crashed during a slow return](bug-crash-in-a-slow-return.md)
- [A copy that was damaged in place was never repaired](bug-damage-in-place.md)
- [A damaged file was deleted before its rank had heard of the commit](bug-damaged-file-of-an-unheard-commit.md)
- [A repair on a dead disk failed gathers and the close](bug-dead-disk-fails-gathers.md)
- [A host that was killed in its return was absorbed only after its own lease](bug-dead-takers-lease.md)
- [A job that always had `--resize` could split](bug-declaration-splits-a-resizing-job.md)
- [A default store gave a crashed case's results to another](bug-default-store-goes-to-another-case.md)
- [A block that was deleted just before its commit was never stored again](bug-deleted-block-not-stored-again.md)
- [A case in the background resumed the last one's store](bug-detached-case-resumes-the-last.md)
- [A drain gave up the only good copy of a block](bug-drain-gives-up-only-good-copy.md)
- [A drain succeeded on another job's word](bug-drain-hears-other-job.md)
- [A drain with absorbers on a shared store killed the job](bug-drain-on-shared-store.md)
- [A drain onto a full disk succeeded, and stopped the job](bug-drain-onto-full-disk.md)
- [A drain that was tried again could move only some of a host's ranks](bug-drain-splits-a-host.md)
- [Ranks moved onto a host that had just been drained](bug-drained-host-absorbs.md)
- [An earlier case sent the resuming spares away, and their own then began from nothing](bug-earlier-case-dismisses-the-spares.md)
- [After an earlier loss, a second block was given up beside a good copy](bug-earlier-loss-hides-a-good-copy.md)
- [A rank that passed `[], []` failed a scatter that was not of float64](bug-empty-lists.md)
- [A rank 0 that enlarged its input's pipe got only 4 KiB](bug-enlarged-input-pipe.md)
- [Swapping the shape and the parts of a grid aborted the program](bug-even-grid-of-a-billion-parts.md)
- [An exception in an accumulation hid the round's failure, and two steps were summed](bug-exception-hides-a-failure.md)
- [An export gave a file's group the rights of its access list](bug-export-drops-access-list.md)
- [An export failed after it had replaced the file](bug-export-fails-after-replacing.md)
- [An export did not count the log of a store that had been moved](bug-export-ignores-a-moved-voter.md)
- [An export took a restored copy together with its original](bug-export-mixes-timelines.md)
- [After a power loss, a finished export held the earlier round](bug-export-not-durable.md)
- [One unreadable block stopped every export](bug-export-stops-at-one-file.md)
- [An export from stale logs gave an older round as the last](bug-export-trusts-stale-logs.md)
- [An export made a private file readable by all](bug-export-widens-permissions.md)
- [Open: on sshfs, a resume can take itself for a second start](bug-false-second-start-on-sshfs.md)
- [A fault of an absorber during a host's return lost blocks, or stopped the job](bug-fault-during-return.md)
- [A limit on file size that fell during `local` could end the program](bug-file-size-limit-ends-program.md)
- [A finished drain came back with its host, and froze the job](bug-finished-drain-returns.md)
- [A result in another layout counted from another rank's first index](bug-first-index-of-another-rank.md)
- [A rank that misses the very first of its unnamed cases is summed with the others](bug-first-join-of-unnamed-cases.md)
- [A user's own `TORCHELASTIC_ERROR_FILE` kept a job from resuming](bug-fixed-error-file-stops-resume.md)
- [A halo refused a flat field on a rank whose boxes were all empty](bug-flat-field-of-empty-boxes.md)
- [The packaged crates do not build under a foreign `PROTOC`](bug-foreign-protoc.md)
- [A forged number of ranks made a rank allocate without bound](bug-forged-count-of-ranks.md)
- [A forked child's `add` succeeded, and its writes were lost](bug-forked-add-is-lost.md)
- [A forked child kept the room of an accumulation's scratch file](bug-forked-child-keeps-spill-file.md)
- [Fortran: a checkpoint saved the wrong bytes, and `out=` wrote over other components](bug-fortran-assumed-rank.md)
- [Fortran: a checkpoint failed once a rank had no particles](bug-fortran-empty-checkpoint.md)
- [Fortran: a checkpoint of a polymorphic variable lost components](bug-fortran-polymorphic-items.md)
- [Fortran: one periodic flag wrapped only the first axis, and a vast box had wrapped bounds](bug-fortran-rows-of-a-grid.md)
- [Fortran judged a block of several boxes by its first](bug-fortran-several-boxes.md)
- [In a sandbox, a freed input of Fortran's `coscatter_begin` crashed its rank](bug-freed-input-in-a-sandbox.md)
- [Three ways past the comparison of identities](bug-gaps-in-the-identity.md)
- [A gather of complex values on one rank and of located ones on another committed](bug-gather-of-unlike-pairs.md)
- [A halo dropped what the ghosts of an empty box held](bug-ghosts-of-an-empty-box.md)
- [The join of a job that had grown exceeded the memory bound](bug-grown-job-memory.md)
- [A job that had grown loaded a whole block for each small read](bug-grown-job-reloads-blocks.md)
- [`resume` denied rounds of a halo that had no outcome yet](bug-halo-forgets-its-doubt.md)
- [A halo's commit was lost on a rank that lacked memory](bug-halo-lacks-memory-after-commit.md)
- [A halo took operations that its items lack, and fields that overlap](bug-halo-operation-against-type.md)
- [A host that died during a drain stopped the job](bug-host-lost-during-drain.md)
- [`last_checkpoint` was *unavailable* though the rank had the index](bug-index-from-one-block.md)
- [The inner launches of several tasks resumed each other's store](bug-inner-launches-share-a-store.md)
- [A reset of rank 0's input passed for its end](bug-input-error-passes-for-end.md)
- [A restarted rank 0 got no input if that came through a socket](bug-input-through-a-socket.md)
- [Ctrl-C at the end of `with halo.begin(...)` lost the round on that rank](bug-interrupt-at-end-of-halo-block.md)
- [Ctrl-C in the last 50 ms of a wait threw the call's result away](bug-interrupt-in-last-slice.md)
- [Ctrl-C at the end of `with world.begin(stored=False)` lost the result](bug-interrupted-block-loses-unstored-result.md)
- [A call raised a handler's exception, and had changed its arrays](bug-interrupted-call-changes-arrays.md)
- [`status` overlooked a job under another of the user's groups](bug-job-under-other-group.md)
- [A stored job's join overflowed a stack of 32 KiB](bug-join-overflows-small-stack.md)
- [An upgrade that was killed on a full disk never resumed](bug-killed-upgrade-never-resumes.md)
- [A spare of the last case stopped the next](bug-last-cases-spare-stops-the-next.md)
- [A job stalled when its last seed's host was a spare](bug-last-seed-host-is-a-spare.md)
- [A script's last try was refused its store after check runs](bug-last-try-after-a-check.md)
- [Spares that a resuming job had asked for shut out most of its voters](bug-late-heirs-oust-the-voters.md)
- [A callback that panicked after another rank's got that failure twice](bug-late-panic-fails-twice.md)
- [No spare took over if rank 0's host died while a drained rank had two processes](bug-jammed-voters-grant-no-lease.md)
- [Open: two starts of rank 0 in one instant never settle](bug-two-starts-in-one-instant.md)
- [A spare did not end with its job, since one of its ranks had loaded too late](bug-late-rank-outlives-the-close.md)
- [A host that was killed as a move shut out a voter was taken over late](bug-late-takeover-in-a-move.md)
- [A launcher deleted a store that the job then demanded](bug-launcher-deletes-first-store.md)
- [The launcher deleted the voters of a job that had just grown](bug-launcher-deletes-voters.md)
- [Launchers with commits still let a job begin from nothing](bug-launcher-silent-about-commits.md)
- [A launcher's note came too late, or said too little](bug-launchers-note.md)
- [Two jobs were summed under launchers whose id is empty or constant](bug-launchers-without-an-id.md)
- [`read` panicked after a linear result was opened as a grid](bug-linear-result-opened-as-grid.md)
- [Python: a list of 64-bit integers became floats](bug-list-of-64-bit-integers.md)
- [The simulator called a job stuck while a checkpoint crossed a narrow connection](bug-long-fetch-called-stuck.md)
- [Open: a takeover stops if its host was lost just as the ranks of a drain joined](bug-loss-as-a-drain-joins.md)
- [One lost block failed every `open` of its round in another layout](bug-lost-block-fails-open.md)
- [Machines from before a resize neither caught up nor stopped](bug-machines-from-before-a-resize.md)
- [The manual's program went back to its checkpoint on one rank alone](bug-manual-goes-back-alone.md)
- [`--max-absence` missed a cut-off host, and ended a rank that waited for nobody](bug-max-absence.md)
- [A rank aborted when its memory ended short of any limit](bug-memory-ends-unseen.md)
- [A return or a drain beside a lost host took away the majority](bug-move-beside-a-lost-host.md)
- [With machines in other places, a store's name was not compared](bug-names-and-swapped-machines.md)
- [A rank kept stray copies on the disk that its neighbour needed](bug-neighbour-keeps-strays.md)
- [A new spare could not note the ranks that it took](bug-new-spare-cannot-note-its-rank.md)
- [A job gave up blocks on the word of an empty newcomer](bug-newcomers-word-loses-blocks.md)
- [Ranks behind a slowed link hear late, but they do hear](bug-news-behind-a-deep-queue.md)
- [A machine's next case passed for a restart on its default store](bug-next-case-on-a-default-store.md)
- [Two launches of `coscatter run` with one key and seeds became one job](bug-next-launch-joins-the-last.md)
- [After one refused block, a join's fetching no longer counted as progress](bug-no-progress-after-refusal.md)
- [A job that had left all its seeds' hosts never met again](bug-no-seed-left.md)
- [A name in `/dev/shm` confirmed a guess at a password](bug-notes-confirm-a-password.md)
- [Python: a checkpoint refused a NumPy integer as a round](bug-numpy-round-number.md)
- [Drained seed hosts that came back together ended the running job](bug-old-seeds-end-live-job.md)
- [A communicator was refused on one link with IPv4 and IPv6](bug-one-link-as-two-networks.md)
- [One old disk of three stopped the job as disputed](bug-one-old-disk-of-three-disputed.md)
- [One unusable store left a communicator's other ranks waiting](bug-one-unusable-store-under-a-communicator.md)
- [The only seed's host lost its disk during another's return, and stopped both](bug-only-seed-lost-in-a-return.md)
- [`open` in another layout mixed the records of two files](bug-open-mixes-two-copies.md)
- [`open` of a pinned round hung when the rank's own file was bad](bug-open-pinned-hangs.md)
- [`open` was *unavailable* for good beside a sound copy](bug-open-unavailable-beside-a-copy.md)
- [A wait wrote `out` while another open round was reading that array](bug-out-overwrites-open-input.md)
- [Python: `out=` refused padded arrays and lists of boxes](bug-out-refuses-parts.md)
- [A spare on its own old store held up the next takeover](bug-own-store-spare.md)
- [Ranks with their own variables did not meet if one ran under a tool](bug-own-variables-under-a-tool.md)
- [A panic with an accumulation open ended the whole job](bug-panic-in-an-accumulation.md)
- [A panic in the drop of an input hid the round's failure](bug-panic-in-an-inputs-drop.md)
- [Split communicators, and the ranks' own small worlds, resumed each other](bug-parts-of-a-launch-share-a-store.md)
- [One shortage of memory failed a pattern's complex rounds for good](bug-pattern-out-of-memory-for-good.md)
- [Reads of two pinned rounds loaded a whole block for every chunk](bug-pinned-reads-thrash.md)
- [The first command of a pipeline was taken for the script](bug-pipeline-leader-taken-for-script.md)
- [The pool never gave its pages back](bug-pool-keeps-its-pages.md)
- [Posts fill the seeds' links during a recovery](bug-posts-fill-the-seeds-links.md)
- [Cases that differed in the variable `PREFIX` were summed](bug-prefix-tells-no-cases.md)
- [The printed command to resume began a new job](bug-printed-command-starts-afresh.md)
- [A rank under `perf record` did not meet the others](bug-profiled-rank-never-meets.md)
- [`wants_checkpoint` gave the last answer again after `outcome`](bug-question-answered-twice.md)
- [A spare took a rank back from a successor that was alive](bug-rank-taken-back-from-its-successor.md)
- [A stale call for heirs took back a rank that the job had released](bug-stale-call-for-heirs.md)
- [Ranks of one program had different names, and waited out the join](bug-ranks-that-never-meet.md)
- [Recordings could be changed by other users](bug-recordings-follow-the-umask.md)
- [Open: a host whose link has recovered is spared for several more steps](bug-recovered-link-stays-spared.md)
- [A rank gave up a copy that its owner wrote again in mid-fetch](bug-refetch-gives-up-copy.md)
- [An accumulation committed without the adds that it had refused](bug-refused-add-still-commits.md)
- [A start was refused for a block that was stored during its roll call](bug-refused-amid-the-last-fetch.md)
- [A refused start left empty stores on the wrong timeline](bug-refused-start-marks-empty-stores.md)
- [A start that was refused had first ousted a block's last holder](bug-refused-start-ousts-a-holder.md)
- [Reinstalled seed hosts started afresh, and ousted the live job](bug-reimaged-seeds-start-afresh.md)
- [A job with only checkpoints kept repaired files for good](bug-repaired-files-orphaned.md)
- [Counting repeated keys in a sparse array took 2.5 kB a key](bug-repeated-sparse-keys.md)
- [A job with a replacement from elsewhere did not resume](bug-replaced-job-never-resumes.md)
- [A launcher with `--replace` joined whichever case was running](bug-replacement-of-the-next-case.md)
- [The report blamed the wrong machine after machines had changed places](bug-report-blames-wrong-host.md)
- [After a resize, the report had none of the earlier rounds](bug-report-loses-rounds-before-resize.md)
- [Open in part: upgrades on a full disk waited for ever](bug-reserve-starves-upgrade.md)
- [A new store's reserve took the room that its state needed](bug-reserve-takes-the-states-room.md)
- [Python: `join(resize=True)` was refused](bug-resize-as-a-flag.md)
- [A resized launch began a later case from nothing](bug-resize-begins-a-later-case.md)
- [A resize deleted a block's second copy before it had made a new one](bug-resize-deletes-second-copy.md)
- [`--resize` in the command of two hosts refused a new disk](bug-resize-refuses-a-new-disk.md)
- [A resize took stores that it could not read for missing](bug-resize-takes-errors-for-absence.md)
- [A NumPy array that was resized during a call killed its rank](bug-resized-array-kills-its-rank.md)
- [A job that had resumed with `--resize` ended its healthy ranks](bug-resized-job-ends-its-survivors.md)
- [Each move in a resized job stood still for half the join timeout](bug-resized-job-moves-late.md)
- [A host that lost its disk during another's return stopped both](bug-restart-beside-a-return.md)
- [Open: a restart lets a move go on without third copies](bug-restart-in-a-move-skips-third-copies.md)
- [A restart on two replaced stores went on without its checkpoint](bug-restart-on-replaced-stores.md)
- [A voter that restarted after a failed move forgot its leases](bug-restarted-voter-forgets-a-lease.md)
- [`restore` hung after a host had died while it was restoring](bug-restore-behind-dead-readers.md)
- [`restore` hung when one copy gave EIO and the other's holder was dead](bug-restore-hangs-on-read-error.md)
- [`store restore` reported success before the blocks were on the disk](bug-restore-not-durable.md)
- [Python: a restore into some fields overwrote the others](bug-restore-overwrites-other-fields.md)
- [A job that had once been restored did not resize without one rank's state](bug-restored-job-without-one-state.md)
- [A job that had used spares and an absorber did not resume on all its machines](bug-resume-after-spares-and-absorbers.md)
- [A resume on all machines ignored the spares' stores](bug-resume-ignores-spares.md)
- [Python's `halo.resume(v)` merged the round of `u` into `v`](bug-resume-takes-another-fields-round.md)
- [A resumed job refuses its own machine on a new disk](bug-resumed-job-refuses-own-machine.md)
- [After a resume with replacements, another case was summed into the job](bug-resumed-replacement-drops-the-site.md)
- [Reinstalled seed hosts began from nothing beside a job that was resuming](bug-resuming-job-loses-to-empty-seeds.md)
- [An absorber rebooted during a return, and nobody started the returning rank](bug-return-blocks-a-take-back.md)
- [A host that returned during an election ousted running ranks](bug-return-in-an-election.md)
- [A script that passed over its first case took the next to the other ranks](bug-script-passes-over-its-first-case.md)
- [One wrapper kept its ranks apart, and an `unset` did not](bug-scripts-changes-compared-whole.md)
- [Open: a second start on a new, nearly full shared store holds up all rounds](bug-second-start-on-a-nearly-full-share.md)
- [A single seed whose name was a loopback address on its machine was never reached](bug-seed-is-own-loopback-name.md)
- [A seed's name that had gone stranded the job](bug-seed-name-gone.md)
- [A seed refused `coscatter status` while slow stores were opening](bug-seed-vacant-while-stores-open.md)
- [A job that had left its seeds could take in no empty disk and no new spare](bug-seedless-job-takes-no-machine.md)
- [Launchers with the same old `--replace=ID` summed two cases](bug-shared-stale-id.md)
- [Absorbers' shares joined apart, and split a drained host](bug-shares-join-apart.md)
- [Reinstalled seeds still began afresh while two hosts of three were paused](bug-silent-beacons.md)
- [Python: an accumulation wrapped a single value in silence, and copied it for every write](bug-single-value-cast.md)
- [A gather that skips exceeded the memory bound](bug-skipping-gather-beyond-bound.md)
- [Each turn that waited kept a whole slab](bug-slab-for-each-turn.md)
- [Open: a takeover among 256 machines took 23 s](bug-slow-takeover-among-256.md)
- [A job on snapshots of volumes does not fence its hung originals](bug-snapshots-beside-hung-originals.md)
- [A spare that died in a drain left a rank with no launcher](bug-spare-dies-in-drain.md)
- [The spare of a closed job joined the next one](bug-spare-of-last-job.md)
- [A spare was refused by ranks that were started by hand](bug-spare-of-ranks-started-by-hand.md)
- [A spare that was started for the next case joined the last](bug-spare-of-the-next-case.md)
- [After a takeover, the printed commands did not resume the job](bug-spare-prints-useless-resume.md)
- [The only spare took one of two small hosts, and the job stalled](bug-spare-takes-half-a-host.md)
- [After takeovers, the next batch job started from step 0](bug-spares-stores-left-behind.md)
- [A sparse result took the memory of its whole block](bug-sparse-result-turns-dense.md)
- [`outcome` called a committed round cancelled](bug-stale-cancellation.md)
- [An old `--replace=ID` let two cases be summed](bug-stale-id-waives-comparisons.md)
- [A store that a rank had left passed for its current one](bug-stale-store-passes-for-current.md)
- [A stalled start kept an annexed folder locked](bug-stalled-annexer-keeps-lock.md)
- [A start took the wrong history, or began a new one](bug-start-passes-over-another-history.md)
- [A first start failed in a folder of the mode 1733](bug-store-in-unlistable-folder.md)
- [A sparse stored scatter aborted a rank that was short of address space](bug-store-queue-aborts.md)
- [A launcher trusted a stranger's file in its store](bug-strangers-bookmark.md)
- [After a shrink, a full disk never gave up its stray copies](bug-stray-copies-after-shrink.md)
- [A job waited for a host that was lost while a move's successors fetched from it](bug-successor-without-blocks-keeps-its-rank.md)
- [Open: a process that is replaced during a restore can outlive its job](bug-superseded-in-a-restore.md)
- [A rank that was taken back ended its machine, or could not get its folder](bug-take-back-ends-its-machine.md)
- [The manual promised more of TCP's limits than kernels give](bug-tcps-limits.md)
- [Third copies came too early, and went too early](bug-third-copies-too-early.md)
- [Tidewater resumed a storm that had other steps](bug-tidewater-resumes-another-storm.md)
- [Two refusals did not hold under `torchrun`](bug-torchrun-is-unguarded.md)
- [By default, data left the seeds' tunnel](bug-traffic-leaves-tunnel.md)
- [A returning launcher never ended after its return had failed](bug-turned-back-launcher-stays.md)
- [Two finished drains revived each other](bug-two-drains-never-end.md)
- [Two parts of one job both committed](bug-two-halves-commit.md)
- [Two leases together replaced most voters](bug-two-leases-replace-most-voters.md)
- [Under the umask 777, stores and keys had the mode 000](bug-umask-takes-owners-rights.md)
- [The simulator's umpire could not read the labels of blocks](bug-umpire-reads-no-labels.md)
- [Hung writers on a shared store were not always fenced](bug-unfenced-writers.md)
- [Files that a crash had left unfinished stayed in annexed stores](bug-unfinished-files-in-annexed-stores.md)
- [Two reads of one unreadable file made a holder's other blocks *unavailable*](bug-unreadable-file-blocks-holder.md)
- [A read error on an owner's file stalled its partner, though the block was in memory](bug-unreadable-file-stalls-partner.md)
- [An unreadable last copy held up all rounds without an error](bug-unreadable-last-copy-hangs.md)
- [Open: a copy that was never used hides its original from a resize](bug-unused-copy-hides-its-original.md)
- [An upgraded job split after a handover that 0.2.0 had logged](bug-upgrade-ignores-a-handover.md)
- [A vacated copy hid its original from a resize](bug-vacated-copy-hides-its-original.md)
- [valgrind reported an uninitialised argument of `epoll_pwait`](bug-valgrind-and-epoll.md)
- [A variable that only a script's last command had did not tell its case apart](bug-variable-of-the-last-command.md)
- [A layout that is too large failed as *out of memory*](bug-vast-layout-out-of-memory.md)
- [A rank vouched for blocks that it had wrongly given up](bug-vouching-for-given-up-blocks.md)
- [A fenced process that woke could call an expired block *lost*](bug-woken-process-calls-block-lost.md)
- [A strided section, a wait and `coscatter_touched` could write to a committed block](bug-writes-to-a-results-block.md)
