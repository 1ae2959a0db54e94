//! Spare address space, with which a call gets as far as the engine when the program has left none.
//!
//! A call's small allocations can't fail cleanly. For a thread that has had no room for an arena, malloc maps a page for each.
//! From the engine on, its own reserve takes over: see `engine/headroom.rs`.

use crate::os::logs;
use crate::os::signals::with_signals;
use coscatter_os::Region;
use std::cell::Cell;
use std::hint::black_box;
use std::sync::Mutex;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

/// What a call allocates on its way, with room to spare.
pub(crate) const SMALL_BYTES: usize = 48 << 10;
/// Where its heap cannot grow, malloc asks for 1 MiB.
const SPARE_BYTES: usize = (1 << 20) + SMALL_BYTES;
/// The spare is taken back only where that takes nothing from the engine's reserve.
const AMPLE_BYTES: usize = 8 << 20;

/// It is never touched. Nobody waits for the lock: in a forked child its holder may be gone.
static SPARE: Mutex<Option<Region>> = Mutex::new(None);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Fresh,
    Prepared,
    /// Its thread-local variables are being destroyed, as they are before `atexit` handlers run. Raft's would panic.
    Ending,
}

/// It is first used after the variables that a turn needs, and so is destroyed before them.
struct EndOfThread;

impl Drop for EndOfThread {
    fn drop(&mut self) {
        STAGE.set(Stage::Ending);
    }
}

thread_local! {
    static STAGE: Cell<Stage> = const { Cell::new(Stage::Fresh) };
    static END: EndOfThread = const { EndOfThread };
}

/// Call it before small allocations, and again after a large one. False if there is no room for them even now.
pub(crate) fn make_room() -> bool {
    if STAGE.get() == Stage::Fresh {
        with_signals(prepare_thread);
    }
    make_room_for(|| black_box(&mut Vec::<u8>::new()).try_reserve_exact(SMALL_BYTES).is_ok())
}

fn prepare_thread() {
    if make_room_in_malloc() {
        // The first use of a thread-local variable with a destructor takes malloc's lock and the loader's, which the
        // program may hold for long. So those that a turn needs are used now: the thread's handle, raft's generator, the logs.
        drop((std::thread::current(), rand::thread_rng(), logs::current()));
        // And that with which it waits for its arrays to come back.
        let (_sender, receiver) = sync_channel::<()>(0);
        _ = receiver.recv_timeout(Duration::ZERO);
        END.with(|_| STAGE.set(Stage::Prepared));
    }
}

/// Whether this thread may turn the engine.
pub(crate) fn is_prepared() -> bool {
    STAGE.get() == Stage::Prepared
}

/// For what the standard library keeps for each thread. It takes that from malloc, whatever the program's allocator.
fn make_room_in_malloc() -> bool {
    make_room_for(|| {
        // SAFETY: the memory is only freed, and null may be.
        unsafe {
            let trial = black_box(libc::malloc(SMALL_BYTES));
            libc::free(trial);
            !trial.is_null()
        }
    })
}

fn make_room_for(has_room: impl Fn() -> bool) -> bool {
    let Ok(mut spare) = SPARE.try_lock() else { return has_room() };
    if !has_room() {
        *spare = None;
        return has_room();
    }
    if spare.is_none() && Region::anonymous(AMPLE_BYTES).is_some() {
        *spare = Region::anonymous(SPARE_BYTES);
    }
    true
}

#[test]
fn a_thread_turns_no_engine_once_its_variables_are_being_destroyed() {
    struct Last(std::sync::mpsc::Sender<bool>);
    impl Drop for Last {
        fn drop(&mut self) {
            make_room();
            self.0.send(is_prepared()).unwrap();
        }
    }
    thread_local!(static LAST: Cell<Option<Last>> = const { Cell::new(None) });
    let (sender, said) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        LAST.set(Some(Last(sender.clone())));
        make_room();
        sender.send(is_prepared()).unwrap();
    });
    assert_eq!(Vec::from_iter(said), [true, false]);
}
