//! The ways to read a block that leave it sparse.

use super::dense::Dense;
use super::packed::{self, MOST_SHELVES};
use super::view::View;
use super::{Block, Span, reserve, with_element};
use crate::combine::element::Element;
use crate::combine::run::Run;
use crate::combine::touched::{count_ones, list_ones};
use coscatter_os::cpu::{at_full_speed, prefetch, with_simd};
use std::cell::Cell;
use std::ops::Range;

/// A walk copies so many values of a thick span at a time, so that a short walk is cheap and a long one in cache.
const WALK_VALUES: usize = 1024;
/// A list of so many spans takes half a megabyte. Those of a block of 2^30 values are no more.
const MOST_LISTED_SPANS: usize = 1 << 14;

/// Reads many values of a block, at any places, without a search of its spans for each.
pub struct Lookup<'a, T> {
    block: &'a Block,
    /// Some plain parts of the block, in order, each with its start. The longest is tried first.
    stretches: Vec<(u64, &'a [T])>,
    longest: (u64, &'a [T]),
    /// The spans of a packed block, with their starts.
    starts: Vec<u64>,
    spans: Vec<Span>,
    tile_shift: u32,
}

impl<T: Element> Lookup<'_, T> {
    /// Gives `take` each number below `count` with the value at its `place`, which lies in the block.
    #[inline(always)]
    pub fn for_each(&self, count: usize, place: impl Fn(usize) -> u64, mut take: impl FnMut(usize, T)) {
        /// Nearly every value is a cache miss, and the processor looks only a few ahead by itself.
        const AHEAD: usize = 48;
        if count >= MOST_SHELVES && !self.spans.is_empty() {
            return self.for_each_packed(count, &place, &mut take);
        }
        // All stretches lie in one array.
        let array = self.longest.1.as_ptr().wrapping_sub(self.longest.0 as usize);
        (0..AHEAD.min(count)).for_each(|nth| prefetch(array, place(nth) as usize));
        for nth in 0..count {
            prefetch(array, place((nth + AHEAD).min(count - 1)) as usize);
            take(nth, self.get(place(nth)));
        }
    }

    /// A value takes two misses of the cache, in its bitmap and then in its page. So a group of values takes each step together.
    fn for_each_packed(&self, count: usize, place: &dyn Fn(usize) -> u64, take: &mut dyn FnMut(usize, T)) {
        const GROUP: usize = 64;
        let (block, fill) = (self.block, self.block.fill_from::<T>(0));
        let shelves: [_; MOST_SHELVES] = std::array::from_fn(|shelf| block.packed.read(shelf));
        let pages = shelves.each_ref().map(|shelf| shelf.as_deref().map(Vec::as_slice));
        at_full_speed(
            #[inline(always)]
            || {
                let (mut places, mut values) = ([(0, 0); GROUP], [&fill[0]; GROUP]);
                for first in (0..count).step_by(GROUP) {
                    let places = &mut places[..GROUP.min(count - first)];
                    for (nth, found) in places.iter_mut().enumerate() {
                        let at = place(first + nth);
                        *found = (at, self.span_at(at));
                        if let Span::Thick { first, address, .. } = self.spans[found.1] {
                            let (start, word) =
                                (self.starts[found.1], at.wrapping_sub(self.starts[found.1]) as usize / 64);
                            prefetch(block.bits.as_ptr(), word.wrapping_add(first as usize));
                            if let Some(shelf) = pages[block.packed.shelf(start)] {
                                prefetch(packed::words(shelf, address).as_ptr().cast::<u16>(), word);
                            }
                        }
                    }
                    for (&(at, nth), value) in places.iter().zip(&mut values) {
                        let start = self.starts[nth];
                        // SAFETY: that is the span's shelf.
                        let view = unsafe {
                            block.view_on::<T>(pages[block.packed.shelf(start)], start, self.spans[nth])
                        };
                        *value = view.find(at.wrapping_sub(start) as usize).unwrap_or(&fill[at as usize % 2]);
                        prefetch(*value, 0);
                    }
                    values[..places.len()]
                        .iter()
                        .enumerate()
                        .for_each(|(nth, &&value)| take(first + nth, value));
                }
            },
        );
        drop(shelves);
        block.give_up_moved_pages();
    }

    /// The number of the last span that begins at or before `at`, or 0. Usually each tile has one, so that a search is rare.
    #[inline(always)]
    fn span_at(&self, at: u64) -> usize {
        let guess = ((at >> self.tile_shift) as usize).min(self.starts.len() - 1);
        match self.starts[guess] <= at && self.starts.get(guess + 1).is_none_or(|&next| at < next) {
            true => guess,
            false => self.starts.partition_point(|&start| start <= at).saturating_sub(1),
        }
    }

    #[inline(always)]
    fn get(&self, at: u64) -> T {
        let inside = |&(start, values): &(u64, &[T])| values.get(at.wrapping_sub(start) as usize).copied();
        inside(&self.longest).unwrap_or_else(|| {
            let last = self.stretches.partition_point(|&(start, _)| start <= at).wrapping_sub(1);
            self.stretches.get(last).and_then(inside).unwrap_or_else(|| self.search(at))
        })
    }

    #[cold]
    fn search(&self, at: u64) -> T {
        T::from_raw(self.block.raw(at).unwrap_or(0))
    }
}

