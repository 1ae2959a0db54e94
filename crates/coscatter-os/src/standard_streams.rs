//! Keeps our files and sockets off descriptors 0 to 2.
//!
//! A daemon may have closed those. The next file to be opened then takes the number, and `printf` writes into it.
//!
//! Invariant: a descriptor that is kept or can be written to is opened through [`avoid`], unless the join opens it.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::stdio;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

/// Gives what `open` gives, under a number above 2.
pub fn avoid<F: AsFd + From<OwnedFd>, E: From<Errno>>(open: impl FnOnce() -> Result<F, E>) -> Result<F, E> {
    // To move it afterwards would not do alone, since another thread may be printing meanwhile.
    let _ = occupy();
    Ok(lift(open()?)?)
}

/// Moves a new descriptor above 2, for the case that a stream was closed just after [`occupy`].
pub fn lift<F: AsFd + From<OwnedFd>>(file: F) -> Result<F, Errno> {
    if file.as_fd().as_raw_fd() > 2 {
        Ok(file)
    } else {
        Ok(rustix::io::fcntl_dupfd_cloexec(&file, 3)?.into())
    }
}

/// Opens /dev/null in place of each that is closed.
pub fn occupy() -> Result<(), Errno> {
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
