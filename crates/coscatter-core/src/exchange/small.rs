//! A deposit so small that waiting for a plan would cost more than any plan could save.

use super::intake::Deposit;
use super::scan::{self, OverValues};
use crate::combine::{Block, Element};
use crate::model::{Cells, Host, Input, Policy, Rank, Terms, Topology, Writes};

/// The entries that a link of a gigabit takes in about the time of a survey.
const CROWD_ENTRIES: usize = 8 << 10;

impl Deposit {
    /// Whether a rank of `host` may set off before there is a plan. See `node/head_start.rs`.
    ///
    /// No block may be empty: a rank that merges nothing would not learn what the others have called.
    pub fn is_small(&self, terms: &Terms, host: Host, topology: &Topology) -> bool {
        let (layout, values) = (&self.layout, self.input.writes().values.shape().1 as u64);
        terms.policy == Policy::Adaptive
            && values <= terms.small_values() / u64::from(terms.size)
            && layout.largest_block() <= terms.small_values() / u64::from(layout.components())
            && (0..layout.ranks()).all(|rank| !layout.block(rank).is_empty())
            && !self.crowds_a_link(host, topology)
    }

    /// Whether a plan would pay if all ranks wrote as this one does.
    fn crowds_a_link(&self, host: Host, topology: &Topology) -> bool {
        // Few inputs get as far as the copy and the sort.
        self.is_crowd(self.cells(), host, topology) && {
            let mut cells: Vec<u64> = self.cells().collect();
            cells.sort_unstable();
            cells.dedup();
            self.is_crowd(cells.into_iter(), host, topology)
        }
    }

    fn is_crowd(&self, cells: impl ExactSizeIterator<Item = u64>, host: Host, topology: &Topology) -> bool {
        let (hosts, for_each_cell) = (topology.hosts(), topology.size() * self.layout.components() as usize);
        let (mut by_host, count) = (vec![0; hosts], cells.len());
        for owner in cells.filter_map(|cell| self.layout.owner(cell)) {
            by_host[topology.host(Rank(owner as u32)).index()] += 1;
        }
        by_host[host.index()] = 0;
        let most = by_host.into_iter().max().unwrap_or(0);
        most * for_each_cell > CROWD_ENTRIES && most * hosts > 2 * count
    }

    fn cells(&self) -> impl ExactSizeIterator<Item = u64> {
        let writes = self.input.writes();
        let cell = move |at| (writes.cells.index(at) as u64).wrapping_sub(writes.first_index);
        (0..writes.cells.count()).map(cell)
    }

    /// A second deposit of the same checked writes, if there is memory for it.
    pub fn duplicate(&self, block_values: u64) -> Option<Deposit> {
        let input = scan::over_values(self.input.writes().values, WithCells(self.cells().collect()));
        let block = Block::new(self.spec.ty, block_values, self.spec.fill, &Default::default());
        Some(Deposit { spec: self.spec, layout: self.layout.clone(), input, block })
    }
}

struct WithCells(Vec<u64>);

impl OverValues for WithCells {
    type Output = Box<dyn Input>;

    fn run<T: Element>(self, values: &[T]) -> Box<dyn Input> {
        Box::new(Copied(self.0, values.to_vec()))
    }
}

struct Copied<T>(Vec<u64>, Vec<T>);

impl<T: Element> Input for Copied<T> {
    fn writes(&self) -> Writes<'_> {
        Writes { cells: Cells::U64(&self.0), values: T::values(&self.1), first_index: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::{Durability, Layout, Op, Spec, Type, mix};

    #[test]
    fn a_rank_waits_for_a_plan_only_if_many_of_its_few_writes_are_for_distinct_cells_of_one_other_host() {
        let (topology, layout) = (Topology::new((0..16).map(|rank| rank / 2)), Layout::blocks(160_000, 16));
        let (durability, policy) = (Durability::Bare, Policy::Adaptive);
        let terms = Terms { size: 16, budget_bytes: 256 << 20, durability, keep: 2, policy };
        let is_small = |writes: u64, cells: u64, host| {
            let input = Copied((0..writes).map(|n| mix(n) % cells).collect(), vec![1.0; writes as usize]);
            let (spec, layout) = (Spec::new(&layout, Op::Sum, Type::F64, 0, 0), layout.clone());
            let deposit = Deposit { spec, layout, input: Box::new(input), block: Block::default() };
            deposit.is_small(&terms, Host(host), &topology)
        };
        assert!(!is_small(2000, 10_000, 1));
        for (writes, cells, host) in [(2000, 160_000, 1), (2000, 10_000, 0), (2000, 100, 1), (500, 10_000, 1)]
        {
            assert!(is_small(writes, cells, host), "{writes} writes to {cells} cells from host {host}");
        }
    }
}
