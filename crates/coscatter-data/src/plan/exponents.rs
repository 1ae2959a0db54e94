//! The exponents of some floats. They bound the digits of any sum of them, and so a merger's memory.
//!
//! Beside the range of all there is that of the *usual* ones, which is narrow enough for limbs. The others are *rare*, and are counted.
//! Any such range would be sound. This one ends a little above a few values from all over, and reaches down as far as values do and limbs can.

use crate::combine::{LIMB_BINADES, LIMB_SPARE_BITS};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// The exponent's field of infinities and NaNs, which take no digits.
const SPECIAL: u16 = 0x7ff;
/// How far apart the usual exponents of a job may lie. The rest of a limb's binades are for sums of such values.
const USUAL_OF_JOB: u16 = LIMB_BINADES - 3;
/// Those of one rank leave room for ranks whose greatest values differ a little.
const USUAL_OF_RANK: u16 = USUAL_OF_JOB - 3;
/// The greatest of a few values is seldom the greatest of all.
const ABOVE_A_FEW: u16 = 2;
/// With more rare values than one in so many, planes are cheaper than lists.
const VALUES_A_RARE_ONE: u64 = 32;

/// The least and the greatest field of some exponents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Binades {
    least: u16,
    greatest: u16,
}

impl Default for Binades {
    /// Of no floats.
    fn default() -> Binades {
        Binades { least: SPECIAL, greatest: 0 }
    }
}

/// The field of a word's exponent. A zero has no digits either, and counts as special.
#[inline(always)]
fn field(word: u64) -> u32 {
    if word << 1 == 0 { SPECIAL.into() } else { (word << 1 >> 53) as u32 }
}

impl Binades {
    /// Of some words, without zeros.
    #[inline(always)]
    fn of(words: &[u64]) -> Binades {
        // Less one, a zero's magnitude is the greatest of all. Only its high half is compared, in 32-bit lanes.
        let (mut least, mut greatest) = (u32::MAX, 0);
        for word in words {
            least = least.min(((word << 1).wrapping_sub(1) >> 32) as u32);
            greatest = greatest.max((word << 1 >> 32) as u32);
        }
        Binades { least: (least >> 21) as u16, greatest: (greatest >> 21) as u16 }
    }

    fn is_empty(self) -> bool {
        self.least > self.greatest
    }

    fn width(self) -> u16 {
        self.greatest.saturating_sub(self.least)
    }

    fn with(self, other: Binades) -> Binades {
        Binades { least: self.least.min(other.least), greatest: self.greatest.max(other.greatest) }
    }

    /// Goes down to the least of the words that leave it within `width`.
    #[inline(always)]
    fn reach_down(&mut self, words: &[u64], width: u16) {
        let start = u32::from(self.greatest.saturating_sub(width));
        let fields = words.iter().map(|&word| field(word)).map(|it| if it >= start { it } else { u32::MAX });
        self.least = fields.fold(self.least.into(), u32::min) as u16;
    }

    /// How many of these words have digits that may lie beyond it.
    #[inline(always)]
    fn count_outliers(self, words: &[u64]) -> usize {
        // Most batches have none, which the exponents alone show in a third of the instructions.
        let above =
            |word: &u64| ((word >> 32) as u32 & 0x7ff << 20).wrapping_sub(u32::from(self.least) << 20);
        if words.iter().map(above).fold(0, u32::max) >> 20
            < u32::from((self.greatest + 1).saturating_sub(self.least))
        {
            return 0;
        }
        let [least, end, special] =
            [self.least.into(), i64::from(self.greatest) + 1, 0x7ff].map(|it| it << 52);
        let mut count = 0;
        for word in words {
            let size = (word << 1 >> 1) as i64;
            count += usize::from(((size > 0) & (size < least)) | ((size >= end) & (size < special)));
        }
        count
    }
}

/// What is known of the sizes of some floats. By default, of none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exponents {
    all: Binades,
    usual: Binades,
    /// How many there are, and at most how many of those lie beyond the usual.
    values: u64,
    rare: u64,
    /// What a scan has seen of those. It stays with its rank.
    #[serde(skip)]
    rare_seen: u64,
    /// Whether more values will come, of any size and for any cell, from an input that can be read only once.
    pub is_open: bool,
}

/// The values of a round, if nearly all of them fit limbs of one scale.
pub(crate) struct Usual {
    /// The fields of their exponents.
    pub fields: RangeInclusive<u16>,
    /// The most words that the round's entries can have which such limbs do not take.
    pub listed_words: u64,
}

impl Exponents {
    /// The binary places from the last of the least double to the first of the greatest.
    pub const WIDEST_SPAN: u32 = 2098;
    /// See [`count_outliers`](Self::count_outliers).
    pub const PARTS_AN_OUTLIER: usize = 1024;

