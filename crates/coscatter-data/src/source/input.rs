//! Reads a caller's writes, of whatever types, into batches of positions and words that fit the first-level cache.
//!
//! Each index is loaded once and checked before it is used, so a caller who changes the arrays meanwhile can do no harm.

use super::checksum::Checksum;
use super::sieve::Sieve;
use crate::combine::{Combiner, Element, FILTER_SLACK, filter};
use crate::plan::{Exponents, Sampler, Tiling};
use coscatter_base::{BadInput, Values, Writes};
use coscatter_os::cpu::{self, Simd, convert};
use std::ops::Range;

pub(crate) const MOST_COMPONENTS: usize = 1024;
/// The values in a batch: so few that fetching later ones overlaps the work on these.
const BATCH: usize = 128;
const ROOM: usize = MOST_COMPONENTS + FILTER_SLACK;

/// What the first pass finds out for the plan.
#[derive(Default)]
pub(super) struct Observer {
    pub sampler: Option<Sampler>,
    /// Only a float sum needs them.
    pub exponents: Option<Exponents>,
}

#[repr(C, align(64))]
pub(super) struct Batch {
    cells: [u64; BATCH + FILTER_SLACK],
    positions: [u64; ROOM],
    words: [u64; ROOM],
    /// The entries that have not been taken.
    left: Range<usize>,
}

impl Batch {
    pub fn new() -> Box<Batch> {
        Box::new(Batch { cells: [0; _], positions: [0; ROOM], words: [0; ROOM], left: 0..0 })
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    pub fn len(&self) -> usize {
        self.left.len()
    }

    /// Offers the positions and words to `take`, which says how many it took.
    #[inline(always)]
    pub fn offer(&mut self, take: impl FnOnce(&[u64], &[u64]) -> usize) {
        self.left.start += take(&self.positions[self.left.clone()], &self.words[self.left.clone()]);
    }

    /// Replaces the batch with the writes from `first` on, and says how many of them it read.
    ///
    /// The combiner takes some, and its sums go before any further writes. None once both are at an end.
    #[inline(always)]
    pub fn read(
        &mut self,
        (writes, first, is_last_chunk): (&Writes, usize, bool),
        (simd, tiling, combiner): (Simd, &Tiling, &mut Combiner),
        (observer, sieve): (Option<&mut Observer>, Option<&mut Sieve>),
    ) -> Result<Option<usize>, BadInput> {
        let has_ended = first == tiling.layout().count(writes.cells);
        if has_ended && is_last_chunk {
            combiner.close();
        }
        let (read, count) = match combiner.give(simd, &mut self.cells, &mut self.words) {
            Some(count) => (0, count),
            None if has_ended => return Ok(None),
            None => {
                let read = self.load(writes, first, tiling)?;
                match sieve {
                    Some(sieve) => (read, sieve.take(first, &mut self.cells[..read], &mut self.words)),
                    None => (read, combiner.take(simd, &mut self.cells[..read], &mut self.words[..read])),
                }
            }
        };
        self.left = 0..count * tiling.layout().components() as usize;
        let (cells, words) = (&self.cells[..count], &self.words[self.left.clone()]);
        if let Some(Observer { sampler, exponents }) = observer {
            if let Some(sampler) = sampler {
                sampler.add_all(cells);
            }
            if let Some(exponents) = exponents {
                exponents.add_all(words);
            }
        }
        tiling.locate(cells, &mut self.positions[self.left.clone()]);
        Ok(Some(read))
    }

    /// Checks and converts some writes, and says how many.
    #[inline(always)]
    fn load(&mut self, writes: &Writes, first: usize, tiling: &Tiling) -> Result<usize, BadInput> {
        let (layout, components) = (tiling.layout(), tiling.layout().components() as usize);
        // A power of two leaves the vector loops no remainders.
        let count = (BATCH >> components.ilog2()).max(1).min(layout.count(writes.cells) - first);
        let (cells, words) = (&mut self.cells[..count], &mut self.words[..count * components]);
        layout.number(writes.cells, writes.first_index, first, cells)?;
        let first = first * components;
        match writes.values {
            // A gather has none.
            Values::U64([]) => {}
            Values::F32(all) => convert(all, first, words, Element::to_word),
            Values::F64(all) => convert(all, first, words, Element::to_word),
            Values::I32(all) => convert(all, first, words, Element::to_word),
            Values::I64(all) => convert(all, first, words, Element::to_word),
            Values::U32(all) => convert(all, first, words, Element::to_word),
            Values::U64(all) => convert(all, first, words, Element::to_word),
        }
        Ok(count)
    }

    /// Adds what has just been read to a pass's checksum.
    #[inline(always)]
    pub fn add_to(&self, checksum: &mut Checksum) {
        checksum.add(&self.positions[self.left.clone()], &self.words[self.left.clone()]);
    }

    /// Keeps the entries whose positions lie in `window`.
    #[inline(always)]
    pub fn retain(&mut self, simd: Simd, window: &Range<u64>) {
        let (positions, words) = (&mut self.positions[self.left.start..], &mut self.words[self.left.start..]);
        self.left.end = self.left.start + filter(simd, positions, words, self.left.len(), window);
    }
}

/// Shows `sampler` all the writes, in a pass of its own.
pub(super) fn sample(writes: &Writes, tiling: &Tiling, mut sampler: Sampler) -> Result<Sampler, BadInput> {
    let (mut batch, mut read) = (Batch::new(), 0);
    cpu::at_full_speed(
        #[inline(always)]
        move || {
            while read < tiling.layout().count(writes.cells) {
                let count = batch.load(writes, read, tiling)?;
                sampler.add_all(&batch.cells[..count]);
                read += count;
            }
            Ok(sampler)
        },
    )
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
