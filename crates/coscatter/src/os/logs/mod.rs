//! Logs go through `tracing`: to the program's subscriber, or without one to stderr.
//!
//! Either can block for any time. So the library's threads, and a caller who drives the engine, log to a [`Relay`], whose
//! `writer` delivers the lines on a thread of its own. A relay is the default only of the thread that holds a [`Logs`],
//! never the global one, so the program can still install its own subscriber.

mod writer;

use crate::error::Result;
use std::cell::Cell;
use std::mem::ManuallyDrop;
use tracing::dispatcher::{self, DefaultGuard, Dispatch};
use tracing::level_filters::LevelFilter;
use tracing::subscriber::{Interest, NoSubscriber};
use tracing::{Event, Metadata, Subscriber, span};
use writer::{Line, Writer};

thread_local! {
    /// The program's subscriber, while a relay hides it. It has no destructor, so that a thread can call as it exits.
    static HIDDEN: Cell<Option<ManuallyDrop<Dispatch>>> = const { Cell::new(None) };
}

fn hide(theirs: Option<Dispatch>) -> Option<Dispatch> {
    HIDDEN.replace(theirs.map(ManuallyDrop::new)).map(ManuallyDrop::into_inner)
}

/// This thread's subscriber, for [`Logs::share`] on another. Making a new one is slow.
pub(crate) fn current() -> Dispatch {
    dispatcher::get_default(Dispatch::clone)
}

fn programs_subscriber() -> Option<Dispatch> {
    Some(current()).filter(|current| !current.is::<NoSubscriber>() && !current.is::<Relay>())
}

/// Whether a [`flush`] has anything to wait for.
pub(crate) fn is_behind(subscriber: &Dispatch) -> bool {
    subscriber.downcast_ref::<Relay>().is_some_and(|relay| relay.writer.is_behind())
}

/// Gives the lines so far a moment to be delivered, since the program may exit next. Not for the engine.
pub(crate) fn flush(subscriber: &Dispatch) {
    subscriber.downcast_ref::<Relay>().inspect(|relay| relay.writer.flush());
}

/// While this is held, the thread logs to a relay.
pub(crate) struct Logs {
    ours: Dispatch,
    scope: Option<DefaultGuard>,
    hidden_before: Option<Dispatch>,
    flushes: bool,
}

impl Logs {
    /// Makes a relay, on a thread of the program's. That may wait for its own subscriber, if it has one, and so keeps it.
    pub fn enter(rank: usize, level: LevelFilter) -> Result<Logs> {
        let relay = Relay { level, at_join: programs_subscriber(), writer: Writer::new(rank)? };
        Ok(Logs::enter_again(Dispatch::new(relay)))
    }

    /// The same with the relay that [`Logs::enter`] has made.
    pub fn enter_again(ours: Dispatch) -> Logs {
        let scope = programs_subscriber().is_none().then(|| dispatcher::set_default(&ours));
        Logs { ours, scope, hidden_before: hide(None), flushes: true }
    }

    /// The relay, for [`Logs::share`].
    pub fn subscriber(&self) -> Dispatch {
        self.ours.clone()
    }

    pub fn share(ours: Dispatch) -> Logs {
        let mut logs = Logs { ours, scope: None, hidden_before: hide(None), flushes: false };
        logs.give_way();
        logs
    }

    /// Has the relay pass lines on to the program's subscriber, if it has installed one by now.
    pub fn give_way(&mut self) {
        self.scope = None;
        hide(programs_subscriber());
        self.scope = Some(dispatcher::set_default(&self.ours));
    }
}

impl Drop for Logs {
    fn drop(&mut self) {
        hide(self.hidden_before.take());
        if self.flushes {
            flush(&self.ours);
        }
    }
}

struct Relay {
    /// For stderr. The program's subscriber has its own.
    level: LevelFilter,
    /// The program's subscriber on the thread that joined.
    at_join: Option<Dispatch>,
    writer: Writer,
}

impl Relay {
    fn theirs(&self) -> Option<Dispatch> {
        let hidden = hide(None);
        hide(hidden.clone());
        hidden.or_else(|| self.at_join.clone())
    }
}

impl Subscriber for Relay {
    // Another world of this process may log at another level, so no answer can be cached.
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        let is_wanted = |theirs: Dispatch| theirs.enabled(metadata);
        metadata.is_event() && self.theirs().map_or(self.level >= *metadata.level(), is_wanted)
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(self.level)
    }

    fn event(&self, event: &Event<'_>) {
        self.writer.push(Line::of(event, self.theirs()));
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::os::threads::tests::while_a_library_loads;
    use crate::transport::tests::confined::confined;

    #[test]
    fn a_first_warning_does_not_wait_for_a_library_that_is_being_loaded() {
        if confined("", "a_first_warning_does_not_wait") {
            let _logs = Logs::enter(0, LevelFilter::WARN).unwrap();
            while_a_library_loads(|| tracing::warn!("a round is slow"));
        }
    }
}
