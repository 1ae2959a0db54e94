//! The values of one span, wherever they lie, and how they are written to their places in an array.

use super::dense::Dense;
use super::packed::{self, Page};
use super::{Block, Span, Thin, fill_by_turns};
use crate::combine::element::Element;
use crate::combine::touched::ones;
use coscatter_os::cpu::{at_full_speed, write_past_cache};
use std::ops::Range;

/// A larger output would not stay in a core's share of the cache. Where memory is the limit, passing the cache halves its time.
const CACHED_OUTPUT_BYTES: usize = 2 << 20;
/// So many places at a time get the fill, and then their values, while they are in the first-level cache.
const PIECE_VALUES: usize = 4096;

/// The set values of one span.
pub(super) enum View<'a, T> {
    Thin(Slots<'a>, ThinValues<'a, T>),
    /// A thick span while it is packed.
    Marked(Marked<'a, T>),
    /// One in the dense array: a bitmap, and all the values.
    Thick(&'a [u64], &'a [T]),
}

/// A bitmap with a rank directory (Jacobson, 1989), and the values that it marks.
pub(super) struct Marked<'a, T> {
    pub bits: &'a [u64],
    /// For each word, the ones in the words before it.
    before: &'a [u16],
    values: &'a [T],
    width: usize,
}

impl<'a, T: Element> Marked<'a, T> {
    /// The words that a span's directory takes. Its values follow.
    pub fn directory_words(width: usize) -> usize {
        width.div_ceil(64 * 4)
    }

    /// The values from `slot` on, which lies in the span. More may follow them.
    #[inline(always)]
    pub fn values_from(&self, slot: usize) -> &'a [T] {
        let in_word = (self.bits[slot / 64] & ((1 << (slot % 64)) - 1)).count_ones();
        &self.values[usize::from(self.before[slot / 64]) + in_word as usize..]
    }

    /// Visits each touched value of a `part` that begins with a word of the bitmap, with its slot within that.
    #[inline(always)]
    pub fn for_each(&self, part: Range<usize>, mut visit: impl FnMut(usize, T)) {
        let words = self.bits.iter().zip(self.before).take(part.end.div_ceil(64)).skip(part.start / 64);
        for (nth, (&word, &before)) in words.enumerate() {
            ones(word)
                .zip(&self.values[before.into()..])
                .for_each(|(bit, &value)| visit(64 * nth + bit, value));
        }
    }
}

/// Where the values of a thin span lie in it.
#[derive(Clone, Copy, Default)]
pub(super) struct Slots<'a>(&'a [u16], Option<&'a [u64]>);

impl Slots<'_> {
    #[inline(always)]
    pub fn get(self, nth: usize) -> usize {
        self.1.map_or_else(|| self.0[nth].into(), |far| far[nth] as usize)
    }

    /// Each with its number.
    pub fn iter(self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.1.map_or(self.0.len(), <[u64]>::len)).map(move |nth| (nth, self.get(nth)))
    }

    /// The number of a slot, if it is listed.
    #[inline(always)]
    fn find(self, slot: usize) -> Option<usize> {
        match self.1 {
            Some(far) => far.binary_search(&(slot as u64)).ok(),
            None => self.0.binary_search(&slot.try_into().ok()?).ok(),
        }
    }

    /// The numbers of those in a `part`.
    pub fn within(self, part: Range<usize>) -> Range<usize> {
        let before = |bound: usize| match self.1 {
            Some(far) => far.partition_point(|&place| place < bound as u64),
            None => self.0.partition_point(|&slot| usize::from(slot) < bound),
        };
        before(part.start)..before(part.end)
    }
}

pub(super) struct ThinValues<'a, T>(Place<'a, T>);

enum Place<'a, T> {
    Packed(&'a [T]),
    Dense { dense: &'a Dense, start: usize, slots: Slots<'a> },
}

impl<'a, T: Element> ThinValues<'a, T> {
    /// The value of the `nth` slot of the list.
    #[inline(always)]
    pub fn get(&self, nth: usize) -> T {
        *self.find(nth)
    }

