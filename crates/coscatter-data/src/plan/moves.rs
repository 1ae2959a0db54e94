//! The plan, as it travels down the tree.

use super::exponents::Exponents;
use super::summary::Summary;
use super::weights::Weights;
use super::{adaptive, dealt};
use coscatter_base::{HotRange, JobConfig, Layout, LinkSpeed, Malformed, Policy, Rank, Topology};
use serde::{Deserialize, Serialize};

/// Which ranges of cells are merged away from their owners, and by whom. By default, none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    form: Form,
    /// Those of all the round's values, which bound the memory of a sum.
    pub exponents: Exponents,
    /// The most that any rank holds in tables of its own writes. That comes out of a merger's room.
    pub own_bytes: u64,
    /// About how many values all ranks write, without those of patterns.
    pub values: u64,
    /// What the sources say to partitioning twice.
    pub bundling: Bundling,
    /// Those by which the merging was shared out.
    pub weights: Weights,
    /// If each rank writes to few hosts and no host is written to by all: the most ranks that write to one.
    pub fan_in: Option<u32>,
    /// The verdict on the links. None if all ranks have set off without a plan.
    pub link: Option<LinkSpeed>,
    /// Some link has carried next to nothing in the last probe.
    pub has_crawling_link: bool,
    /// What patterns may keep from their last round.
    pub reuse: Reuse,
    /// For about how many entries it was made. 0 if nothing was sampled.
    pub entries: u64,
    /// How often a pattern has used it again.
    #[serde(skip)]
    pub uses: u64,
}

/// What a rank's source says to partitioning twice. Of several answers, the greatest counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bundling {
    /// It leaves half of its pool to other stages.
    #[default]
    Allowed,
    /// It waits for the plan before it takes any pages, and would gain.
    Wanted,
    /// It needs its whole pool.
    Refused,
}

/// What the ranks' patterns are to do with a plan, and with all else that they remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reuse {
    /// Nothing: all ranks have set off without a plan, and only rank 0 follows this one.
    #[default]
    Unplanned,
    /// Forget. Some rank has no pattern, or has sent no sample.
    Never,
    /// Forget, and remember this round.
    Later,
    /// The moves and weights are left out, and are those remembered.
    AsBefore {
        /// The dictionaries can be used too.
        is_whole: bool,
        /// The hosts' weights have changed, so that the next round needs a new plan.
        is_last: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Form {
    #[default]
    Direct,
    Listed(Vec<Move>),
    Dealt {
        runs_per_block: u32,
    },
}

/// A moved range. It starts `gap` cells after the one before, so ranges can't overlap. Its merger is `step`
/// ranks after that one's: ranges are dealt in turn, so that mostly takes one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Move {
    gap: u64,
    cells: u64,
    step: i32,
}

impl Plan {
    /// The plan for a round. It gives no rank more than one largest block's worth of others' cells.
    /// A sweep has `sweep_cells` of every block.
    pub fn new(
        job_config: &JobConfig,
        (summary, weights): (&Summary, Weights),
        (layout, sweep_cells): (&Layout, u64),
        topology: &Topology,
    ) -> Plan {
        if layout.ranks() != topology.size() || layout.ranks() < 2 {
            return Plan::default();
        }
        match job_config.policy {
            Policy::Direct => Plan::default(),
            Policy::Dealt => {
                let runs_per_block = dealt::runs_per_block(layout, job_config.budget_bytes);
                Plan { form: Form::Dealt { runs_per_block }, ..Plan::default() }
            }
            Policy::Adaptive => {
                let (moves, weights) = adaptive::moves(
                    (summary, weights),
                    (layout, sweep_cells),
                    topology,
                    job_config.durability,
                );
                Plan { weights, ..Plan::listing(&moves) }
            }
        }
    }

    /// This remembered plan, in the round of a plan that says [`Reuse::AsBefore`].
    pub(crate) fn renewed(&self, now: &Plan) -> Plan {
        Plan {
            exponents: now.exponents,
            own_bytes: now.own_bytes,
            bundling: now.bundling,
            fan_in: now.fan_in,
            link: now.link,
            uses: self.uses + 1,
            ..self.clone()
        }
    }

    /// The memory that its moves take.
    pub(crate) fn bytes(&self) -> usize {
        if let Form::Listed(moves) = &self.form { size_of_val(&moves[..]) } else { 0 }
    }

    /// The plan that moves `ranges`, which are in order and disjoint.
    pub(crate) fn listing(ranges: &[HotRange]) -> Plan {
        let (mut last_end, mut last) = (0, 0);
        let moves = ranges.iter().map(|range| Move {
            gap: range.start - std::mem::replace(&mut last_end, range.end),
            cells: range.end - range.start,
            step: range.merger.0.wrapping_sub(std::mem::replace(&mut last, range.merger.0)) as i32,
        });
        let form = if ranges.is_empty() { Form::Direct } else { Form::Listed(moves.collect()) };
        Plan { form, ..Plan::default() }
    }

    /// The moved ranges in order, each within one block and with a merger that is not its owner.
    pub(super) fn ranges(&self, layout: &Layout) -> Result<Vec<HotRange>, Malformed> {
        match &self.form {
            Form::Direct => Ok(Vec::new()),
            Form::Listed(moves) => checked(moves, layout),
            Form::Dealt { runs_per_block } => dealt::moves(layout, *runs_per_block),
        }
    }
}

fn checked(moves: &[Move], layout: &Layout) -> Result<Vec<HotRange>, Malformed> {
    let mut room = vec![layout.largest_block(); layout.ranks()];
    let (mut ranges, mut end, mut merger) = (Vec::with_capacity(moves.len()), 0u64, Rank(0));
    for &Move { gap, cells, step } in moves {
        merger.0 = merger.0.wrapping_add_signed(step);
        let start = end.saturating_add(gap);
        let owner = layout.owner(start).ok_or(Malformed("a moved range is outside the layout"))?;
        if cells == 0 || cells > layout.block(owner).end - start {
            return Err(Malformed("a moved range is not a part of one block"));
        }
        let room = room.get_mut(merger.index()).filter(|_| merger.index() != owner);
        let room = room.ok_or(Malformed("a range is moved to its owner or to no rank"))?;
        *room = room.checked_sub(cells).ok_or(Malformed("a merger is given more than a block"))?;
        end = start + cells;
        ranges.push(HotRange { start, end, merger });
    }
    Ok(ranges)
}
