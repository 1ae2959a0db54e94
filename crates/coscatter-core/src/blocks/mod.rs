//! Committed results: keeping them, reading them, and getting them back after a restart.

mod assembly;
mod block_store;
mod checkpoint;
mod deaths;
mod debts;
mod durability_check;
mod extra_replicas;
mod fetch;
mod holders;
mod loads;
mod message;
mod paging;
mod reader;
mod repair;
mod replies;
mod rereading;
mod rewrite;
mod shortage;
#[cfg(test)]
mod tests;
mod third_copies;

pub(crate) use block_store::BlockStore;
pub use block_store::Label;
pub use checkpoint::{CheckpointIndex, Extent};
pub(crate) use checkpoint::{CheckpointLabel, Draft};
pub(crate) use holders::Holders;
pub use loads::AND_FOLLOWING;
pub(crate) use reader::Reading;

use assembly::Quantum;
use bytes::Bytes;
use checkpoint::Checkpoints;
use coscatter_base::codec::{decode, encode};
use coscatter_base::{
    BlockId, Bug, CommitState, Durability, Fault, Incarnation, Layout, Malformed, Outcome, Rank, Record,
    Settings, Time,
};
use coscatter_channel::{Lane, Mail, Topic};
use coscatter_data::combine::{Block, Recycler};
use deaths::Deaths;
use durability_check::DurabilityCheck;
use extra_replicas::ExtraReplicas;
use loads::{Load, Loads, Purpose};
use message::{Lack, Message, Nonce, Refusal, Words};
use paging::Paging;
use reader::Reader;
use repair::Repair;
use replies::Replies;
use rereading::Rereading;
use shortage::Shortage;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use third_copies::ThirdCopies;

pub(crate) struct Results {
    settings: Settings,
    pub block_store: BlockStore,
    /// Known once this rank has been in an epoch.
    holders: Option<Holders>,
    commit_state: Arc<CommitState>,
    /// More rounds can be read than this job keeps in memory.
    pub has_surplus: bool,
    reader: Reader,
    replies: Replies,
    repair: Repair,
    checkpoints: Box<Checkpoints>,
    shortage: Shortage,
    extra_replicas: ExtraReplicas,
    third_copies: Box<ThirdCopies>,
    durability_check: DurabilityCheck,
    rereading: Box<Rereading>,
    /// This rank has caught up only once its files have been read since then.
    sound_since: Time,
    /// It has caught up in this epoch, whatever has become of its files since.
    was_whole: bool,
    loads: Loads,
    paging: Box<Paging>,
    recycler: Recycler,
    /// Records for ranks that are catching up, waiting for room on the links.
    outbox: VecDeque<(Rank, Message)>,
}

impl Results {
    pub fn new(settings: &Settings, block_store: BlockStore, recycler: Recycler) -> Results {
        // The disk is idle while the rank waits to be taken in, and these are likely to be kept.
        let (mut loads, own) =
            (Loads::default(), block_store.sealed.iter().filter(|id| id.owner == settings.rank));
        own.rev().take(settings.job_config.keep as usize).for_each(|&id| _ = loads.want(id));
        Results {
            settings: *settings,
            block_store,
            holders: None,
            commit_state: Arc::default(),
            has_surplus: false,
            reader: Reader::new(settings),
            replies: Replies::default(),
            repair: Repair::new(settings.timeout),
            checkpoints: Checkpoints::new(settings),
            shortage: Shortage::default(),
            extra_replicas: ExtraReplicas::default(),
            third_copies: Box::default(),
            durability_check: DurabilityCheck::default(),
            rereading: Box::default(),
            sound_since: Time::ZERO,
            was_whole: false,
            loads,
            paging: Box::default(),
            recycler,
            outbox: VecDeque::new(),
        }
    }

    /// The stored blocks may be of a smaller job, so none is loaded before it is known to fit.
    pub fn allow_resize(&mut self) {
        self.loads = Loads::default();
    }