    #[inline(always)]
    pub fn find(&self, nth: usize) -> &'a T {
        match self.0 {
            Place::Packed(values) => &values[nth],
            Place::Dense { dense, start, slots } => {
                let at = start + slots.get(nth);
                // SAFETY: it is a touched value of a span that has moved.
                unsafe { &dense.set_values(at..at + 1)[0] }
            }
        }
    }
}

impl<'a, T: Element> View<'a, T> {
    /// The value of a slot. None stands for the fill.
    #[inline(always)]
    pub fn find(&self, slot: usize) -> Option<&'a T> {
        match self {
            View::Thin(slots, values) => slots.find(slot).map(|nth| values.find(nth)),
            View::Marked(marked) => {
                let is_marked = marked.bits.get(slot / 64)? >> (slot % 64) & 1 == 1;
                std::hint::select_unpredictable(is_marked, marked.values_from(slot).first(), None)
            }
            View::Thick(_, values) => values.get(slot),
        }
    }

    /// Whether the piece that begins at slot `first` may have a set value.
    fn reaches(&self, first: usize) -> bool {
        match self {
            View::Thin(slots, _) => !slots.within(first..first + PIECE_VALUES).is_empty(),
            View::Marked(marked) => first < marked.width,
            View::Thick(_, values) => first < values.len(),
        }
    }

    /// Writes the set values from slot `first` on, a multiple of 64, to their places in `out`. That ends with a word of a bitmap, or beyond it.
    fn put(&self, first: usize, out: &mut [T]) {
        let part = first..first + out.len();
        match self {
            View::Thin(slots, values) => {
                slots.within(part).for_each(|nth| out[slots.get(nth) - first] = values.get(nth))
            }
            View::Marked(marked) => at_full_speed(
                #[inline(always)]
                move || marked.for_each(part, |slot, value| out[slot] = value),
            ),
            View::Thick(_, values) => {
                let values = &values[first..part.end.min(values.len())];
                out[..values.len()].copy_from_slice(values)
            }
        }
    }
}

