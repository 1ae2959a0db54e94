//! Reads a caller's writes, of whatever types, into batches of positions and words that fit the first-level cache.
//!
//! Every write is checked, hashed, located and filtered, in 32-bit [`Lane`]s unless the array is too large for them.
//! Only the values that a pass keeps are widened to words.
//!
//! Each index is loaded once and checked before it is used, so a caller who changes the arrays meanwhile can do no harm.

use super::checksum::Checksum;
use super::filter::{exclude_others, filter};
use super::lines::Lines;
use super::sieve::Sieve;
use crate::combine::Element;
use crate::plan::{Exponents, Lane, Sampler, Tiling};
use bytemuck::{cast_slice, cast_slice_mut};
use coscatter_base::{BadInput, Cells, Layout, Values, Writes};
use coscatter_os::cpu::{self, Simd};
use std::ops::Range;

pub(crate) const MOST_COMPONENTS: usize = 1 << 16;
/// The values that a batch has room for, unless one write has more.
const ROOM: usize = 1024;
/// The values in a batch: so few that fetching later ones overlaps the work on these.
const BATCH: usize = 128;

/// What the first pass finds out for the plan.
#[derive(Clone, Default)]
pub(super) struct Observer {
    pub sampler: Option<Sampler>,
    /// Only a float sum needs them.
    pub exponents: Option<Exponents>,
}

impl Observer {
    /// What the `observers` of several threads have found together.
    pub fn unite(observers: Vec<Observer>) -> Observer {
        let both = |mut all: Observer, one: Observer| {
            all.sampler = all.sampler.into_iter().chain(one.sampler).reduce(Sampler::and);
            all.exponents.iter_mut().zip(one.exponents).for_each(|(all, one)| all.merge(one));
            all
        };
        observers.into_iter().reduce(both).unwrap_or_default()
    }
}

/// Those who see every write of a pass, whatever its window, and what narrows that further.
#[derive(Default)]
pub(super) struct Onlookers<'a, 'b> {
    pub checksum: Option<&'a mut Checksum>,
    pub observer: Option<&'a mut Observer>,
    /// The exponents that a scan has found, and how many more entries may lie beyond them.
    pub outliers: Option<(Exponents, &'a mut usize)>,
    /// A gather has one, and its words are places in the output.
    pub sieve: Option<&'a mut Sieve<'b>>,
    /// The cells of a [rotation's](super::rotation) window.
    pub ranges: Option<&'a [Range<u64>]>,
}

/// All calls on one must name the same [`Lane`], in which it keeps its cells and positions.
#[repr(C, align(64))]
pub(super) struct Batch {
    cells: [u64; 2 * BATCH],
    positions: Lines<u64>,
    words: Lines<u64>,
    /// Where the entries that passed the filter were among the values read, or their values as they came.
    places: Lines<u32>,
    /// The entries that have not been taken.
    left: Range<usize>,
}

impl Batch {
    pub fn new() -> Box<Batch> {
        Box::new(Batch::with_room(ROOM))
    }

