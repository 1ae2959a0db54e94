//! One round's way of a write: intake, survey, source, speaker, merger, owner.
//!
//! The plan gives every cell a merger. A round has one or more *sweeps*, and a *lot* is what one
//! merger merges in one sweep. Every rank runs all four stages at once, a quantum at a time, each
//! held back by the credit of the next, so memory does not depend on the skew or the input's size.

mod allotment;
mod census;
mod feed;
mod gate;
mod intake;
mod marks;
mod merger;
mod message;
mod outbox;
mod owner;
mod pages;
mod pass;
mod rooms;
mod scan;
mod schedule;
mod small;
mod source;
mod speaker;
mod staging;
mod survey;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod timing;

pub(crate) use intake::{Deposit, Intake};
pub(crate) use owner::ToStore;
pub(crate) use schedule::Trouble;
pub(crate) use staging::Legacy;
pub(crate) use survey::{Intent, Report};

use crate::channel::Lane;
use crate::combine::Block;
use crate::model::{Host, Malformed, Rank, Roster, Settings, Stats};
use crate::plan::Plan;
use bytes::Bytes;
use gate::Gate;
use merger::{Merger, Parcel};
use message::Message;
use outbox::Outbox;
use owner::Owner;
use schedule::Schedule;
use source::Source;
use speaker::Speaker;
use std::sync::Arc;

/// One rank's part in moving a round's data.
pub(crate) struct Exchange {
    schedule: Schedule,
    source: Source,
    speaker: Speaker,
    gate: Gate,
    merger: Merger,
    owner: Owner,
    outbox: Outbox,
}

impl Exchange {
    /// Each message will begin with `address`.
    pub fn new(
        settings: &Settings,
        roster: Arc<Roster>,
        deposit: Deposit,
        plan: &Plan,
        (address, legacy): (Vec<u8>, Legacy),
    ) -> Result<Exchange, Trouble> {
        let Deposit { spec, layout, input, block } = deposit;
        let schedule = Schedule::new(settings, roster, spec, &layout, plan)?;
        let mut outbox = Outbox::new(&schedule, address);
        outbox.stats.sweeps = schedule.routes.sweeps() as u64;
        outbox.stats.hot_ranges = schedule.routes.moved_from(settings.rank);
        Ok(Exchange {
            source: Source::new(&schedule, input, legacy),
            speaker: Speaker::new(&schedule),
            gate: Gate::new(&schedule),
            merger: Merger::new(&schedule),
            owner: Owner::new(&schedule, &layout, block),
            outbox,
            schedule,
        })
    }

    /// Takes in a message, without its address.
    pub fn handle(&mut self, from: Rank, bytes: &Bytes) -> Result<(), Trouble> {
        let (schedule, outbox) = (&self.schedule, &mut self.outbox);
        let (host, seat) = (schedule.topology().host(from), schedule.topology().seat(from));
        let near = host == schedule.host;
        match Message::read(bytes)? {
            (Message::Manifest { turns, credit }, _) if near => {
                self.speaker.manifest(schedule, seat, &turns, credit)?
            }
            (Message::Batch, batch) if near => self.speaker.batch(seat, batch)?,
            (Message::BatchCredit(bytes), _) if near => self.source.credit(seat, bytes as usize),
            (Message::Parcel { seat, slip }, run) if !near && schedule.has_gates => {
                self.gate.parcel(schedule, outbox, (host, seat as usize), Parcel { slip, run })?
            }
            (Message::Parcel { slip, .. }, run) if !near => self.merger.parcel(host, Parcel { slip, run }),
            (Message::Passed { host, slip }, run) if near && schedule.is_other_host(Host(host)) => {
                self.merger.parcel(Host(host), Parcel { slip, run })
            }
            (Message::GateCredit { bytes, horizon }, _) if near => {
                self.gate.credit(schedule, outbox, seat, (bytes, horizon))
            }
            (Message::ParcelCredit(bytes), _) => _ = outbox.release(from, bytes as usize),
            (Message::Piece(owner), piece) => {
                outbox.count_merged(from, u64::MAX, piece.len());
                self.owner.piece(schedule, owner, piece)?
            }
            _ => return Err(Malformed("a message from the wrong host").into()),
        }
        Ok(())
    }

    /// Gives each stage one quantum. True if any had work.
    pub fn work(&mut self, link_is_fast: bool) -> Result<bool, Trouble> {
        self.outbox.link_is_fast = link_is_fast;
        let (schedule, outbox) = (&self.schedule, &mut self.outbox);
        // While the input must be read again, a full outbox keeps the link busy. After that it would only
        // hold up the pieces, and take cores from ranks that are behind.
        let speaker_rests = outbox.is_ahead() && !self.source.holds_input();
        let worked = self.source.work(schedule, outbox)?
            | (!speaker_rests
                && self.speaker.work(schedule, outbox, (&mut self.source, &mut self.merger))?)
            | self.merger.work(schedule, outbox, &mut self.owner)?;
        if worked {
            let stages =
                self.source.staging.bytes() + self.speaker.bytes() + self.gate.bytes() + self.merger.bytes();
            let held = (stages + outbox.bytes() + schedule.routes.bytes()) as u64;
            outbox.stats.peak_buffer_bytes = outbox.stats.peak_buffer_bytes.max(held);
        }
        Ok(worked)
    }

    /// The next message to send, perhaps to this rank itself. Bulk for other hosts waits for room.
    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        self.outbox.poll(room_bytes)
    }

    /// Whether each host's parcels for another pass between one pair of ranks.
    pub fn has_gates(&self) -> bool {
        self.schedule.has_gates
    }

    /// Whether the last message will be followed at once by another to the same rank.
    pub fn is_mid_burst(&self) -> bool {
        self.outbox.is_mid_burst()
    }

    /// The next thing to store.
    pub fn poll_store(&mut self) -> Option<ToStore> {
        self.owner.to_store.pop_front()
    }

    /// Whether the caller's input is still needed.
    pub fn holds_input(&self) -> bool {
        self.source.holds_input()
    }

    /// Whether all is merged and the block is whole. There may still be messages to send.
    pub fn is_done(&self) -> bool {
        self.source.is_done() && self.speaker.is_done() && self.merger.is_done() && self.owner.is_done()
    }

    /// The block, and this rank's term of the conservation check, once it [`is_done`](Self::is_done).
    pub fn take_result(&mut self) -> (Block, u64) {
        (self.owner.take_block(), self.outbox.balance)
    }

    /// The ranks whose credit is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        self.outbox.debtors().chain(self.gate.debtors(&self.schedule))
    }

    /// The counts, and what the next round can use.
    pub fn end(self) -> (Stats, Legacy) {
        (self.outbox.stats, self.source.staging.into_legacy())
    }
}
