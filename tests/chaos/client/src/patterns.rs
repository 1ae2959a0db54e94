//! The two patterns that a rank holds. They outlive failures and other ranks' restarts.

use crate::typed::Call;
use coscatter::{Pattern, Result, World};
use serde_json::{Value, json};

/// What tells a pattern's indices: its steps' key, the variant, and a mistake that is in them.
pub type Key = (u64, u64, Option<&'static str>);

struct Held {
    key: Key,
    pattern: Pattern,
    made_in_call: u64,
    values: usize,
}

#[derive(Default)]
pub struct Patterns([Option<Held>; 2]);

impl Patterns {
    pub fn forget(&mut self, slot: usize) {
        self.0[slot] = None;
    }

    /// The pattern in this slot, made from the call unless it has the call's indices already.
    pub fn get(&mut self, world: &World, slot: usize, key: Key, id: u64, call: &Call) -> Result<Pattern> {
        let held = match self.0[slot].take().filter(|it| it.key == key) {
            Some(held) => held,
            None => {
                let values =
                    call.indices.len() / call.layout.dimensions() * call.layout.components() as usize;
                Held { key, pattern: call.pattern(world)?, made_in_call: id, values }
            }
        };
        Ok(self.0[slot].insert(held).pattern.clone())
    }

    /// The size of one, and of both.
    pub fn describe(&self, slot: usize) -> Value {
        let Some(Held { pattern, made_in_call, values, .. }) = &self.0[slot] else { return json!({}) };
        let both: usize = self.0.iter().flatten().map(|it| it.pattern.bytes()).sum();
        let block = pattern.layout().largest_block() * u64::from(pattern.layout().components());
        json!({"made in": made_in_call, "bytes": pattern.bytes(), "values": values, "block": block, "both": both})
    }
}
