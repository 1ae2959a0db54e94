//! Committed results: keeping them, reading them, and getting them back after a restart.

mod assembly;
mod census;
mod deaths;
mod debts;
mod holders;
mod loads;
mod message;
mod reader;
mod repair;
mod replies;
mod rewrite;
mod shelf;
mod shortage;
mod strays;
#[cfg(test)]
mod tests;

pub(crate) use holders::Holders;
pub(crate) use reader::Reading;
pub(crate) use shelf::{Label, Shelf};

use crate::channel::{Lane, Mail, Topic};
use crate::combine::{Block, Recycler};
use crate::model::codec::{decode, encode};
use crate::model::{
    BlockId, Bug, Durability, Fault, Incarnation, Layout, Ledger, Malformed, Outcome, Rank, Record, Settings,
    Time,
};
use assembly::Quantum;
use bytes::Bytes;
use census::Census;
use deaths::Deaths;
use loads::{Load, Loads, Purpose};
use message::{Message, Nonce, Refusal, Words};
use reader::Reader;
use repair::Repair;
use replies::Replies;
use shortage::Shortage;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use strays::Strays;

pub(crate) struct Results {
    settings: Settings,
    pub shelf: Shelf,
    /// Known once this rank has been in an epoch.
    holders: Option<Holders>,
    ledger: Arc<Ledger>,
    /// The ledger keeps more rounds than this job does. That ends with its first commit, or its first full disk.
    pub has_surplus: bool,
    reader: Reader,
    replies: Replies,
    repair: Repair,
    shortage: Shortage,
    strays: Strays,
    census: Census,
    loads: Loads,
    recycler: Recycler,
    /// Records for ranks that are catching up, waiting for room on the links.
    outbox: VecDeque<(Rank, Message)>,
}

impl Results {
    pub fn new(settings: &Settings, shelf: Shelf, recycler: Recycler) -> Results {
        // The disk is idle while the rank waits to be taken in, and these are likely to be kept.
        let (mut loads, own) = (Loads::default(), shelf.sealed.iter().filter(|id| id.owner == settings.rank));
        own.rev().take(settings.terms.keep as usize).for_each(|&id| _ = loads.want(id));
        Results {
            settings: *settings,
            shelf,
            holders: None,
            ledger: Arc::default(),
            has_surplus: false,
            reader: Reader::new(settings),
            replies: Replies::default(),
            repair: Repair::default(),
            shortage: Shortage::default(),
            strays: Strays::default(),
            census: Census::default(),
            loads,
            recycler,
            outbox: VecDeque::new(),
        }
    }

    /// An epoch begins.
    pub fn start(&mut self, mail: &mut Mail, holders: Holders, ledger: Arc<Ledger>) {
        self.shelf.prune(&ledger, true);
        self.note_surplus(&ledger);
        self.repair.restart(mail.me, &holders, &ledger, &mut self.shelf);
        self.strays = Strays::default();
        self.reader.deaths = Deaths::new(holders.roster.clone());
        (self.holders, self.ledger) = (Some(holders), ledger);
        self.mend(mail);
    }

    pub fn decided(&mut self, ledger: Arc<Ledger>) {
        if self.holders.is_none() {
            self.shelf.withhold_expired(&ledger);
        }
        // The disk that is full may be one that this rank shares.
        if self.holders.is_some()
            && matches!(ledger.outcome(ledger.decided()), Some(Outcome::Failed(Fault::Disk { .. })))
        {
            self.shelf.release_withheld(self.repair.lost() > 0);
        }
        self.shelf.prune(&ledger, false);
        self.note_surplus(&ledger);
        self.repair.decided(&ledger);
        self.ledger = ledger;
    }

    fn note_surplus(&mut self, ledger: &Ledger) {
        let surplus = ledger.kept().iter().rev().skip(self.settings.terms.keep as usize);
        self.shelf.surplus = surplus.map(|record| record.block(self.settings.rank)).collect();
        self.has_surplus = !self.shelf.surplus.is_empty();
        self.shelf.surplus.iter().for_each(|id| _ = self.shelf.blocks.remove(id));
    }

