//! One rank's part of a result: a sparse array, which becomes a dense one when that pays or is asked for.
//!
//! Finished ranges go in, in any order, and are cut into *spans* of at most 65,536 values. A span records which
//! of its values were touched as a container of a Roaring bitmap does (Chambi et al., 2016): a *thin* one in a
//! sorted list of 16-bit slots, a *thick* one in a bitmap. Either takes at most a bit for each value.
//! Values that lie far apart, such as those of hashed keys, share a thin span of any width, which lists their whole places too.
//!
//! The touched values are *packed*, span after span. A block that is expected to be a third full, or to be asked for its dense array,
//! moves them to their places in that array once they would fill a sixteenth of it. Any other keeps them packed until it is asked.
//! journal/sparse-results.md and packed-blocks.md have the options and their numbers.
//!
//! Invariants: spans are disjoint. In the dense array a thick span holds all its values, with the fill in the untouched ones.
//! Whenever a range is inserted, that array has every span or does not exist.

mod copy;
mod dense;
mod lookup;
mod merge;
mod moving;
mod packed;
mod read;
mod recycler;
mod view;

pub use copy::LocalCopy;
pub use lookup::Lookup;
pub(crate) use recycler::REMEMBERED_ROUNDS;
pub use recycler::{OpenRound, Recycler};

use super::element::{Element, fills};
use super::run::Run;
use super::touched::{count_ones, ones};
use coscatter_base::{Malformed, Spec, Subarray, Type};
use coscatter_os::Allowance;
use coscatter_os::cpu::at_full_speed;
use coscatter_os::fork::{ProcessLock, SetOnce};
use coscatter_os::memory::{Buffer, Freed};
use dense::Dense;
use packed::{Address, Packed};
use recycler::{Outlook, WeakRecycler};
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use view::Marked;

/// The widest span: its slots have 16 bits.
const SPAN_VALUES: usize = 1 << 16;
/// A span is thin up to one touched value in so many, where its list is as large as its bitmap would be.
const THIN_RATIO: usize = u16::BITS as usize;
/// A walk copies a span at a time, so one of far values has only so many.
const FAR_VALUES: usize = 256;
/// Their pages grow to two huge ones. Faulting in small ones would take as long as sorting the keys.
const MOST_FAR_WORDS: usize = 2 * coscatter_os::HUGE_PAGE_BYTES / 8;
/// Values stay packed up to one in so many of the block. It bounds what is copied in a round, and briefly held twice.
const PACKED_RATIO: u64 = 16;
/// From one touched value in so many on, writing whole tiles to a dense array is quicker than packing.
const CROWDED_RATIO: u64 = 3;

/// Evaluates `$body` with `$T` as the element type that `$ty` names.
macro_rules! with_element {
    ($ty:expr, $T:ident => $body:expr) => {
        with_element!($ty, $T => $body; F32 f32, F64 f64, I32 i32, I64 i64, U32 u32, U64 u64)
    };
    ($ty:expr, $T:ident => $body:expr; $($name:ident $element:ty),*) => {
        match $ty {
            $(coscatter_base::Type::$name => {
                type $T = $element;
                $body
            })*
        }
    };
}
use with_element;

/// Why a block could not take a range, or give its dense slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The range or its run is unsound.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// So many bytes could not be allocated.
    #[error("there is no memory for {0} bytes of a block")]
    NoMemory(usize),
}

/// The values of one rank's cells, in their own type. Those that were not touched hold the fill.
#[derive(Debug)]
pub struct Block {
    /// The index by which its owner called the array's first cell: 0 in C, 1 in Fortran. The first release did not record it.
    pub first_index: Option<u64>,
    /// Where it lies in the array. Stores before format 6 did not record that.
    pub subarray: Option<Subarray>,
    ty: Type,
    /// The type of the same width by which values become words, and back.
    word_type: Type,
    len: u64,
    /// At even places, and at odd ones.
    fill: [u64; 2],
    /// Start and end of what has been inserted, touched or not. Neighbours are joined.
    covered: BTreeMap<u64, u64>,
    /// By the position of their first value.
    spans: BTreeMap<u64, Span>,
    directory: OnceLock<lookup::Directory>,
    /// The lists of the thin spans.
    slots: Vec<u16>,
    /// Pages with the places and then the values of each span of far ones, and how much of each is used.
    far: Vec<(Buffer<u64>, usize)>,
    far_values: usize,
    /// The bitmaps of the thick spans.
    bits: Vec<u64>,
    packed: Packed,
    /// The touched values, counting all of a range that came dense, and all values of the inserted ranges.
    held_values: usize,
    covered_values: u64,
    outlook: Outlook,
    /// Whether its recycler has heard that it needs a dense array.
    needs_array: AtomicBool,
    dense: SetOnce<Dense>,
    moving: Option<Box<moving::Move>>,
    /// Held by the one thread that makes the dense slice.
    densifying: ProcessLock,
    /// How many copies have its few values in pages of their own.
    sparse_copies: AtomicU32,
    /// A process's later blocks have higher ones. It only decides whose descriptor is closed first.
    serial: u64,
    recycler: WeakRecycler,
}

