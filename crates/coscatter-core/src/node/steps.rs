//! Takes a caller's requests to its step, which may still wait for its round.

use super::Node;
use super::io::{Action, Call, InStep, Notice, Ticket};
use crate::refusal::Refusal;
use crate::step::Step;
use coscatter_base::{BadInput, Fault, Time};

/// Where a letter comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Distance {
    /// This host.
    Near,
    /// Another.
    Far,
}

impl Node {
    /// A step that has failed, or has been given up, takes none. Its ticket has been answered.
    pub(super) fn request_in_step(&mut self, ticket: Ticket, request: InStep) {
        let open =
            self.calls.iter_mut().flat_map(|calls| &mut calls.open).find(|it| it.ticket == Some(ticket));
        let step = open.and_then(|open| match &mut open.call {
            Some(Call::Step(step)) => Some(&mut **step),
            _ => self.current.as_mut().filter(|current| current.round == open.round)?.step_mut(),
        });
        let (Some(step), rank) = (step, self.settings.rank) else { return };
        match request {
            InStep::Exchange(exchange) => step.push(*exchange),
            InStep::End => {
                step.end();
                self.is_stirred = true
            }
            InStep::Refuse(Refusal::BadInput(why)) => {
                step.refuse(Fault::BadInput { rank, what: BadInput::Refused { why: Fault::brief(&why) } })
            }
            InStep::Refuse(Refusal::NoMemory(bytes)) => {
                step.refuse(Fault::OutOfMemory { rank, bytes: bytes as u64 })
            }
        }
    }

    /// Does what [`work`](Node::work) would, if nothing but letters and calls of the open step has come since that. Otherwise false.
    pub fn work_on_step(&mut self, now: Time) -> bool {
        let is_enough =
            |node: &Node| !node.is_stirred && !node.is_busy && node.step().is_some() && now < node.wake_at();
        if is_enough(self) {
            self.set_time(now);
            self.with_round(|round, parts| round.trade_letters(parts));
            self.tell_of_deliveries();
        }
        // A veto ends the step, and the last letter of one that has ended calls for a vote.
        is_enough(self) && self.step().is_some_and(|step| step.intent().is_none() || step.is_exchanging())
    }

    /// Says how many links off the rails the descriptors allow. Neighbours take half at most, and leave the rest to detours.
    pub fn allow_links(&mut self, off_rails: usize) {
        self.mail.channels.most_linked = (off_rails / 2).min(coscatter_channel::MOST_LINKED);
    }

    /// Whether the current round is a step, or a lone halo.
    pub fn is_in_step(&self) -> bool {
        self.step().is_some()
    }

    fn step(&self) -> Option<&Step> {
        self.current.as_ref()?.step()
    }

    /// If the current round is a step that lacks letters: whether any are from other hosts.
    pub fn awaited_letters(&self) -> Option<Distance> {
        let step = self.step().filter(|step| step.is_exchanging())?;
        let is_far = step.awaited_ranks().any(|rank| self.mail.channels.is_far(rank));
        Some(if is_far { Distance::Far } else { Distance::Near })
    }

    pub(super) fn tell_of_deliveries(&mut self) {
        if self.current.as_mut().and_then(|current| current.step_mut()).is_some_and(Step::take_news) {
            self.out.push_back(Action::Notice(Notice::Delivered));
        }
    }

    /// Whether a step is open, and no other rank waits for anything that this one could do before its caller's next call.
    pub fn may_rest(&self) -> bool {
        let is_resting = |step: &Step| step.intent().is_none() && step.has_sent_all();
        self.step().is_some_and(is_resting) && !self.mail.channels.holds_bulk()
    }

    /// Whether the caller is between two calls of a step, and so waits for nothing.
    pub(super) fn is_between_calls(&self) -> bool {
        self.step().is_some_and(|step| step.intent().is_none() && !step.is_exchanging())
    }
}
