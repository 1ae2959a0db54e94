//! Gets back the blocks of the last checkpoint that this rank should hold, one after another.
//!
//! Invariant: each such block is sound on this rank's disk, or is still wanted, or every other holder has said in this epoch that it has none.
//! While any is wanted, the rank has not caught up, unless its own unreadable file is the best that there is.

use super::fetcher::{Asker, Failure, Fetcher};
use super::{CheckpointIndex, Draft};
use crate::blocks::repair::RETRY_GAP;
use crate::blocks::{BlockStore, Holders};
use bytes::Bytes;
use coscatter_base::{BlockId, CheckpointRecord, Malformed, Rank, Time};
use coscatter_channel::Mail;
use coscatter_os::Allowance;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Repair {
    /// How many records may have been asked for and not be on the disk, and their bytes.
    window: u64,
    window_bytes: usize,
    checkpoint: Option<Arc<CheckpointRecord>>,
    /// This rank and its primaries, and the job's size.
    owners: Vec<Rank>,
    size: usize,
    pub lost: BTreeSet<BlockId>,
    /// The blocks that no holder could give, though one has a file: when that was, and a holder whose disk fails.
    unavailable: BTreeMap<BlockId, (Time, Option<Rank>)>,
    fetch: Option<Fetch>,
    /// This outlasts an epoch, or the disk's answer to an old seal would pass for that to a new one.
    pub sealing: Option<BlockId>,
    pub wake_at: Option<Time>,
}

struct Fetch {
    id: BlockId,
    /// The first record that has not been asked for.
    next: u64,
    /// Those that have come ahead of their turn.
    early: BTreeMap<u64, Bytes>,
    /// From the label on.
    draft: Option<Draft>,
}

impl Fetch {
    /// Short of address space, it asks for one record at a time, and lets few wait for the disk.
    fn has_room(&self, window: u64, is_scarce: bool) -> bool {
        let most = |draft: &Draft| match is_scarce {
            true => (draft.written + draft.flush_gap).min(draft.appended + 1),
            false => draft.written + window,
        };
        self.next <= self.draft.as_ref().map_or(0, |draft| draft.last.min(most(draft)))
    }

    /// Gives the disk the records whose turn has come. True after the last.
    fn write(
        &mut self,
        block_store: &mut BlockStore,
        of: &CheckpointRecord,
        window: u64,
    ) -> Result<bool, Malformed> {
        while let Some(record) = self.early.remove(&self.draft.as_ref().map_or(0, |draft| draft.appended + 1))
        {
            match &mut self.draft {
                Some(draft) => draft.append(block_store, record)?,
                None => {
                    let index = CheckpointIndex::of_label(of, &record)?.into();
                    self.draft = Some(Draft::begin(block_store, self.id, (record, index), window));
                }
            }
        }
        Ok(self.draft.as_ref().is_some_and(Draft::is_whole))
    }
}

/// What a repair works with.
pub(super) struct Means<'a> {
    pub fetcher: &'a mut Fetcher,
    pub block_store: &'a mut BlockStore,
}

impl Repair {
    pub fn new(window: u64, window_bytes: usize) -> Repair {
        Repair { window, window_bytes, ..Repair::default() }
    }

    /// An epoch begins. A fetch goes on where it was, if its block is still this rank's to hold.
    pub fn restart(&mut self, means: &mut Means, me: Rank, holders: &Holders) {
        self.owners = [me].into_iter().chain(holders.roster.topology().primaries(me)).collect();
        self.size = holders.roster.topology().size();
        self.lost.clear();
        self.unavailable.clear();
        if self.fetch.as_ref().is_some_and(|fetch| !holders.must_hold(me, fetch.id.owner)) {
            self.abandon(means);
        }
    }

    /// Changes whose blocks this rank should hold, within an epoch.
    pub fn set_owners(&mut self, means: &mut Means, owners: Vec<Rank>) {
        let size = self.size as u32;
        let is_due = |id: &BlockId| owners.contains(&Rank(id.owner.0 % size));
        self.lost.retain(is_due);
        self.unavailable.retain(|id, _| is_due(id));
        if self.fetch.as_ref().is_some_and(|fetch| !is_due(&fetch.id)) {
            self.abandon(means);
        }
        self.owners = owners;
    }

    pub fn decided(&mut self, means: &mut Means, checkpoint: Option<&Arc<CheckpointRecord>>) {
        if self.checkpoint.as_ref() != checkpoint {
            self.abandon(means);
            (self.checkpoint, self.lost) = (checkpoint.cloned(), BTreeSet::new());
            self.unavailable.clear();
        }
    }

