//! Pre-aggregation of float sums in a sliding window of cells, for input that is nearly in order, as a mesh's is.
//!
//! A term is split at two fixed binary places (pre-rounding, Demmel and Nguyen 2013). Its parts then add up without rounding, so a
//! write costs one addition of two lanes. A write outside the window, or with digits outside those places, stays in its batch.
//! Sums leave as writes too. So this only shortens a stream of writes, always in the same way, and no later stage knows of it.
//!
//! Invariant: what has been taken sums, cell by cell, to exactly what has been given and what the window holds.

use crate::combine::element::SIGN;
use crate::combine::filter::filter;
use crate::combine::touched::ones;
use crate::combine::writes::slot_mask;
use coscatter_os::Allowance;
use coscatter_os::cpu::Simd;
use std::ops::Range;

#[inline(always)]
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let b_part = sum - a;
    (sum, (a - (sum - b_part)) + (b - b_part))
}

/// The writes that are taken together.
const GROUP: usize = 64;
/// A window closes after `2^HEADROOM` writes, so sums have that many bits to grow. That leaves a term `107 - 2 * HEADROOM` places.
const HEADROOM: i32 = 19;
/// Terms may be so many binades above the greatest of the first batch.
const MARGIN: i32 = 2;
/// The window moves once it misses more than one write in so many.
const WRITES_A_MISS: usize = 8;
/// Looking at so many slots costs as much as passing a write on.
const SLOTS_A_WRITE: usize = 4;
/// A window that has been a loss is followed by so many times its cost without one, which bounds such losses.
const BYPASS_RATIO: usize = 16;
/// Looking for a window sorts a batch. Once in so many writes, that costs nothing that can be measured.
const WRITES_A_LOOK: usize = 32 << 10;
/// Adding it changes nothing, and no sum of parts is -0.
const UNTOUCHED: [f64; 2] = [-0.0; 2];

/// Where terms are split.
#[derive(Clone, Copy, Default)]
struct Places {
    /// A power of two, which terms stay below.
    top: f64,
    /// Adding one of these and taking it away rounds to the last place of the high sums, or of the low ones.
    high_rounder: f64,
    low_rounder: f64,
}

impl Places {
    /// For terms like these. A sum of `2^HEADROOM` high parts, or low ones, has 53 bits.
    fn of(words: &[u64]) -> Places {
        let exponent = words.iter().map(|word| (word << 1 >> 53) as i32 - 1023).fold(i32::MIN, i32::max);
        // Within these bounds no sum overflows, and no place is subnormal.
        let top = f64::from_bits((((exponent + 1 + MARGIN).clamp(-900, 900) + 1023) as u64) << 52);
        let headroom = f64::from(1 << HEADROOM);
        let high_rounder = 0.75 * top * headroom;
        Places { top, high_rounder, low_rounder: high_rounder * headroom * f64::EPSILON / 4.0 }
    }
}

/// Adds up the writes of a stream while they stay close together.
#[derive(Default)]
pub struct Combiner {
    /// The sums of the high and the low parts, by cell modulo its length.
    sums: Vec<[f64; 2]>,
    /// The cells in which a window may open.
    home: Range<u64>,
    /// The window, which is empty while it is closed, and the cells that it has left but that still have sums.
    open: Range<u64>,
    leaving: Range<u64>,
    places: Places,
    /// Since the window opened: the writes that it has taken, and what giving its sums has cost, in writes.
    taken: usize,
    cost: usize,
    /// How many more writes pass by before a window may open.
    bypassed: usize,
}

impl Combiner {
    /// Gives it the widest window of up to `most_slots` that fits `room_bytes`. Without room or a `home` it takes nothing.
    ///
    /// Rounds of other layouts may take turns, so one without a home leaves the memory alone if it has room for it.
    pub fn prepare(&mut self, most_slots: usize, room_bytes: usize, home: Range<u64>) {
        let slots = most_slots.min(room_bytes / size_of_val(&UNTOUCHED));
        self.restart();
        let slots = if slots < GROUP { 0 } else { 1 << slots.ilog2() };
        if self.bytes() > room_bytes {
            self.sums = Vec::new();
        }
        if !home.is_empty() && self.sums.len() != slots {
            self.sums = Vec::new();
            if Allowance::take_for(&self.sums, slots).is_some() && self.sums.try_reserve_exact(slots).is_ok()
            {
                self.sums.resize(slots, UNTOUCHED);
            }
        }
        self.home = if self.sums.is_empty() { 0..0 } else { home };
    }

