//! Calls that move records and merge none: `exchange`, `allgather` and `broadcast`.

use crate::api::chain::Progress;
use crate::api::halo::Halo;
use crate::api::input::{self, Index};
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::os::spare;
use bytemuck::Pod;
use coscatter_base::codec::checksum;
use coscatter_base::{Collective, Rank, mix};
use coscatter_core::node::{Call, Refusal};
use coscatter_core::step::{Arrival, Broadcast, Cargo, Delivery, Exchange, Receivers, Step};
use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

/// The records that a call has brought, as a slice. Those of rank 0 come first, and each rank's are in the order that it gave.
pub struct Arrived<T>(Box<Arrival>, PhantomData<T>);

impl<T: Pod> Arrived<T> {
    /// How many came from each rank.
    pub fn counts(&self) -> &[u64] {
        &self.0.counts
    }

    /// See [`Records::broadcast_described`].
    #[doc(hidden)]
    pub fn description(&self) -> &[u8] {
        &self.0.description
    }

    fn cast<U>(self) -> Arrived<U> {
        const { assert!(align_of::<U>() <= 16, "a record may be aligned to at most 16 bytes") };
        Arrived(self.0, PhantomData)
    }
}

impl<T: Pod> Deref for Arrived<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(self.0.bytes())
    }
}

impl<T: Pod> DerefMut for Arrived<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(self.0.bytes_mut())
    }
}

impl<T: Pod> fmt::Debug for Arrived<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Arrived").field("counts", &self.counts()).finish_non_exhaustive()
    }
}

/// The calls that move records, with a tag, a deadline or a halo's neighbours. From [`World::records`].
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Records<'a> {
    world: &'a World,
    tag: u64,
    deadline: Option<Duration>,
    among: Option<&'a Halo>,
    kind: Option<u64>,
}

/// Records. Each call is one round, or a part of the open [step](World::step), and stores nothing.
impl World {
    /// Sends each of the `items` to the rank at the same place in `ranks`, and gives those that were sent to this one. Collective.
    ///
    /// It is `MPI_Alltoallv`, with no counts to trade first. The items are read in place, and need not be sorted.
    ///
    /// # Errors
    /// Those of a [scatter](World::scatter), or of the open step. A rank beyond the job is bad input.
    /// After [`Error::InDoubt`], make the same call again at once: it then waits for that round, and gives its records.
    ///
    /// ```
    /// # use coscatter::{Config, World};
    /// # let world = World::join(Config::default())?;
    /// let (leaving, next) = ([[0.5, 7.0], [0.25, 9.0]], (world.rank() + 1) % world.size());
    /// let arrived = world.exchange(&[next, next], &leaving)?;
    /// assert_eq!((&arrived[..], arrived.counts().iter().sum()), (&leaving[..], 2_u64));
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn exchange<I: Index, T: Pod>(&self, ranks: &[I], items: &[T]) -> Result<Arrived<T>> {
        self.records().exchange(ranks, items)
    }

    /// Gives every rank the `items` of all, of which each may have any number. Collective.
    ///
    /// # Errors
    /// As for [`exchange`](World::exchange).
    ///
    /// ```
    /// # use coscatter::{Config, World};
    /// # let world = World::join(Config::default())?;
    /// let stations = world.allgather(&[4.5, 6.0])?;
    /// let my_first: u64 = stations.counts()[..world.rank()].iter().sum();
    /// assert_eq!(stations[my_first as usize], 4.5);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn allgather<T: Pod>(&self, items: &[T]) -> Result<Arrived<T>> {
        self.records().allgather(items)
    }

    /// Replaces `data` with that of `root`. All ranks give equally many bytes. Collective.
    ///
    /// # Errors
    /// Those of a [scatter](World::scatter), or of the open step. After one, `data` may hold anything except on the root.
    /// But if the call was [in doubt](Error::InDoubt), and [`outcome`](World::outcome) then says that it committed, `data` is whole.
    ///
    /// ```
    /// # use coscatter::{Config, World};
    /// # let world = World::join(Config::default())?;
    /// let mut shore = if world.rank() == 0 { [0.5, 0.75] } else { [0.0; 2] };
    /// world.broadcast(0, &mut shore)?;
    /// assert_eq!(shore, [0.5, 0.75]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn broadcast<T: Pod>(&self, root: usize, data: &mut [T]) -> Result<()> {
        self.records().broadcast(root, data)
    }

    /// The same three calls, with more arguments. Not collective.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, World};
    /// # let world = World::join(Config::default())?;
    /// let halo = world.halo(&Layout::blocks(4, 1), [1], [true])?;
    /// assert_eq!(world.records().among(&halo).tag(7).exchange(&[0], &[2.5])?[..], [2.5]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn records(&self) -> Records<'_> {
        Records { world: self, tag: 0, deadline: None, among: None, kind: None }
    }
}

