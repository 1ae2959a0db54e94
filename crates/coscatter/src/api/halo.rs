//! Ghost cells and shared nodes, which rounds update in the caller's own arrays.
//!
//! Invariant: a round changes the fields only in the one call that gives its commit. That needs no more memory, and a round
//! that no call has given, for whatever reason, is left for `resume`.

use crate::api::item::Item;
use crate::api::pending::{Pending, Stay};
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::requests::RequestQueue;
use coscatter_base::{Collective, Host, JobConfig, Layout, Op, Purpose, Rank, Round, Spec, Stats, Type};
use coscatter_core::halo::{self, FieldMut, Fields, Parts, Scratch};
use coscatter_core::node::{Answer, Call, Refusal, Request};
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
    halo: Arc<halo::Halo>,
    /// The rounds that have been left in doubt since its last call was made.
    doubted: Mutex<Doubted>,
}

/// What it takes to apply a round. A call that was refused has none.
struct Merge {
    purpose: Purpose,
    tag: u64,
    /// That of its round, unless the fields were empty and left it to the other ranks.
    spec: Option<Spec>,
    scratch: Scratch,
}

impl Merge {
    fn op(&self) -> Option<Op> {
        let Collective::Halo(halo) = self.purpose.call else { unreachable!("it is a halo's round") };
        halo.op
    }

    fn is_of(&self, round: Spec) -> bool {
        let is_alike = round.tag == self.tag && round.halo().is_some_and(|it| it.op == self.op());
        self.spec.map_or(is_alike, |spec| spec == round)
    }
}

type Doubted = BTreeMap<Round, Option<Merge>>;

