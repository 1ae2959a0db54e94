# Changes between the builds of 0.1

Four builds called themselves 0.1.0. This is their changelog, with the steps from each to the next. [CHANGELOG.md](../CHANGELOG.md) goes on from the last.

## From c5f75ab to 152685a9

Only fixes. [The journal](fixes.md) has a page for each, and the README has the [known issues](../docs/known-issues.md).

**Upgrade `coscatter run` before the library, or give it `--store`.** A launcher of c5f75ab does not know the new format, and deletes a crashed job's default store.

### Changed

- A restart kills what its rank has left running in other sessions too, such as a daemon. `observe` has `LAUNCH`.
- Under `mpirun` and `srun`, a script that can't keep its notes in `/dev/shm` is marked in its soft `RLIMIT_LOCKS`. From its second command on, it joins only ranks with the same command.
- The wire: a rank that is joining also says which case its last world was, whether it closed that, whether its command recurs, and whether it has lost notes. In Python, a setting whose `str` raises is a `UsageError`.
- On a file system that other machines may share, a restart on another machine, after a reboot or after a start that saved nothing waits for 128 KiB of room, unless `COSCATTER_FENCED=yes`. There `state` is a byte longer until a start's first save.
- The wire's version is 14: a roll call gathers tombstones. A job of several ranks with a key and no store leaves one at its close, an empty file `.coscatter-closed-*` in `TMPDIR`. To resume a backup of its stores after that, delete the tombstone that the error names.
- A plugin that has joined with the static library stays loaded after `dlclose`. Python's `refuse` takes any object.
- A rank also holds a write lock of `fcntl`'s on its `state`, and may make a file `coscatter-takeover` for a moment. The shared library stays loaded after `dlclose`.
- A running rank without address space fetches a deleted copy only once it has room. Until then its close fails as *out of memory*.
- Fortran's `coscatter_begin` reads its whole input before it returns, to copy a small one or to take a checksum. It calls the new `coscatter_begin_checked`.
- The wire's version is 13: a recovery can tell ranks that their job has closed. The text of `Error::InDoubt` no longer names a deadline.
- A job stops as *log lost* if a voter has logged a commit that an epoch on copied stores has failed, or as *forked* if that epoch has a later scatter. One copy among its stores is enough. A store on another device, or at another path after a reboot, counts as copied for that.
- The wire: the posts of a rank that is joining say which case of its script it is. Under a launcher the library notes that it was loaded. `coscatter run` holds a file in memory for each rank (`observe::CaseLog`), and under `mpirun` and `srun` a rank's script has one in `/dev/shm`.
- A script that tries a case again with another command must raise `COSCATTER_RESTARTS`, also if the first try never joined. A rebooted machine joins ranks that wait for a later case only with their command, or with a subfolder of the launcher's store.
- The wire: a frame's header has 60 bytes, with its sender's clock, how late that ran, and how fast its link is. Orphans plead with a sibling. The ranks that share copies with a host's first rank ping it while it is idle.
- A restarted rank deletes its expired blocks only once all ranks have caught up, or a disk of its host is full, and keeps them as `orphaned-*` if a kept block is lost. The saved state of a store that was copied records in which epochs.
- The wire: posts and claims say which world their process means. `coscatter run` sets `LAUNCH_OF_COSCATTER`, and `observe` has `launch_variable`.
- Under a launcher, ranks that run one program need the same `COSCATTER_JOB`, and all need the same subfolder of the store that `coscatter run` gave.
- A script that restarts its rank with another command line, working folder or store must raise `COSCATTER_RESTARTS`.
- In the launcher's default store, a world with fewer ranks than the launch has a subfolder of its own, and a bare world counts its closes there.
- Under `coscatter run`, all machines need the same list of seeds, spelt alike. So two jobs with one key and one seed in common no longer merge.
- A world of one that asks for `stored` needs a store or a key.
- The release build compiles all but the core for size, with fat LTO, and takes longer. A budget under 12 MiB sets up to 1 MiB more aside.
- After *forgotten*, call again. restart.md used to say to go back to the checkpoint, which could put one rank out of step.
- Ranks whose seed is taken find rank 0 at a local socket of its user's. A rank that runs as user 65534 in a user namespace is a host of its own.
- A join is refused if the limit on descriptors is too low beside the process's other worlds.
- On two hosts, hot ranges move within a host, and `Stats::weight` is always 1.
- A store's `job` says whether its close kept it or gave it up.
- The wire: a post names the process or the seed that it is for. The handshake also covers a digest of sample messages, and posts and the answers to `coscatter status` are encrypted and carry a MAC. Earlier builds are refused.
- A process whose store has a commit that the running ranks lack waits while its rank's own process answers. If those ranks have no log without it, it stops as *forked* 3 s later than before, or a timeout more. Greetings and the roll call have new fields.
- A whole job that had not closed stops as *unfenced* on copies of most voters' stores, unless it sees that the old processes have ended, or the new `COSCATTER_FENCED=yes` vouches for that. In a running job only the ranks on copies now stop so, and survivors wait. The saved state ends with about 60 bytes and a path that say where its writer can be found. Earlier states of format 5 are read; earlier builds refuse the new ones untouched.
- In a stored job each rank saves a commit, also a gather's, before it tells its caller. That is one more sync in each round.
- The saved state and the blocks have format 5: an epoch records its ancestors, and a rank the last commit that it gave, and its last yes if it stopped in a `close`. Earlier stores are refused untouched. The messages of a recovery have changed too.
- The join counts the descriptors that the program holds, and may refuse a `ulimit -n` that it took before.
- Every world has its thread for logs from the join on, and one for lookups if a seed has a name.
- In C, Fortran and Python, a `begin` with bad arguments opens a round, and the failure comes from `wait`. C has `coscatter_begin_refusal`.
- With the launcher's default store, a restarted rank is refused once a world has closed there without it. A named store goes on in its last `after-close-N`.
- A new store's `state` is empty until all ranks have joined.
- With no launcher in sight, a join is refused if one launcher's variables say that the rank is alone and another's that it is not.
- The wire: bulk goes in fragments on slow links, voters are told of ranks that are late to answer, and posts carry a digest of the roster.
- `read` and `read_into`, and Python's `touched`, can give `NoMemory`, whose text now covers them.
- A budget under 32 MiB sets up to 5 MiB more aside for the code, so its buffers are smaller.
- The wire: a refusal of a rank's claim says whether its rival is only recalled from a disk.
- A job that is started again stops with `Stop::CannotJoin` if a store of its last run lies beside a rank's own and no rank has it.
- After a restart with a lower `COSCATTER_KEEP`, the older rounds are loaded when they are opened, and expire also when a round fails as *disk*.
- Dropping a world waits for its disk for at most 3 s.
- Fortran: indices of assumed size or assumed rank no longer compile, nor does a vector subscript in `coscatter_begin`. Values must lie as their indices do. Building the module needs the compiler's `ISO_Fortran_binding.h`.
- Fortran refuses `transpose(structures%component)`: put it in brackets. Python refuses NumPy's complex numbers as the fill of a real round.
- Fortran: every array has an assumed shape, so an assumed size or rank no longer compiles, nor do values or blocks of unusual ranks (coscatter.f90 lists the others). A pointer to a component of structures is refused when the call runs. Each `use coscatter` takes about a second longer to compile.
- The libraries for C, Fortran and Python allocate from a heap of their own, which adds the crate `dlmalloc`. Rust programs can choose it as `coscatter::Allocator`.
- Python's `local` raises `NoMemory` where it would be a plain copy that passes the memory bound. Blocks are mapped from 4 KiB on. Python's `scatter` is not refused for the rounds that are open.
- A `begin` that only dropped rounds stand in the way of waits for the oldest, and is *in doubt* at its deadline.
- In a forked child `last_committed` and `kept` are refused, and in Rust panic.
- C has `coscatter_read_array` and `coscatter_refuse_with`, and cuts the text of an error at 4 KiB. In C++, `coscatter_array_of(all)` takes only types that are known to be contiguous.
- The log tells a complex sum from a real one of twice the components. Ranks that mix the two get a *mismatch*, and a real one does not open as complex.
- In Python, up to 70 small blocks whose `local` is used hold a descriptor each.
- `wait` is refused in a callback. Python's `wait` raises a round's failure each time that it is called, and `join` refuses an intercommunicator.
- Logs are delivered by a thread of their own, also to the program's `tracing` subscriber, which gets their fields as text. While that is blocked, lines beyond 256 KiB are dropped.
- A caller blocks its signals while it drives the engine or holds a lock that the engine needs. One with less than 128 KiB of free stack does not drive it.
- The join also counts a descriptor for each link of a rank on a host with fewer ranks than others, and may refuse a `ulimit -n` that it took before.
- Ranks that join from a communicator agree on their key by Diffie-Hellman, which changes the two allgathers' contents and adds the crate `x25519-dalek`.
- `Stop` has `Forked`, `Diverged`, `Unfenced` and `MayHaveClosed`. The store of another run gives `Forked`, and no longer `Disagreement`.
- A running job refuses a restarted rank whose `COSCATTER_JOB` differs from its predecessor's.
- A rank's folder and files are private to their user (modes 0700 and 0600). A store is refused if another user owns it or could have prepared its path, or if one of its files is a symbolic link.
- A block's file ends with a mark of 12 bytes, written once its sync has succeeded. A block without it is written again at the next start.
- A running rank looks at its files once a second, and renews their times. It stops if its `state` is replaced by another file.
- A world of one with a key keeps its temporary store when it is dropped without `close`, as larger worlds do.
- Ranks of different users on one machine count as different hosts, and talk by TCP.
- `coscatter run` exits with 1 if output could not be written, and with 141 if its reader left. A second signal kills the ranks only 1 s after the first (Ctrl-C: 0.2 s).
- A `close` removes a store in the temporary folder of `coscatter run`, which the ranks find in `TEMPORARY_COSCATTER_STORE`.
- A stored world that joins from a communicator needs a store. A plain join under `mpirun` or `srun` warns if it has none, and is refused under `mpiexec -pmi-port`.
- All ranks name a store, or none does. The wire: a rank's greeting to the seeds says which.
- Under a key that comes from `mpirun` or `srun`, a rank without a named store takes up no history. `~/.coscatter/key` must be private.
- A program that calls the C library from an interpreter is named after its script, or not at all.
- A recording's `place` has the job's `history`. `observe` has `TEMPORARY_STORE`, `LAUNCHED_RANK` and `Superseded`, for launchers.
- Long reads from several threads take turns, unless one is stuck.

