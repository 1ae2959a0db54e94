//! Indices that stay the same from round to round.

use crate::api::input::{self, Owner};
use crate::api::item::Item;
use crate::api::options::Options;
use crate::api::padded::{self, room_for_copy};
use crate::api::pending::{Pending, Stay};
use crate::api::rewritten::copies_in_a_cell;
use crate::api::scattered::Scattered;
use crate::api::untyped::{self, Reading, TakenType};
use crate::error::{Error, Result};
use crate::os::spare;
use crate::progress::requests::RequestQueue;
use coscatter_base::{JobConfig, Layout, Op, Rank, Stats};
use coscatter_core::node::{Call, Refusal};
use coscatter_data::combine::Element;
use std::borrow::Cow;
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// One rank's indices, given once, for any number of rounds of any operation and type. Cloning is cheap.
///
/// A round of a pattern gives the same bits as one that is given the indices. It reads none, and once a round has
/// committed in which all ranks used the same patterns, it also needs no new plan and sends values without their positions.
/// Whatever else happens, such as a failed round or a rank that uses another pattern or none, costs only time.
///
/// It is the caller's memory, outside the budget: see [`bytes`](Self::bytes). A restarted rank makes it again.
///
/// ```
/// # use coscatter::{Config, Layout, Max, Sum, World};
/// # let world = World::join(Config::from_env()?)?;
/// let mesh = world.pattern(&Layout::blocks(3, world.size()), &[0_u32, 1, 1, 2])?;
/// assert_eq!(mesh.scatter(Sum, &[0.5, 0.5, 2.0, 2.0])?.local(), [0.5, 2.5, 2.0]);
/// assert_eq!(mesh.scatter(Max, &[7, 7, 8, 8])?.local(), [7, 8, 8]);
/// # world.close()?;
/// # Ok::<(), coscatter::Error>(())
/// ```
#[derive(Clone)]
pub struct Pattern {
    requests: Arc<RequestQueue>,
    rank: Rank,
    job_config: JobConfig,
    prepared: Arc<coscatter_data::Pattern>,
    /// For the bindings: the same indices with twice the components, once a round of pairs has needed them.
    doubled: Arc<OnceLock<Pattern>>,
}

impl Pattern {
    pub(crate) fn new(
        requests: Arc<RequestQueue>,
        (rank, job_config): (Rank, JobConfig),
        prepared: coscatter_data::Pattern,
    ) -> Pattern {
        spare::make_room();
        Pattern { requests, rank, job_config, prepared: Arc::new(prepared), doubled: Arc::default() }
    }

    /// Another pattern with the same indices, for cells of so many components. Not collective.
    ///
    /// It takes as long to make as this one did, and remembers its own rounds.
    #[must_use]
    pub fn with_components(&self, components: u32) -> Pattern {
        spare::make_room();
        let prepared = crate::with_default_floats(|| self.prepared.with_components(components));
        Pattern::new(self.requests.clone(), (self.rank, self.job_config), prepared)
    }

