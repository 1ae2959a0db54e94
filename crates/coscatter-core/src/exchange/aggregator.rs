//! The second stage: one rank of each host gathers all that the host has for a bucket, and sends it to its merger.
//!
//! While the link is backed up it merges and encodes the entries, so a cell crosses the link once however many ranks
//! wrote it. While it is not, they go as they are. It is also a relay: what comes from its row of hosts counts as
//! one more source, and leaves with the host's own.
//!
//! Invariant: a sweep's records are made before any later sweep's, but for streamed ones, which a merger takes at once.
//! So what the oldest open sweep of the whole job lacks never waits behind anything, and credit cannot deadlock.

use super::accumulators::{Accumulators, Use};
use super::context::{Context, QUANTUM, Trouble};
use super::loans::{Entries, Loans};
use super::message::{Form, Header, begin_record};
use super::outbox::{Kind, Outbox, Pace};
use crate::combine::{Accumulator, Entry, Run};
use crate::model::Rank;
use crate::plan::Bucket;
use std::collections::{BTreeMap, VecDeque};

/// The most that an encoded run takes: for each entry, and once.
const ENCODED_BYTES: (usize, usize) = (14, 64);
/// Fewer entries are shorter as they are.
const FEWEST_ENCODED: usize = 12;

/// The order of buckets: by sweep, and then from the next host on, so that each host is sending to a different one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    sweep: u32,
    hosts_on: u32,
    merger: Rank,
    position: u64,
}

/// The bucket that is being sent.
struct Job {
    to: (Rank, Kind),
    header: Header,
    entries: VecDeque<Entries>,
    /// How much of the first has been sent.
    sent: usize,
    table: Option<Accumulator>,
    usage: Use,
    /// The entries that are in the table, and whether it is being drained.
    added: u64,
    is_draining: bool,
}

#[derive(Default)]
pub(super) struct Aggregator {
    /// What waits until all sources have closed its sweep, and what was streamed and need not.
    ordered: BTreeMap<Turn, VecDeque<Entries>>,
    streamed: BTreeMap<Turn, VecDeque<Entries>>,
    /// What goes through relays, by relay and position.
    relayed: BTreeMap<(Rank, u64), VecDeque<Entries>>,
    job: Option<Job>,
    run: Run,
    encoded: Vec<u8>,
}

impl Aggregator {
    pub fn push(&mut self, context: &Context, bucket: &Bucket, entries: Entries, is_streamed: bool) {
        let (hosts, to) = (context.topology().hosts() as u32, context.topology().host(bucket.merger).0);
        let (sweep, hosts_on) =
            (context.routes.tiling.sweep(bucket.position), (to + hosts - context.host.0) % hosts);
        let queue = if is_streamed { &mut self.streamed } else { &mut self.ordered };
        let turn = Turn { sweep, hosts_on, merger: bucket.merger, position: bucket.position };
        queue.entry(turn).or_default().push_back(entries);
    }

    pub fn push_for_relay(&mut self, relay: Rank, position: u64, entries: Entries) {
        self.relayed.entry((relay, position)).or_default().push_back(entries);
    }

    /// Does one quantum of work, if there is any. All of the sweeps before `until` is here.
    pub fn work(
        &mut self,
        context: &Context,
        (outbox, loans, accumulators): (&mut Outbox, &mut Loans, &mut Accumulators),
        until: u32,
    ) -> Result<bool, Trouble> {
        let mut effort = 0;
        while effort < QUANTUM && !outbox.is_full() {
            let Some(mut job) = self.job.take().or_else(|| self.next_job(context, outbox, loans, until))
            else {
                break;
            };
            effort += 64
                + match job.header.form {
                    Form::Raw => job.copy(outbox, loans),
                    Form::Run if job.is_draining => self.drain(context, outbox, &mut job),
                    Form::Run => job.add(context, loans, accumulators)?,
                };
            if !job.entries.is_empty() || job.is_draining {
                self.job = Some(job);
            } else if let Some(table) = job.table {
                accumulators.put(table, job.usage);
            }
        }
        Ok(effort > 0)
    }

    /// Whether the next quantum will add to the outbox.
    pub fn has_more(&self, context: &Context, outbox: &Outbox, loans: &Loans, until: u32) -> bool {
        let can_relay = loans.has_heard_all() && !self.relayed.is_empty();
        !outbox.is_full()
            && (self.job.is_some() || can_relay || self.next_turn(context, outbox, until).is_some())
    }

    fn next_turn(&self, context: &Context, outbox: &Outbox, until: u32) -> Option<Turn> {
        let ordered = self.ordered.keys().next().filter(|turn| turn.sweep < until);
        let band_end = if context.is_planned { context.band_end(until) } else { until };
        let streamed = self.streamed.keys().next().filter(|turn| turn.sweep < band_end);
        ordered.into_iter().chain(streamed).min().copied().filter(|_| outbox.pace() != Pace::Wait)
    }