    /// Loads those of this rank's blocks that are surplus, and gives up on the lost. True if there is more to do at once.
    pub fn load_own(&mut self, wanted: impl Iterator<Item = BlockId>) -> bool {
        let mut has_lost = false;
        for id in wanted {
            if self.repair.is_lost(id) {
                has_lost |= self.shelf.surplus.remove(&id);
            } else if self.shelf.is_unloaded(id.round) && self.shelf.sealed.contains(&id) {
                self.loads.want(id);
            }
        }
        has_lost || self.loads.can_begin()
    }

    /// The kept blocks that this rank should hold, and that no rank has.
    pub fn lost_blocks(&self) -> &BTreeSet<BlockId> {
        self.repair.lost_blocks()
    }

    /// Whether any rank has such a block, once all have caught up.
    pub fn has_loss(&self) -> Option<bool> {
        self.census.has_loss(self.holders.as_ref()?)
    }

    pub fn has_caught_up(&self) -> bool {
        self.holders.is_some() && self.repair.is_done()
    }

    /// Whether this rank's disk lacks a block or a copy of a kept round.
    pub fn is_short_of_copies(&self) -> bool {
        self.repair.wanted() + self.repair.lost() > 0
    }

    /// Whether this rank has tried for a whole timeout to get its own blocks into its memory.
    pub fn has_no_room_for_blocks(&self) -> bool {
        self.repair.lacked_memory.is_some_and(|[first, last]| last - first >= self.settings.timeout)
    }

    /// Whether a block that this rank lacks waits for another try.
    pub fn has_put_off_a_repair(&self) -> bool {
        self.repair.wake_at().is_some()
    }

    /// Whether the disk has refused a fetched block since [`take_refusal`](Results::take_refusal).
    pub fn has_refusal(&self) -> bool {
        self.shortage.has_refusal()
    }

    pub fn take_refusal(&mut self) -> Option<&str> {
        self.shortage.take_refusal()
    }

    /// Has damaged files and withheld blocks deleted once all kept blocks are durable again, or kept if they never will be.
    pub fn settle_damaged(&mut self, mail: &mut Mail, is_state_saved: bool) {
        let Some(holders) = self.holders.as_ref().filter(|it| it.durability == Durability::Stored) else {
            return;
        };
        if self.repair.is_done() {
            self.census.report(mail, holders, self.repair.lost() > 0);
        }
        let has_loss = self.census.has_loss(holders);
        if self.repair.lost() > 0 || has_loss == Some(true) {
            self.shelf.keep_damaged();
            self.shelf.release_withheld(true);
        } else if has_loss == Some(false) && is_state_saved && self.repair.is_done() {
            self.shelf.drop_damaged();
            self.shelf.release_withheld(false);
        }
    }

    fn mend(&mut self, mail: &mut Mail) {
        let Some(holders) = &self.holders else { return };
        if let Some(id) = self.repair.advance(mail, holders, &mut self.shelf, &self.recycler) {
            self.loads.want(id);
        }
    }

    pub fn read(&mut self, mail: &mut Mail, id: u64, record: Record, layout: &Layout, cells: Vec<Vec<u64>>) {
        // The record came from a peer or a disk, and the read takes its sizes from it.
        let is_kept = self.ledger.kept().contains(&record) && record.spec.components == layout.components();
        match self.holders.as_ref().filter(|_| is_kept) {
            Some(holders) => self.reader.begin(mail, holders, id, record, layout, cells),
            None => self.reader.done.push_back((id, Reading::Expired(record.round))),
        }
    }

    pub fn excuse(&mut self, now: Time, absence: Duration) {
        self.reader.excuse(now, absence);
    }

    pub fn died(&mut self, rank: Rank, incarnation: Incarnation) {
        self.reader.deaths.died(rank, incarnation);
    }

