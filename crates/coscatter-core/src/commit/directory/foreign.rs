//! Processes of another job or another run. They get no seat, since taking one would stop the rank's own process.

use super::*;

impl Directory {
    /// Whether `claim` would replace a member under another job's name. Its process is then told.
    pub(super) fn refuses_name(&mut self, claim: &Claim) -> bool {
        let rank = claim.card.rank;
        let is_foreign = match self.seats.get(&rank) {
            Some(seat) => seat.is_of_another_job(claim),
            None => rank == self.card().rank && self.own.is_of_another_job(claim),
        };
        if is_foreign {
            self.post(&claim.card, &Post::OtherJob(claim.job));
        }
        is_foreign
    }

    /// Whether the process that greets this one has `given` a commit of another history. It is then told.
    ///
    /// A fork of this history is left to the roll call: a rank that lags cannot tell its commits from later ones.
    pub(super) fn refuses_store(&mut self, claim: &Claim, given: Option<CommitId>) -> bool {
        let is_peer = self.has_commit && !self.is_leaving && claim.card.terms == self.card().terms;
        let epoch = self.epoch.as_ref().filter(|_| is_peer);
        let Some(commit) = given.filter(|it| epoch.is_some_and(|epoch| epoch.history != it.history)) else {
            return false;
        };
        if !self.refuses_name(claim) {
            self.post(&claim.card, &Post::OtherRun(commit));
        }
        true
    }
}
