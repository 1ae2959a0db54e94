//! Tells this user from others, where a user namespace blurs that.
//!
//! The kernel shows all users that a namespace does not map under one number. A process can have that number itself.

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use std::os::fd::AsFd;

pub(crate) const OVERFLOW_USER: u32 = 65_534;

/// Whether other users' files and sockets can show this user's number. Without `/proc` it must be feared.
pub(crate) fn looks_like_everybody() -> bool {
    let maps_all = |map: String| map.split_whitespace().nth(2) == Some("4294967295");
    rustix::process::geteuid().as_raw() == OVERFLOW_USER
        && !std::fs::read_to_string("/proc/self/uid_map").is_ok_and(maps_all)
}

/// Whether an open file that shows this user's number is another's. Only its true owner may set `O_NOATIME`.
pub(crate) fn is_lookalikes(file: impl AsFd) -> bool {
    let set_and_clear =
        |flags| fcntl_setfl(&file, flags | OFlags::NOATIME).and_then(|()| fcntl_setfl(&file, flags));
    looks_like_everybody() && fcntl_getfl(&file).and_then(set_and_clear).is_err()
}
