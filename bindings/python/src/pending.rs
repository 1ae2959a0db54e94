//! An open round.

use crate::cancelled::{self, Holder};
use crate::convert;
use crate::errors::{raise, usage};
use crate::locking::lock;
use crate::output::Output;
use crate::results::Scattered;
use crate::waiting;
use coscatter::{Element, Item, with_element};
use pyo3::prelude::*;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// An open round, from `World.begin`. As a context manager, it is waited for at the end of the block.
#[pyclass(frozen, module = "coscatter")]
pub(crate) struct Pending {
    /// `None` once the round has been waited for. Locked only without the GIL, so the two cannot deadlock.
    open: Arc<Mutex<Option<Box<dyn Open>>>>,
    /// Set before `open` is unlocked, so that every waiter finds it.
    outcome: Mutex<Option<Outcome>>,
    item: Item,
    deadline: Option<Duration>,
    process: u32,
}

enum Outcome {
    /// As the library gave it, without the GIL.
    Fresh(Box<Scattered>),
    Shared(Py<Scattered>),
    Failed(coscatter::Error),
}

/// An open round of any type.
trait Open: Send {
    fn ready_within(&self, patience: Duration) -> bool;
    /// Gives the outcome, or gives the round up if there is none yet.
    fn finish(self: Box<Self>, item: Item) -> coscatter::Result<Scattered>;
    /// The same, for a caller who gets an interruption in its place.
    fn give_up(self: Box<Self>, from_callback: bool);
    fn release_if_failed(&mut self);
}

impl Holder for Mutex<Option<Box<dyn Open>>> {
    fn release_if_failed(&self) {
        // Whoever has the lock is waiting for the round, and ends it.
        if let Ok(Some(open)) = self.try_lock().as_deref_mut() {
            open.release_if_failed();
        }
    }
}

impl<T: Element + numpy::Element> Open for (coscatter::Pending<T>, Output<T>) {
    fn ready_within(&self, patience: Duration) -> bool {
        self.0.ready_within(patience)
    }

    fn finish(self: Box<Self>, item: Item) -> coscatter::Result<Scattered> {
        let (open, mut out) = *self;
        out.take(open.wait_for(Duration::ZERO)?).map(|result| Scattered::new(result, item))
    }

    fn give_up(self: Box<Self>, from_callback: bool) {
        let at_once = Some(Duration::ZERO);
        if from_callback { self.0.wait_after_callback(at_once) } else { drop(self.0.wait_unheard(at_once)) }
    }

    fn release_if_failed(&mut self) {
        if self.0.drop_input_if_failed() {
            self.1 = Output::NONE;
        }
    }
}

/// One whose items the other ranks decide. Its own type means nothing.
struct Untyped((coscatter::Pending<u32>, Output<u32>));

/// The result of such a round, in the type that it has taken.
fn retyped(untyped: coscatter::Scattered<u32>) -> Scattered {
    fn typed<T: Element + numpy::Element>(untyped: coscatter::Scattered<u32>, item: Item) -> Scattered {
        Scattered::new(untyped.retyped::<T>(), item)
    }
    let item = untyped.item();
    with_element!(item.ty(), typed(untyped, item))
}

impl Open for Untyped {
    fn ready_within(&self, patience: Duration) -> bool {
        self.0.ready_within(patience)
    }

    fn finish(self: Box<Self>, _: Item) -> coscatter::Result<Scattered> {
        self.0.0.wait_for(Duration::ZERO).map(retyped)
    }

    fn give_up(self: Box<Self>, from_callback: bool) {
        Box::new(self.0).give_up(from_callback);
    }

    fn release_if_failed(&mut self) {}
}

impl Pending {
    pub fn new<T: Element + numpy::Element>(
        open: (coscatter::Pending<T>, Output<T>),
        item: Item,
        deadline: Option<Duration>,
    ) -> Pending {
        Pending::of(Box::new(open), item, deadline)
    }

    pub fn untyped(open: coscatter::Pending<u32>, deadline: Option<Duration>) -> Pending {
        Pending::of(Box::new(Untyped((open, Output::NONE))), Item::Plain(u32::TYPE), deadline)
    }

