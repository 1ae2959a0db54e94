//! The third stage: the writes of all hosts for a lot meet here, and are rounded once.
//!
//! Only the two oldest unfinished sweeps have accumulators. Parcels for later ones wait, here or at their gate, and earn
//! their senders no credit. That can't deadlock: each host sends its sweeps in order, so what the
//! oldest sweep of all lacks is never behind anything.

use super::message::{Form, Message, Slip};
use super::outbox::Outbox;
use super::owner::Owner;
use super::scan::QUANTUM;
use super::schedule::{Schedule, Trouble};
use crate::combine::{OldAccumulator, Run};
use crate::model::{Bug, Host, Malformed};
use crate::plan::Bucket;
use bytes::Bytes;
use std::collections::VecDeque;

pub(super) const OPEN_SWEEPS: usize = 2;
/// About how many values a piece holds.
const PIECE_ENTRIES: usize = 8 << 10;
const MAX_PIECE_SLOTS: usize = 1 << 20;
const CLOSED: Malformed = Malformed("entries for a sweep that is not open");

pub(super) struct Parcel {
    pub slip: Slip,
    pub run: Bytes,
}

/// What comes from one host.
#[derive(Default)]
struct Inflow {
    parcels: VecDeque<Parcel>,
    /// The first sweep for which it has more.
    next: usize,
}

#[derive(Default)]
struct OpenSweep {
    accumulator: Option<Box<dyn OldAccumulator>>,
    entries: usize,
}

pub(super) struct Merger {
    inflows: Vec<Inflow>,
    /// What has been merged and not yet credited: by the gate's seat if there are gates, or else by host.
    merged_bytes: Vec<usize>,
    /// The hosts whose first parcel may be ready to merge, and those whose first must wait for its sweep.
    ready: VecDeque<Host>,
    early: Vec<Host>,
    /// By sweep: the number of hosts whose `next` it is.
    awaited: Vec<usize>,
    oldest: usize,
    open: [OpenSweep; OPEN_SWEEPS],
    /// What is left to finish of the oldest sweep, once it has everything.
    finishing: Option<VecDeque<Bucket>>,
    run: Run,
    queued_bytes: usize,
}

impl Merger {
    pub fn new(schedule: &Schedule) -> Merger {
        let (hosts, sweeps) = (schedule.topology().hosts(), schedule.routes.sweeps());
        let mut awaited = vec![0; sweeps + 1];
        awaited[0] = hosts;
        Merger {
            inflows: (0..hosts).map(|_| Inflow::default()).collect(),
            merged_bytes: vec![0; hosts.max(schedule.neighbours().len())],
            ready: VecDeque::new(),
            early: Vec::new(),
            awaited,
            oldest: if schedule.routes.lot_slots(schedule.me()) == 0 { sweeps } else { 0 },
            open: Default::default(),
            finishing: None,
            run: Run::default(),
            queued_bytes: 0,
        }
    }

    pub fn parcel(&mut self, host: Host, parcel: Parcel) {
        let inflow = &mut self.inflows[host.index()];
        if inflow.parcels.is_empty() {
            self.ready.push_back(host);
        }
        self.queued_bytes += parcel.run.len();
        inflow.parcels.push_back(parcel);
    }

    /// `host` has nothing more for the sweeps before `next`.
    pub fn advance(&mut self, host: Host, next: usize) -> Result<(), Malformed> {
        let inflow = &mut self.inflows[host.index()];
        if !(inflow.next..self.awaited.len()).contains(&next) {
            return Err(Malformed("sweeps out of order"));
        }
        self.awaited[inflow.next] -= 1;
        self.awaited[next] += 1;
        inflow.next = next;
        Ok(())
    }

    /// The accumulators of `sweep`, if it is open.
    pub fn accumulator(
        &mut self,
        schedule: &Schedule,
        sweep: usize,
    ) -> Result<Option<&mut Box<dyn OldAccumulator>>, Trouble> {
        let is_open = (self.oldest..self.oldest + OPEN_SWEEPS).contains(&sweep);
        let accumulator = &mut self.open[sweep % OPEN_SWEEPS].accumulator;
        if is_open && accumulator.is_none() {
            *accumulator = Some(schedule.accumulator(schedule.routes.lot_slots(schedule.me()))?);
        }
        Ok(accumulator.as_mut().filter(|_| is_open))
    }

    /// Adds packed entries to an open sweep.
    pub fn add_packed(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        sweep: usize,
        packed: &[u8],
    ) -> Result<(), Trouble> {
        self.accumulator(schedule, sweep)?.ok_or(CLOSED)?.add_packed(schedule.packing, packed)?;
        self.count(outbox, sweep, packed.len() / schedule.packing.bytes());
        Ok(())
    }

    fn add_run(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        sweep: usize,
        encoded: &[u8],
    ) -> Result<(), Trouble> {
        let mut run = std::mem::take(&mut self.run);
        run.decode(schedule.spec.ty, encoded)?;
        self.accumulator(schedule, sweep)?.ok_or(CLOSED)?.add_run(&run)?;
        self.count(outbox, sweep, run.entries());
        self.run = run;
        Ok(())
    }

    fn count(&mut self, outbox: &mut Outbox, sweep: usize, entries: usize) {
        self.open[sweep % OPEN_SWEEPS].entries += entries;
        outbox.stats.entries_merged += entries as u64;
    }