#[derive(Clone, Copy, Debug)]
enum Span {
    Thin(Thin),
    /// Its bitmap starts at `bits[first]`.
    Thick {
        first: u32,
        width: u32,
        address: Address,
    },
}

/// Its list begins at `first` of `slots`. If it `is_far`, that is of the page of `far` whose number is its `address`, and the values follow.
#[derive(Clone, Copy, Debug)]
struct Thin {
    first: usize,
    count: u16,
    is_far: bool,
    address: Address,
}

impl Block {
    /// A block of `len` untouched values, whose bits are `fill`. It allocates nothing.
    pub fn new(ty: Type, len: u64, fill: u64, recycler: &Recycler) -> Block {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let mut block = Block {
            first_index: Some(0),
            subarray: None,
            ty,
            word_type: ty,
            len,
            fill: [fill; 2],
            covered: BTreeMap::new(),
            spans: BTreeMap::new(),
            directory: OnceLock::new(),
            slots: Vec::new(),
            far: Vec::new(),
            far_values: 0,
            bits: Vec::new(),
            packed: Packed::default(),
            held_values: 0,
            covered_values: 0,
            outlook: Outlook::Unknown,
            needs_array: AtomicBool::new(false),
            dense: SetOnce::default(),
            moving: None,
            densifying: ProcessLock::default(),
            sparse_copies: AtomicU32::new(0),
            serial: MADE.fetch_add(1, Relaxed),
            recycler: recycler.downgrade(),
        };
        block.adopt_spares(recycler);
        block
    }

    /// Like [`new`](Self::new), for a result of the round that `spec` describes.
    pub fn of(&Spec { op, ty, fill, .. }: &Spec, len: u64, recycler: &Recycler) -> Block {
        let mut block = Block::new(ty, len, fill, recycler);
        (block.word_type, block.fill) = (op.word_type(ty), fills(op, ty, fill));
        block
    }

    /// The fills of the value at `at` and of the next.
    fn fill_from<T: Element>(&self, at: u64) -> [T; 2] {
        [at % 2, 1 - at % 2].map(|parity| T::from_raw(self.fill[parity as usize]))
    }

    /// The type and number of the values.
    pub fn shape(&self) -> (Type, u64) {
        (self.ty, self.len)
    }

    /// Whether its values have moved to the dense array.
    #[cfg(test)]
    pub fn is_dense(&self) -> bool {
        self.dense.get().is_some()
    }

    /// Whether the inserted ranges leave no gap.
    pub fn is_covered(&self) -> bool {
        self.covered.get(&0).copied().unwrap_or(0) == self.len
    }

    /// Takes the finished values of `run`, whose slots count from `offset` and lie below `width`.
    ///
    /// # Errors
    /// If the range overlaps an earlier one or the block's end, if the run is unsound, or if memory runs out.
    pub fn insert(&mut self, offset: u64, width: u64, run: &Run) -> Result<(), BlockError> {
        let (mut slots, mut words) = (&run.slots[..], &run.words[..]);
        self.skip(offset, width, run)?;
        for (places, words) in run.places.chunks(FAR_VALUES).zip(words.chunks(FAR_VALUES)) {
            with_element!(self.word_type, T => self.add_far::<T>(offset, places, words))?;
        }
        while let Some(&lowest) = slots.first().filter(|_| run.places.is_empty()) {
            let window = |slot: u32| slot as usize / SPAN_VALUES;
            let count = slots.partition_point(|&slot| window(slot) == window(lowest));
            let skipped = (window(lowest) * SPAN_VALUES) as u64;
            let (start, width) = (offset + skipped, (width - skipped).min(SPAN_VALUES as u64) as usize);
            let span = (&slots[..count], &words[..count]);
            with_element!(self.word_type, T => if count * THIN_RATIO <= width {
                self.add_thin::<T>(start, span)
            } else {
                self.add_thick::<T>(start, width, span)
            })?;
            (slots, words) = (&slots[count..], &words[count..]);
        }
        self.end_insert();
        Ok(())
    }

