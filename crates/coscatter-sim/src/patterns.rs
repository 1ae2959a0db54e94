//! A caller's patterns. All ranks mostly use the same of two, and now and then one does something else.
//! At the shoreline all keep to one.

use crate::agenda::Draw;
use crate::reference::Batch;
use crate::scenario::{Inputs, Scenario};
use crate::workload::{Loan, Shape};
use coscatter_base::{Host, Input, Rank, Round, mix};
use coscatter_data::Pattern;
use fastrand::Rng;
use std::sync::Arc;

struct Held {
    pattern: Arc<Pattern>,
    cells: Vec<u64>,
}

#[derive(Default)]
pub struct Patterns {
    held: [Option<Held>; 2],
    /// The one for the call that is being made, if it has any.
    chosen: Option<usize>,
}

impl Patterns {
    /// The writes of a call: new values, for the cells of a pattern if that can be used again.
    pub fn draw(
        &mut self,
        scenario: &Scenario,
        (shape, round, rank): (&Shape, Round, Rank),
        rng: &mut Rng,
    ) -> Batch {
        self.chosen = None;
        if !scenario.has_patterns {
            return shape.draw(rank, rng);
        }
        let usual = usize::from(Rng::with_seed(mix(!scenario.seed ^ mix(round.0))).one_in(4));
        let whim = rng.u32(..16 * scenario.size() as u32);
        let (usual, whim) = if scenario.inputs == Inputs::Shoreline { (0, u32::MAX) } else { (usual, whim) };
        self.chosen = (whim != 0).then_some(usual ^ usize::from(matches!(whim, 1 | 2)));
        let held = self.chosen.map(|which| &mut self.held[which]).and_then(|held| {
            held.take_if(|it| whim == 3 || *it.pattern.layout() != shape.layout);
            held.as_ref()
        });
        let own = held.map(|held| held.cells.clone());
        // The second has as many cells in each tile as the first, so that only the answer could show a stale dictionary.
        let first =
            self.held[0].as_ref().filter(|it| self.chosen == Some(1) && *it.pattern.layout() == shape.layout);
        let twin = first.map(|it| it.cells.iter().map(|cell| (cell ^ 1).min(shape.spec.cells - 1)).collect());
        match own.or(twin) {
            Some(cells) => shape.with_values(cells, rng),
            None => shape.draw(rank, rng),
        }
    }

    /// The pattern for those cells, which a blunder may have changed, if the call has one. Gives the writes as the judge should see them.
    pub fn prepare(
        &mut self,
        scenario: &Scenario,
        (shape, rank): (&Shape, Rank),
        (loan, batch): (&Loan, Arc<Batch>),
    ) -> (Option<Arc<Pattern>>, Arc<Batch>) {
        let Some(held) = self.chosen.map(|which| &mut self.held[which]) else { return (None, batch) };
        let (job, writes) =
            ((&scenario.job_config, Host(scenario.places[rank.index()] as u32)), loan.writes());
        let pattern = match held.as_ref().filter(|held| held.cells == batch.cells) {
            Some(held) => held.pattern.clone(),
            None => Arc::new(Pattern::new(job, &shape.layout, writes.cells, writes.first_index)),
        };
        if batch.cells.iter().all(|&cell| cell < shape.spec.cells) {
            *held = Some(Held { pattern: pattern.clone(), cells: batch.cells.clone() });
        }
        let seen = Batch {
            cells: batch.cells.clone(),
            bits: batch.bits.clone(),
            first_index: pattern.first_index(),
        };
        (Some(pattern), Arc::new(seen))
    }
}