    /// Does one quantum of work, if there is any.
    pub fn work(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        owner: &mut Owner,
    ) -> Result<bool, Trouble> {
        let mut effort = 0;
        while effort < QUANTUM / 2 {
            effort += if !self.is_done() && self.awaited[self.oldest] == 0 {
                self.finish(schedule, outbox, owner)?
            } else if let Some(host) = self.ready.pop_front() {
                self.merge(schedule, outbox, host)?
            } else {
                break;
            };
        }
        Ok(effort > 0)
    }

    /// Merges the first parcel from `host`, if its sweep is open.
    fn merge(&mut self, schedule: &Schedule, outbox: &mut Outbox, host: Host) -> Result<usize, Trouble> {
        let (inflow, horizon) = (&mut self.inflows[host.index()], self.oldest + OPEN_SWEEPS);
        let is_open = |parcel: &mut Parcel| (parcel.slip.sweep as usize) < horizon;
        let Some(Parcel { slip, run }) = inflow.parcels.pop_front_if(is_open) else {
            self.early.push(host);
            return Ok(1);
        };
        let (sweep, next) = (slip.sweep as usize, slip.next as usize);
        if sweep != inflow.next || self.oldest + 1 == self.awaited.len() {
            return Err(Malformed("a parcel for another sweep").into());
        }
        if !inflow.parcels.is_empty() {
            self.ready.push_back(host);
        }
        let from = schedule.speaker_on(host, schedule.me());
        if schedule.has_gates {
            let seat = schedule.topology().seat(schedule.receiver(host, schedule.me()));
            self.merged_bytes[seat] += run.len();
            if self.merged_bytes[seat] >= schedule.gate_credit(schedule.host).withheld() {
                self.credit_gate(schedule, outbox, seat);
            }
        } else {
            let merged = &mut self.merged_bytes[host.index()];
            *merged += run.len();
            if *merged >= schedule.remote_credit(schedule.host).withheld() && next < schedule.routes.sweeps()
            {
                outbox.credit(from, &Message::ParcelCredit(std::mem::take(merged) as u32));
            }
        }
        let before = outbox.stats.entries_merged;
        let doubled = schedule.settings.has(Bug::DoubledFrame) && run.len() % 3 == 0;
        for _ in 0..=u8::from(doubled) {
            match slip.form {
                Form::Packed if run.is_empty() => {}
                Form::Packed => self.add_packed(schedule, outbox, sweep, &run)?,
                Form::Run => self.add_run(schedule, outbox, sweep, &run)?,
            }
        }
        outbox.count_merged(from, sweep as u64, run.len());
        self.queued_bytes -= run.len();
        self.advance(host, next)?;
        Ok(1 + (outbox.stats.entries_merged - before) as usize)
    }

    fn credit_gate(&mut self, schedule: &Schedule, outbox: &mut Outbox, seat: usize) {
        let (bytes, horizon) = (std::mem::take(&mut self.merged_bytes[seat]), self.oldest + OPEN_SWEEPS);
        let credit = Message::GateCredit { bytes: bytes as u32, horizon: horizon as u32 };
        outbox.credit(schedule.neighbours()[seat], &credit);
    }

    /// Finishes one piece of the oldest sweep, or closes that sweep.
    fn finish(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        owner: &mut Owner,
    ) -> Result<usize, Trouble> {
        let (me, sweep) = (schedule.me(), &mut self.open[self.oldest % OPEN_SWEEPS]);
        let buckets =
            self.finishing.get_or_insert_with(|| schedule.routes.buckets(me, self.oldest).collect());
        let Some(bucket) = buckets.front_mut() else {
            (sweep.entries, self.finishing) = (0, None);
            self.oldest += 1;
            self.ready.extend(self.early.drain(..));
            if schedule.has_gates && self.oldest + OPEN_SWEEPS <= schedule.routes.sweeps() {
                (0..schedule.neighbours().len()).for_each(|seat| self.credit_gate(schedule, outbox, seat));
            }
            if self.is_done() {
                self.open = Default::default();
            }
            return Ok(1);
        };
        let sparseness = (schedule.routes.lot_slots(me) / sweep.entries.max(1)).max(1);
        let width =
            bucket.slots.len().min(PIECE_ENTRIES.saturating_mul(sparseness)).min(MAX_PIECE_SLOTS) as u32;
        self.run.clear();
        if let Some(accumulator) = sweep.accumulator.as_mut().filter(|_| sweep.entries > 0) {
            accumulator.finish(bucket.slots.start..bucket.slots.start + width, &mut self.run);
        }
        owner.deliver(schedule, outbox, bucket.owner, (bucket.offset, width), &self.run)?;
        bucket.slots.start += width;
        bucket.offset += u64::from(width);
        buckets.pop_front_if(|bucket| bucket.slots.is_empty());
        Ok(1 + self.run.entries() + width as usize / 8)
    }

    pub fn is_done(&self) -> bool {
        self.oldest + 1 == self.awaited.len()
    }

    pub fn bytes(&self) -> usize {
        let accumulators = self.open.iter().flat_map(|sweep| &sweep.accumulator);
        self.queued_bytes + accumulators.map(|accumulator| accumulator.bytes()).sum::<usize>()
    }
}
