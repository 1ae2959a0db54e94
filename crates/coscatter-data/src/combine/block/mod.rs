//! One rank's part of a result: a sparse array, which becomes a dense one when that pays or is asked for.
//!
//! Finished ranges go in, in any order, and are cut into *spans* of at most 65,536 values. A span records which
//! of its values were touched as a container of a Roaring bitmap does (Chambi et al., 2016): a *thin* one in a
//! sorted list of 16-bit slots, a *thick* one in a bitmap. Either takes at most a bit for each value.
//! Values that lie far apart, such as those of hashed keys, share a thin span of any width, which lists their whole places too.
//!
//! The values are *packed*, span after span, until they would fill a sixteenth of the dense array. Then they
//! move to their places in that array. journal/sparse-results.md has the options and their numbers.
//!
//! Invariants: spans are disjoint. A thick span holds all its values, with the fill in the untouched ones. Once
//! there is a dense array, it holds the values of every span.

mod copy;
mod dense;
mod merge;
mod moving;
mod read;
mod recycler;

pub use copy::LocalCopy;
pub use read::Lookup;
pub(crate) use recycler::REMEMBERED_ROUNDS;
pub use recycler::{OpenRound, Recycler};

use super::element::{Element, fills};
use super::run::Run;
use coscatter_base::{Malformed, Spec, Subarray, Type};
use coscatter_os::Allowance;
use coscatter_os::cpu::at_full_speed;
use coscatter_os::fork::{ProcessLock, SetOnce};
use coscatter_os::memory::{Buffer, Freed};
use dense::Dense;
use recycler::WeakRecycler;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{PoisonError, RwLock};

/// The widest span: its slots have 16 bits.
const SPAN_VALUES: usize = 1 << 16;
/// A span is thin up to one touched value in so many, where its list is as large as its bitmap would be.
const THIN_RATIO: usize = u16::BITS as usize;
/// A walk copies a span at a time, so one of far values has only so many.
const FAR_VALUES: usize = 256;
/// Their pages grow to two huge ones. Faulting in small ones would take as long as sorting the keys.
const MOST_FAR_WORDS: usize = 2 * coscatter_os::HUGE_PAGE_BYTES / 8;
/// Values stay packed up to one in so many of the block. It bounds what is copied, and briefly held twice.
const PACKED_RATIO: u64 = 16;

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
    /// The lists of the thin spans.
    slots: Vec<u16>,
    /// Pages with the places and then the values of each span of far ones, and how much of each is used.
    far: Vec<(Buffer<u64>, usize)>,
    far_values: usize,
    /// The bitmaps of the thick spans.
    bits: Vec<u64>,
    /// Locked for writing only to free it, once `dense` is set. Nobody ever waits for this lock: in a forked child
    /// its holder may be gone.
    packed: RwLock<Packed>,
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
    /// Its list begins at `first`: of `far[far]` if there is one, and else of `slots`.
    Thin { first: usize, count: u16, far: u32 },
    /// Its bitmap starts at `bits[first]`.
    Thick { first: usize, width: u32 },
}

