//! Memory that ends within a turn of the engine, in a program that has the system's allocator.

use coscatter::{Config, Layout, Sum, World};
use std::alloc::{GlobalAlloc, System};
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const CHILD: &str = "LAST_MEMORY_CHILD";

/// The system's allocator, which has memory for only so many more allocations.
struct Ending(AtomicUsize);

#[global_allocator]
static ALLOCATOR: Ending = Ending(AtomicUsize::new(usize::MAX));

// SAFETY: it gives the system's memory, or none.
unsafe impl GlobalAlloc for Ending {
    unsafe fn alloc(&self, layout: std::alloc::Layout) -> *mut u8 {
        let has_room = self.0.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        // SAFETY: the caller's.
        if has_room { unsafe { System.alloc(layout) } } else { std::ptr::null_mut() }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: std::alloc::Layout) {
        // SAFETY: the caller's.
        unsafe { System.dealloc(start, layout) }
    }
}

#[test]
#[should_panic(expected = "memory allocation of")]
fn known_issue_a_rank_on_the_systems_allocator_survives_the_end_of_its_memory() {
    if std::env::var_os(CHILD).is_some() {
        let world = World::join(Config::default()).unwrap();
        let scatter = || world.scatter(&Layout::blocks(1, 1), Sum, &[0_u32], &[1.0]);
        scatter().unwrap();
        ALLOCATOR.0.store(10, Relaxed);
        drop(scatter());
        std::process::exit(0);
    }
    let mut child = Command::new("sh");
    child.args(["-c", r#"ulimit -c 0; exec "$0" --nocapture"#]).arg(std::env::current_exe().unwrap());
    let ended = child.env(CHILD, "1").env("RUST_BACKTRACE", "0").output().unwrap();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
}
