//! The program of each rank, which files in the folder `SCRIPT` steer.
//!
//! It joins as step 0, and takes step n once `step` says n or more, unless `hold-RANK` exists.
//! `hang-RANK` makes its disk hang.

use crate::common::eventually;
use coscatter::{Config, Layout, Options, Sum, World};
use std::alloc::{self, GlobalAlloc, System};
use std::backtrace::Backtrace;
use std::cell::Cell;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

#[test]
#[ignore = "the other tests start it"]
fn program() {
    let Some(folder) = std::env::var_os("SCRIPT").map(PathBuf::from) else { return };
    let config = Config::from_env().unwrap();
    let rank = config.rank;
    let may = |step: u64| {
        if folder.join(format!("hang-{rank}")).exists() {
            DISK_HANGS.store(true, Ordering::SeqCst);
            fs::remove_file(folder.join(format!("hang-{rank}"))).unwrap();
        }
        let allowed = fs::read_to_string(folder.join("step")).ok().and_then(|text| text.parse().ok());
        allowed >= Some(step) && !folder.join(format!("hold-{rank}")).exists()
    };
    fs::write(folder.join(format!("pid-{rank}")), std::process::id().to_string()).unwrap();
    eventually("leave to join", || may(0));
    let world = World::join(config).unwrap();
    let cells: u32 = std::env::var("CELLS").unwrap().parse().unwrap();
    let grid = Layout::blocks(cells.into(), world.size());
    let (cells, values): (Vec<u32>, Vec<u64>) = (0..cells).map(|cell| (cell, value(cell.into()))).unzip();
    for step in 1.. {
        eventually("the next step", || may(step));
        if let Ok(sum) = world.scatter_with(&grid, Sum, &cells, &values, Options::new().tag(100 + step)) {
            let expected = |cell| value(cell).wrapping_mul(world.size() as u64);
            assert!(sum.local_cells().map(expected).eq(sum.local().iter().copied()));
        }
    }
}

/// Values that don't compress, so that a rank's writes are more than a merger's credit.
fn value(cell: u64) -> u64 {
    cell.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

static DISK_HANGS: AtomicBool = AtomicBool::new(false);

/// Only root can hang a real disk. This stops the store's thread where it takes memory for a
/// block's file, and lets it go on saving the log.
#[global_allocator]
static ALLOCATOR: HangingDisk = HangingDisk;
struct HangingDisk;

// SAFETY: all is passed on to the system's allocator.
unsafe impl GlobalAlloc for HangingDisk {
    unsafe fn alloc(&self, layout: alloc::Layout) -> *mut u8 {
        while DISK_HANGS.load(Ordering::SeqCst) && is_at_a_blocks_file() {
            thread::sleep(Duration::from_secs(1));
        }
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: alloc::Layout) {
        // SAFETY: it came from `alloc` above.
        unsafe { System.dealloc(memory, layout) }
    }
}

/// Looking allocates too, and those allocations pass.
fn is_at_a_blocks_file() -> bool {
    thread_local!(static IS_LOOKING: Cell<bool> = const { Cell::new(false) });
    if IS_LOOKING.replace(true) {
        return false;
    }
    let is_store = fs::read("/proc/thread-self/comm").is_ok_and(|name| name == b"coscatter-store\n");
    // Without debug information a trace has only the functions' names.
    let names_it = |trace: String| trace.contains("store/files.rs") || trace.contains("store::files::");
    let is_there = is_store && names_it(Backtrace::force_capture().to_string());
    IS_LOOKING.set(false);
    is_there
}