impl Block {
    /// For about so many `values`, of the block's type.
    pub fn lookup<T: Element>(&self, values: usize) -> Lookup<'_, T> {
        let stretches = self.stretches(values);
        let longest = stretches.iter().copied().max_by_key(|(_, values)| values.len()).unwrap_or((0, &[]));
        let (mut starts, mut spans) = (Vec::new(), Vec::new());
        let count = self.spans.len();
        if !self.has_moved()
            && count <= values.min(MOST_LISTED_SPANS)
            && reserve(&mut starts, count).and(reserve(&mut spans, count)).is_ok()
        {
            starts.extend(self.spans.keys());
            spans.extend(self.spans.values());
        }
        let tile_shift = (self.len / count.max(1) as u64).checked_next_power_of_two().map_or(0, u64::ilog2);
        Lookup { block: self, stretches, longest, starts, spans, tile_shift }
    }

    /// Replaces each place with the bits of its value, unless one lies outside the block.
    pub fn look_up(&self, places: &mut [u64]) -> bool {
        let is_inside = places.iter().fold(true, |all, &at| all & (at < self.len));
        if is_inside {
            with_element!(self.ty, T => {
                let (count, places) = (places.len(), Cell::from_mut(places).as_slice_of_cells());
                let put = |nth: usize, value: T| places[nth].set(value.to_raw());
                self.lookup(count).for_each(count, |nth| places[nth].get(), put)
            });
        }
        is_inside
    }

    /// The bits of the value at `at`, if there is one.
    pub fn raw(&self, at: u64) -> Option<u64> {
        let fill = self.fill[at as usize % 2];
        (at < self.len).then(|| with_element!(self.ty, T => self.get::<T>(at).map_or(fill, T::to_raw)))
    }

    /// None stands for the fill.
    fn get<T: Element>(&self, at: u64) -> Option<T> {
        if let Some(values) = self.dense.get().and_then(Dense::complete) {
            return Some(values[at as usize]);
        }
        let (&start, &span) = self.spans.range(..=at).next_back()?;
        self.view(start, span, |view| view.find((at - start) as usize).copied())
    }

    /// The number of touched values.
    pub fn touched_count(&self) -> u64 {
        let in_bitmaps = at_full_speed(
            #[inline(always)]
            || count_ones(&self.bits),
        );
        (self.thin_values() + in_bitmaps) as u64
    }

    /// The touched values from position `from` on, with their positions, in order.
    ///
    /// # Panics
    /// If `T` is not their type.
    pub fn touched<T: Element>(&self, from: u64) -> impl Iterator<Item = (u64, T)> {
        let parts = self.spans_in(from..self.len).flat_map(|(start, span, part)| {
            let step = if matches!(span, Span::Thin(_)) { part.len().max(1) } else { WALK_VALUES };
            part.clone().step_by(step).map(move |at| (start, span, at..part.end.min(at + step)))
        });
        parts.flat_map(|(start, span, part)| {
            self.view(start, span, |view| match view {
                View::Thin(slots, values) => Vec::from_iter(
                    slots.within(part).map(|nth| (start + slots.get(nth) as u64, values.get(nth))),
                ),
                View::Marked(_) | View::Thick(..) => {
                    let (mut slots, mut values) = (Vec::new(), Vec::new());
                    copy(view, part, 0, (&mut slots, &mut values), |value: T| value);
                    slots.into_iter().map(|slot| start + u64::from(slot)).zip(values).collect()
                }
            })
        })
    }

    /// Replaces `run` with the touched values of a range of at most 2^32, with slots that count from `offset`.
    pub fn extract(&self, offset: u64, width: usize, run: &mut Run) {
        debug_assert!(width as u64 <= 1 << u32::BITS);
        run.clear();
        for (start, span, part) in self.spans_in(offset..offset.saturating_add(width as u64)) {
            let (shift, out) = (start.wrapping_sub(offset) as u32, (&mut run.slots, &mut run.words));
            with_element!(self.word_type, T => self.view(start, span, |view| copy(view, part, shift, out, T::to_word)));
        }
    }

    /// A position from `from` on before which no value is touched. It is near the next touched one, or the end.
    pub fn untouched_until(&self, from: u64) -> u64 {
        let next = self.spans_in(from..self.len).find_map(|(start, span, part)| match span {
            Span::Thin(thin) => {
                let slots = self.slots_of(thin);
                slots.within(part).next().map(|nth| start + slots.get(nth) as u64)
            }
            Span::Thick { .. } => (!part.is_empty()).then_some(start.max(from)),
        });
        next.unwrap_or(self.len)
    }

    /// The spans that may reach into `range`: the start of each, and those of its slots that would lie inside.
    fn spans_in(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Span, Range<usize>)> {
        let first = self.spans.range(..=range.start).next_back().map_or(range.start, |(&start, _)| start);
        self.spans.range(first..range.end.max(first)).map(move |(&start, &span)| {
            let width = if let Span::Thick { width, .. } = span { width as usize } else { usize::MAX };
            let slot = |at: u64| at.saturating_sub(start).min(width as u64) as usize;
            (start, span, slot(range.start)..slot(range.end))
        })
    }
}

