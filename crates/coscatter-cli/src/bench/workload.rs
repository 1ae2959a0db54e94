//! A rank's writes are a pure function of the seed, the step and the rank, so any rank can make any other's.

use super::random::Random;
use serde::Serialize;
use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Anywhere, evenly
    Calm,
    /// 30% on 0.1% of the cells: every sixth of a stretch that is somewhere new each step
    Storm,
    /// On cell k with probability about 1/k
    Zipf,
    /// In the rank's own block, but 5% in a neighbour's
    Halo,
    /// All in one rank's block, another each step
    OneBlock,
    /// Like calm, but in ascending order
    Ordered,
    /// Like storm, but the first eighth of the ranks make half of the writes
    Unequal,
    /// Half on a stretch of 5% of the cells
    WideShore,
    /// On the heads of an R-MAT graph's edges: hot spots at every scale
    Graph,
    /// Like calm, with values of both signs spread over 2,000 binades
    Binades,
    /// On the four cells nearest to each particle of a 2-D grid, in no order, weighted by area
    Stencil,
    /// On the eight corners of each hexahedron of the rank's own slab, in order
    Mesh,
    /// Through the rank's own block, anywhere within a cross-section of a mesh, but 1% anywhere at all
    Unstructured,
    /// Like halo, but the ranks form a 3-D grid, so each has 26 neighbours
    Bricks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    Sum,
    Max,
    Min,
    Or,
    And,
    Xor,
}

/// What the values of a step are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Values {
    /// Floats from 0 to [`MAX_MASS`], with all their bits in use.
    Masses,
    /// Whole numbers from 1 to [`MAX_MASS`], which add without rounding.
    WholeMasses,
    /// Floats of either sign from 2^-1000 to 2^1000.
    Binades,
    /// Integers with one bit set.
    Flags,
}

pub const MAX_MASS: f64 = 1025.0;

impl Values {
    /// The exponents that the last bit of a float of this kind can have.
    pub fn last_bits(self) -> RangeInclusive<i32> {
        // The least mass but 0 is 1025 x 2^-53 x 2^-53.
        if self == Values::Binades { -1000 - 52..=999 - 52 } else { -96 - 52..=10 - 52 }
    }

    /// The bits of a value. Every kind takes two draws, so the cells don't depend on the kind.
    #[inline]
    fn draw(self, random: &mut Random) -> u64 {
        match self {
            Values::Binades => (23 + random.below(2000)) << 52 | random.bits() & !(0x7ff << 52),
            _ => self.of_fractions(random.unit(), random.unit()),
        }
    }

    /// The bits of the value that stands for the product of two fractions, each a multiple of 2^-53.
    #[inline]
    fn of_fractions(self, first: f64, second: f64) -> u64 {
        let mass = MAX_MASS * first * second;
        match self {
            Values::Masses | Values::Binades => mass.to_bits(),
            Values::WholeMasses => f64::from(mass as u32 + 1).min(MAX_MASS).to_bits(),
            Values::Flags => 1 << (mass as u32 % 64),
        }
    }
}

/// The writes of all ranks in one step.
#[derive(Clone, Copy, Debug)]
pub struct Writes {
    pub workload: Workload,
    pub values: Values,
    pub cells: u64,
    pub mean_count: u64,
    pub ranks: usize,
    /// The job's seed and the step.
    pub seed: u64,
}

impl Writes {
    /// How many writes `rank` makes. It is the same in every step.
    pub fn count(&self, rank: usize) -> u64 {
        if self.workload != Workload::Unequal || self.ranks == 1 {
            return self.mean_count;
        }
        let heavy = (self.ranks / 8).max(1);
        let peers = if rank < heavy { heavy } else { self.ranks - heavy };
        // The cap binds only in small jobs, where an eighth is rounded far down.
        (self.mean_count * self.ranks as u64 / 2 / peers as u64).min(5 * self.mean_count)
    }

    pub fn total_count(&self) -> u64 {
        (0..self.ranks).map(|rank| self.count(rank)).sum()
    }

    /// Random numbers that are the same on all ranks. Each purpose has its own.
    pub fn shared_random(&self, purpose: Purpose) -> Random {
        self.random_of(u32::MAX - purpose as u32)
    }

    fn random_of(&self, rank: u32) -> Random {
        Random::new(self.seed ^ (u64::from(rank) << 8))
    }

    /// The cell, and the bits of the value, of each write of `rank`.
    pub fn of_rank(&self, rank: usize) -> impl Iterator<Item = (u64, u64)> + use<> {
        let (mut aim, values, mut random) = (Aim::new(self, rank), self.values, self.random_of(rank as u32));
        (0..self.count(rank)).map(move |position| aim.write(position, values, &mut random))
    }
}

