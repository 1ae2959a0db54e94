//! A rank's checkpoints. Each item says which step and rank it is of, so any rank can check any range.

use super::peak::status_bytes;
use super::rank::Got;
use coscatter::{Error, Layout, Round, World};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Saving {
    /// Takes the checkpoint of a step, of about so many items, with these rounds.
    Save(u64, u64, Vec<Round>),
    /// Restores and checks the items of these ranks, and gives the checkpoint's round and tag.
    Restore(Vec<usize>),
    /// Saves so many items, restores those of every rank in turn, and says by how much the memory grew.
    Measure(u64),
}

pub fn items(step: u64, rank: usize, count: u64) -> impl Iterator<Item = [u64; 3]> {
    (0..count).map(move |nth| [step, rank as u64, nth])
}

impl Saving {
    pub fn run(self, world: &World, layout: &Layout) -> Result<Got, Error> {
        let me = world.rank();
        match self {
            Saving::Save(step, count, rounds) => world
                .checkpoint(step, &rounds, &Vec::from_iter(items(step, me, count + me as u64)))
                .map(|_| Got::Done),
            Saving::Restore(ranks) => {
                let Some(saved) = world.last_checkpoint()? else { return Ok(Got::Done) };
                for rank in ranks {
                    let restored = world.restore::<[u64; 3]>(&saved, saved.items_of(rank))?;
                    if !items(saved.tag(), rank, saved.items_of(0).end + rank as u64).eq(restored) {
                        return Ok(Got::Other(format!("wrong items of rank {rank}")));
                    }
                }
                Ok(Got::Commit { round: saved.round(), tag: saved.tag() })
            }
            Saving::Measure(count) => {
                let (mut own, mut sum) = (Vec::from_iter(items(1, me, count)), 0);
                let before = status_bytes("VmRSS");
                world.checkpoint(1, &[], &own)?;
                let saved = world.last_checkpoint()?.unwrap();
                for rank in 0..world.size() {
                    world.restore_into(&saved, saved.items_of(rank), &mut own)?;
                    sum += items(1, rank, count).zip(&own).filter(|(due, got)| due == *got).count() as u64;
                }
                let grown_bytes = status_bytes("VmHWM") - before;
                Ok(Got::Memory { grown_bytes, bound_bytes: world.memory_bound_bytes(layout), sum })
            }
        }
    }
}