    pub fn give_up(&mut self, id: u64) {
        self.reader.give_up(id);
    }

    pub fn handle(&mut self, mail: &mut Mail, from: Rank, bytes: &[u8]) -> Result<(), Malformed> {
        match (decode(bytes)?, &self.holders) {
            (question @ (Message::Read { .. } | Message::Fetch(..)), _) => self.serve(mail, from, question),
            (Message::Values(nonce, values), Some(holders)) => {
                self.reader.values(mail, holders, from, nonce, &values)
            }
            (Message::Refusal(nonce, refusal), _) => self.reader.refusal(mail, from, nonce, refusal),
            (Message::Record(nonce, record), _) => self.repair.record(from, nonce, record),
            (Message::End(nonce, total), _) => {
                self.repair.end_batch(from, nonce, total);
                self.hear_about_stray(mail.me, from, nonce, total);
            }
            (Message::Inquiry(rank), _) => self.reader.deaths.answer(mail, from, rank),
            (Message::Died(rank, incarnation), _) => self.died(rank, incarnation),
            (Message::FirstIndex(id, first), _) => self.shelf.index(BlockId { owner: from, ..id }, first),
            (Message::NoRoom, _) => self.shelf.release_withheld(self.repair.lost() > 0),
            (Message::CaughtUp(count), _) => self.census.hear_subtree(from, count),
            (Message::AllCaughtUp(total), Some(holders)) => self.census.hear_total(mail, holders, total),
            (Message::Values(..) | Message::AllCaughtUp(_), None) | (Message::Nudge, _) => {}
        }
        Ok(())
    }

    /// Answers a read or a fetch, or has it wait for the disk.
    ///
    /// Whoever names a block has heard that its round committed, even if this rank has not yet.
    fn serve(&mut self, mail: &mut Mail, from: Rank, question: Message) {
        let reply = match question {
            Message::Fetch(nonce, id, first) if self.shelf.sealed.contains(&id) => {
                return self.load_in_turn(Load { id, first, purpose: Purpose::Fetch(from, nonce) });
            }
            Message::Fetch(nonce, id, first) if self.will_store(id) => {
                self.repair.hurry(id);
                return self.loads.wait(mail.now, Load { id, first, purpose: Purpose::Fetch(from, nonce) });
            }
            Message::Fetch(nonce, ..) => Message::End(nonce, 0),
            // Before its first epoch a rank knows neither what has expired nor what it will fetch.
            Message::Read { nonce, block, .. }
                if self.holders.is_none() && !self.shelf.sealed.contains(&block) =>
            {
                Message::Refusal(nonce, Refusal::NotYet)
            }
            Message::Read { nonce, block: id, components, ref places } => {
                let newest = self
                    .shelf
                    .blocks
                    .values()
                    .next_back()
                    .filter(|_| self.settings.has(Bug::UncommittedRead));
                let count = places.len().saturating_mul(components as usize);
                match newest.or(self.shelf.block(id)) {
                    Some(_) if from != mail.me && !self.replies.has_room_for(count) => {
                        Message::Refusal(nonce, Refusal::NotYet)
                    }
                    Some(block) => values(block, nonce, components, places),
                    None if self.shelf.sealed.contains(&id) => {
                        return self.loads.want(id).push((from, question));
                    }
                    None if self.ledger.has_expired(id.round) => Message::Refusal(nonce, Refusal::Expired),
                    None if self.repair.wants(id) => Message::Refusal(nonce, Refusal::NotYet),
                    None => Message::Refusal(nonce, Refusal::Missing),
                }
            }
            _ => return,
        };
        // Values are data, and must not hold up votes or signs of life.
        if matches!(reply, Message::Values(..)) && from != mail.me {
            mail.channels.reply(mail.now, from, self.replies.count(encode(&(Topic::Results, reply))));
        } else {
            mail.send(from, Topic::Results, &reply);
        }
    }

