//! Gives up stray copies when the disk is full.
//!
//! After ranks have moved, a disk holds copies for its old primaries beside those for its new ones. They are kept until
//! they expire, unless they stand in the way of that. Invariant: one goes only after its owner and its owner's
//! partner have both said, in this epoch and since the disk last refused a block, that they have the block on their disks.

use super::Results;
use super::message::{Message, Nonce};
use coscatter_base::{BlockId, Rank};
use coscatter_channel::{Mail, Topic};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct ExtraReplicas {
    asked: BTreeMap<(BlockId, Rank), Nonce>,
    confirmed: BTreeSet<(BlockId, Rank)>,
}

impl Results {
    /// The ranks that must hold a block of which this rank has a stray copy. None for any other block.
    fn proper_holders(&self, me: Rank, id: BlockId) -> Option<[Rank; 2]> {
        let topology = self.holders.as_ref()?.roster.topology();
        let is_known = id.owner.index() < topology.size() && self.commit_state.keeps(id);
        let holders = [id.owner, is_known.then(|| topology.partner(id.owner))??];
        (!holders.contains(&me)).then_some(holders)
    }

    /// The disk has refused a block, and the others of its host may have withheld ones on it.
    pub(super) fn ask_for_room(&self, mail: &mut Mail) {
        let Some(holders) = self.holders.as_ref() else { return };
        let (me, topology) = (mail.me, holders.roster.topology());
        for &rank in topology.members(topology.host(me)).iter().filter(|&&rank| rank != me) {
            mail.offer(rank, Topic::Results, &Message::NoRoom);
        }
    }

    /// The disk has refused a block. A fetch from beyond the end brings no records, and says whether there are any.
    pub(super) fn ask_about_extra_replicas(&mut self, mail: &mut Mail) {
        // A holder may have lost the block since it last answered.
        self.extra_replicas.confirmed.clear();
        for id in Vec::from_iter(self.block_store.stored()) {
            for holder in self.proper_holders(mail.me, id).into_iter().flatten() {
                if let Entry::Vacant(unasked) = self.extra_replicas.asked.entry((id, holder)) {
                    let nonce = *unasked.insert(self.repair.new_nonce());
                    mail.send(holder, Topic::Results, &Message::Fetch(nonce, id, u64::MAX));
                }
            }
        }
    }

    pub(super) fn hear_about_extra_replica(&mut self, me: Rank, from: Rank, nonce: Nonce, total: u64) {
        let mut answered =
            self.extra_replicas.asked.extract_if(.., |(_, of), its| (*of, *its) == (from, nonce));
        let Some(((id, _), _)) = answered.next().filter(|_| total > 0) else { return };
        self.extra_replicas.confirmed.insert((id, from));
        let has_it = |holder: &Rank| self.extra_replicas.confirmed.contains(&(id, *holder));
        if self.proper_holders(me, id).is_some_and(|holders| holders.iter().all(has_it)) {
            self.block_store.remove_stored(id);
        }
    }
}
