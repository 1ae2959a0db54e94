//! How the entries that a host has for a bucket become records: as they are, or merged into a run and encoded.

use super::copies::{self, Copies};
use crate::combine::{Accumulator, Entry, Run, Sorter};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::dictionary::{Name, Tag};
use crate::flow::error::ExchangeError;
use crate::flow::inbox::{Inbox, Turn};
use crate::flow::message::{Bundle, Form, Header, Stage, begin_record};
use crate::flow::outbox::{Kind, Outbox};
use coscatter_base::codec::encode;
use coscatter_base::{Malformed, Rank};
use coscatter_os::cpu::at_full_speed;

/// The most that an encoded run takes: for each entry, and once.
pub(super) const ENCODED_BYTES: (usize, usize) = (14, 64);

/// A bucket is sorted while it has an entry for at most one in so many slots of its table. With more, a table is cheaper.
const SLOTS_A_SORTED_ENTRY: usize = 4;

/// The most entries that are sorted for a table of so many `slots`.
pub(super) fn most_sorted(slots: usize) -> usize {
    slots / SLOTS_A_SORTED_ENTRY
}

/// The most entries in a record that is encoded.
pub(super) fn most_encoded(outbox: &Outbox, is_tagged: bool) -> usize {
    let tag_bytes = if is_tagged { Tag::MOST_BYTES } else { 0 };
    (outbox.message_bytes() - Header::MOST_BYTES - tag_bytes - ENCODED_BYTES.1) / ENCODED_BYTES.0
}

/// Sends one, which has so many `entries`.
pub(super) fn send(
    outbox: &mut Outbox,
    (to, header): ((Rank, Kind), Header),
    encoded: &[u8],
    entries: usize,
) {
    outbox.add(to, Header::MOST_BYTES + encoded.len(), |out| {
        begin_record(out, &header, encoded.len());
        out.extend_from_slice(encoded);
    });
    outbox.stats.entries_sent += entries as u64;
}

/// The bucket that is being sent.
pub(super) struct Job {
    pub from: (Stage, Turn),
    pub to: (Rank, Kind),
    pub merger: Rank,
    pub header: Header,
    /// Whether its slots go through a pattern's dictionary.
    pub is_tagged: bool,
    /// The size of its table. A thin bucket has none.
    pub slots: usize,
    pub table: Option<Accumulator>,
    pub usage: Use,
    /// The entries that are in the table, or without one in the sorter, and whether they are being drained.
    pub added: u64,
    pub is_draining: bool,
    /// Whether its table is to wait for the next lot, unless it outgrows the room.
    pub is_held: bool,
}

/// The buffers in which entries become merged records.
#[derive(Default)]
pub(super) struct Encoder {
    sorter: Option<Box<Sorter>>,
    run: Run,
    encoded: Vec<u8>,
}

impl Encoder {
    /// Its sorter, for tiles of so many `slots`, and its run. Between jobs they are free.
    pub fn buffers(&mut self, slots: usize) -> (&mut Sorter, &mut Run) {
        (self.sorter.get_or_insert_with(|| Box::new(Sorter::new(slots))), &mut self.run)
    }

    /// Takes in some of the job's entries, or sends one record. Gives the effort.
    pub fn work(
        &mut self,
        context: &Context,
        (outbox, inbox, accumulators): (&mut Outbox, &mut Inbox, &mut Accumulators),
        job: &mut Job,
    ) -> Result<usize, ExchangeError> {
        let slots = context.routes.tiling.slots();
        let (sorter, _) = self.buffers(slots);
        if !job.is_draining {
            return job.add(context, inbox, (sorter, accumulators));
        }
        if !sorter.entries().is_empty() && sorter.sort(inbox.next_entries()) > 0 {
            let mut table = accumulators.take(context, slots, job.usage)?;
            sorter.merge(&mut table, context.spec.op.operand_entries())?;
            accumulators.put(context, table, job.usage, false);
        }
        Ok(self.drain(context, outbox, job))
    }

    /// Sends one record from the job's table or the sorter. Its last delivers all that was added.
    fn drain(&mut self, context: &Context, outbox: &mut Outbox, job: &mut Job) -> usize {
        let most = most_encoded(outbox, job.is_tagged);
        job.is_draining = match &mut job.table {
            Some(table) => !table.drain(most, &mut self.run),
            None => self.sorter.as_mut().is_some_and(|sorter| !sorter.drain(most, &mut self.run)),
        };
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
        send(outbox, (job.to, header), &self.encoded, self.run.entries());
        3 * self.run.entries()
    }
}

impl Job {
    /// Sends one record of entries as they are.
    pub fn copy(
        &mut self,
        context: &Context,
        (outbox, inbox): (&mut Outbox, &mut Inbox),
        copies: &mut Copies,
    ) -> Result<usize, Malformed> {
        let (stage, turn) = self.from;
        let room = (outbox.message_bytes() - Header::MOST_BYTES) / size_of::<Entry>();
        // A value and its payload take four entries of a thin bucket.
        let grain = if self.from.0 == Stage::Bundles { Bundle::ENTRIES } else { 4 };
        let count = inbox.count(turn, room / grain * grain);
        self.header.counted = count as u64;
        let (is_put_off, mut gaps) = (Copies::are_put_off(context, count), Vec::new());
        let sent = outbox.add(self.to, Header::MOST_BYTES + count * size_of::<Entry>(), |out| {
            begin_record(out, &self.header, count * size_of::<Entry>());
            let (mut left, mut sent) = (count, 0);
            while left > 0 && is_put_off {
                let loan = inbox.borrow(context, turn, left)?.expect("they have been counted");
                let (start, entries) = (out.len(), loan.entries());
                out.skip(entries * size_of::<Entry>());
                gaps.push((start, self.from, loan));
                left -= entries;
            }
            while left > 0 {
                let entries = inbox.take(context, turn, left)?.expect("they have been counted");
                out.extend_from_slice(bytemuck::cast_slice(entries));
                (left, sent) = (left - entries.len(), sent + copies::writes_in((stage, turn), entries)?);
            }
            Ok(sent)
        })?;
        outbox.stats.entries_sent += sent;
        if is_put_off {
            copies.note(outbox.last_message(self.to), gaps);
        }
        Ok(count)
    }

    /// Sends the entries of one span: the values alone of those that the dictionary has, and the rest as they are.
    pub fn copy_tagged(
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

    /// Adds some entries to the sorter, or to a table if they are too many for that.
    fn add(
        &mut self,
        context: &Context,
        inbox: &mut Inbox,
        (sorter, accumulators): (&mut Sorter, &mut Accumulators),
    ) -> Result<usize, ExchangeError> {
        let (turn, slots) = (self.from.1, self.slots);
        let room = most_sorted(slots) - sorter.entries().len();
        if self.table.is_none() && (self.is_held || inbox.count(turn, room + 1) > room) {
            self.table.insert(accumulators.take(context, slots, self.usage)?).add(sorter.entries())?;
            sorter.clear();
        }
        let mut count = 0;
        if let Some(table) = &mut self.table {
            while count < QUANTUM / 4
                && !self.is_draining
                && let Some(entries) = inbox.take(context, turn, QUANTUM)?
            {
                table.add(entries)?;
                count += entries.len();
                self.is_draining = self.usage.may_be_crowded() && Accumulators::is_crowded(table);
            }
        } else {
            while let Some(entries) = inbox.take(context, turn, QUANTUM)? {
                sorter.add(entries);
                count += entries.len();
            }
        }
        self.added += count as u64;
        Ok(count)
    }
}
