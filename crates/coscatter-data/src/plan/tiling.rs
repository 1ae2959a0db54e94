//! Cuts every block into tiles, and gives each value a position from which its tile is one shift away.
//!
//! Tiles are numbered across the blocks: first the first tile of every block, then the second, and so on. A
//! value's *position* is its tile's number followed by the bits of its slot. A *sweep* is the same few tiles of every
//! block, so it is one range of positions, and it loads the links as evenly as the whole round does.

use super::lane::Lane;
use coscatter_base::{Layout, Rank};
use std::ops::Range;

/// Each sweep costs every merger a count in the tree, so very large blocks have several tiles in each.
const MOST_SWEEPS: u64 = 128;
/// The owners' table has so many entries for each rank. Most then name one owner, and the rest two.
const TABLE_ENTRIES_A_RANK: u64 = 8;

/// A range of values that is merged in one table, and is the unit of partitioning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tile(pub u64);

/// How a cell's owner is found.
#[derive(Clone, Debug)]
enum Owners {
    /// Equal blocks, and numbers of 32 bits: division by a multiplication, which vector units can do.
    Divided { block: u32, reciprocal: u32, shift: u32 },
    /// The owner of the first cell of each of some equal ranges.
    Listed { first: Vec<u32>, shift: u32 },
}

/// The tiles of a layout. The same on all ranks.
#[derive(Clone, Debug)]
pub struct Tiling {
    layout: Layout,
    shift: u32,
    tiles_a_block: u64,
    /// How many tiles of one block a sweep has.
    depth: u64,
    owners: Owners,
}

impl Tiling {
    /// With the position at which one merger's range begins in a sweep, this names its *thin* bucket: the writes to its nearly empty tiles there.
    ///
    /// Each takes two entries, for its word and for its offset in the block. For a slow link a host sorts and merges them by key.
    pub const THIN: u64 = 1 << 63;

    /// Tiles of `2^shift` values, unless the layout has more positions than 63 bits can count.
    pub fn new(layout: &Layout, shift: u32) -> Option<Tiling> {
        let values = layout.largest_block().checked_mul(layout.components().into())?;
        let tiles_a_block = values.div_ceil(1 << shift).max(1);
        let depth = Tiling::depth(values, shift);
        let tiles = (tiles_a_block + depth).checked_mul(layout.ranks() as u64)?;
        let owners = Owners::of(layout);
        (tiles.leading_zeros() > shift).then(|| Tiling {
            layout: layout.clone(),
            shift,
            tiles_a_block,
            depth,
            owners,
        })
    }

    /// How many tiles of a block of so many values a sweep has.
    pub fn depth(block_values: u64, shift: u32) -> u64 {
        block_values.div_ceil(MOST_SWEEPS << shift).max(1)
    }

    /// The layout that it cuts.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The bits of a slot.
    pub fn shift(&self) -> u32 {
        self.shift
    }

    /// The values in a whole tile.
    pub fn slots(&self) -> usize {
        1 << self.shift
    }

    /// The number of sweeps: at least one.
    pub fn sweeps(&self) -> u32 {
        self.tiles_a_block.div_ceil(self.depth) as u32
    }

    /// The values of one block in one sweep.
    pub fn sweep_values(&self) -> u64 {
        self.depth << self.shift
    }

    /// The tiles of all blocks in one sweep.
    pub fn tiles_a_sweep(&self) -> u64 {
        self.depth * self.ranks()
    }

    /// Whether a range of so many `tiles` is worth a [thin](Self::THIN) bucket for each owner, where a write takes twice the bytes.
    pub fn may_be_thin(&self, tiles: u64) -> bool {
        tiles >= 8 * self.ranks()
    }

    /// The tiles of all sweeps.
    pub fn tiles(&self) -> u64 {
        self.tiles_a_sweep() * u64::from(self.sweeps())
    }

    fn ranks(&self) -> u64 {
        self.layout.ranks() as u64
    }

    /// The positions of some sweeps.
    pub fn positions(&self, sweeps: &Range<u32>) -> Range<u64> {
        let start = |sweep: u32| (u64::from(sweep) * self.tiles_a_sweep()) << self.shift;
        start(sweeps.start)..start(sweeps.end)
    }

    /// The tile of a position.
    pub fn tile(&self, position: u64) -> Tile {
        Tile((position & !Tiling::THIN) >> self.shift)
    }

    /// The sweep of a position, or the number of sweeps if it is beyond them all.
    pub fn sweep(&self, position: u64) -> u32 {
        (self.tile(position).0 / self.tiles_a_sweep()).min(self.sweeps().into()) as u32
    }

    /// The position of the value at `offset` of `owner`'s block.
    #[inline(always)]
    pub fn position(&self, owner: Rank, offset: u64) -> u64 {
        let slot = offset & ((1 << self.shift) - 1);
        (offset - slot) * self.ranks() + (u64::from(owner.0) << self.shift) + slot
    }

    /// The inverse of [`position`](Self::position). The offset may lie beyond the block.
    pub fn place(&self, position: u64) -> (Rank, u64) {
        let (Tile(tile), slot) = (self.tile(position), position & ((1 << self.shift) - 1));
        (Rank((tile % self.ranks()) as u32), (tile / self.ranks()) << self.shift | slot)
    }

