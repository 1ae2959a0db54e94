//! Committed results: keeping them, reading them, and getting them back after a restart.

mod census;
mod deaths;
mod debts;
mod holders;
mod message;
mod reader;
mod repair;
mod shelf;
mod shortage;
#[cfg(test)]
mod tests;

pub(crate) use holders::Holders;
pub(crate) use reader::Reading;
pub(crate) use shelf::{Label, Shelf};

use crate::channel::{Lane, Mail, Topic};
use crate::combine::{Block, BlockError};
use crate::model::codec::{decode, encode};
use crate::model::{
    BlockId, Bug, DiskRequest, Durability, Incarnation, Layout, Ledger, Malformed, Rank, Record, Settings,
    Time,
};
use bytes::Bytes;
use census::Census;
use deaths::Deaths;
use message::{Message, Nonce, Refusal};
use reader::Reader;
use repair::Repair;
use shortage::Shortage;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How long after [`DiskReply::NotNow`](crate::model::DiskReply::NotNow) a block is asked for again.
const RELOAD_GAP: Duration = Duration::from_millis(200);

pub(crate) struct Results {
    settings: Settings,
    pub shelf: Shelf,
    /// Known once this rank has been in an epoch.
    holders: Option<Holders>,
    ledger: Arc<Ledger>,
    reader: Reader,
    repair: Repair,
    shortage: Shortage,
    census: Census,
    /// The blocks that the disk is loading, and the questions that wait for each.
    loading: BTreeMap<BlockId, Vec<(Rank, Message)>>,
    /// Those that must be asked for again, and whether that has been warned of.
    reloads: VecDeque<(Time, BlockId)>,
    is_short: bool,
    /// Records for ranks that are catching up, waiting for room on the links.
    outbox: VecDeque<(Rank, Message)>,
}

impl Results {
    pub fn new(settings: &Settings, shelf: Shelf) -> Results {
        Results {
            settings: *settings,
            shelf,
            holders: None,
            ledger: Arc::default(),
            reader: Reader::new(settings),
            repair: Repair::default(),
            shortage: Shortage::default(),
            census: Census::default(),
            loading: BTreeMap::new(),
            reloads: VecDeque::new(),
            is_short: false,
            outbox: VecDeque::new(),
        }
    }

    /// An epoch begins.
    pub fn start(&mut self, mail: &mut Mail, holders: Holders, ledger: Arc<Ledger>) {
        self.shelf.prune(&ledger, true);
        self.repair.restart(mail.me, &holders, &ledger, &self.shelf);
        self.reader.deaths = Deaths::new(holders.roster.clone());
        (self.holders, self.ledger) = (Some(holders), ledger);
        self.mend(mail);
    }

    pub fn decided(&mut self, ledger: Arc<Ledger>) {
        self.shelf.prune(&ledger, false);
        self.repair.decided(&ledger);
        self.ledger = ledger;
    }

    pub fn has_caught_up(&self) -> bool {
        self.holders.is_some() && self.repair.is_done()
    }

    /// Whether this rank's disk lacks a block or a copy of a kept round.
    pub fn is_short_of_copies(&self) -> bool {
        self.repair.wanted() + self.repair.lost() > 0
    }

    /// Whether the disk has refused a fetched block since [`take_refusal`](Results::take_refusal).
    pub fn has_refusal(&self) -> bool {
        self.shortage.has_refusal()
    }

    pub fn take_refusal(&mut self) -> Option<&str> {
        self.shortage.take_refusal()
    }

