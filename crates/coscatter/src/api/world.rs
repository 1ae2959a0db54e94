//! One rank's handle on its job.

use crate::api::chain::{self, Chain, Suspended};
use crate::api::input::{self, Index};
use crate::api::item::Item;
use crate::api::options::Options;
use crate::api::pattern::Pattern;
use crate::api::rewritten::Rewriting;
use crate::api::scattered::StoredLayout;
use crate::api::scattered::{Commit, Scattered};
use crate::bootstrap::config::Config;
use crate::bootstrap::world_id::Joining;
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use crate::os::logs::Logs;
use crate::os::spare;
use crate::progress::engine::{self, Running};
use crate::progress::requests::{End, Message};
use coscatter_base::{Cells, CheckpointRecord, Collective, JobConfig, Layout, Op, Rank, Roster, Round, Spec};
use coscatter_core::CheckpointIndex;
use coscatter_core::node::{Answer, Call, Request, Status};
use coscatter_data::combine::Element;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// One rank's handle on its job.
///
/// A *collective* call is a round, and all ranks must make the same ones in the same order. Any
/// thread may call; if several make collective calls, it is up to the program to order them.
///
/// A job ends with [`close`](World::close). Dropping a world without it stops this rank at once,
/// which to the others is a crash. In a forked child, calls give [`Error::Usage`].
pub struct World {
    pub(crate) engine: Running,
    pub(crate) rank: Rank,
    pub(crate) job_config: JobConfig,
    pub(crate) timeout: Duration,
    restarted: bool,
    job: String,
    /// Stands in for the current roster in a forked child.
    first_roster: Arc<Roster>,
    suspended: Suspended,
    /// That of the checkpoint which was last asked for.
    pub(crate) last_index: Mutex<Option<(Arc<CheckpointRecord>, Arc<CheckpointIndex>)>>,
    may_resize: bool,
    /// See [`Joining::reservation`].
    _reservation: Option<Arc<CloseOnFork>>,
    /// By their digests: the layouts of kept rounds that had other ranks.
    pub(crate) stored_layouts: Mutex<BTreeMap<u64, Layout>>,
}

/// A rank that has opened its store and its sockets, and is greeting the others.
pub struct StartedJoin {
    settings: coscatter_base::Settings,
    engine: Running,
    job: String,
    reservation: Option<Arc<CloseOnFork>>,
    relay: tracing::Dispatch,
    called: Instant,
}

/// Joining, and who is in the job.
impl World {
    /// Joins the job, and returns once all ranks have. Collective, but not a round.
    ///
    /// A restarted rank joins in the same way. It has caught up when this returns: see
    /// [`restarted`](World::restarted), [`last_committed`](World::last_committed) and [`open`](World::open).
    ///
    /// Ranks join only if they have the same [`Config::job`] and [`Config::world`]. A process can use a name once: for another join,
    /// raise [`Config::restarts`] to join the same world again, or name the next.
    ///
    /// # Errors
    /// [`Error::Config`], [`Error::Io`], [`Error::JoinTimeout`] or [`Error::Stopped`].
    pub fn join(config: Config) -> Result<World> {
        let config = crate::os::stack::boxed(|| config.completed())?;
        World::finish_join(&config, World::start_join(&config)?)
    }

    /// Joins ranks that can already talk: [`Config::introduce`], and then [`join`](World::join). Collective.
    ///
    /// A third allgather tells all ranks if one cannot start, as when its store is unusable. So none waits for it.
    pub fn join_by(
        config: Result<Config>,
        rank: usize,
        size: usize,
        mut allgather: impl FnMut(&[u8], &mut [u8]) -> std::io::Result<()>,
    ) -> Result<World> {
        let config = crate::os::stack::boxed(|| Config::introduce(config, rank, size, &mut allgather))?;
        World::finish_join(&config, Config::share_start(World::start_join(&config), size, allgather)?)
    }

