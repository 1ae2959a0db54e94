//! The partitions of a round that is partitioned twice. A *zone* is up to 256 tiles whose owners share their host's connections.
//!
//! A source partitions by zone, and the far end of the connection by tile. So neither has more buffers than stay in its cache.
//!
//! Invariant: all ranks number the zones alike, and each tile with values lies in exactly one.

use super::routes::Routes;
use super::tiling::Tiling;
use coscatter_base::{Host, Rank, Topology};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A tile's number within its zone takes a byte.
const MOST_TILES: usize = 256;
/// With fewer tiles in a zone, a second partition costs more than the first saves.
const FEWEST_TILES: usize = 4;
/// What pads a zone.
const NO_TILE: u32 = u32::MAX;

/// What a rank's source says to partitioning twice. Of several answers, the greatest counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bundling {
    /// It has few writes, and leaves half of its pool to those of others.
    #[default]
    Allowed,
    /// It has read nothing yet, and would gain.
    Wanted,
    /// It needs its whole pool.
    Refused,
}

/// What is known of the zones before they are numbered.
#[derive(Clone, Copy)]
pub struct ZoneShape {
    /// The tiles that each has room for: a power of two.
    pub width: usize,
    /// There are no more in all, and none of a connection's ends has more.
    pub most: usize,
    pub most_own: usize,
}

impl ZoneShape {
    /// None if zones would not pay, or need more than so many `partitions`.
    pub fn of(tiling: &Tiling, topology: &Topology, partitions: usize) -> Option<ZoneShape> {
        let tiles = usize::try_from(tiling.tiles()).ok()?;
        let firsts = topology.ranks().map(|it| topology.place_at_connection(it)).filter(|it| it.0 == 0);
        let (groups, sharers) = firsts.fold((0, 1), |all, (_, sharers)| (all.0 + 1, sharers.max(all.1)));
        let of_group = (tiles / topology.size()).checked_mul(sharers as usize)?;
        let width =
            1 << (partitions / 8).min(of_group.checked_next_power_of_two()?).clamp(1, MOST_TILES).ilog2();
        let most_own = of_group.div_ceil(width);
        let most = most_own.checked_mul(groups)?;
        let fits = most.saturating_add((most_own + 1).saturating_mul(width)) <= partitions;
        (fits && FEWEST_TILES * most <= tiles).then_some(ZoneShape { width, most, most_own })
    }
}

/// Some tiles that one rank takes in from each other host.
#[derive(Clone, Copy)]
pub struct Zone {
    /// The position of its first tile, which names it, and that tile's owner.
    pub position: u64,
    pub owner: Rank,
    /// Its part of all values.
    pub share: f64,
    /// Whether the plan moves any range of its owners' blocks.
    pub has_moves: bool,
}

/// The zones of a round.
pub struct Zones {
    /// Their room.
    pub shape: ZoneShape,
    /// By their numbers.
    pub all: Vec<Zone>,
    /// Those that this rank is a far end for.
    pub own: Range<usize>,
    /// By tile: its zone, above a byte for its place there.
    numbers: Vec<u32>,
    /// The inverse.
    tiles: Vec<u32>,
    shift: u32,
}

impl Zones {
    /// As rank `me` needs them.
    pub fn new(shape: ZoneShape, routes: &Routes, topology: &Topology, me: Rank) -> Zones {
        let (tiling, layout) = (&routes.tiling, routes.tiling.layout());
        let mut groups = BTreeMap::<Rank, Vec<Rank>>::new();
        topology.ranks().for_each(|it| groups.entry(topology.gateways(Host(0), it)[1]).or_default().push(it));
        let numbers = vec![0; tiling.tiles() as usize];
        let mut zones =
            Zones { shape, all: Vec::new(), own: 0..0, numbers, tiles: Vec::new(), shift: tiling.shift() };
        let all_values = layout.cells() as f64 * f64::from(layout.components());
        for owners in groups.into_values() {
            let first = zones.all.len();
            for &owner in &owners {
                let (values, has_moves) = (layout.values_of(owner), routes.relieves(owner));
                for offset in (0..values).step_by(tiling.slots()) {
                    let share = (values - offset).min(tiling.slots() as u64) as f64 / all_values;
                    zones.add(Zone { position: tiling.position(owner, offset), owner, share, has_moves });
                }
            }
            zones.tiles.resize(zones.all.len() * shape.width, NO_TILE);
            if owners.contains(&me) {
                zones.own = first..zones.all.len();
            }
        }
        zones
    }

    /// Adds one tile to the last zone, or begins the next with it.
    fn add(&mut self, tile: Zone) {
        let (place, number) = (self.tiles.len() % self.shape.width, (tile.position >> self.shift) as u32);
        match self.all.last_mut().filter(|_| place > 0) {
            Some(last) => {
                (last.share, last.has_moves) = (last.share + tile.share, last.has_moves | tile.has_moves)
            }
            None => self.all.push(tile),
        }
        self.numbers[number as usize] = ((self.all.len() - 1) << 8 | place) as u32;
        self.tiles.push(number);
    }

    /// By tile: its zone, above a byte for its place there.
    pub fn numbers(&self) -> &[u32] {
        &self.numbers
    }

    /// The zone that `position` names.
    pub fn named(&self, position: u64) -> Option<usize> {
        let zone = *self.numbers.get(usize::try_from(position >> self.shift).ok()?)? as usize >> 8;
        self.all.get(zone).is_some_and(|it| it.position == position).then_some(zone)
    }

    /// The position of a tile, counted from the first of `zone`. None for what pads a zone.
    pub fn position(&self, zone: usize, nth: usize) -> Option<u64> {
        let tile = self.tiles[zone * self.shape.width + nth];
        (tile != NO_TILE).then(|| u64::from(tile) << self.shift)
    }
}
