//! Writes made on demand: a producer and a consumer. The caller's thread runs the callback, while the engine partitions what it made before.

mod accumulation;
mod chunk;
mod queue;
mod ranges;
mod trays;

pub use accumulation::Accumulation;
pub use chunk::Chunk;

use crate::api::input::Index;
use crate::api::options::Options;
use crate::api::pending::{CALLBACK_FAILED, Pending};
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::Result;
use crate::os::spare;
use crate::progress::requests::InCallback;
use coscatter_base::{BadInput, Fault, Layout, Op};
use coscatter_data::combine::Element;
use std::fmt::Display;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// What a callback of [`World::scatter_from`] returns: nothing, or a `Result` whose error can be shown.
pub trait CallbackResult {
    /// What went wrong, if anything.
    fn complaint(self) -> Option<String>;
}

impl CallbackResult for () {
    fn complaint(self) -> Option<String> {
        None
    }
}

impl<E: Display> CallbackResult for Result<(), E> {
    fn complaint(self) -> Option<String> {
        self.err().map(|error| error.to_string())
    }
}

/// Gives the usage error that a call of the world would get from this thread, if it is in a callback.
#[doc(hidden)] // For Python, which makes some calls on other threads.
pub fn check_not_in_callback() -> Result<()> {
    InCallback::check()
}

/// Rounds whose writes are made on demand.
impl World {
    /// Like [`scatter`](World::scatter), but `callback` makes the writes, for a range of `0..items` at a time. Collective.
    ///
    /// An item, such as a particle, may give any number of writes, and they need no array. The callback runs on
    /// this thread alone, while the round works on what it made before. It may be slow, but may not call the world.
    ///
    /// The ranges go through all items in order. That happens once if the writes fit the pool, and otherwise
    /// several times: see [`Stats::passes`](crate::Stats::passes). **A range must then give the same writes again, in the same
    /// order**, so a callback must not move its particles or draw fresh random numbers.
    ///
    /// # Errors
    /// Those of [`scatter`](World::scatter). It is bad input, on every rank, if a callback returns an error, panics
    /// or gives other writes when it is asked again.
    ///
    /// # Panics
    /// A panic of the callback goes on from here, once the round has failed. If no callback was the cause, the next
    /// collective call is [cancelled](crate::Error::Cancelled) with the round's fault.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Sum, World};
    /// # let world = World::join(Config::from_env()?)?;
    /// let (grid, positions) = (Layout::blocks(3, world.size()), [0.25, 1.5_f64]);
    /// let mass = world.scatter_from(&grid, Sum, positions.len(), |range, out| {
    ///     for x in &positions[range] {
    ///         out.push(*x as u32, 1.0 - x.fract());
    ///         out.push(*x as u32 + 1, x.fract());
    ///     }
    /// })?;
    /// assert_eq!(mass.local(), [0.75, 0.75, 0.5]);
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn scatter_from<I: Index, T: Element, R: CallbackResult>(
        &self,
        layout: &Layout,
        op: Op,
        items: usize,
        callback: impl FnMut(Range<usize>, &mut Chunk<I, T>) -> R,
    ) -> Result<Scattered<T>> {
        self.scatter_from_with(layout, op, items, callback, Options::new())
    }

    /// Like [`scatter_from`](World::scatter_from), with a tag, a fill, a deadline or a first index. Collective.
    ///
    /// A deadline that passes while the callback runs takes effect when that call of it returns.
    pub fn scatter_from_with<I: Index, T: Element, R: CallbackResult>(
        &self,
        layout: &Layout,
        op: Op,
        items: usize,
        mut callback: impl FnMut(Range<usize>, &mut Chunk<I, T>) -> R,
        options: Options<T>,
    ) -> Result<Scattered<T>> {
        let mut panic = None;
        let contained = |range, out: &mut Chunk<I, T>| {
            catch_unwind(AssertUnwindSafe(|| callback(range, out).complaint())).unwrap_or_else(|payload| {
                let text = payload.downcast_ref::<String>().map(String::as_str);
                let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no text");
                let complaint = format!("a panic: {text}");
                panic = Some(payload);
                Some(complaint)
            })
        };
        let pending = self.feed((layout, op, options), items, contained);
        let Some(payload) = panic else { return pending?.wait() };
        pending.into_iter().for_each(|pending| pending.wait_after_callback(None));
        resume_unwind(payload)
    }

    /// Runs `callback`, which gives its complaint if it fails, until the round needs it no more.
    ///
    /// It also stops at the deadline, or if a wait is no longer [wanted](crate::while_wanted). The round must then be given up.
    #[doc(hidden)] // For Python, which waits in slices.
    pub fn feed<I: Index, T: Element>(
        &self,
        (layout, op, options): (&Layout, Op, Options<T>),
        items: usize,
        mut callback: impl FnMut(Range<usize>, &mut Chunk<I, T>) -> Option<String>,
    ) -> Result<Pending<T>> {
        spare::make_room();
        let _in_callback = InCallback::enter()?;
        self.engine.requests.check_may_call()?;
        let mut chunk = Chunk::new(self, (layout, op, options))?;
        chunk.fill(items, |range, out| match callback(range.clone(), out) {
            None => Ok(()),
            Some(complaint) => {
                let why = Fault::brief(&format!("{CALLBACK_FAILED} for the items {range:?}: {complaint}"));
                Err(BadInput::Refused { why })
            }
        });
        chunk.pending(self.rank)
    }
}
