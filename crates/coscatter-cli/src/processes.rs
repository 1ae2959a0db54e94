//! What `/proc` says about a process.

use std::fmt::Display;

/// A field of its status, such as `Name:`. `process` is an id, or `self`.
pub fn field(process: impl Display, name: &str) -> Option<String> {
    // The process's name comes first, and need not be UTF-8.
    let status = std::fs::read(format!("/proc/{process}/status")).ok()?;
    String::from_utf8_lossy(&status).lines().find_map(|line| Some(line.strip_prefix(name)?.trim().to_owned()))
}

pub fn parent(pid: u32) -> Option<u32> {
    field(pid, "PPid:")?.parse().ok()
}

/// The number in a field of this process's status, or 0 if there is none.
pub fn own_number(name: &str) -> u64 {
    field("self", name).and_then(|text| text.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