/// Appends the touched slots in `part` of a span, plus `shift`, and their converted values.
fn copy<T: Element, Out: bytemuck::Pod>(
    view: View<T>,
    part: Range<usize>,
    shift: u32,
    (out_slots, out_values): (&mut Vec<u32>, &mut Vec<Out>),
    convert: impl Fn(T) -> Out,
) {
    match view {
        _ if part.is_empty() => {}
        View::Thin(slots, values) => {
            let taken = slots.within(part);
            out_slots.extend(taken.clone().map(|nth| shift.wrapping_add(slots.get(nth) as u32)));
            out_values.extend(taken.map(|nth| convert(values.get(nth))));
        }
        View::Marked(marked) => {
            let count = list(marked.bits, part.clone(), shift, out_slots).len();
            out_values.extend(marked.values_from(part.start)[..count].iter().map(|&value| convert(value)));
        }
        View::Thick(bits, values) => {
            let slots = list(bits, part, shift, out_slots);
            at_full_speed(
                #[inline(always)]
                move || {
                    out_values
                        .extend(slots.iter().map(|slot| convert(values[slot.wrapping_sub(shift) as usize])))
                },
            )
        }
    }
}

/// Appends the marked slots in `part` of a bitmap, plus `shift`, and gives those.
fn list<'a>(bits: &[u64], part: Range<usize>, shift: u32, slots: &'a mut Vec<u32>) -> &'a [u32] {
    let (first, words) = (slots.len(), part.start / 64..part.end.div_ceil(64));
    with_simd(
        #[inline(always)]
        |simd| list_ones(simd, &bits[words.clone()], shift.wrapping_add(64 * words.start as u32), slots),
    );
    // The words at either end may reach beyond the part.
    let [start, end] = [part.start, part.end]
        .map(|bound| first + slots[first..].partition_point(|slot| slot.wrapping_sub(shift) < bound as u32));
    slots.truncate(end);
    slots.drain(first..start);
    &slots[first..]
}
