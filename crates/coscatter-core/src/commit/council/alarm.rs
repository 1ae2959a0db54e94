//! News of a death must not wait behind a cut, which a channel takes seconds to go round, and longer under load.
//!
//! So a rank that has word of an absence is *alarmed* for a while, and hedges its channels to all with whom the council
//! speaks meanwhile. That covers the report, the voters' confirmations, the log, any election, and the outcome.
//!
//! Invariant: only a rank that is away, or a failure for it, raises an alarm. A job without faults hedges nothing.

use super::{Council, Message};
use crate::channel::Mail;
use crate::model::{Fault, Ledger, Outcome, Rank, Time};
use std::time::Duration;

/// Outlasts the gaps in which reports and pleas are repeated, so an alarm holds until the round has failed.
const ALARM: Duration = Duration::from_secs(1);

fn is_absence(fault: &Fault) -> bool {
    matches!(fault, Fault::Unreachable { .. } | Fault::Restarted { .. })
}

impl Message {
    pub(super) fn tells_of_absence(&self) -> bool {
        match self {
            Message::Suspect(..) | Message::Inquire(..) | Message::Confirm(..) => true,
            Message::No(_, fault)
            | Message::Plea(_, Some(fault))
            | Message::Propose(_, Outcome::Failed(fault)) => is_absence(fault),
            _ => false,
        }
    }
}

impl Council {
    pub(super) fn raise_alarm(&mut self, now: Time) {
        self.alarmed_until = now + ALARM;
    }

    /// Raises the alarm if the round that was just decided has failed for an absence.
    ///
    /// The voters then also tell the children of the rank that is named: behind a cut, those have not seen it go.
    pub(super) fn note_outcome(&mut self, now: Time, ledger: &Ledger) {
        let Some(Outcome::Failed(fault)) = ledger.outcome(ledger.decided()) else { return };
        if is_absence(&fault) {
            self.raise_alarm(now);
        }
        let topology = self.roster.topology();
        if let Fault::Unreachable { rank } = fault
            && self.keeps_log()
            && rank.index() < topology.size()
        {
            for orphan in topology.children(rank).into_iter().filter(|&it| !self.charter.epoch.has_voter(it))
            {
                self.told.entry(orphan).or_default();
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
