//! What a rank writes when it saves its state.

use super::Control;
use crate::history::state::Fence;
use crate::membership::members::SavedMembers;
use bytes::Bytes;
use coscatter_base::Time;
use coscatter_base::codec::encode;

impl Control {
    pub(super) fn state(&self, now: Time) -> Bytes {
        let members = SavedMembers {
            at: self.started.after(now),
            claims: self.directory.members(now),
            lock: self.lock,
            is_copy: self.origin.fence != Fence::Holds,
            parting_yes: self.parting_yes,
            writer: Some((self.writer.clone(), self.origin.clone())),
        };
        let mut state = encode(&self.memory);
        members.append_to(&mut state);
        state.into()
    }
}
