//! The partitions of a round that is partitioned twice. A *zone* is up to 256 tiles whose owners share their host's connections.
//!
//! A source partitions by zone, and the far end of the connection by tile. So neither has more buffers than stay in its cache.
//!
//! Invariant: all ranks number the zones alike, and each tile with values lies in exactly one.

use super::lane::Lane;
use super::routes::Routes;
use super::tiling::Tiling;
use coscatter_base::{Host, Rank, Topology};
use std::collections::BTreeMap;
use std::ops::Range;

/// A tile's number within its zone takes a byte.
const MOST_TILES: usize = 256;
/// With fewer tiles in a zone, a second partition costs more than the first saves.
const FEWEST_TILES: usize = 4;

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
        let tiles = usize::try_from(i32::try_from(tiling.tiles()).ok()?).ok()?;
        let firsts = topology.ranks().map(|it| topology.place_at_connection(it)).filter(|it| it.0 == 0);
        let (groups, sharers) = firsts.fold((0, 1), |all, (_, sharers)| (all.0 + 1, sharers.max(all.1)));
        let of_group = (tiles / topology.size()).checked_mul(sharers as usize)?;
        let width =
            1 << (partitions / 8).min(of_group.checked_next_power_of_two()?).clamp(1, MOST_TILES).ilog2();
        let most_own = of_group.div_ceil(width);
        let most = most_own.checked_mul(groups)?;
        let fits = most.saturating_add((most_own + 1).saturating_mul(width)) <= partitions;
        (fits && most <= tiles / FEWEST_TILES).then_some(ZoneShape { width, most, most_own })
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

/// The zones of a round. Their tiles are numbered block by block, and the blocks behind one connection begin a new zone.
pub struct Zones {
    /// Their room.
    pub shape: ZoneShape,
    /// By their numbers.
    pub all: Vec<Zone>,
    /// Those that this rank is a far end for.
    pub own: Range<usize>,
    /// By owner: the number of its block's first tile.
    firsts: Vec<u32>,
    /// The numbers of each block's tiles, in order, with its owner.
    blocks: Vec<(Range<u32>, Rank)>,
    tiling: Tiling,
}

impl Zones {
    /// As rank `me` needs them.
    pub fn new(shape: ZoneShape, routes: &Routes, topology: &Topology, me: Rank) -> Zones {
        let (tiling, layout) = (routes.tiling.clone(), routes.tiling.layout());
        let mut groups = BTreeMap::<Rank, Vec<Rank>>::new();
        topology.ranks().for_each(|it| groups.entry(topology.gateways(Host(0), it)[1]).or_default().push(it));
        let (mut all, mut own, mut blocks) = (Vec::<Zone>::new(), 0..0, Vec::new());
        let (mut firsts, all_values) =
            (vec![0; topology.size()], layout.cells() as f64 * f64::from(layout.components()));
        for owners in groups.into_values() {
            let (first_zone, mut next) = (all.len(), (all.len() * shape.width) as u32);
            for &owner in &owners {
                let (values, has_moves) = (layout.values_of(owner), routes.relieves(owner));
                firsts[owner.index()] = next;
                for offset in (0..values).step_by(tiling.slots()) {
                    let share = (values - offset).min(tiling.slots() as u64) as f64 / all_values;
                    match all.get_mut(next as usize / shape.width) {
                        Some(zone) => {
                            (zone.share, zone.has_moves) = (zone.share + share, zone.has_moves | has_moves)
                        }
                        None => all.push(Zone {
                            position: tiling.position(owner, offset),
                            owner,
                            share,
                            has_moves,
                        }),
                    }
                    next += 1;
                }
                blocks.push((firsts[owner.index()]..next, owner));
            }
            if owners.contains(&me) {
                own = first_zone..all.len();
            }
        }
        Zones { shape, all, own, firsts, blocks, tiling }
    }

    /// Gives each of some `positions` its zone, and its place there: 16 bits for its slot, and above those its tile.
    #[inline(always)]
    pub fn locate<L: Lane>(&self, positions: &[L], [zones, places]: [&mut [u32]; 2]) {
        let (ranks, shift, width) =
            (self.firsts.len() as u32, self.tiling.shift() & 31, self.shape.width as u32);
        // Rounded up, which makes the quotient of any number of 31 bits exact (Granlund and Montgomery, 1994).
        let scale = 31 + ranks.next_power_of_two().ilog2();
        let reciprocal = (1u64 << scale).div_ceil(ranks.into()) as u32;
        let (owners, rows) = (&mut zones[..positions.len()], &mut places[..positions.len()]);
        for ((owner, row), &position) in owners.iter_mut().zip(&mut *rows).zip(positions) {
            let tile = (position.into() >> shift) as u32;
            *row = ((u64::from(tile) * u64::from(reciprocal)) >> scale) as u32;
            *owner = (tile - *row * ranks).min(ranks - 1);
        }
        // Only the look-ups are scalar, so the rest has loops of its own.
        owners.iter_mut().for_each(|it| *it = self.firsts[*it as usize]);
        let last = self.all.len() as u32 - 1;
        for ((first, row), &position) in owners.iter_mut().zip(rows).zip(positions) {
            let (number, slot) = (*first + *row, position.into() as u32 & ((1 << shift) - 1));
            (*first, *row) =
                ((number >> width.trailing_zeros()).min(last), (number & (width - 1)) << 16 | slot);
        }
    }

    /// The zone that `position` names.
    pub fn named(&self, position: u64) -> Option<usize> {
        let (owner, offset) = self.tiling.place(position);
        let number = u64::from(self.firsts[owner.index()]) + (offset >> self.tiling.shift());
        let zone = usize::try_from(number / self.shape.width as u64).ok()?;
        self.all.get(zone).is_some_and(|it| it.position == position).then_some(zone)
    }

    /// The position of a tile, counted from the first of `zone`. None for what pads a zone.
    pub fn position(&self, zone: usize, nth: usize) -> Option<u64> {
        let number = (zone * self.shape.width + nth) as u32;
        let (tiles, owner) =
            self.blocks.get(self.blocks.partition_point(|(tiles, _)| tiles.end <= number))?;
        let row = number.checked_sub(tiles.start)?;
        Some(self.tiling.position(*owner, u64::from(row) << self.tiling.shift()))
    }
}