fn bytes_of<T: Pod>(items: &[T]) -> &[u8] {
    bytemuck::try_cast_slice(items).unwrap_or_default()
}

impl<'a> Records<'a> {
    /// All ranks must give the same.
    pub fn tag(self, tag: u64) -> Self {
        Records { tag, ..self }
    }

    /// See [`Options::deadline`](crate::Options::deadline).
    pub fn deadline(self, deadline: Duration) -> Self {
        Records { deadline: Some(deadline), ..self }
    }

    /// Says that an exchange sends only to this rank and to its neighbours in the `halo`. All ranks must say so.
    ///
    /// In a step it then waits only for those. A record for any other rank is bad input. The other calls ignore this.
    pub fn among(self, halo: &'a Halo) -> Self {
        Records { among: Some(halo), ..self }
    }

    /// See [`World::exchange`]. Collective.
    pub fn exchange<I: Index, T: Pod>(self, ranks: &[I], items: &[T]) -> Result<Arrived<T>> {
        self.exchange_bytes(ranks, bytes_of(items), size_of::<T>()).map(Arrived::cast)
    }

    /// See [`World::allgather`]. Collective.
    pub fn allgather<T: Pod>(self, items: &[T]) -> Result<Arrived<T>> {
        self.allgather_bytes(bytes_of(items), size_of::<T>()).map(Arrived::cast)
    }

    /// See [`World::broadcast`]. Collective.
    pub fn broadcast<T: Pod>(self, root: usize, data: &mut [T]) -> Result<()> {
        if root == self.world.rank() {
            return self.broadcast_from_here(bytes_of(data));
        }
        let (_call, root) = (crate::OneCall::enter(), self.rank(root)?);
        input::lend_room(bytemuck::try_cast_slice_mut(data).unwrap_or_default(), |room| {
            self.make(Exchange::of_broadcast(self.job(), root, Broadcast::Other(Some(room)), self.tag))?.0
        })
    }

    /// The root's call of [`broadcast`](Self::broadcast), which only reads.
    #[doc(hidden)] // For the bindings.
    pub fn broadcast_from_here(self, data: &[u8]) -> Result<()> {
        let _call = crate::OneCall::enter();
        input::lend_records::<u32, _>(&[], data, |records| {
            self.make(Exchange::of_broadcast(
                self.job(),
                self.world.rank,
                Broadcast::Root(records, None),
                self.tag,
            ))?
            .0
        })
    }

    /// With a digest of the records' type.
    #[doc(hidden)] // For Python.
    pub fn of_kind(self, kind: u64) -> Self {
        Records { kind: Some(kind), ..self }
    }

    /// Like [`exchange`](Self::exchange), for records of `item_bytes` each. Collective.
    pub fn exchange_bytes<I: Index>(
        self,
        ranks: &[I],
        bytes: &[u8],
        item_bytes: usize,
    ) -> Result<Arrived<u8>> {
        let call = Collective::Exchange { item_bytes: item_bytes as u64, is_near: self.among.is_some() };
        self.fetch(call, (ranks, bytes), |records| {
            let receivers = match self.among {
                Some(halo) => halo.neighbours_in(self.world)?,
                None => Receivers::any_of(self.world.size()),
            };
            Exchange::of_records(
                self.job(),
                receivers,
                Cargo { records, item_bytes, kind: self.kind },
                self.tag,
            )
        })
    }

