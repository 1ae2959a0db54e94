//! Once in each epoch, all ranks learn which kept blocks are on no disk.
//!
//! A damaged file may have been any rank's block, since copies stay where an earlier placement put them. So only the
//! whole job can know that it is not the last. A rank reports up the tree when it and its subtree have caught up.

use super::holders::Holders;
use super::message::{Count, Message};
use coscatter_base::{BlockId, EpochId, Rank};
use coscatter_channel::{Mail, Topic};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct DurabilityCheck {
    /// Each child's latest. It can come before this rank is in that epoch.
    subtrees: BTreeMap<Rank, Count>,
    reported: Option<EpochId>,
    total: Option<Count>,
}

impl DurabilityCheck {
    /// The blocks that the job has lost, once that is known in this epoch.
    pub fn losses(&self, holders: &Holders) -> Option<&BTreeSet<BlockId>> {
        self.total.as_ref().filter(|total| total.epoch == holders.epoch).map(|total| &total.lost)
    }

    pub fn hear_subtree(&mut self, child: Rank, count: Count) {
        self.subtrees.insert(child, count);
    }

    pub fn hear_total(&mut self, mail: &mut Mail, holders: &Holders, total: Count) {
        if total.epoch == holders.epoch && self.losses(holders).is_none() {
            for child in holders.roster.topology().children(mail.me) {
                mail.send(child, Topic::Results, &Message::AllCaughtUp(total.clone()));
            }
            self.total = Some(total);
        }
    }

    /// This rank has caught up. It reports once, when its children have.
    pub fn report(&mut self, mail: &mut Mail, holders: &Holders, own: impl Iterator<Item = BlockId>) {
        let (epoch, topology) = (holders.epoch, holders.roster.topology());
        if self.reported == Some(epoch) {
            return;
        }
        let count = |child| self.subtrees.get(&child).filter(|count| count.epoch == epoch);
        let Some(counts) = Option::<Vec<_>>::from_iter(topology.children(mail.me).into_iter().map(count))
        else {
            return;
        };
        let lost = counts.into_iter().flat_map(|count| &count.lost).copied().chain(own).collect();
        self.reported = Some(epoch);
        match topology.parent(mail.me) {
            Some(parent) => _ = mail.send(parent, Topic::Results, &Message::CaughtUp(Count { epoch, lost })),
            None => self.hear_total(mail, holders, Count { epoch, lost }),
        }
    }
}