    /// Has damaged files deleted once all that they can have held is durable again, or kept if it never will be.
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
        } else if has_loss == Some(false) && is_state_saved && self.repair.is_done() {
            self.shelf.drop_damaged();
        }
    }

    fn mend(&mut self, mail: &mut Mail) {
        if let Some(id) =
            self.holders.as_ref().and_then(|holders| self.repair.advance(mail, holders, &self.shelf))
        {
            self.load(id);
        }
    }

    fn load(&mut self, id: BlockId) -> &mut Vec<(Rank, Message)> {
        self.loading.entry(id).or_insert_with(|| {
            self.shelf.disk.push_back(DiskRequest::Load(id));
            Vec::new()
        })
    }

    pub fn read(&mut self, mail: &mut Mail, id: u64, record: Record, layout: &Layout, cells: Vec<u64>) {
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
            (Message::End(nonce), Some(holders)) => {
                self.repair.end(mail, holders, &mut self.shelf, from, nonce);
                self.mend(mail);
            }
            (Message::Inquiry(rank), _) => self.reader.deaths.answer(mail, from, rank),
            (Message::Died(rank, incarnation), _) => self.died(rank, incarnation),
            (Message::FirstIndex(id, first), _) => self.shelf.index(BlockId { owner: from, ..id }, first),
            (Message::CaughtUp(count), _) => self.census.hear_subtree(from, count),
            (Message::AllCaughtUp(total), Some(holders)) => self.census.hear_total(mail, holders, total),
            (Message::Values(..) | Message::End(_) | Message::AllCaughtUp(_), None) | (Message::Nudge, _) => {
            }
        }
        Ok(())
    }

    /// Answers a read or a fetch, or has it wait for the disk.
    ///
    /// Whoever names a block has heard that its round committed, even if this rank has not yet.
    fn serve(&mut self, mail: &mut Mail, from: Rank, question: Message) {
        let reply = match question {
            Message::Fetch(_, id) if self.shelf.sealed.contains(&id) => {
                return self.load(id).push((from, question));
            }
            Message::Fetch(nonce, _) => Message::End(nonce),
            Message::Read { nonce, .. } if self.holders.is_none() => Message::Refusal(nonce, Refusal::NotYet),
            Message::Read { nonce, block: id, components, ref places } => {
                let newest = self
                    .shelf
                    .blocks
                    .values()
                    .next_back()
                    .filter(|_| self.settings.has(Bug::UncommittedRead));
                match newest.or(self.shelf.block(id)) {
                    Some(block) => values(block, nonce, components, places),
                    None if self.shelf.sealed.contains(&id) => return self.load(id).push((from, question)),
                    None if self.ledger.has_expired(id.round) => Message::Refusal(nonce, Refusal::Expired),
                    None if self.repair.wants(id) => Message::Refusal(nonce, Refusal::NotYet),
                    None => Message::Refusal(nonce, Refusal::Missing),
                }
            }
            _ => return,
        };
        // Values are data, and must not hold up votes or signs of life.
        if matches!(reply, Message::Values(..)) && from != mail.me {
            mail.channels.reply(mail.now, from, encode(&(Topic::Results, reply)).into());
        } else {
            mail.send(from, Topic::Results, &reply);
        }
    }

    pub fn loaded(&mut self, mail: &mut Mail, id: BlockId, records: Result<Vec<Bytes>, String>) {
        self.shelf.cached = None;
        let whole = match records.map(|records| (shelf::assemble(&records), records)) {
            Ok((Ok(block), records)) => Ok((block, records)),
            Ok((Err(BlockError::NoMemory(_)), _)) => {
                return self.load_later(mail.now, id, "there is no memory for it");
            }
            Ok((Err(error), _)) => Err(error.to_string()),
            Err(error) => Err(error),
        };
        let waiting = self.loading.remove(&id).unwrap_or_default();
        self.is_short = false;
        match whole {
            // It has expired meanwhile.
            _ if !self.shelf.sealed.contains(&id) => {}
            Ok((block, records)) => {
                if id.owner != mail.me {
                    self.shelf.cached = Some((id, Arc::new(block)));
                } else if self.shelf.block(id).is_none() {
                    self.shelf.hold(id, block);
                }
                for (to, question) in &waiting {
                    let &Message::Fetch(nonce, _) = question else { continue };
                    self.outbox
                        .extend(records.iter().map(|record| (*to, Message::Record(nonce, record.clone()))));
                    self.outbox.push_back((*to, Message::End(nonce)));
                }
            }
            Err(error) => {
                tracing::warn!(
                    "the stored block of rank {} of round {} is unusable: {error}",
                    id.owner,
                    id.round
                );
                self.shelf.set_aside(id);
                if self.holders.as_ref().is_some_and(|holders| holders.must_hold(mail.me, id.owner)) {
                    self.repair.retry(mail.now, id);
                } else {
                    // It was a stray copy, which its owner may have come for as the last.
                    self.shelf.keep_damaged();
                }
            }
        }
        let sent = self.shelf.sealed.contains(&id);
        for (from, question) in
            waiting.into_iter().filter(|(_, asked)| !sent || matches!(asked, Message::Read { .. }))
        {
            self.serve(mail, from, question);
        }
        if let Some(holders) = &self.holders {
            self.repair.loaded(mail.me, holders, &self.shelf, id);
        }
        self.mend(mail);
    }

    pub fn load_later(&mut self, now: Time, id: BlockId, error: &str) {
        if !std::mem::replace(&mut self.is_short, true) {
            tracing::warn!(
                "cannot load the block of rank {} of round {} for now: {error}",
                id.owner,
                id.round
            );
        }
        self.reloads.push_back((now + RELOAD_GAP, id));
    }

    pub fn sealed(&mut self, mail: &mut Mail, id: BlockId, result: &Result<(), String>) {
        let was_fetched = self.repair.end_sealing(id) && !self.settings.has(Bug::FailedRepair);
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

    pub fn tick(&mut self, mail: &mut Mail, is_in_round: bool) {
        self.reader.tick(mail);
        if self.holders.as_ref().is_some_and(|it| self.repair.tick(mail, it, &self.shelf, is_in_round)) {
            self.mend(mail);
        }
        self.shortage.watch(mail.now, &self.repair);
        while let Some((_, id)) = self.reloads.pop_front_if(|(at, _)| *at <= mail.now) {
            self.shelf.disk.push_back(DiskRequest::Load(id));
        }
        while let Some((to, message)) = self.outbox.pop_front_if(|_| mail.channels.room_bytes() > 0) {
            mail.send_bytes(to, Lane::Bulk, encode(&(Topic::Results, message)).into());
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let reload = self.reloads.front().map(|(at, _)| *at);
        [self.reader.wake_at, self.repair.wake_at(), reload].into_iter().flatten().min()
    }

    /// The next read that has ended.
    pub fn poll(&mut self) -> Option<(u64, Reading)> {
        self.reader.done.pop_front()
    }
}

fn values(block: &Block, nonce: Nonce, components: u32, places: &[u64]) -> Message {
    let width = u64::from(components);
    let first = |place: u64| place.checked_mul(width);
    let raw =
        places.iter().flat_map(|&place| (0..width).map(move |at| block.raw(first(place)?.checked_add(at)?)));
    let raw = raw.take(1 << 20).collect::<Option<Vec<u64>>>();
    raw.map_or(Message::Refusal(nonce, Refusal::Missing), |raw| Message::Values(nonce, raw))
}
