//! Gives up the copies that an earlier placement of the ranks has left behind.
//!
//! Those in annexed stores go as soon as they can. Stray ones on this rank's own disk stay until they expire, unless
//! their room is needed. Invariant: a copy of a kept block goes only after both its proper holders have said, in this epoch
//! and in answer to one question, that they have it sound; or after all ranks have caught up with no block lost.

use super::Results;
use super::loads::{Load, Purpose};
use super::message::Message;
use super::repair::RETRY_GAP;
use coscatter_base::{BlockId, DiskRequest, Durability, EpochId, Rank, Time};
use coscatter_channel::{Mail, Topic};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct ExtraReplicas {
    /// The blocks that annexed stores still have.
    annexed: BTreeSet<BlockId>,
    /// A disk that this rank may share has refused a block in this epoch, or a checkpoint has been called.
    needs_room: bool,
    polls: BTreeMap<BlockId, Poll>,
    /// The holders have been asked since all of them caught up.
    has_asked_all: bool,
    /// When the holders are asked next.
    pub wake_at: Option<Time>,
}

struct Poll {
    unanswered: Vec<Rank>,
    is_held: bool,
}

impl ExtraReplicas {
    /// An epoch begins, for which stores with these blocks were annexed.
    pub fn restart(&mut self, now: Time, mut annexed: BTreeSet<BlockId>) {
        annexed.append(&mut self.annexed);
        *self = ExtraReplicas { wake_at: annexed.first().map(|_| now), annexed, ..ExtraReplicas::default() };
    }
}

impl Results {
    /// This rank's disk, or one that it may share, has refused a block.
    pub(super) fn give_room(&mut self) {
        // Without their room a rank may never catch up, and so nobody may ever hear whether a block is lost.
        self.block_store.release_withheld(self.has_lost_any());
        self.third_copies.give_room();
        self.trim();
        self.shed_strays();
    }

    pub(super) fn trim(&mut self) {
        let is_stored = self.settings.job_config.durability == Durability::Stored;
        self.block_store.disk.extend(is_stored.then_some(DiskRequest::Trim));
    }

    fn shed_strays(&mut self) {
        self.extra_replicas.needs_room = true;
        if self.strays().next().is_some() {
            self.extra_replicas.wake_at.get_or_insert(Time::ZERO);
        }
    }

    /// Users leave room for two copies of the last checkpoint and no more, so strays go before the next begins.
    /// True once all have gone that can.
    pub fn make_room_for_checkpoint(&mut self) -> bool {
        self.shed_strays();
        let (has_strays, have_caught_up) = (self.strays().next().is_some(), self.has_loss().is_some());
        let extra = &mut self.extra_replicas;
        if has_strays && have_caught_up && !extra.has_asked_all {
            extra.wake_at = Some(Time::ZERO);
        }
        !has_strays || (extra.has_asked_all && extra.polls.is_empty())
    }

    /// The copies on this rank's own disk that should go.
    fn strays(&self) -> impl Iterator<Item = BlockId> {
        let holders = self.holders.as_ref().filter(|_| self.extra_replicas.needs_room);
        let is_stray =
            move |id: &BlockId| holders.is_some_and(|it| !it.must_hold(self.settings.rank, id.owner));
        self.block_store
            .stored()
            .filter(is_stray)
            .filter(|&id| self.commit_state.keeps(id) && !self.is_third_copy(id))
    }

    /// The disk has refused a block, and the others of its host may have files on it that can go.
    pub(super) fn ask_for_room(&self, mail: &mut Mail) {
        let Some(holders) = self.holders.as_ref() else { return };
        let (me, topology) = (mail.me, holders.roster.topology());
        for &rank in topology.members(topology.host(me)).iter().filter(|&&rank| rank != me) {
            mail.offer(rank, Topic::Results, &Message::NoRoom);
        }
    }

    /// Asks the proper holders about each copy that should go, if it is time.
    pub(super) fn poll_holders(&mut self, mail: &mut Mail) {
        if self.extra_replicas.wake_at.take_if(|at| *at <= mail.now).is_none() {
            return;
        }
        let commit_state = self.commit_state.clone();
        self.drop_annexed(|id| !commit_state.keeps(id));
        let (mut spare, have_caught_up) = (BTreeSet::from_iter(self.strays()), self.has_loss().is_some());
        let (Some(holders), extra) = (&self.holders, &mut self.extra_replicas) else { return };
        spare.extend(&extra.annexed);
        extra.wake_at = spare.first().map(|_| mail.now + RETRY_GAP);
        if !extra.polls.is_empty() {
            return;
        }
        extra.has_asked_all |= have_caught_up && extra.needs_room;
        for id in spare {
            let unanswered = Vec::from_iter(holders.roster.topology().holders(id.owner));
            for &holder in &unanswered {
                mail.send(holder, Topic::Results, &Message::Check(holders.epoch, id));
            }
            extra.polls.insert(id, Poll { unanswered, is_held: true });
        }
    }

    /// The disk may have failed since the file was last read, so it must first give the file's two ends.
    pub(super) fn answer_check(&mut self, mail: &mut Mail, from: Rank, epoch: EpochId, id: BlockId) {
        if self.holders.as_ref().is_some_and(|it| it.epoch == epoch)
            && !self.is_checking_files()
            && self.block_store.is_sound(id)
        {
            self.load(Load { id, first: u64::MAX, purpose: Purpose::Check(from, epoch) });
        } else {
            mail.send(from, Topic::Results, &Message::Checked(epoch, id, false));
        }
    }

    pub(super) fn hear_check(&mut self, from: Rank, epoch: EpochId, id: BlockId, is_held: bool) {
        let Some(holders) = self.holders.as_ref().filter(|it| it.epoch == epoch) else { return };
        let Entry::Occupied(mut poll) = self.extra_replicas.polls.entry(id) else { return };
        poll.get_mut().unanswered.retain(|&holder| holder != from);
        poll.get_mut().is_held &= is_held;
        if poll.get().unanswered.is_empty() && poll.remove().is_held {
            if self.extra_replicas.needs_room
                && !holders.must_hold(self.settings.rank, id.owner)
                && !self.is_third_copy(id)
            {
                self.block_store.remove_stored(id);
            }
            self.drop_annexed(|it| it == id);
        }
    }

    pub(super) fn drop_annexed(&mut self, is_spare: impl Fn(BlockId) -> bool) {
        let spare = Vec::from_iter(self.extra_replicas.annexed.extract_if(.., |&id| is_spare(id)));
        self.block_store.disk.extend((!spare.is_empty()).then_some(DiskRequest::DropAnnexed(spare)));
    }
}
