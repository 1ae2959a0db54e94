//! A wrong wall clock for one rank. This program's own `clock_gettime` takes the place of the C library's.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

/// By how many hours a rank's wall clock is to be wrong.
pub const HOURS: &str = "END_TO_END_CLOCK_HOURS";

static ERROR_SECONDS: AtomicI64 = AtomicI64::new(0);

pub fn set() {
    let hours: i64 = std::env::var(HOURS).unwrap().parse().unwrap();
    let seconds = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let before = seconds();
    ERROR_SECONDS.store(3600 * hours, Relaxed);
    assert_eq!(((seconds() - before) / 3600.0).round() as i64, hours, "the clock could not be set");
}

#[unsafe(no_mangle)]
extern "C" fn clock_gettime(clock: libc::clockid_t, time: &mut libc::timespec) -> libc::c_int {
    // SAFETY: the call writes one `timespec`, and `time` is one.
    let result = unsafe { libc::syscall(libc::SYS_clock_gettime, clock, &raw mut *time) };
    if result == 0 && clock == libc::CLOCK_REALTIME {
        time.tv_sec += ERROR_SECONDS.load(Relaxed);
    }
    result as libc::c_int
}
