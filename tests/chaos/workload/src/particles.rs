//! Particles on a step's grid, and their clouds by the formulas of the documents.

use crate::{Dice, Grid, Step, Type, digest};

/// One rank's particles.
pub struct Particles<'a> {
    step: &'a Step,
    grid: &'a Grid,
    /// The order of their clouds: 0, 1 or 2.
    pub order: usize,
    /// Whether the positions are to be given as `f32`, which then holds them exactly.
    pub is_narrow: bool,
    /// A number for each axis of each.
    pub positions: Vec<f64>,
}

impl<'a> Particles<'a> {
    /// Another `variant` gives others. Ranks differ in the order, in the type, and in how many lie in their own box.
    pub fn new(step: &'a Step, rank: u64, variant: u64) -> Particles<'a> {
        let grid = step.grid.as_ref().expect("a step with particles has a grid");
        let mut dice = Dice::new(&[step.job.seed, step.number, rank, variant, 7]);
        let (order, is_narrow) = (dice.pick(&[0, 1, 1, 2]), dice.one_in(3));
        let (own, own_percent) = (&step.blocks[rank as usize], dice.pick(&[0, 90, 99, 100]));
        let terms = if dice.one_in(12) { 0 } else { dice.below(2 * step.writes) };
        let mut positions = Vec::new();
        for _ in 0..terms / (order as u64 + 1).pow(grid.shape.len() as u32) {
            let is_own = !own.is_empty() && dice.below(100) < own_percent;
            let cell =
                if is_own { own.start + dice.below(own.end - own.start) } else { step.cell(&mut dice) };
            let owner = step.owner(cell);
            for (axis, index) in grid.indices(owner, cell - step.blocks[owner].start, &mut dice).enumerate() {
                // Only a rank without a home for its particles leaves them periods away.
                let index = if own_percent > 0 { index.rem_euclid(grid.shape[axis] as i64) } else { index };
                // Quarters give ties and shares of 0.
                let steps = dice.pick(&[4, 1 << 50, 1 << 50]);
                let exact = index as f64 + dice.below(steps) as f64 / steps as f64 - 0.5;
                let at = if is_narrow { f64::from(exact as f32) } else { exact };
                let (margin, last) = ([-0.25, 0.0, 0.5][order], (grid.shape[axis] - 1) as f64);
                positions.push(if grid.periodic[axis] { at } else { at.clamp(margin, last - margin) });
            }
        }
        Particles { step, grid, order, is_narrow, positions }
    }

    /// What they deposit.
    pub fn values(&self) -> Vec<u64> {
        let mut dice = Dice::new(&[digest(self.positions.iter().map(|it| it.to_bits()))]);
        let count = self.positions.len() / self.grid.shape.len() * self.step.components as usize;
        (0..count).map(|_| self.step.value(&mut dice)).collect()
    }

    /// The cells and values of the scatter that their deposit is.
    pub fn terms(&self) -> (Vec<u64>, Vec<u64>) {
        let (ty, values, mut terms) = (self.step.ty, self.values(), (Vec::new(), Vec::new()));
        for (cloud, values) in self.clouds().zip(values.chunks(self.step.components as usize)) {
            for (cell, share) in cloud {
                terms.0.push(cell);
                terms.1.extend(values.iter().map(|&value| ty.nearest(ty.real(value) * share)));
            }
        }
        terms
    }

    /// What an interpolation gives them, if each rank gives the block of its salt.
    pub fn interpolated(&self, salts: &[u64]) -> Vec<u64> {
        let (step, mut all) = (self.step, Vec::new());
        for cloud in self.clouds() {
            let mut sums = vec![0.0; step.components as usize];
            for (cell, share) in cloud {
                for (sum, value) in sums.iter_mut().zip(step.field(cell, salts[step.owner(cell)])) {
                    *sum += share * step.ty.real(value);
                }
            }
            all.extend(sums.into_iter().map(|sum| step.ty.nearest(sum)));
        }
        all
    }

    /// For each particle, its cells and their shares, with the last axis fastest.
    fn clouds(&self) -> impl Iterator<Item = Vec<(u64, f64)>> {
        self.positions.chunks(self.grid.shape.len()).map(|position| {
            let mut cloud = vec![([0; 3], 1.0)];
            for (axis, &at) in position.iter().enumerate() {
                let (extent, (first, factors)) = (self.grid.shape[axis] as i64, factors(self.order, at));
                let along = (first..).zip(&factors[..=self.order]);
                let along =
                    along.filter(|(index, _)| self.grid.periodic[axis] || (0..extent).contains(index));
                let extended = cloud.iter().flat_map(|&(mut indices, share)| {
                    along.clone().map(move |(index, factor)| {
                        indices[axis] = index.rem_euclid(extent) as u64;
                        (indices, share * factor)
                    })
                });
                cloud = extended.collect();
            }
            let numbered = |(indices, share): ([u64; 3], f64)| {
                let (owner, place) = self.grid.locate(&indices);
                (self.step.blocks[owner].start + place, share)
            };
            cloud.into_iter().map(numbered).collect()
        })
    }
}

/// The first cell of a cloud along one axis, and the factors from there on.
fn factors(order: usize, at: f64) -> (i64, [f64; 3]) {
    let index = if order == 1 { at.floor() } else { (at + 0.5).floor() };
    let (d, index) = (at - index, index as i64);
    match order {
        0 => (index, [1.0, 0.0, 0.0]),
        1 => (index, [1.0 - d, d, 0.0]),
        _ => (index - 1, [0.5 * (0.5 - d) * (0.5 - d), 0.75 - d * d, 0.5 * (0.5 + d) * (0.5 + d)]),
    }
}

impl Step {
    /// What a cell holds in the block that its owner gives to an interpolation: finite numbers, and others for each `salt`.
    pub fn field(&self, cell: u64, salt: u64) -> impl Iterator<Item = u64> {
        let value = move |component: u32| digest([salt, cell, component.into()]).cast_signed() as f64;
        (0..self.components).map(value).map(|it| self.ty.nearest(it))
    }
}

impl Type {
    fn real(self, bits: u64) -> f64 {
        if self == Type::F32 { f32::from_bits(bits as u32).into() } else { f64::from_bits(bits) }
    }

    fn nearest(self, value: f64) -> u64 {
        if self == Type::F32 { (value as f32).to_bits().into() } else { value.to_bits() }
    }
}
