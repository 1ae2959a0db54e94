//! The integers in which cells and positions are computed. With 32 bits, a vector instruction does twice the work.

use bytemuck::Pod;
use std::ops::{Add, BitAnd, Mul, Shl};

/// `u64`, or `u32` under a tiling that [is narrow](super::Tiling::is_narrow).
pub trait Lane:
    Pod
    + Ord
    + From<u32>
    + Into<u64>
    + Add<Output = Self>
    + Mul<Output = Self>
    + BitAnd<Output = Self>
    + Shl<u32, Output = Self>
{
    /// As many of a number's low bits as fit.
    fn truncate(number: u64) -> Self;
}

impl Lane for u32 {
    #[inline(always)]
    fn truncate(number: u64) -> u32 {
        number as u32
    }
}

impl Lane for u64 {
    #[inline(always)]
    fn truncate(number: u64) -> u64 {
        number
    }
}
