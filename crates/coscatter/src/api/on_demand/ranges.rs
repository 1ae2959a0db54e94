//! Cuts the caller's items into ranges, each of which should give about the same number of values.
//!
//! Invariant: the ranges depend only on the writes that earlier ones gave, and on no clock. So every reading and every
//! retry asks for the same ones, and a callback may order a range's writes as it likes.

use std::ops::Range;

/// So many values repay a call into Python or a loop on several threads, and leave a deadline unseen for a millisecond.
const AIMED_VALUES: usize = 256 << 10;
/// Nothing is known of the first items, and each may give thousands of writes.
const FIRST_ITEMS: usize = 256;
const MOST_GROWTH: usize = 8;

pub(super) struct Ranges {
    items: usize,
    /// The latest range, and the values of all before it.
    range: Range<usize>,
    values_before: usize,
}

impl Ranges {
    pub fn new(items: usize) -> Ranges {
        Ranges { items, range: 0..0, values_before: 0 }
    }

    /// The next range, now that all earlier ones have given so many `values`.
    pub fn next(&mut self, values: usize) -> Option<Range<usize>> {
        let (start, last) = (self.range.end, self.range.len());
        let fitting = last * AIMED_VALUES / (values - self.values_before).max(1);
        // Items without writes say nothing of those that follow, so no range has more items than it should have values.
        let length =
            if last == 0 { FIRST_ITEMS } else { fitting.clamp(1, AIMED_VALUES.min(MOST_GROWTH * last)) };
        (self.range, self.values_before) = (start..start + length.min(self.items - start), values);
        Some(self.range.clone()).filter(|range| !range.is_empty())
    }

    /// The values of all items, if those to come are like those that have given so many `values`.
    pub fn expected_values(&self, values: usize) -> usize {
        let scaled = |values: usize, items: usize| {
            (values as u128 * self.items as u128 / items.max(1) as u128).min(isize::MAX as u128 / 16) as usize
        };
        // The latest range is under way, so counting all its items gives too few.
        scaled(self.values_before, self.range.start).max(scaled(values, self.range.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ranges(items: usize, values_of: fn(usize) -> usize) -> Vec<Range<usize>> {
        let (mut ranges, mut all, mut values) = (Ranges::new(items), Vec::new(), 0);
        while let Some(range) = ranges.next(values) {
            values += range.clone().map(values_of).sum::<usize>();
            all.push(range);
        }
        assert!(all.iter().cloned().flatten().eq(0..items));
        all
    }

    #[test]
    fn ranges_cover_the_items_in_order_and_follow_the_writes_that_they_give() {
        assert!(ranges(0, |_| 1).is_empty());
        assert_eq!(ranges(1_000_000, |_| 8)[5].len(), AIMED_VALUES / 8);
        assert_eq!(ranges(1_000_000, |_| 0)[5].len(), AIMED_VALUES);
        assert_eq!(ranges(300, |_| 1 << 20)[5].len(), 1);
    }
}
