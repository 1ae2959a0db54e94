//! Merged writes to one lot.

use super::packing::{Entry, Packing};
use crate::model::Malformed;
use crate::model::cpu::{SOON, prefetch};

/// In fours. A merger's accumulators have often left the cache since the last run.
const AHEAD: usize = 16;

/// Writes to one lot, sorted by slot and merged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Run {
    /// The slots written, strictly increasing.
    pub slots: Vec<u32>,
    /// The main word of each of `slots`.
    pub words: Vec<u64>,
    /// The slots of `extra_words`, never decreasing. Each is also in `slots`.
    pub extra_slots: Vec<u32>,
    /// The remainders of sums that do not fit one word. They are simply more writes.
    pub extra_words: Vec<u64>,
}

impl Run {
    /// Empties the run, and keeps its buffers.
    pub fn clear(&mut self) {
        self.slots.clear();
        self.words.clear();
        self.extra_slots.clear();
        self.extra_words.clear();
    }

    /// The number of entries, extras included.
    pub fn entries(&self) -> usize {
        self.slots.len() + self.extra_slots.len()
    }

    /// Appends all entries to `out`, packed.
    pub fn pack(&self, packing: Packing, out: &mut Vec<u8>) {
        packing.append(&self.slots, &self.words, out);
        packing.append(&self.extra_slots, &self.extra_words, out);
    }

    /// The main entries, and the extras. Each come four at a time, and then the rest.
    ///
    /// Sorted slots still lie too far apart for the processor to foresee, so their `states` are fetched ahead.
    #[inline(always)]
    pub(super) fn parts<State>(
        &self,
        states: *const State,
    ) -> Result<[(impl Iterator<Item = [Entry; 4]>, impl Iterator<Item = Entry>); 2], Malformed> {
        let parts = [(&self.slots, &self.words), (&self.extra_slots, &self.extra_words)];
        if parts.iter().any(|(slots, words)| slots.len() != words.len()) {
            return Err(Malformed("a run has unequal numbers of slots and words"));
        }
        Ok(parts.map(|(slots, words)| {
            let (slots, words) = (slots.as_chunks::<4>(), words.as_chunks::<4>());
            let fours = slots.0.iter().zip(words.0).enumerate().map(
                #[inline(always)]
                move |(at, (four, words))| {
                    for &slot in slots.0.get(at + AHEAD).into_iter().flatten() {
                        prefetch::<SOON, _>(states, slot as usize);
                    }
                    std::array::from_fn(|nth| (four[nth], words[nth]))
                },
            );
            (fours, slots.1.iter().copied().zip(words.1.iter().copied()))
        }))
    }
}
