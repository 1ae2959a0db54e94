//! The second stage: one rank of each host merges all that the host has for a lot, and sends it on.
//!
//! Sources and speaker take the lots in the same order, so the speaker needs accumulators for only
//! one, and a cell crosses the link once however many ranks wrote it. But while a fast link has nothing
//! to do, merging and encoding would only slow the round, so entries are passed on as they come.

use super::merger::Merger;
use super::message::{Form, Message, Segment};
use super::outbox::Outbox;
use super::pages::append_to;
use super::scan::QUANTUM;
use super::schedule::{Schedule, Trouble};
use super::source::Source;
use crate::combine::{OldAccumulator, Run};
use crate::model::Malformed;
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

const MAX_PARCEL_ENTRIES: usize = 8 << 10;
/// The most that an encoded run takes: for each entry, and once.
const ENCODED_BYTES: (usize, usize) = (14, 64);
const UNANNOUNCED: Malformed = Malformed("a batch that was not in the manifest");

/// What has come from one source.
#[derive(Default)]
struct Queue {
    announced: bool,
    segments: VecDeque<Segment>,
    /// How much the source sends before it waits.
    credit_bytes: usize,
    merged_bytes: usize,
}

pub(super) struct Speaker {
    /// By the source's seat.
    queues: Vec<Queue>,
    /// The turns that are still to come, and how many sources have more for each.
    turns: BTreeMap<u32, u32>,
    /// The source whose queue is looked at first.
    seat: usize,
    started: bool,
    /// `scratch` holds entries of the first turn.
    merging: bool,
    scratch: Option<Box<dyn OldAccumulator>>,
    run: Run,
    encoded: Vec<u8>,
    fetched: Vec<u8>,
    queued_bytes: usize,
}

impl Speaker {
    pub fn new(schedule: &Schedule) -> Speaker {
        Speaker {
            queues: schedule.neighbours().iter().map(|_| Queue::default()).collect(),
            turns: BTreeMap::new(),
            seat: 0,
            started: false,
            merging: false,
            scratch: None,
            run: Run::default(),
            encoded: Vec::new(),
            fetched: Vec::new(),
            queued_bytes: 0,
        }
    }

    pub fn manifest(
        &mut self,
        schedule: &Schedule,
        seat: usize,
        turns: &[u32],
        credit: u32,
    ) -> Result<(), Malformed> {
        let ours = |&turn: &u32| {
            (turn as usize) < schedule.turns()
                && schedule.speaker(schedule.visit(turn as usize).1) == schedule.me()
        };
        if std::mem::replace(&mut self.queues[seat].announced, true) || !turns.iter().all(ours) {
            return Err(Malformed("a manifest for another speaker"));
        }
        self.queues[seat].credit_bytes = credit as usize;
        turns.iter().for_each(|&turn| *self.turns.entry(turn).or_default() += 1);
        Ok(())
    }

    pub fn batch(&mut self, seat: usize, mut batch: Bytes) -> Result<(), Malformed> {
        self.queued_bytes += batch.len();
        while !batch.is_empty() {
            let segment = Segment::read(&mut batch)?;
            if !self.turns.contains_key(&segment.turn) {
                return Err(UNANNOUNCED);
            }
            self.queues[seat].segments.push_back(segment);
        }
        Ok(())
    }

    /// The first sweep, from that of `turn` on, in which this host has something for its merger.
    fn next_sweep(&self, schedule: &Schedule, turn: usize) -> usize {
        let mut turns = (turn..schedule.turns()).step_by(schedule.mergers.len());
        let next = turns.find(|&turn| self.turns.contains_key(&(turn as u32)));
        next.map_or(schedule.routes.sweeps(), |turn| schedule.visit(turn).0)
    }

    /// Tells the mergers for which the first sweep has nothing how long they need not wait for us.
    fn start(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        merger: &mut Merger,
    ) -> Result<(), Malformed> {
        self.started = true;
        for (turn, &to) in schedule.mergers.iter().enumerate() {
            if schedule.speaker(to) == schedule.me() && !self.turns.contains_key(&(turn as u32)) {
                let next = self.next_sweep(schedule, turn);
                if to == schedule.me() {
                    merger.advance(schedule.host, next)?
                } else {
                    outbox.parcel(schedule, (0, to), next, Form::Packed, &[])
                }
            }
        }
        outbox.dispatch();
        Ok(())
    }

    /// Does one quantum of work, if there is any.
    pub fn work(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        (source, merger): (&mut Source, &mut Merger),
    ) -> Result<bool, Trouble> {
        if !self.started {
            let ready = self.queues.iter().all(|queue| queue.announced);
            if ready {
                self.start(schedule, outbox, merger)?;
            }
            return Ok(ready);
        }
        let mut effort = 0;
        while let Some((&turn, &sources)) = self.turns.first_key_value().filter(|_| effort < QUANTUM / 4) {
            let (sweep, to) = schedule.visit(turn as usize);
            let own = to == schedule.me();
            if sources > 0 {
                if own && merger.accumulator(schedule, sweep)?.is_none() {
                    break;
                }
                let bytes = if let Some(packed) = self.take_segment(schedule, outbox, turn)? {
                    if own {
                        merger.add_packed(schedule, outbox, sweep, &packed)?;
                    } else {
                        self.gather(schedule, outbox, turn, &packed)?;
                    }
                    packed.len()
                } else if let Some(bytes) = self.fetch(schedule, outbox, turn, (source, merger))? {
                    bytes
                } else {
                    break;
                };
                effort += 1 + bytes / schedule.packing.bytes();
            } else if own {
                self.turns.pop_first();
                merger.advance(schedule.host, self.next_sweep(schedule, turn as usize))?;
                effort += 1;
            } else if outbox.is_full() {
                break;
            } else {
                effort += self.send(schedule, outbox, turn);
            }
        }
        if !self.adds_to_burst(schedule, outbox) {
            outbox.dispatch();
        }
        self.scratch.take_if(|_| self.turns.is_empty());
        Ok(effort > 0)
    }

