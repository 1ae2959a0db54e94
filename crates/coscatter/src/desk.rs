//! Where a world's callers and its engine meet: requests go in, in order, and answers come out.
//!
//! Nothing of the caller's is dropped under the lock, since its `Drop` may call the library.

use crate::error::{Error, Result};
use coscatter_core::model::{Ledger, Rank, Roster, Round};
use coscatter_core::node::{Answer, Event, Request, Status, Ticket};
use std::collections::HashMap;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant};

/// What the engine is handed.
pub(crate) enum Message {
    /// For the node: a request, or a reply of the store.
    Event(Event),
    /// A question for the node's status.
    Status(SyncSender<Status>),
    /// An order to stop at once.
    Halt(End),
}

/// Why the engine has stopped.
#[derive(Clone, Debug)]
pub(crate) enum End {
    Closed,
    Dropped,
    Broken(Error),
}

impl End {
    fn error(&self) -> Error {
        match self {
            End::Closed => Error::Usage("the world is closed; only local blocks can still be used".into()),
            End::Dropped => Error::Usage("the world was dropped; only local blocks can still be used".into()),
            End::Broken(error) => error.clone(),
        }
    }
}

/// When a message wakes the engine's thread.
#[derive(PartialEq)]
enum Wake {
    Now,
    /// Its sender is about to wait, and wakes the thread only if it does not drive the engine itself.
    WhenWaiting,
}

/// The place of a ticket that is unanswered, or whose answer has not been taken.
#[derive(Default)]
struct Slot {
    answer: Option<Answer>,
    /// It was made by `begin`, and counts as an open round.
    open: bool,
    /// Nobody will take the answer.
    abandoned: bool,
}

#[derive(Default)]
struct State {
    inbox: Vec<Message>,
    tickets_given: u64,
    /// How many of them had been given when the caller last heard of a failure.
    given_before_failure: u64,
    slots: HashMap<Ticket, Slot>,
    roster: Option<Arc<Roster>>,
    ledger: Arc<Ledger>,
    /// The last failure that a collective call has been given, and the last call since that was in doubt.
    heard: Round,
    doubted: Round,
    /// Once joined: whether the job has a history.
    restarted: Option<bool>,
    end: Option<End>,
}

impl State {
    /// A round dropped behind a failure is cancelled. It must not block the retry until the engine says so.
    fn open_rounds(&self) -> usize {
        let is_over = |ticket: &Ticket, slot: &Slot| slot.abandoned && ticket.0 <= self.given_before_failure;
        self.slots.iter().filter(|(ticket, slot)| slot.open && !is_over(ticket, slot)).count()
    }

    fn is_settled(&self, ticket: Ticket) -> bool {
        self.end.is_some() || self.slots.get(&ticket).is_none_or(|slot| slot.answer.is_some())
    }
}

/// An engine that a waiting caller can drive.
pub(crate) trait Drive: Send + Sync {
    /// Drives it on this thread, for at most a few milliseconds, and no longer than until `is_done`.
    fn drive(&self, is_done: &dyn Fn() -> bool);
}

pub(crate) struct Desk {
    engine: OnceLock<Weak<dyn Drive>>,
    state: Mutex<State>,
    changed: Condvar,
    waker: Arc<mio::Waker>,
    process: u32,
    default_deadline: Option<Duration>,
}

/// The engine's side.
impl Desk {
    pub fn new(waker: Arc<mio::Waker>, default_deadline: Option<Duration>) -> Desk {
        let process = std::process::id();
        let (engine, state) = (OnceLock::new(), Mutex::default());
        Desk { engine, state, changed: Condvar::new(), waker, process, default_deadline }
    }

    /// From now on, callers drive `engine` while they wait.
    pub fn offer(&self, engine: Weak<dyn Drive>) {
        let _ = self.engine.set(engine);
    }

