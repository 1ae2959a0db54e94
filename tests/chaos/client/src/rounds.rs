//! The collective calls. Steps are tried in order until each commits, and a round's tag is its step.
//!
//! A step is a scatter, after up to two gathers. Only the scatter is known to a rank that restarts, so after
//! any failure all ranks begin their step again.

use crate::callback::{self, Callback, OnPurpose};
use crate::in_step::InStep;
use crate::mistakes::{self, Kind};
use crate::patterns::Patterns;
use crate::record::{both, describe, now};
use crate::typed::{self, Call, Outcome, Waiter};
use crate::unstored::{Attempt, GridHalo};
use crate::{Client, checkpoints, particles, reader, watch};
use chaos_workload::{Dice, Grid, Particles, Step, Unstored, Update};
use coscatter::{Error, Fault, Field, Halo, Result, Round};
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

/// No interpolation of the test's has more rounds.
const MOST_ROUNDS: u64 = 48;

struct Rounds<'a> {
    client: &'a Client,
    dice: Dice,
    calls: u64,
    /// The last step known to have committed.
    step: u64,
    /// The round of the last call, as counted from the last outcome. A gather does not give its own.
    round: u64,
    /// The gathers that have gone through for the next step to be called.
    gathers: u64,
    /// The last step whose checkpoint has gone through since the last failure.
    saved_step: u64,
    /// The same for a step's unstored call.
    updated_step: u64,
    /// The same for its calls within a `World::step`.
    stepped_step: u64,
    halo: GridHalo,
    /// A round up to this one has lost a block, so no checkpoint can name it.
    lost_until: u64,
    retrying: bool,
    open: VecDeque<(u64, Waiter)>,
    patterns: Patterns,
}

/// Returns once the job is closed, or with an error that ends this rank.
pub fn run(client: &Client) -> Result<()> {
    let mut rounds = Rounds {
        client,
        dice: Dice::new(&[client.job.seed, client.world.rank() as u64, now().to_bits()]),
        calls: 0,
        step: client.world.last_committed().map_or(0, |commit| commit.tag),
        round: client.world.status()?.decided.0,
        gathers: 0,
        saved_step: 0,
        updated_step: 0,
        stepped_step: 0,
        halo: GridHalo::default(),
        lost_until: 0,
        retrying: false,
        open: VecDeque::new(),
        patterns: Patterns::default(),
    };
    while !client.closing.load(Relaxed) {
        rounds.dawdle();
        rounds.hold_back()?;
        let over = now() > client.args.until || client.args.records.join("close").exists();
        if over && rounds.open.is_empty() {
            break;
        }
        if client.args.weigh && rounds.open.is_empty() {
            client.record.put("memory at rest", watch::weigh(client));
        }
        if rounds.must_checkpoint() {
            // It names the last commit, which is the same on all ranks only with no round open.
            if rounds.open.is_empty() {
                rounds.checkpoint()?
            } else {
                rounds.wait_for_oldest()?
            }
            continue;
        }
        if let Some(call) = rounds.unstored_call() {
            if rounds.open.is_empty() {
                rounds.update(&call)?
            } else {
                rounds.wait_for_oldest()?
            }
            continue;
        }
        if let Some(calls) = rounds.calls_in_step() {
            let shares = calls.iter().any(|it| it.update == Update::Shared);
            if rounds.open.is_empty() || !over && !shares && rounds.may_gather_behind() {
                rounds.step(&calls)?
            } else {
                rounds.wait_for_oldest()?
            }
            continue;
        }
        let (due, ordered) = (rounds.due(), callback::order(client).exists());
        let behind = due == Some(Kind::Gather) && !over && rounds.may_gather_behind();
        if let Some(kind) = due.filter(|_| rounds.open.is_empty() || behind) {
            rounds.call(kind)?;
            continue;
        }
        if rounds.open.is_empty() && (ordered || rounds.dice.one_in(2)) {
            let may_call_back = !client.args.arrays || rounds.next_step().is_multiple_of(4);
            let kind = if ordered || may_call_back && rounds.dice.one_in(2) {
                Kind::OnDemand
            } else {
                Kind::Scatter
            };
            rounds.call(kind)?;
            continue;
        }
        let depth = if over || ordered { 0 } else { 1 + rounds.dice.below(client.keep - 1) as usize };
        if rounds.open.is_empty() {
            rounds.call(Kind::Begin)?;
        }
        while rounds.open.len() < depth
            && rounds.due().is_none()
            && !rounds.must_checkpoint()
            && rounds.unstored_call().is_none()
            && rounds.calls_in_step().is_none()
        {
            rounds.call(Kind::Begin)?;
        }
        if rounds.calls_in_step().is_none() {
            rounds.wait_for_oldest()?;
        }
    }
    rounds.close()
}

