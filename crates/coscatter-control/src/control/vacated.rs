//! Empties the stores that an earlier process of this rank had annexed, if that died before all ranks had caught up.
//!
//! Invariant: a store loses its blocks only under its lock, only if no rank has saved in it since it was annexed for an
//! ancestor of this epoch, and only once every kept block is with both its holders.

use super::{Control, Output, Saver, decode_state};
use crate::membership::members::Annexation;
use crate::recovery::Attempt;
use coscatter_base::{AnnexedStore, DiskRequest, OtherStore};
use coscatter_channel::Mail;

/// How far this rank is with emptying the stores that it has annexed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Emptying {
    #[default]
    Done,
    /// This process has annexed them, so its repair drops their blocks.
    Own,
    /// An earlier one has.
    Inherited,
    /// The disk is listing the folders, or locking them.
    Finding,
    Locking,
}

impl Control {
    /// A rank that has come back on another store has no record of what it annexed, so it goes by the stores beside it.
    pub(super) fn inherit_vacated(&mut self) {
        let is_replaced =
            |it: &Attempt| it.annexed.is_empty() && it.custody.replaced.contains(&self.settings.rank);
        let was_annexed =
            |saved: &[u8]| decode_state(saved).is_ok_and(|it| it.1.annexation == Annexation::Vacated);
        if self.emptying == Emptying::Done
            && self.attempt.as_ref().is_some_and(is_replaced)
            && self
                .beside
                .iter()
                .any(|it| !it.blocks.is_empty() && it.saved.as_deref().is_some_and(was_annexed))
        {
            self.emptying = Emptying::Inherited;
        }
    }

    /// All ranks have caught up, and no block is lost.
    pub(super) fn empty_vacated(&mut self, mail: &mut Mail) {
        match self.emptying {
            Emptying::Own if self.attempt.is_none() => self.end_emptying(mail),
            Emptying::Inherited if self.attempt.is_none() => {
                self.emptying = Emptying::Finding;
                self.out.push_back(Output::Disk(DiskRequest::FindStores(0, 1)));
            }
            _ => {}
        }
    }

    pub(super) fn lock_vacated(&mut self, stores: &[OtherStore]) {
        let vacated = stores.iter().filter(|it| !it.is_locked && self.is_vacated(it.saved.as_deref()));
        let folders = vacated.map(|it| it.rank).collect();
        self.emptying = Emptying::Locking;
        self.out.push_back(Output::Disk(DiskRequest::Annex(folders)));
    }

    pub(super) fn drop_vacated(&mut self, mail: &mut Mail, stores: &[AnnexedStore]) {
        // A rank has had one of them since they were listed.
        if !stores.iter().all(|it| self.is_vacated(it.saved.as_deref())) {
            self.out.push_back(Output::Disk(DiskRequest::Annex(Vec::new())));
        } else {
            let blocks = stores.iter().flat_map(|it| &it.blocks).map(|(id, _)| *id).collect();
            self.out
                .extend([DiskRequest::ReleaseAnnexed, DiskRequest::DropAnnexed(blocks)].map(Output::Disk));
        }
        self.end_emptying(mail);
    }

    fn end_emptying(&mut self, mail: &mut Mail) {
        self.emptying = Emptying::Done;
        self.save(mail, Saver::Custody);
    }

    fn is_vacated(&self, saved: Option<&[u8]>) -> bool {
        let Some(Ok((memory, members))) = saved.map(decode_state) else { return false };
        let epochs = self.memory.epoch.as_ref().zip(memory.epoch);
        (members.annexation, members.origin.timeline) == (Annexation::Vacated, self.origin.timeline)
            && epochs.is_some_and(|(own, its)| own.descends_from(its.id))
    }
}
