//! Reads stored blocks a batch at a time: for a rank that fetches one, and into this rank's memory.
//!
//! A fetch is served without state, since each request names its first record. So a holder has one batch in memory
//! for each rank that asks, and never the block. Blocks for this rank's memory are built one after another.
//!
//! Invariant: a request that the disk fails is refused, and never kept. Whoever still wants the block asks again.

use super::Results;
use super::assembly::{Assembly, Quantum};
use super::message::{Lack, Message, Nonce, Refusal};
use super::replies::Replies;
use coscatter_base::codec::encode;
use coscatter_base::{BATCH_BYTES, Batch, BlockId, DiskRequest, EpochId, Rank, Time};
use coscatter_channel::{Mail, Topic};
use coscatter_data::combine::{Block, BlockError};
use coscatter_os::Allowance;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// Added to the number of a record that a caller restores, this asks for a short batch from there on: its stamp and its
/// records, encoded as one. Batches with different stamps do not go together.
pub const AND_FOLLOWING: u64 = 1 << 63;

/// How often the fetches that wait for address space are looked at.
const LINE_GAP: Duration = Duration::from_millis(200);

/// A cached block's turn lasts so many times as long as its build. Readers of two blocks then spend a fifth of their time on loads.
const TURN_IN_BUILDS: u32 = 4;

#[derive(Clone, Copy)]
pub(super) struct Load {
    pub id: BlockId,
    pub first: u64,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// With whether a caller waits for it.
    Fetch(Rank, Nonce, bool),
    Build,
    /// For reads that are answered from the file.
    Page,
    /// One record of a checkpoint.
    Restore(Rank),
    /// To confirm a copy. It starts beyond the last record, and so brings none.
    Check(Rank, EpochId),
    /// For a build that has ended early.
    Nothing,
}

#[derive(Default)]
pub(super) struct Loads {
    /// What the disk has been asked, in the order in which it answers.
    asked: VecDeque<Load>,
    /// The last load failed, which has been warned of.
    is_short: bool,
    /// The fetches that wait their turn for address space, and when to look again if no acknowledgement comes.
    in_line: VecDeque<Load>,
    look_at: Time,
    /// The records that have been sent, and not yet acknowledged.
    pub under_way: Replies,
    /// The blocks that are wanted in memory, and the reads that wait for each, until when.
    wanted: BTreeMap<BlockId, Vec<(Rank, Message, Time)>>,
    queue: VecDeque<BlockId>,
    building: Option<(BlockId, Assembly)>,
    /// When that build began, and when it last asked the disk.
    began: Time,
    asked_at: Time,
    /// How long the cached block took to build, and when its turn ends.
    took: Duration,
    turn_ends: Time,
    /// Its reader is expected back for more, so the next build waits until then.
    in_use_until: Option<Time>,
}

impl Loads {
    /// Has a block built, and gives the reads that wait for it.
    pub fn want(&mut self, id: BlockId) -> &mut Vec<(Rank, Message, Time)> {
        self.wanted.entry(id).or_insert_with(|| {
            self.queue.push_back(id);
            Vec::new()
        })
    }

    pub fn can_begin(&self) -> bool {
        self.building.is_none() && !self.queue.is_empty() && self.in_use_until.is_none()
    }

    /// A whole chunk of the cached block has been read.
    pub fn expect_more(&mut self, now: Time) {
        self.in_use_until = Some(self.turn_ends.min(now + self.took)).filter(|&until| now < until);
    }

    pub fn wake_at(&self) -> Option<Time> {
        let look_at = self.in_line.front().map(|_| self.look_at);
        self.wanted
            .values()
            .filter_map(|reads| Some(reads.first()?.2))
            .chain(look_at)
            .chain(self.in_use_until)
            .min()
    }

    fn take_asked(&mut self, id: BlockId) -> Option<Load> {
        self.asked.remove(self.asked.iter().position(|load| load.id == id)?)
    }

    fn stop_building(&mut self) {
        self.building = None;
        let builds = self.asked.iter_mut().filter(|load| load.purpose == Purpose::Build);
        builds.for_each(|load| load.purpose = Purpose::Nothing);
    }

    fn warn(&mut self, BlockId { owner, round, .. }: BlockId, error: &str) {
        if !std::mem::replace(&mut self.is_short, true) {
            tracing::warn!("cannot load the block of rank {owner} of round {round} for now: {error}");
        }
    }
}