    /// The part of a join that can fail on this rank alone.
    #[doc(hidden)] // For Python, which waits on another thread than it calls MPI on.
    #[inline(never)] // The caller's stack may be small.
    pub fn start_join(config: &Config) -> Result<StartedJoin> {
        let called = Instant::now();
        coscatter_os::standard_streams::occupy()
            .map_err(|error| Error::from_io("opening /dev/null for a closed standard stream", error))?;
        let ancestor = crate::observe::ancestor_in_place_of(config);
        let joining = if ancestor.is_none() { Joining::begin(config)? } else { Joining::default() };
        crate::os::threads::check_that_they_start(config.join_timeout.max(engine::DISK_PATIENCE))?;
        let logs = Logs::enter(config.rank, config.log)?;
        crate::os::loader::stay_loaded();
        for problem in &config.unresolved_seeds {
            tracing::warn!("{problem}, so this rank does without it");
        }
        let settings = config.settings()?;
        if let Some(pid) = ancestor {
            let problem = format!(
                "is inherited from process {pid}, which is running as that rank, and would be shut out; start a \
                 rank's own subprocesses with COSCATTER_RANK=0 and COSCATTER_SIZE=1"
            );
            return Err(Error::bad_setting("COSCATTER_RANK", problem));
        }
        config.check_store()?;
        joining.demand_id(config)?;
        if config.is_bare_unasked() && config.rank == 0 {
            tracing::warn!(
                "this world is bare: its results are lost if a rank dies. Set COSCATTER_STORE to keep \
                 them, or COSCATTER_DURABILITY=bare to do without this warning"
            );
        }
        config.force_simd()?;
        crate::os::allocator::allow_idle(settings.job_config.stocked_heap_bytes());
        let engine = engine::start(config, settings, &logs, &joining)?;
        Ok(StartedJoin {
            settings,
            engine,
            job: joining.job,
            reservation: joining.reservation,
            relay: logs.subscriber(),
            called,
        })
    }

    /// The part that waits for the other ranks.
    #[doc(hidden)]
    #[inline(never)]
    pub fn finish_join(config: &Config, started: StartedJoin) -> Result<World> {
        let StartedJoin { settings, engine, job, reservation, relay, called } = started;
        let _logs = Logs::enter_again(relay);
        let patience = config.join_timeout.saturating_sub(called.elapsed());
        let Some((first_roster, restarted)) = engine.requests.joined_within(patience, config.join_timeout)?
        else {
            if let Some(refusal) = &engine.refusal {
                return Err(Error::clone(refusal));
            }
            return Err(Error::JoinTimeout { missing: engine.requests.status()?.unreachable });
        };
        // Such a launcher restarts no rank. So this is a script's next run, and a rank of the last one has crashed.
        let is_derived = config.key.as_ref().is_some_and(crate::Key::is_derived);
        if restarted && is_derived && !config.names_store() && config.mpi_start.is_none() {
            let problem = "is not set, and ranks of an earlier run in this launch are still there; \
                           to restart a rank into their job, give all ranks COSCATTER_JOB and COSCATTER_STORE, or a key and COSCATTER_DURABILITY=bare";
            return Err(Error::bad_setting("COSCATTER_KEY", problem));
        }
        let world = World {
            engine,
            rank: settings.rank,
            job_config: settings.job_config,
            timeout: settings.timeout,
            restarted,
            job,
            first_roster,
            suspended: Mutex::default(),
            last_index: Mutex::default(),
            may_resize: config.resize,
            _reservation: reservation,
            stored_layouts: Mutex::default(),
        };
        // Not by `last_committed`, which would show that the program resumes.
        if let Some(Commit { round, tag, .. }) = world.kept().pop().filter(|_| config.rank == 0) {
            tracing::warn!("resuming the job `{}` from round {round}, which has the tag {tag}", world.job);
        }
        Ok(world)
    }

    /// Which rank this is, from 0.
    pub fn rank(&self) -> usize {
        self.rank.index()
    }

    /// The number of ranks.
    pub fn size(&self) -> usize {
        self.job_config.size as usize
    }

    /// The job's id. A later start resumes the job if it has this as its [`Config::job`].
    pub fn job(&self) -> &str {
        &self.job
    }

    /// The number of hosts. It can change when a rank restarts elsewhere.
    pub fn hosts(&self) -> usize {
        self.roster().topology().hosts()
    }

