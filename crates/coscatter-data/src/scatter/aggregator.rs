//! The second stage: one rank of each host gathers all that the host has for a bucket, and sends it to its merger.
//!
//! While the link is backed up it merges and encodes the entries, so a cell crosses the link once however many ranks
//! wrote it. While it is not, they go as they are. `gateway` says which rank does this, and where it sends them.
//!
//! Invariant: a sweep's records are made before any later sweep's, but for streamed ones, which a merger takes at once.
//! So what the oldest open sweep of the whole job lacks never waits behind anything, and credit cannot deadlock.

use crate::combine::{Accumulator, Entry, Run};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::dictionary::{Name, Tag};
use crate::flow::error::ExchangeError;
use crate::flow::gateway;
use crate::flow::inbox::{Inbox, Inboxes, Turn};
use crate::flow::message::{Form, Header, Stage, begin_record};
use crate::flow::outbox::{Kind, Outbox};
use crate::flow::pace::Pace;
use coscatter_base::codec::encode;
use coscatter_base::{Malformed, Rank};
use coscatter_os::cpu::at_full_speed;

/// The most that an encoded run takes: for each entry, and once.
const ENCODED_BYTES: (usize, usize) = (14, 64);
/// Fewer entries are shorter as they are.
const FEWEST_ENCODED: usize = 12;
/// The slots of fewer are not worth a list in a pattern's dictionary.
const FEWEST_TAGGED: usize = 64;

/// The bucket that is being sent.
struct Job {
    from: (Stage, Turn),
    to: (Rank, Kind),
    merger: Rank,
    header: Header,
    /// Whether its slots go through a pattern's dictionary.
    is_tagged: bool,
    table: Option<Accumulator>,
    usage: Use,
    /// The entries that are in the table, and whether it is being drained.
    added: u64,
    is_draining: bool,
}

#[derive(Default)]
pub(super) struct Aggregator {
    job: Option<Job>,
    /// A job's entries were lost for want of memory.
    has_failed: bool,
    run: Run,
    encoded: Vec<u8>,
}

impl Aggregator {
    /// Does one quantum of work, if there is any.
    pub fn work(
        &mut self,
        context: &Context,
        (outbox, inboxes, accumulators): (&mut Outbox, &mut Inboxes, &mut Accumulators),
    ) -> Result<bool, ExchangeError> {
        let mut effort = 0;
        while effort < QUANTUM && !outbox.is_full() {
            let job = self.job.take().map(Ok).or_else(|| next_job(context, outbox, inboxes));
            let Some(mut job) = job.transpose()? else { break };
            let (inbox, turn) = (&mut inboxes[job.from.0], job.from.1);
            // The bucket may go on in a source's next list, and its cells should cross the link once.
            if job.added > 0 && !job.is_draining && inbox.count(turn, 1) == 0 {
                job.is_draining = !inbox.is_starved();
                if !job.is_draining {
                    self.job = Some(job);
                    break;
                }
            }
            effort += 64
                + match job.header.form {
                    Form::Raw if job.is_tagged => job.copy_tagged(context, outbox, inbox)?,
                    Form::Raw => job.copy(context, outbox, inbox)?,
                    _ if job.is_draining => self.drain(context, outbox, &mut job),
                    _ => job.add(context, inbox, accumulators).inspect_err(|_| self.has_failed = true)?,
                };
            if job.added > 0 || inbox.count(turn, 1) > 0 {
                self.job = Some(job);
            } else if let Some(table) = job.table {
                accumulators.put(context, table, job.usage, false);
            }
        }
        Ok(effort > 0)
    }

    /// Whether the next quantum will add to the outbox, or will as soon as a source has sent its next list.
    pub fn has_more(&self, context: &Context, outbox: &Outbox, inboxes: &Inboxes) -> bool {
        let is_under_way = self.job.is_some() || inboxes.is_starved();
        !outbox.is_full() && (is_under_way || next_turn(context, outbox, inboxes).is_some())
    }

    /// Whether it has entries that the sources have counted, and that it has not delivered.
    pub fn is_awaited(&self, inboxes: &Inboxes) -> bool {
        let has_entries =
            |inbox: &Inbox| inbox.first(u32::MAX, u32::MAX).is_some_and(|(turn, _)| inbox.count(turn, 1) > 0);
        self.has_failed
            || self.job.is_some()
            || [Stage::Relay, Stage::Gateway, Stage::Rail]
                .into_iter()
                .any(|stage| has_entries(&inboxes[stage]))
    }

