//! The records of a gather, and the forms in which sets of slots and their values travel.
//!
//! A set is a list or a bitmap, whichever is shorter. A list may have any order, and repeats. Values come without slots, in the order of their set. For a slow link
//! both are coded as runs are. The first byte of a record's data names its form.

use crate::combine::{Ranks, Run, list_slots};
use crate::flow::context::Context;
use crate::flow::inbox::Turn;
use crate::flow::message::begin_record;
use crate::flow::outbox::{Kind, Outbox};
use crate::flow::units::{self, with_size};
use bytes::Bytes;
use coscatter_base::{Malformed, Rank, Type};
use coscatter_os::cpu::{at_full_speed, prefetch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// So many values make the longest message that a fast link should carry.
const MOST_PART_VALUES: usize = 32 << 10;
/// Fewer slots or values are shorter as they are.
const FEWEST_CODED: usize = 12;
const AHEAD_BYTES: usize = 2048;

const PLAIN: u8 = 0;
const BITMAP: u8 = 1;
const CODED: u8 = 2;

/// What one request is about: the positions of a bucket between two multiples of [`Part::most_slots`].
///
/// Its slots count from a multiple of 64, so that its bitmap is some words of its tile's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Part {
    pub position: u64,
    pub width: u16,
}

impl Part {
    /// The same on all ranks. A request for so many slots takes at most a quarter of its credit.
    fn most_slots(context: &Context) -> u64 {
        let credit_bytes = context.credit_bytes();
        1 << (MOST_PART_VALUES / context.unit_values)
            .min(2 * credit_bytes)
            .min(context.routes.tiling.slots())
            .ilog2()
    }

    /// Itself, if it lies in one block and could be a part.
    pub fn checked(self, context: &Context) -> Result<Part, Malformed> {
        let (tiling, most) = (&context.routes.tiling, Part::most_slots(context));
        let (owner, offset) = tiling.place(self.position);
        let room = tiling.layout().values_of(owner).saturating_sub(offset).min(most - offset % most);
        (1..=room)
            .contains(&self.width.into())
            .then_some(self)
            .ok_or(Malformed("a request for no part of a block"))
    }

    /// The parts of some positions.
    pub fn all(context: &Context, positions: Range<u64>) -> impl Iterator<Item = Part> + use<> {
        let most = Part::most_slots(context);
        (positions.start / most..positions.end.div_ceil(most)).map(move |nth| {
            let position = positions.start.max(nth * most);
            Part { position, width: (positions.end.min((nth + 1) * most) - position) as u16 }
        })
    }

    /// The position of slot 0.
    pub fn base(self) -> u64 {
        self.position & !63
    }

    pub fn slots(self) -> Range<usize> {
        let first = (self.position % 64) as usize;
        first..first + usize::from(self.width)
    }

    /// The words of its bitmap.
    pub fn words(self) -> usize {
        self.slots().end.div_ceil(64)
    }

    /// Clears the bits that are not its own. It has a slot at least.
    pub fn trim(self, bits: &mut [u64]) {
        bits[0] &= u64::MAX << self.slots().start;
        bits[self.words() - 1] &= u64::MAX >> (64 * self.words() - self.slots().end);
    }
}

