//! Parcels of silty water. The wind drives them east, the rising sea lifts them over the land,
//! and dry ground stops them: so they crowd along the water's edge.
//!
//! The deepest wave that a cell has seen has scoured its bed, which hurries the particles that come later. So each
//! depends on all the others, and no rank could make its own again without a checkpoint.
//!
//! Coarse silt sinks into the salt water along the bed. That runs down into the river's channel and up the
//! estuary, until the river's outflow stops it. There the silt is trapped, in what is called a turbidity maximum.

use crate::coast::{Coast, SOUTH, noise, random, river};
use bytemuck::{Pod, Zeroable};
use std::ops::Range;

/// A flag: the water covered ground that is dry in a calm.
pub const FLOODED: u32 = 1;
/// A flag: the water ran into dry ground.
pub const BREAKING: u32 = 2;

/// How far the sea rises, in metres.
const SURGE: f32 = 5.0;
/// How far the wind carries a particle in the whole storm, in map widths.
const FETCH: f32 = 0.95;
/// Land counts as flooded once a wave has stood this deep on it, in metres.
const FLOOD_DEPTH: f32 = 0.1;
/// Where the river's outflow balances the current along the bed.
const SALT_LIMIT: f32 = 0.66;
/// A step is several short moves, so that particles don't jump over islands.
const MOVES_IN_A_STEP: u32 = 4;

/// It is plain bytes, as a checkpoint takes them.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Particle {
    number: u64,
    x: f32,
    y: f32,
    /// The cell that it is over.
    pub cell: [i64; 2],
    /// The mean depth of the water there, in metres.
    depth: f32,
    /// The deepest wave that its cell had seen when the last step ended.
    pub peak: f32,
    /// 1 if its last move ran into dry ground.
    breaking: u64,
}

/// One rank's share of the particles.
pub struct Particles<'a> {
    coast: &'a Coast,
    pub all: Vec<Particle>,
    moves_made: u32,
    moves_in_all: u32,
}

impl Particle {
    /// The kilograms of silt that it drops in each step.
    pub fn mass_dropped(&self) -> f64 {
        mass_dropped(self.number)
    }

    /// The depth under the wave that it rides.
    pub fn wave_depth(&self) -> f32 {
        self.depth * (1.0 + 0.3 * random(11, self.number))
    }

    /// What it is doing to its cell.
    pub fn flags(&self, coast: &Coast) -> u32 {
        let floods = coast.height_at(self.x, self.y) > 0.0 && self.peak > FLOOD_DEPTH;
        (u32::from(floods) * FLOODED) | (self.breaking as u32 * BREAKING)
    }

    /// Moves on by `time`, which counts in whole storms.
    fn drift(&mut self, coast: &Coast, sea_level: f32, time: f32, dice: u64) {
        let Particle { x, y, number, .. } = *self;
        let downhill = coast.slope_at(x, y, 0.01).map(|slope| -slope / (60.0 + slope.abs()));
        let shallow = 1.0 / (1.0 + 0.2 * self.depth);
        let eddy = noise(7, x * 9.0, y * 9.0);
        let jostle = [0, 1].map(|axis| 0.085 * time.sqrt() * random(dice + axis, number));

        let surface = [1.0 + 0.5 * shallow * downhill[0], 0.25 * eddy + 0.45 * shallow * downhill[1]];
        let bed = [(8.0 * (SALT_LIMIT - x)).min(1.2), 14.0 * (river(x) - y)];
        // The heavier it is, the more of its time it spends at the bed, where the channel damps eddies across it.
        let sunk = (12.0 * (self.mass_dropped() as f32 - 1.02)).clamp(0.0, 1.0);
        let current = [0, 1].map(|axis| surface[axis] + sunk * (bed[axis] - surface[axis]));

        let scoured = 1.0 + 0.05 * (self.peak - self.depth).clamp(0.0, 1.0);
        let to_x = x + FETCH * time * scoured * current[0] + jostle[0];
        let to_y = y + FETCH * time * current[1] + jostle[1] * (1.0 - 0.65 * sunk);
        let (to_x, to_y) = (to_x.clamp(0.0, 1.0), SOUTH - (SOUTH - to_y.abs()).abs());
        self.breaking = (coast.height_at(to_x, to_y) >= sea_level).into();
        if self.breaking == 0 {
            (self.x, self.y) = (to_x, to_y);
        }
        self.sound(coast, sea_level);
    }

    fn sound(&mut self, coast: &Coast, sea_level: f32) {
        self.cell = coast.cell_at(self.x, self.y).map(i64::from);
        self.depth = (sea_level - coast.height_at(self.x, self.y)).max(0.0);
    }
}

impl<'a> Particles<'a> {
    /// The particles with these numbers, out at sea before a storm of `steps` steps.
    pub fn new(coast: &'a Coast, numbers: Range<u64>, steps: u32) -> Particles<'a> {
        let launch = |number| {
            let (x, y) = (0.11 * (1.0 + random(8, number)), SOUTH / 2.0 * (1.0 + random(9, number)));
            let mut particle = Particle { number, x, y, ..Particle::zeroed() };
            particle.sound(coast, 0.0);
            particle
        };
        Particles::in_step(coast, numbers.map(launch).collect(), 0, steps)
    }

    /// Particles that have made the moves of `step`.
    pub fn in_step(coast: &'a Coast, all: Vec<Particle>, step: u32, steps: u32) -> Particles<'a> {
        let [moves_made, moves_in_all] = [step, steps].map(|steps| steps.saturating_mul(MOVES_IN_A_STEP));
        Particles { coast, all, moves_made, moves_in_all }
    }

    pub fn advance_to(&mut self, step: u32) {
        while self.moves_made < step.saturating_mul(MOVES_IN_A_STEP) {
            self.moves_made += 1;
            let time = 1.0 / self.moves_in_all as f32;
            let sea_level = SURGE * (1.15 * self.moves_made as f32 * time).min(1.0);
            let dice = 100 + 2 * u64::from(self.moves_made);
            self.all.iter_mut().for_each(|particle| particle.drift(self.coast, sea_level, time, dice));
        }
    }
}

/// The silt that must be on the ground at the end.
pub fn mass_dropped_by_all(particles: u64, steps: u32) -> f64 {
    (0..particles).map(mass_dropped).sum::<f64>() * f64::from(steps)
}

/// A third has no end in binary, so sums of these masses round, and an inexact sum would depend on its order.
fn mass_dropped(number: u64) -> f64 {
    1.0 + f64::from(random(10, number)) / 3.0
}
