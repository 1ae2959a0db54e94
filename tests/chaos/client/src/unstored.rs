//! Makes the calls of halos and shared nodes, `allreduce` and those that move records, on an array of this rank's own.

use crate::Client;
use crate::record::{both, describe};
use crate::typed::{self, Bits, by_type};
use chaos_workload::{Item, Type, Unstored, Update, digest, digest_of_arrival};
use coscatter::{Error, Halo, Options, Records, Result};
use serde_json::json;
use std::time::Duration;

/// One call of the library's.
pub struct Attempt<'a> {
    pub client: &'a Client,
    pub call: &'a Unstored,
    /// The record's number for its first round.
    pub id: u64,
    pub step: u64,
    pub salt: u64,
    pub deadline: Option<Duration>,
}

/// The halo of the last grid, which lasts through failures and others' restarts.
#[derive(Default)]
pub struct GridHalo(Option<(u64, Halo)>);

impl GridHalo {
    pub fn get(&mut self, client: &Client, call: &Unstored) -> Result<Halo> {
        if let Some((_, halo)) = self.0.as_ref().filter(|(key, _)| *key == call.grid_key) {
            return Ok(halo.clone());
        }
        let halo =
            client.world.halo(&typed::grid_layout(&call.grid, false), &call.ghosts, &call.grid.periodic)?;
        Ok(self.0.insert((call.grid_key, halo)).1.clone())
    }
}

impl Attempt<'_> {
    /// Gives the digest of the array afterwards. Without a `halo` it is an `allreduce`.
    pub fn make(&self, halo: Option<&Halo>) -> Result<u64> {
        by_type!(self.call.step.ty, make_as(self, halo))
    }

    /// The same for a call that moves records, which it sees through any doubt.
    pub fn send(&self) -> Result<u64> {
        const AGAIN: Duration = Duration::from_millis(700);
        let Attempt { client, call, id, step, salt, deadline } = *self;
        let (records, mut given) = (client.world.records().tag(step), call.records(salt));
        let mut ended = send(deadline.map_or(records, |it| records.deadline(it)), call, &mut given);
        while let Err(doubt @ Error::InDoubt { round, .. }) = ended {
            client.record.put("doubt", both(json!({"call": id}), describe(&doubt)));
            ended = match call.update {
                Update::Broadcast => {
                    client.world.outcome(round, Some(AGAIN)).map(|_| digest_of_arrival(&[], &given.1))
                }
                _ => send(records.deadline(AGAIN), call, &mut given).map_err(|error| match error {
                    // The record has both as one call.
                    Error::Cancelled { behind, fault } if behind == round => {
                        Error::Failed { round, fault, host: String::new() }
                    }
                    other => other,
                }),
            };
        }
        ended
    }
}

fn make_as<T: Bits>(attempt: &Attempt, halo: Option<&Halo>) -> Result<u64> {
    let Attempt { client, call, id, step, salt, deadline } = *attempt;
    let given = call.values(salt, call.places(client.world.rank() as u64).len());
    let (mut array, op) = (Vec::from_iter(given.iter().copied().map(T::from)), typed::op(call.step.op));
    let Some(halo) = halo.map(|it| it.tag(step)) else {
        return Ok(digest(
            client.world.allreduce_with(op, &array, Options::new().tag(step))?.iter().map(T::bits),
        ));
    };
    let halo = deadline.map_or(halo.clone(), |deadline| halo.deadline(deadline));
    let mut ended = match (call.update, salt % 3) {
        (Update::HaloFill, 0) => halo.begin_fill([&mut array]).and_then(|it| it.wait([&mut array])),
        (Update::HaloFill, _) => halo.fill([&mut array]),
        (_, 0) => halo.begin(op, [&mut array]).and_then(|it| it.wait([&mut array])),
        _ => halo.combine(op, [&mut array]),
    };
    while let Err(error) = ended {
        let (given, left) = (digest(given.iter().copied()), digest(array.iter().map(T::bits)));
        client.record.put("field after an error", json!({"call": id, "given": given, "left": left}));
        if !matches!(error, Error::InDoubt { .. }) {
            return Err(error);
        }
        client.record.put("doubt", both(json!({"call": id}), describe(&error)));
        ended = halo.deadline(Duration::from_millis(700)).resume([&mut array]);
    }
    Ok(digest(array.iter().map(T::bits)))
}

/// Makes an exchange, an allgather or a broadcast, and gives the digest of what arrived. `given` is what `Unstored::records` gave.
pub fn send(records: Records, call: &Unstored, (ranks, items): &mut (Vec<u64>, Vec<Item>)) -> Result<u64> {
    let arrived = match call.update {
        Update::Broadcast => {
            return records.broadcast(call.root(), items).map(|()| digest_of_arrival(&[], items));
        }
        Update::Exchange => records.exchange(ranks, items)?,
        _ => records.allgather(items)?,
    };
    Ok(digest_of_arrival(arrived.counts(), &arrived))
}
