//! Grids, with a numbering of their own cells that follows the documents: box after box, each in the grid's order.

use crate::Dice;
use std::ops::Range;

/// A range along each axis.
pub type Cuboid = Vec<Range<u64>>;

/// A grid of two or three dimensions, cut into boxes that need not line up.
pub struct Grid {
    /// The cells along each axis.
    pub shape: Vec<u64>,
    /// Each rank's box.
    pub boxes: Vec<Cuboid>,
    /// Whether the first index varies fastest in a block, and not the last.
    pub fortran: bool,
    /// Which axes wrap around.
    pub periodic: Vec<bool>,
}

/// The number of cells in a box.
pub fn volume(cuboid: &Cuboid) -> u64 {
    cuboid.iter().map(|range| range.end - range.start).product()
}

impl Grid {
    /// No box has more than `most` cells, and that of `hot_owner` has some.
    pub fn new(dice: &mut Dice, ranks: usize, most: u64, hot_owner: usize) -> Grid {
        let mut owners: Vec<_> = (0..ranks).filter(|&rank| rank == hot_owner || !dice.one_in(6)).collect();
        owners.sort_by_cached_key(|_| dice.bits());
        let dimensions = dice.pick(&[2, 3]);
        let (fortran, periodic) = (dice.one_in(2), (0..dimensions).map(|_| dice.one_in(2)).collect());
        let mut shape = vec![2; dimensions];
        while shape.iter().product::<u64>() < most * owners.len() as u64 {
            let axis = dice.below(dimensions as u64) as usize;
            shape[axis] += 1 + shape[axis] / 4;
        }
        loop {
            let mut boxes = vec![vec![0..0; dimensions]; ranks];
            bisect(shape.iter().map(|&extent| 0..extent).collect(), &owners, &mut boxes);
            if boxes.iter().all(|it| volume(it) <= most) {
                return Grid { shape, boxes, fortran, periodic };
            }
            *shape.iter_mut().max().expect("it has axes") -= 1;
        }
    }

    /// The indices of the cell at this place in a rank's block. Some are periods away, where that is allowed.
    pub fn indices(&self, rank: usize, mut place: u64, dice: &mut Dice) -> impl Iterator<Item = i64> + use<> {
        let (mut indices, dimensions) = ([0; 3], self.shape.len());
        for turn in 0..dimensions {
            let axis = if self.fortran { turn } else { dimensions - 1 - turn };
            let Range { start, end } = self.boxes[rank][axis];
            let periods = if self.periodic[axis] { dice.pick(&[0, 0, 0, 0, -1, 1, -7, 1000]) } else { 0 };
            indices[axis] = (start + place % (end - start)) as i64 + periods * self.shape[axis] as i64;
            place /= end - start;
        }
        indices.into_iter().take(dimensions)
    }

    /// The rank that has the cell at these indices, and its place in that rank's block.
    pub fn locate(&self, indices: &[u64]) -> (usize, u64) {
        let has = |it: &Cuboid| it.iter().zip(indices).all(|(range, index)| range.contains(index));
        let (rank, dimensions) = (self.boxes.iter().position(has).expect("boxes tile it"), self.shape.len());
        let place = (0..dimensions).fold(0, |place, turn| {
            let axis = if self.fortran { dimensions - 1 - turn } else { turn };
            let Range { start, end } = self.boxes[rank][axis];
            place * (end - start) + indices[axis] - start
        });
        (rank, place)
    }
}

fn bisect(whole: Cuboid, owners: &[usize], boxes: &mut [Cuboid]) {
    if let [owner] = owners {
        boxes[*owner] = whole;
        return;
    }
    let (few, rest) = owners.split_at(owners.len().div_ceil(3));
    let axis = (0..whole.len()).max_by_key(|&it| whole[it].end - whole[it].start).expect("it has axes");
    let Range { start, end } = whole[axis];
    let cut = start + ((end - start) * few.len() as u64).div_ceil(owners.len() as u64);
    let (mut low, mut high) = (whole.clone(), whole);
    (low[axis].end, high[axis].start) = (cut, cut);
    bisect(low, few, boxes);
    bisect(high, rest, boxes);
}
