//! Ghost cells and shared nodes, which rounds update in the caller's own arrays.
//!
//! Invariant: a round changes the fields only in the one call that gives its commit.

use crate::api::input::{self, Index};
use crate::api::options::Options;
use crate::api::pending::{Pending, Stay};
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::requests::RequestQueue;
use coscatter_base::{HaloSpec, Host, JobConfig, Layout, Op, Rank, Round, Spec, Stats};
use coscatter_core::halo::{self, FieldMut, Fields, Lists, Rendezvous};
use coscatter_core::node::{Answer, Call, Request};
use coscatter_data::combine::NoMemory;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// The ghost cells of a grid, from [`World::halo`], or the nodes that ranks share, from [`World::shared`]. Cloning is cheap.
///
/// Each call is one round, for any number of fields of one type, and stores nothing. It changes the fields only if it returns
/// `Ok`, so a call that failed can be made again. Like a pattern, a halo is the caller's memory, outside the budget.
///
/// ```
/// # use coscatter::{Config, Layout, Sum, World};
/// # let world = World::join(Config::default())?;
/// let halo = world.halo(&Layout::blocks(3, 1), [1], [true])?;
/// let (mut mass, mut charge) = ([0.5, 1.0, 1.0, 1.0, 0.25], [1.0; 5]);
/// halo.combine(Sum, [&mut mass, &mut charge])?;
/// halo.fill([&mut mass])?;
/// assert_eq!((mass, charge), ([1.5, 1.25, 1.0, 1.5, 1.25], [1.0, 2.0, 1.0, 2.0, 1.0]));
/// # Ok::<(), coscatter::Error>(())
/// ```
#[derive(Clone)]
pub struct Halo {
    shared: Arc<Shared>,
    tag: u64,
    deadline: Option<Duration>,
}

struct Shared {
    requests: Arc<RequestQueue>,
    rank: Rank,
    job: (JobConfig, Host),
    halo: halo::Halo,
    /// The rounds that have been left in doubt since its last call was made.
    doubted: Mutex<BTreeMap<Round, Spec>>,
}

/// An open round of a [`Halo`]. It does not hold the fields. If it is dropped, the round goes on and changes none here.
#[must_use = "only `wait` changes the fields"]
#[derive(Debug)]
pub struct PendingHalo {
    halo: Halo,
    /// None for a call that was refused.
    spec: Option<Spec>,
    pending: Pending<u64>,
}

/// Halos.
impl World {
    /// The halo of arrays that hold this rank's box, and so many layers of `ghosts` on both sides of each axis. Not collective.
    ///
    /// Edges and corners count. A ghost beyond the grid stays as it is, unless that axis is `periodic`: see [`Layout::periods`].
    ///
    /// # Errors
    /// [`Error::Usage`] if the arguments do not fit each other or the job. Ranks that differ in them fail each round.
    pub fn halo(
        &self,
        layout: &Layout,
        ghosts: impl AsRef<[u64]>,
        periodic: impl AsRef<[bool]>,
    ) -> Result<Halo> {
        self.engine.requests.commit_state()?;
        spare::make_room();
        if layout.ranks() != self.size() {
            return Err(Error::Usage(format!(
                "the layout has {} blocks for {} ranks",
                layout.ranks(),
                self.size()
            )));
        }
        let made = halo::Halo::of_grid(layout, self.rank(), ghosts.as_ref(), periodic.as_ref());
        made.map(|made| self.adopt(made)).map_err(Error::Usage)
    }