### Fixed

- While a rank was dead, a neighbour's read of a living rank on another host could crawl, and end as *unavailable*.
- On a shared file system without locks, a start on another machine could miss the old process's last commits, and two starts at once could lose the log. `coscatter-replacement` now has a stamp in its name.
- One of two hosts that was restored from a tested backup dropped the last commit, if the test had made a scatter, was killed as it joined, lacked a store, began on backups of two epochs, or was one of over 64.
- The printed command works after `coscatter` was installed anew. With `--key-file`, a job that is resumed in a later world can restart its ranks. `coscatter report` shows a resumed job's earlier launches.
- A script's case could be summed with another if it was repeated after its `close`, if a join had failed at once, or in spite of `COSCATTER_JOB` under `dlopen`. Ranks that had one command no longer join if only some change it. Programs under one `dlopen` host must set one name, or none.
- Under `ulimit -s unlimited`, a call could overflow a coroutine's stack.
- A restarted script could resume and delete a later case of the default store, if each case had its own key, or after a purge of `TMPDIR`. `observe` has `earlier_closes` and `EARLIER_CLOSES`.
- A restarted script could be summed with another case, if a rank had once missed a case, or if a command recurs in the script.
- Under `mpirun` and `srun`, another user who filled `/dev/shm`, or took a name there, could get a script's cases summed with each other after a failure.
- A join in a library's constructor under `dlopen` hung. It now fails at its timeout, and says why. A bare world that is closed under `dlclose` no longer stalls, or loses the note of its close.
- In Python, a signal handler's exception could fail a round as *bad input* while a list was converted, or be lost while `join` read its settings.
- A host that was restored from a tested backup stopped the job as *forked*, if the backup was of a crash in the midst of a commit.
- A job that had moved, and whose voters had mostly lost their `state`, named its sound stores as *forked*. It stops as *log lost*, and names the others.
- After a restart, only 23 later runs of failures kept their reasons, where 24 are promised.
- On a full shared file system without locks, a rank that hung in a save can no longer overwrite the state of its next start.
- The next run sets aside the temporary store of a rank that was killed in a `close` that went through. It used to resume the closed job, or stop as *log lost*. If the store may be a backup, its rank stops and names it.
- As a partition healed, an acknowledgement could take a detour that was still cut, and a healthy rank was named.
- `coscatter status --job` could show another job with the same key (`observe::Job::ranks` is new). The error for a temporary store that is not private advised removing it.
- A restarted rank could splice two replies to a reader of its own host, which then got other cells' values.
- A job that was started from a rank fell apart into worlds of one, each with a wrong sum, if its ranks set their process titles, or under `mpiexec -pmi-port`. Its join is now refused. A compiled wrapper called `hydra_pmi_proxy_*` did the same, and is no longer taken for a launcher.
- Under `mpirun` or `srun` with a given key and seeds, one leftover process turned the job's next launch away.
- A `close` with no descriptor to spare removes its temporary store and counts as a close, so the next job does not resume it.
- A lowered `ulimit -n` ended a running rank when another restarted on a new host.
- A round in an `atexit` handler or a static destructor could panic, and end its rank.
- A start on a copy waited for the hung disk of its original, and a rank for that of a store beside its own.
- Swapped machines started from nothing beside stores whose `state` was gone, empty or unreadable.
- Python's `local` works for a block larger than `ulimit -f`, and no longer takes the descriptors that the store needs.
- A rank without address space could keep restarted ranks waiting for their blocks, or abort as it served them or fetched its own.
- Another user who had locked a readable `state` kept its rank from starting.
- Each `dlclose` leaked 64 KiB.
- A plugin that freed a young world in its destructor could hang `dlclose`. One that joined with the static library leaked at each load, until its host aborted.
- Python's `join` took the `repr` of bytes, or of a path other than `pathlib`'s, for the store's name, so a restart could find nothing. A setting that is no UTF-8 is now refused.
- A bare close at the limit on threads kept the script's next case from joining. Under `ulimit -v`, a join aborted if a thread's stack only just fitted.
- Python's `refuse` put its rank out of step if it was given an exception, or a text with a lone surrogate.
- One rank's layout that no memory could hold is a *mismatch*, and not *out of memory*.
- A restarted rank without memory for its kept blocks stops as *cannot join* after a timeout of tries, and says why.
- The file in memory of a dropped result could stay open, if another thread was taking a `local`.
- On a shared file system that locks for each machine apart, old ranks could wake, commit, and overwrite the state of the job's next start, also if that had found `state` damaged.
- A job whose stores had once been moved, or whose machines had been renamed, could commit a failed round or stop for good when one old disk came back.
- Most voters on a tested backup of the running epoch failed a round that their hung predecessors then committed.
- One of two hosts that was restored from a tested backup dropped a last gather, a scatter that was open at the backup, or any last scatter if the backup was a snapshot on the same machine or had been tested four times.
- A `close` that every log showed as decided ended in doubt, and blamed a deadline, on a rank that had missed it.
- A survivor of a refused recovery was never found again, if its parent had restarted and the sibling that spoke for it hung.
- A replaced process that woke in an epoch which no other rank had stored could stop the job as *log lost*.
- A close counted twice if two ranks started on copies of one store, so that the job was not stopped as *unfenced*.
- With a deadline, a `begin` behind dropped rounds was refused on one rank alone, which put that rank out of step.
- Fortran refuses an array with a stride of 0, or of over a terabyte, as gfortran gives a `bind(C)` procedure for what `pack` has allocated.
- In C, Fortran and Python, small results no longer stay resident when they are freed.
- Python's `local` of a kept round is no longer refused after those of many older results were taken.
- Python raises the exception of a signal handler that has uninstalled itself, or is a `partial` or a callable object, also while `tag`, `fill` or a box is converted.
- Fortran's `coscatter_begin` no longer commits other numbers when gfortran frees its copy of a component under the open round.
- In a script of several cases, a rank that had died before its join, timed out in it, or been restarted bare or on an emptied disk had its case summed with the others' different one.
- Large rounds no longer become ten times as slow once the way between hosts has grown longer. A first round among distant hosts whose delays vary is less often that slow.
- After a link has slowed in a running job, a kill is no longer heard 6 s late in the following round too (bug 43).
- A link of 1 Mbit/s that stays full no longer has its queue grow with a dozen senders, so that a kill was heard after 10 s.
- With 20 or more senders to such a link, a kill was heard after up to 20 s or more. They now rest between fragments, and it is mostly heard within 1 s, but sometimes after 5 s (bug 43).
- A read no longer ends as *unavailable* while its reply is still arriving.
- A link that suddenly slows gets a living rank named as *unreachable* less often: a host's ranks have as much more time to answer as its frames are seen to wait. But a host that falls silent behind such a queue is now named later than promised (bug 43).
- One host with a slow link among fast ones heard of a kill after up to 17 s, and got rounds refused with no fault. A distant host slowed rounds severalfold (bug 43).
- A silent host whose parent paused was named late (bug 45).
- The late answer to a search for a detour could make the next stall look like a cut (bug 50).
- Every rank whose parent was dead dialled the voters and the seeds. Now one of each host does, and tells the others of an epoch that they have missed (bug 70).
- A join that cannot open `state` names that file.
- One host that was restored from a backup which had been started, as to test it, could drop the last commit or stop the job.
- A restore with an empty store and a missed one, or a missed one whose job had restarted, went on from lost blocks and deleted the restored ones.
- After 64 epochs, a store from before a restore stopped the running ranks of a job of two hosts.
- A rank that has crashed or rebooted no longer joins another world of its launch than the one that it means, and two launches with one key no longer shut each other out.
- A wrapper that is called like a launcher no longer splits a job into worlds of one.
- A world of one no longer commits as stored where no restart can find it.
- Neither a serial tool nor a full disk splits the launcher's default store, and the tool's close no longer has an open job's stores removed.
- `coscatter report` leaves out the rounds that a restore has undone.
- The memory bound holds with budgets under 12 MiB too, in the shared library as well.
- Machines that come back to a running job in each other's places name the stores beside theirs, and no longer call their blocks *lost*.
- Another user's local sockets no longer stall a rank that looks for rank 0.
- A rank that runs as user 65534 in a user namespace no longer takes other users' sockets, folders, links or files for its own.
- A `state` that others could read is replaced, so that whoever opened it cannot lock the store later.
- A rank cannot make its view of a neighbour's pool writable.
- A limit on descriptors that is lowered for a while no longer ends a running rank at the next restart of another.
- Several worlds in one process share its limit on descriptors.
- A panic or Ctrl-C no longer hides *bad input* from its caller.
- Weights no longer add more to a fast link than the planner allows.
- On two hosts, one rank no longer merges all of a hot block.
- Copies from earlier in the same run no longer win over the newer stores beside them.
- The printed command to resume no longer deletes a kept store that a run with `--store` has closed.
- Two jobs that share a key no longer merge when a rank of one gets a port that the other had.
- A process on a store from before a restore, or of another run, could oust the live process of its rank before it was refused itself. And a leftover process of another run could get a whole job refused on its real stores.
- Machines that have changed places are noticed also with the library's default stores, and in a job of several programs.
- A whole job that was restarted on copies of its stores, while the old processes only hung, could fail a round that those then committed.
- A restore that missed one voter, which was one scatter ahead, went on from that scatter, which read as *lost*. It now stops as *log lost*, with no store changed.
- Rounds went on committing into a store that had been moved away. They now fail as *disk* until it is back.
- `outcome` no longer gives another call's commit for a cancelled call in doubt. Neither asking about an old failure, nor two calls in doubt, cancels a call on one rank alone.
- Two small changes to an input between its readings no longer cancel in the checksum.
- Fortran no longer misreads an `associate` name for a pointer or a transpose of a component, a section of such a pointer, or such arguments of the layouts' calls (bug 08).
- Fortran reads an allocatable that `pack` or `reshape` has made rightly, or in [a few cases](../docs/known-issues.md) refuses it.
- Python's `local` keeps to the memory bound under `ulimit -f` and `-n`, and however many results are held (bug 40).
- A signal handler that interrupts `malloc`, `free` or `fork` does not hold up its rank (bug 47).
- With little address space left, no call aborts on a new thread, a long read goes on in small steps, and a holder survives the fetches of a repair (bug 30).
- Cancelled calls that are still held leave room for the retry, a grid in doubt is given again though a later round has failed, and Python's `scatter` is a round on all ranks or on none.
- The next case of a script does not join the survivors of the last if its store has another folder, or found a job with them if it has another name.
- Python raises a signal handler's exception that came while it converted arguments.
- An election does not wait for the program's `dlopen`, and silent strangers give up the descriptors that the store needs.
- No write is lost under a budget of over 1.3 TiB.
- Hot cells of a sparse array take no table or tile each, and a second round on 2^56 cells or more does not hang.
- Records that wait at a merger no longer keep their whole messages, beyond the memory bound.
- Any number of threads can read or scatter within the memory bound, and a read that waits its turn is not *unavailable*.
- A rank that retries alone after a death hears its failure, whatever the other callers do.
- However many ranks have restarted, failures and `status` name the one that is still away.
- A crash late in a long `close` fails that round, and leaves nobody in doubt.
- The only detour round a cut is found in time among many hosts.
- In a large job, ranks whose parent was dead filled a core and the memory of rank 0 (bug 70).
- Stalls under load caused needless resends and detours (bug 50).
- A short pause as a partition healed got a rank of the larger side named (bug 45).
- On full, slow links a kill was heard after up to a minute, and a living rank was named as unreachable (bug 43).
- `coscatter report` added up two jobs that share a key (bug 67). It and `coscatter status` printed a host name's escape codes.
- The printed command to resume dropped the job's settings (bug 65).
- A restarted rank 0 found its input already read.
- Variables inherited from an outer launcher split a job into worlds of one, and a rank's subprocess could take its place.
- A communicator's world with `COSCATTER_DURABILITY=stored` and no store kept its rounds where no restart found them.
- Survivors never found a replaced seed at its new address.
- `coscatter bench` forgot a wrong answer when it resumed, and exited with 0.
- A restart was refused a store's lock if its killed predecessor took over 5 s to go.
- `coscatter run` deleted its temporary store if the program's library had another format.
- One seed whose name did not resolve kept every restart out.
- Programs that call the C library from one interpreter resumed each other (bug 62).
- Under `coscatter run`, a second world resumed the first (bug 59).
- Rounds were lost if only some ranks named a store (bug 52).
- `coscatter run` never ended if it inherited a blocked SIGCHLD (bug 36), and it restarted a superseded rank.
- A requeued Slurm job, or a second MPICH run, resumed or joined another run (bug 10).
- One `scancel` gave ranks no grace (bug 07).
- A `coscatter run` inside a rank resumed and deleted a job in a subfolder of the outer default store. It now takes one only from `--store`, and its own is cleaned up if it is killed. `observe` has `is_temporary`.
- `coscatter status --job` goes on past a world that does not answer.
- `coscatter report` does not take a test of a backup for a restore, once the job has gone on.
- A `coscatter run` inside a rank took the outer launch's seeds, key and store, so that two jobs became one.
- A program that its script ran under `timeout` or `setsid` got no signal and no grace, and outlived a restart of its rank. As the rank itself, `timeout` no longer triples a request to stop.
- `coscatter run` killed the reader of its output, or dropped output, and exited with 0 (bug 06). It broke lines over 64 KiB.
- `coscatter run` deleted unclosed stores in a subfolder of its temporary one (bug 05).
- With stdin and stdout closed, what a program printed overwrote its store (bug 04).
- Builds whose messages differ joined one job, in which every round then failed.
- Another user could freeze a rank by sending a descriptor to its local socket.
- Another user who took a seed's port could read and change a job's results.
- Weights that would overload a link are granted only in part.
- A full btrfs stopped the log, and refused the restart.
- A job that was refused for its number of ranks or its settings changed the stores.
- Another user could read and destroy the owner's files through a link in the store, and could hold a store's lock.
- Blocks that were deleted under a running rank went unnoticed. They are now stored again, also if only their owner's memory has them.
- A run on a hard-linked copy of a store overwrote the original, and a job overwrote its own hard-linked backup.
- Files in use looked old to a scratch purge, and a job whose `state` was purged never committed again.
- A store deleted a user's own files whose names began like its own, and the close of a temporary one deleted any.
- A failed start, or an exception, deleted a temporary store with its commits.
- A block or a job's name whose write had failed counted as stored after a restart.
- Fortran and C could merge, read or gather into a committed block, and Python's `begin` read an `array.array` that could still change.
- A `World::grid` that committed after a doubt left its rank without the layout.
- The restart loop of the documents, with `World::grid`, ended in a *mismatch* after a failed read, and a bare Tidewater exited if a rank died during its reads (bug 64).
- Python's `local` of a block under 2 MiB was a copy beyond the memory bound (bug 40).
- A roll call that straddled a handover stopped the log (bug 28).
- On slow disks one restart founded epochs for ever, and a rank 0 that was cut off failed one more round (bug 27).
- A rank of another `COSCATTER_JOB` joined a running job on an empty store.
- A `close` that went through read as failed after a restart (bug 14).
- A process with the store of another run ousted the live process of its rank, before it was refused.
- After a restore and before its first commit, a store from before it stopped the running ranks, and not its own.
- A restore that missed one voter's store went on from lost blocks, and deleted the restored ones.
- A `close` could both fail and go through, when most voters hung and were started on copies of their stores.
- The next run of a program revived a job that had closed, and summed both runs' writes (bug 12).
- Voters that restarted on copies of their stores failed a round which their hung predecessors then committed, under a surviving rank.
- The store of an earlier run stopped a running job, or replaced its history (bug 11).
- After a restore, one store from before it made every rank delete the rounds committed since (bug 51).
- Old voter disks dropped a commit that every caller had heard (bug 02).
- A commit vanished under a running caller when a replaced process woke (bug 01).
- The key of a world that joined from a communicator was sent in the clear, though SECURITY.md said that it is never sent.
- A slow signal handler silenced its rank.
- Under a low limit on descriptors, one short pause could use them up for good.
- Without root, many ranks on a host called each other unreachable.
- Every program crashed in the join under valgrind.
- A blocked stderr, its lock, or a blocked `tracing` subscriber hung a round or made a healthy rank unreachable.
- A caller with a stack of 32 KiB crashed in a brief round.
- A program with 2 MB or more of thread-local variables crashed in the join.
- Blocks were unmapped unseen by MPI's registration cache.
- A call that a binding refused ignored its deadline.
- C++ read views with strides as contiguous.
- A panic or Ctrl-C hid the failure of its round, and a `wait` in a callback could cancel a round on some ranks only.
- Python, and Fortran's read, copied all indices beyond the memory bound (bug 40).
- Fortran could not open a complex sum and aborted on a null communicator, and C lost its last error at exit (bug 37).
- A Python rank stayed after Ctrl-C, and a second thread that waited for a round got an error (bug 35).
- In Python, a gather or a pattern's round in a callback hung the job (bug 24).
- Ranks could differ in a grid's components, and a chunk took half cells (bug 61).
- Python merged into a copy, dropped masks, opened a real sum as complex and let a `fill` overflow (bugs 18, 60).
- `scatter_from` put an unsigned index of 2^63 or more in another cell than `scatter` does (bug 16).
- Fortran took transposed cells in a chunk, misjudged other tables, and gave a line of boxes wrong bounds (bug 17).
- Fortran dropped the writes of arrays of assumed size, and failed rounds for empty temporaries (bug 09).
- Python dropped the masks of rows in a class that is no `Sequence`, and the imaginary part of a NumPy fill (bug 60).
- Fortran took another component for `transpose(structures%component)` (bug 08).
- Fortran misread components of structures, pointers to them and `associate` names, and wrote over their neighbours (bugs 08, 58).
- A temporary store was resumed if its rank had been killed between the close and its removal.
- Copies from an earlier placement of the ranks could fill a disk, and keep the job from ever joining or committing.
- Resuming with a lower `COSCATTER_KEEP` passed the memory bound, and freed nothing on a full disk.
- A disk that hung outlasted the join's timeout, the deadline of `close`, and a drop.
- A job whose machines had changed places started from nothing, or called blocks lost, beside its own stores.
- Out of address space, streamed scatters, gathers, patterns, `scatter_from`, reads and Python's `touched` aborted the process, and a scatter could fail as *inconsistent*.
- A partner that had restarted served no reads from its copy while the owner was down.
- A merger on a stalled link could hold three blocks of results, where the memory bound leaves it two.
- A join that timed out soon after its store had opened, or among several seeds, named ranks that were not missing.
- Where clocks differ, a rank that came back on an old disk could get a living rank named as *restarted*.
- Budgets of 12 to 24 MiB keep to the memory bound.
- Copies and most voters leave a machine also if it has several network cards, containers or no shared memory.
- A `close` succeeded without storing again the blocks that had been deleted.
- A job resumed from old copies of its stores while the newer ones lay beside them.
- A program named like `mono3d` was taken for an interpreter, and `coscatter report` panicked on a closed pipe.
- With `--max-restarts`, lines that rank 0 had read stayed in its pipe.
- The launcher's folder looked old to a purge, and an emptied `state` was not written again.
- A restarted rank joined its program's second world as if it were the first.
- A refused upgrade left a new store for which the old version was refused too.
- A job started from nothing beside its stores of an earlier format, or in a saved copy of the launcher's folder.
- What a program printed to a closed output could overwrite a committed block.
- After a close that had outwaited a slow disk, `coscatter run` deleted the next world's commits.
- A rank answers `coscatter status` while it verifies its store.
- Fortran gives an error for a null communicator in a spawned process too.
- Another user who takes a seed's port no longer keeps the ranks of rank 0's machine from joining.
- A second `begin` behind one with bad arguments could be a round on that rank alone.
- While the program was in `dlopen`, a first warning, a lookup of the seeds or a byte from another user stopped the engine.
- Another user's connections could use up a rank's address space.
- One pause could still use up a rank's descriptors if the program held many of its own.
- An owner with little address space left aborted when many ranks read its block.
- A signal handler that interrupted the growth of a chunk of `scatter_from` could silence its rank.
- Python's first call with an array raised the *inexact* flag.

