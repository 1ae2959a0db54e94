//! Two histories run under one id, since the younger began by a copied permit where it could hear nothing of the older.
//!
//! The older keeps all its seats if all its members still answer a roll call: it is then the job, and the younger has begun
//! from nothing by mistake. Otherwise its processes are left over, and each gives way to the later start of its rank.

use super::*;

/// How long a member gives its job to answer that roll call.
const PATIENCE: Duration = Duration::from_secs(3);
/// Of two starts that are closer than this, each may take itself for the older.
const HEAD_START: Duration = Duration::from_secs(1);

/// A younger history, whose processes take no seat from this one until that time.
#[derive(Clone, Copy)]
pub(super) struct Stranger {
    history: EpochId,
    until: Time,
    /// This process's job has answered a roll call since it met that history.
    has_lost: bool,
}

impl Directory {
    /// The verdict on a `rival` of another history, unless ages are to give it.
    pub(super) fn meet_stranger(&mut self, now: Time, rival: &Claim) -> Option<Verdict> {
        let history =
            rival.history().filter(|&its| self.epoch.as_ref().is_some_and(|it| it.history != its))?;
        if !self.has_results || self.own.is_beaten_by(rival) {
            return None;
        }
        if self.stranger.is_none_or(|it| it.history != history)
            && rival.age().saturating_add(HEAD_START) < now
        {
            self.stranger = Some(Stranger { history, until: now + PATIENCE, has_lost: false });
        }
        let Stranger { until, has_lost, .. } = self.stranger.filter(|it| it.history == history)?;
        let verdict = has_lost.then(|| self.own.beat(rival));
        // A loser is only shown the proof at first. Once it has stopped, no new name may be needed.
        (now < until).then_some(Verdict::Undecided).or(verdict)
    }

    /// The history for which this member's job is to answer a roll call.
    pub fn stranger(&self, now: Time) -> Option<EpochId> {
        self.stranger.filter(|it| !it.has_lost && now < it.until).map(|it| it.history)
    }

    /// All members have answered. Each hears from the seeds who its rival is.
    pub fn outlast(&mut self, now: Time, history: EpochId) {
        self.stranger = Some(Stranger { history, until: now + PATIENCE, has_lost: true });
        self.owe_hello(true);
    }
}