    /// The halo of arrays with a value, or a row of components, for each of `ids`. Collective: it is three rounds.
    ///
    /// Equal ids, here or on other ranks, name the same node. They may be any numbers, in any order.
    /// A rank that is restarted alone cannot call it, since the others don't.
    ///
    /// # Errors
    /// Those of a scatter. After an error on any rank, all must call it again.
    ///
    /// ```
    /// # use coscatter::{Config, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let mut force = [1.0, 2.0, 4.0];
    /// world.shared(&[u64::MAX, 7, u64::MAX])?.combine(Sum, [&mut force])?;
    /// assert_eq!(force, [5.0, 2.0, 5.0]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn shared<I: Index>(&self, ids: &[I]) -> Result<Halo> {
        let ids = input::cells(ids);
        self.meet(&mut (0..ids.count()).map(|at| ids.index(at) as u64))
    }

    fn meet(&self, ids: &mut dyn ExactSizeIterator<Item = u64>) -> Result<Halo> {
        spare::make_room();
        let refuse = |lacking| self.refuse(&halo::lack(lacking));
        let (mut rendezvous, claims) = Rendezvous::begin(ids, self.size()).map_err(refuse)?;
        let introductions = rendezvous.introduce(self.all_to_all(1, claims)?).map_err(refuse)?;
        let allotments = rendezvous.allot(self.all_to_all(2, introductions)?).map_err(refuse)?;
        Ok(self.adopt(rendezvous.finish(self.all_to_all(3, allotments)?)))
    }

    /// `MPI_Alltoallv`, as a scatter into a sparse array in which each rank has a range for each other.
    fn all_to_all(&self, tag: u64, lists: Lists) -> Result<Lists> {
        let ranks = self.size() as u64;
        let room = (u64::MAX / 8 / (ranks * ranks)).min(1 << 32);
        if lists.iter().any(|list| list.len() as u64 > room) {
            return Err(self.refuse("it shares too many nodes with one rank"));
        }
        let requests = &self.engine.requests;
        let total = lists.iter().map(Vec::len).sum();
        let (mut cells, mut words) = (requests.output::<u64>(total)?, requests.output::<u64>(total)?);
        let first = |to: u64| (to * ranks + self.rank() as u64) * room;
        let writes = lists.into_iter().zip(0..).flat_map(|(list, to)| list.into_iter().zip(first(to)..));
        words.iter_mut().zip(&mut cells).zip(writes).for_each(|(place, write)| (*place.0, *place.1) = write);
        let (layout, options) = (Layout::blocks(ranks * ranks * room, self.size()), Options::new().tag(tag));
        let result = self.scatter_with(&layout, Op::Or, &cells, &words, options.stored(false))?;
        drop((cells, words));
        let mut received = vec![Vec::new(); self.size()];
        for (cell, word) in result.touched() {
            let list: &mut Vec<u64> = &mut received[(cell / room % ranks) as usize];
            let bytes = 2 * size_of_val(&list[..]) as u64;
            list.try_reserve(1).map_err(|_| Error::NoMemory { round: result.round(), bytes })?;
            list.push(word);
        }
        Ok(received)
    }

    fn adopt(&self, halo: halo::Halo) -> Halo {
        let (requests, job) = (self.engine.requests.clone(), (self.job_config, self.host()));
        let shared = Shared { requests, rank: self.rank, job, halo, doubted: Mutex::default() };
        Halo { shared: shared.into(), tag: 0, deadline: None }
    }
}

fn collect<'a>(fields: impl IntoIterator<Item: Into<FieldMut<'a>>>) -> Vec<FieldMut<'a>> {
    spare::make_room();
    fields.into_iter().map(Into::into).collect()
}

impl Halo {
    /// The same halo, whose rounds have this tag. All ranks must give the same.
    #[must_use]
    pub fn tag(&self, tag: u64) -> Halo {
        Halo { tag, ..self.clone() }
    }

    /// The same halo, whose calls have this [deadline](Options::deadline). See [`resume`](Self::resume).
    #[must_use]
    pub fn deadline(&self, deadline: Duration) -> Halo {
        Halo { deadline: Some(deadline), ..self.clone() }
    }

