//! Reads many values of a block, at any places. Nearly each is a miss of the cache, so several are always under way.

use super::packed::{self, MOST_SHELVES};
use super::view::View;
use super::{Block, Span, reserve, with_element};
use crate::combine::element::Element;
use coscatter_os::cpu::{at_full_speed, prefetch};
use std::cell::Cell;
use std::hint::select_unpredictable;

/// So many places take each step of their search together.
const GROUP: usize = 64;

/// A block's spans in plain arrays, which its first long read makes.
#[derive(Debug, Default)]
pub(super) struct Directory {
    starts: Vec<u64>,
    spans: Vec<Span>,
}

/// A binary search for the last item that is at most `key`, or else the first. It is among the `count` from `first` on.
#[derive(Clone, Copy, Default)]
struct Search {
    key: u64,
    first: usize,
    count: usize,
}

/// Ends some searches, in lockstep. `item` gives an item of the nth one's list.
#[inline(always)]
fn search(searches: &mut [Search], item: impl Fn(usize, usize) -> u64) {
    let most = searches.iter().fold(1, |most, search| most.max(search.count));
    for _ in 0..most.next_power_of_two().ilog2() {
        for (nth, Search { key, first, count }) in searches.iter_mut().enumerate().filter(|it| it.1.count > 1)
        {
            let half = *count / 2;
            *first = select_unpredictable(item(nth, *first + half) <= *key, *first + half, *first);
            *count -= half;
        }
    }
}

/// Reads many values of a block, at any places, without a search of its spans for each.
pub struct Lookup<'a, T> {
    block: &'a Block,
    /// Some plain parts of the block, in order, each with its start. The longest is tried first.
    stretches: Vec<(u64, &'a [T])>,
    longest: (u64, &'a [T]),
    /// If there are no stretches.
    directory: Option<&'a Directory>,
}

impl<T: Element> Lookup<'_, T> {
    /// Gives `take` each number below `count` with the value at its `place`, which lies in the block.
    #[inline(always)]
    pub fn for_each(&self, count: usize, place: impl Fn(usize) -> u64, mut take: impl FnMut(usize, T)) {
        /// Nearly every value is a cache miss, and the processor looks only a few ahead by itself.
        const AHEAD: usize = 48;
        if let Some(directory) = self.directory.filter(|_| count >= MOST_SHELVES) {
            return self.for_each_in(directory, count, &place, &mut take);
        }
        // All stretches lie in one array.
        let array = self.longest.1.as_ptr().wrapping_sub(self.longest.0 as usize);
        (0..AHEAD.min(count)).for_each(|nth| prefetch(array, place(nth) as usize));
        for nth in 0..count {
            prefetch(array, place((nth + AHEAD).min(count - 1)) as usize);
            take(nth, self.get(place(nth)));
        }
    }

    /// A value takes a search for its span, then its bitmap or a search of its list, and then its page.
    #[inline(never)] // Its frame is large, and the caller's stack may be small.
    fn for_each_in(
        &self,
        Directory { starts, spans }: &Directory,
        count: usize,
        place: &dyn Fn(usize) -> u64,
        take: &mut dyn FnMut(usize, T),
    ) {
        let (block, fill) = (self.block, self.block.fill_from::<T>(0));
        let shelves: [_; MOST_SHELVES] = std::array::from_fn(|shelf| block.packed.read(shelf));
        let pages = shelves.each_ref().map(|shelf| shelf.as_deref().map(Vec::as_slice));
        // Usually each tile has one span, and there is nothing to search.
        let tile_shift = (block.len / starts.len() as u64).checked_next_power_of_two().map_or(0, u64::ilog2);
        at_full_speed(
            #[inline(always)]
            || {
                let ([mut of_spans, mut of_slots], mut lists) =
                    ([[Search::default(); GROUP]; 2], [Default::default(); GROUP]);
                let mut values = [&fill[0]; GROUP];
                for first in (0..count).step_by(GROUP) {
                    let of_spans = &mut of_spans[..GROUP.min(count - first)];
                    for (nth, search) in of_spans.iter_mut().enumerate() {
                        let key = place(first + nth);
                        let guess = ((key >> tile_shift) as usize).min(starts.len() - 1);
                        let is_right =
                            starts[guess] <= key && starts.get(guess + 1).is_none_or(|&next| key < next);
                        *search = if is_right {
                            Search { key, first: guess, count: 1 }
                        } else {
                            Search { key, first: 0, count: starts.len() }
                        };
                    }
                    search(of_spans, |_, at| starts[at]);
                    for (nth, found) in of_spans.iter().enumerate() {
                        let (start, key) = (starts[found.first], found.key.wrapping_sub(starts[found.first]));
                        of_slots[nth] = Search { key, first: 0, count: 0 };
                        match spans[found.first] {
                            Span::Thin(thin) => {
                                (lists[nth], of_slots[nth].count) = (block.slots_of(thin), thin.count.into())
                            }
                            Span::Thick { first, address, .. } => {
                                prefetch(block.bits.as_ptr(), key as usize / 64 + first as usize);
                                if let Some(shelf) = pages[block.packed.shelf(start)] {
                                    prefetch(
                                        packed::words(shelf, address).as_ptr().cast::<u16>(),
                                        key as usize / 64,
                                    );
                                }
                            }
                        }
                    }
                    search(&mut of_slots[..of_spans.len()], |nth, at| lists[nth].get(at) as u64);
                    for ((span, slot), value) in of_spans.iter().zip(&of_slots).zip(&mut values) {
                        let (start, fill) = (starts[span.first], &fill[span.key as usize % 2]);
                        // SAFETY: that is the span's shelf.
                        *value = match unsafe {
                            block.view_on(pages[block.packed.shelf(start)], start, spans[span.first])
                        } {
                            View::Thin(slots, values) => select_unpredictable(
                                slots.get(slot.first) as u64 == slot.key,
                                values.find(slot.first),
                                fill,
                            ),
                            view => view.find(slot.key as usize).unwrap_or(fill),
                        };
                        prefetch(*value, 0);
                    }
                    (first..).zip(&values[..of_spans.len()]).for_each(|(nth, &&value)| take(nth, value));
                }
            },
        );
        drop(shelves);
        block.give_up_moved_pages();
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
        let directory = (stretches.is_empty() && values >= GROUP).then(|| self.directory()).flatten();
        Lookup { block: self, stretches, longest, directory }
    }

    /// None if there are no spans, or no memory. No thread waits for another that makes it.
    fn directory(&self) -> Option<&Directory> {
        if self.directory.get().is_none() && !self.spans.is_empty() {
            let mut made = Directory::default();
            reserve(&mut made.starts, self.spans.len())
                .and(reserve(&mut made.spans, self.spans.len()))
                .ok()?;
            made.starts.extend(self.spans.keys());
            made.spans.extend(self.spans.values());
            _ = self.directory.set(made);
        }
        self.directory.get()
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
}