    /// An epoch begins.
    pub fn start(&mut self, mail: &mut Mail, holders: Holders, commit_state: Arc<CommitState>) {
        self.block_store.prune(&commit_state, true);
        self.was_whole = false;
        // A recovery must leave two sound copies. For this process's first, its store was read as it opened.
        if self.holders.is_some() {
            self.sound_since = self.reread_for_epoch(mail.now);
        }
        self.note_surplus(&commit_state);
        self.repair.restart(mail.me, &holders, &commit_state, &mut self.block_store);
        self.extra_replicas.restart(mail.now, std::mem::take(&mut self.block_store.annexed));
        self.reader.deaths = Deaths::new(holders.roster.clone());
        (self.holders, self.commit_state) = (Some(holders), commit_state);
        self.third_copies.begin_epoch();
        self.restart_checkpoints(mail);
        self.mend(mail);
    }

    pub fn decided(&mut self, commit_state: Arc<CommitState>) {
        if self.holders.is_none() {
            self.block_store.withhold_expired(&commit_state);
        }
        // The disk that is full may be one that this rank shares.
        if self.holders.is_some()
            && matches!(
                commit_state.outcome(commit_state.decided()),
                Some(Outcome::Failed(Fault::Disk { .. }))
            )
        {
            self.give_room();
        }
        self.block_store.prune(&commit_state, false);
        // A small part of the next checkpoint would take the room of a large part's file.
        if self.commit_state.checkpoint().is_some_and(|last| commit_state.checkpoint() != Some(last)) {
            self.trim();
        }
        self.note_surplus(&commit_state);
        self.repair.reconcile(&commit_state, &mut self.block_store);
        self.commit_state = commit_state;
        self.note_checkpoint();
        self.note_absence();
    }

    fn note_surplus(&mut self, commit_state: &CommitState) {
        // The bound has room for `keep` of this job's blocks, and those of a smaller job are larger.
        let (size, mut room) = (self.settings.job_config.size, f64::from(self.settings.job_config.keep));
        let surplus = commit_state.kept().iter().rev().skip_while(|record| {
            room -= (f64::from(size) / f64::from(record.ranks)).max(1.0);
            room >= 0.0
        });
        self.paging.prune(commit_state);
        self.block_store.surplus = surplus
            .chain(commit_state.pinned())
            .filter(|record| self.settings.rank.0 < record.ranks)
            .map(|record| record.block(self.settings.rank))
            .collect();
        self.has_surplus = !self.block_store.surplus.is_empty();
        self.block_store.surplus.iter().for_each(|id| _ = self.block_store.blocks.remove(id));
    }

    /// Gets those of this rank's blocks that callers wait for, and gives up on the lost. True if there is more to do at once.
    pub fn load_own(&mut self, mail: &mut Mail, mut wanted: BTreeSet<BlockId>) -> bool {
        wanted.retain(|id| self.block_store.is_unloaded(id.round));
        let mut has_lost = false;
        for id in wanted.extract_if(.., |id| self.repair.lost().contains(id)) {
            has_lost |= self.block_store.surplus.remove(&id);
        }
        if self.repair.open(&mut self.block_store, wanted) {
            self.mend(mail);
        }
        has_lost || self.loads.can_begin()
    }

    /// Whether no disk has given such a block in three timeouts of tries, which is what a read allows too.
    pub fn is_unavailable(&self, now: Time, id: BlockId) -> bool {
        self.block_store.is_unloaded(id.round)
            && self.repair.has_failed_for(id, now, self.settings.timeout.saturating_mul(3))
    }

    /// The blocks that this rank answers for in a roll call: those on its disk, and kept ones that it can store without help.
    /// If it never does, the block is like one that is damaged afterwards: the job does not give it up while a store is missing.
    pub fn held(&self) -> BTreeSet<BlockId> {
        let parts = self.block_store.written.iter().copied().filter(|&id| self.checkpoints.is_sealing(id));
        self.block_store.stored().chain(self.repair.at_hand(&self.block_store)).chain(parts).collect()
    }

