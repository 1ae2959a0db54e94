//! Keeps our files and sockets off descriptors 0 to 2.
//!
//! A daemon may have closed those. The next file to be opened then takes the number, and `printf` writes into it.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::stdio;
use std::io;
use std::os::fd::AsRawFd;

/// Opens /dev/null in place of each that is closed.
pub(crate) fn occupy() -> io::Result<()> {
    let streams = [stdio::stdin(), stdio::stdout(), stdio::stderr()];
    let mut polled = streams.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::empty()));
    // Under a limit of fewer than three descriptors this fails, and so will the open that follows.
    let _ = rustix::io::retry_on_intr(|| poll(&mut polled, Some(&Timespec::default())));
    for _ in polled.iter().filter(|stream| stream.revents().contains(PollFlags::NVAL)) {
        let null = rustix::fs::open("/dev/null", OFlags::RDWR, Mode::empty())?;
        // Another thread may have been quicker.
        if null.as_raw_fd() <= 2 {
            std::mem::forget(null);
        }
    }
    Ok(())
}