## Up to c5f75ab

The first version.

- **Scatters** by sum, max, min and bitwise or, on 32- and 64-bit floats and integers, with cells of several
  components and even or explicit layouts. Float sums are exact, and rounded once.
- **More operations:** bitwise and and xor; minloc and maxloc, which keep the winner's integer payload; and complex sums in C, C++, Fortran and Python.
  `BadInput::OrOnFloats` is now `BitwiseOnFloats`.
- **Gathers** read any cells from blocks that the callers hold, in a round that stores nothing and expires no result. Existing stores stay readable.
- **Patterns:** indices are given once, and later scatters and gathers move only values, with the same bits.
- **Writes made on demand:** with `scatter_from` a callback makes them for a range of particles at a time, so they need no array.
- **Grid layouts** in up to three dimensions: ranks name their boxes, in C or Fortran order, and callers use global indices that may wrap around. Results have the box's shape.
  Rust's `read` now takes indices of any type, so a literal beyond 32 bits needs a suffix.
- **Long reads** take a sixth of the time that they did, or less. `read_into` fills a slice of the caller's. After an error, the output of `coscatter_read` may hold anything.
- **Sparse results:** a block holds only the cells that were touched, so an array may have 2^50. `touched` walks them, and
  `merge_into` folds them into the caller's own block. A write's cost levels off as the array grows.
