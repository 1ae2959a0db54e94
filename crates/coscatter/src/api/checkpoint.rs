//! Commits the program's own state with its results, and gives it back.

use crate::api::chain::Progress;
use crate::api::input;
use crate::api::options::Options;
use crate::api::scattered::{Commit, Scattered};
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::engine::lacking_bytes;
use crate::progress::requests::{InCallback, RequestQueue};
use bytemuck::Pod;
use bytes::Bytes;
use coscatter_base::{BlockId, CheckpointRecord, Collective, Layout, Op, Rank, Resumption, Round, Stats};
use coscatter_core::node::{Answer, Call, CheckpointCall, Request, Ticket};
use coscatter_core::{CheckpointIndex, Extent};
use coscatter_data::Intent;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, PoisonError};
use std::time::{Duration, Instant};

/// How many blocks that are out of reach are passed over for the index. Each can take a timeout.
const MOST_UNAVAILABLE: usize = 3;

/// A checkpoint that has committed. Its items are numbered from 0, in the order of the ranks that gave them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    record: Arc<CheckpointRecord>,
    index: Arc<CheckpointIndex>,
    rank: Rank,
}

impl Checkpoint {
    /// The round in which it was taken.
    pub fn round(&self) -> Round {
        self.record.round
    }

    /// The caller's tag.
    pub fn tag(&self) -> u64 {
        self.record.tag
    }

    /// The scatters that it names, in the caller's order. They can be [opened](World::open) until the next checkpoint.
    pub fn rounds(&self) -> Vec<Commit> {
        self.record.pinned.iter().map(Commit::of).collect()
    }

    /// The size of one item.
    pub fn item_bytes(&self) -> usize {
        self.record.item_bytes as usize
    }

    /// How many items all ranks gave together.
    pub fn items(&self) -> u64 {
        self.record.items
    }

    /// How many ranks took it.
    pub fn ranks(&self) -> usize {
        self.record.ranks as usize
    }

    /// The items that `rank` gave.
    pub fn items_of(&self, rank: usize) -> Range<u64> {
        self.index.items_of(Rank(rank.try_into().unwrap_or(u32::MAX)))
    }

    /// The items that this rank gave.
    pub fn own_items(&self) -> Range<u64> {
        self.index.items_of(self.rank)
    }
}

/// Checkpoints.
impl World {
    /// Commits each rank's `items`, on its disk and its partner's, together with the scatters in `rounds`. Collective.
    ///
    /// Ranks may have any number of items, and must agree on their size, on `tag` and on `rounds`. Each of those rounds
    /// must be [kept](World::kept), or be named by the last checkpoint. They stay readable until the next checkpoint
    /// has committed, and so do the items. These are read in place, and never held in memory a second time.
    ///
    /// # Errors
    /// As for [`scatter`](World::scatter). After any error but [`Error::InDoubt`] the last checkpoint is still the
    /// last. A bare world has no disks, so there the call is bad input.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Sum, World};
    /// # let folder = tempfile::tempdir().unwrap();
    /// # let mut config = Config::default();
    /// # config.store = Some(folder.path().into());
    /// # let world = World::join(config)?;
    /// let (grid, particles) = (Layout::blocks(4, world.size()), [[0.5, 1.0], [3.5, -1.0]]);
    /// let mass = world.scatter(&grid, Sum, &particles.map(|[x, _]| x as u32), &[1.0, 1.0])?;
    /// world.checkpoint(7, &[mass.round()], &particles)?;
    ///
    /// // Later, perhaps in another process:
    /// let saved = world.last_checkpoint()?.unwrap();
    /// let again: Vec<[f64; 2]> = world.restore(&saved, saved.own_items())?;
    /// assert_eq!((saved.tag(), &again[..]), (7, &particles[..]));
    /// assert_eq!(world.open::<f64>(saved.rounds()[0].round, &grid)?.read(&[3])?, [1.0]);
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn checkpoint<T: Pod>(&self, tag: u64, rounds: &[Round], items: &[T]) -> Result<Stats> {
        self.checkpoint_bytes(
            tag,
            rounds,
            bytemuck::try_cast_slice(items).unwrap_or_default(),
            size_of::<T>(),
            None,
        )
    }

    /// Like [`checkpoint`](World::checkpoint), for items of `item_bytes` each, and with a [deadline](crate::Options::deadline). Collective.
    pub fn checkpoint_bytes(
        &self,
        tag: u64,
        rounds: &[Round],
        bytes: &[u8],
        item_bytes: usize,
        deadline: Option<Duration>,
    ) -> Result<Stats> {
        self.engine.requests.expect_values(&self.job_config, bytes.len() as u64 / 8);
        let answer = input::lend_bytes(bytes, |items| {
            let call = CheckpointCall { tag, rounds: rounds.to_vec(), item_bytes: item_bytes as u64, items };
            self.call(Call::Checkpoint(call), deadline)
        })?;
        self.engine.requests.gathered(answer)
    }