/// Values in the block's type, held in words for their alignment.
#[derive(Debug, Default)]
struct Packed {
    /// One for each of the block's `slots`.
    thin: Vec<u64>,
    /// One for each bit of the block's `bits`.
    thick: Vec<u64>,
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
            slots: Vec::new(),
            far: Vec::new(),
            far_values: 0,
            bits: Vec::new(),
            packed: RwLock::default(),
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
                let fill = self.fill_from::<T>(start);
                self.new_thick(start, width).map(|(values, bits)| spread(span, fill, values, bits))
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
        let (values, bits) = with_element!(self.ty, T => {
            let (values, bits) = self.new_thick::<T>(offset, width)?;
            (bytemuck::cast_slice_mut(values), bits)
        });
        write(values, bits);
        bits[bits.len() - 1] &= u64::MAX >> (width.wrapping_neg() % 64);
        self.end_insert();
        Ok(())
    }

    fn end_insert(&mut self) {
        if self.moving.is_some() && self.is_covered() {
            self.abandon_move();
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
        let span = Span::Thin { first: *used, count: count as u16, far: far as u32 };
        (*used, self.far_values) = (*used + 2 * count, self.far_values + count);
        self.add_span(offset + places[0], span);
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
        if let Some(dense) = self.dense.get_mut() {
            let values = &mut dense.values_mut()[start as usize..];
            entries.for_each(|(place, value)| values[place] = value);
        } else {
            let packed = self.packed.get_mut().unwrap_or_else(PoisonError::into_inner);
            let values = grow(&mut packed.thin, first, count)?;
            values.iter_mut().zip(entries).for_each(|(place, (_, value))| *place = value);
        }
        self.slots.extend(slots);
        self.add_span(start, Span::Thin { first, count: count as u16, far: u32::MAX });
        Ok(())
    }

    /// Adds a thick span, and gives its values and its zeroed bitmap to be written.
    fn new_thick<T: Element>(
        &mut self,
        start: u64,
        width: usize,
    ) -> Result<(&mut [T], &mut [u64]), BlockError> {
        // A spare array is resident already, so packing would save nothing.
        if self.dense.get().is_none() && (self.outgrows_packing(width) || self.has_spare_array()) {
            self.move_to_dense::<T>(width);
        }
        let (first, words) = (self.bits.len(), width.div_ceil(64));
        reserve(&mut self.bits, words)?;
        let values = match self.dense.get_mut() {
            Some(dense) => &mut dense.values_mut()[start as usize..][..width],
            None => {
                let packed = self.packed.get_mut().unwrap_or_else(PoisonError::into_inner);
                grow(&mut packed.thick, first * 64, width)?
            }
        };
        self.bits.resize(first + words, 0);
        let span = Span::Thick { first, width: width as u32 };
        self.spans.insert(start, span);
        self.moving.iter_mut().for_each(|moving| moving.add(start, span));
        Ok((values, &mut self.bits[first..]))
    }

    /// Whether a thick span of that width would stay packed.
    pub(crate) fn would_pack(&self, width: usize) -> bool {
        self.dense.get().is_none() && !self.outgrows_packing(width) && !self.has_spare_array()
    }

    /// How many values it holds while they are packed.
    pub(crate) fn packed_values(&self) -> usize {
        self.thin_values() + self.bits.len() * 64
    }

    fn thin_values(&self) -> usize {
        self.slots.len() + self.far_values
    }

    fn outgrows_packing(&self, more: usize) -> bool {
        let values = self.packed_values() + more;
        self.dense.get().is_none() && (self.moving.is_some() || values as u64 > self.len / PACKED_RATIO)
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

/// Writes a thick span. Only the low 16 bits of the slots count.
fn spread<T: Element>((slots, words): (&[u32], &[u64]), fill: [T; 2], values: &mut [T], bits: &mut [u64]) {
    at_full_speed(
        #[inline(always)]
        move || {
            fill_by_turns(values, fill);
            // The bitmap's word stays in a register: loading it again would wait for the last store.
            let (mut last, mut marks) = (0, 0);
            for (&slot, &word) in slots.iter().zip(words) {
                let slot = usize::from(slot as u16);
                values[slot] = T::from_word(word);
                marks = std::hint::select_unpredictable(slot / 64 == last, marks, 0) | 1 << (slot % 64);
                last = slot / 64;
                bits[last] = marks;
            }
        },
    );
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

/// Lengthens `words` to end with `count` values from position `first` on, and gives those.
fn grow<T: Element>(words: &mut Vec<u64>, first: usize, count: usize) -> Result<&mut [T], BlockError> {
    let len = ((first + count) * size_of::<T>()).div_ceil(8);
    reserve(words, len - words.len())?;
    words.resize(len, 0);
    Ok(&mut bytemuck::cast_slice_mut(words)[first..][..count])
}
