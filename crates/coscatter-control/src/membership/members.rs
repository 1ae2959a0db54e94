//! Fencing that outlives its witnesses: each rank saves who the next few ranks were in its last epoch.
//!
//! A membership check needs every rank's answer, so one rank that remembers a member is enough to keep an older process out.
//! Ages go on by the machine's uptime, which all processes of one boot share. After a reboot or a move they are only
//! lower bounds. Then the member is asked at its address, and counts only if it answers.

use super::fencing::{Claim, Held};
use crate::history::state::{Alias, Blocks, Epoch, Fence, Memory, Origin, Quorum, Tenure, Timeline};
use coscatter_base::codec::{append, decode, decode_prefix, encode};
use coscatter_base::{CommitState, EpochId, Location, Malformed, Rank, Round, Time, Uptime};
use serde::{Deserialize, Serialize};

/// How many ranks remember each member. A voter writes their claims with each entry of its log.
const WITNESSES: u32 = 3;

/// What follows a rank's memory in its saved state.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedMembers {
    pub at: Uptime,
    pub claims: Vec<Claim>,
    /// Where its writer had the store. Releases before format 5 did not say, so their stores pass for originals.
    pub location: Option<Location>,
    /// What its writer knew of the store.
    pub origin: Origin,
    /// The last yes of a process that has left this epoch for good, in a `close` that was in doubt.
    pub parting_yes: Option<(EpochId, Round)>,
    /// The epochs that it has promised for a handover, and their voters.
    pub successors: Vec<(EpochId, Quorum)>,
    pub tenure: Tenure,
    /// The kept blocks that its last epoch does without.
    pub given_up: BlockRuns,
    pub annexation: Annexation,
    pub alias: Alias,
}

/// A store's part in annexing.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Annexation {
    #[default]
    None,
    /// It was annexed, and has been no rank's own since.
    Vacated,
    /// Its rank has annexed others, which may still have blocks.
    HasOthersToEmpty,
}

/// Blocks as they are saved: by round, and by runs of owners.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BlockRuns(Vec<(Round, u32, u8)>);

impl BlockRuns {
    /// Each takes up to 10 bytes. Forgetting one can only cost a declaration.
    const MOST: usize = 512;

    /// Those of `blocks` that `commit_state` has not let expire.
    pub fn kept(blocks: &Blocks, commit_state: &CommitState) -> BlockRuns {
        let is_kept = |it: &&(Round, Rank)| commit_state.stored_rounds().any(|(id, _)| id.round == it.0);
        let blocks = Vec::from_iter(blocks.iter().filter(is_kept));
        let runs =
            blocks.chunk_by(|a, b| a.0 == b.0 && b.1.0 - a.1.0 == 1).flat_map(|it| it.chunks(u8::MAX.into()));
        BlockRuns(runs.map(|run| (run[0].0, run[0].1.0, run.len() as u8)).take(BlockRuns::MOST).collect())
    }

    pub fn blocks(&self) -> Blocks {
        let mut blocks = Blocks::new();
        // An optimised `flat_map` of ranges tests one that is not there, and valgrind reports that.
        for &(round, first, count) in &self.0 {
            blocks.extend((first..first.saturating_add(count.into())).map(|owner| (round, Rank(owner))));
        }
        blocks
    }
}

impl SavedMembers {
    /// The saved state that has them beside `memory`.
    pub fn encode_with(&self, memory: &Memory) -> Vec<u8> {
        let mut state = encode(memory);
        append(self, &mut state);
        state
    }

    /// The origin of their store, which has `memory`, for a process that has it `here`.
    pub fn origin(&self, memory: &Memory, here: &Location) -> Origin {
        let fence = self.location.map_or(Fence::Holds, |there| Fence::between(here, &there));
        let timeline = Some(self.origin.timeline.unwrap_or_default());
        let moved_in = memory.epoch.as_ref().filter(|_| fence != Fence::Holds).map(|epoch| epoch.id);
        Origin { fence: fence.max(self.origin.fence), timeline, moved_in: moved_in.or(self.origin.moved_in) }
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
    (location, origin): (Option<Location>, Origin),
    parting_yes: Option<(EpochId, Round)>,
) -> Vec<u8> {
    let tenure = Tenure::upgraded(memory);
    SavedMembers { location, origin, parting_yes, tenure, ..SavedMembers::default() }.encode_with(memory)
}

/// Whether this state has nothing but a promise, as a start leaves it that was refused before its first epoch.
pub fn has_only_promised(saved: &[u8]) -> bool {
    decode_state(saved).is_ok_and(|(it, _)| it.epoch.is_none() && it.last_known_commit().is_none())
}

/// Where the process that saved this state had the store.
pub fn last_location(saved: &[u8]) -> Option<Location> {
    decode_state(saved).ok()?.1.location
}

/// The name under which the store with this `id` and this state votes.
pub fn voter_name(id: u64, saved: &[u8]) -> u64 {
    decode_state(saved).map_or(id, |(_, members)| members.alias.name(id))
}

/// The timeline that the store with this state is held to.
pub fn timeline_of(saved: &[u8]) -> Option<Timeline> {
    let (memory, members) = decode_state(saved).ok()?;
    memory.epoch.map(|_| members.origin.timeline.unwrap_or_default())
}

/// Whether a job may count on the `store` that has this state, if only as a voter's. So many of its stores are `here`.
///
/// A new job's first promise is of epoch 1. A store with a later one, and no epoch yet, is being added to a job.
pub fn may_be_needed(saved: &[u8], store: u64, here: usize) -> bool {
    decode_state(saved).is_ok_and(|(it, members)| {
        let votes_for_others =
            |it: &Epoch| it.size as usize > here && it.quorum().stores.contains(&members.alias.name(store));
        it.has_any_commit() || it.epoch.as_ref().map_or(it.promised > 1, votes_for_others)
    })
}

/// A saved state, or a block's label, which has no members.
pub(crate) fn decode_state(bytes: &[u8]) -> Result<(Memory, SavedMembers), Malformed> {
    let (memory, rest) = decode_prefix(bytes)?;
    Ok((memory, if rest.is_empty() { SavedMembers::default() } else { decode(rest)? }))
}

/// The ranks whose members `rank` saves.
pub(crate) fn remembered_by(rank: Rank, size: u32) -> impl Iterator<Item = Rank> {
    (1..size.min(WITNESSES + 1)).map(move |ahead| Rank((rank.0 + ahead) % size))
}