    /// The kept blocks that this rank should hold, and that no rank has.
    pub fn lost_blocks(&self) -> &BTreeSet<BlockId> {
        self.repair.lost()
    }

    /// The same, with those of the checkpoint.
    pub fn all_lost(&self) -> impl Iterator<Item = BlockId> {
        self.repair.lost().iter().chain(self.checkpoints.lost()).copied()
    }

    /// The epoch whose ranks it asks for blocks.
    pub fn epoch(&self) -> Option<coscatter_base::EpochId> {
        self.holders.as_ref().map(|it| it.epoch)
    }

    /// The same for all ranks, once they have caught up.
    pub fn jobs_losses(&self) -> Option<&BTreeSet<BlockId>> {
        self.durability_check.losses(self.holders.as_ref()?)
    }

    pub fn has_loss(&self) -> Option<bool> {
        self.jobs_losses().map(|lost| !lost.is_empty())
    }

    /// Whether a block is sound on this rank's disk, or is known to be on none, so that no wait would bring it back.
    pub fn is_settled(&self, id: BlockId) -> bool {
        self.block_store.is_sound(id) || self.repair.lost().contains(&id) || self.checkpoints.has_lost(id)
    }

    pub fn has_caught_up(&self) -> bool {
        self.lacks_nothing() && !self.is_checking_files()
    }

    /// Whether a round that stores nothing may pass a repair, which a disk is refusing. None passes a recovery.
    pub fn may_pass_repair(&self) -> bool {
        self.was_whole && (self.shortage.is_refused() || self.has_refusal())
    }

    /// Whether the disk has yet to read the files again for this epoch.
    pub fn is_checking_files(&self) -> bool {
        !self.has_reread_since(self.sound_since)
    }

    pub fn lacks_nothing(&self) -> bool {
        self.holders.is_some()
            && self.repair.is_done(&self.block_store)
            && self.checkpoints.is_done(&self.block_store)
    }

    /// How many blocks are on their way to this rank's disk, but for third copies.
    fn wanted(&self) -> usize {
        self.repair.wanted(&self.block_store) + self.checkpoints.wanted(&self.block_store)
            - self.third_copies_wanted()
    }

    fn lost(&self) -> usize {
        self.repair.lost().len() + self.checkpoints.lost().len()
    }

    fn has_lost_any(&self) -> bool {
        self.lost() > 0
    }

    /// Whether this rank's disk lacks a block or a copy of a kept round, or of the checkpoint.
    pub fn is_short_of_copies(&self) -> bool {
        self.wanted() > 0 || self.has_lost_any()
    }

    /// Whether more of such a block has come since the last call.
    pub fn take_progress(&mut self) -> bool {
        self.shortage.take_progress()
    }

    /// Whether this rank has tried for a whole timeout to get its own blocks into its memory.
    pub fn has_no_room_for_blocks(&self) -> bool {
        self.repair.lacked_memory.is_some_and(|[first, last]| last - first >= self.settings.timeout)
    }

    /// Whether a block that this rank lacks waits for another try.
    pub fn has_put_off_a_repair(&self) -> bool {
        self.repair.is_put_off(&self.block_store)
    }

    /// Whether this rank's disk, or the last holder's, has refused a fetched block since [`take_refusal`](Results::take_refusal).
    pub fn has_refusal(&self) -> bool {
        self.shortage.has_refusal()
    }

    pub fn take_refusal(&mut self) -> Option<Fault> {
        self.shortage.take_refusal(self.settings.rank)
    }