- **Hot spots** are found by sampling and merged at intermediates, within a fixed memory budget. Links are evened out in each part of a round, those of hot owners too.
- **Float sums that stay in a rank's own block, nearly in order,** as a mesh's do, are added up as they are read, and stay exact.
- **A slow host merges less**, by as much as it finished late, from the second long round on. `Stats::weight` says so.
- **Short rounds send few packets:** one message for each pair of hosts, however many ranks they have, and fewer still on many hosts.
  A caller who waits for one keeps its core awake, unless other work wants it.
- **Links stay full** on hundreds of hosts: plans are level in time, and a slow host keeps sending.
  A connection that stalls for a few seconds under load seldom causes resends or detours. A real cut under load is gone round after about half the timeout.
- **Rounds** commit everywhere or nowhere, in order, and can overlap with computing.
- **Recovery** from killed ranks, cut links, lost disks and the restart of a whole job. A kill is heard within 1 s also just after a cut.
- **Languages:** Rust, C, C++, Fortran and Python, under `mpirun`, `srun` or `coscatter run`.
- **Vector instructions** are chosen at run time, or by `COSCATTER_SIMD`. Answers have the same bits with any.
- **Tools:** `coscatter run`, `key`, `bench`, `status` and `report`. The report draws each host's traffic over the time of a round.
  It and the benchmark name the host that finished last, by how much, and whether its cores or its link held it.