    /// Forgets all writes.
    pub fn restart(&mut self) {
        if !self.open.is_empty() || !self.leaving.is_empty() {
            self.sums.fill(UNTOUCHED);
        }
        (self.open, self.leaving, self.taken, self.cost, self.bypassed) = Default::default();
    }

    /// Takes the writes that it can, moves the others to the front, and says how many those are. It must have nothing to [`give`](Self::give).
    #[inline(always)]
    pub fn take(&mut self, simd: Simd, cells: &mut [u64], words: &mut [u64]) -> usize {
        let count = cells.len();
        debug_assert!(self.leaving.is_empty() && count == words.len() && count <= 2 * GROUP);
        self.bypassed = self.bypassed.saturating_sub(count);
        if self.home.is_empty() || self.bypassed > 0 || count != 2 * GROUP {
            return count;
        }
        if self.open.is_empty() && !self.try_open(cells, words) {
            return count;
        }
        let (mut misses, window) = ([0; 2], (self.open.start, self.places));
        for (nth, (cells, words)) in cells.as_chunks().0.iter().zip(words.as_chunks().0).enumerate() {
            misses[nth] = match simd {
                #[cfg(target_arch = "x86_64")]
                // SAFETY: `with_simd` names a set only where the processor has it, and both include AVX2.
                Simd::Avx2 | Simd::Avx512 => unsafe { add_with_avx2(&mut self.sums, window, cells, words) },
                _ => add(&mut self.sums, window, cells, words),
            };
        }
        let missed = (misses[0].count_ones() + misses[1].count_ones()) as usize;
        self.taken += count - missed;
        if self.taken + count > 1 << HEADROOM {
            self.close();
        } else if WRITES_A_MISS * missed > count {
            self.slide(cells);
        }
        for (to, from) in ones(misses[0]).chain(ones(misses[1]).map(|at| GROUP + at)).enumerate() {
            (cells[to], words[to]) = (cells[from], words[from]);
        }
        missed
    }

    /// The window that has most of these cells in its middle, if they lie so close together, and at home.
    fn around(&self, cells: &[u64]) -> Option<Range<u64>> {
        let (mut sorted, slots, strays) =
            (cells.to_vec(), self.sums.len() as u64, cells.len() / WRITES_A_MISS / 2);
        sorted.sort_unstable();
        let (least, greatest) = (sorted[strays], sorted[cells.len() - 1 - strays]);
        let start = least.midpoint(greatest).saturating_sub(slots / 2);
        (greatest - least < slots && self.home.contains(&least)).then_some(start..start.checked_add(slots)?)
    }

    #[cold]
    fn try_open(&mut self, cells: &[u64], words: &[u64]) -> bool {
        let Some(window) = self.around(cells) else {
            self.bypassed = WRITES_A_LOOK;
            return false;
        };
        (self.open, self.places, self.taken, self.cost) = (window, Places::of(words), 0, 0);
        true
    }

    /// Follows the input. If it has not moved far, it is the values that miss, and only a new window can have other places.
    #[cold]
    fn slide(&mut self, cells: &[u64]) {
        let has_moved =
            |to: &Range<u64>| to.start.abs_diff(self.open.start) > (self.sums.len() / WRITES_A_MISS) as u64;
        let Some(to) = self.around(cells).filter(|to| has_moved(to) && !self.is_loss()) else {
            return self.close();
        };
        let from = std::mem::replace(&mut self.open, to.clone());
        self.leaving = if to.start > from.start {
            from.start..from.end.min(to.start)
        } else {
            from.start.max(to.end)..from.end
        };
    }

    /// Taking a write costs about a third of what passing it on does.
    fn is_loss(&self) -> bool {
        3 * self.cost > 2 * self.taken
    }

    /// Makes all its sums leave.
    pub fn close(&mut self) {
        if self.leaving.is_empty() {
            self.leaving = std::mem::take(&mut self.open);
        }
    }

