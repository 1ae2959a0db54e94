//! Children as a pool of workers has them: forked with no `exec`, and still there after their parent's death.

use crate::Client;
use serde_json::json;
use std::thread::sleep;
use std::time::Duration;

/// Longer than any limit on noticing a death or on restarting.
const LIFE_SECONDS: u32 = 30;

/// Forks often, so that some child was made in each epoch and while each link was up.
pub fn keep_forking(client: &Client) {
    loop {
        // SAFETY: the child makes only calls that are safe in a signal handler.
        let pid = unsafe {
            while libc::waitpid(-1, std::ptr::null_mut(), libc::WNOHANG) > 0 {}
            let pid = libc::fork();
            if pid == 0 {
                libc::sleep(LIFE_SECONDS);
                libc::_exit(0);
            }
            pid
        };
        if pid > 0 {
            client.record.put("child", json!({"pid": pid}));
        }
        sleep(Duration::from_millis(500));
    }
}
