//! A bucket sort of writes whose places have 64 bits. It takes linear time if they are spread evenly, as hashed keys are.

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
        let (BucketSort { sorted, ends }, key) = (self, move |write: &Write| write.0 >> shift);
        let (least, most) =
            writes.iter().map(key).fold((u64::MAX, 0), |ends, it| (ends.0.min(it), ends.1.max(it)));
        let last = most.saturating_sub(least);
        let coarseness = (last / (4 * writes.len() as u64 + 2) + 1).next_power_of_two().ilog2();
        let bin = move |write: &Write| ((key(write) - least) >> coarseness) as usize;
        ends.clear();
        ends.resize((last >> coarseness) as usize + 1, 0);
        writes.iter().for_each(|write| ends[bin(write)] += 1);
        let is_even = ends.iter().fold(0, |most, &count| count.max(most)) <= MOST_INSERTED;
        ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
        sorted.resize(writes.len(), (0, 0));
        for write in writes {
            let end = &mut ends[bin(write)];
            (sorted[*end as usize], *end) = (*write, *end + 1);
        }
        if coarseness > 0 && !is_even {
            sorted.chunk_by_mut(|a, b| bin(a) == bin(b)).for_each(|bin| bin.sort_by_key(key));
        } else if coarseness > 0 {
            for mut at in 1..sorted.len() {
                while at > 0 && key(&sorted[at - 1]) > key(&sorted[at]) {
                    sorted.swap(at - 1, at);
                    at -= 1;
                }
            }
        }
        sorted
    }
}
