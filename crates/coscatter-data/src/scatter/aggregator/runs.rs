//! Buckets that a rank with several threads merges and encodes side by side. Their records then join the outbox in their order.
//!
//! Invariant: they are sent before any other bucket is begun, and before the aggregator's quantum ends.

use super::record::{self, ENCODED_BYTES, Encoder, Job};
use crate::combine::{Accumulator, Run, Sorter};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::inbox::{Inbox, Inboxes, Loan};
use crate::flow::message::{Form, Header, Stage};
use crate::flow::outbox::Outbox;
use crate::flow::slim::Slim;
use crate::flow::threads::Scratch;
use coscatter_base::Malformed;
use coscatter_os::Shared;

/// What a sorter takes for each entry that it may have.
const SORTED_BYTES: usize = 48;

struct Bucket {
    job: Job,
    loans: Vec<Loan>,
    /// Each with its entries.
    records: Result<Vec<(Vec<u8>, usize)>, ExchangeError>,
}

#[derive(Default)]
pub(super) struct Runs {
    buckets: Vec<Bucket>,
    entries: usize,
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
    /// Whether a `job` that has not been begun is one for the threads.
    pub fn suits(context: &Context, job: &Job, inbox: &Inbox) -> bool {
        let most = || 4 * QUANTUM;
        matches!((job.header.form, job.from.0, job.added), (Form::Run, Stage::Gateway, 0))
            && job.usage == Use::Combining
            && !job.is_tagged
            && job.slots > 0
            && threads(context) > 1
            && inbox.count(job.from.1, most() + 1) <= most()
    }

    /// Whether it could take such a job too. The outbox must hold all, and see where a long turn begins.
    pub fn has_room(&self, context: &Context, outbox: &Outbox, job: &Job) -> bool {
        let is_of_turn = |last: &Bucket| last.job.to == job.to || !context.has_long_turns();
        self.buckets
            .last()
            .is_none_or(|last| is_of_turn(last) && self.entries * ENCODED_BYTES.0 < outbox.room_bytes())
    }

    /// Takes all that has come for the job's bucket. Gives the effort.
    pub fn take(&mut self, context: &Context, mut job: Job, inbox: &mut Inbox) -> Result<usize, Malformed> {
        let mut loans = Vec::new();
        while let Some(loan) = inbox.borrow(context, job.from.1, QUANTUM)? {
            job.added += loan.entries() as u64;
            loans.push(loan);
        }
        let entries = job.added as usize;
        self.entries += entries;
        self.buckets.push(Bucket { job, loans, records: Ok(Vec::new()) });
        Ok(entries)
    }

    /// Encodes and sends all that it has taken. The first thread has the `encoder`'s buffers.
    pub fn send(
        &mut self,
        context: &Context,
        (outbox, inboxes, accumulators): (&mut Outbox, &Inboxes, &mut Accumulators),
        encoder: &mut Encoder,
    ) -> Result<(), ExchangeError> {
        if self.buckets.is_empty() {
            return Ok(());
        }
        let (slots, most) = (context.routes.tiling.slots(), record::most_encoded(outbox, false));
        let others = threads(context)
            .min(self.buckets.len())
            .min(context.threads_for(4 * std::mem::take(&mut self.entries)))
            - 1;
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
                let mut encode = |table: &mut _, run: &mut _| {
                    encode((context, inbox, most), &bucket.loans, (sorter, table, run))
                };
                bucket.records = match tables {
                    Tables::First(table, run) => encode(table, run),
                    Tables::Slim(slim) => slim.with(context, encode),
                };
            }
        });
        for Bucket { job, records, .. } in std::mem::take(&mut self.buckets) {
            let records = records?;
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

/// The records, of up to `most` entries, for a bucket's `loans`.
fn encode(
    (context, inbox, most): (&Context, &Inbox, usize),
    loans: &[Loan],
    (sorter, table, run): (&mut Sorter, &mut Accumulator, &mut Run),
) -> Result<Vec<(Vec<u8>, usize)>, ExchangeError> {
    let mut records = Vec::new();
    let mut empty = |drain: &mut dyn FnMut(&mut Run) -> bool| loop {
        let (is_empty, mut encoded) = (drain(run), Vec::new());
        run.encode(context.spec.ty, &mut encoded);
        records.push((encoded, run.entries()));
        if is_empty {
            break;
        }
    };
    let is_sorted = loans.iter().map(Loan::entries).sum::<usize>() <= record::most_sorted(table.slots());
    let most_bytes = Slim::most_table_bytes(context).max(table.bytes());
    for (nth, loan) in loans.iter().enumerate() {
        let next = loans.get(nth + 1).inspect(|next| Accumulator::prefetch(inbox.entries(next)));
        if is_sorted {
            sorter.add(inbox.entries(loan));
        } else if table.add(inbox.entries(loan)).map(|()| next.is_none() || table.bytes() > most_bytes)? {
            empty(&mut |run| table.drain(most, run));
        }
    }
    if is_sorted {
        if sorter.sort(std::iter::empty()) > 0 {
            sorter.merge(table, context.spec.op.operand_entries())?;
        }
        empty(&mut |run| sorter.drain(most, run));
    }
    Ok(records)
}
