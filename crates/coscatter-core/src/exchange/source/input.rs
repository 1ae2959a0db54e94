//! Reads a caller's writes, of whatever types, into batches of positions and words that fit the first-level cache.
//!
//! Each index is loaded once and checked before it is used, so a caller who changes the arrays meanwhile can do no harm.

use crate::combine::Element;
use crate::model::cpu::{self, Simd, convert};
use crate::model::{BadInput, Values, Writes};
use crate::plan::{Exponents, Sampler, Tiling};
use std::ops::Range;

pub(in crate::exchange) const MOST_COMPONENTS: usize = 1024;
/// The values in a batch: so few that fetching later ones overlaps the work on these.
const BATCH: usize = 128;
/// A vector may be stored whole at the end of a batch.
const ROOM: usize = MOST_COMPONENTS + 8;

/// A checksum of the indices and values, as they were read. Each lane adds, rotates and xors, so the order counts.
///
/// Every step is one-to-one, so a change to any single index or value always shows.
#[derive(Clone, Copy, Default, PartialEq)]
#[repr(C, align(64))]
pub(super) struct Checksum([u64; 16]);

impl Checksum {
    #[inline(always)]
    fn add(&mut self, positions: &[u64], words: &[u64]) {
        let step = |lanes: &mut [u64; 16], positions: &[u64], words: &[u64]| {
            for ((lane, position), word) in lanes.iter_mut().zip(positions).zip(words) {
                *lane = (*lane ^ position).rotate_left(29).wrapping_add(*word);
            }
        };
        let (mut lanes, (positions, last_positions), (words, last_words)) =
            (self.0, positions.as_chunks::<16>(), words.as_chunks::<16>());
        for (positions, words) in positions.iter().zip(words) {
            step(&mut lanes, positions, words);
        }
        self.0 = lanes;
        step(&mut self.0, last_positions, last_words);
    }
}

/// What the first pass finds out for the plan.
#[derive(Default)]
pub(super) struct Observer {
    pub sampler: Option<Sampler>,
    /// Only a float sum needs them.
    pub exponents: Option<Exponents>,
}

#[repr(C, align(64))]
pub(super) struct Batch {
    cells: [u64; BATCH],
    positions: [u64; ROOM],
    words: [u64; ROOM],
    /// The entries that have not been taken.
    left: Range<usize>,
}

impl Batch {
    pub fn new() -> Box<Batch> {
        Box::new(Batch { cells: [0; BATCH], positions: [0; ROOM], words: [0; ROOM], left: 0..0 })
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    /// Offers the positions and words to `take`, which says how many it took.
    #[inline(always)]
    pub fn offer(&mut self, take: impl FnOnce(&[u64], &[u64]) -> usize) {
        self.left.start += take(&self.positions[self.left.clone()], &self.words[self.left.clone()]);
    }

    /// Replaces the batch with the writes from `first` on, and says how many of them it read.
    #[inline(always)]
    pub fn read(
        &mut self,
        (writes, first): (&Writes, usize),
        tiling: &Tiling,
        observer: Option<&mut Observer>,
    ) -> Result<usize, BadInput> {
        let (layout, components) = (tiling.layout(), tiling.layout().components() as usize);
        // A power of two leaves the vector loops no remainders.
        let count = (BATCH >> components.ilog2()).max(1).min(layout.count(writes.cells) - first);
        let (cells, words) = (&mut self.cells[..count], &mut self.words[..count * components]);
        layout.number(writes.cells, writes.first_index, first, cells)?;
        let first = first * components;
        match writes.values {
            Values::F32(all) => convert(all, first, words, Element::to_word),
            Values::F64(all) => convert(all, first, words, Element::to_word),
            Values::I32(all) => convert(all, first, words, Element::to_word),
            Values::I64(all) => convert(all, first, words, Element::to_word),
            Values::U32(all) => convert(all, first, words, Element::to_word),
            Values::U64(all) => convert(all, first, words, Element::to_word),
        }
        if let Some(Observer { sampler, exponents }) = observer {
            if let Some(sampler) = sampler {
                sampler.add_all(cells);
            }
            if let Some(exponents) = exponents {
                exponents.add_all(words);
            }
        }
        self.left = 0..words.len();
        tiling.locate(cells, &mut self.positions[self.left.clone()]);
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
        let kept = match simd {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `with_simd` names this set only where the processor has it.
            Simd::Avx512 => unsafe { compact_with_avx512(positions, words, self.left.len(), window) },
            _ => compact(positions, words, self.left.len(), window),
        };
        self.left.end = self.left.start + kept;
    }
}

/// Moves those of the first `count` entries that lie in `window` to the front. Which do is a coin toss, so there is no branch.
#[inline(always)]
fn compact(positions: &mut [u64], words: &mut [u64], count: usize, window: &Range<u64>) -> usize {
    let (positions, words, mut kept) = (&mut positions[..count], &mut words[..count], 0);
    for at in 0..count {
        let position = positions[at];
        (positions[kept], words[kept]) = (position, words[at]);
        kept += usize::from(position.wrapping_sub(window.start) < window.end - window.start);
    }
    kept
}

/// [`compact`], eight at a time. The slices must have room for a whole vector at the end.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,popcnt")]
fn compact_with_avx512(positions: &mut [u64], words: &mut [u64], count: usize, window: &Range<u64>) -> usize {
    use bytemuck::cast;
    use std::arch::x86_64::{
        __m512i, _mm512_cmplt_epu64_mask, _mm512_maskz_compress_epi64, _mm512_sub_epi64,
    };
    let (start, width, mut kept) = (cast([window.start; 8]), cast([window.end - window.start; 8]), 0);
    for at in (0..count).step_by(8) {
        let load =
            |all: &[u64]| -> __m512i { bytemuck::pod_read_unaligned(bytemuck::cast_slice(&all[at..at + 8])) };
        let (eight, their_words) = (load(positions), load(words));
        let present = (0xffu32 >> (at + 8).saturating_sub(count)) as u8;
        let keep = _mm512_cmplt_epu64_mask(_mm512_sub_epi64(eight, start), width) & present;
        for (all, vector) in [(&mut *positions, eight), (&mut *words, their_words)] {
            all[kept..kept + 8]
                .copy_from_slice(&cast::<_, [u64; 8]>(_mm512_maskz_compress_epi64(keep, vector)));
        }
        kept += keep.count_ones() as usize;
    }
    kept
}

/// Shows `sampler` all the writes, in a pass of its own.
pub(super) fn sample(
    writes: &Writes,
    tiling: &Tiling,
    sampler: Sampler,
) -> Result<Option<Sampler>, BadInput> {
    let (mut batch, mut read) = (Batch::new(), 0);
    let mut observer = Observer { sampler: Some(sampler), exponents: None };
    cpu::at_full_speed(
        #[inline(always)]
        move || {
            while read < tiling.layout().count(writes.cells) {
                read += batch.read((writes, read), tiling, Some(&mut observer))?;
            }
            Ok(observer.sampler)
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
