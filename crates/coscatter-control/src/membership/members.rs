//! Fencing that outlives its witnesses: each rank saves who the next few ranks were in its last epoch.
//!
//! A membership check needs every rank's answer, so one rank that remembers a member is enough to keep an older process out.
//! Ages go on by the machine's uptime, which all processes of one boot share. After a reboot or a move they are only
//! lower bounds. Then the member is asked at its address, and counts only if it answers.

use super::fencing::{Claim, Held};
use crate::history::state::{Fence, Memory, Origin};
use bytes::Bytes;
use coscatter_base::codec::{append, decode, decode_prefix, encode};
use coscatter_base::{EpochId, LockId, Malformed, Predecessor, Rank, Round, Time, Uptime};
use serde::{Deserialize, Serialize};

/// How many ranks remember each member. A voter writes their claims with each entry of its log.
const WITNESSES: u32 = 3;

/// What follows a rank's memory in its saved state.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedMembers {
    pub at: Uptime,
    pub claims: Vec<Claim>,
    /// The lock that its writer held, and whether the store had been copied since it stored its last epoch.
    pub lock: LockId,
    pub is_copy: bool,
    /// The last yes of a process that has left this epoch for good, in a `close` that was in doubt.
    #[serde(skip)]
    pub parting_yes: Option<(EpochId, Round)>,
    /// How its writer can be found, and what that knew of its store. The first states of this format have none.
    #[serde(skip)]
    pub writer: Option<(Bytes, Origin)>,
}

/// Stands for no parting yes, so that the writer can follow.
const NO_YES: (EpochId, Round) = (EpochId(0), Round(u64::MAX));

impl SavedMembers {
    /// Adds them to a saved state.
    pub fn append_to(&self, state: &mut Vec<u8>) {
        append(&(self, self.parting_yes.unwrap_or(NO_YES)), state);
        self.writer.iter().for_each(|writer| append(writer, state));
    }

    fn decode(bytes: &[u8]) -> Result<SavedMembers, Malformed> {
        let (members, rest) = decode_prefix(bytes)?;
        let (yes, rest) = if rest.is_empty() { (NO_YES, rest) } else { decode_prefix(rest)? };
        let writer = (!rest.is_empty()).then(|| decode(rest)).transpose()?;
        Ok(SavedMembers { parting_yes: Some(yes).filter(|&yes| yes != NO_YES), writer, ..members })
    }

    /// The origin of a store that had them beside `memory`, for a process that holds `lock` and has found this of their writer.
    /// Its blocks have `labels`.
    pub fn origin(
        &self,
        (memory, labels): (&Memory, &[Memory]),
        lock: LockId,
        (predecessor, is_displaced): (Predecessor, bool),
    ) -> Origin {
        let mut origin = self.writer.as_ref().map(|(_, origin)| origin.clone()).unwrap_or_default();
        origin.fence = self.fence(lock, predecessor);
        if is_displaced || self.lock.differs_from(lock) || predecessor == Predecessor::Alive {
            origin.note_copy(memory, labels);
        }
        origin
    }

    fn fence(&self, lock: LockId, predecessor: Predecessor) -> Fence {
        let own = match predecessor {
            Predecessor::Vouched => return Fence::Holds,
            Predecessor::Gone => Fence::Holds,
            Predecessor::Alive => Fence::Open,
            _ if !self.lock.differs_from(lock) => Fence::Holds,
            Predecessor::Unknown if self.writer.is_some() => Fence::Open,
            Predecessor::Unknown | Predecessor::Elsewhere => Fence::Moved,
        };
        let unrecorded = if self.is_copy { Fence::Moved } else { Fence::Holds };
        own.max(self.writer.as_ref().map_or(unrecorded, |(_, origin)| origin.fence))
    }

    /// The claims as they stand for a process that started at `start`.
    pub fn recall(&self, start: Uptime) -> Vec<Held> {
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

/// The saved state for one of an earlier release. It names no members: their processes speak another version.
pub fn upgraded_state(
    memory: &Memory,
    (lock, is_copy): (LockId, bool),
    parting_yes: Option<(EpochId, Round)>,
    writer: Option<(Bytes, Origin)>,
) -> Vec<u8> {
    let mut state = encode(memory);
    SavedMembers { at: Uptime::default(), claims: Vec::new(), lock, is_copy, parting_yes, writer }
        .append_to(&mut state);
    state
}

/// The `StartupState::writer` of the process that saved this state.
pub fn last_writer(saved: &[u8]) -> Option<Bytes> {
    Some(decode_state(saved).ok()?.1?.writer?.0)
}

/// A saved state, or a block's label, which has no members.
pub(crate) fn decode_state(bytes: &[u8]) -> Result<(Memory, Option<SavedMembers>), Malformed> {
    let (memory, rest) = decode_prefix(bytes)?;
    Ok((memory, (!rest.is_empty()).then(|| SavedMembers::decode(rest)).transpose()?))
}

/// The ranks whose members `rank` saves.
pub(crate) fn remembered_by(rank: Rank, size: u32) -> impl Iterator<Item = Rank> {
    (1..size.min(WITNESSES + 1)).map(move |ahead| Rank((rank.0 + ahead) % size))
}
