//! Vectors that grow only if the rank has the memory.

use coscatter_data::combine::NoMemory;
use coscatter_os::Allowance;

pub(super) fn reserve<T>(vector: &mut Vec<T>, more: usize) -> Result<(), NoMemory> {
    let room = Allowance::take_for(vector, more).and_then(|()| vector.try_reserve(more).ok());
    room.ok_or(NoMemory(more.saturating_mul(size_of::<T>())))
}

/// Adds so many zeros, or empty things.
pub(super) fn grow<T: Clone + Default>(vector: &mut Vec<T>, more: usize) -> Result<(), NoMemory> {
    reserve(vector, more).map(|()| vector.resize(vector.len() + more, T::default()))
}

/// A vector of so many of those.
pub(super) fn blank<T: Clone + Default>(count: usize) -> Result<Vec<T>, NoMemory> {
    let mut vector = Vec::new();
    grow(&mut vector, count).map(|()| vector)
}