    /// The host of `rank`, if there is such a rank. Hosts count from 0 in the order of their lowest ranks.
    pub fn host_of(&self, rank: usize) -> Option<usize> {
        (rank < self.size()).then(|| self.roster().topology().host(Rank(rank as u32)).index())
    }

    /// The name of the host of `rank`, if there is such a rank.
    pub fn host_name(&self, rank: usize) -> Option<String> {
        self.roster().member_infos().get(rank).map(|member_info| member_info.host.name.clone())
    }

    /// Whether the job has a history from before this process.
    pub fn restarted(&self) -> bool {
        self.restarted
    }

    /// The most memory that this rank uses, if no round has larger blocks than `layout`.
    ///
    /// It is the budget plus a multiple of the largest block, whatever the skew or the input's size.
    /// Shared memory and socket buffers count; the caller's input does not.
    pub fn memory_bound_bytes(&self, layout: &Layout) -> u64 {
        self.job_config.memory_bound_bytes(layout, self.roster().topology().primaries(self.rank).len())
    }

    /// What this rank knows about the job right now, such as who is being waited for. Not collective.
    pub fn status(&self) -> Result<Status> {
        self.engine.requests.status()
    }

    pub(crate) fn host(&self) -> coscatter_base::Host {
        self.roster().topology().host(self.rank)
    }

    fn roster(&self) -> Arc<Roster> {
        self.engine.requests.roster().unwrap_or_else(|| self.first_roster.clone())
    }
}