    #[cold]
    fn with_room(values: usize) -> Batch {
        Batch {
            cells: [0; _],
            positions: Lines::zeroed(values),
            words: Lines::zeroed(values),
            places: Lines::zeroed(values),
            left: 0..0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    /// Offers the positions and words to `take`, which says how many it took.
    #[inline(always)]
    pub fn offer<L: Lane>(&mut self, take: impl FnOnce(&[L], &[u64]) -> usize) -> usize {
        let taken = take(&cast_slice(&self.positions)[self.left.clone()], &self.words[self.left.clone()]);
        self.left.start += taken;
        taken
    }

    /// Reads the first of some writes, of which there must be one, and says how many.
    ///
    /// The batch is replaced with their entries, or with those in the `window`.
    #[inline(always)]
    pub fn read<L: Lane>(
        &mut self,
        (writes, Range { start: first, mut end }): (&Writes, Range<usize>),
        (simd, tiling, window): (Simd, &Tiling, Option<&Range<u64>>),
        Onlookers { checksum, observer, outliers, sieve, ranges }: &mut Onlookers,
    ) -> Result<usize, BadInput> {
        let components = tiling.layout().components() as usize;
        if self.words.len() < components {
            *self = Batch::with_room(components);
        }
        if sieve.as_ref().is_some_and(|sieve| sieve.skips_outside) {
            end = end.min(first + batch_writes(components));
            let onlookers = (checksum.as_deref_mut(), observer.as_mut().and_then(|it| it.sampler.as_mut()));
            if self.read_skipping::<L>((writes, first..end), (tiling, window), onlookers)? {
                return Ok(end - first);
            }
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(window) = window.filter(|_| size_of::<L>() == 4 && observer.is_none() && sieve.is_none())
            && let Some(count) =
                self.read_window((writes, first..end), (tiling, window, *ranges), checksum.as_deref_mut())
        {
            return self.count_outliers(outliers).map(|()| count);
        }
        let count = self.locate::<L>((writes, first..end), tiling, checksum.as_deref_mut())?;
        let (cells, range) =
            (&cast_slice::<_, L>(&self.cells)[..count], first * components..(first + count) * components);
        let (values, positions) =
            (part(writes.values, range.clone()), &mut cast_slice_mut(&mut self.positions)[..range.len()]);
        if let Some(Observer { sampler: Some(sampler), .. }) = observer {
            sampler.add_all(cells);
        }
        ranges.inspect(|ranges| exclude_others(ranges, cells, positions));
        let (all, mut window) = (0..L::truncate(u64::MAX).into(), window);
        if let Some(sieve) = sieve
            && sieve.take(first, cells, positions)
        {
            window = window.or(Some(&all));
        }
        let places = match window {
            Some(window) => {
                let kept = filter(simd, positions, window, &mut self.places);
                Some(&self.places[..kept])
            }
            None => None,
        };
        self.left = 0..places.map_or(range.len(), <[u32]>::len);
        let words = &mut self.words[..range.len()];
        let exponents = observer.as_mut().and_then(|observer| observer.exponents.as_mut());
        if sieve.is_some() {
            match places {
                None => words.iter_mut().zip(range).for_each(|(word, at)| *word = at as u64),
                Some(places) => words
                    .iter_mut()
                    .zip(places)
                    .for_each(|(word, &at)| *word = range.start as u64 + u64::from(at)),
            }
            return Ok(count);
        }
        if exponents.is_some() || places.is_none() {
            widen(values, None, words);
        }
        if let Some(exponents) = exponents {
            exponents.add_all(words);
        }
        if places.is_some() {
            widen(values, places, words);
        }
        self.count_outliers(outliers).map(|()| count)
    }

    /// [`read`](Self::read) for `some` indices of a gather, without those beyond the array. If there are none, it reads nothing.
    fn read_skipping<L: Lane>(
        &mut self,
        (writes, some): (&Writes, Range<usize>),
        (tiling, window): (&Tiling, Option<&Range<u64>>),
        (checksum, sampler): (Option<&mut Checksum>, Option<&mut Sampler>),
    ) -> Result<bool, BadInput> {
        let (layout, components, mut kept) = (tiling.layout(), tiling.layout().components() as usize, 0);
        let cells = &mut cast_slice_mut::<_, L>(&mut self.cells)[..some.len()];
        // Each cell is hashed in its own place, since that is where its values go.
        let hashed = &mut [L::truncate(u64::MAX); BATCH][..some.len()];
        try_runs_inside((writes, some.clone()), layout, |run| {
            let (cells, words) = (&mut cells[kept..][..run.len()], &mut self.words[kept * components..]);
            kept += run.len();
            if run != some {
                number(layout, (writes, run.start), cells, &mut words[..run.len()])?;
                hashed[run.start - some.start..][..run.len()].copy_from_slice(cells);
                let places = run.start * components..run.end * components;
                words.iter_mut().zip(places).for_each(|(word, at)| *word = at as u64);
            }
            Ok(())
        })?;
        if kept == some.len() {
            return Ok(false);
        }
        checksum.into_iter().for_each(|checksum| checksum.add(cast_slice(hashed), &[]));
        sampler.into_iter().for_each(|sampler| sampler.add_all(&cells[..kept]));
        tiling.locate(&cells[..kept], cast_slice_mut(&mut self.positions));
        self.left = 0..kept * components;
        window.into_iter().for_each(|window| self.retain::<L>(window));
        Ok(true)
    }

    #[inline(always)]
    fn count_outliers(&self, outliers: &mut Option<(Exponents, &mut usize)>) -> Result<(), BadInput> {
        if let Some((scanned, left)) = outliers {
            let found = scanned.count_outliers(&self.words[self.left.clone()]);
            **left = left.checked_sub(found).ok_or(BadInput::Changed)?;
        }
        Ok(())
    }

    /// [`read`](Self::read) in one loop, if the indices are flat and nobody needs the writes outside the `window`.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn read_window(
        &mut self,
        (writes, some): (&Writes, Range<usize>),
        (tiling, window, ranges): (&Tiling, &Range<u64>, Option<&[Range<u64>]>),
        checksum: Option<&mut Checksum>,
    ) -> Option<usize> {
        let begins_group = checksum.as_ref().is_none_or(|it| it.rest_of_group() == 0);
        let flat = super::x86::Flat::of(writes, tiling).filter(|_| begins_group)?;
        let some = some.start..some.end.min(some.start + 32 * BATCH);
        let to = (&mut cast_slice_mut(&mut self.cells)[..3 * BATCH], cast_slice_mut(&mut self.places));
        let offsets = [window.start, window.end].map(|position| position / tiling.layout().ranks() as u64);
        let (count, kept) = flat.read_window((some, offsets), ranges, checksum, to);
        // Copies of the first cell leave the vector loops no remainders.
        let (cells, padded) = (cast_slice_mut::<_, u32>(&mut self.cells), kept.next_multiple_of(32));
        let (any, positions) = (cells[0], &mut cast_slice_mut(&mut self.positions)[..padded]);
        cells[kept..][..32].fill(any);
        tiling.locate(&cells[..padded], positions);
        widen(same_type(writes.values, cast_slice(&self.places)), None, &mut self.words[..padded]);
        self.left = 0..kept;
        let farthest = positions.iter().fold(0, |most, at| most.max(at.wrapping_sub(window.start as u32)));
        if u64::from(farthest) >= window.end - window.start {
            self.retain::<u32>(window);
        }
        Some(count).filter(|&count| count > 0)
    }

    /// Checks and hashes some writes from `first` on, and notes their cells and positions. Says how many.
    #[inline(always)]
    fn locate<L: Lane>(
        &mut self,
        (writes, Range { start: first, end }): (&Writes, Range<usize>),
        tiling: &Tiling,
        mut checksum: Option<&mut Checksum>,
    ) -> Result<usize, BadInput> {
        let (layout, components) = (tiling.layout(), tiling.layout().components() as usize);
        let mut count = end - first;
        #[cfg(target_arch = "x86_64")]
        if let Some(flat) = super::x86::Flat::of(writes, tiling).filter(|_| size_of::<L>() == 4) {
            let odd = checksum.as_ref().map_or(0, |it| it.rest_of_group());
            let most = if odd > 0 { 0 } else { count.min(2 * BATCH) };
            let to = (&mut cast_slice_mut(&mut self.cells)[..most], cast_slice_mut(&mut self.positions));
            match flat.read(first, checksum.as_deref_mut(), to) {
                0 if odd > 0 => count = count.min(odd),
                0 => {}
                read => return Ok(read),
            }
        }
        count = count.min(batch_writes(components));
        let cells = &mut cast_slice_mut::<_, L>(&mut self.cells)[..count];
        number(layout, (writes, first), cells, &mut self.words[..count])?;
        let values = part(writes.values, first * components..(first + count) * components).bytes();
        cpu::prefetch_ahead(values.as_chunks::<8>().0, 0..values.len() / 8);
        if let Some(checksum) = &mut checksum {
            checksum.add(cast_slice(cells), values);
        }
        tiling.locate(cells, cast_slice_mut(&mut self.positions));
        Ok(count)
    }

    /// Keeps the entries whose positions lie in `window`.
    pub fn retain<L: Lane>(&mut self, window: &Range<u64>) {
        let positions = &mut cast_slice_mut::<_, L>(&mut self.positions)[self.left.clone()];
        let (kept, words) =
            (filter(Simd::Plain, positions, window, &mut self.places), &mut self.words[self.left.start..]);
        (0..kept).for_each(|at| words[at] = words[self.places[at] as usize]);
        self.left.end = self.left.start + kept;
    }
}

/// The writes in a batch. A power of two leaves the vector loops no remainders.
#[inline(always)]
fn batch_writes(components: usize) -> usize {
    (BATCH >> components.ilog2()).max(1)
}

/// Has `visit` take each run of some writes whose cells lie in the array, until it fails.
pub(super) fn try_runs_inside(
    (writes, some): (&Writes, Range<usize>),
    layout: &Layout,
    mut visit: impl FnMut(Range<usize>) -> Result<(), BadInput>,
) -> Result<(), BadInput> {
    let mut result = Ok(());
    layout.for_runs_inside((writes.cells, writes.first_index), some, &mut |run| {
        if result.is_ok() {
            result = visit(run);
        }
    });
    result
}

/// [`Layout::number`] into lanes. Flat indices of 32 bits stay so short, and any others go by way of `wide`.
#[inline(always)]
fn number<L: Lane>(
    layout: &Layout,
    (writes, first): (&Writes, usize),
    cells: &mut [L],
    wide: &mut [u64],
) -> Result<(), BadInput> {
    let short = match writes.cells {
        _ if layout.is_grid() => None,
        Cells::U32(all) => Some((all, 1u64 << 32)),
        Cells::I32(all) => Some((cast_slice(all), 1 << 31)),
        Cells::U64(_) | Cells::I64(_) => None,
    };
    if let Some((all, end)) = short {
        cpu::prefetch_ahead(all, first..first + cells.len());
        let (base, mut greatest) = (writes.first_index, 0);
        for (cell, index) in cells.iter_mut().zip(&all[first..]) {
            let number = index.wrapping_sub(base as u32);
            (*cell, greatest) = (number.into(), number.max(greatest));
        }
        // An index that is negative or under the base has wrapped round to this limit or beyond.
        if u64::from(greatest) < layout.cells().min(end.saturating_sub(base)) {
            return Ok(());
        }
    }
    layout.number(writes.cells, writes.first_index, first, wide)?;
    cells.iter_mut().zip(wide).for_each(|(cell, wide)| *cell = L::truncate(*wide));
    Ok(())
}

/// Some of the values. A gather has none.
#[inline(always)]
fn part(values: Values, range: Range<usize>) -> Values {
    #[inline(always)]
    fn of<T: Element>(all: &[T], range: Range<usize>) -> Values<'_> {
        T::values(if all.is_empty() { all } else { &all[range] })
    }
    match values {
        Values::F32(all) => of(all, range),
        Values::F64(all) => of(all, range),
        Values::I32(all) => of(all, range),
        Values::I64(all) => of(all, range),
        Values::U32(all) => of(all, range),
        Values::U64(all) => of(all, range),
    }
}

/// Some `bits`, as values of the type of the `others`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn same_type<'a>(others: Values, bits: &'a [u64]) -> Values<'a> {
    match others {
        Values::F32(_) => Values::F32(cast_slice(bits)),
        Values::F64(_) => Values::F64(cast_slice(bits)),
        Values::I32(_) => Values::I32(cast_slice(bits)),
        Values::U32(_) => Values::U32(cast_slice(bits)),
        Values::I64(_) | Values::U64(_) => Values::U64(bits),
    }
}

/// Makes words of the values at some `places`, or of all.
#[inline(always)]
fn widen(values: Values, places: Option<&[u32]>, words: &mut [u64]) {
    #[inline(always)]
    fn of<T: Element>(all: &[T], places: Option<&[u32]>, words: &mut [u64]) {
        match places {
            None => words.iter_mut().zip(all).for_each(|(word, value)| *word = value.to_word()),
            Some(places) => {
                words.iter_mut().zip(places).for_each(|(word, &at)| *word = all[at as usize].to_word())
            }
        }
    }
    match values {
        Values::F32(all) => of(all, places, words),
        Values::F64(all) => of(all, places, words),
        Values::I32(all) => of(all, places, words),
        Values::I64(all) => of::<u64>(cast_slice(all), places, words),
        Values::U32(all) => of(all, places, words),
        Values::U64(all) => of(all, places, words),
    }
}

/// Checks the indices of some writes, and shows the `sampler` their cells.
pub(super) fn sample(
    (writes, range): (&Writes, Range<usize>),
    tiling: &Tiling,
    sampler: Option<&mut Sampler>,
) -> Result<(), BadInput> {
    fn in_lanes<L: Lane>(
        (writes, range): (&Writes, Range<usize>),
        layout: &Layout,
        mut sampler: Option<&mut Sampler>,
    ) -> Result<(), BadInput> {
        cpu::at_full_speed(
            #[inline(always)]
            move || {
                let (mut cells, mut wide) = ([L::from(0); BATCH], [0; BATCH]);
                for first in range.clone().step_by(BATCH) {
                    let count = BATCH.min(range.end - first);
                    number(layout, (writes, first), &mut cells[..count], &mut wide[..count])?;
                    if let Some(sampler) = &mut sampler {
                        sampler.add_all(&cells[..count]);
                    }
                }
                Ok(())
            },
        )
    }
    let in_lanes = if tiling.is_narrow() { in_lanes::<u32> } else { in_lanes::<u64> };
    in_lanes((writes, range), tiling.layout(), sampler)
}

/// About how many binades some floats spread over: twice what the middle half of a few of them do.
pub(super) fn binades(values: Values) -> u16 {
    const GLANCED_VALUES: usize = 64;
    fn exponents<T: Copy + Into<f64>>(values: &[T]) -> Vec<u16> {
        let few = values.iter().step_by((values.len() / GLANCED_VALUES).max(1));
        few.map(|&value| (value.into().to_bits() << 1 >> 53) as u16)
            .filter(|&exponent| exponent > 0)
            .collect()
    }
    let mut exponents = match values {
        Values::F32(values) => exponents(values),
        Values::F64(values) => exponents(values),
        _ => Vec::new(),
    };
    exponents.sort_unstable();
    let quartile = |nth: usize| exponents.get(exponents.len() * nth / 4).copied().unwrap_or(0);
    2 * (quartile(3) - quartile(1))
}
