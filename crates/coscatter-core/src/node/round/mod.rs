//! Takes one rank through the first undecided round: intake, survey, plan, exchange, storing, vote.

mod exchanging;
mod meter;
mod planning;

use super::head_start::HeadStart;
use super::io::Call;
use crate::channel::{Mail, Topic};
use crate::commit::Commit;
use crate::exchange::{Deposit, Exchange, Intake, Intent, Legacy, Report, Trouble};
use crate::model::{BlockId, EpochId, Fault, Ledger, Rank, Roster, Round, Settings, Spec, Stats, Time};
use crate::results::Shelf;
use bytes::Bytes;
use meter::Meter;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A message of an exchange: its sender, its address and the rest.
type Letter = (Rank, Topic, Bytes);

enum Stage {
    Uncalled,
    Sampling(Box<Intake>),
    /// Waiting for the children's reports. Without a deposit, the call moves no data.
    Surveying(Option<Deposit>),
    Planning(Deposit),
    Exchanging(Box<Exchange>, Spec),
    /// This rank has voted yes, but may still have messages to send.
    Voted(Box<Exchange>),
    /// There is nothing left but to hear the outcome.
    Waiting,
}

/// The parts of a rank that a round works with.
pub(super) struct Parts<'a> {
    pub mail: &'a mut Mail,
    pub commit: &'a mut Commit,
    pub shelf: &'a mut Shelf,
    pub legacy: &'a mut Legacy,
}

pub(super) struct Current {
    settings: Settings,
    roster: Arc<Roster>,
    pub epoch: EpochId,
    pub round: Round,
    stage: Stage,
    /// The caller's, which outlasts its input.
    first_index: u64,
    report: Report,
    /// The children that have not reported.
    awaited: BTreeSet<Rank>,
    /// Whether this round may have a head start. Once the call is known: whether this rank takes one.
    goes_ahead: bool,
    /// It runs beside the survey, until it is done or a plan comes.
    head_start: Option<HeadStart>,
    /// The address of the exchange that is running, or ran last.
    topic: Option<Topic>,
    /// Data that came before the call or the plan did. Credit bounds it.
    early: Vec<Letter>,
    /// Data from the head starts of ranks that have heard this round's outcome.
    pub for_next: Vec<Letter>,
    unsealed: BTreeSet<BlockId>,
    meter: Meter,
}

impl Current {
    pub fn new(
        settings: &Settings,
        mail: &Mail,
        roster: Arc<Roster>,
        epoch: EpochId,
        round: Round,
    ) -> Current {
        Current {
            settings: *settings,
            awaited: roster.topology().children(settings.rank).into_iter().collect(),
            roster,
            epoch,
            round,
            stage: Stage::Uncalled,
            first_index: 0,
            report: Report::default(),
            goes_ahead: false,
            head_start: None,
            topic: None,
            early: Vec::new(),
            for_next: Vec::new(),
            unsealed: BTreeSet::new(),
            meter: Meter::new(mail),
        }
    }

    /// The same rank in the same epoch, at the first round that `ledger` leaves undecided.
    pub fn successor(&mut self, mail: &Mail, ledger: &Ledger) -> Current {
        let mut next =
            Current::new(&self.settings, mail, self.roster.clone(), self.epoch, ledger.decided().next());
        if ledger.decided() == self.round && ledger.kept().last().is_some_and(|last| last.round == self.round)
        {
            (next.goes_ahead, next.early) = (true, std::mem::take(&mut self.for_next));
        }
        next
    }

    pub fn is_uncalled(&self) -> bool {
        matches!(self.stage, Stage::Uncalled)
    }

    /// Takes the caller's call, or the lack of one that was withdrawn.
    pub fn start(&mut self, parts: &mut Parts, call: Option<Call>) {
        let rank = self.settings.rank;
        parts.commit.called(parts.mail.now);
        self.meter.start(parts.mail);
        match call {
            None => self.refuse(parts, Fault::GaveUp { rank }),
            Some(Call::Close) => self.survey(Report::called(rank, Intent::Close, None), None),
            Some(Call::Refuse(what)) => self.survey(Report::faulty(Fault::BadInput { rank, what }), None),
            Some(Call::Scatter { spec, layout, input }) => {
                self.count_from(parts, input.writes().first_index);
                let (topology, host) = (self.roster.topology(), self.roster.topology().host(rank));
                match Intake::new(&self.settings, (host, self.round), spec, layout, input) {
                    Ok(mut intake) => {
                        self.goes_ahead = self.goes_ahead
                            && intake.deposit().is_small(&self.settings.terms, host, topology);
                        if self.goes_ahead {
                            intake.skip_sample();
                        }
                        self.stage = Stage::Sampling(Box::new(intake));
                    }
                    Err(fault) => self.survey(Report::faulty(fault), None),
                }
            }
        }
    }

