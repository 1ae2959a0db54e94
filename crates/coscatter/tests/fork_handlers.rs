//! The program's own `pthread_atfork` handlers may be slow. Handlers are for good, so this has a process of its own.

use coscatter::{Config, World};
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::mpsc::channel;
use std::time::Duration;

/// As if the library had been loaded after the program had set this handler.
#[used]
#[unsafe(link_section = ".init_array.00200")]
static BEFORE_THE_LIBRARY: extern "C" fn() = set_handler::<true>;

thread_local! {
    /// Whether it is the early handler that is to be slow, and how slow at most.
    static SLOW: Cell<Option<(bool, Duration)>> = const { Cell::new(None) };
    static HAS_JOINED: Cell<bool> = const { Cell::new(false) };
}

extern "C" fn set_handler<const IS_EARLY: bool>() {
    extern "C" fn wait_for_a_join<const IS_EARLY: bool>() {
        let Some((_, patience)) = SLOW.get().filter(|(is_early, _)| *is_early == IS_EARLY) else { return };
        let (sender, receiver) = channel();
        std::thread::spawn(move || sender.send(join_and_close()));
        HAS_JOINED.set(receiver.recv_timeout(patience) == Ok(true));
    }
    // SAFETY: the handler does not unwind.
    assert_eq!(unsafe { libc::pthread_atfork(Some(wait_for_a_join::<IS_EARLY>), None, None) }, 0);
}

fn join_and_close() -> bool {
    World::join(Config::default()).and_then(|world| world.close()).is_ok()
}

/// Whether sockets can be opened and closed while that handler runs.
fn joins_during_a_fork(is_early: bool, patience: Duration) -> bool {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _alone = ONE_AT_A_TIME.lock().unwrap();
    static LATE_HANDLER: std::sync::Once = std::sync::Once::new();
    LATE_HANDLER.call_once(|| set_handler::<false>());
    assert!(join_and_close());
    SLOW.set(Some((is_early, patience)));
    // SAFETY: the child only exits.
    unsafe {
        match libc::fork() {
            0 => libc::_exit(0),
            child => assert_eq!(libc::waitpid(child, std::ptr::null_mut(), 0), child),
        }
    }
    HAS_JOINED.get()
}

#[test]
fn a_slow_fork_handler_holds_up_no_link() {
    assert!(joins_during_a_fork(false, Duration::from_secs(60)));
}

#[test]
#[should_panic(expected = "it waited for the handler")]
fn known_issue_a_slow_fork_handler_that_is_older_than_the_library_holds_up_no_link() {
    assert!(joins_during_a_fork(true, Duration::from_secs(3)), "it waited for the handler");
}
