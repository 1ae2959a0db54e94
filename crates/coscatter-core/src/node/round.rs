//! Takes one rank through the first undecided round: intake, survey, plan, exchange, storing, vote.

use super::head_start::HeadStart;
use super::io::Call;
use crate::channel::{HEADER_BYTES, Mail, Topic, Traffic};
use crate::commit::Commit;
use crate::exchange::{Deposit, Exchange, Intake, Intent, Legacy, Report, ToStore, Trouble};
use crate::model::codec::{decode, encode};
use crate::model::{
    BlockId, Bug, Durability, EpochId, Estimates, Fault, Ledger, Malformed, Rank, Roster, Round, Settings,
    Spec, Stats, Time,
};
use crate::plan::Plan;
use crate::results::{Label, Shelf};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
enum Message {
    Report(Box<Report>),
    Plan(Plan),
}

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

/// When each stage ended.
#[derive(Default)]
struct Marks {
    started: Option<Time>,
    sampled: Option<Time>,
    planned: Option<Time>,
    whole: Option<Time>,
    voted: Option<Time>,
}

pub(super) struct Current {
    settings: Settings,
    roster: Arc<Roster>,
    pub epoch: EpochId,
    pub round: Round,
    stage: Stage,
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
    marks: Marks,
    traffic_before: Traffic,
    council_messages_before: u64,
    plan_messages: u64,
    plan_bytes: u64,
    estimates: Estimates,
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
            report: Report::default(),
            goes_ahead: false,
            head_start: None,
            topic: None,
            early: Vec::new(),
            for_next: Vec::new(),
            unsealed: BTreeSet::new(),
            marks: Marks::default(),
            traffic_before: mail.channels.traffic(),
            council_messages_before: mail.council_messages,
            plan_messages: 0,
            plan_bytes: 0,
            estimates: Estimates::default(),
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
        self.marks.started = Some(parts.mail.now);
        self.council_messages_before = parts.mail.council_messages;
        match call {
            None => self.refuse(parts, Fault::GaveUp { rank }),
            Some(Call::Close) => self.survey(Report::called(rank, Intent::Close, None), None),
            Some(Call::Refuse(what)) => self.survey(Report::faulty(Fault::BadInput { rank, what }), None),
            Some(Call::Scatter { spec, layout, input }) => {
                let place = (self.roster.topology().host(rank), self.round);
                match Intake::new(&self.settings, place, spec, layout, input, parts.legacy) {
                    Ok(mut intake) => {
                        self.goes_ahead &= intake.deposit().is_small(&self.settings.terms);
                        if self.goes_ahead && !self.settings.estimates {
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

    pub fn survey_message(&mut self, parts: &mut Parts, from: Rank, bytes: &[u8]) {
        self.plan_messages += 1;
        match decode(bytes) {
            Ok(Message::Report(report)) if self.awaited.remove(&from) => self.report.merge(*report),
            Ok(Message::Plan(plan)) => self.follow(parts, plan),
            _ => self.trouble(parts, Malformed("an unexpected report").into()),
        }
    }

    pub fn exchange_message(&mut self, parts: &mut Parts, (from, topic, bytes): Letter) {
        let is_ours = self.topic == Some(topic);
        let exchange = match (&mut self.stage, &mut self.head_start, topic) {
            (Stage::Exchanging(exchange, _) | Stage::Voted(exchange), ..)
            | (_, Some(HeadStart { exchange }), _)
                if is_ours =>
            {
                exchange
            }
            (Stage::Uncalled | Stage::Sampling(_), _, Topic::HeadStart(..))
            | (Stage::Planning(_), _, Topic::Exchange(..)) => {
                return self.early.push((from, topic, bytes));
            }
            _ => return,
        };
        exchange.handle(from, &bytes).unwrap_or_else(|trouble| self.trouble(parts, trouble));
    }

    fn read_early(&mut self, parts: &mut Parts) {
        for letter in std::mem::take(&mut self.early) {
            self.exchange_message(parts, letter);
        }
    }

    fn trouble(&mut self, parts: &mut Parts, trouble: Trouble) {
        self.refuse(parts, trouble.fault(self.settings.rank));
    }

    pub fn sealed(&mut self, parts: &mut Parts, id: BlockId, result: Result<(), String>) {
        if let (true, Err(error)) = (self.unsealed.remove(&id), result) {
            self.refuse(parts, Fault::Disk { rank: self.settings.rank, error: Fault::brief(&error) });
        }
    }

    /// Does one quantum of work. True if there may be more.
    pub fn work(&mut self, parts: &mut Parts) -> bool {
        self.work_ahead(parts) | self.work_on_stage(parts)
    }

    /// A head start that is done becomes the round's exchange, once this rank's report has gone.
    fn work_ahead(&mut self, parts: &mut Parts) -> bool {
        let Some(head_start) = &mut self.head_start else { return false };
        let worked = head_start.work(parts.mail).unwrap_or_else(|trouble| {
            self.trouble(parts, trouble);
            true
        });
        let is_reported = matches!(self.stage, Stage::Planning(_));
        if let Some(HeadStart { exchange }) =
            self.head_start.take_if(|it| is_reported && it.exchange.is_done())
            && let Stage::Planning(deposit) = std::mem::replace(&mut self.stage, Stage::Waiting)
        {
            self.marks.planned = Some(parts.mail.now);
            self.label_blocks(parts, &deposit);
            self.stage = Stage::Exchanging(exchange, deposit.spec);
        }
        worked
    }

    fn work_on_stage(&mut self, parts: &mut Parts) -> bool {
        // The clock stands still during a quantum, so only the next one can say when sampling ended.
        if matches!(self.stage, Stage::Surveying(_)) {
            self.marks.sampled.get_or_insert(parts.mail.now);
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

    /// The whole subtree has called: reports to the parent or, on rank 0, makes the plan.
    fn conclude(&mut self, parts: &mut Parts) {
        let Stage::Surveying(deposit) = std::mem::replace(&mut self.stage, Stage::Waiting) else { return };
        let (me, roster, mut report) =
            (self.settings.rank, self.roster.clone(), std::mem::take(&mut self.report));
        let layout = deposit.as_ref().map(|deposit| deposit.layout.clone());
        let estimated = layout.as_ref().filter(|_| self.settings.estimates);
        self.estimates.remote_cells = estimated.and_then(|it| report.remote_cells(me, it, roster.topology()));
        report.conclude(me, self.round, layout.as_ref(), roster.topology());
        self.stage = deposit.map_or(Stage::Waiting, Stage::Planning);
        if let Some(parent) = roster.topology().parent(me) {
            return self.send(parts.mail, parent, &Message::Report(Box::new(report)));
        }
        match (report.verdict(), layout) {
            (Err(fault), _) => self.refuse(parts, fault),
            (Ok(_), None) => parts.commit.close(),
            (Ok(_), Some(layout)) => {
                let (needs_plan, summary) = (report.needs_plan, report.into_summary());
                if self.estimates.remote_cells.is_some() {
                    self.estimates.direct_entries = summary.direct_entries(&layout, roster.topology());
                    self.estimates.entries_by_stripe = summary.entries_by_stripe(&layout);
                }
                if needs_plan {
                    self.follow(parts, Plan::new(&self.settings.terms, &summary, &layout, roster.topology()));
                }
            }
        }
    }

    fn send(&mut self, mail: &mut Mail, to: Rank, message: &Message) {
        self.plan_messages += 1;
        let bytes = HEADER_BYTES + mail.send(to, Topic::Survey(self.epoch, self.round), message);
        if self.roster.topology().host(to) != self.roster.topology().host(mail.me) {
            self.plan_bytes += bytes as u64;
        }
    }

    fn follow(&mut self, parts: &mut Parts, plan: Plan) {
        let Stage::Planning(deposit) = std::mem::replace(&mut self.stage, Stage::Waiting) else { return };
        let message = Message::Plan(plan.clone());
        for child in self.roster.topology().children(self.settings.rank) {
            self.send(parts.mail, child, &message);
        }
        self.marks.planned = Some(parts.mail.now);
        self.label_blocks(parts, &deposit);
        if let Some(overtaken) = self.head_start.take() {
            *parts.legacy = overtaken.exchange.end().1;
        }
        let (spec, address) =
            (deposit.spec, encode(self.topic.insert(Topic::Exchange(self.epoch, self.round))));
        match Exchange::new(
            &self.settings,
            self.roster.clone(),
            deposit,
            &plan,
            (address, std::mem::take(parts.legacy)),
        ) {
            Ok(exchange) => self.stage = Stage::Exchanging(Box::new(exchange), spec),
            Err(trouble) => self.trouble(parts, trouble),
        }
        self.read_early(parts);
    }

    fn block_id(&self, owner: Rank) -> BlockId {
        BlockId { round: self.round, epoch: self.epoch, owner }
    }

    /// Begins the files of this rank's block and of its wards' copies.
    fn label_blocks(&mut self, parts: &mut Parts, deposit: &Deposit) {
        if self.settings.terms.durability == Durability::Bare {
            return;
        }
        let (me, memory) = (self.settings.rank, parts.commit.memory_for_label());
        for owner in self.roster.topology().wards(me).into_iter().chain([me]) {
            let label =
                Label { spec: deposit.spec, values: deposit.layout.values_of(owner), memory: memory.clone() };
            parts.shelf.begin(self.block_id(owner), &label);
            self.unsealed.insert(self.block_id(owner));
        }
    }

    /// Passes on what the exchange has made, and votes when all is done. True if that gave anyone more work.
    fn drive(&mut self, parts: &mut Parts) -> bool {
        let id = self.block_id(self.settings.rank);
        let (Stage::Exchanging(exchange, _) | Stage::Voted(exchange)) = &mut self.stage else { return false };
        let mut sent = false;
        while let Some((to, lane, bytes)) = exchange.poll(parts.mail.channels.has_room()) {
            parts.mail.send_bytes(to, lane, bytes);
            sent = true;
        }
        while let Some(next) = exchange.poll_store() {
            match next {
                ToStore::Piece(owner, piece) => parts.shelf.append(BlockId { owner, ..id }, piece),
                ToStore::Whole(owner) => parts.shelf.seal(BlockId { owner, ..id }),
            }
        }
        if exchange.is_done() {
            self.marks.whole.get_or_insert(parts.mail.now);
            if self.unsealed.is_empty() || self.settings.has(Bug::VoteBeforeSync) {
                self.vote(parts);
            }
        }
        sent
    }

    fn vote(&mut self, parts: &mut Parts) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Waiting) {
            Stage::Exchanging(mut exchange, spec) => {
                let (block, balance) = exchange.take_result();
                parts.shelf.hold(self.block_id(self.settings.rank), block);
                parts.commit.vote_yes(spec, balance);
                self.marks.voted = Some(parts.mail.now);
                Stage::Voted(exchange)
            }
            other => other,
        };
    }

    /// What this rank is doing, in a word or two.
    pub fn stage(&self) -> &'static str {
        match self.stage {
            Stage::Uncalled => "idle",
            Stage::Sampling(_) => "sampling",
            Stage::Surveying(_) | Stage::Planning(_) => "waiting for calls",
            Stage::Exchanging(..) if self.marks.whole.is_some() => "storing",
            Stage::Exchanging(..) => "exchanging",
            Stage::Voted(_) | Stage::Waiting => "committing",
        }
    }

    /// Some mergers whose credit this rank is waiting for.
    pub fn debtors(&self) -> Vec<Rank> {
        let Stage::Exchanging(exchange, _) = &self.stage else { return Vec::new() };
        exchange.debtors().take(Fault::MAX_LISTED).collect()
    }

    /// Ends the round, whose call was made at `called`.
    pub fn end(self, mail: &Mail, called: Time, legacy: &mut Legacy) -> Stats {
        let mut stats = Stats::default();
        if let Stage::Exchanging(exchange, _) | Stage::Voted(exchange) = self.stage {
            (stats, *legacy) = exchange.end();
        }
        let Marks { started, sampled, planned, whole, voted } = self.marks;
        let ends =
            [Some(called), started, sampled, planned, whole, voted, None].map(|at| at.unwrap_or(mail.now));
        [stats.queued, stats.sampling, stats.waiting, stats.exchanging, stats.storing, stats.committing] =
            std::array::from_fn(|stage| ends[stage + 1].saturating_sub(ends[stage]));
        let (before, after) = (self.traffic_before, mail.channels.traffic());
        stats.bytes_sent = after.sent_bytes - before.sent_bytes;
        stats.bytes_received = after.received_bytes - before.received_bytes;
        stats.bytes_shared = after.shared_bytes - before.shared_bytes;
        (stats.resends, stats.detours) = (after.resends - before.resends, after.detours - before.detours);
        (stats.plan_messages, stats.plan_bytes) = (self.plan_messages, self.plan_bytes);
        stats.estimates = self.estimates;
        stats.commit_messages = mail.council_messages - self.council_messages_before;
        stats
    }
}
