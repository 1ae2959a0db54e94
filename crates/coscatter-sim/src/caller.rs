//! A program on one rank. It counts rounds for itself, as promise 6 says that it can.

use crate::agenda::{Agenda, Draw, Due, Pid, ms, us};
use crate::checkpoints::{Terms, is_checkpoint};
use crate::gathering::{GatherLoan, Output};
use crate::halos;
use crate::judge::{Judge, Question, Submission};
use crate::on_demand::{Alarm, OnDemand};
use crate::patterns::Patterns;
use crate::restores::Restore;
use crate::scenario::{FaultMix, Habits, Scenario};
use crate::steps::Stepper;
use crate::workload::{Loan, Shape};
use anyhow::{Result, bail, ensure};
use coscatter_base::{BadInput, CommitState, Layout, Outcome, Rank, Record, Round, Spec, Time, mix};
use coscatter_core::node::{Answer, Call, Request, Ticket};
use fastrand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// What a caller works with.
pub struct Surroundings<'a> {
    pub scenario: &'a Scenario,
    pub habits: Habits,
    pub agenda: &'a mut Agenda,
    pub judge: &'a mut Judge,
}

/// A call whose outcome the caller has not taken yet.
struct Open {
    round: Round,
    called_at: Time,
    /// That of the call, or of the question after it ended in doubt. None until that is asked.
    ticket: Option<Ticket>,
    answer: Option<Answer>,
    receipt: Arc<()>,
    /// That of a gather. It must be right if the round commits, also after the call was in doubt.
    output: Option<Output>,
    stepper: Option<Stepper>,
    is_close: bool,
    /// It is an unstored scatter and the last call, so a commit must bring its block, also after it was in doubt.
    is_owed_block: bool,
    /// The failed round that it is behind.
    behind: Option<Round>,
}

/// A request that is no call.
enum Errand {
    Read(Question),
    /// With whether nothing excuses a copy for being out of reach.
    Open(Record, bool),
    Restore(Restore),
}

#[derive(Default)]
pub struct Caller {
    pid: Pid,
    rank: Rank,
    pub has_joined: bool,
    /// When its join first fetched part of a block, and when it last did.
    pub first_fetched_at: Option<Time>,
    pub fetched_at: Time,
    pub commit_state: Arc<CommitState>,
    /// The number of the next call, or 0 before the first commit state.
    pub next: Round,
    open: VecDeque<Open>,
    errands: BTreeMap<Ticket, Errand>,
    tickets: u64,
    patterns: Patterns,
    halos: halos::Kept,
    busy_until: Time,
    deadline: Option<Time>,
    /// Its close ended in doubt, though it had set no deadline.
    pub is_abandoned: bool,
    /// It makes no call for now, whatever the others do.
    pub is_resting: bool,
    pub requests: Vec<Request>,
    pub alarm: Arc<Mutex<Alarm>>,
}

impl Caller {
    pub fn new(pid: Pid, rank: Rank) -> Caller {
        Caller { pid, rank, ..Caller::default() }
    }

