//! Takes a caller's requests to its step, which may still wait for its round.

use super::Node;
use super::io::{Action, Call, InStep, Notice, Ticket};
use crate::refusal::Refusal;
use crate::step::Step;
use coscatter_base::{BadInput, Fault};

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
            InStep::End => step.end(),
            InStep::Refuse(Refusal::BadInput(why)) => {
                step.refuse(Fault::BadInput { rank, what: BadInput::Refused { why: Fault::brief(&why) } })
            }
            InStep::Refuse(Refusal::NoMemory(bytes)) => {
                step.refuse(Fault::OutOfMemory { rank, bytes: bytes as u64 })
            }
        }
    }

    pub(super) fn tell_of_deliveries(&mut self) {
        if self.current.as_mut().and_then(|current| current.step_mut()).is_some_and(Step::take_news) {
            self.out.push_back(Action::Notice(Notice::Delivered));
        }
    }

    /// Whether the caller is between two calls of a step, and so waits for nothing.
    pub(super) fn is_between_calls(&self) -> bool {
        let step = self.current.as_ref().and_then(|current| current.step());
        step.is_some_and(|step| step.intent().is_none() && !step.is_exchanging())
    }
}
