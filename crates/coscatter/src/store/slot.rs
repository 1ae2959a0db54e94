//! One copy of a rank's saved state, as it lies in a state file.
//!
//! It is the format's header, a checksum (4 bytes), a length (4), the id (8), the number of saves (8) and the state.
//! A slot of any release is read, and only the present format is written.

use super::format::STATE_FORMAT;
use super::upgrade::Release;
use bytes::{Buf, BufMut};
use coscatter_base::codec::checksum;
use std::borrow::Cow;

pub(super) const HEADER_BYTES: usize = 24;

#[derive(Debug, PartialEq)]
pub(super) struct Slot<'a> {
    pub id: u64,
    /// With none, there is no state.
    pub saves: u64,
    /// In the present format.
    pub state: Cow<'a, [u8]>,
}

impl Slot<'_> {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![0; 4];
        bytes.put_u32_le(self.state.len() as u32);
        bytes.put_u64_le(self.id);
        bytes.put_u64_le(self.saves);
        bytes.put_slice(&self.state);
        let sum = checksum(&bytes[4..]);
        bytes[..4].copy_from_slice(&sum.to_le_bytes());
        [&STATE_FORMAT.header()[..], &bytes].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Slot<'_>> {
        match intact(bytes)? {
            (slot @ Slot { saves: 1.., .. }, Some(release), _) => {
                Some(Slot { state: release.state(&slot.state).ok()?.into(), ..slot })
            }
            (slot, ..) => Some(slot),
        }
    }

    /// How many of these bytes are an intact slot, in whatever format they have.
    pub fn length(bytes: &[u8]) -> Option<usize> {
        intact(bytes).map(|(.., length)| length)
    }

    /// Whether a slot is intact, and yet can't be upgraded. It must not be taken for a damaged one.
    pub fn is_unreadable(bytes: &[u8]) -> bool {
        intact(bytes).is_some() && Slot::decode(bytes).is_none()
    }
}

/// The slot with its state as it was written, the earlier release that wrote it, and its length.
fn intact(bytes: &[u8]) -> Option<(Slot<'_>, Option<Release>, usize)> {
    let (release, body) = STATE_FORMAT.split(bytes);
    let (mut header, rest) = body.split_at_checked(HEADER_BYTES)?;
    let (sum, state) = (header.get_u32_le(), rest.get(..header.get_u32_le() as usize)?);
    let slot = Slot { id: header.get_u64_le(), saves: header.get_u64_le(), state: state.into() };
    let length = bytes.len() - rest.len() + state.len();
    (checksum(&body[4..HEADER_BYTES + state.len()]) == sum).then_some((slot, release, length))
}
