//! Makes writes on demand. It may be slow, fail, panic, or give other writes when it is asked again.

use crate::Client;
use crate::record::{describe, now};
use crate::typed::{Bits, Call, Outcome, by_type};
use chaos_workload::{Dice, Type};
use coscatter::{Chunk, Op, Round, World};
use serde_json::{Value, json};
use std::ops::Range;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

/// What a callback panics with.
pub struct OnPurpose;

pub struct Callback<'a> {
    client: &'a Client,
    call: u64,
    pub items: usize,
    /// The writes of each item but the last, which has what is left.
    each: usize,
    mistake: Option<&'static str>,
    /// The item at which it naps or makes its mistake.
    snag: usize,
    nap_seconds: f64,
    fickle: bool,
    /// Whether it calls the world, which it may not.
    meddles: bool,
    /// Where the next range should start.
    next: usize,
    passes: usize,
    disorder: Option<Range<usize>>,
}

/// A file that holds the seconds for which this rank's next callback is to be slow.
pub fn order(client: &Client) -> PathBuf {
    client.args.records.join(format!("slow-callback-{}", client.world.rank()))
}

impl<'a> Callback<'a> {
    pub fn new(
        client: &'a Client,
        dice: &mut Dice,
        id: u64,
        call: &Call,
        mistake: Option<&'static str>,
    ) -> Self {
        let each = dice.pick(&[1, 3, 8]);
        let items = call.indices.len() / call.layout.dimensions() / each + 1;
        let ranks = client.job.ranks;
        Callback {
            client,
            call: id,
            items,
            each,
            mistake,
            snag: dice.below(items as u64) as usize,
            nap_seconds: if dice.one_in(3 * ranks) { dice.pick(&[0.02, 0.05, 0.2]) } else { 0.0 },
            fickle: dice.one_in(2 * ranks),
            meddles: dice.one_in(10),
            next: 0,
            passes: 0,
            disorder: None,
        }
    }

    pub fn make<T: Bits>(
        &mut self,
        range: Range<usize>,
        out: &mut Chunk<'_, i64, T>,
        call: &Call,
        values: &mut [T],
    ) -> Result<(), &'static str> {
        if range.start != self.next || range.end > self.items {
            self.disorder.get_or_insert(range.clone());
        }
        self.next = range.end % self.items;
        self.passes += usize::from(range.start == 0);
        if self.fickle && self.passes == 2 && range.start == 0 && !values.is_empty() {
            values[0] = T::from(values[0].bits() ^ 1);
            self.confess("change");
        }
        let (dimensions, components) = (call.layout.dimensions(), call.layout.components() as usize);
        for item in range {
            if item == self.snag {
                self.meddle(call);
                self.stumble()?;
            }
            let part = |width: usize, all: usize| {
                item * self.each * width..if item + 1 == self.items {
                    all
                } else {
                    (item + 1) * self.each * width
                }
            };
            let indices = &call.indices[part(dimensions, call.indices.len())];
            match (indices, &values[part(components, values.len())]) {
                (&[cell], &[value]) if dimensions * components == 1 => out.push(cell, value),
                (indices, values) => out.extend(indices, values),
            }
        }
        Ok(())
    }

    fn meddle(&mut self, call: &Call) {
        if std::mem::take(&mut self.meddles) {
            let world = &self.client.world;
            let errors = [
                world.scatter::<i64, i64>(&call.layout, Op::Sum, &[], &[]).err(),
                world.gather::<i64, i64>(&call.layout, &[], &[]).err(),
                world.outcome(Round(1), None).err(),
            ];
            let got = errors.map(|it| it.as_ref().map(|error| describe(error)["error"].clone()));
            self.client.record.put("meddled", json!({"call": self.call, "got": got}));
        }
    }

    fn stumble(&mut self) -> Result<(), &'static str> {
        let (order, began) = (order(self.client), now());
        let ordered = std::fs::read_to_string(&order).ok().and_then(|text| text.parse::<f64>().ok());
        let seconds = ordered.unwrap_or(std::mem::take(&mut self.nap_seconds));
        if seconds > 0.0 {
            self.client.record.put("nap", json!({"call": self.call}));
            while now() < began + seconds && (ordered.is_none() || order.exists()) {
                sleep(Duration::from_millis(10));
            }
            if ordered.is_some() {
                std::fs::remove_file(order).ok();
            }
            self.client.record.put("napped", json!({"call": self.call}));
        }
        match self.mistake {
            Some("error") => {
                self.confess("error");
                Err("the callback fails on purpose")
            }
            Some("panic") => {
                self.confess("panic");
                // This passes the hook by, so a panic in the log is still the library's.
                std::panic::resume_unwind(Box::new(OnPurpose))
            }
            _ => Ok(()),
        }
    }

    /// Recorded at once, since the process may not live to see the outcome.
    fn confess(&self, what: &str) {
        self.client.record.put("misdeed", json!({"call": self.call, "did": what}));
    }

    /// How it was called.
    pub fn describe(&self) -> Value {
        json!({"call": self.call, "passes": self.passes, "next": self.next, "disorder": self.disorder})
    }
}

impl Call {
    pub fn scatter_from(self, world: &World, deadline: Option<Duration>, callback: &mut Callback) -> Outcome {
        by_type!(self.ty, scatter_from_as(self, world, deadline, callback))
    }
}

fn scatter_from_as<T: Bits>(
    call: Call,
    world: &World,
    deadline: Option<Duration>,
    callback: &mut Callback,
) -> Outcome {
    let (mut values, options, items) = (call.typed::<T>(), call.options(deadline), callback.items);
    let make = |range, out: &mut Chunk<'_, i64, T>| callback.make(range, out, &call, &mut values);
    Ok(Box::new(world.scatter_from_with(&call.layout, call.op, items, make, options)?))
}
