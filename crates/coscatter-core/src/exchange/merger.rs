//! The third stage: the writes of all hosts for a bucket meet here, and are rounded once.
//!
//! Raw entries for the oldest unfinished sweep are added as they come. Later ones wait, so that the tables in use stay in the
//! cache, and earn their senders no credit. Two kinds are *prompt*, and are added as soon as there is memory for their
//! tables: streamed ones, whose source needs its pages back to go on, and encoded ones, whose link must not stand idle.
//!
//! Invariant: only a band's worth of sweeps have tables, and a sweep is finished only when all of it is added.

use super::accumulators::{Accumulators, Use};
use super::context::{Context, LISTED_SLOT_BYTES, QUANTUM, Trouble, WAITING_RECORD_BYTES};
use super::loans::{Entries, Loans};
use super::message::{Extent, Form, Header, Message, take_record};
use super::outbox::Outbox;
use super::owner::Owner;
use super::tally::{Step, Tally};
use crate::combine::{Accumulator, Entry, Run};
use crate::model::{Bug, Malformed, Rank};
use crate::plan::Bucket;
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

/// A bucket's entries are only listed until they are one for so many slots. A sparse array then needs no table for each.
const SLOTS_A_LISTED_ENTRY: usize = 16;

enum Payload {
    Raw(Entries),
    Run(Bytes),
}

/// Entries that wait to be added.
struct Delivery {
    bucket: Bucket,
    payload: Payload,
    counted: u64,
    is_streamed: bool,
    /// The aggregator that gets credit for it, and how much.
    credit: Option<(Rank, usize)>,
    /// More of the same bucket in the same pool. A host's sources may lend all their pages to one merger.
    more: VecDeque<Extent>,
}

const _: () = assert!(size_of::<Delivery>() <= WAITING_RECORD_BYTES);

impl Delivery {
    fn lent(bucket: Bucket, entries: Entries, is_streamed: bool) -> Delivery {
        let (counted, payload) = (entries.len() as u64, Payload::Raw(entries));
        Delivery { bucket, payload, counted, is_streamed, credit: None, more: VecDeque::new() }
    }

    /// The seat of the source in whose pool its entries lie, and where.
    fn loan(&self) -> Option<(u32, Extent)> {
        if let Payload::Raw(Entries::Lent(seat, extent)) = self.payload { Some((seat, extent)) } else { None }
    }

    /// Takes off its first extent, if it has several.
    fn split(&mut self) -> Option<Delivery> {
        let next = Entries::Lent(self.loan()?.0, self.more.pop_front()?);
        let more = std::mem::take(&mut self.more);
        Some(std::mem::replace(
            self,
            Delivery { more, ..Delivery::lent(self.bucket, next, self.is_streamed) },
        ))
    }
}

/// A bucket that has had entries, and is not finished.
struct Open {
    bucket: Bucket,
    listed: Vec<Entry>,
    table: Option<Accumulator>,
    entries: usize,
    counted: u64,
}

#[derive(Default)]
struct Inflow {
    /// Bytes merged and not yet credited.
    merged_bytes: usize,
    has_ended: bool,
}

/// What a merger works with.
pub(super) struct Tools<'a> {
    pub outbox: &'a mut Outbox,
    pub loans: &'a mut Loans,
    pub accumulators: &'a mut Accumulators,
    pub owner: &'a mut Owner,
}

#[derive(Default)]
pub(super) struct Merger {
    /// By sweep.
    ordered: BTreeMap<u32, VecDeque<Delivery>>,
    prompt: BTreeMap<u32, VecDeque<Delivery>>,
    inflows: BTreeMap<Rank, Inflow>,
    ended_hosts: usize,
    oldest: u32,
    has_finished_any: bool,
    /// By position.
    open: BTreeMap<u64, Open>,
    run: Run,
    held_bytes: usize,
}

impl Open {
    fn bytes(&self) -> usize {
        self.listed.capacity() * size_of::<Entry>() + self.table.as_ref().map_or(0, Accumulator::bytes)
    }

    /// Its table, with what was listed.
    fn table(
        &mut self,
        context: &Context,
        accumulators: &mut Accumulators,
    ) -> Result<&mut Accumulator, Trouble> {
        let table = match &mut self.table {
            Some(table) => table,
            none => none.insert(accumulators.take(context, self.bucket.slots(), Use::Merging)?),
        };
        if !self.listed.is_empty() {
            table.add(&self.listed)?;
            self.listed.clear();
        }
        Ok(table)
    }

