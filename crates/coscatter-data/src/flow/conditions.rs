//! The state of a rank's link and tree, as a turn of an exchange sees it.

use crate::plan::LinkSpeed;

/// What the rest of the node knows, and an exchange needs.
#[derive(Clone, Copy)]
pub struct Conditions {
    /// What this rank takes its link to be until a plan has come.
    pub link_is_fast: bool,
    /// Whether that has been measured, and is no guess.
    pub is_known_fast: bool,
    /// What this rank may have in flight on its link.
    pub window_bytes: usize,
    /// Whether the parent in the tree is ready to hear of this round.
    pub can_report: bool,
    /// The bulk that this rank still holds for ranks of its host. No window limits that.
    pub near_unacked_bytes: usize,
}

impl Conditions {
    /// The same, with the plan's `verdict` in place of this rank's guess, once there is one.
    pub(crate) fn under(self, verdict: Option<LinkSpeed>) -> Conditions {
        let Some(is_fast) = verdict.map(|it| it == LinkSpeed::Fast) else { return self };
        Conditions { link_is_fast: is_fast, is_known_fast: is_fast, ..self }
    }
}
