//! Format 5, frozen, and the step from it to the types of today.
//!
//! Its labels have no subarray, its records no number of ranks, and its commit states no place for a checkpoint.

use bytes::Bytes;
use coscatter_base::codec::{checksum, decode, decode_prefix};
use coscatter_base::{EpochId, Fault, Location, Malformed, Rank, Record, Round, Spec};
use coscatter_control::history::state;
use coscatter_control::upgraded_state;
use serde::Deserialize;
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Deserialize)]
pub(super) struct Label {
    pub spec: Spec,
    pub values: u64,
    pub memory: Bytes,
}

#[derive(Deserialize)]
pub(super) struct Memory {
    pub promised: u64,
    /// With each ancestor's id and last commit.
    pub epoch: Option<(Epoch, Vec<(EpochId, Round)>)>,
    pub position: (u64, u64),
    pub tail: CommitState,
    pub heard: CommitState,
    /// Round, epoch and history.
    pub given: Option<(Round, EpochId, EpochId)>,
}

#[derive(Deserialize)]
pub(super) struct Epoch {
    history: EpochId,
    number: u64,
    pub id: EpochId,
    #[serde(deserialize_with = "Rank::decode_count")]
    size: u32,
    voters: Vec<(Rank, u64)>,
}

#[derive(Deserialize)]
pub(super) struct CommitState {
    pub decided: Round,
    pub expired: Round,
    pub closes: Vec<Round>,
    pub history: History,
    pub unsaved: u64,
}

/// The part of a commit state that is alike in all earlier formats.
#[derive(Deserialize)]
pub(super) struct History {
    pub kept: Vec<(Round, EpochId, Spec)>,
    pub reasons: Vec<(Round, Round, Fault)>,
    pub extras: Extras,
}

#[derive(Deserialize)]
pub(super) enum Extras {
    Neither,
    Successor(EpochId),
    /// A successor, the runs of gathers, and the last round that is forgotten.
    Both(Option<EpochId>, Vec<(Round, Round, EpochId)>, Round),
}

pub(super) fn upgrade(old: Memory, upgrade_spec: impl Fn(Spec) -> Spec) -> state::Memory {
    // No job of this format has changed its size. Without an epoch there is no record.
    let ranks = old.epoch.as_ref().map_or(0, |(epoch, _)| epoch.size);
    let commit_state =
        |CommitState { decided, expired, closes, history: History { kept, reasons, extras }, unsaved }| {
            let record = |(round, epoch, spec)| Record { round, epoch, spec: upgrade_spec(spec), ranks };
            let (successor, gathers) = match extras {
                Extras::Neither => (None, Default::default()),
                Extras::Successor(epoch) => (Some(epoch), Default::default()),
                Extras::Both(successor, runs, forgotten) => (successor, (runs, forgotten)),
            };
            let kept = kept.into_iter().map(record).collect();
            coscatter_base::CommitState::upgraded(
                (decided, expired, unsaved),
                closes,
                kept,
                reasons,
                successor,
                gathers,
            )
        };
    let epoch = old.epoch.map(|(Epoch { history, number, id, size, voters }, ancestors)| {
        // No term was recorded, so these prove nothing about any commit that they lack.
        let ancestors =
            ancestors.into_iter().map(|(id, last_commit)| state::Ancestor { id, last_commit, term: 0 });
        state::Epoch { history, number, id, size, voters, ancestors: ancestors.collect(), joint: Vec::new() }
    });
    state::Memory {
        promised: old.promised,
        epoch,
        tail: state::Tail { position: old.position, commit_state: commit_state(old.tail) },
        heard: commit_state(old.heard),
        given: old.given.map(|(round, epoch, history)| state::CommitId { round, epoch, history }),
    }
}

/// What follows the memory in a saved state. A parting yes may follow this, and after that a [`Writer`].
#[derive(Deserialize)]
struct Members {
    _uptime: (u64, Duration),
    _claims: Vec<Claim>,
    /// A digest of the machine's name in the upper half, xor the folder's inode. Then the folder's birth.
    lock: (u64, Option<u64>),
    is_copy: bool,
}

/// It is only skipped: no process of that release can talk to this one, so none needs to be kept out.
type Claim = (Card, u128, Duration, Option<(u64, u64, u64)>, bool, u64, Vec<(u64, Ground)>, u32);
type Card = (u32, u64, SocketAddr, (String, u64), u64, (u32, u64, u32, u32, u32));

#[derive(Deserialize)]
pub(super) enum Ground {
    Silence,
    Proof,
    WallClock(#[expect(dead_code)] Duration),
}

#[derive(Deserialize)]
struct Writer {
    process: Bytes,
    fence: Fence,
    _copied: Vec<(EpochId, Round)>,
}

/// The bytes of [`Writer::process`]. They are empty if the writer could not look at its folder.
#[derive(Deserialize)]
struct Process {
    boot: Option<u128>,
    /// Its namespace, its id and its descriptor of the folder.
    _pid: (Option<u64>, u32, i32),
    device: u64,
    inode: u64,
    born: Option<u64>,
    path: Vec<u8>,
}

#[derive(Deserialize)]
enum Fence {
    Holds,
    Moved,
    Open,
}

const NO_YES: (EpochId, Round) = (EpochId(0), Round(u64::MAX));

/// The saved state of today, from an upgraded memory and the bytes that followed it.
pub(super) fn state(memory: &state::Memory, members: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (Members { lock: (place, _), is_copy, .. }, rest) = decode_prefix(members)?;
    let (yes, rest) = if rest.is_empty() { (NO_YES, rest) } else { decode_prefix(rest)? };
    let writer: Option<Writer> = (!rest.is_empty()).then(|| decode(rest)).transpose()?;
    let fence = match &writer {
        Some(Writer { fence: Fence::Open, .. }) => state::Fence::Copied,
        _ if is_copy => state::Fence::Moved,
        _ => state::Fence::Holds,
    };
    let process = writer.and_then(|it| decode(&it.process).ok());
    let location = process.map(|Process { boot, device, inode, born, path, .. }| Location {
        machine: ((place ^ inode) >> 32) as u32,
        boot,
        device,
        inode,
        born,
        path: checksum(&path),
    });
    let origin = state::Origin { fence, ..state::Origin::default() };
    Ok(upgraded_state(memory, (location, origin), (yes != NO_YES).then_some(yes)))
}
