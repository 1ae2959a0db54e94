//! The memory of a deposit or an interpolation. If the system refuses it, the round fails.

use super::clouds::{Clouds, Indices, Mesh};
use bytemuck::Zeroable;
use bytemuck::allocation::{try_zeroed_box, try_zeroed_vec};
use coscatter_core::node::Refusal;

pub(super) fn zeros<T: Zeroable>(count: usize) -> Result<Vec<T>, Refusal> {
    try_zeroed_vec(count).map_err(|()| Refusal::NoMemory(count.saturating_mul(size_of::<T>())))
}

pub(super) fn clouds(mesh: &Mesh) -> Result<Box<Clouds>, Refusal> {
    let mut clouds = try_zeroed_box::<Clouds>().map_err(|()| Refusal::NoMemory(size_of::<Clouds>()))?;
    clouds.prepare(mesh);
    Ok(clouds)
}

/// Room for the indices of so many `cells`.
pub(super) fn indices(mesh: &Mesh, cells: usize) -> Result<Indices, Refusal> {
    let count = cells * mesh.layout.dimensions();
    if mesh.is_narrow() { zeros(count).map(Indices::Narrow) } else { zeros(count).map(Indices::Wide) }
}

/// What those take for each.
pub(super) fn cell_bytes(mesh: &Mesh) -> usize {
    mesh.layout.dimensions() * if mesh.is_narrow() { size_of::<i32>() } else { size_of::<i64>() }
}
