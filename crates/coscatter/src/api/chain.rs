//! A call that the library builds from a chain of unstored scatters and gathers.
//!
//! Invariant: the call has one deadline and one outcome. A rank that leaves it before its last round fails the next,
//! so the others never take that rank's next call for the rest of this one.

use crate::api::options::Options;
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::requests::{InCallback, Place, RequestQueue};
use coscatter_base::{Collective, Layout, NoMemory, Purpose, Round};
use coscatter_core::halo::Rendezvous;
use coscatter_core::node::{Answer, Call, Refusal, Request};
use coscatter_core::step::Delivery;
use coscatter_data::combine::Element;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// What a call needs to go on from a round in doubt, once it is made again. Its caller has no other way to the result.
///
/// An allreduce has none, since the next may well have equal arguments and another result.
pub(crate) enum Progress {
    /// A digest of this rank's claim and further boxes, and the outputs of the gathers so far. The last is whole if it has committed.
    Grid {
        arguments: u64,
        outputs: Vec<Vec<u64>>,
        /// The layout, if the doubt is of the round that confirms it.
        made: Option<Layout>,
    },
    Shared(Rendezvous),
    WantsCheckpoint,
    /// The call with a digest of its arguments, and where its records are if it has committed.
    Records((Collective, u64), Delivery),
}

/// The last such call that was left in doubt, and its round.
pub(crate) type Suspended = Mutex<Option<(Round, Progress)>>;

/// A caller who has asked for the commit of `round` goes on, as after a scatter. So its next `wants_checkpoint` is a new question.
///
/// It cannot go on without a layout, a halo or records, so those stay.
pub(crate) fn hear_of_commit(suspended: &Suspended, round: Round) {
    let mut last = suspended.lock().unwrap_or_else(PoisonError::into_inner);
    last.take_if(|it| it.0 == round && matches!(it.1, Progress::WantsCheckpoint));
}

pub(crate) struct Chain<'a> {
    requests: &'a RequestQueue,
    suspended: &'a Suspended,
    purpose: Purpose,
    place: Place,
    began: Instant,
    deadline: Option<Duration>,
}

impl<'a> Chain<'a> {
    /// It turns away whoever may make no call, and so a forked child before any lock that may be held there.
    pub fn begin(
        (requests, suspended): (&'a RequestQueue, &'a Suspended),
        (call, shape): (Collective, &[usize]),
        deadline: Option<Duration>,
    ) -> Result<Self> {
        InCallback::check()?;
        requests.check_may_call()?;
        let purpose = Purpose::new(call, shape.iter().copied().filter(|&extent| extent != 1));
        let (place, deadline) = (requests.place()?, deadline.or(requests.default_deadline));
        Ok(Chain { requests, suspended, purpose, place, began: Instant::now(), deadline })
    }

    fn time_left(&self) -> Option<Duration> {
        self.deadline.map(|whole| whole.saturating_sub(self.began.elapsed()))
    }

    /// The options of the next round.
    pub fn options<T: Element>(&self, options: Options<T>) -> Options<T> {
        options.serving(self.purpose, self.time_left())
    }

    /// Fails the next round as bad input.
    pub fn refuse(&self, why: &str) -> Error {
        self.requests.refuse_within(why, self.time_left())
    }

    /// Fails the next round for either reason.
    pub fn fail(&self, refusal: Refusal) -> Error {
        self.requests.fail(refusal, self.time_left())
    }

    /// Fails the next round as out of memory.
    pub fn lack(&self, bytes: usize) -> Error {
        self.fail(Refusal::NoMemory(bytes))
    }

    /// What has been `made`. Without the memory for it, the next round is refused.
    ///
    /// A call that is made again refuses none, since the other ranks may have ended theirs.
    pub fn need<T>(&self, made: Result<T, NoMemory>) -> Result<T> {
        spare::make_room();
        made.map_err(|lack| if self.is_suspended() { Error::of_layout(lack) } else { self.lack(lack.0) })
    }

    /// So many zeros. Without the memory for them, the next round is refused.
    pub fn array<T: Element>(&self, values: usize) -> Result<Vec<T>> {
        self.requests.output_within(values, self.time_left())
    }

    /// The call's error for that of a round which is not its last. After a doubt it gives up the next round, and names that.
    pub fn cut_short(&self, error: Error) -> Error {
        let Error::InDoubt { round, .. } = error else { return error };
        let next = self.requests.open_at(self.place, Call::GiveUp);
        match next.and_then(|ticket| self.requests.take(ticket, Some(Duration::ZERO))) {
            // The round in doubt has not committed, so it ends the call on every rank.
            Ok(Answer::Cancelled(..)) => error,
            Ok(answer) => {
                self.requests.unname(round);
                self.requests.hand_over(self.requests.withhold(answer))
            }
            Err(error) => error,
        }
    }

    fn suspended(&self) -> MutexGuard<'_, Option<(Round, Progress)>> {
        self.suspended.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Passes on the `error` of a round, and keeps the call's `progress` if that is a doubt.
    pub fn suspend(&self, error: Error, progress: Progress) -> Error {
        if let Error::InDoubt { round, .. } = error {
            *self.suspended() = Some((round, progress));
        }
        error
    }

    /// Whether this rank's last collective call has kept its progress.
    fn is_suspended(&self) -> bool {
        self.suspended().as_ref().is_some_and(|it| self.requests.is_last_in_doubt(it.0))
    }

    /// If this rank's last collective call `is_same` as this one and was left in doubt, waits for that round. Gives it if it committed.
    ///
    /// Otherwise this is a new call. Like any other, that is cancelled by a failure of which its caller has yet to hear.
    pub fn resume(&self, is_same: impl FnOnce(&Progress) -> bool) -> Result<Option<(Progress, Answer)>> {
        let last =
            self.suspended().take().filter(|it| self.requests.is_last_in_doubt(it.0) && is_same(&it.1));
        let Some((round, progress)) = last else { return Ok(None) };
        match self.requests.ask(self.time_left(), |ticket| Request::Outcome(ticket, round))? {
            answer @ (Answer::Committed { .. } | Answer::Gathered(..)) => Ok(Some((progress, answer))),
            Answer::InDoubt(_, waiting_for) => {
                Err(self.suspend(Error::InDoubt { round, waiting_for }, progress))
            }
            _ => Ok(None),
        }
    }
}
