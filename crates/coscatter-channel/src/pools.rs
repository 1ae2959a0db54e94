//! Which process each neighbour's page pool belongs to.
//!
//! A pool comes with a link, and belongs to the incarnation that speaks for itself on that link. So whenever a
//! message from a rank of this host is delivered, the pool of the process that sent it is known.

use coscatter_base::{Incarnation, Rank};
use coscatter_os::Region;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Pools {
    /// The pool at the other end of each open link.
    by_link: BTreeMap<Rank, Arc<Region>>,
    /// The pool at the other end of each channel. It outlasts the link, but not the channel.
    by_channel: BTreeMap<Rank, (Incarnation, Arc<Region>)>,
}

impl Pools {
    pub fn link_opened(&mut self, neighbour: Rank, pool: Arc<Region>) {
        self.by_link.insert(neighbour, pool);
    }

    pub fn link_closed(&mut self, neighbour: Rank) {
        self.by_link.remove(&neighbour);
    }

    /// This incarnation has sent a frame of its own over the link to its rank.
    pub fn heard(&mut self, (rank, incarnation): (Rank, Incarnation)) {
        if let Some(pool) = self.by_link.get(&rank) {
            self.by_channel.entry(rank).or_insert_with(|| (incarnation, pool.clone()));
        }
    }

    pub fn channel_closed(&mut self, rank: Rank) {
        self.by_channel.remove(&rank);
    }

    /// What is left when every channel is closed.
    pub fn take_links(&mut self) -> Pools {
        Pools { by_link: std::mem::take(&mut self.by_link), by_channel: BTreeMap::new() }
    }

    pub fn of(&self, rank: Rank, incarnation: Incarnation) -> Option<&Arc<Region>> {
        self.by_channel.get(&rank).filter(|(owner, _)| *owner == incarnation).map(|(_, pool)| pool)
    }
}