    /// Counts `entries` in, and says whether they are to be listed. The list then has room for them.
    ///
    /// Streamed entries come a few at a time for all buckets of a band, whose tables no cache holds. So they wait
    /// until there are several for each cache line of the table.
    fn lists(&mut self, entries: usize, is_streamed: bool) -> bool {
        self.entries += entries;
        let len = self.listed.len() + entries;
        let lists = match is_streamed {
            true => len <= self.bucket.slots() * LISTED_SLOT_BYTES / size_of::<Entry>(),
            false => self.entries < self.bucket.width / SLOTS_A_LISTED_ENTRY,
        };
        if lists {
            self.listed.reserve_exact(len.next_power_of_two() - self.listed.len());
        }
        lists
    }
}

impl Merger {
    fn push(&mut self, context: &Context, delivery: Delivery) -> Result<u32, Malformed> {
        let sweep = context.routes.tiling.sweep(delivery.bucket.position);
        if sweep < self.oldest || delivery.bucket.merger != context.me() {
            return Err(Malformed("entries for a finished sweep, or for another merger"));
        }
        let is_prompt = delivery.is_streamed || matches!(delivery.payload, Payload::Run(_));
        let queue = if is_prompt { &mut self.prompt } else { &mut self.ordered }.entry(sweep).or_default();
        let lender = |it: &Delivery| it.loan().map(|(seat, _)| (seat, it.bucket.position));
        match (queue.back_mut(), delivery.loan()) {
            (Some(last), Some((_, extent))) if lender(last) == lender(&delivery) => {
                last.more.push_back(extent)
            }
            _ => queue.push_back(delivery),
        }
        Ok(sweep)
    }

    /// Takes entries from a source of this host.
    pub fn lent(
        &mut self,
        context: &Context,
        bucket: Bucket,
        entries: Entries,
        is_streamed: bool,
    ) -> Result<(), Malformed> {
        self.push(context, Delivery::lent(bucket, entries, is_streamed)).map(drop)
    }

    /// Takes a message from the aggregator of another host.
    pub fn received(
        &mut self,
        context: &Context,
        tally: &mut Tally,
        (from, is_last): (Rank, bool),
        mut records: Bytes,
    ) -> Result<(), Malformed> {
        let inflow = self.inflows.entry(from).or_default();
        if std::mem::replace(&mut inflow.has_ended, is_last) {
            return Err(Malformed("entries after the last"));
        }
        self.ended_hosts += usize::from(is_last);
        while !records.is_empty() {
            let (Header { position, counted, form, is_streamed }, data, bytes) = take_record(&mut records)?;
            let bytes = bytes + WAITING_RECORD_BYTES;
            self.held_bytes += bytes;
            let payload = match form {
                Form::Raw => Payload::Raw(Entries::copied(data)?),
                Form::Run => Payload::Run(data),
            };
            let delivery = Delivery {
                bucket: context.bucket(position)?,
                payload,
                counted,
                is_streamed,
                credit: Some((from, bytes)),
                more: VecDeque::new(),
            };
            tally.receive(Step::Sweep(self.push(context, delivery)?), counted);
        }
        Ok(())
    }

    /// Does one quantum of work, if there is any.
    pub fn work(&mut self, context: &Context, tally: &Tally, tools: &mut Tools) -> Result<bool, Trouble> {
        let mut effort = 0;
        while effort < 2 * QUANTUM && !self.is_done(context) {
            let oldest = take_before(&mut self.ordered, self.oldest + 1)
                .or_else(|| take_before(&mut self.prompt, self.oldest + 1));
            effort += 64
                + if let Some(delivery) = oldest {
                    self.add(context, tools, delivery)?
                } else if self.has_oldest_sweep(context, tally, tools.loans)? {
                    self.finish(context, tools)?
                } else if let Some(delivery) = take_before(&mut self.prompt, self.oldest + context.band()) {
                    self.add(context, tools, delivery)?
                } else {
                    break;
                };
        }
        Ok(effort > 0)
    }

    /// Where every other host had something for us, their last messages say so sooner than the tally does.
    fn has_oldest_sweep(&self, context: &Context, tally: &Tally, loans: &Loans) -> Result<bool, Malformed> {
        let have_all_ended = self.ended_hosts + 1 == context.topology().hosts();
        Ok(loans.until() > self.oldest && (have_all_ended || tally.is_complete(Step::Sweep(self.oldest))?))
    }

