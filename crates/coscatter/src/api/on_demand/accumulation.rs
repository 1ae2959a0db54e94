//! Writes that the caller adds as it goes, and that are never asked for again.
//!
//! Invariant: while a rank accumulates it makes no other collective call, and a failure that it hears meanwhile
//! cancels the accumulation. So the round has the same place on every rank, however late it begins.

use super::chunk::Chunk;
use super::trays::Trays;
use crate::api::input::{self, Index};
use crate::api::options::Options;
use crate::api::pending::Pending;
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::requests::{Accumulating, RequestQueue};
use coscatter_base::{BadInput, Fault, Layout, Op, Rank, Writes};
use coscatter_data::combine::Element;
use coscatter_os::fork::{Mark, SetOnce};
use std::fmt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A scatter whose writes are being added, from [`World::accumulate`]. Several threads may add at once.
///
/// If it is dropped unfinished, its round fails everywhere, and this rank's next call is [cancelled](Error::Cancelled).
/// After a panic that waits for this rank's next collective call, or for the timeout: a panic that ends the rank is a crash.
#[must_use = "only `finish` commits the writes"]
pub struct Accumulation<T: Element> {
    open: Alone<Mutex<Open<T>>>,
    /// From when two threads have first met at that lock.
    trays: SetOnce<Trays<T>>,
    /// An add has given an error, which all later ones must hear.
    has_failed: AtomicBool,
    requests: Arc<RequestQueue>,
    opened_at: Mark,
}

/// In cache lines of its own, so that writing to it does not slow the readers of its neighbours.
#[repr(align(128))]
struct Alone<T>(T);

/// What one thread at a time may use.
struct Open<T: Element> {
    chunk: Chunk<'static, i64, T>,
    rank: Rank,
    timeout: Duration,
    /// When this was last seen to be the rank's own process. Asking the kernel takes longer than a small `add`.
    unforked_at: Mark,
    /// Once its round has been waited for, the error of any further call.
    state: Result<Accumulating>,
}

/// Rounds whose writes are added as they are made.
impl World {
    /// Opens a [scatter](World::scatter) that takes its writes in any number of parts, each of them once. Collective.
    ///
    /// They are one round, with the bits and the memory bound of one scatter. Ranks may add unequally often, or never.
    ///
    /// # Errors
    /// [`Error::Usage`] if this rank has another open. Until this one is finished, any other collective call gets that too.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Options, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let writes = world.accumulate(&Layout::blocks(2, 1), Sum, Options::new())?;
    /// for mass in [1e100, 1.0, -1e100] {
    ///     writes.add(&[1_u32], &[mass])?;
    /// }
    /// assert_eq!(writes.finish()?.local(), [0.0, 1.0]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn accumulate<T: Element>(
        &self,
        layout: &Layout,
        op: Op,
        options: Options<T>,
    ) -> Result<Accumulation<T>> {
        spare::make_room();
        let state = Ok(Accumulating::enter(&self.engine.requests)?);
        let (chunk, now) = (Chunk::new(self, (layout, op, options))?, Mark::now());
        let open = Open { chunk, rank: self.rank, timeout: self.timeout, unforked_at: now, state };
        Ok(Accumulation {
            open: Alone(Mutex::new(open)),
            trays: SetOnce::default(),
            has_failed: AtomicBool::new(false),
            requests: self.engine.requests.clone(),
            opened_at: now,
        })
    }
}

impl<T: Element> Accumulation<T> {
    /// Adds some writes, whose arrays are not needed afterwards. Once the budget is full it waits for the round, and so for the other ranks to add or to finish.
    ///
    /// # Errors
    /// Those of [`finish`](Self::finish), if the round has ended already. Any later call gives the same.
    pub fn add<I: Index>(&self, cells: &[I], values: &[T]) -> Result<()> {
        // A forked child would add to its own copy of a tray.
        let may_collect = || !self.has_failed.load(Relaxed) && !self.opened_at.has_counted_fork_since();
        let pour = |cells: &[i64], values: &[T]| self.in_turn(|open| open.add(cells, values));
        let trays = self.trays.get().filter(|_| may_collect());
        let added = trays.and_then(|trays| trays.add((input::cells(cells), values), pour));
        added.unwrap_or_else(|| self.in_turn(|open| open.add(cells, values)))
    }

    /// Like [`add`](Self::add), where the numbers of one `item` serve every component of every write.
    #[doc(hidden)] // For the bindings.
    pub fn add_single<I: Index>(&self, cells: &[I], item: &[T]) -> Result<()> {
        self.in_turn(|open| {
            open.chunk.extend_single(cells, item);
            open.check()
        })
    }

