//! Lets a binding end any wait of a call, as Python must at Ctrl-C. The call then gives up as it does at a deadline.

use super::RequestQueue;
use crate::error::Result;
use crate::os::signals::with_signals;
use coscatter_core::node::{Answer, Request, Ticket};
use std::cell::Cell;
use std::time::{Duration, Instant};

/// How long an interruption can go unnoticed.
const SLICE: Duration = Duration::from_millis(50);

thread_local! {
    static GO_ON: Cell<Option<fn() -> bool>> = const { Cell::new(None) };
}

/// Runs `call`, whose waits ask `go_on` now and then, and give up if that says no.
#[doc(hidden)] // For Python, which must run its signal handlers.
pub fn while_wanted<T>(go_on: fn() -> bool, call: impl FnOnce() -> T) -> T {
    with_question(Some(go_on), call)
}

/// Whether a wait that is for no ticket should go on.
pub(crate) fn is_wanted() -> bool {
    GO_ON.get().is_none_or(|go_on| with_question(None, || with_signals(go_on)))
}

fn with_question<T>(go_on: Option<fn() -> bool>, call: impl FnOnce() -> T) -> T {
    struct Restore(Option<fn() -> bool>);
    impl Drop for Restore {
        fn drop(&mut self) {
            GO_ON.set(self.0);
        }
    }
    let _restore = Restore(GO_ON.replace(go_on));
    call()
}

impl RequestQueue {
    /// [`RequestQueue::take`], if this thread is within [`while_wanted`].
    pub(super) fn take_if_interruptible(
        &self,
        ticket: Ticket,
        deadline: Option<Duration>,
    ) -> Option<Result<Answer>> {
        let mut go_on = GO_ON.get()?;
        Some(with_question(None, || self.take_while(ticket, deadline, &mut go_on)))
    }

    /// Calls `is_ready` with some patience until it says yes, the deadline passes, or this thread is interrupted.
    pub(super) fn wait_while_wanted(&self, deadline: Option<Duration>, is_ready: impl Fn(Duration) -> bool) {
        let (whole, began) = (deadline.or(self.default_deadline).unwrap_or(Duration::MAX), Instant::now());
        let slice = if GO_ON.get().is_some() { SLICE } else { Duration::MAX };
        let mut left = whole;
        while !is_ready(left.min(slice)) && left > slice && is_wanted() {
            left = whole.saturating_sub(began.elapsed());
        }
    }

    /// Like [`RequestQueue::take`], but it also gives up when `go_on` says no.
    pub(super) fn take_while(
        &self,
        ticket: Ticket,
        deadline: Option<Duration>,
        go_on: &mut dyn FnMut() -> bool,
    ) -> Result<Answer> {
        let (whole, began) = (deadline.or(self.default_deadline).unwrap_or(Duration::MAX), Instant::now());
        loop {
            let left = whole.saturating_sub(began.elapsed());
            let is_over = self.is_ready(ticket, left.min(SLICE)) || left <= SLICE;
            // Also if the answer has come, or the interruption would take its place unnoticed.
            if !with_signals(&mut *go_on) {
                let is_call = self.enter()?.slots.get(&ticket).is_some_and(|slot| slot.is_call);
                let answer = self.take(ticket, Some(Duration::ZERO))?;
                return Ok(if is_call { self.withhold(answer) } else { self.hide(answer) });
            } else if is_over {
                return self.take(ticket, Some(Duration::ZERO));
            }
        }
    }

    /// Makes a request that the node answers at once, and that no interruption ends.
    pub fn ask_briefly(&self, request: impl FnOnce(Ticket) -> Request) -> Result<Answer> {
        with_question(None, || self.ask(None, request))
    }

    /// The answer for a caller who gets a panic or an interruption in its place, and so sees no outcome.
    ///
    /// It is left in doubt. Its next call, or `outcome`, gives a failure, which may be a restart. A commit changes none of its
    /// arrays, and is kept for `outcome` or `resume`.
    pub fn withhold(&self, answer: Answer) -> Answer {
        let had_outcome = !matches!(answer, Answer::InDoubt(..));
        let hidden = self.hide(answer);
        if let (Answer::InDoubt(round, _), true) = (&hidden, had_outcome) {
            self.tell(Request::Unname(*round));
        }
        hidden
    }

    /// The same for a request that is no collective call, and so takes over no number.
    fn hide(&self, answer: Answer) -> Answer {
        let round = match answer {
            Answer::Failed(round, _) | Answer::Cancelled(round, _) | Answer::Gathered(round, _) => round,
            Answer::Committed { record, block, .. } => {
                if let Some(block) = block.filter(|_| record.spec.is_unstored) {
                    self.tell(Request::Unclaim(record, block));
                }
                record.round
            }
            _ => return answer,
        };
        Answer::InDoubt(round, Vec::new())
    }
}
