//! Once in each epoch, all ranks learn whether any kept block is on no disk.
//!
//! A damaged file may have been any rank's block, since copies stay where an earlier placement put them. So only the
//! whole job can know that it is not the last. A rank reports up the tree when it and its subtree have caught up.

use super::holders::Holders;
use super::message::{Count, Message};
use coscatter_base::{EpochId, Rank};
use coscatter_channel::{Mail, Topic};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct DurabilityCheck {
    /// Each child's latest. It can come before this rank is in that epoch.
    subtrees: BTreeMap<Rank, Count>,
    reported: Option<EpochId>,
    total: Option<Count>,
}

impl DurabilityCheck {
    /// Whether the job has lost a block, once that is known in this epoch.
    pub fn has_loss(&self, holders: &Holders) -> Option<bool> {
        self.total.filter(|total| total.epoch == holders.epoch).map(|total| total.has_loss)
    }

    pub fn hear_subtree(&mut self, child: Rank, count: Count) {
        self.subtrees.insert(child, count);
    }

    pub fn hear_total(&mut self, mail: &mut Mail, holders: &Holders, total: Count) {
        if total.epoch == holders.epoch && self.has_loss(holders).is_none() {
            self.total = Some(total);
            for child in holders.roster.topology().children(mail.me) {
                mail.send(child, Topic::Results, &Message::AllCaughtUp(total));
            }
        }
    }

    /// This rank has caught up. It reports once, when its children have.
    pub fn report(&mut self, mail: &mut Mail, holders: &Holders, mut has_loss: bool) {
        let (epoch, topology) = (holders.epoch, holders.roster.topology());
        if self.reported == Some(epoch) {
            return;
        }
        for child in topology.children(mail.me) {
            let Some(count) = self.subtrees.get(&child).filter(|count| count.epoch == epoch) else { return };
            has_loss |= count.has_loss;
        }
        self.reported = Some(epoch);
        match topology.parent(mail.me) {
            Some(parent) => {
                _ = mail.send(parent, Topic::Results, &Message::CaughtUp(Count { epoch, has_loss }))
            }
            None => self.hear_total(mail, holders, Count { epoch, has_loss }),
        }
    }
}