    /// One that there was no memory for fails its round, and is not kept.
    fn doubled(&self) -> Cow<'_, Pattern> {
        if let Some(kept) = self.doubled.get() {
            return Cow::Borrowed(kept);
        }
        match self.with_components(self.layout().components().saturating_mul(2)) {
            made if made.prepared.lacks_memory() => Cow::Owned(made),
            made => Cow::Borrowed(self.doubled.get_or_init(|| made)),
        }
    }

    fn expect(&self, values: usize) {
        self.requests.expect_scatter(&self.job_config, self.layout(), values);
    }

    /// A copy of a single value for each write, since a replay reads the values in any order.
    fn spread<T: Element>(&self, values: &[T], options: &Options<T>) -> Result<Option<Vec<T>>, Refusal> {
        if !options.has_single_value || copies_in_a_cell(self.layout(), values.len()).is_none() {
            return Ok(None);
        }
        let count = self.indices() * self.layout().components() as usize;
        let mut all = room_for_copy(count)?;
        all.extend(values.iter().cycle().take(count));
        Ok(Some(all))
    }

    /// Like [`World::scatter`](crate::World::scatter), with this pattern's layout and indices. Collective.
    ///
    /// # Errors
    /// The same. A bad index of the pattern fails every round that uses it.
    pub fn scatter<T: Element>(&self, op: Op, values: &[T]) -> Result<Scattered<T>> {
        self.scatter_with(op, values, Options::new())
    }

    /// Like [`scatter`](Self::scatter), with a tag, a fill or a deadline. The first index is the pattern's own. Collective.
    pub fn scatter_with<T: Element>(
        &self,
        op: Op,
        values: &[T],
        options: Options<T>,
    ) -> Result<Scattered<T>> {
        self.scatter_while(op, values, options, None)
    }

    /// See [`gather_while`](Self::gather_while).
    #[doc(hidden)]
    pub fn scatter_while<T: Element>(
        &self,
        op: Op,
        values: &[T],
        options: Options<T>,
        go_on: Option<&mut dyn FnMut() -> bool>,
    ) -> Result<Scattered<T>> {
        let _call = crate::OneCall::enter();
        let spread =
            self.spread(values, &options).map_err(|why| self.requests.fail(why, options.deadline))?;
        let values = spread.as_deref().unwrap_or(values);
        self.expect(values.len());
        let (spec, pattern) = (options.spec(self.layout(), op), self.prepared.clone());
        let answer = input::lend::<u32, T, _>(&[], values, pattern.first_index(), |input| {
            self.requests.call(Call::Patterned { spec, pattern, input }, options.deadline, go_on)
        })?;
        Scattered::new(&self.requests, self.rank, self.layout(), answer)
    }

    /// Like [`World::begin`](crate::World::begin), with this pattern's layout, indices and first index. Collective.
    pub fn begin<T: Element>(
        &self,
        op: Op,
        values: impl AsRef<[T]> + Send + 'static,
        options: Options<T>,
    ) -> Result<Pending<T>> {
        self.begin_scatter(Stay::Open, op, values, options)
    }

    /// [`begin`](Self::begin), with a copy of the values.
    #[doc(hidden)] // For Fortran.
    pub fn begin_copied<T: Element>(&self, op: Op, values: &[T], options: Options<T>) -> Result<Pending<T>> {
        match room_for_copy(values.len()) {
            Ok(mut copy) => {
                copy.extend_from_slice(values);
                self.begin(op, copy, options)
            }
            Err(why) => {
                spare::make_room();
                self.begin_call((why.into(), Stay::Open), options.deadline, None)
            }
        }
    }

    /// [`begin`](Self::begin), with a choice of how the round counts.
    #[doc(hidden)] // For Python, which waits in steps.
    pub fn begin_scatter<T: Element>(
        &self,
        stay: Stay,
        op: Op,
        values: impl AsRef<[T]> + Send + 'static,
        options: Options<T>,
    ) -> Result<Pending<T>> {
        spare::make_room();
        let (spec, pattern) = (options.spec(self.layout(), op), self.prepared.clone());
        let spread = if options.has_single_value { self.spread(values.as_ref(), &options) } else { Ok(None) };
        let (owner, input) = match spread {
            Ok(None) => Owner::new::<u32, T>([], values, pattern.first_index()),
            Ok(Some(all)) => Owner::new::<u32, T>([], all, pattern.first_index()),
            Err(why) => return self.begin_call((why.into(), stay), options.deadline, None),
        };
        self.expect(input.writes().values.shape().1);
        self.begin_call((Call::Patterned { spec, pattern, input }, stay), options.deadline, Some(owner))
    }

    /// Like [`refuse`](Self::refuse), in the place of a [`begin`](Self::begin): the failure comes from the wait.
    #[doc(hidden)] // For the bindings.
    pub fn begin_refusal(&self, stay: Stay, why: &str, deadline: Option<Duration>) -> Result<Pending<u32>> {
        spare::make_room();
        self.begin_call((Call::refusal(why), stay), deadline, None)
    }

    /// See [`World::begin_untyped`](crate::World::begin_untyped).
    #[doc(hidden)]
    pub fn begin_untyped(&self, stay: Stay, readings: (Reading, Vec<Reading>)) -> Result<Pending<u32>> {
        self.expect(0);
        let call = untyped::scatter(
            self.layout(),
            vec![self.prepared.clone(), self.doubled().prepared.clone()],
            readings,
        );
        self.begin_call((call, stay), None, None)
    }

    /// See [`World::await_dropped`](crate::World::await_dropped).
    #[doc(hidden)]
    pub fn await_dropped(&self, patience: Duration) -> bool {
        self.requests.await_dropped(self.job_config.keep as usize - 1, patience)
    }

    fn begin_call<T: Element>(
        &self,
        call: (Call, Stay),
        deadline: Option<Duration>,
        input: Option<Owner>,
    ) -> Result<Pending<T>> {
        let place = (&self.requests, self.rank, &self.job_config);
        Pending::begin(place, call, self.layout().clone(), deadline, input)
    }

    /// Like [`World::gather`](crate::World::gather), with this pattern's layout and indices. Collective.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, World};
    /// # let world = World::join(Config::from_env()?)?;
    /// let mesh = world.pattern(&Layout::blocks(3, world.size()), &[2_u32, 0, 2])?;
    /// assert_eq!(mesh.gather(&[0.5, 1.5, 2.5])?, [2.5, 0.5, 2.5]);
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn gather<T: Element>(&self, block: &[T]) -> Result<Vec<T>> {
        let mut out = self.requests.output(self.indices() * self.layout().components() as usize)?;
        self.gather_into(block, &mut out, Options::new()).map(|_| out)
    }

    /// Like [`World::gather_into`](crate::World::gather_into). The first index is the pattern's own. Collective.
    pub fn gather_into<T: Element>(&self, block: &[T], out: &mut [T], options: Options<T>) -> Result<Stats> {
        self.gather_while(block, (out, None), options, None)
    }

    /// For a binding whose waits can be interrupted. It asks `go_on` now and then, and gives up if that says no.
    #[doc(hidden)]
    pub fn gather_while<T: Element>(
        &self,
        block: &[T],
        (out, untyped): (&mut [T], Option<&TakenType>),
        options: Options<T>,
        go_on: Option<&mut dyn FnMut() -> bool>,
    ) -> Result<Stats> {
        let _call = crate::OneCall::enter();
        let block = padded::inside((self.layout(), self.rank()), &options.ghosts, block);
        let block = &*block.map_err(|why| self.requests.fail(why, options.deadline))?;
        // The node would make it otherwise, and seem dead meanwhile.
        spare::make_room();
        drop(crate::with_default_floats(|| self.prepared.for_gathers()));
        self.expect(out.len());
        let (spec, pattern) = (options.gather_spec(self.layout()), self.prepared.clone());
        let untyped = untyped.map(|taken| (taken, self.doubled().prepared.clone()));
        let answer = input::lend_to_gather::<u32, T, _>((&[], 0, false), block, out, |input| {
            let call = Call::PatternedGather { spec, pattern, input };
            let call =
                if let Some((taken, doubled)) = untyped { taken.defer(call, Some(doubled)) } else { call };
            self.requests.call(call, options.deadline, go_on)
        })?;
        self.requests.gathered(answer)
    }

    /// How many cells it names, with their repeats. None if any is bad.
    pub fn indices(&self) -> usize {
        self.prepared.indices()
    }

    /// Like [`World::refuse`](crate::World::refuse), for a caller that has only the pattern at hand. Collective.
    pub fn refuse(&self, why: &str) -> Error {
        self.requests.refuse(why)
    }

    /// Like [`refuse`](Self::refuse), with the deadline of the call whose place it takes.
    #[doc(hidden)] // For the bindings.
    pub fn refuse_within(&self, why: &str, deadline: Option<Duration>) -> Error {
        self.requests.refuse_within(why, deadline)
    }

    /// The rank whose indices it stands for.
    pub fn rank(&self) -> usize {
        self.rank.index()
    }

    /// The layout that it was made for.
    pub fn layout(&self) -> &Layout {
        self.prepared.layout()
    }

    /// The memory that it holds between rounds.
    ///
    /// The indices take a little over 4 bytes for each value, and up to 28 if they lie so far apart that few share a tile.
    /// If cells have several components, its first gather adds as much for each cell.
    /// Its rounds add 2 bytes for each position that this rank sends to another host or receives from one. That part is
    /// at most 8 bytes for each of its values and for each of the largest block's, or 64 KiB if that is more.
    /// The sample and the plan take up to about 64 KiB, and 24 bytes for each range that the plan moves.
    pub fn bytes(&self) -> usize {
        self.prepared.bytes() + self.doubled.get().map_or(0, Pattern::bytes)
    }
}

impl fmt::Debug for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pattern").field("bytes", &self.bytes()).finish_non_exhaustive()
    }
}

impl Item {
    /// The library's pattern, for the caller's pattern and these items. That for two parts is made when it is first needed.
    pub fn flat_pattern(self, pattern: &Pattern) -> Cow<'_, Pattern> {
        if self.parts() == 1 { Cow::Borrowed(pattern) } else { pattern.doubled() }
    }
}
