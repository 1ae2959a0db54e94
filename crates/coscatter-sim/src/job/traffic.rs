//! Counts the frames between hosts by what they are for.

use anyhow::Result;
use coscatter_base::Type;
use coscatter_channel::Frame;
use coscatter_core::node::Cargo;
use std::borrow::Cow;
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
    /// By the ends of a channel: the fragments so far of a message, and their number. Only the whole shows what they are for.
    partial: BTreeMap<Vec<u8>, (Vec<u8>, u64)>,
}

impl Traffic {
    /// What one host has sent another frames for.
    pub fn purposes(&self, from: usize, to: usize) -> impl Iterator<Item = Purpose> {
        let keys = self.frames.range((from, to, Purpose::Control)..(from, to + 1, Purpose::Control));
        keys.map(|(&(.., purpose), _)| purpose)
    }

    pub(super) fn note(&mut self, from: usize, to: usize, frame: &Frame) -> Result<()> {
        if from == to {
            return Ok(());
        }
        let (ends, has_more) = (&frame.header[8..32], frame.header[7] & 1 != 0);
        let is_bulk = frame.header[4] == 1;
        let (mut message, mut frames) = (Cow::Borrowed(&frame.payload[..]), 1);
        if is_bulk && let Some((begun, before)) = self.partial.remove(ends) {
            (message, frames) = ([&begun[..], &message].concat().into(), before + 1);
        }
        if has_more {
            self.partial.insert(ends.to_vec(), (message.into_owned(), frames));
            return Ok(());
        }
        let purpose = match crate::trace::is_numbered(frame) {
            true => Cargo::of(&message.into_owned().into(), Type::F64)?
                .map_or(Purpose::Control, Purpose::Exchange),
            false => Purpose::Acknowledgement,
        };
        *self.frames.entry((from, to, purpose)).or_default() += frames;
        Ok(())
    }
}
