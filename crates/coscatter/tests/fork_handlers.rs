//! The program's own `pthread_atfork` handlers may be slow. Handlers are for good, so this has a process of its own.

use coscatter::{Config, World};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::channel;
use std::time::Duration;

static HAS_JOINED: AtomicBool = AtomicBool::new(false);

extern "C" fn wait_for_a_join() {
    let (sender, receiver) = channel();
    std::thread::spawn(move || sender.send(join_and_close()));
    HAS_JOINED.store(receiver.recv_timeout(Duration::from_secs(3)) == Ok(true), SeqCst);
}

/// It opens and closes sockets.
fn join_and_close() -> bool {
    World::join(Config::default()).and_then(|world| world.close()).is_ok()
}

#[test]
#[should_panic(expected = "it waited for the handler")]
fn known_issue_a_slow_fork_handler_from_before_the_first_join_holds_up_no_link() {
    // SAFETY: the handler does not unwind, and the child only exits.
    unsafe {
        assert_eq!(libc::pthread_atfork(Some(wait_for_a_join), None, None), 0);
        assert!(join_and_close());
        match libc::fork() {
            0 => libc::_exit(0),
            child => assert_eq!(libc::waitpid(child, std::ptr::null_mut(), 0), child),
        }
    }
    assert!(HAS_JOINED.load(SeqCst), "it waited for the handler");
}
