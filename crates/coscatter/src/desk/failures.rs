//! Turns answers into errors, and tells the node when a caller has been given a failure.

use super::{Desk, End};
use crate::error::Error;
use coscatter_core::model::{Rank, Round};
use coscatter_core::node::{Answer, Request};

impl Desk {
    /// The error for the answer to a collective call. It must be handed to the caller: the node is told so.
    pub fn hand_over(&self, answer: Answer) -> Error {
        match answer {
            Answer::Failed(round, _) | Answer::Cancelled(round, _) => self.hear_of_failure(round),
            Answer::InDoubt(round, _) => self.enter().iter_mut().for_each(|state| state.doubted = round),
            _ => {}
        }
        self.error_of(answer)
    }

    /// The error for the answer to [`World::outcome`](crate::World::outcome).
    ///
    /// Any thread may ask about any round, and that must not change which calls are cancelled. Only for
    /// a caller who was left in doubt is this the way to hear of a failure.
    pub fn hand_over_outcome(&self, answer: Answer) -> Error {
        match answer {
            Answer::Failed(round, _) | Answer::Cancelled(round, _)
                if self.enter().is_ok_and(|state| round <= state.doubted) =>
            {
                self.hand_over(answer)
            }
            _ => self.error_of(answer),
        }
    }

    fn hear_of_failure(&self, round: Round) {
        if let Ok(mut state) = self.enter() {
            state.given_before_failure = state.tickets_given;
            if round > state.heard {
                (state.heard, state.doubted) = (round, Round(0));
            }
        }
        self.tell(Request::Heard(round));
    }

    /// The error for an answer that is no success.
    pub fn error_of(&self, answer: Answer) -> Error {
        match answer {
            Answer::Failed(round, fault) => {
                let host = fault.ranks().first().and_then(|&rank| self.host_name(rank)).unwrap_or_default();
                Error::Failed { round, fault, host }
            }
            Answer::Cancelled(behind, fault) => Error::Cancelled { behind, fault },
            Answer::InDoubt(round, waiting_for) => Error::InDoubt { round, waiting_for },
            Answer::Expired(round) => Error::Expired { round },
            Answer::Closed => End::Closed.error(),
            Answer::Committed { .. }
            | Answer::Gathered(..)
            | Answer::Values(_)
            | Answer::Lost(_)
            | Answer::Unavailable(_) => Error::Internal("an answer does not fit its request".into()),
        }
    }

    /// Like [`Desk::error_of`], for a request about the blocks of `round`.
    pub fn error_for(&self, round: Round, answer: Answer) -> Error {
        match answer {
            Answer::Lost(owner) => Error::Lost { round, owner },
            Answer::Unavailable(owner) => {
                Error::Unavailable { round, owner, host: self.host_name(owner).unwrap_or_default() }
            }
            other => self.error_of(other),
        }
    }

    fn host_name(&self, rank: Rank) -> Option<String> {
        Some(self.roster()?.cards().get(rank.index())?.host.name.clone())
    }
}