    fn next_job(&mut self, context: &Context, outbox: &Outbox, loans: &Loans, until: u32) -> Option<Job> {
        let usage = if context.aggregates_wide_sums { Use::Merging } else { Use::Combining };
        let job = |to, position, entries, form, is_streamed| {
            let header = Header { position, counted: 0, form, is_streamed };
            Job { to, header, entries, sent: 0, table: None, usage, added: 0, is_draining: false }
        };
        if loans.has_heard_all()
            && let Some(((relay, position), entries)) = self.relayed.pop_first()
        {
            return Some(job((relay, Kind::Relay), position, entries, Form::Raw, false));
        }
        let turn = self.next_turn(context, outbox, until)?;
        let mut entries = self.ordered.remove(&turn).unwrap_or_default();
        entries.extend(self.streamed.remove(&turn).unwrap_or_default());
        // The plan has balanced merged entries. As they are, those of a hot block would overload its mergers.
        let is_hot = context.routes.relieves(context.routes.tiling.place(turn.position).0);
        let is_raw = (outbox.pace() == Pace::Raw && !is_hot)
            || entries.iter().map(Entries::len).sum::<usize>() < FEWEST_ENCODED;
        let form = if is_raw { Form::Raw } else { Form::Run };
        Some(job((turn.merger, Kind::Data), turn.position, entries, form, turn.sweep >= until))
    }

    /// Sends one record from the job's table. Its last delivers all that was added.
    fn drain(&mut self, context: &Context, outbox: &mut Outbox, job: &mut Job) -> usize {
        let most = (outbox.message_bytes() - Header::MOST_BYTES - ENCODED_BYTES.1) / ENCODED_BYTES.0;
        job.is_draining = job.table.as_mut().is_some_and(|table| !table.drain(most, &mut self.run));
        job.header.counted = if job.is_draining { 0 } else { std::mem::take(&mut job.added) };
        self.encoded.clear();
        self.run.encode(context.spec.ty, &mut self.encoded);
        outbox.add(job.to, Header::MOST_BYTES + self.encoded.len(), |out| {
            begin_record(out, &job.header, self.encoded.len());
            out.extend_from_slice(&self.encoded);
        });
        outbox.stats.entries_sent += self.run.entries() as u64;
        3 * self.run.entries()
    }

    /// Whether it holds nothing.
    pub fn is_empty(&self) -> bool {
        self.job.is_none() && self.ordered.is_empty() && self.streamed.is_empty() && self.relayed.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.job.iter().flat_map(|job| &job.table).map(Accumulator::bytes).sum()
    }
}

impl Job {
    /// Sends one record of entries as they are.
    fn copy(&mut self, outbox: &mut Outbox, loans: &mut Loans) -> usize {
        let (most, mut count) = ((outbox.message_bytes() - Header::MOST_BYTES) / size_of::<Entry>(), 0);
        for entries in &self.entries {
            count += entries.len();
            if count >= most + self.sent {
                break;
            }
        }
        let count = (count - self.sent).min(most);
        self.header.counted = count as u64;
        outbox.add(self.to, Header::MOST_BYTES + count * size_of::<Entry>(), |out| {
            begin_record(out, &self.header, count * size_of::<Entry>());
            let mut left = count;
            while let Some(first) = self.entries.pop_front() {
                let rest = &loans.get(&first)[self.sent..];
                let (some, others) = rest.split_at(rest.len().min(left));
                out.extend_from_slice(bytemuck::cast_slice(some));
                if !others.is_empty() {
                    self.sent += left;
                    return self.entries.push_front(first);
                }
                (self.sent, left) = (0, left - some.len());
                loans.finish(first);
            }
        });
        outbox.stats.entries_sent += if self.to.1 == Kind::Data { count as u64 } else { 0 };
        count
    }

    /// Adds some entries to the table.
    fn add(
        &mut self,
        context: &Context,
        loans: &mut Loans,
        accumulators: &mut Accumulators,
    ) -> Result<usize, Trouble> {
        let table = match &mut self.table {
            Some(table) => table,
            none => none.insert(accumulators.take(context, context.routes.tiling.slots(), self.usage)?),
        };
        let mut count = 0;
        while count < QUANTUM / 4
            && !self.is_draining
            && let Some(entries) = self.entries.pop_front()
        {
            self.entries.front().inspect(|next| Accumulator::prefetch(loans.get(next)));
            table.add(loans.get(&entries))?;
            count += entries.len();
            loans.finish(entries);
            let is_crowded = self.usage == Use::Combining && Accumulators::is_crowded(table);
            self.is_draining = self.entries.is_empty() || is_crowded;
        }
        self.added += count as u64;
        Ok(count)
    }
}
