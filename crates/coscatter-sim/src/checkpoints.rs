//! What callers save in checkpoints. A round's number decides whether it is one, and each call draws its own items.

use crate::agenda::Draw;
use crate::scenario::Scenario;
use coscatter_base::{CommitState, Round, mix};
use coscatter_core::node::{Call, CheckpointCall};
use fastrand::Rng;
use std::sync::Arc;

/// What all ranks' calls of one checkpoint share.
#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    pub tag: u64,
    pub item_bytes: u64,
    pub rounds: Vec<Round>,
}

/// The items, and the receipt that shows whether the node still holds them.
struct Lent(Arc<[u8]>, #[expect(dead_code)] Arc<()>);

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

pub fn is_checkpoint(scenario: &Scenario, round: Round) -> bool {
    mix(mix(!scenario.seed) ^ round.0) % 100 < scenario.checkpoint_percent
}

impl Terms {
    /// The rounds can be read in `commit_state`. Calls that are still open may expire them.
    pub fn draw(rng: &mut Rng, commit_state: &CommitState) -> Terms {
        let mut rounds = Vec::from_iter(commit_state.readable().map(|record| record.round));
        rng.shuffle(&mut rounds);
        rounds.truncate(rng.usize(..4));
        Terms { tag: rng.u64(..), item_bytes: rng.pick(&[1, 3, 32, 1000]), rounds }
    }

    /// Often several windows' worth, but no more than keeps a round within the promised times.
    pub fn draw_items(&self, rng: &mut Rng, scenario: &Scenario) -> Vec<u8> {
        let most_bytes = (scenario.hardware.link_bytes_per_s / 256).min(300_000);
        let items = if rng.one_in(5) { 0 } else { rng.u64(..=most_bytes / self.item_bytes) };
        let mut bytes = vec![0; (items * self.item_bytes) as usize];
        rng.fill(&mut bytes);
        bytes
    }

    /// Makes a mistake. True if it is bad input, and not only unlike the others' calls.
    pub fn blunder(&mut self, rng: &mut Rng, items: &mut Vec<u8>) -> bool {
        let kind = rng.u32(..5);
        match kind {
            0 => self.item_bytes = 0,
            1 => self.rounds.push(Round(u64::MAX)),
            2 => (self.item_bytes, *items) = (7, Vec::new()),
            3 if self.rounds.pop().is_some() => {}
            _ => self.tag = !self.tag,
        }
        kind < 2
    }

    pub fn call(&self, items: Arc<[u8]>, receipt: Arc<()>) -> Call {
        let Terms { tag, item_bytes, rounds } = self.clone();
        Call::Checkpoint(CheckpointCall { tag, rounds, item_bytes, items: Box::new(Lent(items, receipt)) })
    }
}