    /// Whether this rank's own block is in its memory, and on its way to its disk. Nobody must take it for lost.
    fn will_store(&self, id: BlockId) -> bool {
        self.shelf.blocks.contains_key(&id) && self.repair.wants(id)
    }

    /// Stores the blocks that are only in memory and due `by` then, without waiting for the end of a round.
    pub fn hurry(&mut self, by: Time) {
        self.repair.hurry_all(by, &self.shelf);
    }

    pub fn is_storing_again(&self) -> bool {
        self.repair.is_rewriting()
    }

    /// Goes on storing the blocks that are in memory and not on the disk. `memory` is for their labels. True if there is more to do at once.
    pub fn store_again(&mut self, memory: impl FnOnce() -> Bytes) -> bool {
        self.repair.rewrite(&mut self.shelf, &self.ledger, memory)
    }

    pub fn sealed(&mut self, mail: &mut Mail, id: BlockId, result: &Result<(), String>) {
        let was_fetched = self.repair.end_sealing(id) && !self.settings.has(Bug::FailedRepair);
        if result.is_err() && self.shelf.written.contains(&id) {
            // Without their room this rank may never catch up, and so never hear whether a block is lost.
            self.shelf.release_withheld(self.repair.lost() > 0);
            if was_fetched {
                self.ask_for_room(mail);
            }
            self.ask_about_strays(mail);
        }
        match result {
            Ok(()) => self.shelf.mark_sealed(id),
            // The store need not finish a block that has been removed since.
            Err(_) if !self.shelf.written.contains(&id) => {}
            Err(error) if was_fetched => {
                self.shortage.refused(error);
                self.repair.retry(mail.now, id);
            }
            Err(error) => {
                tracing::warn!("cannot store the block of rank {} of round {}: {error}", id.owner, id.round)
            }
        }
        self.mend(mail);
    }

    /// Runs what is due, and a quantum of decoding and of freeing. True if there is more to do at once.
    pub fn work(&mut self, mail: &mut Mail, is_in_round: bool) -> bool {
        self.reader.tick(mail);
        if self.holders.as_ref().is_some_and(|it| self.repair.tick(mail, it, &self.shelf, is_in_round)) {
            self.mend(mail);
        }
        self.shortage.watch(mail.now, &self.repair);
        self.reload(mail);
        let mut quantum = Quantum::new();
        self.build(mail, &mut quantum);
        if self.holders.as_ref().is_some_and(|it| self.repair.work(mail, it, &mut self.shelf, &mut quantum)) {
            self.mend(mail);
        }
        while let Some((to, message)) = self.outbox.pop_front_if(|_| mail.channels.room_bytes() > 0) {
            mail.send_bytes(to, Lane::Bulk, self.loads.under_way.count(encode(&(Topic::Results, message))));
        }
        self.serve_line(mail);
        self.recycler.free_some() || quantum.is_spent() || self.loads.can_begin()
    }

    pub fn wake_at(&self) -> Option<Time> {
        [self.reader.wake_at, self.repair.wake_at(), self.repair.look_at, self.loads.wake_at()]
            .into_iter()
            .flatten()
            .min()
    }

    /// The next read that has ended.
    pub fn poll(&mut self) -> Option<(u64, Reading)> {
        self.reader.done.pop_front()
    }
}

fn values(block: &Block, nonce: Nonce, components: u32, places: &Words) -> Message {
    let (count, width) = (places.len(), components as usize);
    let mut raw = vec![0; count.saturating_mul(width).min(1 << 20)];
    places.copy_to(&mut raw);
    if width > 1 {
        for at in (0..raw.len()).rev() {
            raw[at] = raw[at / width].saturating_mul(width as u64).saturating_add((at % width) as u64);
        }
    }
    match block.look_up(&mut raw) {
        true => Message::Values(nonce, Words::new(&raw, 0)),
        false => Message::Refusal(nonce, Refusal::Missing),
    }
}