    /// Lets a few words from all over an input say what is usual, and not its first. They do not count as taken in.
    pub(crate) fn expect(&mut self, words: &mut [u64]) {
        words.sort_unstable_by_key(|&word| field(word));
        let finite = &words[..words.partition_point(|&word| field(word) < SPECIAL.into())];
        if let Some(median) = finite.get(finite.len() / 2).map(|&word| field(word) as u16) {
            let near =
                finite.iter().map(|&word| field(word) as u16).rfind(|&it| it <= median + USUAL_OF_RANK / 2);
            let greatest = (near.unwrap_or(median) + ABOVE_A_FEW).min(SPECIAL - 1);
            self.usual = Binades { least: median, greatest };
        }
    }

    /// Takes in the words of more floats.
    #[inline(always)]
    pub fn add_all(&mut self, words: &[u64]) {
        let found = Binades::of(words);
        (self.all, self.values) = (self.all.with(found), self.values + words.len() as u64);
        let both = self.usual.with(found);
        if both.greatest == self.usual.greatest && both.width() <= USUAL_OF_RANK {
            self.usual = both;
            return;
        }
        if self.usual.is_empty() {
            self.expect(&mut words.to_vec());
        }
        if self.usual.width() < USUAL_OF_RANK && !self.usual.is_empty() {
            self.usual.reach_down(words, USUAL_OF_RANK);
        }
        self.rare += self.usual.count_outliers(words) as u64;
    }

    /// Each of the floats that it has taken in was drawn from so many.
    ///
    /// Twice the estimate is exceeded only by a few strides, as the range is (`source/scan.rs`).
    pub(crate) fn extrapolate(&mut self, stride: u64) {
        self.rare_seen = self.rare;
        (self.values, self.rare) = (self.values * stride, self.rare * (2 * stride - 1));
    }

    /// Takes in others. If the usual ones of both lie too far apart, the fewer become rare.
    pub fn merge(&mut self, other: Exponents) {
        let usual_values = |it: &Exponents| it.values.saturating_sub(it.rare);
        let [more, fewer] =
            if usual_values(self) < usual_values(&other) { [other, *self] } else { [*self, other] };
        let both = more.usual.with(fewer.usual);
        let (usual, rare) =
            if both.width() <= USUAL_OF_JOB { (both, fewer.rare) } else { (more.usual, fewer.values) };
        *self = Exponents {
            all: more.all.with(fewer.all),
            usual,
            values: more.values.saturating_add(fewer.values),
            rare: more.rare.saturating_add(rare),
            rare_seen: 0,
            is_open: more.is_open | fewer.is_open,
        };
    }

    /// How far these words belie a scan that has found these exponents, in [parts](Self::PARTS_AN_OUTLIER) of an outlier.
    ///
    /// A word beyond the range of all is a whole one. A rare word is the less, the more of those the scan has seen. So all the
    /// rare words of an unchanged input come to about 32 strides of outliers at most.
    #[inline(always)]
    pub fn count_outliers(&self, words: &[u64]) -> usize {
        let Exponents { all, usual, .. } = self;
        let both = Binades { least: all.least.max(usual.least), greatest: all.greatest.min(usual.greatest) };
        if both.count_outliers(words) == 0 {
            return 0;
        }
        let parts = Exponents::PARTS_AN_OUTLIER;
        parts * all.count_outliers(words)
            + parts * 32 / (32 + self.rare_seen as usize) * usual.count_outliers(words)
    }

    /// Whether any is an infinity or a NaN.
    pub fn has_special(&self) -> bool {
        self.all.greatest == SPECIAL
    }

    /// The first place of the [`span`](Self::span), counted from that of the least double.
    pub fn first_place(&self) -> u32 {
        self.all.least.saturating_sub(1).into()
    }

    /// The binary places within which all their digits lie.
    pub fn span(&self) -> u32 {
        (u32::from(self.all.width()) + f64::MANTISSA_DIGITS).min(Exponents::WIDEST_SPAN)
    }

    /// The usual values, unless many are not.
    pub(crate) fn usual(&self) -> Option<Usual> {
        let Exponents { all, values, is_open, .. } = *self;
        let (usual, rare) = if all.width() <= USUAL_OF_JOB && !self.has_special() {
            (all, 0)
        } else {
            (self.usual, self.rare)
        };
        let are_few = !is_open
            && !usual.is_empty()
            && usual.width() <= USUAL_OF_JOB
            && rare <= values / VALUES_A_RARE_ONE;
        // A rare value spoils at most two words of any sum that it is in. So does a sum that is too large for limbs.
        are_few.then(|| {
            let outgrown =
                values >> (LIMB_SPARE_BITS + (LIMB_BINADES - 1 - usual.width()).min(LIMB_SPARE_BITS - 1));
            Usual { fields: usual.least..=usual.greatest, listed_words: 2 * (rare + outgrown) }
        })
    }
}