    pub fn hear(&mut self, commit_state: Arc<CommitState>) {
        if self.next == Round(0) {
            self.next = commit_state.decided().next();
        }
        self.commit_state = commit_state;
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// The round of the oldest call that the node has not answered, and when it was made.
    pub fn unanswered(&self) -> Option<(Round, Time)> {
        self.open.iter().find(|open| open.answer.is_none()).map(|open| (open.round, open.called_at))
    }

    pub fn has_errands(&self) -> bool {
        !self.errands.is_empty()
    }

    fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    /// Takes an answer from the node. The program sees that of a call only when it waits for it.
    pub fn answered(&mut self, judge: &mut Judge, ticket: Ticket, answer: Answer) -> Result<()> {
        let (rank, errand) = (self.rank, self.errands.remove(&ticket));
        let open = self.open.iter_mut().find(|open| open.ticket == Some(ticket) && open.answer.is_none());
        match (open, errand, answer) {
            (Some(open), _, answer) => {
                ensure!(Arc::strong_count(&open.receipt) == 1, "promise 7: rank {rank} kept the input");
                open.answer = Some(answer);
            }
            _ if !judge.checks_answers() => {}
            (_, Some(Errand::Read(question)), answer) => judge.read(&question, &answer)?,
            (_, Some(Errand::Restore(restore)), answer) => {
                restore.answered(judge, answer)?.into_iter().for_each(|next| self.ask_for(next))
            }
            (_, Some(Errand::Open(asked, _)), Answer::Committed { record, block, .. }) if asked == record => {
                judge.block(rank, &record, block.as_deref())?
            }
            (_, Some(Errand::Open(asked, _)), Answer::Expired(_))
                if self.commit_state.has_expired(asked.round)
                    && !self.commit_state.keeps(asked.block(rank)) => {}
            (_, Some(Errand::Open(asked, false)), Answer::Unavailable(_))
                if judge.losses.may_have_spoiled(asked.block(rank)) => {}
            (_, _, answer) => bail!("rank {rank} did not expect {answer:?} for {ticket:?}"),
        }
        Ok(())
    }

    /// Does the next thing that the program would.
    pub fn act(&mut self, around: &mut Surroundings) -> Result<()> {
        let (now, habits) = (around.agenda.now, around.habits);
        if !self.has_joined || now < self.busy_until {
            return Ok(());
        }
        if self.go_on_with_step(around)? {
            return Ok(());
        }
        let is_in_step = self.open.iter().flat_map(|open| &open.stepper).any(Stepper::is_calling);
        let in_doubt = self.open.front().is_some_and(|open| open.ticket.is_none());
        // A program may also go on without asking how a round in doubt ended.
        let most_open = habits.depth + usize::from(in_doubt && around.agenda.rng.one_in(3));
        let may_call =
            !self.is_resting && !is_in_step && habits.rest_after.is_none_or(|last| self.next <= last);
        if may_call && self.open.len() < most_open && !self.open.iter().any(|open| open.is_close) {
            self.begin(around);
            let pause = around.agenda.rng.any_scale(habits.think / 64);
            self.compute(around.agenda, pause);
        } else if let Some(at) = self.open.iter().position(|open| open.ticket.is_some()) {
            self.wait(around, at)?;
        } else if let Some(round) = self.open.front().map(|open| open.round) {
            let ticket = self.ticket();
            self.open[0].ticket = Some(ticket);
            self.requests.push(Request::Outcome(ticket, round));
            self.wait(around, 0)?;
        }
        Ok(())
    }

    /// Makes the next call of the open step, and says so, unless it must wait.
    fn go_on_with_step(&mut self, around: &mut Surroundings) -> Result<bool> {
        let Some(Open { ticket, answer, behind, stepper: Some(stepper), .. }) = self.open.back_mut() else {
            return Ok(false);
        };
        if answer.is_some() || behind.is_some() {
            stepper.stop();
        }
        let Some(ticket) = ticket.filter(|_| stepper.is_calling()) else { return Ok(false) };
        let request = stepper
            .act(&mut self.halos)
            .or_else(|wrong| if around.judge.checks_answers() { Err(wrong) } else { Ok(None) })?;
        let Some(request) = request else { return Ok(false) };
        self.requests.push(Request::InStep(ticket, request));
        let (rng, rarely) = (&mut around.agenda.rng, 40 * around.scenario.size() as u32);
        let dawdles = around.habits.dawdle && rng.one_in(rarely);
        let pause = if dawdles {
            rng.up_to(3 * around.scenario.timeout)
        } else {
            rng.any_scale(around.habits.think / 64)
        };
        self.compute(around.agenda, pause);
        Ok(true)
    }

    fn compute(&mut self, agenda: &mut Agenda, time: Duration) {
        self.busy_until = agenda.now + time + us(1);
        agenda.at(self.busy_until, Due::Caller(self.pid));
    }

    fn begin(&mut self, around: &mut Surroundings) {
        let (round, receipt) = (self.next, Arc::new(()));
        // A call has a generator of its own, so that a seed's inputs stay when the system's timing changes.
        let rng = &mut Rng::with_seed(mix(mix(mix(around.scenario.seed) ^ round.0) ^ self.pid as u64));
        let is_close = around.habits.close_at.is_some_and(|at| round.0 >= at);
        let blunders = around.habits.blunder && rng.one_in(4 * around.scenario.size() as u32);
        let blunder = blunders.then(|| rng.u32(..4));
        // One blunder is a scatter that differs from the others' gather in nothing else.
        let is_gather = !is_close && around.judge.shape(round).is_gather;
        let scatters_instead = is_gather && blunder == Some(3) && rng.bool();
        let (blunder, mut output, mut stepper) = (blunder.filter(|_| !scatters_instead), None, None);
        let (call, submission) = if is_close {
            (Call::Close, Submission::Close)
        } else if blunder == Some(0) {
            (Call::Refuse(BadInput::Refused { why: "a null pointer".into() }), Submission::BadInput)
        } else if is_checkpoint(around.scenario, round)
            && around.judge.checkpoints.until.is_none_or(|it| round <= it)
        {
            self.checkpoint(around, blunders, receipt.clone())
        } else if let Some(plan) = around.judge.shape(round).plan.as_ref().filter(|_| blunder != Some(3)) {
            let (begun, call, digest) = Stepper::begin(plan, self.rank, (rng, blunders), &mut self.halos);
            stepper = Some(begun);
            (call, digest.map_or(Submission::RefusedStep, Submission::Step))
        } else if is_gather && !scatters_instead {
            let lent = (receipt.clone(), output.insert(Output::default()).clone());
            self.gather((around.scenario, &around.judge.shape(round), round), rng, blunder, lent)
        } else {
            let shape = around.judge.shape(round);
            let (mut batch, mut spec) =
                (self.patterns.draw(around.scenario, (&shape, round, self.rank), rng), shape.spec);
            match blunder {
                Some(1) => batch.bits.push(0),
                Some(2) => {
                    batch.cells.push(spec.cells);
                    batch.bits.extend((0..spec.components).map(u64::from));
                }
                Some(_) if around.scenario.unstored_percent > 0 => spec.is_unstored ^= true,
                Some(_) => spec = Spec { tag: rng.u64(..), ..spec },
                None => {}
            }
            let lent = Loan::new(rng, batch, (&shape.layout, spec.ty), receipt.clone());
            let (mut is_bad, layout) = (matches!(blunder, Some(1 | 2)), shape.layout.clone());
            let (call, batch) = if around.scenario.on_demand && !rng.one_in(4) {
                let input = Box::new(self.make_on_demand(around, lent.0, &layout));
                is_bad |= input.fails;
                (Call::Scatter { spec, layout, input }, lent.1)
            } else {
                let (pattern, batch) =
                    self.patterns.prepare(around.scenario, (&shape, self.rank), (&lent.0, lent.1));
                let input = Box::new(lent.0);
                match pattern {
                    Some(pattern) => (Call::Patterned { spec, pattern, input }, batch),
                    None => (Call::Scatter { spec, layout, input }, batch),
                }
            };
            (call, if is_bad { Submission::BadInput } else { Submission::Scatter(spec, batch) })
        };
        self.open.iter_mut().for_each(|open| open.is_owed_block = false);
        let is_owed_block = matches!(&submission, Submission::Scatter(spec, _) if spec.is_unstored);
        around.judge.called(self.pid, self.rank, round, submission);
        let ticket = self.ticket();
        let may_defer =
            around.scenario.defers && stepper.is_none() && !matches!(call, Call::Close | Call::Refuse(_));
        let call = if may_defer && !rng.one_in(4) { Call::Deferred(Box::new(|_| call)) } else { call };
        self.requests.push(Request::Begin(ticket, call));
        self.open.push_back(Open {
            round,
            called_at: around.agenda.now,
            ticket: Some(ticket),
            answer: None,
            receipt,
            output,
            stepper,
            is_close,
            is_owed_block,
            behind: None,
        });
        self.next = round.next();
    }

    fn checkpoint(&self, around: &mut Surroundings, blunders: bool, receipt: Arc<()>) -> (Call, Submission) {
        let (rng, terms) = (&mut around.agenda.rng, around.judge.checkpoints.terms.entry(self.next));
        let mut terms = terms.or_insert_with(|| Terms::draw(rng, &self.commit_state)).clone();
        let mut items = terms.draw_items(rng, around.scenario);
        if let Some(sizes) = &around.judge.checkpoints.prescribed {
            (terms.item_bytes, items) = (1, vec![0; sizes.get(&self.rank).copied().unwrap_or(0)]);
        }
        let (is_bad, items) = (blunders && terms.blunder(rng, &mut items), Arc::<[u8]>::from(items));
        let call = terms.call(items.clone(), receipt);
        (call, if is_bad { Submission::BadInput } else { Submission::Checkpoint(terms, items) })
    }

    fn make_on_demand(&self, around: &mut Surroundings, loan: Loan, layout: &Layout) -> OnDemand {
        let (rng, habits, rarely) =
            (&mut around.agenda.rng, around.habits, 8 * around.scenario.size() as u32);
        let (fails, is_blocked) = (habits.blunder && rng.one_in(rarely), habits.dawdle && rng.one_in(rarely));
        let blocked = if is_blocked { rng.up_to(3 * around.scenario.timeout) } else { Duration::ZERO };
        let mut input = OnDemand::new(rng, (loan, layout), (fails, blocked), self.alarm.clone());
        input.is_read_once = around.scenario.read_once;
        input
    }

    fn gather(
        &mut self,
        (scenario, shape, round): (&Scenario, &Shape, Round),
        rng: &mut Rng,
        blunder: Option<u32>,
        (receipt, output): (Arc<()>, Output),
    ) -> (Call, Submission) {
        let (mut batch, mut spec, mut spare_room) =
            (self.patterns.draw(scenario, (shape, round, self.rank), rng), shape.spec, 0);
        batch.bits = shape.draw_block(self.rank, rng);
        match blunder {
            Some(1) if rng.bool() => batch.bits.push(0),
            Some(1) => spare_room = 1,
            Some(2) => batch.cells.insert(rng.usize(..=batch.cells.len()), spec.cells),
            Some(_) => spec.tag = rng.u64(..),
            None => {}
        }
        let values = batch.cells.len() * spec.components as usize + spare_room;
        let (loan, batch) = Loan::new(rng, batch, (&shape.layout, spec.ty), receipt);
        let (pattern, batch) = self.patterns.prepare(scenario, (shape, self.rank), (&loan, batch));
        let is_bad = matches!(blunder, Some(1 | 2));
        let input = Box::new(GatherLoan::new(loan, spec.ty, values, output));
        let submission = if is_bad { Submission::BadInput } else { Submission::Gather(spec, batch) };
        match pattern {
            Some(pattern) => (Call::PatternedGather { spec, pattern, input }, submission),
            None => (Call::Gather { spec, layout: shape.layout.clone(), input }, submission),
        }
    }

    /// Takes the answer of an open call if it has come, or gives up at the deadline.
    fn wait(&mut self, around: &mut Surroundings, at: usize) -> Result<()> {
        let (agenda, open) = (&mut *around.agenda, &mut self.open[at]);
        if let Some(answer) = open.answer.take() {
            let gave_up = self.deadline.take().is_some_and(|deadline| deadline == Time::ZERO);
            let checked = self.take(around, at, answer, gave_up);
            return if around.judge.checks_answers() { checked } else { Ok(()) };
        }
        match self.deadline {
            None if around.habits.give_up && agenda.rng.one_in(2 * around.scenario.size() as u32) => {
                let deadline = agenda.now + agenda.rng.any_scale(around.habits.think) + us(1);
                agenda.at(*self.deadline.insert(deadline), Due::Caller(self.pid));
            }
            Some(deadline) if !deadline.is_zero() && deadline <= agenda.now => {
                around.judge.gave_up(self.rank, open.round);
                self.requests.extend(open.ticket.map(Request::GiveUp));
                self.deadline = Some(Time::ZERO);
            }
            _ => {}
        }
        Ok(())
    }

    fn take(&mut self, around: &mut Surroundings, at: usize, answer: Answer, gave_up: bool) -> Result<()> {
        let (rank, round, behind) = (self.rank, self.open[at].round, self.open[at].behind);
        self.compute(around.agenda, Duration::ZERO);
        match answer {
            Answer::InDoubt(its, _) => {
                self.open[at].ticket = None;
                self.open[at].stepper.iter_mut().for_each(Stepper::stop);
                self.is_abandoned |= !gave_up;
                ensure!(its == round, "promise 6: rank {rank}'s call for round {round} became round {its}");
                ensure!(
                    gave_up || self.open[at].is_close,
                    "promise 7: rank {rank} is in doubt without a deadline"
                );
                return Ok(());
            }
            Answer::Committed { record, block, .. } => {
                let stepper = self.open.remove(at).and_then(|open| open.stepper);
                ensure!(stepper.is_none(), "promise 5: rank {rank}'s step has committed as {record:?}");
                self.think(around, round);
                ensure!(
                    record.round == round,
                    "promise 6: rank {rank}'s call for round {round} gave {record:?}"
                );
                around.judge.block(rank, &record, block.as_deref())?;
            }
            Answer::Gathered(its, _) => {
                let is_owed = self.open[at].is_owed_block;
                ensure!(!is_owed, "promise 23: rank {rank} is not given its unstored round {round}");
                let Open { output, stepper, .. } = self.open.remove(at).expect("it is open");
                stepper.into_iter().try_for_each(Stepper::commit)?;
                self.think(around, round);
                let fits = its == round
                    && matches!(self.commit_state.outcome(its), Some(Outcome::Gathered(_)) | None);
                ensure!(fits, "promise 6: rank {rank}'s call for round {round} gathered as round {its}");
                if let Some(output) = output {
                    around.judge.gathered(
                        (self.pid, rank),
                        round,
                        output.get().expect("the loan is back"),
                    )?;
                }
            }
            Answer::Failed(its, ref fault) | Answer::Cancelled(its, ref fault) => {
                self.open.remove(at);
                self.requests.push(Request::Heard(its));
                if behind.is_none() {
                    self.start_over(around, its);
                }
                let fits = if matches!(answer, Answer::Failed(..)) { its == round } else { its < round };
                let is_failure = !matches!(
                    self.commit_state.outcome(its),
                    Some(Outcome::Committed(_) | Outcome::Gathered(_))
                );
                let fits = fits
                    && is_failure
                    && its <= self.commit_state.decided()
                    && behind.is_none_or(|it| it == its);
                ensure!(fits, "promise 6: rank {rank}'s call for round {round} failed as {its}: {fault}");
            }
            Answer::Expired(_) if self.commit_state.has_expired(round) => _ = self.open.remove(at),
            other => bail!("rank {rank} did not expect {other:?} for round {round}"),
        }
        Ok(())
    }

    /// All that was begun behind the failed round is cancelled, and the next call follows that round.
    fn start_over(&mut self, around: &mut Surroundings, failed: Round) {
        self.open.retain(|open| open.ticket.is_some());
        self.open.iter_mut().for_each(|open| open.behind = Some(failed));
        (self.next, self.is_abandoned) = (failed.next(), false);
        around.judge.cancelled(self.pid, self.rank, failed);
        if failed == self.commit_state.decided() {
            self.think(around, failed);
        }
    }

    /// Computes until the next call. All ranks take about as long, and often no time at all.
    fn think(&mut self, around: &mut Surroundings, after: Round) {
        let (habits, shared) = (around.habits, &mut Rng::with_seed(mix(around.scenario.seed ^ mix(after.0))));
        let mut time = if shared.one_in(3) { Duration::ZERO } else { shared.up_to(habits.think) };
        let (rng, size) = (&mut around.agenda.rng, around.scenario.size() as u32);
        time += rng.any_scale(time / 8 + ms(1));
        if habits.dawdle && rng.one_in(8 * size) {
            time += rng.up_to(3 * around.scenario.timeout);
        }
        let fault_mix = around.scenario.fault_mix;
        let must_reach =
            fault_mix == FaultMix::Mild || (fault_mix == FaultMix::Single && around.scenario.is_stored());
        if habits.read
            && self.errands.len() < 4
            && !self.commit_state.kept().is_empty()
            && rng.one_in(size.isqrt())
        {
            let record = rng.pick(&Vec::from_iter(self.commit_state.readable().copied()));
            self.read(rng, around.judge, record, must_reach);
        }
        let may_restore = self.commit_state.checkpoint().is_some() && !around.judge.checkpoints.is_audited;
        if may_restore && self.errands.len() < 4 && rng.one_in(size.isqrt()) {
            self.restore(rng, around.judge, must_reach);
        }
        self.compute(around.agenda, time);
    }

    /// Restores some items of the last checkpoint, if there is one, as another thread would.
    pub fn restore(&mut self, rng: &mut Rng, judge: &Judge, must_reach: bool) {
        if let Some(checkpoint) = self.commit_state.checkpoint() {
            self.ask_for(Restore::draw(rng, judge, (self.rank, checkpoint), must_reach));
        }
    }

    fn ask_for(&mut self, restore: Restore) {
        let ticket = self.ticket();
        self.requests.push(restore.request(ticket));
        self.errands.insert(ticket, Errand::Restore(restore));
    }

    /// Opens a kept round and reads some of its cells, as another thread would.
    pub fn read(&mut self, rng: &mut Rng, judge: &mut Judge, record: Record, must_reach: bool) {
        let layout = judge.shape(record.round).layout.clone();
        let count = rng.pick(&[0, 1, 4, 4, 4, 40]);
        let mut cells: Vec<u64> = (0..count).map(|_| rng.u64(..layout.cells())).collect();
        cells.sort_by_key(|&cell| layout.owner(cell));
        let runs = cells.chunk_by(|&a, &b| layout.owner(a) == layout.owner(b)).map(Vec::from).collect();
        let [open, read] = [self.ticket(), self.ticket()];
        self.requests.extend([Request::Open(open, record.round), Request::Read(read, record, layout, runs)]);
        self.errands.extend([
            (open, Errand::Open(record, must_reach)),
            (read, Errand::Read(Question { record, cells, must_reach })),
        ]);
    }
}