    /// Merges each ghost into the cell that it stands for, or gives each copy of a shared node the total of all. Collective.
    ///
    /// A cell's own value is one of the terms, and a float sum is exact and rounded once. Ghosts stay as they are.
    ///
    /// # Errors
    /// Those of a [scatter](World::scatter). A field of the wrong shape is bad input.
    pub fn combine<'a>(&self, op: Op, fields: impl IntoIterator<Item: Into<FieldMut<'a>>>) -> Result<Stats> {
        self.exchange(Some(op), &mut collect(fields))
    }

    /// Copies into each ghost the bits of the cell that it stands for. Collective.
    ///
    /// # Errors
    /// As for [`combine`](Self::combine). For shared nodes it is bad input.
    pub fn fill<'a>(&self, fields: impl IntoIterator<Item: Into<FieldMut<'a>>>) -> Result<Stats> {
        self.exchange(None, &mut collect(fields))
    }

    /// Begins a [`combine`](Self::combine), and returns at once. Collective.
    ///
    /// It copies the values that leave. [`PendingHalo::wait`] merges them with those that the fields hold by then.
    /// So the caller may work on every cell meanwhile, but for nodes that other ranks hold too.
    ///
    /// # Errors
    /// As for [`World::begin`].
    pub fn begin<'a>(
        &self,
        op: Op,
        fields: impl IntoIterator<Item: Into<FieldMut<'a>>>,
    ) -> Result<PendingHalo> {
        self.begin_exchange(Stay::Open, Ok((Some(op), &mut collect(fields))))
    }

    /// Like [`begin`](Self::begin), for a [`fill`](Self::fill). Collective.
    pub fn begin_fill<'a>(&self, fields: impl IntoIterator<Item: Into<FieldMut<'a>>>) -> Result<PendingHalo> {
        self.begin_exchange(Stay::Open, Ok((None, &mut collect(fields))))
    }

    /// Waits again for the oldest round of this halo that was left [in doubt](Error::InDoubt), and changes the fields if it committed.
    ///
    /// Call it before any other collective call. If it gives the round's failure, the next call is the retry.
    ///
    /// # Errors
    /// Those of [`World::outcome`]. [`Error::Usage`] if there is no such round, or the fields do not fit it.
    pub fn resume<'a>(&self, fields: impl IntoIterator<Item: Into<FieldMut<'a>>>) -> Result<Stats> {
        self.resume_with(&mut collect(fields))
    }

    /// The memory that it holds between rounds: up to about 20 bytes for each cell that is sent or received, and 12 for each value.
    pub fn bytes(&self) -> usize {
        if self.shared.requests.is_forked() { 0 } else { self.shared.halo.bytes() }
    }

    /// Like [`World::refuse`], with this halo's deadline. Collective.
    pub fn refuse(&self, why: &str) -> Error {
        self.shared.requests.refuse_within(why, self.deadline)
    }

    /// A combine, or without an `op` a fill.
    #[doc(hidden)] // For the bindings.
    pub fn exchange(&self, op: Option<Op>, fields: &mut [FieldMut]) -> Result<Stats> {
        let (_call, Shared { requests, rank, .. }) = (crate::OneCall::enter(), &*self.shared);
        self.doubted()?.clear();
        let (mut fields, call, spec, layout) = self.prepare(op, fields).map_err(|why| self.refuse(&why))?;
        let result = Scattered::new(requests, *rank, &layout, requests.call(call, self.deadline, None)?);
        self.conclude(spec, result, &mut fields)
    }

    /// The same for a `begin`. A complaint about the arguments opens a round too, which fails.
    #[doc(hidden)]
    pub fn begin_exchange(
        &self,
        stay: Stay,
        arguments: Result<(Option<Op>, &mut [FieldMut]), String>,
    ) -> Result<PendingHalo> {
        let (_call, Shared { requests, rank, job, .. }) = (crate::OneCall::enter(), &*self.shared);
        self.doubted()?.clear();
        let (call, spec, layout) = match arguments.and_then(|(op, fields)| self.prepare(op, fields)) {
            Ok((_, call, spec, layout)) => (call, Some(spec), layout),
            Err(why) => (Call::refusal(&why), None, Layout::blocks(1, 1)),
        };
        let pending = Pending::begin((requests, *rank, &job.0), (call, stay), layout, self.deadline, None)?;
        Ok(PendingHalo { halo: self.clone(), spec, pending })
    }

    /// See [`World::await_dropped`].
    #[doc(hidden)]
    pub fn await_dropped(&self, patience: Duration) -> bool {
        self.shared.requests.await_dropped(self.shared.job.0.keep as usize - 1, patience)
    }

    /// It turns a forked child away before any lock, which may be held there.
    fn doubted(&self) -> Result<MutexGuard<'_, BTreeMap<Round, Spec>>> {
        if self.shared.requests.is_forked() {
            self.shared.requests.commit_state()?;
        }
        Ok(self.shared.doubted.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn prepare<'a>(
        &'a self,
        op: Option<Op>,
        fields: &'a mut [FieldMut],
    ) -> Result<(Fields<'a>, Call, Spec, Layout), String> {
        let Shared { requests, job: (job_config, host), halo, .. } = &*self.shared;
        let fields = halo.check(op, fields)?;
        let call = crate::with_default_floats(|| halo.call((job_config, *host), &fields, self.tag));
        let call = call.map_err(halo::lack)?;
        let Call::Patterned { spec, pattern, input } = &call else { unreachable!("a halo has a pattern") };
        let (spec, layout) = (*spec, pattern.layout().clone());
        requests.expect_scatter(job_config, &layout, input.writes().values.shape().1);
        Ok((fields, call, spec, layout))
    }

    /// Checks the fields that are to take the outcome of a round that has been begun.
    fn check_again<'a>(&'a self, spec: &Spec, fields: &'a mut [FieldMut]) -> Result<Fields<'a>> {
        let begun: HaloSpec = spec.halo.expect("it is a halo's round");
        let checked = self.shared.halo.check(begun.op, fields).and_then(|fields| match fields.spec() {
            same if same == begun => Ok(fields),
            other => Err(format!("they are those of a {other}")),
        });
        checked
            .map_err(|why| Error::Usage(format!("the fields do not fit the {begun} that was begun: {why}")))
    }

    fn conclude(&self, spec: Spec, result: Result<Scattered<u64>>, fields: &mut Fields) -> Result<Stats> {
        if let Err(Error::InDoubt { round, .. }) = result {
            self.doubted()?.insert(round, spec);
        }
        let result = result?;
        let block = result.try_local()?;
        crate::with_default_floats(|| self.shared.halo.apply(fields, block))
            .map_err(|NoMemory(bytes)| Error::NoMemory { round: result.round(), bytes: bytes as u64 })?;
        Ok(result.stats().clone())
    }

    fn resume_with(&self, fields: &mut [FieldMut]) -> Result<Stats> {
        let Shared { requests, rank, .. } = &*self.shared;
        crate::check_not_in_callback()?;
        let none =
            || Error::Usage("no round of this halo is in doubt, or a later call has replaced it".into());
        let (round, spec, mut fields) = {
            let mut doubted = self.doubted()?;
            let oldest = doubted.first_entry().ok_or_else(none)?;
            let fields = self.check_again(oldest.get(), fields)?;
            (*oldest.key(), oldest.remove(), fields)
        };
        let result = match requests.ask(self.deadline, |ticket| Request::Outcome(ticket, round))? {
            answer @ Answer::Committed { record, .. } if record.spec == spec => {
                Scattered::new(requests, *rank, &Layout::blocks(1, 1), answer)
            }
            Answer::Committed { .. } | Answer::Gathered(..) => Err(none()),
            other => Err(requests.hand_over_outcome(round, other)),
        };
        self.conclude(spec, result, &mut fields)
    }
}