    /// Sends one record from the job's table. Its last delivers all that was added.
    fn drain(&mut self, context: &Context, outbox: &mut Outbox, job: &mut Job) -> usize {
        let tag_bytes = if job.is_tagged { Tag::MOST_BYTES } else { 0 };
        let most =
            (outbox.message_bytes() - Header::MOST_BYTES - tag_bytes - ENCODED_BYTES.1) / ENCODED_BYTES.0;
        job.is_draining = job.table.as_mut().is_some_and(|table| !table.drain(most, &mut self.run));
        job.header.counted = if job.is_draining { 0 } else { std::mem::take(&mut job.added) };
        self.encoded.clear();
        let list = ((job.header.position, job.merger), Name { aggregator: context.me(), local_rank: None });
        let slots = self.run.slots.iter().map(|&slot| slot as u16);
        let tag = job.is_tagged.then(|| outbox.dictionary.tag(list, slots)).flatten();
        let tag = tag.filter(|&(_, count)| count == self.run.slots.len()).map(|(tag, _)| tag);
        self.encoded.extend(tag.iter().flat_map(encode));
        match tag {
            Some(tag) if !tag.is_new => self.run.encode_values(context.spec.ty, &mut self.encoded),
            _ => self.run.encode(context.spec.ty, &mut self.encoded),
        }
        let header = Header { form: if tag.is_some() { Form::TaggedRun } else { Form::Run }, ..job.header };
        outbox.add(job.to, Header::MOST_BYTES + self.encoded.len(), |out| {
            begin_record(out, &header, self.encoded.len());
            out.extend_from_slice(&self.encoded);
        });
        outbox.stats.entries_sent += self.run.entries() as u64;
        3 * self.run.entries()
    }

    pub fn bytes(&self) -> usize {
        self.job.iter().flat_map(|job| &job.table).map(Accumulator::bytes).sum()
    }
}

/// The first bucket that can be sent, and whether it is streamed.
fn next_turn(context: &Context, outbox: &Outbox, inboxes: &Inboxes) -> Option<((Turn, bool), Stage)> {
    if inboxes.is_starved() || outbox.pace() == Pace::Wait {
        return None;
    }
    // A relay sends nothing on until it has all, so what is for relays can't wait for its sweep.
    let relayed = &inboxes[Stage::Relay];
    let relayed = relayed.first(u32::MAX, u32::MAX).filter(|_| relayed.has_heard_all());
    let first = |stage: Stage| {
        let until = Some(&inboxes[stage]).filter(|inbox| !inbox.is_empty())?.until();
        let band_end = if context.is_planned { context.band_end(until) } else { until };
        Some((inboxes[stage].first(until, band_end)?, stage))
    };
    let others = || [Stage::Gateway, Stage::Rail].into_iter().filter_map(first).min_by_key(|&(turn, _)| turn);
    relayed.map(|turn| (turn, Stage::Relay)).or_else(others)
}

fn next_job(context: &Context, outbox: &Outbox, inboxes: &Inboxes) -> Option<Result<Job, Malformed>> {
    let ((turn @ Turn { position, .. }, is_streamed), stage) = next_turn(context, outbox, inboxes)?;
    Some(context.bucket(position).and_then(|bucket| {
        // A moved bucket may be a single hot cell. With more entries than slots, merging is sure to shorten it.
        let fewest = FEWEST_ENCODED.min(bucket.width + 1);
        // The plan has balanced merged entries. As they are, those of a hot block would overload its mergers.
        let is_raw = (outbox.pace() == Pace::Raw && !context.routes.relieves(bucket.owner))
            || inboxes[stage].count(turn, fewest) < fewest;
        let header =
            Header { position, counted: 0, form: if is_raw { Form::Raw } else { Form::Run }, is_streamed };
        let usage = if context.budget.aggregates_wide_sums { Use::Merging } else { Use::Combining };
        let (from, to) = ((stage, turn), gateway::next_hop(context, stage, bucket.merger)?);
        // Thin traffic has room for only one record from each source.
        let is_tagged = outbox.dictionary.is_in_use
            && (stage == Stage::Rail || !is_raw)
            && inboxes[stage].count(turn, FEWEST_TAGGED) == FEWEST_TAGGED;
        Ok(Job {
            from,
            to,
            merger: bucket.merger,
            header,
            is_tagged,
            table: None,
            usage,
            added: 0,
            is_draining: false,
        })
    }))
}