/// Rounds.
impl World {
    /// Merges all ranks' values into a new array, `values[i]` into the cell `cells[i]`. Collective.
    ///
    /// If the layout has k components, there are k values for each index, next to each other. A
    /// rank may have no writes. The input is read in place, and never changed.
    ///
    /// # Errors
    /// [`Error::Failed`], on every rank, for bad input on any of them or for a rank that is
    /// unreachable or restarted. [`Error::Cancelled`] behind an open round that failed.
    /// [`Error::InDoubt`] if there is a deadline. After the first two, call again to retry.
    ///
    /// ```
    /// # use coscatter::{Config, Fault, Layout, Sum, World};
    /// # let world = World::join(Config::from_env()?)?;
    /// let grid = Layout::blocks(2, world.size());
    /// let masses = [1e100, 1.0, -1e100];
    ///
    /// let error = world.scatter(&grid, Sum, &[0_u32, 0, 2], &masses).unwrap_err(); // There is no cell 2.
    /// assert!(matches!(error.fault(), Some(Fault::BadInput { .. })));
    ///
    /// let sum = world.scatter(&grid, Sum, &[0_u32, 0, 0], &masses)?;
    /// assert_eq!(sum.local(), [1.0, 0.0]); // Adding from left to right would lose the 1.
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    ///
    /// [`MinLoc`](Op::MinLoc) and [`MaxLoc`](Op::MaxLoc) take a value and its payload as two components:
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Located, MinLoc, World};
    /// # let world = World::join(Config::default())?;
    /// let grid = Layout::blocks(2, world.size()).with_components(2);
    /// let distances = [(0.5, 7), (0.25, 9), (0.25, 8)].map(|(value, payload)| Located { value, payload });
    /// let nearest = world.scatter(&grid, MinLoc, &[0_u32, 0, 0], Located::<f64>::flat(&distances))?;
    ///
    /// let untouched = Located { value: f64::INFINITY, payload: i64::MAX };
    /// assert_eq!(Located::pairs(nearest.local()), [Located { value: 0.25, payload: 8 }, untouched]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn scatter<I: Index, T: Element>(
        &self,
        layout: &Layout,
        op: Op,
        cells: &[I],
        values: &[T],
    ) -> Result<Scattered<T>> {
        self.scatter_with(layout, op, cells, values, Options::new())
    }

    /// Like [`scatter`](World::scatter), with a tag, a fill, a deadline or a first index. Collective.
    pub fn scatter_with<I: Index, T: Element>(
        &self,
        layout: &Layout,
        op: Op,
        cells: &[I],
        values: &[T],
        options: Options<T>,
    ) -> Result<Scattered<T>> {
        let _call = crate::OneCall::enter();
        self.expect_scatter(layout, values.len().max(cells.len() / layout.dimensions()));
        let answer = input::lend(cells, values, options.first_index, |input| {
            let input =
                Rewriting::new(&options, layout, T::values(values)).apply((&self.job_config, layout), input);
            let call = Call::Scatter { spec: options.spec(layout, op), layout: layout.clone(), input };
            self.call(call, options.deadline)
        })?;
        Scattered::new(&self.engine.requests, self.rank, layout, answer)
    }

    /// Prepares indices that stay the same for many rounds. They are not needed afterwards. Not collective.
    ///
    /// # Errors
    /// Only those of a world that has ended. What is wrong with the indices or the layout fails, on all ranks,
    /// every round that uses the pattern. So does a lack of memory for it.
    pub fn pattern<I: Index>(&self, layout: &Layout, cells: &[I]) -> Result<Pattern> {
        self.pattern_with(layout, cells, 0)
    }

    /// Like [`pattern`](World::pattern), with the index that means cell 0: see [`Options::first_index`].
    pub fn pattern_with<I: Index>(&self, layout: &Layout, cells: &[I], first_index: u64) -> Result<Pattern> {
        self.prepare(layout, input::cells(cells), (first_index, false))
    }

    /// Like [`pattern_with`](World::pattern_with), but it leaves out any index beyond the array: see [`Options::skip_outside`].
    pub fn pattern_skipping<I: Index>(
        &self,
        layout: &Layout,
        cells: &[I],
        first_index: u64,
    ) -> Result<Pattern> {
        self.prepare(layout, input::cells(cells), (first_index, true))
    }

    fn prepare(&self, layout: &Layout, cells: Cells, (first_index, skips): (u64, bool)) -> Result<Pattern> {
        let make = if skips { coscatter_data::Pattern::skipping } else { coscatter_data::Pattern::new };
        let (requests, host) = (self.engine.requests.clone(), self.host());
        requests.commit_state()?;
        spare::make_room();
        let prepared =
            crate::with_default_floats(|| make((&self.job_config, host), layout, cells, first_index));
        Ok(Pattern::new(requests, (self.rank, self.job_config), prepared))
    }

    /// Takes this rank's place in the next round, and fails it everywhere as bad input. Collective.
    ///
    /// It is for a caller that finds its own arguments wrong, and must not leave the others waiting.
    pub fn refuse(&self, why: &str) -> Error {
        self.engine.requests.refuse(why)
    }

    /// Like [`refuse`](Self::refuse), with the deadline of the call whose place it takes.
    #[doc(hidden)] // For the bindings.
    pub fn refuse_within(&self, why: &str, deadline: Option<Duration>) -> Error {
        self.engine.requests.refuse_within(why, deadline)
    }

    /// Ends the job, and removes the default store of `coscatter run`. Collective. Closing again does nothing.
    ///
    /// # Errors
    /// It is a round like any other, and can fail as one. The world is then still open.
    pub fn close(&self) -> Result<()> {
        match self.call(Call::Close, None) {
            Ok(answer) => Err(self.engine.requests.hand_over(answer)),
            Err(_) if self.engine.requests.is_closed() => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Stops this rank as dropping the world does, though other threads still hold it. Their calls end with an error.
    #[doc(hidden)] // For Python, whose threads share a world.
    pub fn leave(&self) {
        drop(self.engine.requests.send(Message::Halt(End::Dropped)));
    }

    pub(crate) fn expect_scatter(&self, layout: &Layout, values: usize) {
        self.engine.requests.expect_scatter(&self.job_config, layout, values);
    }

    /// Begins a `call` whose values have this `shape`.
    pub(crate) fn chain(
        &self,
        call: Collective,
        shape: &[usize],
        deadline: Option<Duration>,
    ) -> Result<Chain<'_>> {
        spare::make_room();
        Chain::begin((&self.engine.requests, &self.suspended), (call, shape), deadline)
    }

    pub(crate) fn call(&self, call: Call, deadline: Option<Duration>) -> Result<Answer> {
        self.engine.requests.call(call, deadline, None)
    }
}

