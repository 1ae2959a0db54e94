//! Counts the frames between hosts by what they are for.

use anyhow::Result;
use coscatter_core::channel::Frame;
use coscatter_core::model::Type;
use coscatter_core::node::Cargo;
use std::collections::BTreeMap;

/// What a frame is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// The survey, the plan, votes, the log or a heartbeat.
    Control,
    /// An acknowledgement, a probe or its echo.
    Acknowledgement,
    /// A message of the exchange.
    Exchange(Cargo),
}

/// The frames between hosts: how many, by sender, receiver and purpose.
#[derive(Debug, Default)]
pub struct Traffic {
    /// The counts.
    pub frames: BTreeMap<(usize, usize, Purpose), u64>,
}

impl Traffic {
    /// What one host has sent another frames for.
    pub fn purposes(&self, from: usize, to: usize) -> impl Iterator<Item = Purpose> {
        let keys = self.frames.range((from, to, Purpose::Control)..(from, to + 1, Purpose::Control));
        keys.map(|(&(.., purpose), _)| purpose)
    }

    pub(super) fn note(&mut self, from: usize, to: usize, frame: &Frame) -> Result<()> {
        if from != to {
            let purpose = match crate::trace::is_numbered(frame) {
                true => Cargo::of(&frame.payload, Type::F64)?.map_or(Purpose::Control, Purpose::Exchange),
                false => Purpose::Acknowledgement,
            };
            *self.frames.entry((from, to, purpose)).or_default() += 1;
        }
        Ok(())
    }
}
