//! Merges the writes to one tile, under any operation.

use super::element::{Element, fills};
use super::fold;
use super::fold::{Add, And, Extreme, Folded, Or, Xor};
use super::located::Winners;
use super::run::{Entry, Run};
use super::sum::limbs::{Limbs, Scale};
use super::sum::{self, ExactSum};
use super::table::{Dense, NoMemory, Table};
use super::writes::{Pick, Writes};
use coscatter_base::{Op, Type};
use coscatter_os::cpu::at_full_speed;

/// Merges the writes to one tile. It is meant to be reused: emptying it costs only what was added.
///
/// After an error it holds some of the refused writes, and must be cleared.
pub struct Accumulator {
    op: Op,
    ty: Type,
    slots: usize,
    table: AnyTable,
    is_populated: bool,
    /// See [`zero`](Self::zero).
    is_zeroed_first: bool,
}

enum AnyTable {
    Exact(Box<ExactSum>),
    Inexact(Folded<Add<true>>),
    Wrapping(Folded<Add<false>>),
    FloatExtreme(Folded<Extreme<true>>),
    Extreme(Folded<Extreme<false>>),
    Or(Folded<Or>),
    And(Folded<And>),
    Xor(Folded<Xor>),
    Winners(Winners),
}

macro_rules! with_table {
    ($any:expr, $table:ident => $work:expr) => {
        match $any {
            AnyTable::Exact($table) => $work,
            AnyTable::Inexact($table) => $work,
            AnyTable::Wrapping($table) => $work,
            AnyTable::FloatExtreme($table) => $work,
            AnyTable::Extreme($table) => $work,
            AnyTable::Or($table) => $work,
            AnyTable::And($table) => $work,
            AnyTable::Xor($table) => $work,
            AnyTable::Winners($table) => $work,
        }
    };
}

/// The most bytes that an accumulator holds for each slot, until it has had floats that lie far apart.
pub const NEW_SLOT_BYTES: usize = sum::BASE_SLOT_BYTES + size_of::<Limbs>();

/// The most bytes that an accumulator holds for each slot, at any moment, when the bits of all finite
/// terms lie within `span_bits` binary places. Those of any doubles lie within 2,098.
pub fn slot_bytes(op: Op, ty: Type, span_bits: u32) -> usize {
    if op == Op::Sum && ty.is_float() { sum::slot_bytes(span_bits) } else { fold::SLOT_BYTES }
}

impl Accumulator {
    /// An empty accumulator. `slots` is a power of two from 64 to 2^31.
    ///
    /// The tables of a float sum start at 20 bytes a slot, and grow to no more than `most_slot_bytes`. Terms
    /// that would need more wait in a list, which counts in [`bytes`](Self::bytes). The sums stay exact.
    ///
    /// `inexact` plants a bug for the checkers to find: float sums that depend on their order. Only
    /// builds with debug assertions honour it.
    pub fn new(
        op: Op,
        ty: Type,
        slots: usize,
        most_slot_bytes: usize,
        inexact: bool,
    ) -> Result<Accumulator, NoMemory> {
        assert!(slots.is_power_of_two() && (64..=1 << 31).contains(&slots), "a tile of {slots} slots");
        let inexact = inexact && cfg!(debug_assertions);
        let table = match (op, ty.is_float()) {
            (Op::Sum, true) if inexact => AnyTable::Inexact(Folded::new(Add(ty), slots)?),
            (Op::Sum, true) => AnyTable::Exact(Box::new(ExactSum::new(ty, slots, most_slot_bytes)?)),
            (Op::Sum, false) => AnyTable::Wrapping(Folded::new(Add(ty), slots)?),
            (Op::Max | Op::Min, true) => AnyTable::FloatExtreme(Folded::new(Extreme::new(op, ty), slots)?),
            (Op::Max | Op::Min, false) => AnyTable::Extreme(Folded::new(Extreme::new(op, ty), slots)?),
            (Op::Or, _) => AnyTable::Or(Folded::new(Or, slots)?),
            (Op::And, _) => AnyTable::And(Folded::new(And, slots)?),
            (Op::Xor, _) => AnyTable::Xor(Folded::new(Xor, slots)?),
            (Op::MinLoc | Op::MaxLoc, _) => AnyTable::Winners(Winners::new(op, ty, slots)?),
        };
        Ok(Accumulator { op, ty, slots, table, is_populated: false, is_zeroed_first: false })
    }

