//! Reads what earlier releases have stored: a chain of steps, each from one frozen format to the next.
//!
//! A state and a block's label pass through the chain whenever they are read, and no file is converted. So an upgrade
//! needs no room and has no halfway point. The first write switches the state, and old blocks go as their rounds expire.
//!
//! Each module says how its format differs from the next, and the last one builds the types of today. Postcard writes
//! fields one after another, so a tuple has the bytes of a struct, and `()` has none.
//!
//! What all formats share is not frozen here, but held still by the fixtures in `tests/stores`: the framing of slots and
//! blocks, pieces, layouts' digests, `Spec` and `Fault`. Their enums may only grow at the end.

#[cfg(test)]
mod tests;
mod v2;
mod v4;
mod v5;
mod v6;

use bytes::Bytes;
use coscatter_base::codec::{decode, decode_prefix, encode};
use coscatter_base::{Malformed, Spec};
use coscatter_control::history::state::Memory;
use coscatter_control::upgraded_state;
use coscatter_core::Label;

/// A format that an earlier release wrote. Formats 1 and 3 were never released.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum Release {
    /// Format 2, but its files have no headers, its stores no name, and its blocks no first index.
    Unversioned,
    Format2,
    Format4,
    Format5,
    /// Only its state differs from that of today.
    Format6,
}

impl Release {
    /// The one with this version in its headers.
    pub fn of(version: u32) -> Option<Release> {
        match version {
            2 => Some(Release::Format2),
            4 => Some(Release::Format4),
            5 => Some(Release::Format5),
            6 => Some(Release::Format6),
            _ => None,
        }
    }

    /// Its saved state, in the present format.
    pub fn state(self, bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
        match self.memory(bytes)? {
            (memory, members) if self == Release::Format5 && !members.is_empty() => {
                v5::state(&memory, members)
            }
            (memory, members) if self == Release::Format6 && !members.is_empty() => {
                v6::state(&memory, members)
            }
            // Before format 5 only claims follow, and their processes cannot talk to this version.
            // A later release that has upgraded such a state has written its memory alone.
            (memory, _) => Ok(upgraded_state(&memory, Default::default(), None)),
        }
    }

    /// The first record of one of its blocks, in the present format.
    pub fn label(self, bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
        let v5::Label { spec, values, memory } = decode(bytes)?;
        let memory = encode(&self.memory(&memory)?.0).into();
        Ok(encode(&Label { spec: self.spec(spec), values, subarray: None, memory }))
    }

    /// The record that its blocks lack at their ends. An empty one says that no first index was recorded.
    pub fn added_record(self) -> Option<Bytes> {
        (self == Release::Unversioned).then(Bytes::new)
    }

    /// The memory at the start of `bytes`, and what follows it.
    fn memory(self, bytes: &[u8]) -> Result<(Memory, &[u8]), Malformed> {
        let (old, rest) = match self {
            Release::Unversioned | Release::Format2 => {
                decode_prefix(bytes).map(|(old, rest)| (v4::upgrade(v2::upgrade(old)), rest))?
            }
            Release::Format4 => decode_prefix(bytes).map(|(old, rest)| (v4::upgrade(old), rest))?,
            Release::Format5 => decode_prefix(bytes)?,
            Release::Format6 => return decode_prefix(bytes),
        };
        Ok((v5::upgrade(old, |spec| self.spec(spec)), rest))
    }

    /// Complex sums came with format 4, and only that one stored them like real ones.
    fn spec(self, spec: Spec) -> Spec {
        if self == Release::Format4 { v4::mark_if_ambiguous(spec) } else { spec }
    }
}
