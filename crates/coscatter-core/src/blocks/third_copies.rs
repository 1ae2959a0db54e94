//! The copies that this rank keeps as a deputy, while a drain or a return replaces one of their two holders.
//!
//! Repair gets them like its other copies. But the job can do without them, so they go when the disk needs their room.

use super::Results;
use coscatter_base::{BlockId, Rank, Round};
use coscatter_channel::Mail;

#[derive(Default)]
pub(super) struct ThirdCopies {
    owners: Vec<Rank>,
    /// A disk that this rank may share has refused a block since they were asked for.
    lacks_room: bool,
}

impl ThirdCopies {
    pub fn give_room(&mut self) {
        if !self.owners.is_empty() && !std::mem::replace(&mut self.lacks_room, true) {
            tracing::warn!("a disk has refused a block, so this rank keeps no third copies while ranks move");
        }
    }
}

impl Results {
    /// Keeps third copies of the blocks of just these `owners`. Gives the last commit, unless it is still fetching some.
    pub fn keep_third_copies(&mut self, mail: &mut Mail, mut owners: Vec<Rank>) -> Option<Round> {
        self.third_copies.lacks_room &= !owners.is_empty();
        owners.retain(|_| !self.third_copies.lacks_room);
        if owners != self.third_copies.owners {
            let held =
                [vec![mail.me], self.holders.as_ref()?.roster.topology().primaries(mail.me), owners.clone()];
            let before = self.third_blocks();
            self.third_copies.owners = owners;
            self.repair.set_owners(held.concat());
            self.set_checkpoint_owners(held.concat());
            self.mend(mail);
            for id in Vec::from_iter(before.into_iter().filter(|&id| !self.is_third_copy(id))) {
                self.block_store.discard(id);
                self.shed_strays();
            }
        }
        (self.third_copies_wanted() == 0).then(|| self.commit_state.last_commit())
    }

    /// An epoch has begun, in which they are strays. Each goes once both its holders have it.
    pub(super) fn end_third_copies(&mut self) {
        if !std::mem::take(&mut *self.third_copies).owners.is_empty() {
            self.shed_strays();
        }
    }

    pub(super) fn is_third_copy(&self, id: BlockId) -> bool {
        self.third_copies.owners.contains(&Rank(id.owner.0 % self.settings.job_config.size))
    }

    pub(super) fn third_copies_wanted(&self) -> usize {
        let wants = |&id: &BlockId| self.repair.wants(id) || self.checkpoints.wants(&self.block_store, id);
        self.third_blocks().into_iter().filter(|&id| !self.block_store.is_sound(id)).filter(wants).count()
    }

    fn third_blocks(&self) -> Vec<BlockId> {
        let size = self.settings.job_config.size as usize;
        let blocks_of = |&rank: &Rank| {
            let rounds = self.commit_state.stored_rounds();
            rounds.flat_map(move |(id, ranks)| {
                rank.stands_for(ranks, size).map(move |owner| BlockId { owner, ..id })
            })
        };
        self.third_copies.owners.iter().flat_map(blocks_of).collect()
    }
}
