//! Makes a deposit or an interpolation of this rank's particles.

use crate::typed::{self, Bits, Call, Outcome};
use chaos_workload::{Particles, Step, Type, digest};
use coscatter::{Cloud, Options, Real, Result, World};
use std::time::Duration;

/// Calls the function with the types of the positions and of the values.
macro_rules! by_types {
    ($particles:expr, $ty:expr, $function:ident($($argument:expr),*)) => {
        match ($particles.is_narrow, $ty == Type::F32) {
            (true, true) => $function::<f32, f32>($($argument),*),
            (true, false) => $function::<f32, f64>($($argument),*),
            (false, true) => $function::<f64, f32>($($argument),*),
            (false, false) => $function::<f64, f64>($($argument),*),
        }
    };
}

/// Makes one position a NaN, as `place` says. Without particles, it adds a part of one.
pub fn spoil(particles: &mut Particles, place: u64) {
    match particles.positions.len() {
        0 => particles.positions.push(f64::NAN),
        count => particles.positions[place as usize % count] = f64::NAN,
    }
}

/// Deposits them in place of the `call`, which has their terms.
pub fn deposit(world: &World, call: &Call, particles: &Particles, deadline: Option<Duration>) -> Outcome {
    by_types!(particles, call.ty, deposit_as(world, call, particles, deadline))
}

/// Gives the digest of their values. This rank gives the block of its `salt`.
pub fn interpolate(world: &World, step: &Step, particles: &Particles, tag: u64, salt: u64) -> Result<u64> {
    by_types!(particles, step.ty, interpolate_as(world, step, particles, tag, salt))
}

fn arguments<P: Real>(particles: &Particles) -> (Cloud, Vec<P>) {
    let cloud = [Cloud::Nearest, Cloud::Linear, Cloud::Quadratic][particles.order];
    (cloud, particles.positions.iter().copied().map(P::nearest).collect())
}

fn deposit_as<P: Real, T: Real + Bits>(
    world: &World,
    call: &Call,
    particles: &Particles,
    deadline: Option<Duration>,
) -> Outcome {
    let (cloud, positions) = arguments::<P>(particles);
    let values = Vec::from_iter(particles.values().into_iter().map(<T as Bits>::from));
    Ok(Box::new(world.deposit_with(&call.layout, cloud, &positions, &values, call.options(deadline))?))
}

fn interpolate_as<P: Real, T: Real + Bits>(
    world: &World,
    step: &Step,
    particles: &Particles,
    tag: u64,
    salt: u64,
) -> Result<u64> {
    let ((cloud, positions), layout) = (arguments::<P>(particles), typed::layout(step, false));
    let block = step.blocks[world.rank()].clone().flat_map(|cell| step.field(cell, salt));
    let block = Vec::from_iter(block.map(<T as Bits>::from));
    let mut out = vec![T::nearest(f64::NAN); positions.len() / step.dimensions() * step.components as usize];
    world.interpolate_into(&layout, cloud, &block, &positions, &mut out, Options::new().tag(tag))?;
    Ok(digest(out.iter().map(T::bits)))
}