impl Rounds<'_> {
    /// Plays the slow caller, for as many seconds as a file beside the records says.
    fn dawdle(&self) {
        let order = self.client.args.records.join(format!("slow-{}", self.client.world.rank()));
        if let Some(seconds) = std::fs::read_to_string(&order).ok().and_then(|text| text.parse().ok()) {
            sleep(Duration::from_secs_f64(seconds));
            std::fs::remove_file(order).ok();
        }
    }

    /// Makes no call while a file beside the records says so, once its open rounds are decided. The file may tell it to read.
    fn hold_back(&mut self) -> Result<()> {
        let order = self.client.args.records.join(format!("hold-{}", self.client.world.rank()));
        if !order.exists() {
            return Ok(());
        }
        self.wait_for_all()?;
        self.client.record.put("holding", json!({"held": true}));
        while let Ok(meanwhile) = std::fs::read_to_string(&order) {
            if meanwhile == "read" {
                reader::read_last(self.client, self.dice.bits());
            }
            sleep(Duration::from_millis(10));
        }
        self.client.record.put("holding", json!({"held": false}));
        Ok(())
    }

    fn next_step(&self) -> u64 {
        self.step + 1 + self.open.len() as u64
    }

    /// The next call, unless it is a scatter that may be made in any way.
    fn due(&mut self) -> Option<Kind> {
        let step = Step::new(self.client.job, self.next_step());
        if self.gathers < step.gathers + u64::from(step.learns_boxes) {
            Some(if step.learns_boxes && self.gathers == 0 { Kind::Boxes } else { Kind::Gather })
        } else {
            // Now and then one rank does without the pattern.
            let by_pattern = step.pattern.is_some() && !self.dice.one_in(8 * self.client.job.ranks);
            // Some ranks give the terms of their particles in another way.
            (by_pattern || step.has_particles && !self.dice.one_in(4)).then_some(Kind::Scatter)
        }
    }

    /// Whether to gather behind open rounds. With a deadline it could be in doubt of a round that it never becomes.
    fn may_gather_behind(&mut self) -> bool {
        let has_room = self.open.len() as u64 + 1 < self.client.keep;
        has_room && self.client.deadline.is_none() && self.dice.one_in(2)
    }

    /// Makes and records the next call, now and then with a mistake in it.
    fn call(&mut self, kind: Kind) -> Result<()> {
        let (client, number) = (self.client, self.next_step());
        let (job, rank) = (client.job, client.world.rank() as u64);
        let step = Step::new(job, number);
        if let (Kind::Boxes, Some(grid)) = (kind, &step.grid) {
            return self.learn_boxes(&step, grid);
        }
        let may_panic = self.calls > 0 && client.deadline.is_none();
        let errs = self.dice.one_in(30 * job.ranks);
        let bad = errs.then(|| mistakes::choose(&mut self.dice, &step, kind, rank, may_panic));
        let kind = match (bad, kind) {
            (Some("call"), Kind::Gather) => Kind::Scatter,
            (Some("call"), _) => Kind::Gather,
            _ => kind,
        };
        let salt = (kind == Kind::Gather).then(|| self.dice.below(1 << 48));
        // Few ranks vary a retry, so that the checker can try all choices of one whose record is lost.
        let varies = self.retrying && (rank + number).is_multiple_of(4);
        let variant = if varies { self.dice.below(2) } else { 0 };
        let variant = salt.filter(|_| step.pattern.is_none()).unwrap_or(variant);
        let mut call = Call::new(&step, number, rank, variant, salt, client.args.weigh);
        let deposits = step.has_particles && kind == Kind::Scatter && bad.is_none();
        let (particles, bad) = match deposits.then(|| self.particles(&step, variant)) {
            Some((particles, bad)) => (Some(particles), bad),
            None => (None, bad),
        };
        if let Some(mistake) = bad {
            mistakes::make(mistake, &mut call, &step, kind, rank);
        }
        (self.calls, self.round) = (self.calls + 1, self.round + 1);
        self.gathers = if kind == Kind::Gather { self.gathers + 1 } else { 0 };
        let mut attempts = client.attempts.lock().expect("no thread panics with it");
        attempts.insert(0, (self.round, number));
        attempts.truncate(6);
        drop(attempts);
        let (id, owns) = (self.calls, !step.blocks[rank as usize].is_empty());
        // The indices and values as they were made, and once more in the types of the call.
        let bytes = 12 * call.indices.len() + 16 * call.values.len() + 8 * call.room;
        let input = json!({"step": number, "variant": variant, "bad": bad, "hot": step.hot_owner});
        let input = both(
            input,
            json!({"call": id, "owns": owns, "bytes": bytes, "on demand": kind == Kind::OnDemand}),
        );
        let accumulates =
            client.args.more_calls && kind == Kind::Scatter && bad.is_none() && step.pattern.is_none();
        let input = both(input, json!({"accumulated": accumulates && !deposits, "deposited": deposits}));
        let gather = salt.map(|salt| json!({"salt": salt, "as": self.round}));
        client.record.put("call", both(input, gather.unwrap_or_default()));
        // Now and then one rank gathers without the pattern, or makes it anew.
        let uses = kind == Kind::Scatter || kind == Kind::Gather && !self.dice.one_in(8 * job.ranks);
        let slot = step.pattern.filter(|_| uses);
        if let Some(slot) = slot.filter(|_| self.dice.one_in(20 * job.ranks)) {
            self.patterns.forget(slot);
        }
        let key = (step.cells_key, variant, bad.filter(mistakes::spoils_a_pattern));
        let pattern = slot.map(|slot| self.patterns.get(&client.world, slot, key, id, &call)).transpose()?;
        match kind {
            Kind::Begin => self.open.push_back((id, call.begin(&client.world)?)),
            Kind::Scatter => {
                // One that is made by mistake, in a gather's place, may be behind open rounds as that would be.
                let deadline = self.start_waiting(id, self.open.is_empty());
                let outcome = if let Some(particles) = &particles {
                    particles::deposit(&client.world, &call, particles, deadline)
                } else if accumulates {
                    call.accumulate(&client.world, self.dice.pick(&[1, 100, 100_000]), deadline)
                } else {
                    call.scatter(&client.world, pattern.as_ref(), deadline)
                };
                self.note_pattern(slot, outcome.is_ok());
                // If it was cancelled, this caller has been given the failure, and must go back to the failed step.
                self.wait_for_all()?;
                self.hear(id, outcome)?;
            }
            Kind::OnDemand => self.scatter_on_demand(call, bad)?,
            Kind::Gather | Kind::Boxes => {
                let deadline = self.start_waiting(id, self.open.is_empty());
                let (values, gathered) = call.gather(&client.world, pattern.as_ref(), deadline);
                self.note_pattern(slot, gathered.is_ok());
                if let (Ok(stats), true) = (&gathered, client.args.weigh) {
                    client.record.put("usage", typed::usage(self.round, stats));
                }
                // Those before it have their outcomes now, and the record has all in order.
                self.wait_for_all()?;
                self.hear_gather(gathered.map(drop), json!({"values": values}))?;
            }
        }
        Ok(())
    }

    fn must_checkpoint(&self) -> bool {
        checkpoints::is_due(self.client, self.next_step()) && self.saved_step != self.next_step()
    }

    fn checkpoint(&mut self) -> Result<()> {
        let (client, number) = (self.client, self.next_step());
        let count = if self.dice.one_in(6) { 0 } else { self.dice.below(3 * client.job.writes) };
        let (first, rounds) = (
            self.dice.below(1 << 48),
            Vec::from_iter(
                client.world.last_committed().map(|it| it.round).filter(|it| it.0 > self.lost_until),
            ),
        );
        let bytes = Vec::from_iter((first..first + count).flat_map(u64::to_ne_bytes));
        (self.calls, self.round, self.saved_step) = (self.calls + 1, self.round + 1, number);
        let made = json!({"call": self.calls, "step": number, "as": self.round, "hot": Step::new(client.job, number).hot_owner});
        client.record.put("call", both(made, json!({"items": [first, count], "pins": rounds})));
        let deadline = self.start_waiting(self.calls, true);
        let saved = client.world.checkpoint_bytes(number, &rounds, &bytes, 8, deadline);
        self.hear_gather(saved.map(drop), json!({}))
    }

    fn unstored_call(&self) -> Option<Unstored> {
        let is_due = self.client.args.more_calls && self.updated_step != self.next_step();
        is_due.then(|| Unstored::new(self.client.job, self.next_step()))?
    }

    fn update(&mut self, call: &Unstored) -> Result<()> {
        let (client, step, salt) = (self.client, self.next_step(), self.dice.below(1 << 48));
        self.updated_step = step;
        let halo = match call.update {
            Update::Interpolate => return self.interpolate(&call.step, salt),
            Update::Exchange | Update::Allgather | Update::Broadcast => None,
            Update::HaloCombine | Update::HaloFill => Some(self.halo.get(client, call)?),
            Update::ShortAllreduce | Update::LongAllreduce => None,
            Update::Shared => match self.share_nodes(call)? {
                None => return Ok(()),
                halo => halo,
            },
        };
        let (rounds, id) = (1 + u64::from(call.update == Update::LongAllreduce), self.calls + 1);
        self.announce(rounds, json!({"update": call.update, "array": salt}));
        let deadline = self.start_waiting(id, halo.is_some() || call.update.moves_records());
        let attempt = Attempt { client, call, id, step, salt, deadline };
        let updated = if call.update.moves_records() { attempt.send() } else { attempt.make(halo.as_ref()) };
        self.hear_rounds(rounds, updated.map(|digest| json!({"array": digest})))
    }

    /// This rank's particles, and the name of the mistake that they have now and then.
    fn particles<'s>(&mut self, step: &'s Step, variant: u64) -> (Particles<'s>, Option<&'static str>) {
        let mut all = Particles::new(step, self.client.world.rank() as u64, variant);
        let errs = self.dice.one_in(15 * self.client.job.ranks);
        let bad = errs.then(|| particles::spoil(&mut all, self.dice.bits())).map(|()| "position");
        (all, bad)
    }

    /// How many rounds it takes shows only afterwards, so more are announced.
    fn interpolate(&mut self, step: &Step, salt: u64) -> Result<()> {
        let (client, number, (all, bad)) = (self.client, self.next_step(), self.particles(step, salt));
        let last_call = self.calls + MOST_ROUNDS;
        for nth in 1..=MOST_ROUNDS {
            let made = json!({"call": self.calls + nth, "step": number, "as": self.round + nth, "hot": step.hot_owner});
            let given =
                json!({"update": Update::Interpolate, "array": salt, "bad": bad.filter(|_| nth == 1)});
            client.record.put("call", both(made, given));
        }
        self.note_wait(self.calls + 1, None);
        let ended = particles::interpolate(&client.world, step, &all, number, salt);
        // Later rounds may have failed already, but none can have gone through without this rank.
        let went_through = |nth: &u64| client.world.outcome(Round(self.round + nth), None).is_ok();
        let decided = client.world.status()?.decided.0 - self.round;
        let rounds =
            if ended.is_ok() { (1..=decided).take_while(went_through).count() as u64 } else { MOST_ROUNDS };
        assert!(rounds <= MOST_ROUNDS, "an interpolation took {rounds} rounds");
        self.hear_rounds(rounds, ended.map(|digest| json!({"array": digest})))
            .map(|()| self.calls = last_call)
    }

    /// None if one of its rounds has failed.
    fn share_nodes(&mut self, call: &Unstored) -> Result<Option<Halo>> {
        let world = &self.client.world;
        let ids = Vec::from_iter(call.places(world.rank() as u64).iter().filter_map(|it| it.node));
        self.announce(3, json!({}));
        self.note_wait(self.calls + 1, None);
        match world.shared(&ids) {
            Ok(halo) => self.hear_rounds(3, Ok(json!({}))).map(|()| Some(halo)),
            Err(error) => self.hear_rounds(3, Err(error)).map(|()| None),
        }
    }

    fn calls_in_step(&self) -> Option<Vec<Unstored>> {
        let is_due = self.client.args.in_steps && self.stepped_step != self.next_step();
        is_due.then(|| Unstored::within(self.client.job, self.next_step())).filter(|it| !it.is_empty())
    }

    /// Makes the `calls` within one `World::step`, which is recorded as a gather is. It may be behind open rounds.
    fn step(&mut self, calls: &[Unstored]) -> Result<()> {
        let (client, step) = (self.client, self.next_step());
        self.stepped_step = step;
        let nodes = match calls.iter().find(|it| it.update == Update::Shared) {
            Some(call) => match self.share_nodes(call)? {
                None => return Ok(()),
                halo => halo,
            },
            None => None,
        };
        let (grid, dice) = (self.halo.get(client, &calls[0])?, Dice::new(&[self.dice.bits()]));
        self.announce(1, json!({"calls in step": calls.len()}));
        (self.calls, self.round) = (self.calls + 1, self.round + 1);
        let is_behind = !self.open.is_empty();
        let ended = InStep { client, id: self.calls, step, grid, nodes, is_behind, dice }.make(calls);
        let ended = ended.map_err(|error| match error {
            Error::StepFailed { round, fault, .. } if is_behind && round.0 < self.round => {
                Error::Cancelled { behind: round, fault }
            }
            Error::StepFailed { round, fault, host } => Error::Failed { round, fault, host },
            other => other,
        });
        self.wait_for_all()?;
        self.hear_gather(ended, json!({}))
    }

    /// Records a call for each of the next `rounds`, which the library makes in one. The last has these `fields`.
    fn announce(&self, rounds: u64, fields: Value) {
        let step = self.next_step();
        for nth in 1..=rounds {
            let hot = Step::new(self.client.job, step).hot_owner;
            let made = json!({"call": self.calls + nth, "step": step, "as": self.round + nth, "hot": hot});
            self.client.record.put("call", if nth == rounds { both(made, fields.clone()) } else { made });
        }
    }

    /// Of those, any before a round that has failed went through, and any after it were never made.
    fn hear_rounds(&mut self, rounds: u64, ended: Result<Value>) -> Result<()> {
        let last_call = self.calls + rounds;
        let last = match ended {
            Ok(_) => u64::MAX,
            Err(Error::Failed { round, .. }) => round.0,
            Err(_) => 0,
        };
        (self.calls, self.round) = (self.calls + 1, self.round + 1);
        while self.calls < last_call && self.round < last {
            self.hear_gather(Ok(()), json!({}))?;
            (self.calls, self.round) = (self.calls + 1, self.round + 1);
        }
        let got = ended.as_ref().cloned().unwrap_or_default();
        self.hear_gather(ended.map(drop), got).map(|()| self.calls = last_call)
    }

    fn note_pattern(&self, slot: Option<usize>, committed: bool) {
        if let Some(slot) = slot {
            let used = json!({"call": self.calls, "committed": committed});
            self.client.record.put("pattern", both(used, self.patterns.describe(slot)));
        }
    }

    /// It is a gather, and a round that confirms the layout. A rank may name a box that sticks out, that overlaps others, or that leaves a gap.
    fn learn_boxes(&mut self, step: &Step, grid: &Grid) -> Result<()> {
        let client = self.client;
        let (mut mine, layout) = (grid.boxes[client.world.rank()].clone(), typed::layout(step, false));
        let is_some = (1..step.cells()).contains(&mine.iter().map(|it| it.end - it.start).product());
        let errs = is_some && client.deadline.is_none() && self.dice.one_in(5 * client.job.ranks);
        let spoilt = errs.then(|| self.dice.pick(&["sticks out", "overlaps", "gap"]));
        match spoilt {
            Some("sticks out") => mine[0].end = grid.shape[0] + 1,
            Some("overlaps") => mine = grid.shape.iter().map(|&extent| 0..extent).collect(),
            Some(_) => mine[0].end -= 1,
            None => {}
        }
        self.announce(1, json!({"box": spoilt.unwrap_or("right")}));
        (self.calls, self.round, self.gathers) = (self.calls + 1, self.round + 1, 1);
        self.announce(1, json!({}));
        let (gather, last_call, began) = (Round(self.round), self.calls + 1, now());
        let learn = |call| {
            self.note_wait(call, None);
            client.world.grid(&grid.shape, &mine, layout.order(), &grid.periodic)
        };
        let mut learnt = learn(self.calls);
        match learnt {
            Err(doubt @ Error::InDoubt { round, .. }) if round == gather => {
                if let Err(error) = self.settle(self.calls, round, doubt) {
                    return self.hear_failure(self.calls, error).map(|()| self.calls = last_call);
                }
                self.record_gather(json!({"round": round.0}));
                learnt = learn(last_call);
                while matches!(learnt, Err(Error::InDoubt { round, .. }) if round == gather) {
                    learnt = learn(last_call);
                }
            }
            Ok(_) | Err(Error::InDoubt { .. }) => self.pass_to_last_round(began),
            Err(Error::Failed { round, .. }) if round > gather => self.pass_to_last_round(began),
            Err(error) => return self.hear_failure(self.calls, error).map(|()| self.calls = last_call),
        }
        (self.calls, self.round) = (last_call, self.round + 1);
        let same = learnt.as_ref().ok().map(|it| it.clone().with_components(step.components) == layout);
        self.hear_gather(learnt.map(drop), same.map(|it| json!({"same layout": it})).unwrap_or_default())
    }

    /// Records that a grid's gather went through. The next round has had the same deadline, `since` the call began.
    fn pass_to_last_round(&self, since: f64) {
        let deadline = self.client.deadline.map(|it| it.as_secs_f64());
        self.client.record.put("wait", json!({"call": self.calls + 1, "deadline": deadline, "since": since}));
        self.record_gather(json!({"round": self.round}));
    }

    fn scatter_on_demand(&mut self, call: Call, bad: Option<&'static str>) -> Result<()> {
        let (client, id) = (self.client, self.calls);
        let mut callback = Callback::new(client, &mut self.dice, id, &call, bad);
        let deadline = self.start_waiting(id, bad != Some("panic"));
        let ended =
            catch_unwind(AssertUnwindSafe(|| call.scatter_from(&client.world, deadline, &mut callback)));
        let decided = ended.is_ok() || client.world.status()?.decided.0 >= self.round;
        let usage = ended.iter().flatten().next().map(|view| view.usage());
        client.record.put(
            "callback",
            both(callback.describe(), json!({"unwound": ended.is_err(), "decided": decided, "usage": usage})),
        );
        match ended {
            Ok(outcome) => self.hear(id, outcome),
            // The panic took the place of the error.
            Err(panic) if panic.is::<OnPurpose>() => {
                let known = client.world.outcome(Round(self.round), None);
                let known = known.map(|commit| commit.map_or(0, |it| it.tag));
                self.hear_without_block(id, Round(self.round), known)
            }
            Err(panic) => resume_unwind(panic),
        }
    }

    /// `got` is recorded if the round went through, also if the call was in doubt.
    fn hear_gather(&mut self, gathered: Result<()>, got: Value) -> Result<()> {
        let id = self.calls;
        let fields = match gathered {
            Ok(()) => json!({"round": self.round}),
            Err(doubt @ Error::InDoubt { round, .. }) => match self.settle(id, round, doubt) {
                Ok(0) => json!({"round": round.0}),
                Ok(tag) => json!({"round": round.0, "tag": tag}),
                Err(error) => return self.hear_failure(id, error),
            },
            Err(error) => return self.hear_failure(id, error),
        };
        self.record_gather(both(fields, got));
        Ok(())
    }

    fn record_gather(&self, fields: Value) {
        let (client, id) = (self.client, self.calls);
        let kept: Vec<_> = client.world.kept().iter().map(|commit| (commit.round.0, commit.tag)).collect();
        let last = client.world.last_committed().map(|commit| (commit.round.0, commit.tag));
        client
            .record
            .put("outcome", both(json!({"call": id, "gathered": true, "kept": kept, "last": last}), fields));
    }

    fn start_waiting(&mut self, call: u64, may_give_up: bool) -> Option<Duration> {
        let millis = self.dice.pick(&[1, 20, 100, 300, 1000]);
        let hasty = may_give_up && self.dice.one_in(4 * self.client.job.ranks);
        let deadline = hasty.then(|| Duration::from_millis(millis));
        self.note_wait(call, deadline);
        deadline
    }

    fn note_wait(&self, call: u64, deadline: Option<Duration>) {
        let seconds = deadline.or(self.client.deadline).map(|it| it.as_secs_f64());
        self.client.record.put("wait", json!({"call": call, "deadline": seconds}));
    }

    fn wait_for_oldest(&mut self) -> Result<()> {
        let Some((call, waiter)) = self.open.pop_front() else { return Ok(()) };
        let deadline = self.start_waiting(call, true);
        self.hear(call, waiter(deadline))
    }

    fn wait_for_all(&mut self) -> Result<()> {
        while !self.open.is_empty() {
            self.wait_for_oldest()?;
        }
        Ok(())
    }

    fn hear(&mut self, call: u64, outcome: Outcome) -> Result<()> {
        match outcome {
            Ok(view) => {
                if self.client.args.weigh {
                    self.client.record.put("usage", view.usage());
                }
                let fields = view.describe();
                drop(view);
                self.hear_commit(call, fields);
                Ok(())
            }
            Err(doubt @ Error::InDoubt { round, .. }) => self.hear_without_block(call, round, Err(doubt)),
            Err(error) => self.hear_failure(call, error),
        }
    }

    fn hear_commit(&mut self, call: u64, fields: Value) {
        self.client.record.put("outcome", both(json!({"call": call}), fields));
        (self.step, self.retrying) = (self.step + 1, false);
    }

    /// Takes a scatter's tag or error from `World::outcome`, and opens it if it committed.
    fn hear_without_block(&mut self, call: u64, round: Round, known: Result<u64>) -> Result<()> {
        let known = match known {
            Err(doubt @ Error::InDoubt { .. }) => self.settle(call, round, doubt),
            known => known,
        };
        match known {
            Ok(tag) => self.hear_commit(call, json!({"round": round.0, "tag": tag})),
            Err(error) => return self.hear_failure(call, error),
        }
        let (client, step) = (self.client, Step::new(self.client.job, self.step));
        reader::note_open(client, round.0, now(), &typed::open(&client.world, round.0, &step));
        Ok(())
    }

    /// Asks until a round in doubt has an outcome, and gives its tag if it committed.
    fn settle(&self, call: u64, round: Round, mut doubt: Error) -> Result<u64> {
        loop {
            self.client.record.put("doubt", both(json!({"call": call}), describe(&doubt)));
            match self.client.world.outcome(round, Some(Duration::from_millis(700))) {
                Err(again @ Error::InDoubt { .. }) => doubt = again,
                known => return known.map(|commit| commit.map_or(0, |it| it.tag)),
            }
        }
    }

    fn hear_failure(&mut self, call: u64, error: Error) -> Result<()> {
        let client = self.client;
        if error.fault().is_none() {
            return Err(error);
        }
        let last = client.world.last_committed().map(|commit| (commit.round.0, commit.tag));
        client.record.put("outcome", both(json!({"call": call, "last": last}), describe(&error)));
        let Error::Failed { round, fault, .. } = error else { return Ok(()) };
        self.wait_for_all()?;
        (self.round, self.gathers, self.saved_step, self.retrying) = (round.0, 0, 0, true);
        (self.updated_step, self.stepped_step) = (0, 0);
        match fault {
            // Some rank's time is up. Following it spares the ranks a common clock.
            Fault::Mismatch { field: Field::Call, its, others, .. }
                if format!("{its} {others}").contains("close") =>
            {
                client.closing.store(true, Relaxed);
            }
            Fault::BadInput { what, .. } if what.to_string().contains("block is lost") => {
                self.lost_until = round.0
            }
            Fault::HistoryLost { .. } => self.step = last.map_or(0, |(_, tag)| tag),
            // A rank that lags must not rest, or it would hold up the others.
            Fault::Unreachable { .. } | Fault::Disk { .. } if client.world.status()?.decided == round => {
                sleep(Duration::from_millis(100));
            }
            _ => {}
        }
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        self.client.closing.store(true, Relaxed);
        reader::open_all_kept(self.client);
        loop {
            self.calls += 1;
            self.client.record.put("call", json!({"call": self.calls, "close": true}));
            self.note_wait(self.calls, None);
            let closed = match self.client.world.close() {
                Err(doubt @ Error::InDoubt { round, .. }) if self.client.deadline.is_some() => {
                    self.settle(self.calls, round, doubt).map(drop)
                }
                known => known,
            };
            match closed {
                Ok(()) => break,
                Err(error) => self.hear_failure(self.calls, error)?,
            }
        }
        self.client.record.put("closed", json!({}));
        Ok(())
    }
}