    /// Writes out some of the sums that must leave, if any must, and says in how many writes. There must be room to [`filter()`] 128.
    #[inline(always)]
    pub fn give(&mut self, simd: Simd, cells: &mut [u64], words: &mut [u64]) -> Option<usize> {
        if self.leaving.is_empty() {
            return None;
        }
        let first = self.leaving.start;
        let slot = first as usize & (self.sums.len() - 1);
        let len = (GROUP - slot % GROUP).min((self.leaving.end - first) as usize);
        let (sums, end) = (&mut self.sums[slot..slot + len], first + len as u64);
        // A cell's two words lie apart, so that an accumulator can add four at a time.
        let ((high_cells, low_cells), (highs, lows)) = (cells.split_at_mut(len), words.split_at_mut(len));
        let (low_cells, lows) = (&mut low_cells[..len], &mut lows[..len]);
        for at in 0..len {
            // So a lone term leaves as it came, and nothing leaves in more words than it came in.
            let ((sum, lost), cell) = (two_sum(sums[at][0], sums[at][1]), first + at as u64);
            (high_cells[at], highs[at]) = (if sum.to_bits() == SIGN { end } else { cell }, sum.to_bits());
            (low_cells[at], lows[at]) = (if lost == 0.0 { end } else { cell }, lost.to_bits());
        }
        sums.fill(UNTOUCHED);
        let count = filter(simd, cells, words, 2 * len, &(first..end));
        self.leaving.start += len as u64;
        self.cost += count + len / SLOTS_A_WRITE;
        if self.leaving.is_empty() && self.open.is_empty() && self.is_loss() {
            self.bypassed = BYPASS_RATIO * self.cost;
        }
        Some(count)
    }

    /// The memory held now.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.sums[..])
    }
}

/// Adds the writes that lie in the window and fit its places, and gives a bit for each other.
fn add(
    sums: &mut [[f64; 2]],
    (start, places): (u64, Places),
    cells: &[u64; GROUP],
    words: &[u64; GROUP],
) -> u64 {
    let (mask, mut misses) = (slot_mask(sums), 0);
    for (at, (&cell, &word)) in cells.iter().zip(words).enumerate() {
        let term = f64::from_bits(word);
        let high = (term + places.high_rounder) - places.high_rounder;
        let low = term - high;
        let fits = term.abs() < places.top && (low + places.low_rounder) - places.low_rounder == low;
        if fits && cell.wrapping_sub(start) <= mask as u64 {
            let sum = &mut sums[cell as usize & mask];
            *sum = [sum[0] + high, sum[1] + low];
        } else {
            misses |= 1 << at;
        }
    }
    misses
}

/// [`add`], which splits four terms at a time. A miss adds [`UNTOUCHED`], so there is no branch.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2")]
fn add_with_avx2(
    sums: &mut [[f64; 2]],
    (start, places): (u64, Places),
    cells: &[u64; GROUP],
    words: &[u64; GROUP],
) -> u64 {
    use _mm256_add_pd as add;
    use _mm256_and_pd as and;
    use _mm256_cmp_pd as compare;
    use _mm256_sub_pd as sub;
    use bytemuck::cast;
    use std::arch::x86_64::*;
    let (mask, mut hits) = (slot_mask(sums), 0);
    let [top, high_rounder, low_rounder, sign] =
        [places.top, places.high_rounder, places.low_rounder, -0.0].map(|it| _mm256_set1_pd(it));
    for (&cells, &words) in cells.as_chunks::<4>().0.iter().zip(words.as_chunks::<4>().0) {
        let high = sub(add(cast(words), high_rounder), high_rounder);
        let low = sub(cast(words), high);
        let fits = and(
            compare::<_CMP_LT_OQ>(_mm256_andnot_pd(sign, cast(words)), top),
            compare::<_CMP_EQ_OQ>(sub(add(low, low_rounder), low_rounder), low),
        );
        let beyond =
            _mm256_andnot_si256(cast([mask as u64; 4]), _mm256_sub_epi64(cast(cells), cast([start; 4])));
        let hit = and(fits, cast(_mm256_cmpeq_epi64(beyond, _mm256_setzero_si256())));
        hits = hits >> 4 | (_mm256_movemask_pd(hit) as u64) << 60;
        let (high, low) = (_mm256_blendv_pd(sign, high, hit), _mm256_blendv_pd(sign, low, hit));
        let [[a, c], [b, d]]: [[__m128d; 2]; 2] =
            [cast(_mm256_unpacklo_pd(high, low)), cast(_mm256_unpackhi_pd(high, low))];
        for (cell, parts) in cells.into_iter().zip([a, b, c, d]) {
            let sum = &mut sums[cell as usize & mask];
            *sum = cast(_mm_add_pd(cast(*sum), parts));
        }
    }
    !hits
}

#[cfg(test)]
mod tests;