    /// Ends the sleep of the engine's thread.
    pub fn wake_engine(&self) {
        if let Err(error) = self.waker.wake() {
            tracing::warn!("cannot wake the engine, so a call waits for its next timer: {error}");
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Swaps the waiting messages into `empty`.
    pub fn collect(&self, empty: &mut Vec<Message>) {
        std::mem::swap(&mut self.lock().inbox, empty);
    }

    pub fn set_roster(&self, roster: Arc<Roster>) {
        self.lock().roster = Some(roster);
    }

    pub fn set_ledger(&self, ledger: Arc<Ledger>) {
        self.lock().ledger = ledger;
    }

    pub fn set_joined(&self, restarted: bool) {
        self.lock().restarted = Some(restarted);
        self.changed.notify_all();
    }

    pub fn answer(&self, ticket: Ticket, answer: Answer) {
        let mut state = self.lock();
        match state.slots.get_mut(&ticket) {
            Some(slot) if !slot.abandoned => slot.answer = Some(answer),
            _ => drop(state.slots.remove(&ticket)),
        }
        drop(state);
        self.changed.notify_all();
    }

    /// Wakes all who wait, and turns away all who come later.
    pub fn finish(&self, end: End) {
        let mut state = self.lock();
        state.end = Some(end);
        let unread = std::mem::take(&mut state.inbox);
        drop(state);
        self.changed.notify_all();
        drop(unread);
    }
}

/// The callers' side.
impl Desk {
    /// A forked child has no engine, and may have inherited the lock in a locked state.
    pub fn is_forked(&self) -> bool {
        std::process::id() != self.process
    }

    fn enter(&self) -> Result<MutexGuard<'_, State>> {
        if self.is_forked() {
            let text = "this world belongs to the process that joined it, and cannot be used after a fork";
            return Err(Error::Usage(text.into()));
        }
        Ok(self.lock())
    }

    /// Hands the engine a message, unless it has stopped.
    pub fn send(&self, message: Message) -> Result<()> {
        self.push(self.enter()?, message, Wake::Now)
    }

    fn push(&self, mut state: MutexGuard<'_, State>, message: Message, wake: Wake) -> Result<()> {
        if let Some(error) = state.end.as_ref().map(End::error) {
            drop(state);
            return Err(error);
        }
        state.inbox.push(message);
        // The engine takes all messages at once, so only the first of them has to wake it.
        let first = state.inbox.len() == 1;
        drop(state);
        if first && wake == Wake::Now {
            self.wake_engine();
        }
        Ok(())
    }

    /// Makes a request that counts as an open round, and is refused beyond `most_open` of them.
    pub fn begin(&self, most_open: usize, request: impl FnOnce(Ticket) -> Request) -> Result<Ticket> {
        self.submit(Some(most_open), Wake::Now, request)
    }

    fn submit(
        &self,
        most_open: Option<usize>,
        wake: Wake,
        request: impl FnOnce(Ticket) -> Request,
    ) -> Result<Ticket> {
        let mut state = self.enter()?;
        if let Some(end) = &state.end {
            return Err(end.error());
        }
        if let Some(most) = most_open
            && state.open_rounds() >= most
        {
            return Err(Error::Usage(format!(
                "{most} round(s) are open already, which is the most; wait for one, or raise COSCATTER_KEEP"
            )));
        }
        state.tickets_given += 1;
        let ticket = Ticket(state.tickets_given);
        state.slots.insert(ticket, Slot { open: most_open.is_some(), ..Slot::default() });
        self.push(state, Message::Event(Event::Request(request(ticket))), wake).map(|()| ticket)
    }

    fn wait_until(&self, patience: Duration, done: impl Fn(&State) -> bool) -> Result<MutexGuard<'_, State>> {
        let waited = self.changed.wait_timeout_while(self.enter()?, patience, |state| !done(state));
        Ok(waited.unwrap_or_else(PoisonError::into_inner).0)
    }