    /// Has damaged files and withheld blocks deleted once all kept blocks are durable again, or kept if they never will be.
    pub fn settle_damaged(&mut self, mail: &mut Mail, is_state_saved: bool) {
        let Some(holders) = self.holders.as_ref().filter(|it| it.durability == Durability::Stored) else {
            return;
        };
        let (is_done, has_lost_any) = (self.has_caught_up(), self.has_lost_any());
        if is_done {
            self.was_whole = true;
            let lost = self.repair.lost().iter().chain(self.checkpoints.lost());
            self.durability_check.report(mail, holders, lost.copied());
        }
        let has_loss = self.has_loss();
        if has_loss == Some(false) {
            self.drop_annexed(|_| true);
        }
        // Repair misses a block only once this rank has heard its round commit.
        let is_repaired = is_done && self.block_store.last_damaged <= self.commit_state.decided();
        if has_lost_any || has_loss == Some(true) {
            self.block_store.keep_damaged();
            self.block_store.release_withheld(true);
        } else if has_loss == Some(false) && is_state_saved && is_repaired {
            self.block_store.drop_damaged();
            self.block_store.release_withheld(false);
        }
    }

    fn mend(&mut self, mail: &mut Mail) {
        let Some(holders) = &self.holders else { return };
        self.repair.reconcile(&self.commit_state, &mut self.block_store);
        for id in self.repair.advance(mail, holders, &mut self.block_store, &self.recycler) {
            self.loads.want(id);
        }
    }

    pub fn read(&mut self, mail: &mut Mail, id: u64, record: Record, layout: &Layout, cells: Vec<Vec<u64>>) {
        // The record came from a peer or a disk, and the read takes its sizes from it.
        let is_kept = self.commit_state.readable().any(|it| *it == record)
            && record.spec.components == layout.components();
        match self.holders.as_ref().filter(|_| is_kept) {
            Some(holders) => self.reader.begin(mail, holders, id, record, layout, cells),
            None => self.reader.done.push_back((id, Reading::Expired(record.round))),
        }
    }

    pub fn is_reading(&self) -> bool {
        self.reader.is_reading()
    }

    pub fn excuse(&mut self, now: Time, absence: Duration) {
        self.reader.excuse(now, absence);
        self.checkpoints.excuse(now, absence);
    }

    pub fn died(&mut self, rank: Rank, incarnation: Incarnation) {
        self.reader.deaths.died(rank, incarnation);
    }

    pub fn give_up(&mut self, id: u64) {
        self.reader.give_up(id);
        self.give_up_restore(id);
    }

    pub fn handle(&mut self, mail: &mut Mail, from: Rank, bytes: &[u8]) -> Result<(), Malformed> {
        match (decode(bytes)?, &self.holders) {
            (read @ Message::Read { .. }, _) => self.serve_read(mail, from, read),
            (Message::Fetch(nonce, id, first), _) => {
                self.load_in_turn(mail, Load { id, first, purpose: Purpose::Fetch(from, nonce, false) })
            }
            (Message::FetchNow(nonce, id, first), _) => {
                self.load_in_turn(mail, Load { id, first, purpose: Purpose::Fetch(from, nonce, true) })
            }
            (Message::Values(nonce, values), Some(holders)) => {
                self.reader.values(mail, holders, from, nonce, &values)
            }
            (Message::Refusal(nonce, refusal), _) => self.reader.refusal(mail, from, nonce, refusal),
            (Message::Record(nonce, record), _) => {
                self.repair.fetch(from, nonce).into_iter().for_each(|fetch| fetch.record(record.clone()));
                self.shortage.note_record();
            }
            (Message::End(nonce, total, stamp), _) => {
                self.repair.fetch(from, nonce).into_iter().for_each(|fetch| fetch.end_batch(total, stamp))
            }
            (Message::NotFetched(nonce, lack), _) => {
                let fetch = self.repair.fetch(from, nonce);
                fetch.into_iter().for_each(|fetch| fetch.refused(mail.now, lack, self.settings.timeout))
            }
            (Message::Check(epoch, id), _) => self.answer_check(mail, from, epoch, id),
            (Message::Checked(epoch, id, is_held), _) => self.hear_check(from, epoch, id, is_held),
            (Message::Restore(id, number), _) => self.serve_restore(mail, (from, id, number)),
            (Message::Restored(id, number, record), _) => self.restored(mail, from, (id, number), record),
            (Message::NotRestored(id, number, lack), _) => self.not_restored(mail, from, (id, number), lack),
            (Message::Inquiry(rank), _) => self.reader.deaths.answer(mail, from, rank),
            (Message::Died(rank, incarnation), _) => self.died(rank, incarnation),
            (Message::FirstIndex(id, first), _) => {
                self.block_store.index(BlockId { owner: from, ..id }, first)
            }
            (Message::NoRoom, _) => self.give_room(),
            (Message::CaughtUp(count), _) => self.durability_check.hear_subtree(from, count),
            (Message::AllCaughtUp(total), Some(holders)) => {
                self.durability_check.hear_total(mail, holders, total)
            }
            (Message::Values(..) | Message::AllCaughtUp(_), None) | (Message::Nudge, _) => {}
        }
        Ok(())
    }

