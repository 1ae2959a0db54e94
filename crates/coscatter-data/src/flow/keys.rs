//! Sorted runs of keys: how every stage merges and encodes the writes of nearly empty tiles, whatever range they cover.
//!
//! The distinct keys of some sorted writes are numbered, and the numbers are the slots of one small table. That gives a [`Run`] with
//! places, which crosses a link as a finished [`Piece`] does. journal/hashed-keys.md has the figures.

use super::accumulators::{Accumulators, Use};
use super::context::Context;
use super::error::ExchangeError;
use crate::combine::{Entry, Piece, Run, Write};
use coscatter_base::Malformed;
use std::ops::Range;

/// With fewer writes a tile is *thin*: a span and a record of its own would take longer than sorting them does.
pub(crate) const CROWD: usize = 32;

/// The writes of a thin bucket's entries.
pub(crate) fn writes_of(entries: &[Entry]) -> impl Iterator<Item = Write> {
    entries.as_chunks().0.iter().map(|&[value, place]| (place.word, value.word))
}

/// The inverse of that, for one.
pub(crate) fn entries_of((place, word): Write) -> [Entry; 2] {
    [word, place].map(|word| Entry { slot: 0, word })
}

/// Makes whole operands within some `offsets` of the writes from `first` on. Shared memory is never trusted with an index.
pub(crate) fn confine(context: &Context, (writes, first): (&mut Vec<Write>, usize), offsets: Range<u64>) {
    let operand = context.spec.op.operand_entries();
    writes.truncate(writes.len() / operand * operand);
    writes[first..].iter_mut().for_each(|write| write.0 = write.0.max(offsets.start).min(offsets.end - 1));
    for [value, payload] in if operand == 2 { writes[first..].as_chunks_mut().0 } else { &mut [] } {
        (value.0, payload.0) = (value.0 & !1, value.0 | 1);
    }
}

/// How many of some sorted writes lie before key `end`, for at most `most` values. That is an even number.
pub(crate) fn count_before(writes: &[Write], end: u64, most: usize) -> usize {
    let end = writes.get(most).map_or(end, |next| end.min(next.0.max(writes[0].0 + 2) & !1));
    writes.partition_point(|&(key, _)| key < end)
}

/// Makes `entries` of sorted writes, with a slot for each cell written. Gives the slots' keys, counted from the first.
pub(crate) fn number(context: &Context, writes: &[Write], entries: &mut Vec<Entry>) -> Vec<u64> {
    let (operand, first) = (context.spec.op.operand_entries() as u64, writes[0].0);
    let mut places = vec![0; writes.len().min(context.routes.tiling.slots())];
    let (mut last, mut first_slot) = (first, 0);
    entries.resize(writes.len(), Entry::default());
    for (entry, &(at, word)) in entries.iter_mut().zip(writes) {
        let start = at & !(operand - 1);
        first_slot += operand * u64::from(std::mem::replace(&mut last, start) != start);
        places[(first_slot + at - start) as usize] = at - first;
        *entry = Entry { slot: (first_slot + at - start) as u16, word };
    }
    places.truncate((first_slot + operand) as usize);
    places
}

/// Some sorted writes, merged.
#[derive(Default)]
pub(crate) struct KeyedRun {
    /// Its places count from this key.
    first: u64,
    run: Run,
    entries: Vec<Entry>,
}

impl KeyedRun {
    /// Takes the place of the `sorted` writes of up to `most` values, and says how many those are.
    /// False if it is longer than they were, since an exact sum can take more words than it has terms.
    pub fn merge(
        &mut self,
        (context, accumulators): (&Context, &mut Accumulators),
        sorted: &[Write],
        most: usize,
    ) -> Result<(usize, bool), ExchangeError> {
        let (slots, run) = (context.part_slots(), &mut self.run);
        let writes = &sorted[..count_before(sorted, u64::MAX, most.min(slots))];
        let places = number(context, writes, &mut self.entries);
        if places.len() == writes.len() {
            run.clear();
            run.slots.extend(0..writes.len() as u32);
            run.words.extend(writes.iter().map(|write| write.1));
        } else {
            let mut table = accumulators.take(context, slots, Use::Part)?;
            table.add(&self.entries)?;
            table.drain(usize::MAX, run);
            accumulators.put(context, table, Use::Part, false);
        }
        (self.first, run.places) = (writes[0].0, places);
        Ok((writes.len(), run.entries() <= writes.len()))
    }

    /// Replaces `merged` with writes that have exactly the effect of the `sorted` ones, and are no more.
    pub fn merge_all(
        &mut self,
        (context, accumulators): (&Context, &mut Accumulators),
        mut sorted: &[Write],
        merged: &mut Vec<Write>,
    ) -> Result<(), ExchangeError> {
        merged.clear();
        while !sorted.is_empty() {
            let (count, is_no_longer) = self.merge((context, accumulators), sorted, usize::MAX)?;
            match is_no_longer {
                true => merged.extend(self.writes()),
                false => merged.extend_from_slice(&sorted[..count]),
            }
            sorted = &sorted[count..];
        }
        Ok(())
    }

    pub fn writes(&self) -> impl Iterator<Item = Write> {
        let Run { slots, words, extra_slots, extra_words, places } = &self.run;
        let write = |(&slot, &word): (&u32, &u64)| (self.first.wrapping_add(places[slot as usize]), word);
        slots.iter().zip(words).chain(extra_slots.iter().zip(extra_words)).map(write)
    }

    pub fn entries(&self) -> usize {
        self.run.entries()
    }

    pub fn encode(&self, context: &Context, out: &mut Vec<u8>) {
        let width = self.run.places.last().map_or(0, |last| last + 1);
        Piece { offset: self.first, width }.encode(context.spec.ty, &self.run, out);
    }

    /// Replaces `entries` with those of a thin bucket, from what [`encode`](Self::encode) wrote.
    pub fn decode(
        &mut self,
        context: &Context,
        data: &[u8],
        entries: &mut Vec<Entry>,
    ) -> Result<(), Malformed> {
        self.first = Piece::decode(context.spec.ty, data, &mut self.run)?.offset;
        context.check_whole(self.entries())?;
        if self.run.slots.last().is_some_and(|&last| last as usize >= self.run.places.len()) {
            return Err(Malformed("a run has more values than keys"));
        }
        entries.clear();
        entries.reserve(2 * self.entries());
        self.writes().for_each(|write| entries.extend(entries_of(write)));
        Ok(())
    }
}
