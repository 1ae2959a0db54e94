//! The choice of vector instructions, and hints to the cache. They change the speed of the code, never its results.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

/// A set of vector instructions. One build holds code for all, and picks at run time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Simd {
    /// What the build's target has anyway. The code assumes nothing of x86.
    Plain,
    /// x86-64-v3: AVX2, BMI2 and FMA.
    Avx2,
    /// x86-64-v4: AVX-512 F, BW, CD, DQ and VL as well.
    Avx512,
}

/// An index into [`Simd::ALL`], or beyond it until the first use. Invariant: the processor has that set.
static CURRENT: AtomicU8 = AtomicU8::new(u8::MAX);

impl Simd {
    /// Narrowest first.
    pub const ALL: [Simd; 3] = [Simd::Plain, Simd::Avx2, Simd::Avx512];

    /// The widest set that this processor has.
    pub fn best() -> Simd {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::is_x86_feature_detected as has;
            if has!("avx2") && has!("bmi1") && has!("bmi2") && has!("popcnt") && has!("lzcnt") && has!("fma")
            {
                let v4 = has!("avx512f") && has!("avx512bw") && has!("avx512cd") && has!("avx512dq");
                return if v4 && has!("avx512vl") { Simd::Avx512 } else { Simd::Avx2 };
            }
        }
        Simd::Plain
    }

    /// The set in use. The processor has it, so code that needs it may be called.
    #[inline(always)]
    pub fn current() -> Simd {
        Simd::ALL.get(usize::from(CURRENT.load(Relaxed))).copied().unwrap_or_else(Simd::first_use)
    }

    #[cold]
    fn first_use() -> Simd {
        _ = CURRENT.compare_exchange(u8::MAX, Simd::best() as u8, Relaxed, Relaxed);
        Simd::ALL[usize::from(CURRENT.load(Relaxed))]
    }

    /// Makes the whole process use this set from now on. If the processor lacks it, the error is the best that it has.
    pub fn force(self) -> Result<(), Simd> {
        if self > Simd::best() {
            return Err(Simd::best());
        }
        CURRENT.store(self as u8, Relaxed);
        Ok(())
    }
}

/// Runs `work`, which is compiled for each [`Simd`], with the current one. The result is the same with any.
///
/// Only code inlined into `work` gains, so the closure and its hot callees are `#[inline(always)]`.
#[inline(always)]
pub fn at_full_speed<R>(work: impl FnOnce() -> R) -> R {
    with_simd(
        #[inline(always)]
        |_| work(),
    )
}

/// Like [`at_full_speed`], and tells `work` which set it has. That is a constant in each copy, so a test of it is free.
#[inline(always)]
pub fn with_simd<R>(work: impl FnOnce(Simd) -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt,lzcnt,fma")]
        fn avx2<R>(work: impl FnOnce(Simd) -> R) -> R {
            work(Simd::Avx2)
        }
        #[target_feature(
            enable = "avx2,bmi1,bmi2,popcnt,lzcnt,fma,avx512f,avx512bw,avx512cd,avx512dq,avx512vl"
        )]
        fn avx512<R>(work: impl FnOnce(Simd) -> R) -> R {
            work(Simd::Avx512)
        }
        match Simd::current() {
            // SAFETY: the processor has the current set, and `best` asked for every feature that is enabled here.
            Simd::Avx512 => return unsafe { avx512(work) },
            // SAFETY: likewise.
            Simd::Avx2 => return unsafe { avx2(work) },
            Simd::Plain => {}
        }
    }
    work(Simd::Plain)
}

/// Starts to fetch the cache line at position `at` from `start`, which may lie anywhere.
#[inline(always)]
pub fn prefetch<T>(start: *const T, at: usize) {
    let address = start.wrapping_add(at);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has this instruction, and it faults on no address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    let _ = address;
}

/// Like [`prefetch`], for a line that is needed so much later that it should wait in the second-level cache.
#[inline(always)]
pub fn prefetch_far<T>(start: *const T, at: usize) {
    let address = start.wrapping_add(at);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as in `prefetch`.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    let _ = address;
}

/// Fetches the part of an input that will be read a little after `now`. The processor's own guesses stop at each page.
///
/// The hint says that it is read only once, so that it does not push the reader's own buffers out of the outer caches.
#[inline(always)]
pub fn prefetch_ahead<T>(all: &[T], now: std::ops::Range<usize>) {
    const AHEAD: usize = 512;
    now.step_by(64 / size_of::<T>()).for_each(|at| prefetch_far(all.as_ptr(), at + AHEAD));
}

/// Sets each item of `out` to the `item` of its position, with stores that pass the cache and so need not read memory first.
#[inline(always)]
pub fn write_past_cache<T: bytemuck::Pod>(out: &mut [T], item: impl Fn(usize) -> T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{__m128i, _mm_sfence, _mm_stream_si128};
        let (head, vectors, tail) = bytemuck::pod_align_to_mut::<T, __m128i>(out);
        let mut at = 0;
        let mut set = |items: &mut [T]| items.iter_mut().for_each(|it| (*it, at) = (item(at), at + 1));
        set(head);
        for vector in vectors {
            let mut items: [__m128i; 1] = bytemuck::Zeroable::zeroed();
            set(bytemuck::cast_slice_mut(&mut items));
            // SAFETY: every x86-64 processor has this instruction, and nothing touches the vector before the fence.
            unsafe { _mm_stream_si128(vector, items[0]) };
        }
        // SAFETY: likewise.
        unsafe { _mm_sfence() };
        set(tail);
    }
    #[cfg(not(target_arch = "x86_64"))]
    out.iter_mut().enumerate().for_each(|(at, it)| *it = item(at));
}

/// Fills `out` with the items of an input from `first` on, widened, and fetches later ones.
#[inline(always)]
pub fn convert<T: Copy>(all: &[T], first: usize, out: &mut [u64], widen: impl Fn(T) -> u64) {
    prefetch_ahead(all, first..first + out.len());
    out.iter_mut().zip(&all[first..]).for_each(|(out, &item)| *out = widen(item));
}