    /// A checkpoint without items. They are doubles if no rank has any.
    #[doc(hidden)] // For Python.
    pub fn checkpoint_untyped(
        &self,
        tag: u64,
        rounds: Vec<Round>,
        deadline: Option<Duration>,
    ) -> Result<Stats> {
        self.engine.requests.expect_values(&self.job_config, 0);
        let call = Call::Deferred(Box::new(move |intent| {
            let item_bytes =
                if let Some(Intent::Checkpoint(theirs)) = intent { theirs.item_bytes } else { 8 };
            Call::Checkpoint(CheckpointCall { tag, rounds, item_bytes, items: Box::new([]) })
        }));
        self.engine.requests.gathered(self.call(call, deadline)?)
    }

    /// Whether the job wants a checkpoint now, because a host is to be drained, or replaced as slow. Collective.
    ///
    /// It is a short round, and gives all ranks the same answer. Ask at the end of each step.
    ///
    /// # Errors
    /// As for [`scatter`](World::scatter). After [`Error::InDoubt`], call it again at once: it then waits for the same round.
    /// Once [`outcome`](World::outcome) has given that round, a call is a new question.
    pub fn wants_checkpoint(&self) -> Result<bool> {
        let (chain, requests) = (self.chain(Collective::WantsCheckpoint, &[], None)?, &self.engine.requests);
        let flags = chain.need(Layout::try_blocks(self.size() as u64, self.size()))?;
        let result = if let Some((_, answer)) = chain.resume(|it| matches!(it, Progress::WantsCheckpoint))? {
            Scattered::new(requests, self.rank, &flags, answer)
        } else {
            let knows =
                matches!(requests.ask_briefly(Request::WantsCheckpoint)?, Answer::WantsCheckpoint(true));
            let told = Vec::from_iter((0..self.job_config.size).filter(|_| knows));
            self.scatter_with(&flags, Op::Or, &told, &told, chain.options(Options::new()))
        };
        Ok(result.map_err(|error| chain.suspend(error, Progress::WantsCheckpoint))?.touched_count() > 0)
    }