    fn survey(&mut self, own: Report, deposit: Option<Deposit>) {
        self.report.merge(own);
        self.stage = Stage::Surveying(deposit);
    }

    fn refuse(&mut self, parts: &mut Parts, fault: Fault) {
        (self.stage, self.head_start, self.early) = (Stage::Waiting, None, Vec::new());
        parts.commit.vote_no(fault);
    }

    /// The caller wants its input back. If it is still needed, the round must fail.
    pub fn give_up(&mut self, parts: &mut Parts) {
        let holds_input = match &self.stage {
            Stage::Sampling(_) | Stage::Surveying(Some(_)) | Stage::Planning(_) => true,
            Stage::Exchanging(exchange, _) => exchange.holds_input(),
            _ => false,
        };
        if holds_input {
            self.refuse(parts, Fault::GaveUp { rank: self.settings.rank });
        }
    }

    fn trouble(&mut self, parts: &mut Parts, trouble: Trouble) {
        self.refuse(parts, trouble.fault(self.settings.rank));
    }

    /// Does one quantum of work. True if there may be more.
    pub fn work(&mut self, parts: &mut Parts) -> bool {
        self.work_ahead(parts) | self.work_on_stage(parts)
    }

    fn work_on_stage(&mut self, parts: &mut Parts) -> bool {
        // The clock stands still during a quantum, so only the next one can say when sampling ended.
        if matches!(self.stage, Stage::Surveying(_)) {
            self.meter.sampled.get_or_insert(parts.mail.now);
        }
        match &mut self.stage {
            Stage::Sampling(intake) => match intake.work() {
                Ok(false) => {}
                Ok(true) => self.finish_intake(parts),
                Err(fault) => self.survey(Report::faulty(fault), None),
            },
            Stage::Surveying(_) if self.awaited.is_empty() && parts.commit.can_report(parts.mail) => {
                self.conclude(parts)
            }
            Stage::Exchanging(exchange, _) | Stage::Voted(exchange) => {
                match exchange.work(parts.mail.channels.is_fast()) {
                    Ok(worked) => return self.drive(parts) | worked,
                    Err(trouble) => self.trouble(parts, trouble),
                }
            }
            _ => return false,
        }
        true
    }

    fn finish_intake(&mut self, parts: &mut Parts) {
        let Stage::Sampling(intake) = std::mem::replace(&mut self.stage, Stage::Waiting) else { return };
        let (deposit, sample) = intake.finish();
        if self.goes_ahead {
            let topic = Topic::HeadStart(self.epoch, self.round, deposit.spec);
            self.head_start =
                HeadStart::new(&self.settings, self.roster.clone(), &deposit, (topic, parts.legacy));
            self.topic = Some(topic);
        }
        self.report.needs_plan |= self.head_start.is_none();
        self.survey(Report::called(self.settings.rank, Intent::Scatter(deposit.spec), sample), Some(deposit));
        self.read_early(parts);
    }

    /// What this rank is doing, in a word or two.
    pub fn stage(&self) -> &'static str {
        match self.stage {
            Stage::Uncalled => "idle",
            Stage::Sampling(_) => "sampling",
            Stage::Surveying(_) | Stage::Planning(_) => "waiting for calls",
            Stage::Exchanging(..) if self.meter.whole.is_some() => "storing",
            Stage::Exchanging(..) => "exchanging",
            Stage::Voted(_) | Stage::Waiting => "committing",
        }
    }

    /// Some ranks whose credit this rank is waiting for.
    pub fn debtors(&self) -> Vec<Rank> {
        let (Stage::Exchanging(exchange, _) | Stage::Voted(exchange)) = &self.stage else {
            return Vec::new();
        };
        exchange.debtors().take(Fault::MAX_LISTED).collect()
    }

    /// Ends the round, whose call was made at `called`.
    pub fn end(self, mail: &Mail, called: Time, legacy: &mut Legacy) -> Stats {
        let mut stats = Stats::default();
        if let Stage::Exchanging(exchange, _) | Stage::Voted(exchange) = self.stage {
            (stats, *legacy) = exchange.end();
        }
        self.meter.complete(mail, called, stats)
    }
}
