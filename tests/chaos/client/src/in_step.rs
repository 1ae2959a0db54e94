//! Makes calls of halos and `allreduce` within one `World::step`, and records what each was given and gave.

use crate::Client;
use crate::record::{both, describe};
use crate::typed::{self, Bits, by_type};
use chaos_workload::{Dice, Type, Unstored, Update, digest};
use coscatter::{Error, Halo, Options, Result};
use serde_json::json;
use std::thread::sleep;
use std::time::Duration;

/// One try of a step.
pub struct InStep<'a> {
    pub client: &'a Client,
    /// The record's number for its round.
    pub id: u64,
    pub step: u64,
    pub grid: Halo,
    pub nodes: Option<Halo>,
    /// Behind open rounds it could be in doubt of a round that it never becomes, so it sets no deadline.
    pub is_behind: bool,
    pub dice: Dice,
}

/// Waits for a call that has been begun.
type Waiter<'a> = Box<dyn FnOnce() -> Result<()> + 'a>;

impl<'a> InStep<'a> {
    /// Gives what the commit gave. Now and then this rank makes a mistake in one of the `calls`.
    pub fn make(mut self, calls: &[Unstored]) -> Result<()> {
        let (client, id) = (self.client, self.id);
        let errs_at =
            self.dice.one_in(6 * client.job.ranks).then(|| self.dice.below(calls.len() as u64) as usize);
        let (step, mut begun, mut is_sound) = (client.world.step()?, Vec::<Waiter>::new(), true);
        for (nth, call) in calls.iter().enumerate() {
            // It computes, and its neighbours run ahead.
            if self.dice.one_in(8 * client.job.ranks) {
                sleep(Duration::from_millis(self.dice.below(60)));
            }
            let mistake = (errs_at == Some(nth))
                .then(|| self.dice.pick(&["tag in a step", "calls in a step", "error"]));
            if let Some(did) = mistake {
                client.record.put("misdeed", json!({"call": id, "did": did}));
                is_sound = false;
            }
            let made = match mistake {
                Some("calls in a step") => break,
                Some("error") => {
                    self.start_waiting(false);
                    Err(self.grid.refuse("on purpose")).inspect_err(|error| note_error(client, id, error))
                }
                _ => {
                    let (tag, salt) = (self.step + mistake.map_or(0, |_| 1), self.dice.below(1 << 48));
                    let given = json!({"call": id, "nth": nth, "array": salt, "update": call.update, "sound": is_sound});
                    client.record.put("given in step", given);
                    by_type!(call.step.ty, make_as(&mut self, call, nth, [tag, salt]))
                        .map(|it| begun.extend(it))
                }
            };
            let waits = made.is_ok() && !begun.is_empty() && !self.commits_first() && self.dice.one_in(2);
            let waited = waits.then(|| {
                self.start_waiting(false);
                begun.swap_remove(self.dice.below(begun.len() as u64) as usize)()
            });
            if made.and(waited.unwrap_or(Ok(()))).is_err() {
                // No further wait is recorded, since the commit must give the same error at once.
                return end(client, id, step.commit().map(drop), begun);
            }
        }
        let deadline = self.start_waiting(true);
        end(client, id, step.commit_within(deadline).map(drop), begun)
    }

    /// In these steps no rank waits for a halo before its commit, so only the vote waits for the letters.
    fn commits_first(&self) -> bool {
        self.step % 5 == 2
    }

    fn start_waiting(&mut self, may_give_up: bool) -> Option<Duration> {
        let hasty = may_give_up && !self.is_behind && self.dice.one_in(30 * self.client.job.ranks);
        let deadline = hasty.then(|| Duration::from_millis(self.dice.pick(&[1, 5, 20, 300])));
        let seconds = deadline.or(self.client.deadline).map(|it| it.as_secs_f64());
        self.client.record.put("wait", json!({"call": self.id, "deadline": seconds}));
        deadline
    }
}

/// The calls that are still `begun` are waited for after the commit.
fn end(client: &Client, id: u64, committed: Result<()>, begun: Vec<Waiter>) -> Result<()> {
    committed.as_ref().err().inspect(|error| note_error(client, id, error));
    begun.into_iter().for_each(|wait| _ = wait());
    committed
}

fn note_error(client: &Client, id: u64, error: &Error) {
    client.record.put("error in step", both(json!({"call": id}), describe(error)));
}

/// Makes the call, or only begins it.
fn make_as<'a, T: Bits>(
    within: &mut InStep<'a>,
    call: &Unstored,
    nth: usize,
    [tag, salt]: [u64; 2],
) -> Result<Option<Waiter<'a>>> {
    let (client, id, op) = (within.client, within.id, typed::op(call.step.op));
    let values = call.values(salt, call.places(client.world.rank() as u64).len());
    let (given, mut array) =
        (digest(values.iter().copied()), Vec::from_iter(values.into_iter().map(T::from)));
    let note = move |ended: Result<()>, array: &[T]| {
        let left = digest(array.iter().map(T::bits));
        match &ended {
            Ok(()) => client.record.put("got in step", json!({"call": id, "nth": nth, "array": left})),
            Err(error) => {
                note_error(client, id, error);
                client.record.put("field after an error", json!({"call": id, "given": given, "left": left}));
            }
        }
        ended
    };
    let (halo, op) = match call.update {
        Update::HaloCombine => (within.grid.tag(tag), Some(op)),
        Update::HaloFill => (within.grid.tag(tag), None),
        Update::Shared => (within.nodes.as_ref().expect("they are shared first").tag(tag), Some(op)),
        Update::Exchange | Update::Allgather | Update::Broadcast => {
            let records = client.world.records().tag(tag);
            let records = within.start_waiting(true).map_or(records, |deadline| records.deadline(deadline));
            let sent = crate::unstored::send(records, call, &mut call.records(salt));
            let sent = sent.inspect_err(|error| note_error(client, id, error))?;
            client.record.put("got in step", json!({"call": id, "nth": nth, "array": sent}));
            return Ok(None);
        }
        Update::Interpolate => unreachable!("no step has one among its calls"),
        Update::ShortAllreduce | Update::LongAllreduce => {
            let options = Options::new().tag(tag);
            let options = within.start_waiting(true).map_or(options, |deadline| options.deadline(deadline));
            let reduced = client.world.allreduce_with(op, &array, options).map(|totals| array = totals);
            return note(reduced, &array).map(|()| None);
        }
    };
    if within.commits_first() || within.dice.one_in(3) {
        within.start_waiting(false);
        let pending =
            halo.begin_each(&[op], [&mut array]).map_err(|error| note(Err(error), &array).unwrap_err())?;
        return Ok(Some(Box::new(move || note(pending.wait([&mut array]).map(drop), &array))));
    }
    let halo = within.start_waiting(true).map_or(halo.clone(), |deadline| halo.deadline(deadline));
    note(halo.combine_each(&[op], [&mut array]).map(drop), &array).map(|()| None)
}