    fn add(&mut self, context: &Context, tools: &mut Tools, delivery: Delivery) -> Result<usize, Trouble> {
        let Delivery { bucket, payload, counted, is_streamed, credit, .. } = delivery;
        let open = self.open.entry(bucket.position).or_insert(Open {
            bucket,
            listed: Vec::new(),
            table: None,
            entries: 0,
            counted: 0,
        });
        open.counted = open.counted.saturating_add(counted);
        let (bytes_before, entries_before, listed_before) = (open.bytes(), open.entries, open.listed.len());
        let is_doubled = context.settings.has(Bug::DoubledFrame) && credit.is_some() && counted % 3 == 0;
        for _ in 0..=u8::from(is_doubled) {
            match &payload {
                Payload::Raw(entries) if open.lists(entries.len(), is_streamed) => {
                    open.listed.extend_from_slice(tools.loans.get(entries))
                }
                Payload::Raw(entries) => {
                    open.table(context, tools.accumulators)?.add(tools.loans.get(entries))?
                }
                Payload::Run(encoded) => {
                    self.run.decode(context.spec.ty, encoded)?;
                    match open.lists(self.run.entries(), is_streamed) {
                        true => self.run.append_to(&mut open.listed),
                        false => open.table(context, tools.accumulators)?.add_run(&self.run)?,
                    }
                }
            }
        }
        let (entries, unlisted) =
            (open.entries - entries_before, listed_before.saturating_sub(open.listed.len()));
        self.held_bytes = self.held_bytes + open.bytes() - bytes_before;
        tools.outbox.stats.entries_merged += entries as u64;
        tools.outbox.count_merged(context.routes.tiling.sweep(bucket.position).into(), counted);
        if let Some((from, bytes)) = credit {
            self.credit(context, tools.outbox, from, bytes);
        }
        Ok(unlisted
            + match payload {
                Payload::Raw(raw) => (tools.loans.finish(raw), entries).1,
                Payload::Run(_) => 3 * entries,
            })
    }

    fn credit(&mut self, context: &Context, outbox: &mut Outbox, from: Rank, bytes: usize) {
        let inflow = self.inflows.entry(from).or_default();
        (self.held_bytes, inflow.merged_bytes) = (self.held_bytes - bytes, inflow.merged_bytes + bytes);
        if inflow.merged_bytes >= context.withheld_bytes() && !inflow.has_ended {
            outbox.tell(from, &Message::Credit(std::mem::take(&mut inflow.merged_bytes) as u32));
        }
    }

    /// Finishes one bucket of the oldest sweep, or closes that sweep.
    fn finish(&mut self, context: &Context, tools: &mut Tools) -> Result<usize, Trouble> {
        self.has_finished_any = true;
        let first =
            self.open.first_entry().filter(|first| context.routes.tiling.sweep(*first.key()) == self.oldest);
        let Some(mut open) = first.map(|first| first.remove()) else {
            self.oldest += 1;
            if self.is_done(context) {
                debug_assert!(self.open.is_empty() && self.held_bytes == 0, "all that came has been merged");
                tools.owner.deliver_the_rest(context, tools.outbox)?;
            }
            return Ok(0);
        };
        self.held_bytes -= open.bytes();
        let (bucket, entries, counted) = (open.bucket, open.entries, open.counted);
        tools.owner.deliver(
            context,
            tools.outbox,
            (&bucket, entries, counted),
            open.table(context, tools.accumulators)?,
        )?;
        open.table.into_iter().for_each(|table| tools.accumulators.put(table, Use::Merging));
        Ok(2 * entries.min(bucket.width))
    }

    #[cfg(test)]
    pub fn waiting_deliveries(&self) -> usize {
        self.ordered.values().chain(self.prompt.values()).map(VecDeque::len).sum()
    }

    pub fn has_finished_any(&self) -> bool {
        self.has_finished_any
    }

    pub fn is_done(&self, context: &Context) -> bool {
        self.oldest == context.sweeps()
    }

    pub fn bytes(&self) -> usize {
        self.held_bytes
    }
}

/// The first delivery of the first sweep, if that is before `end`.
fn take_before(queues: &mut BTreeMap<u32, VecDeque<Delivery>>, end: u32) -> Option<Delivery> {
    let mut first = queues.first_entry().filter(|first| *first.key() < end)?;
    let delivery = first.get_mut().front_mut()?.split().or_else(|| first.get_mut().pop_front());
    if first.get().is_empty() {
        first.remove();
    }
    delivery
}