/// Which stage of the asking rank awaits an answer, and its number for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Ticket {
    Source(u64),
    Aggregator(u64),
    Intermediate(u64),
    Gateway(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record {
    /// Source to aggregator: its slots of a part follow. Unless it `is_streamed`, it waits for those of the other sources.
    /// They stand for about so many `reads`.
    Wish { number: u64, part: Part, answerer: Rank, is_streamed: bool, reads: u32 },
    /// Source to aggregator: it has sent all wishes for the tiles whose turns come before this one.
    Closed(Turn),
    /// For that owner or intermediate, which is the receiver or a rank of its host: slots follow.
    Request(Ticket, Part, Rank),
    /// Their values follow.
    Answer(Ticket),
    /// An aggregator's request, by way of a pattern's dictionary. Its slots follow only if it `is_new`.
    Tagged { number: u64, part: Part, answerer: Rank, is_coded: bool, is_new: bool },
    /// The next bytes of an answer that is too long for one message.
    Begun(Ticket),
}

impl Record {
    /// The most that it takes, with its length.
    const MOST_BYTES: usize = 40;

    pub fn send(&self, outbox: &mut Outbox, to: (Rank, Kind), data: &[u8]) {
        outbox.add(to, Record::MOST_BYTES + data.len(), |out| {
            begin_record(out, self, data.len());
            out.extend_from_slice(data);
        });
    }
}

/// Sends an answer. On a slow link control would wait behind a long one, so that goes in pieces.
pub(super) fn send_answer(
    outbox: &mut Outbox,
    to: (Rank, Kind),
    (ticket, is_for_slow_link): (Ticket, bool),
    mut values: &[u8],
) {
    let most = outbox.link.most_message_bytes() - Record::MOST_BYTES;
    while is_for_slow_link && values.len() > most {
        Record::Begun(ticket).send(outbox, to, values.split_off(..most).expect("they are longer"));
    }
    Record::Answer(ticket).send(outbox, to, values);
}

/// Puts the pieces of long answers together. The asker has kept room for them.
#[derive(Default)]
pub(super) struct Pieces(BTreeMap<(Rank, Ticket), Vec<u8>>);

impl Pieces {
    pub fn add(&mut self, key: (Rank, Ticket), piece: &[u8]) -> Result<(), Malformed> {
        let earlier = self.0.entry(key).or_default();
        earlier.extend_from_slice(piece);
        if earlier.len() <= 8 * MOST_PART_VALUES {
            Ok(())
        } else {
            Err(Malformed("an answer longer than any part"))
        }
    }

    pub fn end(&mut self, key: (Rank, Ticket), last: Bytes) -> Bytes {
        match self.0.remove(&key) {
            Some(earlier) => [&earlier[..], &last].concat().into(),
            None => last,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Slots<'a> {
    Listed(&'a [u32]),
    Marked(&'a [u64]),
}

impl Slots<'_> {
    pub fn count(self) -> usize {
        match self {
            Slots::Listed(slots) => slots.len(),
            Slots::Marked(bits) => count(bits),
        }
    }

    /// Copies their `values` from a table, which has one for each slot of the set that they are `among`, or else for every slot.
    #[inline(always)]
    fn pick(self, (table, among): (&[u8], Option<&Ranks>), mut values: &mut [u8], size: usize) {
        let bits = match self {
            Slots::Marked(bits) => bits,
            Slots::Listed(slots) => {
                for (value, &slot) in values.chunks_exact_mut(size).zip(slots) {
                    let nth = if let Some(all) = among { all.rank(slot as u16) } else { slot as usize };
                    value.copy_from_slice(units::nth(table, nth, size));
                }
                return;
            }
        };
        for (nth, &(mut word)) in bits.iter().enumerate() {
            let these = values.split_off_mut(..word.count_ones() as usize * size).unwrap_or_default();
            if let Some(all) = among {
                let (table, others) = (&table[all.rank(64 * nth as u16) * size..], all.bits[nth]);
                for value in these.chunks_exact_mut(size) {
                    value.copy_from_slice(units::nth(
                        table,
                        (others & (word - 1) & !word).count_ones() as usize,
                        size,
                    ));
                    word &= word - 1;
                }
            } else {
                // A block is in no cache. Unless a unit fills a line, most lines are needed.
                let table = &table[64 * nth * size..];
                let lines = if size < 64 { size } else { 0 };
                (0..lines).for_each(|line| prefetch(table.as_ptr(), AHEAD_BYTES + 64 * line));
                for value in these.chunks_exact_mut(size) {
                    value.copy_from_slice(units::nth(table, word.trailing_zeros() as usize, size));
                    word &= word - 1;
                }
            }
        }
    }
}

/// Turns sets of slots into bytes and back.
#[derive(Default)]
pub(super) struct Sets {
    bits: Vec<u64>,
    run: Run,
    bytes: Vec<u8>,
}

pub(super) fn count(bits: &[u64]) -> usize {
    at_full_speed(
        #[inline(always)]
        || bits.iter().map(|word| word.count_ones() as usize).sum(),
    )
}

/// Whether a list of so many slots is shorter than the bitmap of their part. So few seldom repeat, and do not repay a scan of that.
pub(super) fn is_few(part: Part, slots: usize) -> bool {
    2 * slots < 8 * part.words()
}

impl Sets {
    /// It is never more than a byte longer than the bitmap.
    pub fn encode(&mut self, bits: &[u64], is_for_slow_link: bool) -> &[u8] {
        let count = count(bits);
        let (is_sparse, codes) = (2 * count < size_of_val(bits), is_for_slow_link && count >= FEWEST_CODED);
        self.run.clear();
        self.bytes.clear();
        if is_sparse || codes {
            list_slots(bits, &mut self.run.slots);
        }
        if codes {
            self.run.words.resize(count, 0);
            self.bytes.push(CODED);
            self.run.encode(Type::U64, &mut self.bytes);
            if self.bytes.len() <= size_of_val(bits).min(2 * count) {
                return &self.bytes;
            }
            self.bytes.clear();
        }
        if is_sparse {
            self.bytes.push(PLAIN);
            self.bytes.extend(self.run.slots.iter().flat_map(|&slot| (slot as u16).to_ne_bytes()));
        } else {
            self.bytes.push(BITMAP);
            self.bytes.extend_from_slice(bytemuck::cast_slice(bits));
        }
        &self.bytes
    }

    /// Some slots as they come. They must be [few](is_few).
    pub fn list(&mut self, slots: &[u16]) -> &[u8] {
        self.bytes.clear();
        self.bytes.push(PLAIN);
        self.bytes.extend_from_slice(bytemuck::cast_slice(slots));
        &self.bytes
    }

    /// One set after the other, if all are lists, and few together.
    pub fn join<'a>(&mut self, part: Part, sets: impl Iterator<Item = &'a [u8]>) -> Option<&[u8]> {
        self.list(&[]);
        for set in sets {
            self.bytes.extend_from_slice(set.strip_prefix(&[PLAIN])?);
        }
        is_few(part, self.bytes.len() / 2).then_some(&self.bytes)
    }

    /// The slots of a set, as a list.
    pub fn decode(&mut self, part: Part, data: &[u8]) -> Result<&[u32], Malformed> {
        if let Slots::Marked(_) = self.read(part, data)? {
            list_slots(&self.bits, &mut self.run.slots);
        }
        Ok(&self.run.slots)
    }

    /// The slots of a set. Each lies before the end of `part`.
    pub fn read(&mut self, part: Part, data: &[u8]) -> Result<Slots<'_>, Malformed> {
        let (end, beyond) = (part.slots().end, Malformed("a slot lies beyond its part"));
        self.run.slots.clear();
        match data {
            _ if data.len() > 1 + 8 * part.words() => return Err(Malformed("a set is longer than its part")),
            [PLAIN, slots @ ..] => {
                let slots = slots.as_chunks().0.iter().map(|&slot| u32::from(u16::from_ne_bytes(slot)));
                self.run.slots.extend(slots)
            }
            [BITMAP, words @ ..] => {
                self.bits.clear();
                self.bits.extend(words.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)));
                let is_inside = self.bits.get(end / 64).is_none_or(|last| last >> (end % 64) == 0);
                return is_inside.then_some(Slots::Marked(&self.bits)).ok_or(beyond);
            }
            [CODED, run @ ..] => self.run.decode(Type::U64, run)?,
            _ => return Err(Malformed("a set of no known form")),
        }
        let is_beyond = at_full_speed(
            #[inline(always)]
            || self.run.slots.iter().fold(false, |any, &slot| any | (slot >= end as u32)),
        );
        if is_beyond { Err(beyond) } else { Ok(Slots::Listed(&self.run.slots)) }
    }

    /// Adds a set to the bitmap of its part.
    pub fn unite(&mut self, part: Part, data: &[u8], bits: &mut [u64]) -> Result<(), Malformed> {
        if let [BITMAP, words @ ..] = data {
            bits.iter_mut()
                .zip(words.as_chunks().0)
                .for_each(|(all, &word)| *all |= u64::from_ne_bytes(word));
        } else {
            self.decode(part, data)?.iter().for_each(|&slot| bits[slot as usize / 64] |= 1 << (slot % 64));
        }
        Ok(())
    }
}

