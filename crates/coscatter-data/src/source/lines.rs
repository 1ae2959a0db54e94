//! An array that begins with a cache line, so that no vector of it lies in two.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u64; 8]);

pub(super) struct Lines<T>(Box<[Line]>, PhantomData<T>);

impl<T> Lines<T> {
    /// At least `len` items.
    pub fn zeroed(len: usize) -> Lines<T> {
        Lines(bytemuck::zeroed_slice_box((len * size_of::<T>()).div_ceil(size_of::<Line>())), PhantomData)
    }
}

impl<T: Pod> Deref for Lines<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        cast_slice(&self.0)
    }
}

impl<T: Pod> DerefMut for Lines<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        cast_slice_mut(&mut self.0)
    }
}
