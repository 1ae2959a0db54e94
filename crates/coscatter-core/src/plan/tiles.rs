//! Finds, nearly, which of many ranges holds a cell, in two table look-ups and no branch.
//!
//! The cells are cut into equal tiles. Moved ranges are narrow, crowded together and much written, so
//! each tile is cut again, as finely as the ranges in it need.

/// The most parts that a tile has for each range that ends in it.
const PARTS_PER_RANGE: usize = 8;

#[derive(Clone, Copy, Debug)]
struct Tile {
    first_part: u32,
    part_shift: u32,
}

#[derive(Clone, Debug)]
pub(super) struct Tiles {
    shift: u32,
    mask: u64,
    tiles: Vec<Tile>,
    /// The range that holds each part's first cell.
    parts: Vec<u32>,
}

impl Tiles {
    /// For ranges that follow each other from cell 0, none empty, and have these `ends`.
    pub fn new(ends: &[u64]) -> Tiles {
        let cells = ends.last().copied().unwrap_or(0);
        let shift = (cells / ends.len().max(1) as u64).max(1).ilog2();
        let mask = (1 << shift) - 1;
        let (mut tiles, mut parts, mut range) = (Vec::new(), Vec::new(), 0);
        for tile in 0..cells.div_ceil(1 << shift) {
            let first = tile << shift;
            range += ends[range..].iter().take_while(|&&end| end <= first).count();
            let inside = ends[range..].iter().take_while(|&&end| end <= first | mask).count();
            let narrowest = ends[range..range + inside].windows(2).map(|pair| pair[1] - pair[0]).min();
            let finest = shift.saturating_sub((inside * PARTS_PER_RANGE).max(1).ilog2());
            let part_shift = narrowest.map_or(shift, |cells| cells.ilog2().max(finest));
            tiles.push(Tile { first_part: parts.len() as u32, part_shift });
            for part in 0..1u64 << (shift - part_shift) {
                range += ends[range..].iter().take_while(|&&end| end <= first | part << part_shift).count();
                parts.push(range as u32);
            }
        }
        tiles.shrink_to_fit();
        parts.shrink_to_fit();
        Tiles { shift, mask, tiles, parts }
    }

    /// A function that gives the range that holds a cell, or an earlier one. Seldom is it more than one too early.
    #[inline(always)]
    pub fn at_or_before(&self) -> impl Fn(u64) -> usize {
        let (shift, mask, tiles, parts) = (self.shift, self.mask, &self.tiles[..], &self.parts[..]);
        move |cell| {
            let tile = tiles[(cell >> shift) as usize];
            parts[tile.first_part as usize + ((cell & mask) >> tile.part_shift) as usize] as usize
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.tiles[..]) + size_of_val(&self.parts[..])
    }
}