/// Makes answers from tables of values, and reads them. It knows only their size, so every bit survives.
pub(super) struct Answers {
    ty: Type,
    pub unit_values: usize,
    run: Run,
    plain: Vec<u8>,
    coded: Vec<u8>,
}

impl Answers {
    pub fn new(context: &Context) -> Answers {
        Answers {
            ty: context.spec.ty,
            unit_values: context.unit_values,
            run: Run::default(),
            plain: Vec::new(),
            coded: Vec::new(),
        }
    }

    /// The values of `slots`, which all lie in the table. See [`Slots::pick`].
    pub fn pick(&mut self, table: (&[u8], Option<&Ranks>), slots: Slots, is_for_slow_link: bool) -> &[u8] {
        let (size, count) = (self.ty.bytes(), slots.count() * self.unit_values);
        let length = 1 + count * size;
        self.plain.resize(self.plain.len().max(length), 0);
        self.plain[0] = PLAIN;
        let (values, unit_bytes) = (&mut self.plain[1..], size * self.unit_values);
        at_full_speed(
            #[inline(always)]
            move || with_size!(unit_bytes => slots.pick(table, values, unit_bytes)),
        );
        let plain = &self.plain[..length];
        // A short float has too few spare bits.
        if !is_for_slow_link || count < FEWEST_CODED || self.ty == Type::F32 {
            return plain;
        }
        self.run.clear();
        self.run.slots.extend(0..count as u32);
        match size {
            8 => self.run.words.extend(plain[1..].as_chunks().0.iter().map(|&it| u64::from_ne_bytes(it))),
            _ => self
                .run
                .words
                .extend(plain[1..].as_chunks().0.iter().map(|&it| i32::from_ne_bytes(it) as u64)),
        }
        self.coded.clear();
        self.coded.push(CODED);
        self.run.encode(self.ty, &mut self.coded);
        if self.coded.len() < length { &self.coded } else { plain }
    }

    /// An answer of these values.
    pub fn of(&mut self, values: &[u8]) -> &[u8] {
        self.coded.clear();
        self.coded.push(PLAIN);
        self.coded.extend_from_slice(values);
        &self.coded
    }

    /// The values of an answer, which must be those of so many `slots`.
    pub fn values(&mut self, data: &Bytes, slots: usize) -> Result<Bytes, Malformed> {
        let (size, count) = (self.ty.bytes(), slots * self.unit_values);
        let values = match &data[..] {
            [PLAIN, ..] => data.slice(1..),
            [CODED, run @ ..] if run.len() < count * size => {
                self.run.decode(self.ty, run)?;
                match size {
                    8 => Bytes::copy_from_slice(bytemuck::cast_slice(&self.run.words)),
                    _ => self.run.words.iter().flat_map(|&it| (it as u32).to_ne_bytes()).collect(),
                }
            }
            _ => return Err(Malformed("an answer of no known form")),
        };
        let is_whole = values.len() == count * size;
        is_whole.then_some(values).ok_or(Malformed("an answer with more or fewer values than were asked for"))
    }
}

#[cfg(test)]
coscatter_pins::pin!(gather: Record);
