//! One call of a step, as its caller hands it to the node, and the memory in which its values come back.

use crate::refusal::Refusal;
use coscatter_base::{BadInput, Collective, Op, Purpose, Rank, Spec, Type, mix};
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

/// A halo's call, or an allreduce.
pub struct Exchange {
    /// What two ranks that trade letters must agree on.
    pub(crate) intent: Intent,
    /// A digest of what all ranks must agree on, even those whose arrays have no items and so no type.
    pub(super) digest: u64,
    pub(super) reduction: Option<Reduction>,
    pub(super) buffers: Buffers,
    pub(super) delivery: Delivery,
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
        Exchange { intent, digest, reduction: None, buffers, delivery: Delivery::default() }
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
            buffers,
            delivery: Delivery::default(),
        })
    }

    /// Where its values will be.
    pub fn delivery(&self) -> Delivery {
        self.delivery.clone()
    }
}