    pub(super) fn kind(&self) -> (Op, Type, usize) {
        (self.op, self.ty, self.slots)
    }

    /// Keeps a float sum within the [`slot_bytes`] of these binary places. Terms beyond them wait in its list.
    pub fn confine(&mut self, places: &std::ops::Range<u32>) {
        if let AnyTable::Exact(sum) = &mut self.table {
            sum.confine(places);
        }
    }

    /// Gives an empty float sum its scale, until it is emptied again. False if it has terms under another.
    ///
    /// It then takes [`NEW_SLOT_BYTES`], and grows only by the terms that are too small for the scale, or far too large.
    pub fn pin(&mut self, scale: Scale) -> bool {
        if let AnyTable::Exact(sum) = &mut self.table { sum.pin(scale) } else { true }
    }

    /// Says that several terms will come for each slot that is written, until it is emptied again. A bad guess costs only time.
    pub fn expect_repeats(&mut self) {
        if let AnyTable::Exact(sum) = &mut self.table {
            sum.has_repeats = true;
        }
    }

    /// The number of slots.
    pub fn slots(&self) -> usize {
        self.slots
    }

    /// Adds entries, in any order. Slots are taken modulo [`slots`](Self::slots).
    ///
    /// A slot is masked at every use, and any word is safe. So the entries may lie in shared memory.
    ///
    /// # Panics
    /// If the operation takes pairs, and the number of entries is odd.
    pub fn add(&mut self, entries: &[Entry]) -> Result<(), NoMemory> {
        with_table!(&mut self.table, table => table.add(entries))
    }

    /// The same for slots and words that lie apart. Those of the longer slice that have no match are ignored.
    pub fn add_columns(&mut self, slots: &[u32], words: &[u64]) -> Result<(), NoMemory> {
        let count = slots.len().min(words.len());
        with_table!(&mut self.table, table => table.add((&slots[..count], &words[..count])))
    }

    /// Adds the `values` that are picked, which are as the caller gave them. Only a float sum needs to know whether any `may_be_nan`.
    pub(crate) fn add_picked<T: Element>(
        &mut self,
        picks: &[Pick],
        values: &[T],
        may_be_nan: bool,
    ) -> Result<(), NoMemory> {
        if size_of::<T>() == size_of::<u64>() && !may_be_nan {
            // Such values differ from their words only in their NaNs.
            return with_table!(&mut self.table, table => table.add((picks, bytemuck::cast_slice(values))));
        }
        let (mut slots, mut words, mut picked) = ([0; 512], [0; 512], [T::zeroed(); 512]);
        picks.chunks(slots.len()).try_for_each(|picks| {
            // The conversion has a loop of its own, which vectorises.
            picked.iter_mut().zip(picks).for_each(|(value, pick)| *value = values[usize::from(pick.place)]);
            at_full_speed(
                #[inline(always)]
                || {
                    for at in 0..picks.len().min(slots.len()) {
                        (slots[at], words[at]) = (picks[at].offset.into(), picked[at].to_word());
                    }
                },
            );
            self.add_columns(&slots[..picks.len()], &words)
        })
    }

    /// Adds the entries of a run, extras included.
    pub fn add_run(&mut self, run: &Run) -> Result<(), NoMemory> {
        self.add_columns(&run.slots, &run.words)?;
        self.add_columns(&run.extra_slots, &run.extra_words)
    }

    /// The memory of its slots, for [`Tiles`](super::Tiles) to merge terms into. None for a sum that has another scale, or planes.
    ///
    /// The caller must [`settle`](Self::settle) limbs that are full and a state that is zero, and at last [`mark_states`](Self::mark_states).
    pub(super) fn states(&mut self, scale: Scale) -> Option<&mut [u64]> {
        if let AnyTable::Exact(sum) = &mut self.table
            && !sum.takes_scale(scale)
        {
            return None;
        }
        Some(with_table!(&mut self.table, table => table.states()))
    }

    /// Makes room for more terms in a slot that has had some, and makes sure that it counts as touched.
    pub(super) fn settle(&mut self, slot: usize) -> Result<(), NoMemory> {
        with_table!(&mut self.table, table => table.settle(slot))
    }

