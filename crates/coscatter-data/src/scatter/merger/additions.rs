//! Additions to tables that exist, which gather for a quantum and are then made on several threads. A table has one job at a time.
//!
//! Invariant: none is left once the merger's quantum ends or a sweep is finished, so a source's pages go back only when they are added.

use super::{COOLING_ENTRIES, Merger, Open, SLOTS_A_LISTED_ENTRY, Tools, key_of};
use crate::combine::{Accumulator, Entry, Run};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::inbox::{Inbox, Loan};
use crate::flow::message::{Form, entries};
use crate::flow::threads::Scratch;
use crate::plan::Bucket;
use bytes::Bytes;
use coscatter_os::Shared;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What a decoded entry takes, and about what an encoded one does.
const DECODED_BYTES: usize = 12;
const ENCODED_BYTES: usize = 4;
/// A quantum goes on until each thread has so many times the longest job, so that they end at about the same time.
const JOBS_A_THREAD: usize = 3;
const MOST_QUANTA: usize = 32;

/// Entries of one bucket, as they came.
pub(super) enum Part {
    Lent(Loan),
    Record(Form, Bytes),
    /// Those that a bucket had before it had a table. They are counted already.
    Listed(Vec<Entry>),
}

impl Part {
    fn effort(&self) -> usize {
        match self {
            Part::Lent(loan) => loan.entries(),
            Part::Listed(entries) => entries.len(),
            Part::Record(Form::Raw, data) => data.len() / size_of::<Entry>(),
            Part::Record(_, data) => 3 * data.len() / ENCODED_BYTES,
        }
    }
}

#[derive(Default)]
pub(super) struct Additions {
    /// By the key of their bucket, with their effort.
    parts: BTreeMap<u64, (Vec<Part>, usize)>,
    most_effort: usize,
    /// By thread.
    runs: Vec<Run>,
}

impl Additions {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// The effort at which the merger's quantum ends.
    pub fn quantum(&self, context: &Context) -> usize {
        let threads = if self.is_empty() { 1 } else { context.crew.threads() };
        let longest = if self.is_empty() { 0 } else { self.most_effort };
        threads * (JOBS_A_THREAD * longest).clamp(2 * QUANTUM, MOST_QUANTA * QUANTUM)
    }
}

struct Job {
    key: u64,
    table: Accumulator,
    is_cold: bool,
    parts: Vec<Part>,
    effort: usize,
    /// The entries that it has added.
    added: usize,
    error: Option<ExchangeError>,
}

impl Job {
    /// Adds its parts, until the tables of all jobs have `grown` by more than a turn may take unseen.
    fn work(
        &mut self,
        (context, inbox): (&Context, &Inbox),
        run: &mut Run,
        grown: &AtomicUsize,
    ) -> Result<(), ExchangeError> {
        let (table, most_bytes) = (&mut self.table, context.settings.job_config.spare_bytes() / 4);
        table.map_pages();
        if self.is_cold {
            table.warm_up(|_| self.effort);
        }
        let (mut parts, mut added) = (std::mem::take(&mut self.parts), 0);
        while grown.load(Relaxed) <= most_bytes
            && let Some(part) = parts.pop()
        {
            match parts.last() {
                Some(Part::Lent(next)) => Accumulator::prefetch(inbox.entries(next)),
                Some(Part::Record(_, next)) => Accumulator::prefetch(entries(next).unwrap_or_default()),
                Some(Part::Listed(_)) | None => {}
            }
            let before = table.bytes();
            added += match &part {
                Part::Lent(loan) => table.add(inbox.entries(loan)).map(|()| loan.entries())?,
                Part::Listed(entries) => table.add(entries).map(|()| 0)?,
                Part::Record(Form::Raw, data) => {
                    let entries = entries(data)?;
                    context.check_whole(entries.len())?;
                    table.add(entries).map(|()| entries.len())?
                }
                Part::Record(_, data) => {
                    run.decode(context.spec.ty, data)?;
                    context.check_whole(run.slots.len()).and(context.check_whole(run.entries()))?;
                    table.add_run(run).map(|()| run.entries())?
                }
            };
            if table.bytes() > before {
                grown.fetch_add(table.bytes() - before, Relaxed);
            }
        }
        (self.parts, self.added) = (parts, added);
        Ok(())
    }
}

