//! Whether strided arrays share memory: a bounded linear Diophantine problem, solved depth first, as in NumPy's `shares_memory`.
//!
//! It is exact, so interleaved arrays pass. Slices of one array take a few steps, since each stride outreaches all smaller ones.

/// The memory of an array with at least one item.
pub(super) struct Footprint {
    /// The lowest address of an item.
    start: i128,
    item_bytes: i128,
    /// Each one's stride, and the least and the greatest factor of that. The longest stride comes first.
    axes: Vec<Term>,
}

type Term = (i128, [i128; 2]);

impl Footprint {
    /// That of the array at `first`, with an extent and a stride for each of the `axes`, unless it is empty.
    pub fn new(first: usize, item_bytes: usize, axes: &[(usize, isize)]) -> Option<Footprint> {
        let (mut start, mut terms) = (first as i128, Vec::new());
        for &(extent, stride) in axes {
            let (last, stride) = (extent.checked_sub(1)? as i128, stride as i128);
            start += last * stride.min(0);
            terms.extend((last > 0).then_some((stride.abs(), [0, last])));
        }
        terms.sort_unstable_by(|a, b| b.cmp(a));
        Some(Footprint { start, item_bytes: item_bytes as i128, axes: terms })
    }

    fn end(&self) -> i128 {
        self.start + reach(&self.axes)[1] + self.item_bytes
    }

    /// Whether two of its own items overlap. Along the first axis on which they differ, one of them comes later.
    pub fn overlaps_itself(&self) -> bool {
        (0..self.axes.len()).any(|first| {
            let mut terms =
                Vec::from_iter(self.axes[first..].iter().map(|&(stride, [_, last])| (stride, [-last, last])));
            terms[0].1[0] = 1;
            can_reach(&terms, [1 - self.item_bytes, self.item_bytes - 1])
        })
    }

    fn overlaps(&self, other: &Footprint) -> bool {
        let mut terms = self.axes.clone();
        for &(stride, [_, last]) in &other.axes {
            match terms.iter_mut().find(|term| term.0 == stride) {
                Some(term) => term.1[0] -= last,
                None => terms.push((stride, [-last, 0])),
            }
        }
        terms.sort_unstable_by(|a, b| b.cmp(a));
        let distance = other.start - self.start;
        can_reach(&terms, [distance + 1 - self.item_bytes, distance + other.item_bytes - 1])
    }
}

/// The numbers of two of these arrays that overlap, if any do.
pub(super) fn overlapping_pair(mut all: Vec<(usize, Footprint)>) -> Option<[usize; 2]> {
    all.sort_unstable_by_key(|(_, array)| array.start);
    all.iter().enumerate().find_map(|(at, (nth, array))| {
        let mut within = all[at + 1..].iter().take_while(|(_, other)| other.start < array.end());
        within.find(|(_, other)| array.overlaps(other)).map(|(other, _)| [*nth.min(other), *nth.max(other)])
    })
}

/// The least and the greatest sum of the `terms`.
fn reach(terms: &[Term]) -> [i128; 2] {
    [0, 1].map(|end| terms.iter().map(|(stride, factors)| stride * factors[end]).sum())
}

/// Whether some sum of the `terms` is at least `low` and at most `high`.
fn can_reach(terms: &[Term], [low, high]: [i128; 2]) -> bool {
    let divisor = terms.iter().fold(0, |divisor, term| gcd(divisor, term.0));
    if divisor == 0 {
        return (low..=high).contains(&0);
    } else if high - high.rem_euclid(divisor) < low {
        return false;
    }
    let ((stride, [least, most]), rest) = (terms[0], &terms[1..]);
    let [below, above] = reach(rest);
    let factors = least.max(-(above - low).div_euclid(stride))..=most.min((high - below).div_euclid(stride));
    factors.into_iter().any(|factor| can_reach(rest, [low, high].map(|end| end - factor * stride)))
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[test]
fn overlaps_are_those_that_a_list_of_all_bytes_shows() {
    use std::collections::BTreeSet;
    let mut seed = 0;
    let mut draw = |below: u64| (seed += 1, (coscatter_base::mix(seed) % below) as usize).1;
    for _ in 0..20_000 {
        let [(a, in_a), (b, in_b)] = [(); 2].map(|()| {
            let (first, item_bytes) = (1000 + draw(60), 1 + draw(4));
            let axes = Vec::from_iter((0..draw(4)).map(|_| (1 + draw(4), draw(61) as isize - 30)));
            let bytes =
                axes.iter().fold(Vec::from_iter(first..first + item_bytes), |bytes, &(extent, stride)| {
                    let along =
                        |at: usize| (0..extent as isize).map(move |nth| at.wrapping_add_signed(nth * stride));
                    bytes.into_iter().flat_map(along).collect()
                });
            let (array, distinct) =
                (Footprint::new(first, item_bytes, &axes).unwrap(), BTreeSet::from_iter(bytes.clone()));
            assert_eq!(array.overlaps_itself(), distinct.len() < bytes.len(), "{item_bytes} {axes:?}");
            (array, distinct)
        });
        assert_eq!(overlapping_pair(vec![(0, a), (1, b)]).is_none(), in_a.is_disjoint(&in_b));
    }
}
