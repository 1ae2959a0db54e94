//! Reads stored blocks a batch at a time: for a rank that fetches one, and into this rank's memory.
//!
//! A fetch is served without state, since each request names its first record. So a holder has one batch in memory
//! for each rank that asks, and never the block. Blocks for this rank's memory are built one after another.

use super::Results;
use super::assembly::{Assembly, Quantum};
use super::message::{Message, Nonce, Refusal};
use super::replies::Replies;
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{BATCH_BYTES, Batch, BlockId, DiskRequest, Rank, Time};
use coscatter_channel::{Mail, Topic};
use coscatter_data::combine::{Block, BlockError};
use coscatter_os::Allowance;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// Added to the number of a record that a caller restores, this asks for a short batch from there on, encoded as one.
pub const AND_FOLLOWING: u64 = 1 << 63;

/// How long after [`DiskReply::NotNow`](coscatter_base::DiskReply::NotNow) a block is asked for again.
const RELOAD_GAP: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(super) struct Load {
    pub id: BlockId,
    pub first: u64,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Fetch(Rank, Nonce),
    Build,
    /// One record of a checkpoint.
    Restore(Rank),
    /// For a build that has ended early.
    Nothing,
}

#[derive(Default)]
pub(super) struct Loads {
    /// What the disk has been asked, in the order in which it answers.
    asked: VecDeque<Load>,
    /// What must be asked for again, and whether that has been warned of. A build then starts afresh.
    later: VecDeque<(Time, Load)>,
    is_short: bool,
    /// The fetches that wait their turn for address space, and when to look again if no acknowledgement comes.
    in_line: VecDeque<Load>,
    look_at: Time,
    /// The records that have been sent, and not yet acknowledged.
    pub under_way: Replies,
    /// The blocks that are wanted in memory, and the reads that wait for each.
    wanted: BTreeMap<BlockId, Vec<(Rank, Message)>>,
    queue: VecDeque<BlockId>,
    building: Option<(BlockId, Assembly)>,
}

impl Loads {
    /// Has a block built, and gives the reads that wait for it.
    pub fn want(&mut self, id: BlockId) -> &mut Vec<(Rank, Message)> {
        self.wanted.entry(id).or_insert_with(|| {
            self.queue.push_back(id);
            Vec::new()
        })
    }

    pub fn can_begin(&self) -> bool {
        self.building.is_none() && !self.queue.is_empty()
    }

    pub fn wake_at(&self) -> Option<Time> {
        let look_at = self.in_line.front().map(|_| self.look_at);
        self.later.front().map(|(at, _)| *at).into_iter().chain(look_at).min()
    }

    fn take_asked(&mut self, id: BlockId) -> Option<Load> {
        self.asked.remove(self.asked.iter().position(|load| load.id == id)?)
    }

    fn stop_building(&mut self) {
        self.building = None;
        let builds = self.asked.iter_mut().filter(|load| load.purpose == Purpose::Build);
        builds.for_each(|load| load.purpose = Purpose::Nothing);
    }

    fn put_off(&mut self, now: Time, load: Load, error: &str) {
        if !std::mem::replace(&mut self.is_short, true) {
            let BlockId { owner, round, .. } = load.id;
            tracing::warn!("cannot load the block of rank {owner} of round {round} for now: {error}");
        }
        if load.purpose == Purpose::Build {
            self.stop_building();
        }
        self.wait(now, load);
    }

    pub fn wait(&mut self, now: Time, load: Load) {
        self.later.push_back((now + RELOAD_GAP, load));
    }
}

impl Results {
    /// Short of address space, there is one batch at a time, once most of the last have arrived.
    /// Reading another could take the room in which they are sent.
    fn has_room_for_batch(&self) -> bool {
        let asked = self.loads.asked.len();
        Allowance::take((asked + 1) * 2 * BATCH_BYTES).is_some()
            || (asked == 0 && self.outbox.is_empty() && self.loads.under_way.are_few())
    }

    /// Has a batch read for a fetch, after those that came before it.
    pub(super) fn load_in_turn(&mut self, load: Load) {
        if self.loads.in_line.is_empty() && self.has_room_for_batch() {
            self.load(load);
        } else {
            self.loads.in_line.push_back(load);
        }
    }

    pub(super) fn serve_line(&mut self, mail: &mut Mail) {
        while let Some(&load) = self.loads.in_line.front().filter(|_| self.has_room_for_batch()) {
            self.loads.in_line.pop_front();
            if self.block_store.sealed.contains(&load.id) {
                self.load(load);
            } else {
                self.loads.wait(mail.now, load);
            }
        }
        self.loads.look_at = mail.now + RELOAD_GAP;
    }

    pub(super) fn load(&mut self, load: Load) {
        self.block_store.disk.push_back(match load.purpose {
            Purpose::Restore(_) if load.first >= AND_FOLLOWING => {
                DiskRequest::LoadFew(load.id, load.first - AND_FOLLOWING)
            }
            Purpose::Restore(_) => DiskRequest::LoadOne(load.id, load.first),
            Purpose::Fetch(..) | Purpose::Build | Purpose::Nothing => DiskRequest::Load(load.id, load.first),
        });
        self.loads.asked.push_back(load);
    }

