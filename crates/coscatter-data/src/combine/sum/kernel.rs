//! Chooses the instructions with which writes are added to pairs.

use super::pair::{Pair, add_one};
use crate::combine::run::Entry;
use crate::combine::writes::Writes;
use coscatter_os::cpu::Simd;

/// Adds `writes` to `pairs`, whose number is a power of two. There is at most one leftover for each write.
pub(super) fn add_all(pairs: &mut [Pair], writes: impl Writes, leftover: &mut dyn FnMut(Entry)) {
    writes.fetch_start();
    let done = match Simd::current() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has the current set, and both include AVX2.
        Simd::Avx2 | Simd::Avx512 => unsafe { super::x86::add_fours(pairs, writes, leftover) },
        _ => 0,
    };
    writes.split_at(done).1.for_each(
        #[inline(always)]
        |write| add_one(pairs, write, leftover),
    );
}
