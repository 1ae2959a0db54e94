//! Starts jobs on pretend hosts, and knows the right answers.

mod clock;
pub mod hang;
pub mod peak;
pub mod processes;
pub mod rank;
pub mod reference;
pub mod saving;
pub mod squeeze;
pub mod storm;
pub mod threads;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

/// No test waits longer than this for anything. It only turns a hang into a failure.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[track_caller]
pub fn wait_until(is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < PATIENCE, "it never came about");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// A seed of no other job: a loopback address of this process's own, and a port that is never ephemeral.
pub fn new_seed() -> SocketAddr {
    static JOBS: AtomicU16 = AtomicU16::new(0);
    let address = Ipv4Addr::from_bits(0x7f40_0000 | std::process::id());
    (address, 15_000 + JOBS.fetch_add(1, Ordering::Relaxed)).into()
}

/// Each rank's host, from the number of ranks on each host.
fn hosts_of(shape: &[usize]) -> Vec<String> {
    shape.iter().enumerate().flat_map(|(host, &ranks)| vec![format!("host{host}"); ranks]).collect()
}