    pub fn loaded(&mut self, mail: &mut Mail, id: BlockId, batch: Result<Batch, String>) {
        let Some(load @ Load { purpose, .. }) = self.loads.take_asked(id) else { return };
        self.loads.is_short = false;
        let Batch { records, total } = batch.unwrap_or_else(|error| {
            self.unusable(mail, id, &error);
            Batch::default()
        });
        if total == 0 && matches!(purpose, Purpose::Fetch(..)) && self.will_store(id) {
            return self.loads.wait(mail.now, load);
        }
        match (purpose, &mut self.loads.building) {
            (Purpose::Fetch(to, nonce), _) => {
                self.outbox.extend(records.into_iter().map(|record| (to, Message::Record(nonce, record))));
                self.outbox.push_back((to, Message::End(nonce, total)));
            }
            (Purpose::Build, Some((_, assembly))) => {
                records.into_iter().for_each(|record| assembly.push(record));
                assembly.end_batch(total);
            }
            (Purpose::Restore(to), _) => {
                let reply = |first: &Bytes| {
                    if load.first >= AND_FOLLOWING { encode(&records).into() } else { first.clone() }
                };
                self.loaded_to_restore(mail, (to, id, load.first), records.first().map(reply))
            }
            (Purpose::Build | Purpose::Nothing, _) => {}
        }
    }

    pub fn load_later(&mut self, now: Time, id: BlockId, error: &str) {
        if let Some(load) = self.loads.take_asked(id).filter(|load| load.purpose != Purpose::Nothing) {
            self.loads.put_off(now, load, error);
        }
    }

    pub(super) fn reload(&mut self, mail: &mut Mail) {
        while let Some((_, load)) = self.loads.later.pop_front_if(|(at, _)| *at <= mail.now) {
            match load.purpose {
                Purpose::Fetch(to, nonce) => self.serve(mail, to, Message::Fetch(nonce, load.id, load.first)),
                Purpose::Restore(to) => self.loaded_to_restore(mail, (to, load.id, load.first), None),
                Purpose::Build | Purpose::Nothing => self.loads.queue.push_back(load.id),
            }
        }
    }

    /// Goes on with the block that is being built, or begins the next.
    pub(super) fn build(&mut self, mail: &mut Mail, quantum: &mut Quantum) {
        if let Some(id) = self.loads.queue.pop_front_if(|_| self.loads.building.is_none()) {
            // The bound has room for one copy.
            self.block_store.cached = None;
            self.loads.building = Some((id, Assembly::building(&self.recycler)));
        }
        let Some((id, _)) = self.loads.building else { return };
        // A guess from before the first epoch can be the checkpoint's block, which would pass for a damaged scatter's.
        if !self.block_store.sealed.contains(&id) || self.is_of_last_checkpoint(id) {
            return self.built(mail, id, None);
        }
        let Some((_, assembly)) = &mut self.loads.building else { return };
        match assembly.work(quantum, drop) {
            Ok(None) => {
                if let Some(first) = assembly.ask() {
                    self.load(Load { id, first, purpose: Purpose::Build });
                }
            }
            Ok(block) => self.built(mail, id, block),
            Err(BlockError::NoMemory(_)) => {
                if id.owner == mail.me && self.holders.is_some() {
                    self.repair.note_no_memory(mail.now);
                }
                let load = Load { id, first: 0, purpose: Purpose::Build };
                self.loads.put_off(mail.now, load, "there is no memory for it");
            }
            Err(error) => self.unusable(mail, id, &error.to_string()),
        }
    }

    /// A build has ended. Without a block, that has expired or been set aside.
    fn built(&mut self, mail: &mut Mail, id: BlockId, block: Option<Block>) {
        self.loads.stop_building();
        // Such a block is judged once an epoch has begun. Its readers ask again, and must not have it loaded at once.
        let is_put_off = block.is_none() && self.holders.is_none();
        match block {
            Some(block) if id.owner != mail.me => self.block_store.cached = Some((id, Arc::new(block))),
            Some(block) if self.block_store.block(id).is_none() => self.block_store.hold(id, block),
            Some(_) | None => {}
        }
        for (from, read) in self.loads.wanted.remove(&id).unwrap_or_default() {
            match read {
                Message::Read { nonce, .. } if is_put_off => {
                    mail.send(from, Topic::Results, &Message::Refusal(nonce, Refusal::NotYet));
                }
                read => self.serve(mail, from, read),
            }
        }
        if let Some(holders) = &self.holders {
            self.repair.loaded(mail.me, holders, &self.block_store, id);
        }
        self.mend(mail);
    }

    /// The store has found a block's file deleted or cut short. An epoch that has yet to begin fetches it anyway.
    pub fn gone(&mut self, mail: &mut Mail, id: BlockId, error: &str) {
        if self.holders.is_some() {
            self.unusable(mail, id, error);
        } else if self.block_store.sealed.contains(&id) {
            self.block_store.set_aside(id);
        }
    }

    /// Sets a stored block aside, and has it fetched again. One that has expired meanwhile is gone already.
    fn unusable(&mut self, mail: &mut Mail, id: BlockId, error: &str) {
        let is_building = self.loads.building.as_ref().is_some_and(|(its, _)| *its == id);
        // Before the first epoch a build is only a guess. If the block is kept, it is loaded again and judged then.
        if self.block_store.sealed.contains(&id) && (self.holders.is_some() || !is_building) {
            tracing::warn!(
                "the stored block of rank {} of round {} is unusable: {error}",
                id.owner,
                id.round
            );
            self.block_store.set_aside(id);
            // A checkpoint's own repair sees what the disk lacks.
            let is_of_checkpoint = self.block_store.open_checkpoint == Some((id.round, id.epoch))
                || self.is_of_last_checkpoint(id);
            if !self.holders.as_ref().is_some_and(|holders| holders.must_hold(mail.me, id.owner)) {
                // It was a stray copy, which its owner may have come for as the last.
                self.block_store.keep_damaged();
            } else if !is_of_checkpoint {
                self.repair.retry(mail.now, id);
            }
        }
        if is_building {
            self.built(mail, id, None);
        }
    }
}