#[derive(Clone, Copy)]
pub enum Purpose {
    HotSpot,
    Fingerprint,
    Sample,
    Floor,
}

/// How one rank picks its cells in one step.
#[derive(Clone, Copy)]
enum Aim {
    Even { first: u64, cells: u64 },
    Shore { cells: u64, share: f64, first: u64, hot: u64, gap: u64 },
    Zipf { cells: u64, log_cells: f64 },
    Halo { cells: u64, block: u64, before_own_after: [u64; 3] },
    Bricks { cells: u64, block: u64, rank: u64, sides: [u64; 3] },
    Ordered { cells: u64, cells_per_write: f64 },
    Graph { cells: u64, mask: u64 },
    Stencil { width: u64, height: u64, particle: Particle },
    Mesh { cells: u64, first: u64, block: u64 },
    Unstructured { cells: u64, first: u64, band: u64, cells_per_write: f64 },
}

/// A place on a periodic 2-D grid: a cell, and the fractions of the way to the next column and row.
#[derive(Clone, Copy, Default)]
struct Particle {
    x: u64,
    y: u64,
    across: f64,
    up: f64,
}

impl Aim {
    fn new(writes: &Writes, rank: usize) -> Aim {
        let (cells, ranks, rank) = (writes.cells, writes.ranks as u64, rank as u64);
        let block = cells.div_ceil(ranks);
        let mut shared = writes.shared_random(Purpose::HotSpot);
        let mut shore = |share, hot: u64, gap| {
            let hot = hot.max(1);
            Aim::Shore { cells, share, first: shared.below(cells.saturating_sub(gap * hot) + 1), hot, gap }
        };
        match writes.workload {
            Workload::Calm | Workload::Binades => Aim::Even { first: 0, cells },
            Workload::Storm | Workload::Unequal => shore(0.3, cells / 1000, 6),
            Workload::WideShore => shore(0.5, cells / 20, 1),
            Workload::Zipf => Aim::Zipf { cells, log_cells: (cells as f64).ln() },
            Workload::Halo => {
                let before_own_after = [ranks - 1, 0, 1].map(|ahead| (rank + ahead) % ranks * block);
                Aim::Halo { cells, block, before_own_after }
            }
            Workload::Bricks => {
                let side = |n: u64, power| {
                    (1..=n)
                        .take_while(|d| d.pow(power) <= n)
                        .filter(|&d| n.is_multiple_of(d))
                        .fold(1, u64::max)
                };
                let nx = side(ranks, 3);
                let ny = side(ranks / nx, 2);
                Aim::Bricks { cells, block, rank, sides: [nx, ny, ranks / nx / ny] }
            }
            Workload::OneBlock => Aim::Even { first: shared.below(cells / block) * block, cells: block },
            Workload::Ordered => {
                Aim::Ordered { cells, cells_per_write: cells as f64 / writes.mean_count as f64 }
            }
            Workload::Graph => Aim::Graph { cells, mask: cells.next_power_of_two() - 1 },
            Workload::Stencil => {
                let width = cells.isqrt();
                Aim::Stencil { width, height: cells / width, particle: Particle::default() }
            }
            Workload::Mesh => Aim::Mesh { cells, first: rank * block, block },
            Workload::Unstructured => {
                let (band, cells_per_write) =
                    (((block as f64).cbrt() as u64).pow(2), block as f64 / writes.mean_count as f64);
                Aim::Unstructured { cells, first: rank * block + cells - band, band, cells_per_write }
            }
        }
    }

