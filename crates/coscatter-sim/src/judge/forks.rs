//! "A commit that a caller was given is never dropped in silence." (docs/guarantees.md)
//!
//! This is judged whatever has been lost, also where rival processes leave the judge no one history to hold the rest to.

use super::{Judge, Submission, Witness};
use crate::agenda::Pid;
use anyhow::Result;
use coscatter_base::{CommitState, Outcome, Rank, Round};
use std::fmt;

/// The one error that no loss excuses.
#[derive(Debug)]
pub struct Dropped(Rank, Round);

impl fmt::Display for Dropped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "promise 4: rank {} goes on without the commit of round {}, which it gave its caller",
            self.0, self.1
        )
    }
}

impl std::error::Error for Dropped {}

pub fn last_commit(commit_state: &CommitState) -> Option<(Round, Outcome)> {
    Some((commit_state.last_commit(), commit_state.outcome(commit_state.last_commit())?))
}

/// Checks that `commit_state` has a commit that this rank's process or store has `given`, unless that has expired.
pub fn check_kept(
    rank: Rank,
    given: Option<&(Round, Outcome)>,
    commit_state: &CommitState,
) -> Result<(), Dropped> {
    let is_lacking = |(round, commit): &&(Round, Outcome)| {
        *round > commit_state.last_commit()
            || commit_state.outcome(*round).is_some_and(|outcome| outcome != *commit)
    };
    given.filter(is_lacking).map_or(Ok(()), |(round, _)| Err(Dropped(rank, *round)))
}

impl Judge {
    /// Notes what the disks that have been lost so far allow.
    pub(super) fn note_losses(&mut self, older_ones_run: bool) {
        let may_fork = self.losses.may_forget() || self.losses.may_roll_back();
        self.has_outlived_log |= self.losses.exceed_the_log();
        self.may_have_forked |= may_fork;
        self.is_split |= may_fork && older_ones_run;
    }

    /// Whether a replaced process is late to hear a veto that failing disks acknowledged, and the job never learnt.
    ///
    /// It might as well have heard that before it was paused, and to the survivors it was as good as dead.
    pub(super) fn is_late_veto(
        &self,
        (pid, rank): (Pid, Rank),
        round: Round,
        commit_state: &CommitState,
    ) -> bool {
        let Witness { pid: newest, .. } = self.witnesses[rank.index()];
        let is_unsaved =
            round == commit_state.decided() && round > commit_state.saved() && commit_state.is_vetoed(round);
        let is_restart =
            matches!(self.outcomes.get(&round), Some(Outcome::Failed(fault)) if fault.is_restart());
        newest != pid && is_unsaved && is_restart && self.restarts_without_disks.contains(&round)
    }

    pub fn has_closed_in(&self, round: Round) -> bool {
        self.outcomes.get(&round) == Some(&Outcome::Closed)
    }

    pub(super) fn closers_of(&self, round: Round) -> Vec<Rank> {
        let calls = self.calls.get(&round).into_iter().flatten();
        let open = calls.filter(|(_, (_, call))| matches!(call, Submission::Close)).map(|(rank, _)| *rank);
        let settled = self.closers.get(&round).into_iter().flatten().copied();
        Vec::from_iter(std::collections::BTreeSet::from_iter(open.chain(settled)))
    }

    /// Whether every rank has called `close` in `round`, or `rank` has and the log that could say otherwise is lost.
    pub fn may_have_closed(&self, round: Round, rank: Rank) -> bool {
        let closers = self.closers_of(round);
        closers.len() == self.scenario.size()
            || (closers.contains(&rank) && self.losses.leave_the_log_unfenced())
    }

    /// Whether old disks have brought back a commit whose calls the judge has already settled in another way.
    pub(super) fn is_revived(&self, round: Round, outcome: &Outcome) -> bool {
        let is_called = self.calls.get(&round).is_some_and(|calls| calls.len() == self.scenario.size());
        let is_new = self.outcomes.get(&round).map_or(!is_called, |known| known != outcome && !is_called);
        self.losses.may_roll_back() && !matches!(outcome, Outcome::Failed(_)) && is_new
    }
}