    /// Checks and records a range as [`insert`](Self::insert) does, but leaves its values untouched.
    ///
    /// # Errors
    /// If the range overlaps an earlier one or the block's end, or if the run is unsound.
    pub fn skip(&mut self, offset: u64, width: u64, run: &Run) -> Result<(), Malformed> {
        let slots = &run.slots[..];
        let has_places = [0, slots.len()].contains(&run.places.len()) && lie_in_order(&run.places, width);
        if [run.words.len(), run.entries()] != [slots.len(); 2] || !lie_in_order(slots, width) || !has_places
        {
            return Err(Malformed("a run is not the finished values of its range"));
        }
        self.cover(offset, width)
    }

    /// Takes a range of at most 65,536 values, which `write` sets wholly: the untouched ones to the fill.
    ///
    /// It gets the values' bytes, aligned for their type and with arbitrary contents, and a zeroed bitmap in
    /// which to mark the touched ones: value `n` is bit `n % 64` of word `n / 64`.
    ///
    /// # Errors
    /// As for [`insert`](Self::insert). `write` is then not called.
    pub fn insert_dense(
        &mut self,
        offset: u64,
        width: usize,
        write: impl FnOnce(&mut [u8], &mut [u64]),
    ) -> Result<(), BlockError> {
        if width > SPAN_VALUES {
            return Err(Malformed("a dense range is too wide").into());
        }
        self.cover(offset, width as u64)?;
        if width == 0 {
            return Ok(());
        }
        with_element!(self.ty, T => self.add_dense::<T>(offset, width, write))?;
        self.end_insert();
        Ok(())
    }

    fn end_insert(&mut self) {
        if self.moving.is_some() && self.is_covered() {
            self.abandon_move();
        }
        if CROWDED_RATIO * self.held_values as u64 >= self.len {
            self.note_need_of_array();
        }
    }

    /// Records a range, unless it overlaps another or the block's end.
    fn cover(&mut self, offset: u64, width: u64) -> Result<(), Malformed> {
        let end = offset.checked_add(width).filter(|&end| end <= self.len);
        let end = end.ok_or(Malformed("a range lies outside its block"))?;
        if width == 0 {
            return Ok(());
        }
        let start = match self.covered.range(..end).next_back() {
            Some((_, &until)) if until > offset => return Err(Malformed("two ranges of a block overlap")),
            Some((&start, &until)) if until == offset => start,
            _ => offset,
        };
        let end = self.covered.remove(&end).unwrap_or(end);
        self.covered.insert(start, end);
        self.covered_values += width;
        Ok(())
    }

    /// Adds a thin span of any width, whose `places` count from `offset`.
    fn add_far<T: Element>(&mut self, offset: u64, places: &[u64], words: &[u64]) -> Result<(), BlockError> {
        let count = places.len();
        if self.outgrows_packing(count) {
            self.move_to_dense::<T>(count);
        }
        if self.far.last().is_none_or(|(page, used)| used + 2 * count > page.len()) {
            let len = self.far_values.next_power_of_two().clamp(2 * count, MOST_FAR_WORDS);
            reserve(&mut self.far, 1)?;
            self.far.push((Buffer::zeroed(len, Freed::MayBeCached).ok_or(BlockError::NoMemory(8 * len))?, 0));
        }
        let far = self.far.len() - 1;
        let (page, used) = &mut self.far[far];
        let (list, values) = page[*used..].split_at_mut(count);
        list.iter_mut().zip(places).for_each(|(it, place)| *it = place - places[0]);
        let values = &mut bytemuck::cast_slice_mut(values)[..count];
        values.iter_mut().zip(words).for_each(|(it, &word)| *it = T::from_word(word));
        if let Some(all) = self.dense.get_mut().map(Dense::values_mut) {
            places.iter().zip(values).for_each(|(place, value)| all[(offset + place) as usize] = *value);
        }
        let span = Span::Thin(Thin { first: *used, count: count as u16, is_far: true, address: far as u32 });
        (*used, self.far_values) = (*used + 2 * count, self.far_values + count);
        self.add_span(offset + places[0], span, count);
        Ok(())
    }

