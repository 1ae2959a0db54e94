//! News of a death must not wait behind a cut, which a channel takes seconds to go round, and longer under load.
//!
//! So a rank that has word of an absence is *alarmed* for a while, and hedges its channels to all with whom the coordinator
//! speaks meanwhile. That covers the report, the voters' confirmations, the log, any election, and the outcome.
//!
//! Invariant: only a rank that is away, or a failure for it, raises an alarm. A job without faults hedges nothing.

use super::{Coordinator, Message};
use coscatter_base::{CommitState, Fault, Outcome, Rank, Time};
use coscatter_channel::Mail;
use std::time::Duration;

/// Outlasts the gaps in which reports and outcome requests are repeated, so an alarm holds until the round has failed.
const ALARM: Duration = Duration::from_secs(1);

fn is_absence(fault: &Fault) -> bool {
    matches!(fault, Fault::Unreachable { .. } | Fault::Restarted { .. })
}

impl Message {
    pub(super) fn tells_of_absence(&self) -> bool {
        match self {
            Message::Suspect(..) | Message::Inquire(..) | Message::Confirm(..) => true,
            Message::No(_, fault)
            | Message::OutcomeRequest(_, Some(fault))
            | Message::Propose(_, Outcome::Failed(fault)) => is_absence(fault),
            _ => false,
        }
    }
}

impl Coordinator {
    pub(super) fn raise_alarm(&mut self, now: Time) {
        self.alarmed_until = now + ALARM;
    }

    /// Raises the alarm if the round that was just decided has failed for an absence.
    ///
    /// The voters then also tell the children of the rank that is named: behind a cut, those have not seen it go.
    pub(super) fn note_outcome(&mut self, now: Time, commit_state: &CommitState) {
        let Some(Outcome::Failed(fault)) = commit_state.outcome(commit_state.decided()) else { return };
        if is_absence(&fault) {
            self.raise_alarm(now);
        }
        let topology = self.roster.topology();
        if let Fault::Unreachable { rank } = fault
            && self.keeps_log()
            && rank.index() < topology.size()
        {
            for detached_rank in
                topology.children(rank).into_iter().filter(|&it| !self.epoch_config.epoch.has_voter(it))
            {
                self.told.entry(detached_rank).or_default();
            }
        }
    }

    /// Hedges whatever `rank` has yet to acknowledge, if there is an alarm.
    pub(super) fn hedge(&self, mail: &mut Mail, rank: Rank) {
        if mail.now < self.alarmed_until {
            mail.channels.hedge(rank);
        }
    }

    /// As [`Mail::offer`], but hedged in an alarm.
    pub(super) fn offer(&self, mail: &mut Mail, to: Rank, message: &Message) -> bool {
        let is_sent = mail.offer(to, self.topic(), message);
        if is_sent {
            self.hedge(mail, to);
        }
        is_sent
    }
}