/// What has been decided. None of these calls is collective.
impl World {
    /// Waits for a round's outcome, such as that of a round in doubt, and gives it if it committed.
    ///
    /// With no deadline here, the world's applies. If a call was in doubt and this gives its failure,
    /// the caller has heard of it, and its next call is the retry. The commit of a `wants_checkpoint` ends that call.
    /// Otherwise asking changes nothing.
    /// A gather, a checkpoint or a `close` that went through is given as `None`: it commits no array. So is an unstored scatter,
    /// unless this rank's call was left in doubt or dropped: that can be opened until the next call.
    ///
    /// A call in doubt that is cancelled leaves its number to a later call. The number still means the
    /// cancelled one here, until that has been given and the next call made, or the later one is in doubt too.
    ///
    /// # Errors
    /// [`Error::Failed`], [`Error::Cancelled`], [`Error::InDoubt`] or [`Error::Expired`].
    pub fn outcome(&self, round: Round, deadline: Option<Duration>) -> Result<Option<Commit>> {
        let requests = &self.engine.requests;
        match requests.ask(deadline, |ticket| Request::Outcome(ticket, round)) {
            Ok(Answer::Committed { record, .. }) => {
                chain::hear_of_commit(&self.suspended, round);
                Ok(Some(Commit::of(&record)))
            }
            Ok(Answer::Gathered(..)) => Ok(None),
            Ok(other) => Err(requests.hand_over_outcome(round, other)),
            Err(_) if requests.closed_in(round) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The last scatter that this rank knows to have committed.
    ///
    /// # Panics
    /// In a forked child, as [`kept`](Self::kept) does.
    pub fn last_committed(&self) -> Option<Commit> {
        self.try_last_committed().unwrap_or_else(|error| panic!("{error}"))
    }

    #[doc(hidden)] // For the bindings, which can give an error.
    pub fn try_last_committed(&self) -> Result<Option<Commit>> {
        let last = self.try_kept()?.pop();
        self.engine.requests.note_resumption(coscatter_base::Resumption::Commit);
        Ok(last)
    }

    /// The committed rounds that can still be opened and read, oldest first.
    ///
    /// # Panics
    /// In a forked child, which can't know.
    pub fn kept(&self) -> Vec<Commit> {
        self.try_kept().unwrap_or_else(|error| panic!("{error}"))
    }

    #[doc(hidden)] // For the bindings, which can give an error.
    pub fn try_kept(&self) -> Result<Vec<Commit>> {
        spare::make_room();
        Ok(self.engine.requests.commit_state()?.kept().iter().map(Commit::of).collect())
    }

    /// The result of a kept round, or of one that the last checkpoint names. `T` and `layout` must be the round's own.
    ///
    /// With [`Config::resize`], and for a round that had another number of ranks, any layout of the same shape will do.
    /// This rank's block is then fetched from the old ones.
    ///
    /// It counts cells from the first index that this rank gave to that round.
    ///
    /// # Errors
    /// [`Error::Lost`] if this rank's block is. [`Error::Failed`] or [`Error::Expired`] for a round
    /// that is not kept. [`Error::Usage`] for one with no outcome yet, or another type or layout.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Options, Or, World};
    /// # let world = World::join(Config::from_env()?)?;
    /// # let grid = Layout::blocks(2, world.size());
    /// world.scatter_with(&grid, Or, &[1_u32, 1], &[0b01_u32, 0b10], Options::new().tag(41))?;
    ///
    /// let last = world.last_committed().unwrap();
    /// assert_eq!(last.tag, 41);
    /// assert_eq!(world.open::<u32>(last.round, &grid)?.read(&[1])?, [0b11]);
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn open<T: Element>(&self, round: Round, layout: &Layout) -> Result<Scattered<T>> {
        self.open_items(round, layout, Item::Plain(T::TYPE))
    }

    /// Like [`open`](World::open), with a layout of `item`s. A complex sum can also be opened as its parts.
    #[doc(hidden)] // For the bindings.
    pub fn open_items<T: Element>(&self, round: Round, layout: &Layout, item: Item) -> Result<Scattered<T>> {
        spare::make_room();
        let (requests, layout) = (&self.engine.requests, &item.flat_layout(layout));
        let fits_as = |layout: &Layout, digest| {
            digest == Spec::complex_digest(layout.digest())
                || digest == Spec::unmarked_digest(layout.digest())
                || (digest == layout.digest() && !matches!(item, Item::Complex(_)))
        };
        let fits = |digest| fits_as(layout, digest);
        let refuse = |why: &str| Err(Error::Usage(format!("cannot open round {round}: {why}")));
        if round > requests.commit_state()?.decided() {
            return refuse("this rank knows no outcome of it yet; wait for its outcome first");
        }
        // The engine would first load this rank's old block, which is of no use in another layout.
        let answer =
            match requests.commit_state()?.readable().find(|it| it.round == round && !fits(it.spec.layout)) {
                Some(&record) => Answer::Committed { record, block: None, stats: Box::default() },
                None => requests.ask(None, |ticket| Request::Open(ticket, round))?,
            };
        match &answer {
            Answer::Committed { record, .. } if record.spec.ty != T::TYPE => {
                refuse(&format!("it holds {:?}, not {:?}", record.spec.ty, T::TYPE))
            }
            Answer::Committed { record, .. } if fits(record.spec.layout) && self.rank.0 < record.ranks => {
                if layout.ranks() != self.size() || self.may_resize {
                    self.note_stored_layout(record, layout);
                }
                Scattered::new(requests, self.rank, layout, answer)
            }
            &Answer::Committed { record, .. } => {
                let (cells, components) = (record.spec.cells, record.spec.components);
                let another =
                    format!("it has another layout, of {cells} cells with {components} component(s)");
                if fits(record.spec.layout) {
                    self.note_stored_layout(&record, layout);
                } else if (record.ranks == self.job_config.size && !self.may_resize)
                    || (layout.cells(), layout.components(), layout.ranks())
                        != (cells, components, self.size())
                {
                    return refuse(&another);
                }
                match self.stored_layout(&record)? {
                    None => refuse(
                        "an earlier release has stored it without its boxes; open it with its old layout first",
                    ),
                    Some(StoredLayout { layout: stored, lost })
                        if stored.shape() != layout.shape()
                            || (lost.is_none() && !fits_as(&stored, record.spec.layout)) =>
                    {
                        refuse(&format!("{another}, in the shape {:?}", stored.shape()))
                    }
                    Some(stored) => {
                        let block = Some(self.redistributed(&record, &stored, layout)?.into());
                        let answer = Answer::Committed { record, block, stats: Box::default() };
                        Scattered::new(requests, self.rank, layout, answer)?.stored_as(stored)
                    }
                }
            }
            Answer::Gathered(..) => {
                refuse("it was a gather, an unstored scatter, a checkpoint or a close, and keeps no result")
            }
            _ => Err(requests.error_for(round, answer)),
        }
    }
}

impl fmt::Debug for World {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("World")
            .field("rank", &self.rank())
            .field("size", &self.size())
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::{Input, Writes};

    #[test]
    fn a_panic_in_the_engine_is_an_error_for_every_caller() {
        struct Treacherous;
        impl Input for Treacherous {
            fn writes(&self) -> Writes<'_> {
                panic!("on purpose")
            }
        }
        let (world, layout) = (World::join(Config::default()).unwrap(), Layout::blocks(1, 1));
        let spec = Options::<f64>::new().spec(&layout, Op::Max);
        let call = Call::Scatter { spec, layout: layout.clone(), input: Box::new(Treacherous) };
        let (requests, broken) = (&world.engine.requests, Error::Internal("on purpose".into()));
        let ticket = requests.begin(Some(1), |ticket| Request::Begin(ticket, call)).unwrap();
        assert_eq!(world.scatter(&layout, Op::Max, &[0], &[1.0]).unwrap_err(), broken);
        for error in [requests.take(ticket, None).err(), world.status().err(), world.close().err()] {
            assert_eq!(error.as_ref(), Some(&broken));
        }
    }
}
