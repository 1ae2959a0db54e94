//! What the throttle keeps for one peer: the bulk that waits, its window, and the fragments that have come.

use super::buffers::Buffers;
use super::frame::{HEADER_BYTES, Header, MAX_PAYLOAD_BYTES};
use super::measures::{Path, Rate};
use super::outlet::Place;
use super::window::Window;
use bytes::Bytes;
use coscatter_base::Time;
use std::collections::VecDeque;

/// How a frame was sent.
#[derive(Clone, Copy, Default)]
pub(super) struct Timing {
    pub at: Time,
    /// From when on the peer owes its acknowledgement.
    pub due: Time,
    pub place: Place,
    /// How much of the peer's window was in use with it, and whether it was to be acknowledged at once.
    pub in_flight: usize,
    pub is_eager: bool,
    /// It may have waited for a new link's handshake, so only a quick trip says anything about queues.
    pub is_first: bool,
    /// It answers a read, and so takes none of the rounds' room.
    pub is_reply: bool,
}

impl Timing {
    pub fn at(at: Time) -> Timing {
        Timing { at, due: at, ..Timing::default() }
    }
}

/// One peer's part.
#[derive(Default)]
pub(super) struct Backlog {
    /// What is left of each message, and whether it is a reply.
    pub held: VecDeque<(Bytes, bool)>,
    /// The bytes of those that are not.
    pub held_bytes: usize,
    /// A part of the first has been sent.
    pub is_cut: bool,
    pub in_flight: usize,
    pub window: Window,
    pub path: Path,
    /// It is among the peers that wait for the outlet.
    pub has_turn: bool,
    /// The fragments that have come of the peer's own next message, their bytes, and when the first did.
    partial: Vec<Bytes>,
    partial_bytes: usize,
    partial_since: Time,
    /// When its last bulk came, and the rate of the way from it if that was the second of a pair.
    bulk_at: Time,
    pub pair: Rate,
}

impl Backlog {
    pub fn has_room(&self) -> bool {
        self.in_flight < self.window.bytes
    }

    /// Whether a message that had begun to arrive `by` then is still arriving.
    pub fn is_still_receiving(&self, by: Time) -> bool {
        !self.partial.is_empty() && self.partial_since <= by
    }

    /// Takes in the next frame of the bulk lane, and gives the message that it completes.
    pub fn reassemble(
        &mut self,
        now: Time,
        header: &Header,
        payload: Bytes,
        buffers: &Buffers,
    ) -> Option<Bytes> {
        let gap = now.saturating_sub(std::mem::replace(&mut self.bulk_at, now));
        self.pair = if header.is_second { Rate::of_pair(HEADER_BYTES + payload.len(), gap) } else { Rate(0) };
        if self.partial.is_empty() {
            if !header.has_more {
                return Some(payload);
            }
            self.partial_since = now;
        }
        // No sender makes a longer one. It is cut short, and its reader refuses it.
        if self.partial_bytes + payload.len() <= MAX_PAYLOAD_BYTES && !payload.is_empty() {
            self.partial_bytes += payload.len();
            self.partial.push(payload);
        }
        (!header.has_more).then(|| {
            let mut whole = buffers.take(std::mem::take(&mut self.partial_bytes));
            std::mem::take(&mut self.partial).into_iter().for_each(|part| whole.extend_from_slice(&part));
            whole.freeze()
        })
    }
}
