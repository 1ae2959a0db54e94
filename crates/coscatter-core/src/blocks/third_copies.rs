//! The copies that this rank keeps as a deputy, while a drain or a return replaces one of their two holders.
//!
//! Repair gets them like its other copies. Invariant: they take no room from a round. They are fetched once no round can
//! commit in the old epoch, and go when all ranks have caught up in the next, or as soon as a disk refuses a block.

use super::Results;
use coscatter_base::{BlockId, EpochId, Rank};
use coscatter_channel::Mail;
use coscatter_control::Copying;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct ThirdCopies {
    /// Whose blocks are wanted now.
    owners: Vec<Rank>,
    /// Whose have been, and the last epoch in which any were.
    kept: BTreeSet<Rank>,
    wanted_in: Option<EpochId>,
    /// A disk that this rank may share has refused a block since they were asked for.
    lacks_room: bool,
}

impl ThirdCopies {
    /// They count as strays from now on.
    pub fn give_room(&mut self) {
        self.kept.clear();
        if !self.owners.is_empty() && !std::mem::replace(&mut self.lacks_room, true) {
            tracing::warn!(
                "a disk has refused a block, so this rank keeps no third copies, and the move fails"
            );
        }
    }

    pub fn begin_epoch(&mut self) {
        self.owners.clear();
    }
}

impl Results {
    /// Fetches third copies of the blocks of just these `owners`.
    pub fn keep_third_copies(&mut self, mail: &mut Mail, mut owners: Vec<Rank>) -> Copying {
        self.drop_third_copies();
        self.third_copies.lacks_room &= !owners.is_empty();
        owners.retain(|_| !self.third_copies.lacks_room);
        if owners != self.third_copies.owners {
            if !owners.is_empty()
                && self.block_store.written.iter().any(|id| id.round > self.commit_state.decided())
            {
                return Copying::Waiting;
            }
            let Some(holders) = &self.holders else { return Copying::Waiting };
            let primaries = holders.roster.topology().primaries(mail.me);
            let (held, before) = ([&[mail.me], &primaries[..], &owners].concat(), self.third_blocks());
            self.third_copies.kept.extend(&owners);
            (self.third_copies.owners, self.third_copies.wanted_in) = (owners, self.epoch());
            self.repair.set_owners(held.clone());
            self.set_checkpoint_owners(held);
            self.mend(mail);
            (&before - &self.third_blocks()).into_iter().for_each(|id| self.block_store.discard(id));
        }
        if self.third_copies.lacks_room {
            Copying::NoRoom
        } else if self.third_copies_wanted() == 0 {
            Copying::Done(self.commit_state.last_commit())
        } else if self.take_progress() {
            Copying::Advancing
        } else {
            Copying::Waiting
        }
    }

    /// They all go together, since a takeover needs one holder for all of an owner's blocks.
    fn drop_third_copies(&mut self) {
        if self.third_copies.kept.is_empty() || self.third_copies.wanted_in == self.epoch() {
            return;
        }
        let Some((has_loss, holders)) = self.has_loss().zip(self.holders.as_ref()) else { return };
        let is_spare = |&id: &BlockId| {
            !has_loss && self.is_third_copy(id) && !holders.must_hold(self.settings.rank, id.owner)
        };
        for id in Vec::from_iter(self.block_store.stored().filter(is_spare)) {
            self.block_store.remove_stored(id);
        }
        self.third_copies.kept.clear();
        self.trim();
    }

    pub(super) fn is_third_copy(&self, id: BlockId) -> bool {
        self.third_copies.kept.contains(&Rank(id.owner.0 % self.settings.job_config.size))
    }

    pub(super) fn third_copies_wanted(&self) -> usize {
        let wants = |&id: &BlockId| self.repair.wants(id) || self.checkpoints.wants(&self.block_store, id);
        self.third_blocks().into_iter().filter(|&id| !self.block_store.is_sound(id)).filter(wants).count()
    }

    fn third_blocks(&self) -> BTreeSet<BlockId> {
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