    /// Like [`allgather`](Self::allgather), for records of `item_bytes` each. Collective.
    pub fn allgather_bytes(self, bytes: &[u8], item_bytes: usize) -> Result<Arrived<u8>> {
        self.fetch::<u32>(Collective::Allgather { item_bytes: item_bytes as u64 }, (&[], bytes), |records| {
            Exchange::of_allgather(self.job(), Cargo { records, item_bytes, kind: self.kind }, self.tag)
        })
    }

    /// A broadcast whose length only the root knows. The others give nothing, and get its `description` with its bytes.
    #[doc(hidden)] // For Python.
    pub fn broadcast_described(self, root: usize, description: &[u8], bytes: &[u8]) -> Result<Arrived<u8>> {
        let root = self.rank(root)?;
        self.fetch::<u32>(
            Collective::Broadcast { root, bytes: Collective::UNKNOWN_BYTES },
            (&[], bytes),
            |records| {
                let is_root = root == self.world.rank;
                let role = if is_root {
                    Broadcast::Root(records, Some(description))
                } else {
                    Broadcast::Other(None)
                };
                Exchange::of_broadcast(self.job(), root, role, self.tag)
            },
        )
    }

    fn job(&self) -> coscatter_core::step::Job<'a> {
        (self.world.rank, &self.world.job_config)
    }

    fn rank(&self, root: usize) -> Result<Rank> {
        let (size, requests) = (self.world.size(), &self.world.engine.requests);
        let outside =
            || requests.refuse_within(&format!("there is no rank {root} among {size}"), self.deadline);
        (root < size).then_some(Rank(root as u32)).ok_or_else(outside)
    }

    /// Makes a call that brings records. If it is left in doubt, they are kept for when it is made again.
    fn fetch<I: Index>(
        self,
        call: Collective,
        (ranks, bytes): (&[I], &[u8]),
        prepare: impl FnOnce(Box<dyn coscatter_core::step::Records>) -> Result<Exchange, Refusal>,
    ) -> Result<Arrived<u8>> {
        let (_call, world) = (crate::OneCall::enter(), self.world);
        let is_alone = world.engine.requests.step()?.is_none();
        let chain = is_alone.then(|| world.chain(call, &[], self.deadline)).transpose()?;
        let arguments = || (call, mix(mix(self.tag) ^ bytes.len() as u64) ^ u64::from(checksum(bytes)));
        let is_same = |it: &Progress| matches!(it, Progress::Records(earlier, _) if *earlier == arguments());
        let delivery = match chain.as_ref().map(|chain| chain.resume(is_same)).transpose()?.flatten() {
            Some((Progress::Records(_, delivery), _)) if delivery.is_made() => delivery,
            _ => match (input::lend_records(ranks, bytes, |records| self.make(prepare(records)))?, chain) {
                ((Err(doubt @ Error::InDoubt { .. }), delivery), Some(chain)) => {
                    return Err(chain.suspend(doubt, Progress::Records(arguments(), delivery)));
                }
                ((outcome, delivery), _) => outcome.map(|()| delivery)?,
            },
        };
        Ok(Arrived(delivery.take().and_then(|it| it.arrival).expect("it has been delivered"), PhantomData))
    }

    /// Makes the call, alone or in the open step. Gives its outcome, and where its records are if that is a success.
    fn make(&self, prepared: Result<Exchange, Refusal>) -> Result<(Result<()>, Delivery)> {
        let requests = &self.world.engine.requests;
        let exchange = prepared.map_err(|refusal| requests.fail(refusal, self.deadline))?;
        let delivery = exchange.delivery();
        spare::make_room();
        let outcome = if let Some(step) = requests.step()? {
            requests.exchange(&step, exchange, false)?;
            requests.await_delivery(&step, &delivery, self.deadline)
        } else {
            requests.expect_light_round();
            requests
                .gathered(self.world.call(Call::Step(Step::lone(exchange).into()), self.deadline)?)
                .map(drop)
        };
        Ok((outcome, delivery))
    }
}
