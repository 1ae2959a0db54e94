//! What a pattern remembers of its last committed round, and how the survey decides whether that still holds.
//!
//! A round takes the memory out of its pattern. Only a commit puts it back, under that round's name as its *generation*.
//!
//! Invariant: if all ranks bring the same generation, they bring what that one round left with each. So they have the same plan,
//! and both ends of each link have the same dictionary. Anything else, from a failed round to a restart, empties the cache.

use super::Pattern;
use crate::flow::context::Context;
use crate::flow::dictionary::Dictionary;
use crate::flow::error::ExchangeError;
use crate::flow::pattern_version::PatternVersion;
use crate::plan::{Plan, Reuse};
use crate::source::Order;
use coscatter_base::{Bug, EpochId, Malformed, Round};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError};

/// What dictionaries may take for each of a rank's values, and for each of the largest block's. A balanced plan needs about half.
const DICTIONARY_BYTES_A_VALUE: u64 = 8;
const LEAST_DICTIONARY_BYTES: u64 = 64 << 10;

/// Rounds share a memory if all are gathers or none is, and their tiles are of one size.
pub(super) type Kind = (bool, u32);

pub(super) struct Memory {
    generation: (EpochId, Round),
    plan: Plan,
    dictionary: Dictionary,
}

/// One round's use of a pattern.
pub(crate) struct PatternUse {
    pattern: Arc<Pattern>,
    kind: Kind,
    pub pattern_version: PatternVersion,
    /// The generation and the plan that a commit leaves in the pattern.
    kept: Option<((EpochId, Round), Plan)>,
    name: (EpochId, Round),
}

impl PatternUse {
    pub fn begin(
        context: &Context,
        name: (EpochId, Round),
        pattern: Arc<Pattern>,
    ) -> (PatternUse, Dictionary) {
        let (kind, layout) = ((context.is_gather, context.routes.tiling.shift()), &pattern.layout);
        let (memory, other_bytes) = pattern.remember(|memories| {
            memories.retain(|_, memory| memory.generation.0 == name.0);
            memories.remove(&kind)
        });
        let (kept, mut dictionary) = match memory {
            Some(Memory { generation, plan, dictionary }) => (Some((generation, plan)), dictionary),
            None => Default::default(),
        };
        let values = pattern.order().map_or(0, |order| order.values() as u64);
        let block_values = layout.largest_block().saturating_mul(layout.components().into());
        let unit_bytes = DICTIONARY_BYTES_A_VALUE * context.unit_values as u64;
        let room = values.saturating_add(block_values).saturating_mul(unit_bytes);
        dictionary.begin_round(room.max(LEAST_DICTIONARY_BYTES).saturating_sub(other_bytes as u64));
        let pattern_version =
            kept.as_ref().map_or(PatternVersion::Blank, |&((_, round), _)| PatternVersion::Of {
                round: if context.settings.has(Bug::StalePattern) { Round(0) } else { round },
                is_whole: dictionary.is_whole(),
            });
        (PatternUse { pattern, kind, pattern_version, kept, name }, dictionary)
    }

    /// The order for the round's source, and whether the planner needs its sample.
    pub fn order(&self) -> Result<(Arc<Order>, bool), ExchangeError> {
        Ok((self.pattern.order()?.clone(), self.pattern_version == PatternVersion::Blank))
    }

    pub fn kept_plan(&self) -> Option<&Plan> {
        self.kept.as_ref().map(|(_, plan)| plan)
    }

    /// Does as the plan says with the memory, and gives the plan to follow.
    pub fn follow(&mut self, plan: &Plan, dictionary: &mut Dictionary) -> Result<Plan, Malformed> {
        let (whole, keeps) = match plan.reuse {
            Reuse::Unplanned => return Ok(plan.clone()),
            Reuse::Never | Reuse::Later => {
                dictionary.forget();
                dictionary.is_in_use = plan.reuse == Reuse::Later;
                (plan.clone(), plan.reuse == Reuse::Later)
            }
            Reuse::AsBefore { is_whole, is_last } => {
                let kept = self.kept_plan().ok_or(Malformed("a plan that is not remembered"))?;
                dictionary.is_in_use = is_whole;
                if !is_whole {
                    dictionary.give_up();
                }
                (kept.renewed(plan), !is_last)
            }
        };
        self.kept = keeps.then(|| (self.name, whole.clone()));
        Ok(whole)
    }

    /// The round has committed.
    pub fn commit(self, mut dictionary: Dictionary) {
        if let Some((generation, plan)) = self.kept {
            dictionary.end_round();
            self.pattern.remember(|all| all.insert(self.kind, Memory { generation, plan, dictionary }));
        }
    }
}

impl Pattern {
    /// Changes the memories, and also gives the bytes that they then take.
    fn remember<T>(&self, change: impl FnOnce(&mut BTreeMap<Kind, Memory>) -> T) -> (T, usize) {
        let mut memories = self.memories.lock().unwrap_or_else(PoisonError::into_inner);
        let changed = change(&mut memories);
        let bytes = memories.values().map(|it| it.dictionary.bytes() + it.plan.bytes()).sum();
        self.remembered_bytes.store(bytes, Relaxed);
        (changed, bytes)
    }
}

#[test]
fn the_gathers_of_wide_cells_count_what_the_scatters_remember() {
    use coscatter_base::{Cells, Host, JobConfig, Layout};
    let (durability, policy) = Default::default();
    let job_config = JobConfig { size: 2, budget_bytes: 16 << 20, durability, keep: 2, policy };
    let layout = Layout::blocks(1000, 2).with_components(3);
    let pattern = Arc::new(Pattern::new((&job_config, Host(0)), &layout, Cells::U32(&[1, 700]), 0));
    let (for_gathers, dictionary) = (pattern.for_gathers(), Dictionary::default());
    let memory = Memory { generation: (EpochId(1), Round(1)), plan: Plan::default(), dictionary };
    let (before, (_, bytes)) = (pattern.bytes(), pattern.remember(|all| all.insert((false, 6), memory)));
    assert!(!Arc::ptr_eq(&pattern, &for_gathers) && pattern.bytes() == before + bytes);
    assert_eq!(for_gathers.remember(|all| all.len()), (1, bytes));
}