    /// Counts each slot as touched whose state is not zero.
    pub(super) fn mark_states(&mut self) {
        with_table!(&mut self.table, table => at_full_speed(#[inline(always)] || table.mark_states()));
    }

    /// Starts to fetch the first of some entries. Call it a page ahead, or each [`add`](Self::add) begins by waiting for DRAM.
    pub fn prefetch(entries: &[Entry]) {
        entries.fetch_start();
    }

    /// Reads a table that has left the cache, in order, if so many entries are `coming` that they would fetch most of it.
    ///
    /// They would do so a line at a time, and ever fewer of those misses would overlap. `coming` counts up to the number given.
    pub fn warm_up(&self, coming: impl FnOnce(usize) -> usize) {
        const LINE_WORDS: usize = 8;
        let memory = with_table!(&self.table, table => table.memory());
        let lines = memory.len() / LINE_WORDS;
        if coming(lines) >= lines {
            std::hint::black_box(memory.iter().step_by(LINE_WORDS).fold(0, |all, word| all | word));
        }
    }

    /// Replaces `run` with the lowest touched slots, and clears them. Returns whether nothing is left.
    ///
    /// The entries are merged but not rounded: adding them elsewhere preserves the exact sum. There are
    /// at most `max_entries`, which must be 64 or more so that any one slot fits. A slot that was
    /// written once gives one entry.
    pub fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        run.clear();
        with_table!(&mut self.table, table => table.drain(max_entries, run))
    }

    /// Replaces `run` with the final words of the touched slots, and clears them. The run has no extras.
    pub fn finish(&mut self, run: &mut Run) {
        run.clear();
        with_table!(&mut self.table, table => table.finish(run));
    }

    /// Writes the final values, and clears all slots. Those beyond `values` are dropped.
    ///
    /// `values` holds up to [`slots`](Self::slots) values of the round's type, and is aligned for it. Untouched ones
    /// get the raw bits `fill`. `touched` gets a word for each 64 values or part of them, with a bit for each value.
    pub fn finish_dense(&mut self, values: &mut [u8], fill: u64, touched: &mut [u64]) {
        assert!(values.len() <= self.slots * self.ty.bytes(), "more values than slots");
        match self.op.word_type(self.ty) {
            _ if values.is_empty() => self.clear(),
            Type::F32 => self.finish_as::<f32>(values, fill, touched),
            Type::I32 | Type::U32 => self.finish_as::<u32>(values, fill, touched),
            Type::F64 | Type::I64 | Type::U64 => self.finish_as::<u64>(values, fill, touched),
        }
    }

    fn finish_as<T: Element>(&mut self, values: &mut [u8], fill: u64, touched: &mut [u64]) {
        let fill = fills(self.op, self.ty, fill).map(T::from_raw);
        let out = &mut Dense {
            values: bytemuck::cast_slice_mut(values),
            fill,
            touched,
            leaves_states: self.is_zeroed_first,
        };
        with_table!(&mut self.table, table => at_full_speed(#[inline(always)] || table.finish_dense(out)));
    }

    /// Faults in the pages of an empty table, which are otherwise touched one by one as writes reach them.
    pub fn populate(&mut self) -> Result<(), NoMemory> {
        for first in (0..self.slots as u32).step_by(64) {
            self.add_columns(&[first, first + 1], &[0; 2])?;
        }
        self.clear();
        self.is_populated = true;
        Ok(())
    }

    /// Maps the pages of a table that is about to be filled, unless it has. One that is read first is mapped twice, and the second
    /// time interrupts all the rank's threads.
    pub(crate) fn map_pages(&mut self) {
        if !std::mem::replace(&mut self.is_populated, true) {
            Some(with_table!(&self.table, table => table.memory()))
                .filter(|it| !it.is_empty())
                .inspect(|it| coscatter_os::populate(it));
        }
    }

    /// Readies an empty or finished table for writes, and brings it into the cache.
    ///
    /// From now on this must begin each use, since [`finish_dense`](Self::finish_dense) no longer clears the slots.
    /// A table that has left the cache by then would have to be written back once more.
    pub(crate) fn zero(&mut self) {
        self.is_zeroed_first = true;
        with_table!(&mut self.table, table => table.states().fill(0));
    }

    /// Whether each use must begin with [`zero`](Self::zero).
    pub(crate) fn is_zeroed_first(&self) -> bool {
        self.is_zeroed_first
    }

    /// Whether [`populate`](Self::populate) has been called.
    pub fn is_populated(&self) -> bool {
        self.is_populated
    }

    /// Forgets all writes.
    pub fn clear(&mut self) {
        with_table!(&mut self.table, table => table.clear());
    }

    /// The memory held now.
    pub fn bytes(&self) -> usize {
        with_table!(&self.table, table => table.bytes())
    }
}