    /// Whether the next lot's parcels will join those that the outbox holds back.
    ///
    /// Never across sweeps: a sweep must not wait for a later one, or the hosts could wait for each other.
    fn adds_to_burst(&self, schedule: &Schedule, outbox: &Outbox) -> bool {
        self.turns.first_key_value().is_some_and(|(&turn, _)| {
            let (sweep, merger) = schedule.visit(turn as usize);
            outbox.gathers((sweep, schedule.receiver(schedule.host, merger)))
        })
    }

    /// The entries of any source's next segment for `turn`. The source gets its credit back.
    fn take_segment(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        turn: u32,
    ) -> Result<Option<Bytes>, Malformed> {
        for _ in 0..self.queues.len() {
            let (queue, from) = (&mut self.queues[self.seat], schedule.neighbours()[self.seat]);
            let Some(segment) = queue.segments.pop_front_if(|segment| segment.turn <= turn) else {
                self.seat = (self.seat + 1) % self.queues.len();
                continue;
            };
            let sources = self.turns.get_mut(&segment.turn).filter(|sources| **sources > 0);
            *sources.ok_or(UNANNOUNCED)? -= u32::from(segment.last);
            outbox.count_merged(from, turn.into(), segment.packed.len());
            self.queued_bytes -= Segment::HEADER_BYTES + segment.packed.len();
            queue.merged_bytes += Segment::HEADER_BYTES + segment.packed.len();
            if queue.merged_bytes >= queue.credit_bytes / 4 {
                outbox.credit(from, &Message::BatchCredit(std::mem::take(&mut queue.merged_bytes) as u32));
            }
            return Ok(Some(segment.packed));
        }
        Ok(None)
    }

    /// Merges or passes on the next entries of this rank's own, if they are for `turn`, and gives their bytes.
    fn fetch(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        turn: u32,
        (source, merger): (&mut Source, &mut Merger),
    ) -> Result<Option<usize>, Trouble> {
        let ((sweep, to), mut copy, mut bytes) =
            (schedule.visit(turn as usize), std::mem::take(&mut self.fetched), 0);
        copy.clear();
        let mut give = |packed: &[u8]| {
            bytes += packed.len();
            if to == schedule.me() {
                merger.add_packed(schedule, outbox, sweep, packed)
            } else {
                append_to(&mut copy)(packed)
            }
        };
        let lent = source.lend(schedule, turn, &mut give)?;
        if let Some(is_last) = lent {
            self.turns.entry(turn).and_modify(|sources| *sources -= u32::from(is_last));
            outbox.stats.entries_combined += (bytes / schedule.packing.bytes()) as u64;
            if to != schedule.me() {
                self.gather(schedule, outbox, turn, &copy)?;
            }
        }
        self.fetched = copy;
        Ok(lent.map(|_| bytes))
    }

    /// Merges entries for another host's merger, or passes them on.
    fn gather(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        turn: u32,
        packed: &[u8],
    ) -> Result<(), Trouble> {
        let (packing, entry_bytes) = (schedule.packing, schedule.packing.bytes());
        let repeats = || {
            packing.has_many_repeats([packed].into_iter(), packed.len() / entry_bytes, schedule.widest_lot)
        };
        if self.merging || !outbox.link_is_idle() || repeats() {
            self.merging = true;
            return Ok(schedule.scratch(&mut self.scratch)?.add_packed(packing, packed)?);
        }
        let lot = schedule.visit(turn as usize);
        let mut parts = packed.chunks(schedule.parcel_bytes(lot.1) / entry_bytes * entry_bytes).peekable();
        while let Some(part) = parts.next() {
            if parts.peek().is_none() && self.turns.get(&turn) == Some(&0) {
                self.turns.remove(&turn);
            }
            outbox.parcel(schedule, lot, self.next_sweep(schedule, turn as usize), Form::Packed, part);
        }
        outbox.stats.entries_sent += (packed.len() / entry_bytes) as u64;
        Ok(())
    }

    /// Sends one parcel of a lot that is wholly merged.
    fn send(&mut self, schedule: &Schedule, outbox: &mut Outbox, turn: u32) -> usize {
        let lot = schedule.visit(turn as usize);
        let most =
            ((schedule.parcel_bytes(lot.1) - ENCODED_BYTES.1) / ENCODED_BYTES.0).min(MAX_PARCEL_ENTRIES);
        self.run.clear();
        if self.scratch.as_mut().is_none_or(|scratch| scratch.drain(most, &mut self.run)) {
            self.turns.remove(&turn);
            self.merging = false;
        }
        self.encoded.clear();
        self.run.encode(schedule.spec.ty, &mut self.encoded);
        let next = self.next_sweep(schedule, turn as usize);
        outbox.parcel(schedule, lot, next, Form::Run, &self.encoded);
        outbox.stats.entries_sent += self.run.entries() as u64;
        outbox.stats.credit_stalls += u64::from(outbox.is_full());
        1 + self.run.entries()
    }

    pub fn is_done(&self) -> bool {
        self.started && self.turns.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.queued_bytes + self.scratch.as_ref().map_or(0, |scratch| scratch.bytes())
    }
}
