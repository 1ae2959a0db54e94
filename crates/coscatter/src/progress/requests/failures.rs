//! Turns answers into errors, and tells the node when a caller has been given a failure.

use super::{End, RequestQueue, State};
use crate::error::{Error, Result};
use coscatter_base::{Fault, Outcome, Rank, Round};
use coscatter_core::node::{Answer, Foreseen, Request, Ticket};
use std::time::Duration;

/// Where a call stands among the calls of its rank: behind the last failure that had been heard when it was made.
///
/// A call that begins a round later than that keeps this, so that it is cancelled just as if it had begun at once.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Place(Option<Round>);

impl State {
    fn place(&self) -> Place {
        Place(self.heard.as_ref().map(|(round, _)| *round))
    }

    /// The answer for a round of the call at `place`, if a failure has been heard since that call was made.
    pub(super) fn cancellation(&self, place: Place) -> Option<Answer> {
        let (round, fault) = self.heard.as_ref().filter(|_| self.place() > place)?;
        Some(Answer::Cancelled(*round, fault.clone()))
    }
}

impl RequestQueue {
    /// That of a call that is made now.
    pub fn place(&self) -> Result<Place> {
        Ok(self.enter()?.place())
    }

    /// The error for the answer to a collective call. It must be handed to the caller: the node is told so.
    pub fn hand_over(&self, answer: Answer) -> Error {
        match answer {
            Answer::Failed(round, ref fault) | Answer::Cancelled(round, ref fault) => {
                self.hear_of_failure(round, fault)
            }
            Answer::InDoubt(round, _) => self.doubt(round, None),
            _ => {}
        }
        self.error_of(answer)
    }

    /// The error for the answer to [`World::outcome`](crate::World::outcome).
    ///
    /// Any thread may ask about any round, and that must not change which calls are cancelled. Only for
    /// a call that was left in doubt is this the way to hear of a failure.
    pub fn hand_over_outcome(&self, asked: Round, answer: Answer) -> Error {
        let (Answer::Failed(round, fault) | Answer::Cancelled(round, fault)) = &answer else {
            return self.error_of(answer);
        };
        match self.enter().ok().and_then(|mut state| state.doubted.remove(&asked)) {
            Some(Some(is_foreseen)) if *round == asked && is_foreseen(fault) => self.error_of(answer),
            Some(_) => self.hand_over(answer),
            None => self.error_of(answer),
        }
    }

    /// Waits for a round whose input its caller has failed, and whose own panic or exception stands for that `foreseen` fault.
    ///
    /// That failure is not given again, even if it comes after the deadline. Any other outcome is [withheld](Self::withhold).
    pub fn take_foreseen(&self, ticket: Ticket, deadline: Option<Duration>, foreseen: Foreseen) {
        self.tell(Request::Foresee(ticket, foreseen));
        match self.take(ticket, deadline) {
            // The node has gone on by itself, unless it had answered already.
            Ok(Answer::Failed(round, fault)) if foreseen(&fault) => self.hear_of_failure(round, &fault),
            Ok(Answer::InDoubt(round, _)) => self.doubt(round, Some(foreseen)),
            Ok(other) => drop(self.hand_over(self.withhold(other))),
            Err(_) => {}
        }
    }

    /// Whether the job closed in `round`, and no cancelled call was in doubt under that number.
    pub fn closed_in(&self, round: Round) -> bool {
        self.is_closed()
            && self
                .enter()
                .is_ok_and(|it| it.commit_state.decided() == round && !it.cancelled.contains(&round))
    }

    /// Whether this round was left in doubt, and no collective call has been made since.
    ///
    /// Later rounds may have failed meanwhile, without this rank.
    pub fn is_last_in_doubt(&self, round: Round) -> bool {
        self.enter().is_ok_and(|it| it.last_call_in_doubt == Some(round))
    }

    /// See [`Request::Unname`].
    pub fn unname(&self, round: Round) {
        if let Ok(mut state) = self.enter() {
            state.doubted.remove(&round);
            state.cancelled.remove(&round);
        }
        self.tell(Request::Unname(round));
    }

    fn doubt(&self, round: Round, foreseen: Option<Foreseen>) {
        let Ok(mut state) = self.enter() else { return };
        state.last_call_in_doubt = state.last_call_in_doubt.max(Some(round));
        let State { doubted, cancelled, commit_state, .. } = &mut *state;
        cancelled.remove(&round);
        doubted.retain(|&it, _| {
            it > commit_state.decided() || matches!(commit_state.outcome(it), Some(Outcome::Failed(_)))
        });
        doubted.insert(round, foreseen);
    }

    fn hear_of_failure(&self, round: Round, fault: &Fault) {
        if let Ok(mut state) = self.enter()
            && Place(Some(round)) > state.place()
        {
            (state.heard, state.given_before_failure) = (Some((round, fault.clone())), state.tickets_given);
            let State { doubted, cancelled, .. } = &mut *state;
            cancelled.extend(std::mem::take(doubted).into_keys());
            cancelled.retain(|&it| it > round);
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
            | Answer::Record(_)
            | Answer::Lost(_)
            | Answer::WantsCheckpoint(_)
            | Answer::Unavailable(_) => Error::Internal("an answer does not fit its request".into()),
        }
    }

    /// Like [`RequestQueue::error_of`], for a request about the blocks of `round`.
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
        Some(self.roster()?.member_infos().get(rank.index())?.host.name.clone())
    }
}

#[test]
fn the_failure_of_a_call_in_doubt_is_heard_though_an_earlier_call_fell_in_doubt_after_it() {
    let poll = mio::Poll::new().unwrap();
    let requests = RequestQueue::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap().into(), None);
    [2, 1].into_iter().for_each(|round| _ = requests.hand_over(Answer::InDoubt(Round(round), Vec::new())));
    requests.hand_over_outcome(Round(2), Answer::Failed(Round(2), Fault::Forgotten));
    let mut messages = Vec::new();
    requests.collect(&mut messages);
    use super::Message;
    use coscatter_core::node::Event;
    assert!(matches!(messages[..], [Message::Event(Event::Request(Request::Heard(Round(2))))]));
}