    /// The last checkpoint that this rank knows to have committed. Not collective.
    ///
    /// After a round has failed as *restarted*, it is the same on all ranks. Which rank gave which items is read from
    /// this rank's disk, or else from another's.
    ///
    /// # Errors
    /// [`Error::Lost`] if no part of it is left, or [`Error::Unavailable`].
    pub fn last_checkpoint(&self) -> Result<Option<Checkpoint>> {
        spare::make_room();
        let requests = &self.engine.requests;
        requests.note_resumption(Resumption::Checkpoint);
        let mut last = requests.commit_state()?.checkpoint().cloned();
        while let Some(record) = last {
            match self.index_of(&record) {
                Ok(index) => return Ok(Some(Checkpoint { record, index, rank: self.rank })),
                // Another thread has taken the next one, or a call that is in doubt has.
                Err(Error::Expired { round }) => {
                    last = requests.checkpoint_after(round)?;
                    last.as_ref().ok_or_else(|| requests.error_for(round, Answer::Unavailable(self.rank)))?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// The last checkpoint, if that is the one of `round`.
    #[doc(hidden)] // For the bindings, which name a checkpoint by its round.
    pub fn checkpoint_of(&self, round: Round) -> Result<Checkpoint> {
        match self.last_checkpoint()? {
            Some(last) if last.round() == round => Ok(last),
            Some(last) if last.round() > round && round > Round(0) => Err(Error::Expired { round }),
            _ => Err(Error::Usage(format!("round {round} is no checkpoint that this rank knows of"))),
        }
    }

    fn index_of(&self, record: &Arc<CheckpointRecord>) -> Result<Arc<CheckpointIndex>> {
        let cache = || self.last_index.lock().unwrap_or_else(PoisonError::into_inner);
        let known = cache().clone().filter(|(of, _)| of == record);
        let index = known.map_or_else(|| self.load_index(record).map(Arc::new), |(_, index)| Ok(index))?;
        *cache() = Some((record.clone(), index.clone()));
        Ok(index)
    }

    /// Every block has the index. Those that this rank holds are the nearest.
    fn load_index(&self, record: &CheckpointRecord) -> Result<CheckpointIndex> {
        let mut asked = Asked::new(&self.engine.requests)?;
        let roster = self.engine.requests.roster();
        let is_held = |owner| roster.iter().any(|it| it.topology().holders(owner).any(|it| it == self.rank));
        let mut owners =
            Vec::from_iter((0..record.ranks).map(|nth| Rank((self.rank.0 + nth) % record.ranks)));
        owners.sort_by_cached_key(|&owner| !is_held(owner));
        let mut unavailable = Vec::new();
        for owner in owners {
            asked.ask(record.block(owner), 0, 0..0)?;
            match asked.take() {
                Err(Error::Lost { .. }) => {}
                Err(error @ Error::Unavailable { .. }) if unavailable.len() < MOST_UNAVAILABLE => {
                    unavailable.push(error)
                }
                label => {
                    return CheckpointIndex::of_label(record, &label?.0)
                        .map_err(|it| Error::Internal(it.to_string()));
                }
            }
        }
        Err(unavailable.pop().unwrap_or(Error::Lost { round: record.round, owner: self.rank }))
    }

    /// Any `items` of a checkpoint, whichever ranks gave them. Not collective.
    ///
    /// `T` is the item's type, or that of its parts. While a rank is down, its items come from their copy.
    ///
    /// # Errors
    /// [`Error::Expired`] once the next checkpoint has committed. [`Error::Lost`], [`Error::Unavailable`] (also when
    /// the world's deadline passes), [`Error::NoMemory`], or [`Error::Usage`] for items that it does not have.
    pub fn restore<T: Pod>(&self, saved: &Checkpoint, items: Range<u64>) -> Result<Vec<T>> {
        let bytes = checked_bytes::<T>(saved, &items)?;
        let out = bytemuck::try_zeroed_vec(usize::try_from(bytes).unwrap_or(usize::MAX) / size_of::<T>());
        let mut out = out.map_err(|()| Error::NoMemory { round: saved.round(), bytes })?;
        self.restore_into(saved, items, &mut out).map(|()| out)
    }

    /// Like [`restore`](World::restore), into a slice of exactly the right size. After an error that holds no promise.
    pub fn restore_into<T: Pod>(&self, saved: &Checkpoint, items: Range<u64>, out: &mut [T]) -> Result<()> {
        let (bytes, room) = (checked_bytes::<T>(saved, &items)?, size_of_val(out));
        if bytes != room as u64 {
            return Err(Error::Usage(format!(
                "items {items:?} have {bytes} bytes, but there is room for {room}"
            )));
        }
        let (requests, mut out) = (&self.engine.requests, bytemuck::cast_slice_mut::<T, u8>(out));
        let (mut asked, mut extents) = (Asked::new(requests)?, saved.index.extents(items));
        // Threads share one window. Without it, or short of address space, a restore goes a record at a time.
        let (window, permit) =
            (self.job_config.restore_window() as usize, requests.wide_restore.take(1, Duration::ZERO));
        let has_room = permit.is_some() && lacking_bytes(&self.job_config).is_none();
        let window = if has_room { window } else { 1 };
        while !out.is_empty() {
            for Extent { owner, record, bytes } in extents.by_ref().take(window - asked.records.len()) {
                asked.ask(saved.record.block(owner), record, bytes)?;
            }
            let (record, bytes) = asked.take()?;
            let parts = out.split_off_mut(..bytes.len()).zip(record.get(bytes));
            let (to, from) =
                parts.ok_or_else(|| Error::Internal("a checkpoint's record is too short".into()))?;
            to.copy_from_slice(from);
        }
        Ok(())
    }
}

/// The size of `items`, if the checkpoint has them and they are made of `T`s.
fn checked_bytes<T>(saved: &Checkpoint, items: &Range<u64>) -> Result<u64> {
    let (count, item_bytes, size) = (saved.items(), saved.item_bytes(), size_of::<T>());
    if items.start > items.end || items.end > count {
        Err(Error::Usage(format!(
            "cannot restore items {items:?}: the checkpoint has {count}, counted from 0"
        )))
    } else if !item_bytes.is_multiple_of(size) {
        Err(Error::Usage(format!("cannot restore items of {item_bytes} bytes into a type of {size}")))
    } else {
        Ok((items.end - items.start) * item_bytes as u64)
    }
}

/// The records that a call has asked for, in order, each with the bytes that it wants. Dropping this withdraws them.
pub(super) struct Asked<'a> {
    requests: &'a RequestQueue,
    began: Instant,
    pub records: VecDeque<(Ticket, Round, Range<usize>)>,
}

impl Asked<'_> {
    pub fn new(requests: &RequestQueue) -> Result<Asked<'_>> {
        InCallback::check().map(|()| Asked { requests, began: Instant::now(), records: VecDeque::new() })
    }

    pub fn ask(&mut self, id: BlockId, number: u64, bytes: Range<usize>) -> Result<()> {
        let ticket = self.requests.begin(None, |ticket| Request::Restore(ticket, id, number))?;
        self.records.push_back((ticket, id.round, bytes));
        Ok(())
    }

    pub fn take(&mut self) -> Result<(Bytes, Range<usize>)> {
        let (ticket, round, bytes) = self.records.pop_front().expect("it has been asked for");
        let time_left =
            self.requests.default_deadline.map(|whole| whole.saturating_sub(self.began.elapsed()));
        match self.requests.take(ticket, time_left)? {
            Answer::Record(record) => Ok((record, bytes)),
            other => Err(self.requests.error_for(round, other)),
        }
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.records.drain(..).for_each(|(ticket, ..)| self.requests.withdraw(ticket));
    }
}
