//! The messages of `suspicion`: who reports a rank that is away, and how the voters come to fail the round for it.

use super::{Council, Message};
use crate::channel::{Health, Mail};
use crate::commit::suspicion::{Report, Symptom};
use crate::model::{Fault, Outcome, Rank, Round};
use std::time::Duration;

/// How long a retry stays open while a rank is known to be away, so that callers don't spin.
const RETRY_GRACE: Duration = Duration::from_millis(250);

impl Council {
    /// The rank for whose absence the last round failed.
    fn last_named(&self) -> Option<Rank> {
        match self.ledger.outcome(self.ledger.decided()) {
            Some(Outcome::Failed(Fault::Unreachable { rank })) => Some(rank),
            _ => None,
        }
    }

    /// Reports the ranks that are away: at once the first time, since our own caller may be the
    /// last to call; after that only in rounds that it has called, or they would fail without end.
    pub(super) fn suspect(&mut self, mail: &mut Mail, away: &[Rank]) {
        let is_called = self.tally.called_at.is_some_and(|at| mail.now >= at + RETRY_GRACE);
        if away.is_empty() || !(is_called || self.last_named().is_none()) {
            return;
        }
        let Some(&rank) = away.iter().find(|&&rank| !self.is_held_up(mail, rank)) else { return };
        if self.replaced.contains_key(&rank) {
            // This is knowledge, not suspicion. The successor would answer the voters' pings.
            self.vote_no(Fault::Unreachable { rank });
        } else {
            let symptom = match mail.channels.health(mail.now, rank) {
                Health::Gone if mail.channels.is_dead(rank) => Symptom::Dead,
                Health::Gone => Symptom::Gone,
                _ => Symptom::Silent,
            };
            self.report(mail, Report { rank, symptom });
        }
    }

    /// Whether `rank` has restarted, and can't join for lack of another rank, which is then the one to name.
    fn is_held_up(&self, mail: &Mail, rank: Rank) -> bool {
        let is_back =
            |rank: &Rank| self.replaced.contains_key(rank) && !mail.channels.suspects().contains(rank);
        is_back(&rank) && !self.missed(mail).iter().all(is_back)
    }

    /// Sends a report on its way to the voters, be it this rank's own or a child's.
    pub(super) fn report(&mut self, mail: &mut Mail, report: Report) {
        let (round, parent) = (self.round(), self.parent.filter(|_| self.can_report(mail)));
        if !self.tally.reported.admit(mail.now, report, parent.is_none()) {
            return;
        }
        match parent {
            Some(parent) => _ = self.offer(mail, parent, &Message::Suspect(round, report)),
            None => self.tell_voters(mail, &Message::Inquire(round, report)),
        }
    }

    pub(super) fn inquire(&mut self, mail: &mut Mail, round: Round, report: Report) {
        let is_other = report.rank != mail.me && report.rank.index() < self.roster.cards().len();
        if is_other && self.inquiry.report(mail.now, round, report) {
            mail.offer(report.rank, self.topic(), &Message::Ping);
        }
    }

    pub(super) fn confirm(&mut self, mail: &mut Mail) {
        if !self.inquiry.is_open() {
            return;
        }
        let (last_named, away) =
            (self.last_named().filter(|&it| !self.is_held_up(mail, it)), self.away(mail));
        for (round, rank) in self.inquiry.confirm(mail, last_named, |rank| away.contains(&rank)) {
            self.tell_voters(mail, &Message::Confirm(round, rank));
        }
    }

    pub(super) fn count_confirmation(&mut self, round: Round, rank: Rank, voter: Rank) {
        let epoch = &self.charter.epoch;
        let is_valid = epoch.has_voter(voter) && rank.0 < epoch.size;
        if is_valid && self.inquiry.count(round, rank, voter) > epoch.voters.len() / 2 {
            self.log
                .iter_mut()
                .for_each(|log| log.propose(round, Outcome::Failed(Fault::Unreachable { rank })));
        }
    }

    fn tell_voters(&self, mail: &mut Mail, message: &Message) {
        self.charter.epoch.voters.iter().for_each(|&(voter, _)| _ = self.offer(mail, voter, message));
    }
}