/// Tells a reader to ask again.
fn put_off(mail: &mut Mail, from: Rank, read: &Message) {
    if let Message::Read { nonce, .. } = *read {
        mail.send(from, Topic::Results, &Message::Refusal(nonce, Refusal::NotYet));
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
    pub(super) fn load_in_turn(&mut self, mail: &mut Mail, load: Load) {
        if self.block_store.is_sound(load.id) {
            self.loads.in_line.push_back(load);
            self.serve_line(mail);
        } else {
            self.refuse(mail, load);
        }
    }

    pub(super) fn serve_line(&mut self, mail: &mut Mail) {
        while let Some(&load) = self.loads.in_line.front().filter(|_| self.has_room_for_batch()) {
            self.loads.in_line.pop_front();
            if self.block_store.is_sound(load.id) {
                self.load(load);
            } else {
                self.refuse(mail, load);
            }
        }
        self.loads.look_at = mail.now + LINE_GAP;
    }

    /// Why this rank has not given a block's records.
    ///
    /// Whoever names a block has heard that its round committed, even if this rank has not yet.
    pub(super) fn lack(&self, id: BlockId) -> Lack {
        let is_past = self.commit_state.has_expired(id.round)
            || self.commit_state.checkpoint().is_some_and(|last| last.round > id.round);
        let is_storing = self.repair.is_storing(id)
            || self.checkpoints.is_sealing(id)
            || self.block_store.blocks.contains_key(&id);
        if self.block_store.is_sound(id) {
            Lack::Cannot
        } else if is_storing {
            if self.shortage.is_refused() { Lack::Cannot } else { Lack::Busy }
        } else if self.block_store.is_stored(id) {
            Lack::Cannot
        } else if self.holders.is_none() {
            // No epoch has admitted this process, so the rank's real store may still come back.
            Lack::Busy
        } else if self.repair.wants(id) || self.checkpoints.wants(&self.block_store, id) {
            Lack::Fetching
        } else if is_past && !self.commit_state.keeps(id) {
            Lack::Expired
        } else {
            Lack::Missing
        }
    }

    fn refuse(&mut self, mail: &mut Mail, Load { id, first, purpose }: Load) {
        let lack = self.lack(id);
        match purpose {
            Purpose::Fetch(to, nonce, _) => {
                _ = mail.send(to, Topic::Results, &Message::NotFetched(nonce, lack))
            }
            Purpose::Restore(to) => self.loaded_to_restore(mail, (to, id, first), Err(lack)),
            Purpose::Check(to, epoch) => {
                _ = mail.send(to, Topic::Results, &Message::Checked(epoch, id, false))
            }
            Purpose::Build => self.built(mail, id, None),
            Purpose::Page => self.end_pass(mail, Some(Refusal::NotYet)),
            Purpose::Nothing => {}
        }
    }

    pub(super) fn load(&mut self, load: Load) {
        self.block_store.disk.push_back(match load.purpose {
            Purpose::Restore(_) if load.first >= AND_FOLLOWING => {
                DiskRequest::LoadFew(load.id, load.first - AND_FOLLOWING)
            }
            Purpose::Page => DiskRequest::LoadFew(load.id, load.first),
            Purpose::Restore(_) => DiskRequest::LoadOne(load.id, load.first),
            Purpose::Fetch(..) | Purpose::Check(..) | Purpose::Build | Purpose::Nothing => {
                DiskRequest::Load(load.id, load.first)
            }
        });
        self.loads.asked.push_back(load);
    }

    pub fn loaded(&mut self, mail: &mut Mail, id: BlockId, batch: Result<Batch, String>) {
        let Some(load @ Load { purpose, .. }) = self.loads.take_asked(id) else { return };
        self.loads.is_short = false;
        let Batch { records, total, stamp } = match batch {
            Ok(batch) => batch,
            // That ends the build too.
            Err(error) if purpose == Purpose::Build => return self.unusable(mail, id, &error),
            Err(error) => {
                self.unusable(mail, id, &error);
                return self.refuse(mail, load);
            }
        };
        match (purpose, &mut self.loads.building) {
            (Purpose::Fetch(to, nonce, is_awaited), _) => {
                let records = records.into_iter().map(|record| Message::Record(nonce, record));
                for message in records.chain([Message::End(nonce, total, stamp)]) {
                    if is_awaited {
                        let message = self.loads.under_way.count(encode(&(Topic::Results, message)));
                        mail.channels.reply(mail.now, to, message);
                    } else {
                        self.outbox.push_back((to, message));
                    }
                }
            }
            (Purpose::Build, Some((_, assembly))) => {
                if !assembly.accepts(stamp) {
                    return self.built(mail, id, None);
                }
                records.into_iter().for_each(|record| assembly.push(record));
                assembly.end_batch(total);
            }
            (Purpose::Page, _) => self.paged(mail, Batch { records, total, stamp }),
            (Purpose::Restore(to), _) => {
                let reply = match load.first >= AND_FOLLOWING {
                    true => Ok(encode(&(stamp, records)).into()),
                    false => records.into_iter().next().ok_or(Lack::Cannot),
                };
                self.loaded_to_restore(mail, (to, id, load.first), reply)
            }
            (Purpose::Check(to, epoch), _) => {
                _ = mail.send(to, Topic::Results, &Message::Checked(epoch, id, self.block_store.is_sound(id)))
            }
            (Purpose::Build | Purpose::Nothing, _) => {}
        }
    }

    /// The disk has failed a load with an error that may pass.
    pub fn not_loaded(&mut self, mail: &mut Mail, id: BlockId, error: &str) {
        if let Some(load) = self.loads.take_asked(id).filter(|load| load.purpose != Purpose::Nothing) {
            self.loads.warn(id, error);
            self.refuse(mail, load);
        }
    }

    /// A reader may have only a few questions open with one holder. Those that a hung disk keeps must not use them up.
    pub(super) fn put_off_old_reads(&mut self, mail: &mut Mail) {
        let now = mail.now;
        for reads in self.loads.wanted.values_mut() {
            let old = reads.partition_point(|(.., until)| *until <= now);
            reads.drain(..old).for_each(|(from, read, _)| put_off(mail, from, &read));
        }
    }

    /// Goes on with the block that is being built, or begins the next.
    pub(super) fn build(&mut self, mail: &mut Mail, quantum: &mut Quantum) {
        self.loads.in_use_until.take_if(|until| *until <= mail.now);
        if self.loads.can_begin()
            && let Some(id) = self.loads.queue.pop_front()
        {
            self.loads.began = mail.now;
            // The bound has room for one copy.
            self.block_store.cached = None;
            self.loads.building = Some((id, Assembly::building(&self.recycler)));
        }
        let Some((id, _)) = self.loads.building else { return };
        // A guess from before the first epoch can be the checkpoint's block, which would pass for a damaged scatter's.
        if !self.block_store.is_sound(id) || self.is_of_last_checkpoint(id) {
            return self.built(mail, id, None);
        }
        let Some((_, assembly)) = &mut self.loads.building else { return };
        match assembly.work(quantum, drop) {
            Ok(None) => {
                if let Some(first) = assembly.ask() {
                    self.loads.asked_at = mail.now;
                    self.load(Load { id, first, purpose: Purpose::Build });
                } else if mail.now > self.loads.asked_at + self.settings.timeout.saturating_mul(3) {
                    self.loads.warn(id, "this rank's disk does not answer");
                }
            }
            Ok(block) => self.built(mail, id, block),
            Err(BlockError::NoMemory(_)) => {
                if id.owner == mail.me && self.holders.is_some() {
                    self.repair.note_no_memory(mail.now);
                }
                self.loads.warn(id, "there is no memory for it");
                self.built(mail, id, None);
            }
            Err(error) => self.unusable(mail, id, &error.to_string()),
        }
    }

    /// A build has ended. Without a block, that has expired, been set aside, or failed to load.
    fn built(&mut self, mail: &mut Mail, id: BlockId, block: Option<Block>) {
        self.loads.stop_building();
        self.loads.took = mail.now.saturating_sub(self.loads.began);
        self.loads.turn_ends = mail.now + (TURN_IN_BUILDS * self.loads.took).min(self.settings.timeout / 4);
        // Its readers ask again, and must not have it loaded at once.
        let is_put_off = block.is_none() && self.block_store.is_stored(id);
        match block {
            Some(block) if id.owner != mail.me => self.block_store.cached = Some((id, Arc::new(block))),
            Some(block) if self.block_store.block(id).is_none() => self.block_store.hold(id, block),
            Some(_) | None => {}
        }
        for (from, read, _) in self.loads.wanted.remove(&id).unwrap_or_default() {
            if is_put_off { put_off(mail, from, &read) } else { self.serve_read(mail, from, read) }
        }
        self.repair.loaded(mail.now, &self.block_store, id);
        self.mend(mail);
    }

    /// The store has found a block's file deleted or damaged. An epoch that has yet to begin fetches it anyway.
    pub fn gone(&mut self, mail: &mut Mail, id: BlockId, error: &str) {
        if self.holders.is_some() {
            self.unusable(mail, id, error);
        } else if self.block_store.sealed.contains(&id) {
            self.block_store.set_aside(id);
        }
    }

    /// The disk gives an error for a block's file, or without one has read it whole again.
    pub fn set_unreadable(&mut self, mail: &mut Mail, id: BlockId, error: Option<&str>) {
        match error.filter(|_| self.block_store.is_stored(id)) {
            Some(error) if self.block_store.unreadable.insert(id) => {
                tracing::warn!(
                    "the stored block of rank {} of round {} cannot be read: {error}",
                    id.owner,
                    id.round
                )
            }
            Some(_) => {}
            None => _ = self.block_store.unreadable.remove(&id),
        }
        self.mend(mail);
    }

    /// Sets a stored block aside, and has it fetched again. One that has expired meanwhile is gone already.
    pub(super) fn unusable(&mut self, mail: &mut Mail, id: BlockId, error: &str) {
        let is_building = self.loads.building.as_ref().is_some_and(|(its, _)| *its == id);
        // Before the first epoch a build is only a guess. If the block is kept, it is loaded again and judged then.
        if self.block_store.sealed.contains(&id) && (self.holders.is_some() || !is_building) {
            tracing::warn!(
                "the stored block of rank {} of round {} is unusable: {error}",
                id.owner,
                id.round
            );
            self.block_store.set_aside(id);
            if !self.holders.as_ref().is_some_and(|holders| holders.must_hold(mail.me, id.owner)) {
                // It was a stray copy, which its owner may have come for as the last.
                self.block_store.keep_damaged();
            }
        }
        if is_building {
            self.built(mail, id, None);
        }
        self.mend(mail);
    }
}
