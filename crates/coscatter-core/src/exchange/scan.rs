//! Reads a caller's input, whatever its types, a chunk at a time.

use crate::combine::Element;
use crate::model::{Cells, Values, Writes, cpu};
use std::ops::Range;

/// How many writes are looked at together: so few that fetching a later chunk overlaps the work on this one.
pub(super) const CHUNK: usize = 128;
/// How many values one quantum of work handles.
pub(super) const QUANTUM: usize = 128 << 10;

/// The quantum of `writes` that begins at `start`.
pub(super) fn quantum(writes: &Writes, start: usize, components: usize) -> Range<usize> {
    start..writes.cells.count().min(start + (QUANTUM / components).max(1)).max(start)
}

/// A span of writes, `most` at a time.
#[inline(always)]
pub(super) fn chunks(span: Range<usize>, most: usize) -> impl Iterator<Item = Range<usize>> {
    span.clone().step_by(most).map(move |at| at..span.end.min(at + most))
}

/// Starts to fetch what comes a few chunks after `chunk`. The processor's own guesses stop at each page.
#[inline(always)]
pub(super) fn fetch_ahead<T>(all: &[T], chunk: &Range<usize>) {
    for at in chunk.clone().step_by(64 / size_of::<T>()) {
        cpu::prefetch::<{ cpu::LATER }, _>(all.as_ptr(), at + 8 * CHUNK);
    }
}

/// The cells of a chunk, counted from 0. A negative index gives a cell beyond any layout.
///
/// They are always a copy: a caller in C can change an index between our check of it and its use.
#[inline(always)]
pub(super) fn cells<'a>(writes: &Writes<'a>, chunk: Range<usize>, buffer: &'a mut [u64; CHUNK]) -> &'a [u64] {
    #[inline(always)]
    fn widen<I: Copy>(all: &[I], chunk: Range<usize>, to: &mut [u64], first: u64, wide: impl Fn(I) -> u64) {
        fetch_ahead(all, &chunk);
        to.iter_mut().zip(&all[chunk]).for_each(|(cell, &index)| *cell = wide(index).wrapping_sub(first));
    }
    let (cells, first) = (&mut buffer[..chunk.len()], writes.first_index);
    match writes.cells {
        Cells::U64(all) => widen(all, chunk, cells, first, |index| index),
        Cells::U32(all) => widen(all, chunk, cells, first, u64::from),
        Cells::I32(all) => widen(all, chunk, cells, first, |index| index as u64),
        Cells::I64(all) => widen(all, chunk, cells, first, |index| index as u64),
    }
    cells
}

/// The cells at some `positions` after `first`, counted from 0. The same places `ahead` further on are fetched meanwhile.
pub(super) fn cells_at(
    writes: &Writes,
    (first, ahead): (usize, usize),
    positions: &[u16],
    cells: &mut [u64],
) {
    macro_rules! gather {
        ($all:expr) => {{
            let all = &$all[first..];
            for (cell, &at) in cells.iter_mut().zip(positions) {
                cpu::prefetch::<{ cpu::LATER }, _>(all.as_ptr(), usize::from(at) + ahead);
                *cell = (all[usize::from(at)] as u64).wrapping_sub(writes.first_index);
            }
        }};
    }
    match writes.cells {
        Cells::U64(all) => gather!(all),
        Cells::U32(all) => gather!(all),
        Cells::I32(all) => gather!(all),
        Cells::I64(all) => gather!(all),
    }
}

/// Where the values begin, and the bytes of one write's.
pub(super) fn value_bytes(writes: &Writes) -> (*const u8, usize) {
    struct Span;
    impl OverValues for Span {
        type Output = (*const u8, usize);
        fn run<T: Element>(self, values: &[T]) -> Self::Output {
            (values.as_ptr().cast(), size_of_val(values))
        }
    }
    let (start, bytes) = over_values(writes.values, Span);
    (start, bytes / writes.cells.count().max(1))
}

/// Work that is compiled once for each type of value.
pub(super) trait OverValues {
    type Output;
    fn run<T: Element>(self, values: &[T]) -> Self::Output;
}

pub(super) fn over_values<W: OverValues>(values: Values, work: W) -> W::Output {
    match values {
        Values::F32(values) => work.run(values),
        Values::F64(values) => work.run(values),
        Values::I32(values) => work.run(values),
        Values::I64(values) => work.run(values),
        Values::U32(values) => work.run(values),
        Values::U64(values) => work.run(values),
    }
}
