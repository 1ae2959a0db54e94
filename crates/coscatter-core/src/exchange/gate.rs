//! Between speaker and merger, where parcels are small: one rank takes in all that another host has for its own.
//!
//! The parcels for a host's ranks then cross the link together, in full packets, with one acknowledgement and one
//! credit. They wait here until their sweep is open, so a merger's share of the credit is never taken by a later sweep.

use super::merger::{OPEN_SWEEPS, Parcel};
use super::message::Message;
use super::outbox::Outbox;
use super::schedule::{Credit, Schedule};
use crate::model::{Host, Malformed, Rank};
use std::collections::{BTreeMap, VecDeque};

/// What waits for one merger of this host.
struct Queue {
    by_sweep: BTreeMap<usize, VecDeque<(Host, Parcel)>>,
    /// The first sweep that it has not opened.
    horizon: usize,
    /// Bytes passed on and not yet credited.
    owed: usize,
}

pub(super) struct Gate {
    /// By the merger's seat.
    queues: Vec<Queue>,
    /// By host: bytes that have been passed on, and not yet credited to it.
    passed: BTreeMap<Host, usize>,
    queued_bytes: usize,
}

impl Gate {
    pub fn new(schedule: &Schedule) -> Gate {
        let queue = |_| Queue { by_sweep: BTreeMap::new(), horizon: OPEN_SWEEPS, owed: 0 };
        let queues = schedule.neighbours().iter().map(queue).collect();
        Gate { queues, passed: BTreeMap::new(), queued_bytes: 0 }
    }

    /// Takes a parcel from `host` for the merger in `seat`.
    pub fn parcel(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        (host, seat): (Host, usize),
        parcel: Parcel,
    ) -> Result<(), Malformed> {
        let queue = self.queues.get_mut(seat).ok_or(Malformed("a parcel for an empty seat"))?;
        self.queued_bytes += parcel.run.len();
        queue.by_sweep.entry(parcel.slip.sweep as usize).or_default().push_back((host, parcel));
        self.pass_on(schedule, outbox, seat);
        Ok(())
    }

    /// The merger in `seat` has merged `bytes`, and opened the sweeps before `horizon`.
    pub fn credit(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        seat: usize,
        (bytes, horizon): (u32, u32),
    ) {
        let queue = &mut self.queues[seat];
        (queue.owed, queue.horizon) = (queue.owed.saturating_sub(bytes as usize), horizon as usize);
        self.pass_on(schedule, outbox, seat);
    }

    fn pass_on(&mut self, schedule: &Schedule, outbox: &mut Outbox, seat: usize) {
        let (queue, Credit(credit)) = (&mut self.queues[seat], schedule.gate_credit(schedule.host));
        while let Some(mut oldest) = queue.by_sweep.first_entry().filter(|it| *it.key() < queue.horizon) {
            let is_covered = |(_, parcel): &mut (Host, Parcel)| queue.owed + parcel.run.len() <= credit;
            let Some((host, Parcel { slip, run })) = oldest.get_mut().pop_front_if(is_covered) else {
                break;
            };
            if oldest.get().is_empty() {
                oldest.remove();
            }
            (queue.owed, self.queued_bytes) = (queue.owed + run.len(), self.queued_bytes - run.len());
            let merger = schedule.neighbours()[seat];
            let mut message = outbox.begin(&Message::Passed { host: host.0, slip }, run.len());
            message.extend_from_slice(&run);
            outbox.share(merger, message);
            let passed = self.passed.entry(host).or_default();
            *passed += run.len();
            if *passed >= schedule.remote_credit(schedule.host).withheld() {
                let credit = Message::ParcelCredit(std::mem::take(passed) as u32);
                outbox.credit(schedule.speaker_on(host, merger), &credit);
            }
        }
    }

    /// The mergers for which parcels wait.
    pub fn debtors<'a>(&'a self, schedule: &'a Schedule) -> impl Iterator<Item = Rank> + 'a {
        let queues = self.queues.iter().zip(schedule.neighbours());
        queues.filter(|(queue, _)| !queue.by_sweep.is_empty()).map(|(_, &merger)| merger)
    }

    pub fn bytes(&self) -> usize {
        self.queued_bytes
    }
}