impl Block {
    #[inline(always)]
    pub(super) fn slots_of(&self, Thin { first, count, is_far, address }: Thin) -> Slots<'_> {
        match is_far {
            true => Slots(&[], Some(&self.far[address as usize].0[first..][..count.into()])),
            false => Slots(&self.slots[first..][..count.into()], None),
        }
    }

    /// Calls `look` with the span that begins at `start`.
    #[inline(always)]
    pub(super) fn view<T: Element, R>(&self, start: u64, span: Span, look: impl FnOnce(View<T>) -> R) -> R {
        let number = self.packed.shelf(start);
        let (had_moved, shelf) = (self.packed.has_moved(number), self.packed.read(number));
        // SAFETY: a span whose shelf gives no pages has moved, or has none.
        let seen = look(unsafe { self.view_on(shelf.as_deref().map(Vec::as_slice), start, span) });
        drop(shelf);
        // If the shelf has moved meanwhile, its pages are left to their last reader.
        if !had_moved {
            self.give_up_moved_pages();
        }
        seen
    }

    /// # Safety
    /// `shelf` is what [`Packed::read`](super::packed::Packed::read) has given for the span.
    #[inline(always)]
    pub(super) unsafe fn view_on<'a, T: Element>(
        &'a self,
        shelf: Option<&'a [Page]>,
        start: u64,
        span: Span,
    ) -> View<'a, T> {
        assert!(T::TYPE == self.ty || T::TYPE == self.word_type);
        let (dense, start) =
            (|| self.dense.get().expect("values are packed until there is a dense array"), start as usize);
        match span {
            Span::Thin(thin) => {
                let slots = self.slots_of(thin);
                let place = match shelf {
                    _ if thin.is_far => Place::Packed(bytemuck::cast_slice(
                        &self.far[thin.address as usize].0[thin.first + usize::from(thin.count)..],
                    )),
                    Some(shelf) => Place::Packed(bytemuck::cast_slice(packed::words(shelf, thin.address))),
                    None => Place::Dense { dense: dense(), start, slots },
                };
                View::Thin(slots, ThinValues(place))
            }
            Span::Thick { first, width, address } => {
                let (width, bits) =
                    (width as usize, &self.bits[first as usize..][..width.div_ceil(64) as usize]);
                let Some(shelf) = shelf else {
                    // SAFETY: it is a thick span that has moved.
                    return View::Thick(bits, unsafe { dense().set_values(start..start + width) });
                };
                let (before, values) =
                    packed::words(shelf, address).split_at(Marked::<T>::directory_words(width));
                View::Marked(Marked {
                    bits,
                    before: bytemuck::cast_slice(before),
                    values: bytemuck::cast_slice(values),
                    width,
                })
            }
        }
    }

    /// Each span, with the places from its start to the next one's. Those before the first come with none.
    pub(super) fn extents(&self) -> impl Iterator<Item = (Option<Span>, Range<usize>)> {
        let spans =
            std::iter::once((0, None)).chain(self.spans.iter().map(|(&start, &span)| (start, Some(span))));
        let ends = self.spans.keys().chain([&self.len]);
        spans.zip(ends).map(|((start, span), &end)| (span, start as usize..end as usize))
    }

    /// Replaces `out` with what [`values`](Self::values) would give, without making that.
    ///
    /// # Panics
    /// If `out` has not the block's shape.
    pub fn write_all<T: Element>(&self, out: &mut [T]) {
        assert_eq!((T::TYPE, out.len() as u64), self.shape());
        let is_large = size_of_val(out) > CACHED_OUTPUT_BYTES;
        let mut piece = is_large.then(|| bytemuck::try_zeroed_vec(PIECE_VALUES).ok()).flatten();
        for (span, places) in self.extents() {
            self.write_extent(places.start as u64, span, &mut out[places], piece.as_deref_mut());
        }
    }

    /// Replaces `out` with the span that begins at `start`, and the fill behind it. With room for a `piece`, it passes the cache.
    pub(super) fn write_extent<T: Element>(
        &self,
        start: u64,
        span: Option<Span>,
        out: &mut [T],
        mut piece: Option<&mut [T]>,
    ) {
        let (fill, passes_cache) = (self.fill_from::<T>(start), piece.is_some());
        let write_fill = |out: &mut [T], fill: [T; 2]| match passes_cache {
            true => write_past_cache(out, |at| fill[at % 2]),
            false => fill_by_turns(out, fill),
        };
        let Some(span) = span else { return write_fill(out, fill) };
        self.view(start, span, |view| {
            if let View::Thick(_, values) = view {
                let (out, gap) = out.split_at_mut(values.len());
                if passes_cache {
                    write_past_cache(out, |at| values[at])
                } else {
                    out.copy_from_slice(values)
                }
                return write_fill(gap, self.fill_from(start + values.len() as u64));
            }
            for (out, first) in out.chunks_mut(PIECE_VALUES).zip((0..).step_by(PIECE_VALUES)) {
                if !view.reaches(first) {
                    write_fill(out, fill);
                } else if let Some(piece) = piece.as_deref_mut().map(|piece| &mut piece[..out.len()]) {
                    fill_by_turns(piece, fill);
                    view.put(first, piece);
                    write_past_cache(out, |at| piece[at]);
                } else {
                    fill_by_turns(out, fill);
                    view.put(first, out);
                }
            }
        });
    }

    /// Writes the set values of the span that begins at `start`, as `out` does: all of a thick one, and the touched ones of a thin one.
    pub(super) fn spread_span<T: Element>(&self, start: u64, span: Span, out: &mut [T]) {
        match span {
            Span::Thick { width, .. } => {
                self.write_extent(start, Some(span), &mut out[..width as usize], None)
            }
            Span::Thin(_) => self.view(start, span, |view| view.put(0, out)),
        }
    }
}