/// An open round of a [`Halo`]. It does not hold the fields. If it is dropped, the round goes on and changes none here.
#[must_use = "only `wait` changes the fields"]
pub struct PendingHalo {
    halo: Halo,
    merge: Option<Merge>,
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
    /// [`Error::NoMemoryForHalo`] if the system refuses the memory.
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
        made.map(|made| self.adopt(made)).map_err(|refusal| match refusal {
            Refusal::BadInput(why) => Error::Usage(why),
            Refusal::NoMemory(bytes) => Error::NoMemoryForHalo { bytes: bytes as u64 },
        })
    }

    pub(super) fn adopt(&self, halo: halo::Halo) -> Halo {
        let (requests, job) = (self.engine.requests.clone(), (self.job_config, self.host()));
        let shared = Shared { requests, rank: self.rank, job, halo: halo.into(), doubted: Mutex::default() };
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

    /// The same halo, whose calls have this [deadline](crate::Options::deadline). See [`resume`](Self::resume).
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
        self.resume_with(Ok(&mut collect(fields)))
    }

    /// The memory that it holds between rounds: up to about 20 bytes for each cell that is sent or received, and 12 for each value.
    pub fn bytes(&self) -> usize {
        if self.shared.requests.is_forked() {
            0
        } else {
            coscatter_os::memory::uninterrupted(|| self.shared.halo.bytes())
        }
    }

    /// Like [`World::refuse`], with this halo's deadline. Collective.
    pub fn refuse(&self, why: &str) -> Error {
        spare::make_room();
        self.fail(Call::refusal(why))
    }

    fn fail(&self, call: impl Into<Call>) -> Error {
        let error = self.shared.requests.fail(call, self.deadline);
        self.note_call(Some(&error));
        self.note_error(error, None)
    }

    /// A combine, or without an `op` a fill.
    #[doc(hidden)] // For the bindings.
    pub fn exchange(&self, op: Option<Op>, fields: &mut [FieldMut]) -> Result<Stats> {
        let (_call, Shared { requests, rank, .. }) = (crate::OneCall::enter(), &*self.shared);
        self.check_not_forked()?;
        let (fields, call, merge, layout) = self.prepare(op, fields).map_err(|refusal| self.fail(refusal))?;
        let answer = requests.call(call, self.deadline, None)?;
        self.note_call(None);
        self.conclude(Scattered::new(requests, *rank, &layout, answer), Some((merge, fields)))
    }

    /// The same for a `begin`. A complaint about the arguments opens a round too, which fails.
    #[doc(hidden)]
    pub fn begin_exchange(
        &self,
        stay: Stay,
        arguments: Result<(Option<Op>, &mut [FieldMut]), String>,
    ) -> Result<PendingHalo> {
        let (_call, Shared { requests, rank, job, .. }) = (crate::OneCall::enter(), &*self.shared);
        self.check_not_forked()?;
        let (call, merge, layout) =
            match arguments.map_err(Refusal::from).and_then(|(op, fields)| self.prepare(op, fields)) {
                Ok((_, call, merge, layout)) => (call, Some(merge), layout),
                Err(refusal) => {
                    spare::make_room();
                    (refusal.into(), None, Layout::blocks(1, 1))
                }
            };
        let pending = Pending::begin((requests, *rank, &job.0), (call, stay), layout, self.deadline, None);
        self.note_call(pending.as_ref().err());
        match pending {
            Ok(pending) => Ok(PendingHalo { halo: self.clone(), merge, pending }),
            Err(error) => Err(self.note_error(error, merge)),
        }
    }

    /// See [`World::await_dropped`].
    #[doc(hidden)]
    pub fn await_dropped(&self, patience: Duration) -> bool {
        self.shared.requests.await_dropped(self.shared.job.0.keep as usize - 1, patience)
    }

    /// Whether [`resume`](Self::resume) has a round to wait for.
    #[doc(hidden)] // For Python, which has rounds of its own to resume.
    pub fn has_doubt(&self) -> Result<bool> {
        self.check_not_forked().map(|()| !self.doubted().is_empty())
    }

    fn check_not_forked(&self) -> Result<()> {
        self.shared.requests.check_not_forked()
    }

    fn doubted(&self) -> MutexGuard<'_, Doubted> {
        self.shared.doubted.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A call replaces the rounds in doubt, unless its `error` says that it was never made.
    fn note_call(&self, error: Option<&Error>) {
        if !matches!(error, Some(Error::Usage(_))) {
            self.doubted().clear();
        }
    }

    /// Every error of a round goes through here, so that `resume` knows each doubt.
    fn note_error(&self, error: Error, merge: Option<Merge>) -> Error {
        if let Error::InDoubt { round, .. } = error {
            self.doubted().entry(round).or_insert(merge);
        }
        error
    }

    fn check<'a>(&'a self, op: Option<Op>, fields: &'a mut [FieldMut]) -> Result<Fields<'a>, String> {
        let mut items = fields.iter().filter_map(Item::of_field);
        let suits = op.map_or(Ok(()), |op| items.try_for_each(|item| item.check(op)));
        let checked = self.shared.halo.check(op, fields);
        if checked.as_ref().is_ok_and(Fields::is_empty) { checked } else { suits.and(checked) }
    }

    fn prepare<'a>(
        &'a self,
        op: Option<Op>,
        fields: &'a mut [FieldMut],
    ) -> Result<(Fields<'a>, Call, Merge, Layout), Refusal> {
        let Shared { requests, job: (job_config, host), halo, .. } = &*self.shared;
        let fields = self.check(op, fields)?;
        fields.check_padding()?;
        let merge =
            Merge { purpose: fields.purpose(), tag: self.tag, spec: None, scratch: halo.scratch(&fields)? };
        if fields.is_empty() {
            requests.expect_values(job_config, halo.most_slots(&fields));
            let call = halo.deferred_call((*job_config, *host), &fields, self.tag);
            return Ok((fields, call, merge, Layout::blocks(1, 1)));
        }
        let call = crate::with_default_floats(|| halo.call((job_config, *host), &fields, self.tag))?;
        let Call::Patterned { spec, pattern, input } = &call else { unreachable!("a halo has a pattern") };
        let (spec, layout) = (*spec, pattern.layout().clone());
        requests.expect_scatter(job_config, &layout, input.writes().values.shape().1);
        Ok((fields, call, Merge { spec: Some(spec), ..merge }, layout))
    }

    /// Checks the fields that are to take the outcome of a round that has been begun. A refusal needs none.
    fn check_again<'a>(
        &'a self,
        merge: Option<&Merge>,
        fields: Result<&'a mut [FieldMut], String>,
    ) -> Result<Option<Fields<'a>>> {
        let Some(merge) = merge else { return Ok(None) };
        let begun = merge.purpose;
        let checked =
            self.check(merge.op(), fields.map_err(Error::Usage)?).and_then(|fields| match fields.purpose() {
                same if same == begun => Ok(Some(fields)),
                other => Err(format!("they are those of a {other}")),
            });
        checked
            .map_err(|why| Error::Usage(format!("the fields do not fit the {begun} that was begun: {why}")))
    }

    fn conclude(&self, result: Result<Scattered<u64>>, merge: Option<(Merge, Fields)>) -> Result<Stats> {
        let result = match result {
            Ok(result) => result,
            Err(error) => return Err(self.note_error(error, merge.map(|(merge, _)| merge))),
        };
        let (merge, mut fields) = merge.expect("a refusal commits nothing");
        let block = result.try_local()?;
        crate::with_default_floats(|| self.shared.halo.apply(&mut fields, block, merge.scratch));
        Ok(result.stats().clone())
    }

    /// Like [`resume`](Self::resume). A complaint about the `fields` does not hide the failure of the call that they were refused in.
    #[doc(hidden)] // For the bindings.
    pub fn resume_with(&self, fields: Result<&mut [FieldMut], String>) -> Result<Stats> {
        let Shared { requests, rank, .. } = &*self.shared;
        crate::check_not_in_callback().and(self.check_not_forked())?;
        let none =
            || Error::Usage("no round of this halo is in doubt, or a later call has replaced it".into());
        let (round, merge) = {
            let mut doubted = self.doubted();
            let oldest = doubted.first_entry().ok_or_else(none)?;
            let fields = self.check_again(oldest.get().as_ref(), fields)?;
            (*oldest.key(), oldest.remove().zip(fields))
        };
        let is_its = |spec| merge.as_ref().is_some_and(|(merge, _)| merge.is_of(spec));
        let result = match requests.ask(self.deadline, |ticket| Request::Outcome(ticket, round))? {
            answer @ Answer::Committed { record, .. } if is_its(record.spec) => {
                Scattered::new(requests, *rank, &Layout::blocks(1, 1), answer)
            }
            Answer::Committed { .. } | Answer::Gathered(..) => Err(none()),
            Answer::InDoubt(_, waiting_for) => Err(Error::InDoubt { round, waiting_for }),
            other => Err(requests.hand_over_outcome(round, other)),
        };
        self.conclude(result, merge)
    }
}