Changed on purpose, for those who built from an earlier source:

- **A rank keeps its views of its neighbours' pools, and its tables and buffers,** also while rounds of other layouts take turns. In its second round it touches
  what later ones may need, in malloc's heap and for a slow disk too, so most of a steady job's later rounds touch no fresh page. Its resident
  size can be larger than before, within [what to ask for](../docs/running.md#how-much-memory-to-ask-for). `coscatter bench --json` gives `page_faults`.
- **Small rounds of a mesh code need no plan in any decomposition,** once one plan has learnt each rank's neighbours. Before, only the next host on either side
  counted as near; now a job that is cut into slabs needs that one plan too. `coscatter bench bricks` is such a round in three dimensions.
- **Fortran's `coscatter_pattern_gather` and `coscatter_merge_into` refuse a box of another shape,** as `coscatter_gather` does. Before, a transposed one was misread.
- **Fortran's `coscatter_scatter_from` takes a located fill,** as the other scatters do. Before, it refused one as being of another type.
- **No call depends on the caller's floating-point mode.** Before, `merge_into`, the reading of settings and the statistics
  could trap, as under `gfortran -ffpe-trap`, and `merge_into` rounded and flushed subnormals as its caller did.
- **An input that changes between two passes fails the round** as bad input. Before, writes could be doubled or dropped.
- **Python's `local` is a copy-on-write view**, as is the new `Scattered::local_copy` in Rust. Before, `np.add.at(result.local, ...)`
  ignored the read-only flag and changed what other ranks read.
- **A forked child never waits for its parent's threads.** Before, it could hang in `local`, or in Python's `Pending.wait`.
- **A store belongs to one job.** It records the job's name: `COSCATTER_JOB`, by default the file name of the program or script.
  Another name is refused. Before, any program resumed whatever job it found. Rank 0 now says when a job resumes, and from which round.
- **A refused job changes no byte of a store that has lost its job's name.** Before, it wrote its own name there, and locked the right job out.
- **Python programs that are no script no longer resume each other.** `-c` is named by a digest of its code, `-m` by the module's full name, and
  `python .` by its folder. A notebook, a prompt or a program on standard input resumes only if `COSCATTER_JOB` is set.
- **`coscatter run` keeps its default store** if the job committed something and did not close, and prints the command that
  resumes it. Before, it always removed that store.
- **A world that joins from a communicator is bare**, unless a store or a durability is named, and says so once. Before, it wrote
  to a temporary store that no later job could find. Set `COSCATTER_STORE` to keep its results.
  A world of one that names no store, durability or key is bare too, without a word.
- **The data path is new.** Writes are partitioned by tile into a pool of shared memory, which the ranks of a host read in place, so a rank
  needs address space for its neighbours' pools. A round ends by counts over the tree: hosts that have nothing for each other exchange no
  message and open no connection. Answers have the same bits, and the memory bound is the same.
- **Ranks of one host must reach each other's local sockets.** If a sandbox parts them, they no longer fall back on TCP: the peer is
  unreachable, and a warning says to give them other names by `COSCATTER_HOST`.
- **Statistics** have five more counts: `entries_sorted`, `entries_streamed`, `entries_relayed`, `entries_rerouted` and `narrowings`.
  `sampling` now includes the first pass of partitioning, and `bytes_shared` leaves out what is read in place.
  `first_sent`, `last_sent`, `last_received`, `flowing`, `working`, `link_full` and `timeline` say when entries flowed, and what held them.
- **A result counts cells as its scatter did.** With a `first_index`, `read`, the local cells, the hot ranges and the bounds of
  Fortran's pointer now count from it, also after `open` and after a restart. Before, they counted from 0 (in Fortran from 1)
  whatever the scatter had said. Ranks may still differ in it.
  `coscatter_block` has a new last field, so C and Fortran programs must be compiled again.
- **Python's arrays are read-only** from `begin` until `wait`, and during `scatter`. A change in between used to commit a mixture.
- **The input of `begin` is dropped by `wait`**, on the caller's thread, and no longer by the engine as soon as it has been read.
- **A block too large for memory no longer fails the round.** `local` makes the dense slice, and it is what fails: with a panic in
  Rust (`try_local` gives `Error::NoMemory`), `COSCATTER_NO_MEMORY` in C and Fortran, and `NoMemory` in Python.
- **`written_values` in a recording** is the exact number of touched values. It was a sampled estimate of those unequal to the fill.
- **A partition never gets a rank of the side with most voters named.** A round fails as *unreachable* only once most voters
  cannot reach that rank either, which adds up to 0.6 s to a silence, within the promised times. If the rank answers them, the round goes on.
- **An older process stays shut out when all other ranks restart**, since their stores record who the members were.
- **Every file of a store has a magic and a version.** A store of another format is refused, with every byte untouched. Before, it
  was taken for damaged, and wiped. Stores from before this change are refused too.
- **Old disks are noticed after rounds that a rank voted against**, also if failing disks had acknowledged those unsaved: the job stops with *log lost*.
  Before, it could lose the commit that followed them. The first commit after unsaved failures waits until most voters have saved them.
- **Of three starts of a rank within a second, one that has been outranked stays out.** Before, wrong wall clocks could let it in after a newer one had joined.
  The saved state and the blocks have version 4, and earlier stores are refused.
- **Damaged files are set aside**, and deleted only once good copies are durable. Those without one stay, as `orphaned-*`.
- **A restarted rank does not join while its disk refuses its blocks.** It tries again, and rounds fail as *disk* meanwhile. Before, it
  joined without them, and one more lost disk lost committed rounds. A copy that turns out damaged is now fetched again too.
  While a kept block is a copy short, the rank warns, and `status` lists it under `short_of_copies`.
- **Blocks are written back while their round runs**, and the files of expired blocks are used again. A running rank's store
  therefore keeps the room for one more round, which it used to give up and take again.
- **A slow disk only delays.** Before, voters whose syncs took over 0.7 s could keep a restart or a round from ever ending.
- **A block is loaded, sent, checked and freed in small steps**, so catching up a large one holds up no heartbeat.
- **Running out of address space fails the round as *out of memory***, on every rank. Before, the rank could abort, or be *unreachable*. Under a limit,
  a round now needs a sixteenth of the budget free. If a joining rank lacks address space or descriptors, the others stop with `Stop::CannotJoin` and its cause. Before, they timed out.
- **`coscatter bench` measures memory exactly**, and without a thread. Before, it could count hundreds of MiB of its neighbours' pools as a rank's own.
  It also reports the resident sizes that a scheduler sees. `observe::before_unmap` tells a memory profiler of the arrays that bypass the allocator.
- **A restarted rank 0 whose clock is behind no longer hangs** after several of its predecessors died in the middle of one recovery.
- **Tidewater has an estuary**, which traps over 30% of its writes on under 0.1% of the cells. It prints that skew and its step times.
  It has a grid layout, makes its writes on demand and gathers the peak depth, so its rounds no longer overlap its computing. Its digests are new.

The README lists the known limits.