    /// The cell and the bits of the value of the next write. Positions count up from 0.
    #[inline]
    fn write(&mut self, position: u64, values: Values, random: &mut Random) -> (u64, u64) {
        let cell = match *self {
            Aim::Even { first, cells } => first + random.below(cells),
            Aim::Shore { cells, share, first, hot, gap } => {
                let (first, gap, count) =
                    [(0, 1, cells), (first, gap, hot)][usize::from(random.unit() < share)];
                first + gap * random.below(count)
            }
            Aim::Zipf { cells, log_cells } => ((log_cells * random.unit()).exp() as u64 - 1) % cells,
            Aim::Halo { cells, block, before_own_after: [before, own, after] } => {
                let first = match random.unit() {
                    ..0.025 => after,
                    stray if stray > 0.975 => before,
                    _ => own,
                };
                (first + random.below(block)) % cells
            }
            Aim::Bricks { cells, block, rank, sides: [nx, ny, nz] } => {
                // A digit in base 3 for each axis. 13 is straight home.
                let way = if random.unit() < 0.05 { (14 + random.below(26)) % 27 } else { 13 };
                let step = |at: u64, digit: u64, side: u64| (at + side + digit % 3 - 1) % side;
                let (x, y, z) =
                    (step(rank, way, nx), step(rank / nx, way / 3, ny), step(rank / nx / ny, way / 9, nz));
                (((z * ny + y) * nx + x) * block + random.below(block)) % cells
            }
            Aim::Ordered { cells, cells_per_write } => {
                (((position as f64 + random.unit()) * cells_per_write) as u64).min(cells - 1)
            }
            // Each bit of the cell is set one time in four.
            Aim::Graph { cells, mask } => (random.bits() & random.bits() & mask) % cells,
            Aim::Mesh { cells, first, block } => {
                const SIDE: u64 = 64;
                let corner = (position & 1) + SIDE * (position >> 1 & 1) + SIDE * SIDE * (position >> 2 & 1);
                (first + position / 8 % block + corner) % cells
            }
            Aim::Unstructured { cells, first, band, cells_per_write } => {
                let near = first + (position as f64 * cells_per_write) as u64 + random.below(2 * band + 1);
                if random.unit() < 0.01 { random.below(cells) } else { near % cells }
            }
            Aim::Stencil { width, height, ref mut particle } => {
                if position.is_multiple_of(4) {
                    let (x, y) = (random.below(width), random.below(height));
                    *particle = Particle { x, y, across: random.unit(), up: random.unit() };
                }
                let (right, above) = (position % 2, position / 2 % 2);
                let cell = (particle.y + above) % height * width + (particle.x + right) % width;
                let share = |next, fraction: f64| if next == 1 { fraction } else { 1.0 - fraction };
                return (cell, values.of_fractions(share(right, particle.across), share(above, particle.up)));
            }
        };
        (cell, values.draw(random))
    }
}

/// The bits of a cell that nobody wrote to.
pub fn untouched(op: Operation) -> u64 {
    match op {
        Operation::Sum | Operation::Or | Operation::Xor => 0,
        Operation::And => u64::MAX,
        Operation::Max => f64::NEG_INFINITY.to_bits(),
        Operation::Min => f64::INFINITY.to_bits(),
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use clap::ValueEnum;
    use std::collections::BTreeSet;

    pub fn writes(workload: Workload, values: Values) -> Writes {
        Writes { workload, values, cells: 1_000_000, mean_count: 20_000, ranks: 16, seed: 1 }
    }

    #[test]
    fn every_workload_stays_inside_an_array_of_any_size() {
        for &workload in Workload::value_variants() {
            for (cells, ranks) in [(1, 1), (1, 5), (5, 3), (17, 16), (1 << 50, 7)] {
                let writes = Writes { cells, ranks, mean_count: 500, ..writes(workload, Values::Masses) };
                assert!((0..ranks).flat_map(|rank| writes.of_rank(rank)).all(|(cell, _)| cell < cells));
            }
        }
    }

    /// The digests come from the C generators of the comparison with MPI, so that both time the same writes.
    #[test]
    fn the_common_workloads_are_those_of_the_yardstick() {
        for (workload, digest) in [
            (Workload::Calm, 0x33901ca5054c3fe4),
            (Workload::Storm, 0x4aac51db7378eb48),
            (Workload::Zipf, 0x7c4882d1ed307bdf),
            (Workload::Halo, 0x12c5698f7166bdc),
            (Workload::Bricks, 0x85ab75523f8ad13f),
            (Workload::Stencil, 0x1c43710863539bd5),
        ] {
            let writes = writes(workload, Values::Masses).of_rank(3);
            assert_eq!(
                writes.fold(0, |sum: u64, (cell, bits)| sum.wrapping_mul(31).wrapping_add(cell ^ bits)),
                digest
            );
        }
    }

    #[test]
    fn the_uneven_workloads_are_as_uneven_as_they_say() {
        let of = |workload| writes(workload, Values::Masses);
        let owners: BTreeSet<u64> = (0..16)
            .flat_map(|rank| of(Workload::OneBlock).of_rank(rank))
            .map(|(cell, _)| cell / 62_500)
            .collect();
        assert_eq!(owners.len(), 1);
        assert!(of(Workload::Ordered).of_rank(3).map(|(cell, _)| cell).is_sorted());
        assert_eq!([0, 1, 2].map(|rank| of(Workload::Unequal).count(rank)), [80_000, 80_000, 11_428]);
        let binades: BTreeSet<u64> =
            writes(Workload::Binades, Values::Binades).of_rank(0).map(|(_, bits)| bits << 1 >> 53).collect();
        assert!(binades.len() > 1990 && binades.first() >= Some(&23) && binades.last() <= Some(&2022));
    }
}
