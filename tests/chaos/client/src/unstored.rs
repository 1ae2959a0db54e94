//! Makes the calls of halos and shared nodes, and `allreduce`, on an array of this rank's own.

use crate::Client;
use crate::record::{both, describe};
use crate::typed::{self, Bits, by_type};
use chaos_workload::{Type, Unstored, Update, digest};
use coscatter::{Error, Halo, Options, Result};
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