    fn abandon(&mut self, means: &mut Means) -> Option<BlockId> {
        let Fetch { id, .. } = self.fetch.take()?;
        means.fetcher.cancel(Asker::Repair);
        means.block_store.discard(id);
        Some(id)
    }

    /// The blocks that this rank's disk lacks, and may yet get.
    pub fn wanted(&self, block_store: &BlockStore) -> impl Iterator<Item = BlockId> {
        let due = self.checkpoint.iter().flat_map(|it| {
            self.owners
                .iter()
                .flat_map(|rank| rank.stands_for(it.ranks, self.size))
                .map(|owner| it.block(owner))
        });
        due.filter(|id| !block_store.is_sound(*id) && !self.lost.contains(id))
    }

    pub fn is_done(&self, block_store: &BlockStore) -> bool {
        self.wanted(block_store).all(|id| block_store.is_stored(id) && self.unavailable.contains_key(&id))
    }

    /// A holder whose disk keeps this rank from a block.
    pub fn failing_holder(&self) -> Option<Rank> {
        self.unavailable.values().find_map(|(_, holder)| *holder)
    }

    /// Asks for as many records as there is room for.
    pub fn advance(&mut self, means: &mut Means, mail: &mut Mail, holders: &Holders) {
        self.wake_at.take_if(|at| *at <= mail.now);
        self.unavailable.retain(|&id, _| !means.block_store.is_sound(id));
        if self.fetch.is_none() && self.sealing.is_none() && self.wake_at.is_none() {
            let id = self.wanted(means.block_store).min_by_key(|id| self.unavailable.get(id));
            self.fetch = id.map(|id| Fetch { id, next: 0, early: BTreeMap::new(), draft: None });
        }
        let Some(fetch) = &mut self.fetch else { return };
        while fetch.has_room(self.window, !Allowance::has(2 * self.window_bytes)) {
            means.fetcher.want(mail, holders, (fetch.id, fetch.next, Asker::Repair));
            fetch.next += 1;
        }
    }

    pub fn received(&mut self, means: &mut Means, now: Time, (id, number): (BlockId, u64), record: Bytes) {
        let fetch = self.fetch.as_mut().filter(|fetch| fetch.id == id);
        let Some((fetch, checkpoint)) = fetch.zip(self.checkpoint.as_ref()) else { return };
        fetch.early.insert(number, record);
        match fetch.write(means.block_store, checkpoint, self.window) {
            Ok(false) => {}
            Ok(true) => (self.fetch, self.sealing, self.wake_at) = (None, Some(id), None),
            Err(error) => {
                tracing::warn!("fetching rank {}'s part of the checkpoint again: {error}", id.owner);
                self.retry(means, now, id);
            }
        }
    }

    pub fn failed(&mut self, means: &mut Means, now: Time, id: BlockId, failure: Failure) {
        if self.fetch.as_ref().is_none_or(|fetch| fetch.id != id) {
            return;
        }
        self.abandon(means);
        self.wake_at = Some(now + RETRY_GAP);
        match failure {
            Failure::Unreadable(holder) => _ = self.unavailable.insert(id, (now, Some(holder))),
            Failure::Lost if means.block_store.is_stored(id) => _ = self.unavailable.insert(id, (now, None)),
            Failure::Lost => {
                self.lost.insert(id);
                self.wake_at = Some(now);
                tracing::warn!(
                    "rank {}'s part of the checkpoint of round {} is on no disk any more",
                    id.owner,
                    id.round
                );
            }
            // A holder has heard of the next checkpoint, as this rank soon will.
            Failure::Expired | Failure::Unavailable => {}
        }
    }

    /// The disk has answered a flush, or else a seal. Gives its error, if that is for a fetched block.
    pub fn written<'a>(
        &mut self,
        means: &mut Means,
        now: Time,
        (id, is_seal): (BlockId, bool),
        result: &'a Result<(), String>,
    ) -> Option<&'a str> {
        let draft =
            self.fetch.as_mut().filter(|fetch| fetch.id == id && !is_seal).and_then(|it| it.draft.as_mut());
        let is_ours =
            draft.map(Draft::flushed).is_some() || self.sealing.take_if(|it| *it == id && is_seal).is_some();
        let error = result.as_ref().err().filter(|_| is_ours)?;
        self.retry(means, now, id);
        Some(error)
    }

    fn retry(&mut self, means: &mut Means, now: Time, id: BlockId) {
        self.abandon(means);
        means.block_store.discard(id);
        self.wake_at = Some(now + RETRY_GAP);
    }
}