impl fmt::Debug for Halo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Halo").field("bytes", &self.bytes()).finish_non_exhaustive()
    }
}

impl PendingHalo {
    /// Waits at most `patience`, and says whether `wait` would return at once. It gives nothing up.
    pub fn ready_within(&self, patience: Duration) -> bool {
        self.pending.ready_within(patience)
    }

    /// Waits for the round's outcome, and changes the `fields` if it committed.
    ///
    /// # Errors
    /// Those of [`Halo::combine`]. [`Error::Usage`] if the fields have not the type and the shapes of those that were begun.
    pub fn wait<'a>(self, fields: impl IntoIterator<Item: Into<FieldMut<'a>>>) -> Result<Stats> {
        PendingHalo::wait_in(&mut Some(self), Ok(&mut collect(fields)), None)
    }

    /// Like [`wait`](Self::wait), perhaps with another deadline. Fields that do not fit leave the round in its `place`.
    #[doc(hidden)] // For the bindings.
    pub fn wait_in(
        place: &mut Option<PendingHalo>,
        fields: Result<&mut [FieldMut], String>,
        deadline: Option<Duration>,
    ) -> Result<Stats> {
        crate::check_not_in_callback()?;
        let open = place.as_ref().ok_or_else(|| Error::Usage("this round has been waited for".into()))?;
        let (halo, spec) = (open.halo.clone(), open.spec);
        let fields = spec.map(|spec| halo.check_again(&spec, fields.map_err(Error::Usage)?)).transpose()?;
        let mut pending = place.take().expect("it was there").pending;
        pending.deadline = deadline.or(pending.deadline);
        match spec.zip(fields) {
            Some((spec, mut fields)) => halo.conclude(spec, pending.wait(), &mut fields),
            None => Err(pending.wait().expect_err("a refusal commits nothing")),
        }
    }
}
