//! Writes to one tile: as they come, and sorted and merged.

use bytemuck::{Pod, Zeroable};

/// One write, as it lies in a page and crosses a fast link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Entry {
    /// The value's place in its tile.
    pub slot: u16,
    /// The value, as `Element::to_word` gives it.
    pub word: u64,
}

/// Writes to one tile, sorted by slot and merged.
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
    /// Where finished values lie, if they are too far apart for slots. Those then only count them.
    pub places: Vec<u64>,
}

impl Run {
    /// Empties the run, and keeps its buffers.
    pub fn clear(&mut self) {
        self.slots.clear();
        self.words.clear();
        self.extra_slots.clear();
        self.extra_words.clear();
        self.places.clear();
    }

    /// Where its first value from `place` on lies.
    pub fn next_place(&self, place: u64) -> Option<u64> {
        match &self.places[..] {
            [] => {
                self.slots.get(self.slots.partition_point(|&it| u64::from(it) < place)).map(|&it| it.into())
            }
            places => places.get(places.partition_point(|&it| it < place)).copied(),
        }
    }

    /// The number of entries, extras included.
    pub fn entries(&self) -> usize {
        self.slots.len() + self.extra_slots.len()
    }

    /// Appends the main entries and then the extras. Slots are cut to 16 bits.
    pub fn append_to(&self, entries: &mut Vec<Entry>) {
        let entry = |(&slot, &word): (&u32, &u64)| Entry { slot: slot as u16, word };
        entries.extend(self.slots.iter().zip(&self.words).map(entry));
        entries.extend(self.extra_slots.iter().zip(&self.extra_words).map(entry));
    }
}

#[test]
fn runs_match_the_wires_digest() {
    use coscatter_base::{Type, mix};
    use coscatter_pins::Samples;
    let mut samples = Samples::default();
    let words: [fn(u64) -> u64; 5] =
        [|_| 1, |at| at, mix, |at| (at as f64).to_bits(), |at| (1.0 / (1 + mix(at) % 999) as f64).to_bits()];
    for (count, gap) in [(0, 1), (1, 1), (40, 1), (300, 2), (300, 200)] {
        for (word, ty) in
            words.into_iter().flat_map(|word| [Type::F64, Type::F32, Type::U64].map(|ty| (word, ty)))
        {
            let slots: Vec<u32> = (0..count).map(|at| (at * gap + mix(at) % gap) as u32).collect();
            let extra_slots: Vec<u32> = slots.iter().copied().skip(1).step_by(7).collect();
            let extra_words = extra_slots.iter().map(|&slot| word(slot.into())).collect();
            let run = Run {
                slots,
                words: (0..count).map(word).collect(),
                extra_slots,
                extra_words,
                places: Vec::new(),
            };
            run.encode(ty, &mut samples.bytes);
            run.encode_values(ty, &mut samples.bytes);
        }
    }
    samples.bytes.extend(bytemuck::bytes_of(&Entry { slot: 1, word: 2 }));
    samples.check("runs");
}
