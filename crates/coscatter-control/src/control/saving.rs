//! What a rank writes when it saves its state.

use super::Control;
use super::vacated::Emptying;
use crate::membership::members::{Annexation, BlockRuns, SavedMembers};
use bytes::Bytes;
use coscatter_base::Time;

impl Control {
    pub(super) fn state(&self, now: Time) -> Bytes {
        let members = SavedMembers {
            at: self.started.after(now),
            claims: self.directory.members(now),
            location: Some(self.location),
            origin: self.origin,
            alias: self.alias,
            parting_yes: self.parting_yes,
            successors: self.successors.clone(),
            tenure: self.tenure.clone(),
            given_up: BlockRuns::kept(&self.custody.given_up, &self.memory.heard),
            annexation: if self.emptying == Emptying::Done {
                Annexation::None
            } else {
                Annexation::HasOthersToEmpty
            },
        };
        members.encode_with(&self.memory).into()
    }
}