    fn of(open: Box<dyn Open>, item: Item, deadline: Option<Duration>) -> Pending {
        Pending {
            open: Arc::new(Mutex::new(Some(open))),
            outcome: Mutex::new(None),
            item,
            deadline,
            process: std::process::id(),
        }
    }

    /// Has it let go of its arrays once its rank is given a failure that ends it.
    pub fn watched(self, py: Python<'_>) -> Pending {
        cancelled::watch(py, Arc::downgrade(&self.open) as _);
        self
    }

    /// A thread that waited at a fork has left the child's lock held for good.
    fn open(&self) -> PyResult<MutexGuard<'_, Option<Box<dyn Open>>>> {
        if std::process::id() == self.process {
            return Ok(lock(&self.open));
        }
        let ended = self.open.try_lock().ok().filter(|open| open.is_none());
        ended.ok_or_else(|| {
            usage("this round belongs to the process that began it, and cannot be used after a fork")
        })
    }

    /// Ends the round now, by giving it up unless it has an outcome.
    fn finish(&self, py: Python<'_>) -> PyResult<Py<Scattered>> {
        py.detach(|| {
            let mut open = self.open()?;
            let _call = coscatter::OneCall::enter();
            if let Some(ended) = open.take().map(|open| open.finish(self.item)) {
                *lock(&self.outcome) = Some(ended.map(Box::new).map_or_else(Outcome::Failed, Outcome::Fresh));
            }
            PyResult::Ok(())
        })?;
        // Raising runs Python code, which may let another waiter have the GIL, so that comes after the lock.
        let mut outcome = lock(&self.outcome);
        let ended = match outcome.take() {
            Some(Outcome::Fresh(result)) => Ok(Py::new(py, *result)?),
            Some(Outcome::Shared(result)) => Ok(result),
            Some(Outcome::Failed(error)) => Err(error),
            None => Err(coscatter::Error::Usage("this round has been given up".into())),
        };
        *outcome = Some(
            ended
                .as_ref()
                .map_or_else(|it| Outcome::Failed(it.clone()), |it| Outcome::Shared(it.clone_ref(py))),
        );
        drop(outcome);
        ended.map_err(raise)
    }

    /// Ends the round now, unless it has ended. A failure is kept for this rank's next call.
    pub fn give_up(&self, py: Python<'_>, from_callback: bool) {
        py.detach(|| {
            self.open().ok().and_then(|mut open| open.take()).map(|open| open.give_up(from_callback))
        });
    }

    /// Waits as a scatter does. After Ctrl-C the arrays are the caller's again, so the library must be done with them.
    pub fn wait_or_give_up(&self, py: Python<'_>) -> PyResult<Py<Scattered>> {
        self.wait(py, None).inspect_err(|_| self.give_up(py, false))
    }

    fn poll(&self, py: Python<'_>, patience: Option<Duration>) -> PyResult<bool> {
        waiting::poll(py, patience, |slice| {
            self.open().ok().is_none_or(|open| open.as_ref().is_none_or(|open| open.ready_within(slice)))
        })
    }
}

#[pymethods]
impl Pending {
    /// Waits at most `patience` seconds, and says whether `wait` would now return at once.
    #[pyo3(signature = (patience = 0.0))]
    fn ready(&self, py: Python<'_>, patience: f64) -> PyResult<bool> {
        self.poll(py, Some(convert::duration(patience)?))
    }

    /// The round's result. Raises RoundFailed, or InDoubt after `deadline` seconds.
    ///
    /// After Ctrl-C the round is still open, and can be waited for again.
    #[pyo3(signature = (deadline = None))]
    pub fn wait(&self, py: Python<'_>, deadline: Option<f64>) -> PyResult<Py<Scattered>> {
        coscatter::check_not_in_callback().map_err(raise)?;
        self.poll(py, deadline.map(convert::duration).transpose()?.or(self.deadline))?;
        self.finish(py)
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __exit__(
        &self,
        kind: &Bound<'_, PyAny>,
        _error: &Bound<'_, PyAny>,
        _traceback: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        let py = kind.py();
        if kind.is_none() && py.detach(|| self.open().map(|open| open.is_some()))? {
            self.wait(py, None)?;
        }
        Ok(())
    }
}
