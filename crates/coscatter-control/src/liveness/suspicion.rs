//! Failure detection by a quorum, after SWIM's indirect probes (Das, Gupta and Motivala, 2002).
//!
//! A rank whose peer does not answer cannot tell which of the two is cut off. So it only *reports* its suspicion,
//! up the tree to the voters. Each voter pings the suspect, and *confirms* the report to the others if no answer comes.
//! The round fails as unreachable once most voters have.
//!
//! A reporter may have been cut off for most of a silence, so each voter must see a whole timeout of it for itself. To begin in
//! time, voters ping on a *doubt*: word that a rank has been late to answer its neighbour in the tree.
//! If the word is that it is *choked*, they examine whether it carries bulk, and count no other answer.
//!
//! Invariant: any majority includes a voter on the side of a partition that has most voters, and that voter reaches
//! all of its side. So no rank of that side is named, however late the other side's reports and confirmations arrive.

use coscatter_base::{Rank, Round, Time};
use coscatter_channel::{Mail, PING_WAIT};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a suspect has to answer if it has refused a dial for 0.5 s, since a death is promised to be heard within 1 s.
const PING_WAIT_IF_GONE: Duration = Duration::from_millis(200);
/// How often a report is repeated while it holds, and how long a voter acts on one that is not.
pub(crate) const REPORT_GAP: Duration = Duration::from_millis(500);
const REPORT_LIFE: Duration = Duration::from_millis(1500);
/// Two ranks can lack any way to each other, and both reach the voters. A report that is kept up for this long is
/// confirmed unseen, or the round would wait for ever. TCP takes 5 s to give up a connection after a partition.
/// That is not for a failed exam, which may be the fault of the voter that held it.
const PERSISTENCE: Duration = Duration::from_secs(10);
/// The most suspects that a rank passes on, or a voter pings, at a time. One is enough to fail the round.
const MAX_SUSPECTS: usize = 16;

/// "This rank does not answer me."
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub rank: Rank,
    pub symptom: Symptom,
}

/// What the reporter has seen of a suspect, from the least certain to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Symptom {
    /// It answers, but bulk does not get through.
    Choked,
    Silent,
    /// Nobody listens at its address, though a firewall may be why.
    Gone,
    /// Its own host has seen it end.
    Dead,
}

impl Symptom {
    /// How long a voter gives the suspect to answer, if less than the timeout.
    fn ping_wait(self) -> Option<Duration> {
        match self {
            Symptom::Silent | Symptom::Choked => None,
            Symptom::Gone => Some(PING_WAIT_IF_GONE),
            Symptom::Dead => Some(Duration::ZERO),
        }
    }
}

/// The reports that a rank has sent on in one round, so that each goes only once in a while.
#[derive(Default)]
pub(crate) struct Reported {
    /// When, whether straight to the voters, and with what.
    sent: BTreeMap<Rank, (Time, bool, Symptom)>,
}

impl Reported {
    /// Whether a report is to be sent now. One that went to a parent who has since been lost goes again, as does a more certain one.
    pub fn admit(&mut self, now: Time, Report { rank, symptom }: Report, to_voters: bool) -> bool {
        self.sent.retain(|_, (at, direct, _)| now < *at + REPORT_GAP && *direct == to_voters);
        let is_due =
            self.sent.get(&rank).map_or(self.sent.len() < MAX_SUSPECTS, |&(.., sent)| sent < symptom);
        if is_due {
            self.sent.insert(rank, (now, to_voters, symptom));
        }
        is_due
    }
}

struct Suspect {
    /// Since when it has been reported, and has answered this voter.
    first_report: Time,
    last_report: Time,
    symptom: Symptom,
}

/// One voter's part, for the latest round that it has had word of.
#[derive(Default)]
pub(crate) struct Inquiry {
    round: Round,
    /// Those that this voter has yet to confirm.
    suspects: BTreeMap<Rank, Suspect>,
    /// By suspect: the voters that have confirmed it.
    confirmations: BTreeMap<Rank, BTreeSet<Rank>>,
}

impl Inquiry {
    /// Moves on to `round` if that is later, and says whether it is the present one.
    pub fn turn_to(&mut self, round: Round) -> bool {
        if round > self.round {
            *self = Inquiry { round, ..Inquiry::default() };
        }
        round == self.round
    }

    /// Takes in a report, and says whether to ping the suspect.
    pub fn report(&mut self, now: Time, round: Round, Report { rank, symptom }: Report) -> bool {
        if !self.turn_to(round) || (self.suspects.len() >= MAX_SUSPECTS && !self.suspects.contains_key(&rank))
        {
            return false;
        }
        let new = Suspect { first_report: now, last_report: now, symptom };
        let suspect = self.suspects.entry(rank).or_insert(new);
        let is_due = suspect.first_report == now || now >= suspect.last_report + REPORT_GAP / 2;
        if is_due {
            suspect.last_report = now;
        }
        suspect.symptom = suspect.symptom.max(symptom);
        is_due
    }

    /// A suspect that this voter now confirms. `is_away` says whom it has given up by itself.
    ///
    /// While `last_named` still does not answer, it stands in for any other: retries then fail in the same way.
    pub fn confirm(
        &mut self,
        mail: &Mail,
        last_named: Option<Rank>,
        is_away: impl Fn(Rank) -> bool,
    ) -> Vec<(Round, Rank)> {
        self.suspects.retain(|_, suspect| mail.now < suspect.last_report + REPORT_LIFE);
        let is_lost = |rank: Rank, wait| is_away(rank) || mail.channels.fails_to_answer(mail.now, rank, wait);
        let is_confirmed = |rank: &Rank, suspect: &mut Suspect| {
            if is_lost(*rank, PING_WAIT) {
                suspect.first_report = suspect.last_report;
            }
            suspect.symptom.ping_wait().map_or(is_away(*rank), |wait| is_lost(*rank, wait))
                || (suspect.symptom > Symptom::Choked
                    && suspect.last_report >= suspect.first_report + PERSISTENCE)
        };
        let mut ranks: Vec<Rank> = self.suspects.extract_if(.., is_confirmed).map(|(rank, _)| rank).collect();
        if let Some(rank) = last_named.filter(|&rank| !ranks.is_empty() && is_lost(rank, PING_WAIT)) {
            ranks.retain(|&other| other != rank);
            ranks.insert(0, rank);
        }
        ranks.into_iter().map(|rank| (self.round, rank)).collect()
    }

    /// Counts `voter`'s confirmation, and gives the number that `rank` has in `round`.
    pub fn count(&mut self, round: Round, rank: Rank, voter: Rank) -> usize {
        if !self.turn_to(round) {
            return 0;
        }
        let voters = self.confirmations.entry(rank).or_default();
        voters.insert(voter);
        voters.len()
    }

    /// Whether a ping is being waited for.
    pub fn is_open(&self) -> bool {
        !self.suspects.is_empty()
    }
}
