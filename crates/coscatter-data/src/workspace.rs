//! The pools and tables that outlast a round.

use crate::combine::{Recycler, Spill};
use crate::flow::accumulators::Accumulators;
use crate::source::Kept;
use coscatter_channel::Buffers;
use coscatter_os::{Crew, Region};
use std::sync::Arc;

/// The memory that a rank keeps from round to round, so that a steady job takes no page faults.
pub struct Workspace {
    /// The pages that this rank's source fills.
    pub pool: Arc<Region>,
    pub(crate) messages: Buffers,
    pub(crate) source: Kept,
    pub(crate) accumulators: Accumulators,
    /// The sums that wait on the disk.
    pub spill: Box<Spill>,
    /// The memory of expired blocks.
    pub recycler: Recycler,
    /// Whether the last scatter [was wide](crate::Exchange::is_wide). It decides the ways of the next one's counts, so all ranks must agree.
    pub follows_wide_round: bool,
    /// The rank's threads. They must not become more after a round, which has used the memory that they would need.
    pub crew: Crew,
}

impl Workspace {
    /// One that has nothing yet but its pool and the arena for messages.
    pub fn new(pool: Arc<Region>, messages: Buffers) -> Workspace {
        Workspace {
            pool,
            messages,
            source: Kept::default(),
            accumulators: Accumulators::default(),
            spill: Box::default(),
            recycler: Recycler::default(),
            follows_wide_round: false,
            crew: Crew::default(),
        }
    }
}
