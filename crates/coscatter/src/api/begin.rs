//! The calls that begin a round and return at once.

use crate::api::input::{Index, Owner};
use crate::api::options::Options;
use crate::api::pending::{Pending, Stay};
use crate::api::rewritten::Rewriting;
use crate::api::untyped::{self, Reading};
use crate::api::world::World;
use crate::error::Result;
use crate::os::spare;
use crate::progress::requests::RequestQueue;
use coscatter_base::{JobConfig, Layout, Op, Rank};
use coscatter_core::node::{Call, Request};
use coscatter_data::combine::Element;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

/// Rounds that run in the background.
impl World {
    /// Begins a scatter and returns at once, so that the caller can compute meanwhile. Collective.
    ///
    /// It takes a `Vec`, an `Arc<[T]>` or the like, which [`Pending::wait`] drops. The slices are taken
    /// here, once. When a round fails, whatever was begun behind it before the failure was heard of
    /// is cancelled.
    ///
    /// # Errors
    /// [`Error::Usage`](crate::Error::Usage) if [`Config::keep`](crate::Config::keep) - 1 rounds are open already. If dropped ones are among them, it waits
    /// for the oldest instead, and gives [`Error::InDoubt`](crate::Error::InDoubt) at the deadline, as a scatter does. All else comes from
    /// [`Pending::wait`].
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Max, Options, Sum, World};
    /// # let world = World::join(Config::from_env()?)?;
    /// let grid = Layout::blocks(3, world.size());
    /// let mass = world.begin(&grid, Sum, vec![1_u32, 1], vec![0.5, 2.0], Options::new())?;
    /// let depth = world.begin(&grid, Max, vec![1_u32, 1], vec![0.5, 2.0], Options::new().fill(0.0))?;
    /// // Both rounds run while the program computes here.
    /// assert_eq!(mass.wait()?.local(), [0.0, 2.5, 0.0]);
    /// assert_eq!(depth.wait()?.local(), [0.0, 2.0, 0.0]);
    /// # world.close()?;
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn begin<I: Index, T: Element>(
        &self,
        layout: &Layout,
        op: Op,
        cells: impl AsRef<[I]> + Send + 'static,
        values: impl AsRef<[T]> + Send + 'static,
        options: Options<T>,
    ) -> Result<Pending<T>> {
        self.begin_scatter(Stay::Open, (layout, op), cells, values, options)
    }

    /// [`begin`](Self::begin), with a choice of how the round counts.
    #[doc(hidden)] // For Python, whose scatter waits in steps.
    pub fn begin_scatter<I: Index, T: Element>(
        &self,
        stay: Stay,
        (layout, op): (&Layout, Op),
        cells: impl AsRef<[I]> + Send + 'static,
        values: impl AsRef<[T]> + Send + 'static,
        options: Options<T>,
    ) -> Result<Pending<T>> {
        spare::make_room();
        let (owner, input) = Owner::new(cells, values, options.first_index);
        let input =
            Rewriting::new(&options, layout, input.writes().values).apply((&self.job_config, layout), input);
        self.expect_scatter(layout, input.expected_values().unwrap_or(input.writes().values.shape().1));
        let call = Call::Scatter { spec: options.spec(layout, op), layout: layout.clone(), input };
        self.begin_call((call, stay), layout.clone(), options.deadline, Some(owner))
    }

    /// Like [`refuse`](Self::refuse), in the place of a [`begin`](Self::begin): the failure comes from the wait.
    #[doc(hidden)] // For the bindings.
    pub fn begin_refusal(&self, stay: Stay, why: &str, deadline: Option<Duration>) -> Result<Pending<u32>> {
        spare::make_room();
        self.begin_call((Call::refusal(why), stay), Layout::blocks(1, 1), deadline, None)
    }

    /// Begins a scatter without values. See [`Scattered::retyped`](crate::Scattered::retyped) for its result.
    #[doc(hidden)] // For Python.
    pub fn begin_untyped(
        &self,
        stay: Stay,
        layout: &Layout,
        readings: (Reading, Vec<Reading>),
    ) -> Result<Pending<u32>> {
        self.expect_scatter(layout, 0);
        self.begin_call((untyped::scatter(layout, Vec::new(), readings), stay), layout.clone(), None, None)
    }

    pub(crate) fn begin_call<T: Element>(
        &self,
        call: (Call, Stay),
        layout: Layout,
        deadline: Option<Duration>,
        input: Option<Owner>,
    ) -> Result<Pending<T>> {
        Pending::begin((&self.engine.requests, self.rank, &self.job_config), call, layout, deadline, input)
    }

    /// Waits at most `patience` for what a `begin` would wait for, and says whether that is over.
    #[doc(hidden)] // For Python, which waits in slices.
    pub fn await_dropped(&self, patience: Duration) -> bool {
        self.engine.requests.await_dropped(self.job_config.keep as usize - 1, patience)
    }
}

impl<T: Element> Pending<T> {
    pub(crate) fn begin(
        (requests, rank, job_config): (&Arc<RequestQueue>, Rank, &JobConfig),
        (call, stay): (Call, Stay),
        layout: Layout,
        deadline: Option<Duration>,
        input: Option<Owner>,
    ) -> Result<Self> {
        // The call must be dropped before its `input`, which waits for that.
        let call = requests.check_may_call().map(|()| call)?;
        let (requests, most_open) = (requests.clone(), job_config.keep as usize - 1);
        let patience = deadline.or(requests.default_deadline).unwrap_or(Duration::MAX);
        let is_overdue =
            stay == Stay::Overdue || (stay == Stay::Open && !requests.await_dropped(most_open, patience));
        // The other ranks' calls are rounds, so an overdue one must be too. Giving it up frees its input, so none pile up.
        let most_open = (stay != Stay::Brief).then_some(if is_overdue { usize::MAX } else { most_open });
        let ticket = requests.begin(most_open, |ticket| Request::Begin(ticket, call))?;
        let pending = Pending {
            requests,
            ticket,
            rank,
            layout,
            deadline,
            input,
            is_refused: false,
            element: PhantomData,
        };
        if is_overdue && pending.requests.leaves_in_doubt(ticket) {
            return Err(pending.wait().expect_err("a round in doubt has no result"));
        }
        Ok(pending)
    }
}