    /// Whether 32 bits can count all positions, and so all cells.
    pub fn is_narrow(&self) -> bool {
        self.positions(&(0..self.sweeps())).end <= u32::MAX.into()
    }

    /// If blocks are equal and have several cells: how many, and the first 32 bits of the reciprocal.
    ///
    /// That is rounded up, which makes the quotient of any number of 31 bits exact (Granlund and Montgomery, 1994).
    #[inline]
    pub fn short_divisor(&self) -> Option<(u32, u32)> {
        let Owners::Divided { block: block @ 2.., reciprocal, .. } = self.owners else { return None };
        Some((block, if block.is_power_of_two() { 1 << 31 } else { reciprocal + 1 }))
    }

    /// Gives each component of each cell its position. The cells must lie in the layout.
    #[inline(always)]
    pub fn locate<L: Lane>(&self, cells: &[L], positions: &mut [L]) {
        let (ranks, slot_bits, components) =
            (L::from(self.ranks() as u32), self.shift, self.layout.components());
        let [slot_mask, tile_mask] = [(1 << slot_bits) - 1, u64::MAX << slot_bits].map(L::truncate);
        let position = |owner: u32, offset: L| {
            let offset = offset * L::from(components);
            (offset & tile_mask) * ranks + (L::from(owner) << slot_bits) + (offset & slot_mask)
        };
        match self.owners {
            Owners::Divided { block, reciprocal, shift } => {
                for (first, &cell) in positions.iter_mut().zip(cells) {
                    let (owner, offset) = divide(cell.into() as u32, block, reciprocal, shift);
                    *first = position(owner, offset.into());
                }
            }
            Owners::Listed { ref first, shift } => {
                let (table, bounds, mut owners) = (&first[..], self.layout.bounds(), [0; 64]);
                // Only the look-ups are scalar, so the rest has a loop of its own.
                for (firsts, cells) in positions[..cells.len()].chunks_mut(64).zip(cells.chunks(64)) {
                    for ((offset, owner), &cell) in firsts.iter_mut().zip(&mut owners).zip(cells) {
                        let found =
                            look_up(cell.into(), table[(cell.into() >> shift) as usize] as usize, bounds);
                        (*owner, *offset) = (found as u32, L::truncate(cell.into() - bounds[found]));
                    }
                    for (first, &owner) in firsts.iter_mut().zip(&owners) {
                        *first = position(owner, *first);
                    }
                }
            }
        }
        let components = components as usize;
        let positions = &mut positions[..cells.len() * components];
        match components {
            1 => {}
            2 => self.spread(positions, 2),
            3 => self.spread(positions, 3),
            4 => self.spread(positions, 4),
            _ => self.spread(positions, components),
        }
    }

    /// Turns each of the first positions into those of a cell's `components`. A constant count is unrolled.
    #[inline(always)]
    fn spread<L: Lane>(&self, positions: &mut [L], components: usize) {
        let (slots, others) = (self.slots() as u64, (self.ranks() - 1) << self.shift);
        for at in (0..positions.len() / components).rev() {
            let (first, cell) = (positions[at], &mut positions[at * components..][..components]);
            cell.iter_mut().zip(0u32..).for_each(|(position, nth)| *position = first + L::from(nth));
            let slot = first.into() & (slots - 1);
            // The cell goes on in its block's next tile, which lies behind a tile of each other block.
            if slot + components as u64 > slots {
                std::hint::cold_path();
                for (position, slot) in cell.iter_mut().zip(slot..) {
                    *position = *position + L::truncate((slot >> self.shift) * others);
                }
            }
        }
    }
}

/// The owner of a cell, which lies in the block of `owner` or a later one. It is rarely beyond the next.
#[inline(always)]
fn look_up(cell: u64, mut owner: usize, bounds: &[u64]) -> usize {
    owner += usize::from(cell >= bounds[owner + 1]);
    if cell >= bounds[owner + 1] {
        std::hint::cold_path();
        owner += bounds[owner + 1..].partition_point(|&end| end <= cell);
    }
    owner
}

/// The quotient and the remainder. The reciprocal is rounded down, so the first guess may be one short.
#[inline(always)]
fn divide(cell: u32, by: u32, reciprocal: u32, shift: u32) -> (u32, u32) {
    let guess = ((u64::from(cell) * u64::from(reciprocal)) >> 32) as u32 >> shift;
    let rest = cell.wrapping_sub(guess.wrapping_mul(by));
    (guess + u32::from(rest >= by), rest.min(rest.wrapping_sub(by)))
}

impl Owners {
    fn of(layout: &Layout) -> Owners {
        let (cells, block) = (layout.cells(), layout.largest_block());
        let is_in_place = |rank: usize| layout.block(rank).start == (block * rank as u64).min(cells);
        if (1..1 << 32).contains(&cells) && (0..layout.ranks()).all(is_in_place) {
            let shift = block.ilog2();
            let reciprocal = ((1 << (32 + shift)) / block).min(u32::MAX.into()) as u32;
            return Owners::Divided { block: block as u32, reciprocal, shift };
        }
        let shift = (cells / (TABLE_ENTRIES_A_RANK * layout.ranks().max(1) as u64)).max(1).ilog2();
        let mut owner = 0;
        let first = (0..cells.div_ceil(1 << shift)).map(|range| {
            while layout.block(owner).end <= range << shift {
                owner += 1;
            }
            owner as u32
        });
        Owners::Listed { first: first.collect(), shift }
    }
}
