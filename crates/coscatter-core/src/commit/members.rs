//! Fencing that outlives its witnesses: each rank saves who the next few ranks were in its last epoch.
//!
//! A roll call needs every rank's answer, so one rank that remembers a member is enough to keep an older process out.
//! Ages go on by the machine's uptime, which all processes of one boot share. After a reboot or a move they are only
//! lower bounds. Then the member is asked at its address, and counts only if it answers.

use super::evidence::Memory;
use super::succession::{Claim, Held};
use crate::model::codec::{append, decode, decode_prefix};
use crate::model::{EpochId, LockId, Malformed, Rank, Round, Time, Uptime};
use serde::{Deserialize, Serialize};

/// How many ranks remember each member. A voter writes their claims with each entry of its log.
const WITNESSES: u32 = 3;

/// What follows a rank's memory in its saved state.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedMembers {
    pub at: Uptime,
    pub claims: Vec<Claim>,
    /// The lock that its writer held, and whether the store had been copied since it stored its last epoch.
    pub lock: LockId,
    pub is_copy: bool,
    /// The last yes of a process that has left this epoch for good, in a `close` that was in doubt.
    #[serde(skip)]
    pub parting_yes: Option<(EpochId, Round)>,
}

impl SavedMembers {
    /// Adds them to a saved state. Few states have a parting yes, and the others end before it.
    pub fn append_to(&self, state: &mut Vec<u8>) {
        append(self, state);
        self.parting_yes.iter().for_each(|yes| append(yes, state));
    }

    fn decode(bytes: &[u8]) -> Result<SavedMembers, Malformed> {
        let (members, rest) = decode_prefix(bytes)?;
        Ok(SavedMembers { parting_yes: (!rest.is_empty()).then(|| decode(rest)).transpose()?, ..members })
    }

    /// The claims as they stand for a process that started at `start`.
    pub fn recall(self, start: Uptime) -> Vec<Held> {
        let recall = |claim: &Claim| match start.since(self.at) {
            Some(gap) => claim.aged(gap),
            None => claim.as_hearsay(),
        };
        // A process can be started before its predecessor's last save, and then wait for the store's lock.
        let since = self.at.since(start).unwrap_or(Time::ZERO);
        let claims =
            self.claims.iter().map(|claim| if since.is_zero() { recall(claim) } else { claim.clone() });
        claims.map(|claim| Held::new(since, claim)).collect()
    }
}

/// A saved state, or a block's label, which has no members.
pub(super) fn decode_state(bytes: &[u8]) -> Result<(Memory, Option<SavedMembers>), Malformed> {
    let (memory, rest) = decode_prefix(bytes)?;
    Ok((memory, (!rest.is_empty()).then(|| SavedMembers::decode(rest)).transpose()?))
}

/// The ranks whose members `rank` saves.
pub(super) fn remembered_by(rank: Rank, size: u32) -> impl Iterator<Item = Rank> {
    (1..size.min(WITNESSES + 1)).map(move |ahead| Rank((rank.0 + ahead) % size))
}
