//! A bucket sort of writes whose places have 64 bits. It takes linear time if they are spread evenly, as hashed keys are.

use coscatter_os::cpu::at_full_speed;
use std::hint::select_unpredictable;

/// A place and a word.
pub(crate) type Write = (u64, u64);

/// Larger bins are sorted by merging, and the rest in one pass of insertions.
const MOST_INSERTED: u32 = 16;

#[derive(Default)]
pub(crate) struct BucketSort {
    sorted: Vec<Write>,
    ends: Vec<u32>,
}

impl BucketSort {
    /// Sorts by all but the lowest `shift` bits of the places. It is stable, so a payload stays behind its value.
    pub fn sort(&mut self, writes: &[Write], shift: u32) -> &mut Vec<Write> {
        self.sorted.resize(writes.len(), (0, 0));
        at_full_speed(
            #[inline(always)]
            || sort(writes, move |write| write.0 >> shift, &mut self.ends, &mut self.sorted),
        );
        &mut self.sorted
    }
}

#[inline(always)]
fn sort(writes: &[Write], key: impl Fn(&Write) -> u64 + Copy, ends: &mut Vec<u32>, sorted: &mut [Write]) {
    let (mut least, mut most) = (u64::MAX, 0);
    for write in writes {
        (least, most) = (least.min(key(write)), most.max(key(write)));
    }
    let last = most.saturating_sub(least);
    let coarseness = (last / (3 * writes.len() as u64 + 2) + 1).next_power_of_two().ilog2();
    let bin = move |write: &Write| ((key(write) - least) >> coarseness) as usize;
    ends.clear();
    ends.resize((last >> coarseness) as usize + 1, 0);
    let (ends, mut largest, mut start) = (&mut ends[..], 0, 0);
    for write in writes {
        ends[bin(write)] += 1;
        largest = largest.max(ends[bin(write)]);
    }
    for end in &mut *ends {
        start += std::mem::replace(end, start);
    }
    for write in writes {
        let end = &mut ends[bin(write)];
        (sorted[*end as usize], *end) = (*write, *end + 1);
    }
    if coarseness > 0 && largest > MOST_INSERTED {
        sorted.chunk_by_mut(|a, b| bin(a) == bin(b)).for_each(|bin| bin.sort_by_key(key));
    } else if coarseness > 0 {
        // Most insertions are of one step or none, which no branch predictor can tell apart. A pass of exchanges does those.
        let mut held = sorted[0];
        for at in 1..sorted.len() {
            let (next, is_less) = (sorted[at], key(&sorted[at]) < key(&held));
            let greater = (
                select_unpredictable(is_less, held.0, next.0),
                select_unpredictable(is_less, held.1, next.1),
            );
            (sorted[at - 1], held) = ((held.0 ^ next.0 ^ greater.0, held.1 ^ next.1 ^ greater.1), greater);
        }
        sorted[sorted.len() - 1] = held;
        for mut at in 1..sorted.len() {
            while at > 0 && key(&sorted[at - 1]) > key(&sorted[at]) {
                sorted.swap(at - 1, at);
                at -= 1;
            }
        }
    }
}