    /// Waits at most `patience` for a ticket to be settled, at first by doing the engine's work.
    fn wait_for(&self, ticket: Ticket, patience: Duration) -> Result<MutexGuard<'_, State>> {
        let began = Instant::now();
        if let Some(engine) = self.engine.get().filter(|_| !self.is_forked()).and_then(Weak::upgrade) {
            engine.drive(&|| began.elapsed() >= patience || self.lock().is_settled(ticket));
        }
        if !self.enter()?.inbox.is_empty() {
            self.wake_engine();
        }
        self.wait_until(patience.saturating_sub(began.elapsed()), |state| state.is_settled(ticket))
    }

    /// Whether [`Desk::take`] would return at once, after waiting at most `patience`.
    pub fn is_ready(&self, ticket: Ticket, patience: Duration) -> bool {
        self.wait_for(ticket, patience).map_or(true, |state| state.is_settled(ticket))
    }

    /// Waits for an answer. At the deadline it gives up, which makes the node answer at once.
    pub fn take(&self, ticket: Ticket, deadline: Option<Duration>) -> Result<Answer> {
        if let Some(deadline) = deadline.or(self.default_deadline)
            && !self.is_ready(ticket, deadline)
        {
            self.tell(Request::GiveUp(ticket));
        }
        let mut state = self.wait_for(ticket, Duration::MAX)?;
        let answer = state.slots.remove(&ticket).and_then(|slot| slot.answer);
        answer.ok_or_else(|| {
            state.end.as_ref().map_or(Error::Internal("an answer is missing".into()), End::error)
        })
    }

    /// Makes a request, and waits for its answer.
    pub fn ask(&self, deadline: Option<Duration>, request: impl FnOnce(Ticket) -> Request) -> Result<Answer> {
        self.take(self.submit(None, Wake::WhenWaiting, request)?, deadline)
    }

    /// Makes a request that needs no answer, and means nothing once the engine has stopped.
    fn tell(&self, request: Request) {
        let _ = self.send(Message::Event(Event::Request(request)));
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

    /// Says that nobody will take this ticket's answer.
    pub fn abandon(&self, ticket: Ticket) {
        let Ok(mut state) = self.enter() else { return };
        match state.slots.get_mut(&ticket) {
            Some(slot) if slot.answer.is_none() => slot.abandoned = true,
            _ => drop(state.slots.remove(&ticket)),
        }
    }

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
            Answer::Committed { .. } | Answer::Values(_) | Answer::Lost(_) | Answer::Unavailable(_) => {
                Error::Internal("an answer does not fit its request".into())
            }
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

    /// Waits until the node has joined. Gives the roster, and whether the job has a history.
    pub fn joined_within(&self, patience: Duration) -> Result<Option<(Arc<Roster>, bool)>> {
        let state = self.wait_until(patience, |state| state.restarted.is_some() || state.end.is_some())?;
        match (state.roster.clone().zip(state.restarted), &state.end) {
            (None, Some(end)) => Err(end.error()),
            (joined, _) => Ok(joined),
        }
    }

    pub fn status(&self) -> Result<Status> {
        let (reply, status) = sync_channel(1);
        self.send(Message::Status(reply))?;
        status.recv().or_else(|_| {
            let state = self.wait_until(Duration::MAX, |state| state.end.is_some())?;
            Err(state.end.as_ref().unwrap_or(&End::Dropped).error())
        })
    }

    pub fn is_closed(&self) -> bool {
        self.enter().is_ok_and(|state| matches!(state.end, Some(End::Closed)))
    }

    pub fn roster(&self) -> Option<Arc<Roster>> {
        self.enter().ok()?.roster.clone()
    }

    pub fn ledger(&self) -> Result<Arc<Ledger>> {
        Ok(self.enter()?.ledger.clone())
    }

    fn host_name(&self, rank: Rank) -> Option<String> {
        Some(self.roster()?.cards().get(rank.index())?.host.name.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_core::model::Fault;
    use coscatter_core::node::Call;

    #[test]
    fn rounds_dropped_behind_a_failure_leave_room_for_the_retry_before_the_engine_answers_them() {
        let poll = mio::Poll::new().unwrap();
        let desk = Desk::new(Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap()), None);
        let begin = || desk.begin(2, |ticket| Request::Begin(ticket, Call::Close));
        let (failed, behind) = (begin().unwrap(), begin().unwrap());
        desk.answer(failed, Answer::Failed(Round(1), Fault::Forgotten));
        desk.hand_over(desk.take(failed, None).unwrap());
        desk.abandon(behind);

        let retry = [begin(), begin()].map(Result::unwrap);
        desk.abandon(retry[1]);
        assert!(begin().is_err(), "a dropped round that is still running counts");
    }
}
