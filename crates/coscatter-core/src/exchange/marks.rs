//! Picks out the writes of a pass. One sifting serves several passes: it leaves each later one a bit for every write.

use super::scan::{self, CHUNK};
use super::schedule::Trouble;
use crate::model::Writes;
use crate::model::cpu::{LATER, at_full_speed, prefetch};
use crate::model::memory::Buffer;
use crate::plan::Sieve;
use std::ops::Range;

/// How many writes are picked from at a time.
pub(super) const SPAN: usize = 8 * CHUNK;
/// A sieve tells so many passes apart, beside the one that sifts.
pub(super) const MOST_PLANES: usize = 7;

/// A bit for each write of a span.
type Bits = [u8; SPAN / 8];

/// For each byte, the positions of its ones.
static ONES: [[u16; 8]; 256] = {
    let (mut table, mut i) = ([[0; 8]; 256], 0);
    while i < 256 * 8 {
        let (byte, bit) = (i / 8, i % 8);
        table[byte][(byte % (1 << bit)).count_ones() as usize] = bit as u16;
        i += 1;
    }
    table
};

/// How a pass knows its writes.
pub(super) enum Picker {
    /// They are in the sieve's first layer. The further layers are for so many planes.
    Sieve(Sieve, usize),
    Plane(usize),
}

/// A *plane* has a bit for each write that may belong to one pass.
#[derive(Default)]
pub(super) struct Marks {
    planes: Buffer<Bits>,
    spans: usize,
}

impl Marks {
    pub fn plane_bytes(writes: usize) -> usize {
        writes.div_ceil(SPAN) * size_of::<Bits>()
    }

    /// Gives up the memory that so many planes for so many writes don't need.
    pub fn trim(&mut self, planes: usize, writes: usize) {
        self.spans = writes.div_ceil(SPAN);
        self.planes.truncate(planes * self.spans);
    }

    /// Makes room for so many planes. If that takes more memory, all marks are lost.
    pub fn extend(&mut self, planes: usize) -> Result<(), Trouble> {
        let len = planes * self.spans;
        if self.planes.len() < len {
            self.planes.renew(len).ok_or(Trouble::NoMemory(len * size_of::<Bits>()))?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.planes[..])
    }

    /// Lists the positions in `span` of the writes that may be the pass's, and gives their number.
    ///
    /// Where there are planes, spans begin at multiples of [`SPAN`]. None if the input has grown beyond them.
    pub fn pick(
        &mut self,
        picker: &Picker,
        writes: &Writes,
        span: Range<usize>,
        positions: &mut [u16; SPAN + 8],
    ) -> Option<usize> {
        let (spans, nth) = (self.spans, span.start / SPAN);
        let place = |plane: usize| (nth < spans).then_some(plane * spans + nth);
        at_full_speed(
            #[inline(always)]
            || {
                let count = match *picker {
                    Picker::Plane(plane) => list(&self.planes[place(plane)?], positions),
                    Picker::Sieve(ref sieve, planes) => {
                        let layers = sift(sieve, writes, span.clone());
                        for plane in 0..planes {
                            self.planes[place(plane)?] = bits_of(&layers, plane + 1);
                        }
                        list(&bits_of(&layers, 0), positions)
                    }
                };
                Some(count)
                    .filter(|&count| positions[..count].last().is_none_or(|&at| usize::from(at) < span.len()))
            },
        )
    }
}

/// The layers that each write of `span` may be in. Meanwhile their values are fetched.
#[inline(always)]
fn sift(sieve: &Sieve, writes: &Writes, span: Range<usize>) -> [u8; SPAN] {
    let (layers_of, mut buffer, mut layers) = (sieve.layers(), [0; CHUNK], [0; SPAN]);
    let (values, stride) = scan::value_bytes(writes);
    for (chunk, layers) in scan::chunks(span, CHUNK).zip(layers.chunks_mut(CHUNK)) {
        let (first, cells) = (chunk.start, scan::cells(writes, chunk, &mut buffer));
        let ((eights, rest), (of_eights, _)) = (cells.as_chunks::<8>(), layers.as_chunks_mut::<8>());
        for ((at, eight), layers) in (first..).step_by(8).zip(eights).zip(of_eights) {
            prefetch::<LATER, _>(values, at * stride);
            (0..8).for_each(|nth| layers[nth] = layers_of(eight[nth]));
        }
        layers[8 * eights.len()..].iter_mut().zip(rest).for_each(|(layer, &cell)| *layer = layers_of(cell));
    }
    layers
}

#[inline(always)]
fn bits_of(layers: &[u8; SPAN], layer: usize) -> Bits {
    let eights = layers.as_chunks::<8>().0;
    // The product gathers the lowest bits of eight bytes in its highest.
    let gather =
        |lowest: u64| ((lowest & 0x0101_0101_0101_0101).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    std::array::from_fn(|at| gather(u64::from_le_bytes(eights[at]) >> layer))
}

/// Writes eight positions for each byte, and lets the next overwrite the surplus. So no branch is a coin toss.
#[inline(always)]
fn list(bits: &Bits, positions: &mut [u16; SPAN + 8]) -> usize {
    let mut count = 0;
    for (first, &byte) in (0u16..).step_by(8).zip(bits) {
        let ones = ONES[usize::from(byte)].map(|at| first + at);
        positions[count % SPAN..][..8].copy_from_slice(&ones);
        count += byte.count_ones() as usize;
    }
    count
}
