//! Writes that the caller adds as it goes, and that are never asked for again.
//!
//! Invariant: while a rank accumulates it makes no other collective call, and a failure that it hears meanwhile
//! cancels the accumulation. So the round has the same place on every rank, however late it begins.

use super::chunk::Chunk;
use crate::api::input::{self, Index};
use crate::api::options::Options;
use crate::api::pending::Pending;
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::requests::Accumulating;
use coscatter_base::{BadInput, Fault, Layout, Op, Rank, Writes};
use coscatter_data::combine::Element;
use coscatter_os::fork::Mark;
use std::fmt;
use std::time::Duration;

/// A scatter whose writes are being added, from [`World::accumulate`].
///
/// If it is dropped unfinished, its round fails everywhere, and this rank's next call is [cancelled](Error::Cancelled).
/// After a panic that waits for this rank's next collective call, or for the timeout: a panic that ends the rank is a crash.
#[must_use = "only `finish` commits the writes"]
pub struct Accumulation<T: Element> {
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
    /// let mut writes = world.accumulate(&Layout::blocks(2, 1), Sum, Options::new())?;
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
        Ok(Accumulation {
            chunk: Chunk::new(self, (layout, op, options))?,
            rank: self.rank,
            timeout: self.timeout,
            unforked_at: Mark::now(),
            state,
        })
    }
}

impl<T: Element> Accumulation<T> {
    /// Adds some writes, whose arrays are not needed afterwards. Once the budget is full it waits for the round, and so for the other ranks to add or to finish.
    ///
    /// # Errors
    /// Those of [`finish`](Self::finish), if the round has ended already. Any later call gives the same.
    pub fn add<I: Index>(&mut self, cells: &[I], values: &[T]) -> Result<()> {
        self.enter()?;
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

    /// Like [`add`](Self::add), where the numbers of one `item` serve every component of every write.
    #[doc(hidden)] // For the bindings.
    pub fn add_single<I: Index>(&mut self, cells: &[I], item: &[T]) -> Result<()> {
        self.enter()?;
        self.chunk.extend_single(cells, item);
        self.check()
    }

    fn check(&mut self) -> Result<()> {
        if self.chunk.has_stopped { Err(self.failure()) } else { Ok(()) }
    }

    /// Commits all that has been added. The deadline of the options counts anew in this and in each `add`.
    ///
    /// # Errors
    /// Those of [`World::scatter`].
    pub fn finish(mut self) -> Result<Scattered<T>> {
        self.enter()?;
        self.chunk.hand_over(true);
        self.wait()
    }

    /// Fails the round everywhere as bad input, in the place of [`finish`](Self::finish).
    pub fn refuse(&mut self, why: &str) -> Error {
        self.enter().err().unwrap_or_else(|| {
            self.chunk.fail(BadInput::Refused { why: Fault::brief(why) });
            self.failure()
        })
    }

    /// Like [`refuse`](Self::refuse), for a caller whose own error stands for the bad input. It gives any other
    /// failure, unless an earlier call has: if that waited for the next call, it would cost this rank two.
    #[doc(hidden)] // For Python, where an exception ends the block.
    pub fn refuse_foreseen(&mut self, why: &str) -> Result<()> {
        match self.state.is_ok().then(|| self.refuse(why)) {
            Some(error @ Error::Cancelled { .. }) => Err(error),
            Some(error) if !matches!(error.fault(), Some(Fault::BadInput { .. })) => Err(error),
            _ => Ok(()),
        }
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

impl<T: Element> Drop for Accumulation<T> {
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