    /// Commits all that has been added. The deadline of the options counts anew in this and in each `add`.
    ///
    /// # Errors
    /// Those of [`World::scatter`].
    pub fn finish(self) -> Result<Scattered<T>> {
        let mut open = self.open.0.into_inner().unwrap_or_else(PoisonError::into_inner);
        open.enter()?;
        let mut trays = self.trays;
        let mut rest = trays.get_mut().into_iter().flat_map(Trays::rest);
        rest.try_for_each(|(cells, values)| open.add(cells, values))?;
        open.chunk.hand_over(true);
        open.wait()
    }

    /// Fails the round everywhere as bad input, in the place of [`finish`](Self::finish).
    pub fn refuse(&self, why: &str) -> Error {
        self.in_turn(|open| Err(open.refuse(why))).expect_err("a refusal is an error")
    }

    /// Like [`refuse`](Self::refuse), for a caller whose own error stands for the bad input. It gives any other
    /// failure, unless an earlier call has: if that waited for the next call, it would cost this rank two.
    #[doc(hidden)] // For Python, where an exception ends the block.
    pub fn refuse_foreseen(&self, why: &str) -> Result<()> {
        match (!self.has_failed.load(Relaxed)).then(|| self.refuse(why)) {
            Some(error @ Error::Cancelled { .. }) => Err(error),
            Some(error) if !matches!(error.fault(), Some(Fault::BadInput { .. })) => Err(error),
            _ => Ok(()),
        }
    }

    #[inline]
    fn in_turn(&self, work: impl FnOnce(&mut Open<T>) -> Result<()>) -> Result<()> {
        let mut open = self.open.0.try_lock().or_else(|_| self.await_turn())?;
        let done = open.enter().and_then(|()| work(&mut open));
        done.inspect_err(|_| self.has_failed.store(true, Relaxed))
    }

    #[cold]
    fn await_turn(&self) -> Result<MutexGuard<'_, Open<T>>> {
        // A forked child lacks the thread that would end the present turn.
        if self.opened_at.has_counted_fork_since() {
            self.requests.check_not_forked()?;
        }
        let open = self.open.0.lock().unwrap_or_else(PoisonError::into_inner);
        if self.trays.get().is_none() {
            self.trays.set(open.chunk.new_trays());
        }
        Ok(open)
    }
}

impl<T: Element> Open<T> {
    fn add<I: Index>(&mut self, cells: &[I], values: &[T]) -> Result<()> {
        if self.chunk.is_worth_lending(Writes {
            cells: input::cells(cells),
            values: T::values(values),
            first_index: 0,
        }) {
            return input::lend(cells, values, 0, |arrays| {
                self.chunk.lend(arrays);
                self.check()
            });
        }
        self.chunk.extend_any(cells, values);
        self.check()
    }

    fn refuse(&mut self, why: &str) -> Error {
        self.chunk.fail(BadInput::Refused { why: Fault::brief(why) });
        self.failure()
    }

    fn check(&mut self) -> Result<()> {
        if self.chunk.has_stopped { Err(self.failure()) } else { Ok(()) }
    }

    #[inline]
    fn enter(&mut self) -> Result<()> {
        // A forked child would add to its own copy of the buffer.
        if self.unforked_at.has_counted_fork_since() {
            let now = Mark::now();
            self.chunk.requests.check_not_forked()?;
            self.unforked_at = now;
        }
        self.chunk.began = None;
        self.state.as_ref().map(drop).map_err(Error::clone)
    }

    fn wait(&mut self) -> Result<Scattered<T>> {
        let is_interrupted = self.chunk.is_interrupted;
        let wait = |it: Pending<T>| if is_interrupted { it.wait_unheard(None) } else { it.wait() };
        let result = self.chunk.pending(self.rank).and_then(|it| crate::with_default_floats(|| wait(it)));
        self.state = Err(result.as_ref().err().cloned().unwrap_or_else(finished));
        result
    }

    #[cold]
    fn failure(&mut self) -> Error {
        self.wait().expect_err("a round whose input has no end commits nothing")
    }
}

fn finished() -> Error {
    Error::Usage("this accumulation is finished".into())
}

impl<T: Element> Drop for Open<T> {
    fn drop(&mut self) {
        let Ok(_open) = std::mem::replace(&mut self.state, Err(Error::Usage(String::new()))) else { return };
        let unfinished = Unfinished { chunk: self.chunk.take(), rank: self.rank, _open };
        if std::thread::panicking() && !self.chunk.requests.is_forked() {
            self.chunk.requests.drop_if_caught(unfinished, self.timeout);
        }
    }
}

/// Dropping this fails the round of an accumulation, and then lets its rank make other calls.
struct Unfinished<T: Element> {
    chunk: Chunk<'static, i64, T>,
    rank: Rank,
    _open: Accumulating,
}

impl<T: Element> Drop for Unfinished<T> {
    fn drop(&mut self) {
        self.chunk.fail(BadInput::Refused { why: "it left its accumulation unfinished".into() });
        drop(self.chunk.pending(self.rank));
    }
}

impl<T: Element> fmt::Debug for Accumulation<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Accumulation").finish_non_exhaustive()
    }
}