impl Job {
    /// Sends one record of entries as they are.
    fn copy(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        inbox: &mut Inbox,
    ) -> Result<usize, Malformed> {
        let turn = self.from.1;
        let room = (outbox.message_bytes() - Header::MOST_BYTES) / size_of::<Entry>();
        let count = inbox.count(turn, room - room % context.spec.op.operand_entries());
        self.header.counted = count as u64;
        outbox.stats.entries_sent += count as u64;
        outbox.add(self.to, Header::MOST_BYTES + count * size_of::<Entry>(), |out| {
            begin_record(out, &self.header, count * size_of::<Entry>());
            let mut left = count;
            while left > 0 {
                let entries = inbox.take(context, turn, left)?.expect("they have been counted");
                out.extend_from_slice(bytemuck::cast_slice(entries));
                left -= entries.len();
            }
            Ok(count)
        })
    }

    /// Sends the entries of one span: the values alone of those that the dictionary has, and the rest as they are.
    fn copy_tagged(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        inbox: &mut Inbox,
    ) -> Result<usize, Malformed> {
        let (turn, room) = (self.from.1, outbox.message_bytes() - Header::MOST_BYTES - Tag::MOST_BYTES);
        let name = Name {
            aggregator: context.me(),
            local_rank: inbox.next_feed(turn).map(|local_rank| local_rank as u16),
        };
        let whole = |entries: usize| entries - entries % context.spec.op.operand_entries();
        let entries =
            inbox.take(context, turn, whole(room / size_of::<Entry>()))?.expect("a job has entries");
        let tagged = at_full_speed(
            #[inline(always)]
            || {
                outbox
                    .dictionary
                    .tag(((turn.position, self.merger), name), entries.iter().map(|entry| entry.slot))
            },
        );
        let (known, rest) = entries.split_at(tagged.map_or(0, |(_, count)| whole(count)));
        for (tag, part) in [(tagged.map(|(tag, _)| tag), known), (None, rest)] {
            if part.is_empty() {
                continue;
            }
            let form = if tag.is_some() { Form::TaggedRaw } else { Form::Raw };
            let header = Header { counted: part.len() as u64, form, ..self.header };
            let (prefix, has_slots) =
                (tag.as_ref().map_or(Vec::new(), encode), tag.is_none_or(|tag| tag.is_new));
            let bytes =
                prefix.len() + part.len() * if has_slots { size_of::<Entry>() } else { size_of::<u64>() };
            outbox.add(self.to, Header::MOST_BYTES + bytes, |out| {
                begin_record(out, &header, bytes);
                out.extend_from_slice(&prefix);
                if has_slots {
                    return out.extend_from_slice(bytemuck::cast_slice(part));
                }
                let mut words = [0u64; 256];
                for some in part.chunks(words.len()) {
                    words.iter_mut().zip(some).for_each(|(word, entry)| *word = entry.word);
                    out.extend_from_slice(bytemuck::cast_slice(&words[..some.len()]));
                }
            });
        }
        outbox.stats.entries_sent += entries.len() as u64;
        Ok(entries.len())
    }

    /// Adds some entries to the table.
    fn add(
        &mut self,
        context: &Context,
        inbox: &mut Inbox,
        accumulators: &mut Accumulators,
    ) -> Result<usize, ExchangeError> {
        let table = match &mut self.table {
            Some(table) => table,
            none => none.insert(accumulators.take(context, context.routes.tiling.slots(), self.usage)?),
        };
        let mut count = 0;
        while count < QUANTUM / 4
            && !self.is_draining
            && let Some(entries) = inbox.take(context, self.from.1, QUANTUM)?
        {
            table.add(entries)?;
            count += entries.len();
            self.is_draining = self.usage == Use::Combining && Accumulators::is_crowded(table);
        }
        self.added += count as u64;
        Ok(count)
    }
}
