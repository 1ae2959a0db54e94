//! `mmap`, `munmap` and `madvise` by way of the C library. Use these, and not rustix's, which call the kernel directly.
//!
//! MPI keeps a buffer registered with the network card until its hooks in the C library see those pages go. A block that
//! was unmapped unseen would be sent in place of whatever is mapped at its address next.

use rustix::fd::{AsFd, AsRawFd, RawFd};
use rustix::mm::{Advice, MapFlags, ProtFlags};
use std::ffi::{c_int, c_void};
use std::io::{Error, Result};

/// # Safety
/// As for the system call: with `MapFlags::FIXED` it replaces what is at `start`.
pub unsafe fn mmap(
    start: *mut c_void,
    bytes: usize,
    access: ProtFlags,
    flags: MapFlags,
    file: impl AsFd,
    offset: u64,
) -> Result<*mut c_void> {
    // SAFETY: the caller's.
    unsafe { map(start, bytes, access, flags.bits() as c_int, file.as_fd().as_raw_fd(), offset) }
}

/// # Safety
/// As for [`mmap`].
pub unsafe fn mmap_anonymous(
    start: *mut c_void,
    bytes: usize,
    access: ProtFlags,
    flags: MapFlags,
) -> Result<*mut c_void> {
    // SAFETY: the caller's.
    unsafe { map(start, bytes, access, flags.bits() as c_int | libc::MAP_ANONYMOUS, -1, 0) }
}

unsafe fn map(
    start: *mut c_void,
    bytes: usize,
    access: ProtFlags,
    flags: c_int,
    file: RawFd,
    offset: u64,
) -> Result<*mut c_void> {
    // SAFETY: the caller's.
    let start =
        unsafe { libc::mmap(start, bytes, access.bits() as c_int, flags, file, offset as libc::off_t) };
    if start == libc::MAP_FAILED { Err(Error::last_os_error()) } else { Ok(start) }
}

/// # Safety
/// The pages must be the caller's, and the advice must leave what is in use as it is.
pub unsafe fn madvise(start: *mut c_void, bytes: usize, advice: Advice) -> Result<()> {
    // SAFETY: the caller's.
    let status = unsafe { libc::madvise(start, bytes, advice as c_int) };
    if status == 0 { Ok(()) } else { Err(Error::last_os_error()) }
}

pub use libc::munmap;
