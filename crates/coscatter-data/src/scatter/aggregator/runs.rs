//! Buckets that a rank with several threads merges and encodes side by side. Their records then join the outbox in their order.
//!
//! A bucket whose sums are [held](super::held) brings its own table, and is only added to. That stays only if the room has as much as it
//! has grown by. If not, its job frees it, since all the tables of a fork may grow at once.
//!
//! Invariant: they are sent before any other bucket is begun, and before the aggregator's quantum ends.

use super::held::{Held, Sums};
use super::record::{self, ENCODED_BYTES, Encoder, Job};
use crate::combine::{Accumulator, Run, Sorter};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::inbox::{Inbox, Inboxes, Loan, Turn};
use crate::flow::message::{Form, Header, Stage};
use crate::flow::outbox::Outbox;
use crate::flow::slim::Slim;
use crate::flow::threads::Scratch;
use coscatter_os::Shared;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What a sorter takes for each entry that it may have.
const SORTED_BYTES: usize = 48;

/// A longer bucket takes several quanta.
const MOST_ENTRIES: usize = 8 * QUANTUM;

struct Bucket {
    job: Job,
    loans: Vec<Loan>,
    /// Each with its entries. A table that stays has none.
    records: Result<Vec<(Vec<u8>, usize)>, ExchangeError>,
}

#[derive(Default)]
pub(super) struct Runs {
    buckets: Vec<Bucket>,
    /// The entries that may leave, all that are to be added, and what the buckets' own tables take.
    entries: usize,
    effort: usize,
    pub table_bytes: usize,
    /// Those of the further threads.
    sorters: Vec<Sorter>,
}

fn threads(context: &Context) -> usize {
    Slim::threads(context).min(
        context.threads_within(
            Scratch::Sorting,
            record::most_sorted(context.routes.tiling.slots()) * SORTED_BYTES,
        ),
    )
}

impl Runs {
    /// Whether a `job` is one for the threads.
    pub fn suits(context: &Context, job: &Job, inbox: &Inbox) -> bool {
        let is_fit = match job.usage {
            Use::Combining => job.added == 0,
            // One that gives way must do so at once.
            Use::Holding => !job.is_draining && job.is_held == job.header.is_streamed,
            _ => false,
        };
        is_fit
            && matches!((job.header.form, job.from.0), (Form::Run, Stage::Gateway))
            && !job.is_tagged
            && job.slots > 0
            && threads(context) > 1
            && inbox.count(job.from.1, MOST_ENTRIES + 1) <= MOST_ENTRIES
    }

    /// Whether the tables that are to be held must be back in their place before this turn is chosen.
    pub fn hides(&self, (turn, is_streamed): (Turn, bool)) -> bool {
        self.buckets.iter().any(|it| it.job.is_held && (!is_streamed || it.job.from.1 == turn))
    }

    /// The effort at which the aggregator's quantum ends. Each thread should have several buckets.
    pub fn quantum(&self, context: &Context) -> usize {
        context.crew.threads() * QUANTUM * if self.buckets.is_empty() { 1 } else { 4 }
    }

    /// Whether it could take such a job too. The outbox must hold all, and see where a long turn begins.
    pub fn has_room(&self, context: &Context, outbox: &Outbox, job: &Job) -> bool {
        let is_of_turn = |last: &Bucket| last.job.to == job.to || !context.has_long_turns();
        self.buckets
            .last()
            .is_none_or(|last| is_of_turn(last) && self.entries * ENCODED_BYTES.0 < outbox.room_bytes())
    }

    /// Takes all that has come for the job's bucket. Gives the effort.
    pub fn take(
        &mut self,
        context: &Context,
        mut job: Job,
        (inbox, accumulators): (&mut Inbox, &mut Accumulators),
    ) -> Result<usize, ExchangeError> {
        if job.is_held && job.table.is_none() {
            job.table = Some(accumulators.take(context, job.slots, job.usage)?);
        }
        let (mut loans, mut entries) = (Vec::new(), 0);
        while let Some(loan) = inbox.borrow(context, job.from.1, QUANTUM)? {
            entries += loan.entries();
            loans.push(loan);
        }
        job.added += entries as u64;
        let leaving = if job.is_held { 0 } else { (job.added as usize).min(2 * job.slots) };
        (self.entries, self.effort) = (self.entries + leaving, self.effort + entries + 3 * leaving);
        self.table_bytes += job.table.as_ref().map_or(0, Accumulator::bytes);
        self.buckets.push(Bucket { job, loans, records: Ok(Vec::new()) });
        Ok(entries + leaving)
    }

