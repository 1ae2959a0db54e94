//! Hints to the processor and its memory. They change the speed of the code, never its results.

/// Proof that the processor has AVX2, BMI2, FMA and what comes with them.
#[derive(Clone, Copy)]
pub struct Vectors(());

impl Vectors {
    /// Asks the processor.
    #[inline(always)]
    pub fn detect() -> Option<Vectors> {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::is_x86_feature_detected as has;
            if has!("avx2") && has!("bmi1") && has!("bmi2") && has!("popcnt") && has!("fma") {
                return Some(Vectors(()));
            }
        }
        None
    }
}

/// Whether `f64::mul_add` is one instruction, inside [`at_full_speed`].
pub fn fuses_multiply_and_add() -> bool {
    cfg!(not(target_arch = "x86_64")) || Vectors::detect().is_some()
}

/// Runs `work`, compiled for the [`Vectors`] that the processor may have. The result is the same either way.
///
/// Only code inlined into `work` gains, so the closure and its hot callees are `#[inline(always)]`.
#[inline(always)]
pub fn at_full_speed<R>(work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt,fma")]
        fn with_features<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        if Vectors::detect().is_some() {
            // SAFETY: the processor has just been seen to have every feature that the function enables.
            return unsafe { with_features(work) };
        }
    }
    work()
}

/// For a line that is about to be used: it goes to the first-level cache.
pub const SOON: i32 = 3;
/// For a line that is not needed so soon. It stays out of the first-level cache, which streams would only flush.
pub const LATER: i32 = 2;

/// Starts to fetch the cache line at position `at` from `start`, which may lie anywhere. `WHEN` is [`SOON`] or [`LATER`].
#[inline(always)]
pub fn prefetch<const WHEN: i32, T>(start: *const T, at: usize) {
    let address = start.wrapping_add(at);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has this instruction, and it faults on no address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<WHEN>(address.cast());
    }
    let _ = address;
}

/// Brings all of `table` into the cache. It reads it, since some processors drop most of so many prefetches.
pub fn warm<T: Copy>(table: &[T]) {
    table.iter().step_by(64 / size_of::<T>()).for_each(|&item| _ = std::hint::black_box(item));
}
