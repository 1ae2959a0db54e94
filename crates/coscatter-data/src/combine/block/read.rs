//! The ways to read a block that leave it sparse.

use super::dense::Dense;
use super::view::View;
use super::{Block, Span, with_element};
use crate::combine::element::Element;
use crate::combine::run::Run;
use crate::combine::touched::{count_ones, list_ones};
use coscatter_os::cpu::{at_full_speed, with_simd};
use std::ops::Range;

/// A walk copies so many values of a thick span at a time, so that a short walk is cheap and a long one in cache.
const WALK_VALUES: usize = 1024;

impl Block {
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