    /// Adds a thin span. Only the low 16 bits of its slots count.
    fn add_thin<T: Element>(
        &mut self,
        start: u64,
        (slots, words): (&[u32], &[u64]),
    ) -> Result<(), BlockError> {
        let (first, count, slots) = (self.slots.len(), words.len(), slots.iter().map(|&slot| slot as u16));
        if self.outgrows_packing(count) {
            self.move_to_dense::<T>(count);
        }
        reserve(&mut self.slots, count)?;
        let entries = slots.clone().zip(words).map(|(place, &word)| (place as usize, T::from_word(word)));
        let mut address = Address::default();
        if let Some(dense) = self.dense.get_mut() {
            let values = &mut dense.values_mut()[start as usize..];
            entries.for_each(|(place, value)| values[place] = value);
        } else {
            let room;
            (address, room) = self.packed.append(start, words_for::<T>(count))?;
            bytemuck::cast_slice_mut(room)
                .iter_mut()
                .zip(entries)
                .for_each(|(place, (_, value))| *place = value);
        }
        self.slots.extend(slots);
        self.add_span(start, Span::Thin(Thin { first, count: count as u16, is_far: false, address }), count);
        Ok(())
    }

    /// Adds a thick span. Only the low 16 bits of its slots count.
    fn add_thick<T: Element>(
        &mut self,
        start: u64,
        width: usize,
        (slots, words): (&[u32], &[u64]),
    ) -> Result<(), BlockError> {
        let (first, fill) = (self.begin_thick::<T>(width, slots.len())?, self.fill_from::<T>(start));
        let (bits, mut address) = (&mut self.bits[first..], Address::default());
        let entries =
            slots.iter().zip(words).map(|(&slot, &word)| (usize::from(slot as u16), T::from_word(word)));
        if let Some(dense) = self.dense.get_mut() {
            let values = &mut dense.values_mut()[start as usize..][..width];
            at_full_speed(
                #[inline(always)]
                move || {
                    fill_by_turns(values, fill);
                    mark(entries, bits, |slot, value| values[slot] = value);
                },
            );
        } else {
            at_full_speed(
                #[inline(always)]
                || mark(entries.clone(), bits, |_, _| {}),
            );
            address = self.pack(start, (first, width), entries.map(|(_, value)| value))?;
        }
        self.add_span(start, Span::Thick { first: first as u32, width: width as u32, address }, slots.len());
        Ok(())
    }

    /// See [`insert_dense`](Self::insert_dense).
    fn add_dense<T: Element>(
        &mut self,
        start: u64,
        width: usize,
        write: impl FnOnce(&mut [u8], &mut [u64]),
    ) -> Result<(), BlockError> {
        let (first, mut aside, mut address) =
            (self.begin_thick::<T>(width, width)?, Vec::new(), Address::default());
        let values = match self.dense.get_mut() {
            Some(dense) => &mut dense.values_mut()[start as usize..][..width],
            None => {
                reserve(&mut aside, width).inspect_err(|_| self.bits.truncate(first))?;
                aside.resize(width, T::zeroed());
                &mut aside[..]
            }
        };
        let bits = &mut self.bits[first..];
        write(bytemuck::cast_slice_mut(values), bits);
        bits[bits.len() - 1] &= u64::MAX >> (width.wrapping_neg() % 64);
        if !aside.is_empty() {
            let slots =
                bits.iter().enumerate().flat_map(|(nth, &word)| ones(word).map(move |bit| 64 * nth + bit));
            slots.enumerate().for_each(|(nth, slot)| aside[nth] = aside[slot]);
            address = self.pack(start, (first, width), aside.into_iter())?;
        }
        self.add_span(start, Span::Thick { first: first as u32, width: width as u32, address }, width);
        Ok(())
    }

    /// Appends the zeroed bitmap of a thick span with so many values, and gives its start.
    fn begin_thick<T: Element>(&mut self, width: usize, count: usize) -> Result<usize, BlockError> {
        if self.dense.get().is_none() && !self.would_pack(count) {
            self.move_to_dense::<T>(width);
        }
        let (first, words) = (self.bits.len(), width.div_ceil(64));
        u32::try_from(first).map_err(|_| BlockError::NoMemory(8 * first))?;
        reserve(&mut self.bits, words)?;
        self.bits.resize(first + words, 0);
        Ok(first)
    }

