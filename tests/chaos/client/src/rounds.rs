//! The collective calls. Steps are tried in order until each commits, and a round's tag is its step.

use crate::record::{both, describe, now};
use crate::typed::{self, Call, Outcome, Waiter};
use crate::{Client, reader, watch};
use chaos_workload::{Dice, Step};
use coscatter::{Error, Fault, Field, Op, Result, Round};
use serde_json::json;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

struct Rounds<'a> {
    client: &'a Client,
    dice: Dice,
    calls: u64,
    /// The last step known to have committed, and the last round heard of.
    step: u64,
    round: u64,
    retrying: bool,
    open: VecDeque<(u64, Waiter)>,
}

/// Returns once the job is closed, or with an error that ends this rank.
pub fn run(client: &Client) -> Result<()> {
    let mut rounds = Rounds {
        client,
        dice: Dice::new(&[client.job.seed, client.world.rank() as u64, now().to_bits()]),
        calls: 0,
        step: client.world.last_committed().map_or(0, |commit| commit.tag),
        round: client.world.status()?.decided.0,
        retrying: false,
        open: VecDeque::new(),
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
        if rounds.open.is_empty() && rounds.dice.one_in(2) {
            rounds.scatter()?;
            continue;
        }
        let depth = if over { 0 } else { 1 + rounds.dice.below(client.keep - 1) as usize };
        while rounds.open.len() < depth {
            let call = rounds.prepare();
            rounds.open.push_back((rounds.calls, call.begin(&client.world)?));
        }
        rounds.wait_for_oldest()?;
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

    /// Makes no call while a file beside the records says so, once its open rounds are decided.
    fn hold_back(&mut self) -> Result<()> {
        let order = self.client.args.records.join(format!("hold-{}", self.client.world.rank()));
        if !order.exists() {
            return Ok(());
        }
        while !self.open.is_empty() {
            self.wait_for_oldest()?;
        }
        self.client.record.put("holding", json!({"held": true}));
        while order.exists() {
            sleep(Duration::from_millis(10));
        }
        self.client.record.put("holding", json!({"held": false}));
        Ok(())
    }

    /// Makes and records the next call, now and then with a mistake in it.
    fn prepare(&mut self) -> Call {
        let (job, rank) = (self.client.job, self.client.world.rank() as u64);
        let ahead = 1 + self.open.len() as u64;
        let number = self.step + ahead;
        let step = Step::new(job, number);
        // Few ranks vary a retry, so that the checker can try all choices of one whose record is lost.
        let variant = if self.retrying && (rank + number).is_multiple_of(4) { self.dice.below(2) } else { 0 };
        let apart = self.client.args.weigh;
        let mut call = Call::new(&step, number, step.input(rank, variant, apart), apart);
        let mistakes = ["index", "lengths", "tag", "op", "fill"];
        // A rank that is alone has nobody to differ from.
        let mistakes = if job.ranks == 1 { &mistakes[..2] } else { &mistakes };
        let bad = self.dice.one_in(60 * job.ranks).then(|| self.dice.pick(mistakes));
        match bad {
            Some("index") => {
                call.cells.push(step.cells());
                call.values.extend(vec![0; step.components as usize]);
            }
            Some("lengths") => call.values.push(0),
            Some("tag") => call.tag += (1 + rank) << 40,
            Some("op") => call.op = if call.op == Op::Max { Op::Min } else { Op::Max },
            Some(_) => call.fill = Some((1 << 30) + rank),
            None => {}
        }
        let mut attempts = self.client.attempts.lock().expect("no thread panics with it");
        attempts.insert(0, (self.round + ahead, number));
        attempts.truncate(6);
        self.calls += 1;
        let owns = !step.blocks[rank as usize].is_empty();
        // The cells and values as they were made, and once more in the types of the call.
        let bytes = 12 * call.cells.len() + 16 * call.values.len();
        let input = json!({"step": number, "variant": variant, "bad": bad, "hot": step.hot_owner});
        self.client
            .record
            .put("call", both(json!({"call": self.calls, "owns": owns, "bytes": bytes}), input));
        call
    }

    fn start_waiting(&mut self, call: u64) -> Option<Duration> {
        let millis = self.dice.pick(&[1, 20, 100, 300, 1000]);
        let deadline = self.dice.one_in(4 * self.client.job.ranks).then(|| Duration::from_millis(millis));
        self.note_wait(call, deadline);
        deadline
    }

    fn note_wait(&self, call: u64, deadline: Option<Duration>) {
        let seconds = deadline.or(self.client.deadline).map(|it| it.as_secs_f64());
        self.client.record.put("wait", json!({"call": call, "deadline": seconds}));
    }

    fn scatter(&mut self) -> Result<()> {
        let call = self.prepare();
        let deadline = self.start_waiting(self.calls);
        self.hear(self.calls, call.scatter(&self.client.world, deadline))
    }

    fn wait_for_oldest(&mut self) -> Result<()> {
        let Some((call, waiter)) = self.open.pop_front() else { return Ok(()) };
        let deadline = self.start_waiting(call);
        self.hear(call, waiter(deadline))
    }

    fn hear(&mut self, call: u64, outcome: Outcome) -> Result<()> {
        let (client, id) = (self.client, json!({"call": call}));
        if let (Ok(view), true) = (&outcome, client.args.weigh) {
            client.record.put("usage", view.usage());
        }
        let (round, fields) = match outcome {
            Ok(view) => (view.describe()["round"].as_u64().unwrap_or(0), view.describe()),
            Err(doubt @ Error::InDoubt { round, .. }) => match self.settle(call, round, doubt) {
                Ok(tag) => (round.0, json!({"round": round.0, "tag": tag})),
                Err(error) => return self.hear_failure(call, error),
            },
            Err(error) => return self.hear_failure(call, error),
        };
        let unseen = fields.get("block").is_none();
        client.record.put("outcome", both(id, fields));
        (self.round, self.step, self.retrying) = (round, self.step + 1, false);
        if unseen {
            reader::note_open(
                client,
                round,
                now(),
                &typed::open(&client.world, round, &Step::new(client.job, self.step)),
            );
        }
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
        while !self.open.is_empty() {
            self.wait_for_oldest()?;
        }
        (self.round, self.retrying) = (round.0, true);
        match fault {
            // Some rank's time is up. Following it spares the ranks a common clock.
            Fault::Mismatch { field: Field::Call, .. } => client.closing.store(true, Relaxed),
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
