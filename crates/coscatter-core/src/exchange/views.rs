//! Keeps a rank's views of its neighbours' pools to about one pool in all, though the skew moves from round to round.
//!
//! What a rank has read stays mapped, so that a steady job takes no page faults. Once that is more than a pool,
//! it unmaps the stripes that the last round did not read.

use super::message::Extent;
use super::source::stripe_bytes;
use crate::combine::Entry;
use crate::model::Region;
use std::collections::BTreeSet;

/// Stripes of other ranks' pools, each as the seat of that rank and the byte at which it begins.
#[derive(Default)]
pub(super) struct Views(BTreeSet<(usize, usize)>);

impl FromIterator<Views> for Views {
    fn from_iter<All: IntoIterator<Item = Views>>(all: All) -> Views {
        Views(all.into_iter().flat_map(|views| views.0).collect())
    }
}

impl Views {
    /// Notes a read from the pool of the rank in `seat`, of so many `seats`.
    pub fn add(&mut self, (seat, seats): (usize, usize), pool: &Region, extent: Extent) {
        let (at, stripe) = (extent.start as usize * size_of::<Entry>(), stripe_bytes(pool.bytes(), seats));
        self.0.insert((seat, at - at % stripe));
    }

    /// Takes in what a round has read. The `pools` are by seat.
    pub fn trim(&mut self, read: Views, pools: &[Option<&Region>]) {
        let Some(pool_bytes) = pools.iter().flatten().map(|pool| pool.bytes()).next() else { return };
        let stripe = stripe_bytes(pool_bytes, pools.len());
        self.0.extend(&read.0);
        if self.0.len() * stripe > pool_bytes {
            for &(seat, at) in self.0.difference(&read.0) {
                pools.get(seat).into_iter().flatten().for_each(|pool| pool.unmap_view(at..at + stripe));
            }
            *self = read;
        }
    }
}
