//! One call of a step, as its caller hands it to the node, and the memory in which its values come back.

use super::shipment::{Arrival, DESCRIPTION_BYTES, Receivers, Records, Room, Shipment};
use crate::refusal::Refusal;
use coscatter_base::{BadInput, Collective, JobConfig, Op, Purpose, Rank, Spec, Type, mix};
use coscatter_data::Intent;
use coscatter_data::combine::NoMemory;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

/// The words that go to one rank, and the place of those that come from it.
#[derive(Clone, Debug)]
pub(crate) struct Route {
    pub rank: Rank,
    pub sent: Range<usize>,
    pub received: Range<usize>,
}

/// The memory of an exchange. It is the caller's, outside the budget, and can serve the next.
#[derive(Debug, Default)]
pub struct Buffers {
    pub(crate) sent: Vec<u64>,
    pub(crate) received: Vec<u64>,
    /// By rank. An allreduce gets its own from the tree.
    pub(crate) routes: Vec<Route>,
    /// Where a halo merges its terms. It is taken beforehand, since a commit must not fail on one rank.
    pub(crate) scratch: Vec<u64>,
    /// What a shipment has brought.
    pub arrival: Option<Box<Arrival>>,
}

impl Buffers {
    /// The bits of an allreduce's result. The high half of a 32-bit value may be anything.
    pub fn totals(&self) -> &[u64] {
        &self.sent
    }

    /// All that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<u64>() * (self.sent.capacity() + self.received.capacity() + self.scratch.capacity())
    }
}

/// Where the node puts the buffers of an exchange, once all its letters have come and gone.
///
/// Only the caller takes the lock, so the node never waits for it.
#[derive(Clone, Default)]
pub struct Delivery(Arc<OnceLock<Mutex<Option<Buffers>>>>);

impl Delivery {
    pub(super) fn make(&self, buffers: Buffers) {
        self.0.set(Mutex::new(Some(buffers))).expect("an exchange is delivered once");
    }

    /// Whether the buffers have come.
    pub fn is_made(&self) -> bool {
        self.0.get().is_some()
    }

    /// Gives them, once.
    pub fn take(&self) -> Option<Buffers> {
        self.0.get()?.lock().ok()?.take()
    }
}

/// What an allreduce computes.
#[derive(Clone, Copy)]
pub(super) struct Reduction {
    pub op: Op,
    pub ty: Type,
    pub values: usize,
}

/// A halo's call, an allreduce or a shipment.
pub struct Exchange {
    /// What two ranks that trade letters must agree on.
    pub(crate) intent: Intent,
    /// A digest of what all ranks must agree on, even those whose arrays have no items and so no type.
    pub(super) digest: u64,
    pub(super) reduction: Option<Reduction>,
    pub(super) shipment: Option<Box<Shipment>>,
    pub(super) buffers: Buffers,
    pub(super) delivery: Delivery,
}

/// A rank, and the settings of its job.
pub type Job<'a> = (Rank, &'a JobConfig);

/// What a rank gives to an exchange of records, or to an allgather.
pub struct Cargo {
    /// Its records.
    pub records: Box<dyn Records>,
    /// The size of each.
    pub item_bytes: usize,
    /// A digest of their type, if the caller's language knows that. Ranks that give one must give the same.
    pub kind: Option<u64>,
}

impl Cargo {
    fn purpose(&self, call: Collective) -> Result<Purpose, String> {
        match (self.records.bytes().len(), self.item_bytes) {
            (_, 0) => Err("a record must have at least one byte".into()),
            (all, each) if !all.is_multiple_of(each) => {
                Err(format!("{all} bytes are no whole records of {each}"))
            }
            (_, each) => Ok(Purpose::new(call, self.kind.into_iter().flat_map(|kind| [each, kind as usize]))),
        }
    }
}

/// A rank's part in a broadcast. Either all ranks know its length, or the root describes it.
pub enum Broadcast<'a> {
    /// It gives these bytes, and perhaps their description.
    Root(Box<dyn Records>, Option<&'a [u8]>),
    /// It gets them here, or else with their description in an [`Arrival`].
    Other(Option<Room>),
}

/// The intent of a call that has no layout of its own. The `digest` stands in for that.
pub(crate) fn intent(purpose: Purpose, (op, ty): (Op, Type), digest: u64, tag: u64) -> Intent {
    let spec = Spec {
        op,
        ty,
        tag,
        fill: 0,
        cells: 0,
        components: 1,
        layout: digest,
        is_unstored: true,
        purpose: Some(purpose),
    };
    Intent::scatter(spec)
}