impl Item {
    /// The array of these items that begins at `first`, with an extent and a stride in bytes for each of the `axes`.
    ///
    /// # Safety
    /// Every item can be read and written while the field lives. They need not be aligned.
    pub unsafe fn field<'a>(self, first: *mut u8, axes: Vec<(usize, isize)>) -> FieldMut<'a> {
        // SAFETY: the caller's.
        unsafe { FieldMut::from_raw(first, self.in_field(), axes) }
    }

    fn in_field(self) -> (Type, Parts) {
        match self {
            Item::Plain(ty) => (ty, Parts::Plain),
            Item::Complex(ty) => (ty, Parts::Complex),
            Item::Located(ty) => (ty, Parts::Located),
        }
    }

    /// None for a Rust slice.
    fn of_field(field: &FieldMut) -> Option<Item> {
        Item::all().find(|item| item.in_field() == field.item())
    }
}

impl fmt::Debug for PendingHalo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PendingHalo").finish_non_exhaustive()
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
    /// Those of [`Halo::combine`]. [`Error::Usage`] if the fields have not the type and the shapes of those that were begun:
    /// the round is then given up, and left for [`Halo::resume`].
    pub fn wait<'a>(self, fields: impl IntoIterator<Item: Into<FieldMut<'a>>>) -> Result<Stats> {
        crate::check_not_in_callback()?;
        let mut place = Some(self);
        let result = PendingHalo::wait_in(&mut place, Ok(&mut collect(fields)), None);
        if let Some(PendingHalo { halo, merge, pending }) = place
            && let Err(doubt) = pending.wait_unheard(Some(Duration::ZERO))
        {
            halo.note_error(doubt, merge);
        }
        result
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
        let halo = open.halo.clone();
        let fields = halo.check_again(open.merge.as_ref(), fields)?;
        let PendingHalo { merge, mut pending, .. } = place.take().expect("it was there");
        pending.deadline = deadline.or(pending.deadline);
        halo.conclude(pending.wait(), merge.zip(fields))
    }

    /// From now on it stands in the way of a `begin` no more than if it had been dropped.
    #[doc(hidden)] // For Python, which keeps the round of a block that an exception has ended.
    pub fn set_aside(&self) {
        self.pending.requests.set_aside(self.pending.ticket);
    }
}