    /// Packs the touched `values` of the thick span whose bitmap is the last, from word `first` on.
    fn pack<T: Element>(
        &mut self,
        start: u64,
        (first, width): (usize, usize),
        values: impl Iterator<Item = T>,
    ) -> Result<Address, BlockError> {
        let (bits, packed, directory) =
            (&self.bits[first..], &mut self.packed, Marked::<T>::directory_words(width));
        let address = at_full_speed(
            #[inline(always)]
            move || {
                let (address, room) = packed.append(start, directory + words_for::<T>(count_ones(bits)))?;
                let (before, room) = room.split_at_mut(directory);
                bytemuck::cast_slice_mut(before).iter_mut().zip(bits).fold(
                    0,
                    |count, (before, word): (&mut u16, _)| {
                        *before = count as u16;
                        count + word.count_ones()
                    },
                );
                bytemuck::cast_slice_mut(room)
                    .iter_mut()
                    .zip(values)
                    .for_each(|(place, value)| *place = value);
                Ok(address)
            },
        );
        address.inspect_err(|_| self.bits.truncate(first))
    }

    /// Whether a thick span of so many values would stay packed. A spare array is resident already, so packing would save nothing.
    pub(crate) fn would_pack(&self, count: usize) -> bool {
        let has_array = || self.dense.get().is_some() || (self.is_nearly_empty() && self.has_spare_array());
        !self.outgrows_packing(count) && !has_array()
    }

    /// How many values it holds while they are packed.
    #[cfg(test)]
    pub(crate) fn packed_values(&self) -> usize {
        self.held_values
    }

    fn thin_values(&self) -> usize {
        self.slots.len() + self.far_values
    }

    fn is_nearly_empty(&self) -> bool {
        self.held_values as u64 <= self.len / PACKED_RATIO
    }

    /// Only the insert that crosses the limit begins a move. With no earlier block to go by, the ranges so far must be a third full.
    fn outgrows_packing(&self, more: usize) -> bool {
        let values = (self.held_values + more) as u64;
        let is_expected = match self.outlook {
            Outlook::Dense => true,
            Outlook::Packed => false,
            Outlook::Unknown => CROWDED_RATIO * values >= self.covered_values,
        };
        let crosses = self.is_nearly_empty() && values > self.len / PACKED_RATIO;
        self.dense.get().is_none() && (self.moving.is_some() || (crosses && is_expected))
    }
}

/// A block of no values.
impl Default for Block {
    fn default() -> Block {
        Block::new(Type::U64, 0, 0, &Recycler::default())
    }
}

/// Whether `slots` increase strictly, and stay below `width`.
fn lie_in_order<T: Copy + Ord + Into<u64>>(slots: &[T], width: u64) -> bool {
    let Some(&last) = slots.last() else { return true };
    last.into() < width && slots.iter().zip(&slots[1..]).fold(true, |so_far, (a, b)| so_far & (a < b))
}

/// Sets the bits of some entries, whose slots ascend, and visits each.
#[inline(always)]
fn mark<T>(entries: impl Iterator<Item = (usize, T)>, bits: &mut [u64], mut visit: impl FnMut(usize, T)) {
    // The bitmap's word stays in a register: loading it again would wait for the last store.
    let (mut last, mut marks) = (0, 0);
    for (slot, value) in entries {
        visit(slot, value);
        marks = std::hint::select_unpredictable(slot / 64 == last, marks, 0) | 1 << (slot % 64);
        last = slot / 64;
        bits[last] = marks;
    }
}

#[inline(always)]
fn fill_by_turns<T: Element>(values: &mut [T], fill: [T; 2]) {
    let (pairs, last) = values.as_chunks_mut();
    pairs.fill(fill);
    last.fill(fill[0]);
}

fn reserve<T>(vector: &mut Vec<T>, more: usize) -> Result<(), BlockError> {
    let reserved = Allowance::take_for(vector, more).and_then(|()| vector.try_reserve(more).ok());
    reserved.ok_or_else(|| BlockError::NoMemory((vector.len() + more) * size_of::<T>()))
}

/// The words that hold so many values.
fn words_for<T>(count: usize) -> usize {
    (count * size_of::<T>()).div_ceil(8)
}
