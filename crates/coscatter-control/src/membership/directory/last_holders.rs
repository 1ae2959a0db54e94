//! A process that may have the last copy of a block keeps its seat until all ranks have caught up.
//!
//! A newcomer on another store would oust it, and would then be refused for want of that very store. So it asks that
//! process first, and holds back for as long as it answers that it is needed. Safety does not rest on this.

use super::*;

/// What a rank says of the process that it takes for a newcomer's rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Need {
    None,
    /// It may be the last holder of a block, so it must be asked.
    Possible,
    /// The speaker is that process, and has blocks that others are fetching.
    Certain,
}

impl Directory {
    pub(super) fn need_of(&self, rank: Rank) -> Need {
        match (self.last_holders.contains(&rank), rank == self.member_info().rank) {
            (false, _) => Need::None,
            (true, false) => Need::Possible,
            (true, true) => Need::Certain,
        }
    }

    /// Whether this process must not settle with `rival` yet.
    pub(super) fn spares_holder(&mut self, now: Time, rival: &Claim, need: Need) -> bool {
        let (own, its) = (self.member_info(), &rival.member_info);
        let may_live = own.store != its.store && own.address != its.address;
        if need == Need::None
            || !may_live
            || self.epoch.is_some()
            || self.own.claim(now).has_settled_with(rival)
        {
            return false;
        }
        if need == Need::Certain {
            self.vetting.hear_rival("this rank's older process may have the last copy of a block, so it stays until all ranks have caught up");
        }
        self.awaits_answer(now, rival, crate::membership::fencing::GRACE)
    }
}
