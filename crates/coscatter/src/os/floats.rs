//! Exact sums need the default floating-point environment, and a caller's may be any.
//!
//! Some compilers' programs flush subnormals to zero, and some trap on the NaNs that we use as marks.
//! A new thread inherits all that. So each thread of ours, and each call that computes with floats on the caller's,
//! goes through [`with_default_floats`].

use std::ffi::c_int;
use std::hint::black_box;
use std::marker::PhantomData;

/// Room for a `fenv_t` of any processor.
#[repr(C, align(16))]
struct Environment([u8; 64]);

/// `FE_DFL_ENV`, in both glibc and musl.
const DEFAULT: *const Environment = std::ptr::without_provenance(usize::MAX);

unsafe extern "C" {
    fn fegetenv(into: *mut Environment) -> c_int;
    fn fesetenv(from: *const Environment) -> c_int;
}

/// Runs `work` in the default floating-point environment. The thread then gets its own back, flags and all.
pub fn with_default_floats<R>(work: impl FnOnce() -> R) -> R {
    let _restores = PlainFloats::enter();
    // The compiler assumes one environment, and could otherwise move arithmetic across either change.
    black_box(black_box(work)())
}

/// While this is held, the thread has the default environment. Then it gets its own back, flags and all.
struct PlainFloats {
    before: Environment,
    thread: PhantomData<*const ()>,
}

impl PlainFloats {
    fn enter() -> PlainFloats {
        let mut before = Environment([0; 64]);
        // SAFETY: `before` is large and aligned enough, and the default is what Rust code assumes anyway.
        unsafe {
            fegetenv(&raw mut before);
            fesetenv(DEFAULT);
        }
        PlainFloats { before, thread: PhantomData }
    }
}

impl Drop for PlainFloats {
    fn drop(&mut self) {
        // SAFETY: `fegetenv` filled it, on this thread.
        unsafe { fesetenv(&raw const self.before) };
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn subnormals_survive_inside_a_thread_that_flushes_them() {
        const FLUSHING: u32 = 0x1f80 | 0x8040;
        let doubled = || black_box(black_box(f64::from_bits(1)) * 2.0).to_bits();
        let _restores = PlainFloats::enter();
        // SAFETY: this sets only defined bits, and the only arithmetic under them is what is being tested.
        unsafe { std::arch::asm!("ldmxcsr [{}]", in(reg) &FLUSHING) };
        assert_eq!(with_default_floats(doubled), 2);
        assert_eq!(doubled(), 0);
    }
}
