//! How a rank tells its launcher that it has been superseded, whatever exit code its program then chooses.
//!
//! The launcher holds a file in memory, to which ranks append through `/proc`. So no other user can reach it, it
//! needs no descriptor that a wrapper might close, and it ends with the launcher.

use coscatter_os::standard_streams;
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

const NAME: &str = "coscatter-superseded";
const VARIABLE: &str = "SUPERSEDED_COSCATTER_RANKS";

/// A launcher's list of its ranks that a newer process has shut out. To restart one would shut that out in turn.
pub struct Superseded(File);

impl Superseded {
    /// An empty list.
    pub fn new() -> io::Result<Superseded> {
        Ok(Superseded(memfd_create(NAME, MemfdFlags::CLOEXEC)?.into()))
    }

    /// What a rank needs in its environment, beside `COSCATTER_RANK` and `COSCATTER_RESTARTS`.
    pub fn variable(&self) -> (&'static str, PathBuf) {
        (VARIABLE, format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into())
    }

    /// Whether it has the start of `rank` that came after so many `restarts`.
    pub fn has(&self, rank: u32, restarts: u32) -> bool {
        let list = fs::read_to_string(format!("/proc/self/fd/{}", self.0.as_raw_fd()));
        list.is_ok_and(|list| list.lines().any(|line| line == format!("{rank} {restarts}")))
    }
}

/// A process's entry for that list.
pub(super) struct Entry(PathBuf, String);

impl Entry {
    pub fn from_env() -> Option<Entry> {
        let [rank, restarts] = ["COSCATTER_RANK", "COSCATTER_RESTARTS"].map(|name| std::env::var(name).ok());
        Some(Entry(std::env::var_os(VARIABLE)?.into(), format!("{} {}\n", rank?, restarts?)))
    }

    pub fn write(&self) {
        // In another process namespace the path may lead to a stranger's file.
        if fs::read_link(&self.0).is_ok_and(|it| it.to_string_lossy().starts_with(&format!("/memfd:{NAME}")))
        {
            let _ = standard_streams::avoid(|| File::options().append(true).open(&self.0))
                .and_then(|mut it| it.write_all(self.1.as_bytes()));
        }
    }
}