    /// Encodes and sends all that it has taken. The first thread has the `encoder`'s buffers.
    pub fn send(
        &mut self,
        context: &Context,
        (outbox, inboxes, accumulators): (&mut Outbox, &Inboxes, &mut Accumulators),
        (encoder, held, room_bytes): (&mut Encoder, &mut Held, usize),
    ) -> Result<(), ExchangeError> {
        if self.buckets.is_empty() {
            return Ok(());
        }
        let (slots, most) = (context.routes.tiling.slots(), record::most_encoded(outbox, false));
        let others = threads(context).min(self.buckets.len()).min(context.threads_for(self.effort)) - 1;
        let free_bytes = &AtomicUsize::new(room_bytes.saturating_sub(held.bytes() + self.table_bytes));
        (self.entries, self.effort, self.table_bytes) = (0, 0, 0);
        self.sorters.resize_with(self.sorters.len().max(others), || Sorter::new(slots));
        let (mut table, (sorter, run)) =
            (accumulators.take(context, slots, Use::Combining)?, encoder.buffers(slots));
        let others = self
            .sorters
            .iter_mut()
            .zip(accumulators.slims(others))
            .map(|(sorter, slim)| (sorter, Tables::Slim(slim)));
        let mut hands = Vec::from_iter([(sorter, Tables::First(&mut table, run))].into_iter().chain(others));
        let (queue, inbox) = (Shared::new(self.buckets.iter_mut()), &inboxes[Stage::Gateway]);
        context.crew.each(&mut hands, |(sorter, tables)| {
            while let Some(bucket) = queue.next() {
                let Bucket { job: Job { table: own, is_held, .. }, loans, .. } = bucket;
                let before = own.as_ref().map_or(0, Accumulator::bytes);
                let mut encode = |table: &mut _, run: &mut _| match own {
                    Some(own) => encode(
                        (context, inbox, most),
                        loans,
                        (Way::Own { free_bytes: is_held.then_some(free_bytes) }, own, run),
                    ),
                    None => encode((context, inbox, most), loans, (Way::Lent(sorter), table, run)),
                };
                bucket.records = match tables {
                    Tables::First(table, run) => encode(table, run),
                    Tables::Slim(slim) => slim.with(context, encode),
                };
                let stays = bucket.records.as_ref().is_ok_and(Vec::is_empty);
                bucket.job.table.take_if(|own| !stays && own.bytes() > before);
            }
        });
        for Bucket { job, records, .. } in std::mem::take(&mut self.buckets) {
            let records = records?;
            match job.table {
                Some(table) if records.is_empty() => {
                    held.put(job.from.1, Sums { table, added: job.added }, context, accumulators)
                }
                Some(table) => accumulators.put(context, table, job.usage, false),
                None if job.usage == Use::Holding => accumulators.forget(job.slots, job.usage),
                None => {}
            }
            outbox.lap_end = context.lap(job.from.1.sweep).end;
            for (left, (encoded, entries)) in (0..records.len()).rev().zip(records) {
                let header = Header { counted: if left == 0 { job.added } else { 0 }, ..job.header };
                record::send(outbox, (job.to, header), &encoded, entries);
            }
        }
        accumulators.put(context, table, Use::Combining, false);
        Ok(())
    }
}

enum Tables<'a> {
    First(&'a mut Accumulator, &'a mut Run),
    Slim(&'a mut Slim),
}

/// Whose table a bucket is added to.
enum Way<'a> {
    /// Its own. If that is to stay, it may grow by what is free.
    Own { free_bytes: Option<&'a AtomicUsize> },
    /// Its thread's, or if it has few entries, that thread's sorter.
    Lent(&'a mut Sorter),
}

/// The records, of up to `most` entries, for a bucket's `loans`. A table that outgrows a slim one is emptied, and does not stay.
fn encode(
    (context, inbox, most): (&Context, &Inbox, usize),
    loans: &[Loan],
    (way, table, run): (Way, &mut Accumulator, &mut Run),
) -> Result<Vec<(Vec<u8>, usize)>, ExchangeError> {
    let (mut records, entries) = (Vec::new(), loans.iter().map(Loan::entries).sum::<usize>());
    let mut empty = |drain: &mut dyn FnMut(&mut Run) -> bool| loop {
        let (is_empty, mut encoded) = (drain(run), Vec::new());
        run.encode(context.spec.ty, &mut encoded);
        records.push((encoded, run.entries()));
        if is_empty {
            break;
        }
    };
    let pages = loans.iter().enumerate().map(|(nth, loan)| {
        loans.get(nth + 1).inspect(|next| Accumulator::prefetch(inbox.entries(next)));
        inbox.entries(loan)
    });
    let mut free_bytes = match way {
        Way::Lent(sorter) if entries <= record::most_sorted(table.slots()) => {
            pages.for_each(|page| sorter.add(page));
            if sorter.sort(std::iter::empty()) > 0 {
                sorter.merge(table, context.spec.op.operand_entries())?;
            }
            empty(&mut |run| sorter.drain(most, run));
            return Ok(records);
        }
        Way::Lent(_) => None,
        Way::Own { free_bytes } => {
            table.map_pages();
            table.warm_up(|_| entries);
            free_bytes
        }
    };
    let before = table.bytes();
    let mut most_bytes = Slim::most_table_bytes(context).max(before);
    for page in pages {
        table.add(page)?;
        if table.bytes() > most_bytes {
            empty(&mut |run| table.drain(most, run));
            (free_bytes, most_bytes) = (None, most_bytes.max(table.bytes()));
        }
    }
    let grown = table.bytes().saturating_sub(before);
    if free_bytes.is_none_or(|it| it.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(grown)).is_err())
    {
        empty(&mut |run| table.drain(most, run));
    }
    Ok(records)
}
