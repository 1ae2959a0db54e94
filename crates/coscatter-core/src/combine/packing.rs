//! The plain form of entries: in staging, within a host, and on a fast link.

use crate::model::Malformed;
use crate::model::cpu::{LATER, SOON, prefetch};

/// A slot and a word.
pub(super) type Entry = (u32, u64);

/// The bytes of a [`Packing::Narrow`] entry.
pub(crate) const NARROW: usize = 10;
/// The bytes of a [`Packing::Wide`] entry.
pub(crate) const WIDE: usize = 12;

/// How entries are packed: a slot, then a `u64` word, both little-endian and unaligned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packing {
    /// Slots are `u16`. Only very large blocks have lots too wide for that.
    Narrow,
    /// Slots are `u32`.
    Wide,
}

impl Packing {
    /// The shortest packing for lots of up to so many slots.
    pub fn for_lots_of(slots: usize) -> Packing {
        if slots <= 1 << 16 { Packing::Narrow } else { Packing::Wide }
    }

    /// The bytes of an entry.
    pub fn bytes(self) -> usize {
        if self == Packing::Narrow { NARROW } else { WIDE }
    }

    pub(super) fn append(self, slots: &[u32], words: &[u64], out: &mut Vec<u8>) {
        fn fill<const N: usize>(bytes: &mut [u8], slots: &[u32], words: &[u64]) {
            for ((entry, &slot), &word) in bytes.as_chunks_mut::<N>().0.iter_mut().zip(slots).zip(words) {
                pack(entry, slot, word);
            }
        }
        let start = out.len();
        out.resize(start + slots.len() * self.bytes(), 0);
        match self {
            Packing::Narrow => fill::<NARROW>(&mut out[start..], slots, words),
            Packing::Wide => fill::<WIDE>(&mut out[start..], slots, words),
        }
    }

    /// Whether combining the `count` entries of `parts`, for a lot of `slots` slots, would leave under a third
    /// of them. Otherwise it takes longer than moving them does.
    pub fn has_many_repeats<'a>(
        self,
        parts: impl Iterator<Item = &'a [u8]> + Clone,
        count: usize,
        slots: usize,
    ) -> bool {
        match self {
            Packing::Narrow => has_many_repeats(parts.map(|part| part.as_chunks::<NARROW>().0), count, slots),
            Packing::Wide => has_many_repeats(parts.map(|part| part.as_chunks::<WIDE>().0), count, slots),
        }
    }
}

#[inline(always)]
pub(crate) fn pack<const N: usize>(entry: &mut [u8; N], slot: u32, word: u64) {
    entry[..N - 8].copy_from_slice(&slot.to_le_bytes()[..N - 8]);
    entry[N - 8..].copy_from_slice(&word.to_le_bytes());
}

#[inline(always)]
fn slot_of<const N: usize>(entry: &[u8; N]) -> u32 {
    let mut slot = [0; 4];
    slot[..N - 8].copy_from_slice(&entry[..N - 8]);
    u32::from_le_bytes(slot)
}

#[inline(always)]
fn entry_of<const N: usize>(entry: &[u8; N]) -> Entry {
    (slot_of(entry), u64::from_le(bytemuck::pod_read_unaligned(&entry[N - 8..])))
}

/// Packed entries four at a time, and then the rest. They come in no order, so the state of each slot,
/// in the table at `states`, is fetched a little before its turn.
#[inline(always)]
pub(super) fn unpack<const N: usize, State>(
    packed: &[u8],
    states: *const State,
) -> Result<(impl Iterator<Item = [Entry; 4]>, impl Iterator<Item = Entry>), Malformed> {
    const AHEAD: usize = 20;
    let (entries, []) = packed.as_chunks::<N>() else {
        return Err(Malformed("packed entries end in the middle of one"));
    };
    entries.iter().take(4 * AHEAD).for_each(|entry| prefetch::<SOON, _>(states, slot_of(entry) as usize));
    let (fours, rest) = entries.as_chunks::<4>();
    let fours = fours.iter().enumerate().map(
        #[inline(always)]
        move |(at, [a, b, c, d])| {
            prefetch::<LATER, _>(fours.as_ptr(), at + 5 * AHEAD);
            if let Some(coming) = fours.get(at + AHEAD) {
                coming.iter().for_each(|entry| prefetch::<SOON, _>(states, slot_of(entry) as usize));
            }
            [entry_of(a), entry_of(b), entry_of(c), entry_of(d)]
        },
    );
    Ok((fours, rest.iter().map(entry_of)))
}

fn has_many_repeats<'a, const N: usize>(
    parts: impl Iterator<Item = &'a [[u8; N]]> + Clone,
    count: usize,
    slots: usize,
) -> bool {
    const GLANCE: usize = 256;
    if count < 32 {
        return false;
    }
    // Entries on so few slots would collide this often in a glance, at least. Most lots stop here.
    let glance = (3 * count.isqrt()).min(GLANCE);
    let mut recent = [u16::MAX; 4 * GLANCE];
    let collisions = parts.clone().flatten().take(glance).map(slot_of).filter(|&slot| {
        let place = &mut recent[(slot.wrapping_mul(0x9e37_79b1) >> 22) as usize];
        std::mem::replace(place, slot as u16) == slot as u16
    });
    if collisions.count() * count < glance * glance / 2 {
        return false;
    }
    let mut seen = vec![0u64; slots.div_ceil(64).next_power_of_two()];
    let (mask, mut distinct) = (seen.len() - 1, 0);
    parts.flat_map(|part| part.chunks(64)).all(|entries| {
        for slot in entries.iter().map(slot_of) {
            let (word, bit) = (&mut seen[(slot as usize / 64) & mask], 1 << (slot % 64));
            distinct += usize::from(*word & bit == 0);
            *word |= bit;
        }
        3 * distinct < count
    })
}
