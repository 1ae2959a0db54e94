//! A round that has been begun, and not yet waited for.

use crate::api::input::Owner;
use crate::api::scattered::Scattered;
use crate::error::Result;
use crate::os::signals::with_signals;
use crate::progress::requests::{InCallback, RequestQueue};
use coscatter_base::{BadInput, Fault, Layout, Rank};
use coscatter_core::node::{Foreseen, Ticket};
use coscatter_data::combine::Element;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

/// How the complaint about a callback begins.
pub(crate) const CALLBACK_FAILED: &str = "its callback failed";

/// An open round, from [`World::begin`](crate::World::begin). It goes on in the background.
///
/// Dropping this does not stop the round. If that round fails, this rank's next call is
/// [`Cancelled`](crate::Error::Cancelled), so the failure is never missed. If the round still needs its input,
/// a thread is started that drops the input later.
#[must_use = "only `wait` tells whether the round committed"]
pub struct Pending<T> {
    pub(crate) requests: Arc<RequestQueue>,
    pub(crate) ticket: Ticket,
    pub(crate) rank: Rank,
    pub(crate) layout: Layout,
    pub(crate) deadline: Option<Duration>,
    /// `None` once it has been dropped.
    pub(crate) input: Option<Owner>,
    /// Its caller has failed its input, so it needs no giving up in order to fail.
    pub(crate) is_refused: bool,
    pub(crate) element: PhantomData<T>,
}

impl<T: Element> Pending<T> {
    /// Waits at most `patience`, and says whether `wait` would return at once. It gives nothing up.
    pub fn ready_within(&self, patience: Duration) -> bool {
        let _call = crate::OneCall::enter();
        self.requests.is_ready(self.ticket, patience)
    }

    /// Waits for the round's outcome, until the deadline of its options or of the world, if any.
    /// Then it drops the round's input.
    ///
    /// # Errors
    /// Those of [`World::scatter`](crate::World::scatter). In a callback that makes writes it is
    /// [`Usage`](crate::Error::Usage), and the round goes on as if this had been dropped.
    pub fn wait(self) -> Result<Scattered<T>> {
        // Whether the callback's own round is cancelled behind a failure would depend on how far it has come.
        InCallback::check()?;
        self.end(true)
    }

    /// Like [`wait`](Self::wait), for a caller who will not see the error. A failure waits for its next call.
    #[doc(hidden)] // For Python, which raises an interruption in its place.
    pub fn wait_unheard(mut self, deadline: Option<Duration>) -> Result<Scattered<T>> {
        self.deadline = deadline.or(self.deadline);
        self.end(false)
    }

    /// The same if what the caller sees instead comes from its callback, which tells it that a callback has failed the round.
    /// It does not matter whose: of several that fail, the log names any one.
    #[doc(hidden)]
    pub fn wait_after_callback(mut self, deadline: Option<Duration>) {
        self.deadline = deadline.or(self.deadline);
        self.wait_foreseeing(|fault| {
            matches!(fault, Fault::BadInput { what: BadInput::Refused { why }, .. } if why.starts_with(CALLBACK_FAILED))
        });
    }

    /// Drops the input if this rank has been given a failure that has ended the round, and says so. `wait` still gives the error.
    #[doc(hidden)] // For Python, whose retry uses the same arrays.
    pub fn drop_input_if_failed(&mut self) -> bool {
        let has_failed = self.requests.is_ended_by_heard_failure(self.ticket);
        if has_failed {
            with_signals(|| drop(self.take_input()));
        }
        has_failed
    }

    /// See [`RequestQueue::take_foreseen`].
    pub(crate) fn wait_foreseeing(self, foreseen: Foreseen) {
        if self.is_refused {
            self.requests.take_foreseen(self.ticket, self.deadline, foreseen);
        } else {
            drop(self.end(false));
        }
    }

    /// Waits for the answer, and leaves the round in doubt unless the caller `is_told` of it.
    fn end(mut self, is_told: bool) -> Result<Scattered<T>> {
        let _call = crate::OneCall::enter();
        let answer = self.requests.take(self.ticket, self.deadline);
        // The input's `Drop` may panic, and the caller has then heard of no failure.
        if let Some(input) = self.take_input() {
            with_signals(|| drop(input));
        }
        let answer = answer.map(|answer| if is_told { answer } else { self.requests.withhold(answer) })?;
        Scattered::new(&self.requests, self.rank, &self.layout, answer)
    }

    /// Like [`wait`](Self::wait), with this deadline: [`InDoubt`](crate::Error::InDoubt) when it passes.
    pub fn wait_for(mut self, deadline: Duration) -> Result<Scattered<T>> {
        self.deadline = Some(deadline);
        self.wait()
    }
}

impl<T> Pending<T> {
    /// A forked child leaves the input alone: no engine there would ever give it back.
    fn take_input(&mut self) -> Option<Owner> {
        if self.requests.is_forked() {
            std::mem::forget(self.input.take());
        }
        self.input.take()
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        self.requests.abandon(self.ticket);
        if let Some(input) = self.take_input() {
            input.drop_when_read();
        }
    }
}

impl<T> fmt::Debug for Pending<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pending").finish_non_exhaustive()
    }
}

/// How a round that is begun counts against the most that may be open.
#[doc(hidden)] // For Python, which waits in slices.
#[derive(Clone, Copy, PartialEq)]
pub enum Stay {
    /// It is waited for at once, and so is no more refused than a scatter is.
    Brief,
    Open,
    /// Open, but its deadline has passed in [`World::await_dropped`].
    Overdue,
}