impl Merger {
    /// How many threads may add at once. Each may make its table as wide as any, and decode the longest record.
    fn threads(&self, context: &Context, tools: &Tools) -> usize {
        let left = context.budget.most_merger_bytes.saturating_sub(self.held_bytes - self.waiting_bytes);
        let record_bytes = (tools.outbox.message_bytes() / ENCODED_BYTES)
            .min(2 * context.routes.tiling.slots())
            * DECODED_BYTES;
        context.threads_within(Scratch::Records, record_bytes).min(1 + left / context.widest_table_bytes())
    }

    /// Whether the next entries of `bucket` are to be [put off](Self::put_off).
    pub(super) fn puts_off(&self, context: &Context, tools: &Tools, bucket: Bucket) -> bool {
        // A list that is half full will soon be a table, whose pages a job should touch.
        let most_listed = bucket.width / SLOTS_A_LISTED_ENTRY;
        let is_ready =
            |open: &Open| open.packed.is_none() && (open.table.is_some() || 2 * open.entries >= most_listed);
        context.crew.threads() > 1
            && !(bucket.is_thin() || self.is_short(context) || self.has_outgrown)
            && self.open.get(&key_of(context, bucket)).is_some_and(is_ready)
            && self.threads(context, tools) > 1
    }

    /// Counts a `part` in, which is added with the others. Gives the effort.
    pub(super) fn put_off(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        (bucket, counted): (Bucket, u64),
        part: Part,
    ) -> usize {
        let (key, effort) = (key_of(context, bucket), part.effort());
        tools.outbox.balance.count_merged(context.routes.tiling.sweep(bucket.position).into(), counted);
        self.open.entry(key).and_modify(|open| open.counted = open.counted.saturating_add(counted));
        let (parts, all) = self.additions.parts.entry(key).or_default();
        parts.push(part);
        *all += effort;
        self.additions.most_effort = self.additions.most_effort.max(*all);
        effort
    }

    /// Adds all that was put off.
    pub(super) fn catch_up(
        &mut self,
        context: &Context,
        inbox: &Inbox,
        tools: &mut Tools,
    ) -> Result<(), ExchangeError> {
        self.additions.most_effort = 0;
        while !self.additions.is_empty() {
            let (mut jobs, threads) = (Vec::new(), self.threads(context, tools));
            // Others' entries may have had a table packed meanwhile. Only one of those is unpacked at a time.
            while let Some((key, (mut parts, effort))) = self.additions.parts.pop_first() {
                let open = self.open.get_mut(&key).expect("no sweep is finished before it is added");
                let (was_packed, before) = (open.packed.is_some(), open.bytes());
                if open.table.is_none() && !was_packed {
                    parts.push(Part::Listed(std::mem::take(&mut open.listed)));
                    open.entries = open.entries.max(open.bucket.width / SLOTS_A_LISTED_ENTRY);
                }
                open.table(context, tools.accumulators)?;
                let (table, is_cold) =
                    (open.table.take(), tools.outbox.stats.entries_merged > open.last_used + COOLING_ENTRIES);
                self.held_bytes = self.held_bytes + open.bytes() - before;
                jobs.extend(table.map(|table| Job {
                    key,
                    table,
                    is_cold,
                    parts,
                    effort,
                    added: 0,
                    error: None,
                }));
                if was_packed {
                    break;
                }
            }
            jobs.sort_by_key(|job| std::cmp::Reverse(job.effort));
            let threads =
                threads.min(jobs.len()).min(context.threads_for(jobs.iter().map(|job| job.effort).sum()));
            let (runs, queue, grown) =
                (&mut self.additions.runs, Shared::new(jobs.iter_mut()), AtomicUsize::new(0));
            runs.resize_with(runs.len().max(threads), Run::default);
            context.crew.each(&mut runs[..threads], |run| {
                while let Some(job) = queue.next() {
                    job.error = job.work((context, inbox), run, &grown).err();
                }
            });
            jobs.into_iter().try_for_each(|job| self.take_back(context, tools, job))?;
            self.keep_to_room(context, tools)?;
        }
        Ok(())
    }

    fn take_back(&mut self, context: &Context, tools: &mut Tools, job: Job) -> Result<(), ExchangeError> {
        let Job { key, table, parts, effort, added, error, .. } = job;
        let open = self.open.get_mut(&key).expect("its table was taken from there");
        tools.accumulators.notice_growth(context, &table);
        tools.outbox.stats.entries_merged += added as u64;
        self.held_bytes += table.bytes();
        (open.table, open.entries, open.last_used) =
            (Some(table), open.entries + added, tools.outbox.stats.entries_merged);
        self.has_outgrown |= open.has_outgrown(context);
        self.additions.parts.extend((!parts.is_empty()).then_some((key, (parts, effort))));
        error.map_or(Ok(()), Err)
    }
}