impl Exchange {
    /// One that trades along the routes of its `buffers`.
    pub(crate) fn of_halo(intent: Intent, digest: u64, buffers: Buffers) -> Exchange {
        Exchange { intent, digest, reduction: None, shipment: None, buffers, delivery: Delivery::default() }
    }

    /// One that merges these bits of all ranks. The `shape` is as for a [`Purpose`].
    pub fn of_allreduce(
        (op, ty): (Op, Type),
        (bits, shape): (impl ExactSizeIterator<Item = u64>, impl Iterator<Item = usize>),
        tag: u64,
    ) -> Result<Exchange, Refusal> {
        let (mut buffers, values) = (Buffers::default(), bits.len());
        if op.is_bitwise() && ty.is_float() {
            return Err(BadInput::BitwiseOnFloats.to_string().into());
        } else if !values.is_multiple_of(op.operand_entries()) {
            return Err(BadInput::Unpaired { components: values as u32 }.to_string().into());
        }
        buffers.sent.try_reserve_exact(values).map_err(|_| NoMemory(values * size_of::<u64>()))?;
        buffers.sent.extend(bits);
        let purpose = Purpose::new(Collective::Allreduce { values: values as u64 }, shape);
        Ok(Exchange {
            intent: intent(purpose, (op, ty), 0, tag),
            digest: mix(mix(tag) ^ values as u64),
            reduction: Some(Reduction { op, ty, values }),
            shipment: None,
            buffers,
            delivery: Delivery::default(),
        })
    }

    fn of_shipment(shipment: Shipment, purpose: Purpose, neighbours: u64, tag: u64) -> Exchange {
        let call = coscatter_base::codec::encode(&purpose.call);
        let digest = call.iter().fold(mix(tag) ^ neighbours, |digest, &byte| mix(digest ^ u64::from(byte)));
        let intent = intent(purpose, (Op::Or, Type::U64), neighbours, tag);
        Exchange { shipment: Some(shipment.into()), ..Exchange::of_halo(intent, digest, Buffers::default()) }
    }

    /// One that sends each record to its rank.
    pub fn of_records(job: Job, receivers: Receivers, cargo: Cargo, tag: u64) -> Result<Exchange, Refusal> {
        let neighbours = if let Receivers::Neighbours(_, digest) = receivers { digest | 1 } else { 0 };
        let call = Collective::Exchange { item_bytes: cargo.item_bytes as u64, is_near: neighbours != 0 };
        let purpose = cargo.purpose(call)?;
        let shipment = Shipment::exchange(job, receivers, (cargo.records, cargo.item_bytes))?;
        Ok(Exchange::of_shipment(shipment, purpose, neighbours, tag))
    }

    /// One that gives every rank the records of all.
    pub fn of_allgather(job: Job, cargo: Cargo, tag: u64) -> Result<Exchange, Refusal> {
        let purpose = cargo.purpose(Collective::Allgather { item_bytes: cargo.item_bytes as u64 })?;
        Ok(Exchange::of_shipment(
            Shipment::allgather(job, (cargo.records, cargo.item_bytes))?,
            purpose,
            0,
            tag,
        ))
    }

    /// One that gives every rank the bytes of `root`.
    pub fn of_broadcast(job: Job, root: Rank, mut role: Broadcast, tag: u64) -> Result<Exchange, Refusal> {
        let bytes = match &mut role {
            Broadcast::Root(_, Some(description)) if description.len() > DESCRIPTION_BYTES => {
                return Err(format!("its type takes over {DESCRIPTION_BYTES} bytes to describe").into());
            }
            Broadcast::Root(records, None) => records.bytes().len() as u64,
            Broadcast::Other(Some(room)) => (**room).as_mut().len() as u64,
            Broadcast::Root(_, Some(_)) | Broadcast::Other(None) => Collective::UNKNOWN_BYTES,
        };
        let shipment = match role {
            Broadcast::Root(records, description) => Shipment::broadcast(job, records, description),
            Broadcast::Other(room) => Shipment::listen(job, root, room),
        };
        Ok(Exchange::of_shipment(shipment, Purpose::new(Collective::Broadcast { root, bytes }, []), 0, tag))
    }

    /// Where its values will be.
    pub fn delivery(&self) -> Delivery {
        self.delivery.clone()
    }
}