    /// Answers a read, or has it wait for the disk.
    fn serve_read(&mut self, mail: &mut Mail, from: Rank, read: Message) {
        let Message::Read { nonce, block: id, components, ref places } = read else { return };
        let newest =
            self.block_store.blocks.values().next_back().filter(|_| self.settings.has(Bug::UncommittedRead));
        let count = places.len().saturating_mul(components as usize);
        let reply = match newest.or(self.block_store.block(id)) {
            Some(_) if from != mail.me && !self.replies.has_room_for(count) => {
                Message::Refusal(nonce, Refusal::NotYet)
            }
            Some(block) => values(block, nonce, components, places),
            None if self.is_of_last_checkpoint(id) => Message::Refusal(nonce, Refusal::Missing),
            None if self.block_store.is_sound(id) && self.is_paged(id, places.len()) => {
                return self.page(mail, id, (from, nonce), (components, places));
            }
            None if self.block_store.is_sound(id) => {
                return self.loads.want(id).push((from, read, mail.now + self.settings.timeout));
            }
            None => match self.lack(id) {
                Lack::Busy | Lack::Cannot | Lack::Fetching => Message::Refusal(nonce, Refusal::NotYet),
                Lack::Missing => Message::Refusal(nonce, Refusal::Missing),
                Lack::Expired => Message::Refusal(nonce, Refusal::Expired),
            },
        };
        let is_whole_chunk =
            count.saturating_add(components as usize) > self.settings.job_config.read_values();
        if is_whole_chunk && self.block_store.cached.as_ref().is_some_and(|(cached, _)| *cached == id) {
            self.loads.expect_more(mail.now);
        }
        self.reply(mail, from, reply);
    }

    fn reply(&self, mail: &mut Mail, to: Rank, reply: Message) {
        // Values are data, and must not hold up votes or signs of life.
        if matches!(reply, Message::Values(..)) && to != mail.me {
            mail.channels.reply(mail.now, to, self.replies.count(encode(&(Topic::Results, reply))));
        } else {
            mail.send(to, Topic::Results, &reply);
        }
    }

    /// The job is closed, so all ranks had caught up. Blocks that are only in memory get one more try.
    pub fn leave(&mut self, mail: &mut Mail) {
        let has_loss = self.has_lost_any() || self.has_loss() == Some(true);
        self.drop_annexed(|_| !has_loss);
        self.repair.rouse(|id| self.block_store.blocks.contains_key(&id));
        self.mend(mail);
    }

    pub fn is_storing_again(&self) -> bool {
        self.repair.is_rewriting()
    }

    /// Goes on storing the blocks that are in memory and not on the disk. `memory` is for their labels. True if there is more to do at once.
    pub fn store_again(&mut self, now: Time, memory: impl FnOnce() -> Bytes) -> bool {
        self.repair.rewrite(now, &mut self.block_store, &self.commit_state, memory)
    }

