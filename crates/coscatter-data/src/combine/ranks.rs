//! A bitmap with a rank directory (Jacobson, 1989): a number's place in its sorted set, without a list of the set.

const WORDS: usize = (1 << u16::BITS) / 64;

/// A set of 16-bit numbers.
#[derive(bytemuck::Zeroable)]
pub(crate) struct Ranks {
    pub bits: [u64; WORDS],
    /// For each word, the ones in the words before it.
    before: [u16; WORDS],
}

impl Ranks {
    /// Says whether the set had it already.
    #[inline(always)]
    pub fn insert(&mut self, number: u16) -> bool {
        let word = &mut self.bits[usize::from(number / 64)];
        let with = *word | 1 << (number % 64);
        std::mem::replace(word, with) == with
    }

    /// Counts the numbers, which are under `end`, so that they have ranks.
    #[inline(always)]
    pub fn count(&mut self, end: usize) -> usize {
        let words = self.bits[..end.div_ceil(64)].iter().zip(&mut self.before);
        words.fold(0, |count, (word, before)| {
            *before = count as u16;
            count + word.count_ones() as usize
        })
    }

    #[inline(always)]
    pub fn rank(&self, number: u16) -> usize {
        let at = usize::from(number / 64);
        usize::from(self.before[at]) + (self.bits[at] & ((1 << (number % 64)) - 1)).count_ones() as usize
    }
}
