//! Format 4, and the step from it to format 5.
//!
//! Its commit states have only the last close, its epochs no ancestors, and its memories no last commit given. It stored a
//! complex sum like a real one of twice the components.

use super::v5::{self, Epoch, Extras, History};
use coscatter_base::{EpochId, Op, Round, Spec};
use serde::Deserialize;
use std::cmp::Reverse;
use std::collections::BTreeSet;

#[derive(Deserialize)]
pub(super) struct Memory<Unsaved = u64> {
    pub promised: u64,
    pub epoch: Option<Epoch>,
    pub position: (u64, u64),
    pub tail: (CommitState, Unsaved),
    pub heard: (CommitState, Unsaved),
}

#[derive(Deserialize)]
pub(super) struct CommitState {
    pub decided: Round,
    expired: Round,
    /// Or round 0.
    closed: Round,
    pub history: History,
}

pub(super) fn upgrade(Memory { promised, epoch, position, tail, heard }: Memory) -> v5::Memory {
    let epoch = epoch.map(|epoch| {
        let ancestors = ancestors(epoch.id, [&tail.0.history, &heard.0.history]);
        (epoch, ancestors)
    });
    let commit_state = |(CommitState { decided, expired, closed, history }, unsaved)| {
        let closes = Vec::from_iter((closed > expired).then_some(closed));
        v5::CommitState { decided, expired, closes, history, unsaved }
    };
    v5::Memory {
        promised,
        epoch,
        position,
        tail: commit_state(tail),
        heard: commit_state(heard),
        given: None,
    }
}

/// The ancestors that the commit states of `own` prove, the latest first: those whose commits they keep.
///
/// A later epoch is known to have inherited a commit only if it has that one's epoch among its ancestors.
fn ancestors(own: EpochId, commit_states: [&History; 2]) -> Vec<(EpochId, Round)> {
    let mut commits = Vec::new();
    for History { kept, extras, .. } in commit_states {
        commits.extend(kept.iter().map(|&(round, epoch, _)| (epoch, round)));
        if let Extras::Both(_, gathers, _) = extras {
            commits.extend(gathers.iter().map(|&(_, last, epoch)| (epoch, last)));
        }
    }
    commits.sort_by_key(|&(_, round)| Reverse(round));
    let mut seen = BTreeSet::from([own]);
    commits.retain(|&(epoch, _)| seen.insert(epoch));
    commits
}

pub(super) fn mark_if_ambiguous(spec: Spec) -> Spec {
    let may_be_complex = spec.op == Op::Sum && spec.ty.is_float() && spec.components.is_multiple_of(2);
    if may_be_complex { Spec { layout: Spec::unmarked_digest(spec.layout), ..spec } } else { spec }
}