    pub fn sealed(&mut self, mail: &mut Mail, id: BlockId, result: &Result<(), String>) {
        let was_fetched = self.repair.end_sealing(mail.now, id, result.is_ok());
        if result.is_err() {
            self.make_room(mail, id, was_fetched);
        } else if was_fetched || self.checkpoints.is_sealing(id) {
            self.shortage.stored();
        }
        match result {
            Ok(()) => self.block_store.mark_sealed(id),
            // The store need not finish a block that has been removed since.
            Err(_) if !self.block_store.written.contains(&id) => {}
            Err(_) if was_fetched && self.settings.has(Bug::FailedRepair) => self.repair.give_up(id),
            Err(error) if was_fetched => self.shortage.refused(error),
            // The checkpoint's repair hears of it below.
            Err(_) if self.is_of_last_checkpoint(id) => {}
            Err(error) => {
                tracing::warn!("cannot store the block of rank {} of round {}: {error}", id.owner, id.round)
            }
        }
        self.note_written(mail.now, (id, true), result);
        self.mend(mail);
    }

    pub fn flushed(&mut self, mail: &mut Mail, id: BlockId, result: &Result<(), String>) {
        if result.is_err() {
            self.make_room(mail, id, false);
        }
        self.note_written(mail.now, (id, false), result);
    }

    /// The disk has refused a block.
    fn make_room(&mut self, mail: &mut Mail, id: BlockId, was_fetched: bool) {
        if self.block_store.written.contains(&id) {
            self.give_room();
            if was_fetched || self.is_of_last_checkpoint(id) {
                self.ask_for_room(mail);
            }
        }
    }

    /// Runs what is due, and a quantum of decoding and of freeing. True if there is more to do at once.
    pub fn work(&mut self, mail: &mut Mail, is_in_round: bool) -> bool {
        self.reader.tick(mail);
        self.reread_ahead(mail.now);
        let has_changed = std::mem::replace(&mut self.repair.is_in_round, is_in_round) != is_in_round;
        if self.repair.tick(mail.now, &self.block_store) || (has_changed && self.wanted() > 0) {
            self.mend(mail);
        }
        debug_assert!(self.repair.wants_all_that_is_lacking(&self.commit_state, &self.block_store));
        self.repair.unreadable_at.take().into_iter().for_each(|holder| self.shortage.unreadable(holder));
        let failing = self.repair.failing_holder().or(self.checkpoints.failing_holder());
        self.shortage.watch(mail.now, self.wanted(), self.lost(), failing);
        self.put_off_old_reads(mail);
        self.put_off_paged_reads(mail);
        self.poll_holders(mail);
        let mut quantum = Quantum::new();
        self.build(mail, &mut quantum);
        if self.repair.work(mail, &mut self.block_store, &mut quantum) {
            self.mend(mail);
        }
        while let Some((to, message)) = self.outbox.pop_front_if(|_| mail.channels.room_bytes() > 0) {
            mail.send_bytes(to, Lane::Bulk, self.loads.under_way.count(encode(&(Topic::Results, message))));
        }
        self.serve_line(mail);
        self.work_on_checkpoint(mail);
        self.recycler.free_some() || quantum.is_spent() || self.loads.can_begin()
    }

    pub fn wake_at(&self) -> Option<Time> {
        [
            self.reader.wake_at,
            self.repair.wake_at(),
            self.extra_replicas.wake_at,
            self.loads.wake_at(),
            self.paging.wake_at,
            self.checkpoints.wake_at(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// The next read that has ended.
    pub fn poll(&mut self) -> Option<(u64, Reading)> {
        self.reader.done.pop_front()
    }
}

/// The places in a block of all values of the cells at `places`.
fn value_places(components: u32, places: &Words) -> Vec<u64> {
    let (count, width) = (places.len(), components as usize);
    let mut raw = vec![0; count.saturating_mul(width).min(1 << 20)];
    places.copy_to(&mut raw);
    if width > 1 {
        for at in (0..raw.len()).rev() {
            raw[at] = raw[at / width].saturating_mul(width as u64).saturating_add((at % width) as u64);
        }
    }
    raw
}

fn values(block: &Block, nonce: Nonce, components: u32, places: &Words) -> Message {
    let mut raw = value_places(components, places);
    match block.look_up(&mut raw) {
        true => Message::Values(nonce, Words::new(&raw, 0)),
        false => Message::Refusal(nonce, Refusal::Missing),
    }
}
