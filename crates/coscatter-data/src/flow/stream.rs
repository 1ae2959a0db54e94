//! The messages of one kind that wait for one receiver, and the sender's side of their [`admission`](super::admission).
//!
//! Invariant: the admitted messages come first, and then those of the one ask that is open. None of either is added to.

use super::admission::Ask;
use coscatter_channel::Payload;
use std::collections::VecDeque;

pub(super) struct Waiting {
    pub message: Payload,
    /// In credit.
    pub cost: usize,
    /// The end of the lap that all its records are of. Without one it can only be paid in credit.
    pub lap_end: Option<u32>,
    /// When it was begun, by the outbox's clock.
    pub begun: u64,
}

/// Whether a stream's first message may leave.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Permit {
    Admitted,
    InCredit,
    AwaitsGo,
    AwaitsCredit,
}

#[derive(Default)]
pub(super) struct Stream {
    pub messages: VecDeque<Waiting>,
    /// How many are admitted, and how many more have been asked for.
    admitted: usize,
    asked: usize,
    pub is_ready: bool,
    pub is_waiting_for_more: bool,
}

impl Stream {
    /// The message that can still be added to.
    pub fn open(&mut self) -> Option<&mut Waiting> {
        let is_open = self.messages.len() > self.admitted + self.asked;
        self.messages.back_mut().filter(|_| is_open)
    }

    /// That of the first message, if there is one. `is_covered` says whether credit would pay for it.
    pub fn permit(&self, is_covered: impl Fn(&Waiting) -> bool) -> Option<Permit> {
        self.messages.front().map(|first| match (self.admitted, self.asked) {
            (1.., _) => Permit::Admitted,
            (0, 0) if is_covered(first) => Permit::InCredit,
            _ if first.lap_end.is_some() => Permit::AwaitsGo,
            _ => Permit::AwaitsCredit,
        })
    }

    /// Asks for the next messages of one lap, up to `most_cost`, if credit does not cover the first, and no more will join them.
    pub fn ask(&mut self, is_covered: impl Fn(&Waiting) -> bool, most_cost: usize) -> Option<Ask> {
        let first = self.messages.get(self.admitted).filter(|it| self.asked == 0 && !is_covered(it))?;
        let (until, mut cost, mut count) = (first.lap_end?, 0, 0);
        for next in self.messages.range(self.admitted..) {
            if next.lap_end != Some(until) || cost + next.cost > most_cost {
                break;
            }
            (cost, count) = (cost + next.cost, count + 1);
        }
        if self.is_waiting_for_more && self.admitted + count == self.messages.len() {
            return None;
        }
        self.asked = count;
        Some(Ask { cost: cost as u32, until })
    }

    /// The receiver has room for what was asked. False if nothing was.
    pub fn admit(&mut self) -> bool {
        self.admitted += self.asked;
        std::mem::take(&mut self.asked) > 0
    }

    pub fn pop(&mut self) -> Option<Waiting> {
        debug_assert!(self.admitted > 0 || self.asked == 0, "what has been asked for waits for its answer");
        self.admitted = self.admitted.saturating_sub(1);
        self.messages.pop_front()
    }
}
