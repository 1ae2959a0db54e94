//! How the entries that a host has for a thin bucket become records for a slow link: sorted by key, merged and encoded.
//!
//! Invariant: a record counts the writes that it has, and no fewer. So the merger can give a receipt for each of those.

use super::record::Job;
use crate::combine::{BucketSort, Write};
use crate::flow::accumulators::Accumulators;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::inbox::Inbox;
use crate::flow::keys::{self, KeyedRun};
use crate::flow::message::{Form, Header, begin_record};
use crate::flow::outbox::Outbox;

/// The most that an encoded run of keys takes: for each entry, and once.
const ENCODED_BYTES: (usize, usize) = (28, 192);

#[derive(Default)]
pub(super) struct Keyed {
    /// Those of the job, and once they are sorted, how many have been sent.
    writes: Vec<Write>,
    sent: Option<usize>,
    sort: BucketSort,
    run: KeyedRun,
    encoded: Vec<u8>,
}

impl Keyed {
    /// Takes in some of the job's entries, or sends one record. Gives the effort.
    pub fn work(
        &mut self,
        context: &Context,
        (outbox, inbox, accumulators): (&mut Outbox, &mut Inbox, &mut Accumulators),
        job: &mut Job,
    ) -> Result<usize, ExchangeError> {
        let shift = context.spec.op.operand_entries().ilog2();
        match (job.is_draining, self.sent) {
            (false, _) => self.add(context, (inbox, accumulators), job),
            (true, Some(sent)) => self.send(context, (outbox, accumulators), job, sent),
            (true, None) => {
                let sorted = self.sort.sort(&self.writes, shift);
                std::mem::swap(&mut self.writes, sorted);
                self.sent = Some(0);
                Ok(2 * self.writes.len())
            }
        }
    }

    /// When its list is full it merges the repeats, and has them sent only if that is still over half full.
    fn add(
        &mut self,
        context: &Context,
        (inbox, accumulators): (&mut Inbox, &mut Accumulators),
        job: &mut Job,
    ) -> Result<usize, ExchangeError> {
        // With its sort, a write takes twice the bytes of an entry of scratch.
        let most = QUANTUM.min(context.settings.job_config.scratch_entries() / 2) & !1;
        let (bucket, before) = (context.bucket(job.header.position)?, self.writes.len());
        while self.writes.len() < most
            && let Some(entries) = inbox.take(context, job.from.1, 2 * (most - self.writes.len()))?
        {
            self.writes.extend(keys::writes_of(entries));
            job.added += entries.len() as u64;
        }
        keys::confine(context, (&mut self.writes, before), bucket.offset..context.routes.thin_end(&bucket));
        if self.writes.len() < most {
            return Ok(self.writes.len() - before);
        }
        let sorted = self.sort.sort(&self.writes, context.spec.op.operand_entries().ilog2());
        self.run.merge_all((context, accumulators), sorted, &mut self.writes)?;
        job.is_draining = 2 * self.writes.len() > most;
        Ok(4 * most)
    }

    /// Sends the writes from `first` on that fit one record.
    fn send(
        &mut self,
        context: &Context,
        (outbox, accumulators): (&mut Outbox, &mut Accumulators),
        job: &mut Job,
        first: usize,
    ) -> Result<usize, ExchangeError> {
        let (rest, room) = (&self.writes[first..], outbox.message_bytes() - Header::MOST_BYTES);
        let (count, is_encoded) = match rest.is_empty() {
            true => (0, false),
            false => {
                self.run.merge((context, accumulators), rest, (room - ENCODED_BYTES.1) / ENCODED_BYTES.0)?
            }
        };
        self.encoded.clear();
        match is_encoded {
            true => self.run.encode(context, &mut self.encoded),
            false => {
                let entries = rest[..count].iter().map(|&write| keys::entries_of(write));
                entries.for_each(|pair| self.encoded.extend_from_slice(bytemuck::cast_slice(&pair)));
            }
        }
        let left = 2 * (rest.len() - count) as u64;
        let form = if is_encoded { Form::Run } else { Form::Raw };
        let header = Header { counted: std::mem::replace(&mut job.added, left) - left, form, ..job.header };
        outbox.add(job.to, Header::MOST_BYTES + self.encoded.len(), |out| {
            begin_record(out, &header, self.encoded.len());
            out.extend_from_slice(&self.encoded);
        });
        outbox.stats.entries_sent += if is_encoded { self.run.entries() } else { count } as u64;
        (job.is_draining, self.sent) = (left > 0, (left > 0).then_some(first + count));
        if left == 0 {
            self.writes.clear();
        }
        Ok(4 * count)
    }
}
