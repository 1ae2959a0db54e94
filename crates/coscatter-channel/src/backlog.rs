//! What the throttle keeps for one peer: the bulk that waits, its window, and the fragments that have come.

use super::buffers::Buffers;
use super::clock::Wait;
use super::frame::{HEADER_BYTES, MAX_PAYLOAD_BYTES};
use super::outlet::Place;
use super::window::{FRAGMENT_BYTES, Usage, Window};
use bytes::Bytes;
use coscatter_base::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// What a frame's link has to say of it.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Receipt {
    #[default]
    Unwanted,
    Awaited,
    /// The peer's host has the frame, so it is no longer in flight.
    Given,
}

/// How a frame was sent.
#[derive(Clone, Copy, Default)]
pub(super) struct Timing {
    pub at: Time,
    pub place: Place,
    /// That of the peer's window.
    pub usage: Usage,
    /// It may have waited for a new link's handshake, so only a quick trip says anything about queues.
    pub is_first: bool,
    pub receipt: Receipt,
    /// Until then the peer may keep its acknowledgement for an answer.
    pub patient_until: Time,
}

impl Timing {
    pub fn at(at: Time) -> Timing {
        Timing { at, ..Timing::default() }
    }
}

/// One peer's part.
#[derive(Default)]
pub(super) struct Backlog {
    /// What is left of each message, and whether its acknowledgement is needed soon.
    pub held: VecDeque<(Bytes, bool)>,
    /// One of them may be a reply to a read.
    pub has_reply: bool,
    /// A part of the first has been sent.
    pub is_cut: bool,
    pub in_flight: usize,
    pub window: Window,
    pub rests_until: Time,
    pub has_turn: bool,
    /// The last round trip of its bulk.
    pub took: Duration,
    /// How many messages there have been, and how many of them have arrived whole.
    pub given: u32,
    pub arrived: u32,
    /// That of the last bulk that came from the peer.
    pub wait: Wait,
    /// The fragments that have come of the peer's own next message, and when the first did.
    pub partial: Vec<Bytes>,
    partial_bytes: usize,
    pub partial_since: Time,
}

impl Backlog {
    pub fn held_bytes(&self) -> usize {
        self.held.iter().map(|(rest, _)| HEADER_BYTES + rest.len()).sum()
    }

    /// Takes in the next frame of the bulk lane, and gives the message that it completes.
    pub fn reassemble(
        &mut self,
        now: Time,
        payload: Bytes,
        has_more: bool,
        buffers: &Buffers,
    ) -> Option<Bytes> {
        if self.partial.is_empty() && !has_more {
            return Some(payload);
        }
        if self.partial.is_empty() {
            self.partial_since = now;
        }
        // No sender makes a longer one. It is cut short, and its reader refuses it.
        let is_plausible = self.partial.len() <= 2 * MAX_PAYLOAD_BYTES / FRAGMENT_BYTES;
        if is_plausible && self.partial_bytes + payload.len() <= MAX_PAYLOAD_BYTES {
            self.partial_bytes += payload.len();
            self.partial.push(payload);
        }
        (!has_more).then(|| {
            let mut message = buffers.take(std::mem::take(&mut self.partial_bytes));
            std::mem::take(&mut self.partial).iter().for_each(|fragment| message.extend_from_slice(fragment));
            message.freeze()
        })
    }
}
