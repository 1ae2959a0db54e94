//! What `coscatter run` keeps for its ranks: which processes it has started, which worlds' names those have used, and which worlds have begun.
//!
//! It is a list of 64-bit words in a file in memory. So it lasts just as long as the launch, and no other user can reach it.

use coscatter_os::{growing_a_file, standard_streams};
use rustix::fs::{MemfdFlags, OFlags, fcntl_setfl, memfd_create};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

const NAME: &str = "coscatter-ledger";

/// One process's way to the list.
pub struct Ledger(File);

fn start(rank: u32, pid: u32) -> u64 {
    u64::from(rank) << 32 | u64::from(pid)
}

impl Ledger {
    /// The variable in which a rank needs the [`path`](Self::path).
    pub const VARIABLE: &str = "LEDGER_OF_COSCATTER_LAUNCHER";

    /// An empty one, which no program inherits.
    pub fn new() -> io::Result<Ledger> {
        let file = File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?);
        fcntl_setfl(&file, OFlags::APPEND)?;
        Ok(Ledger(file))
    }

    /// Where other processes find it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    /// This process is about to become `rank`. It neither allocates nor locks, so it can be called after a fork.
    pub fn note_start(&self, rank: u32) {
        let _ = (&self.0).write(&start(rank, std::process::id()).to_le_bytes());
    }

    /// That of this process's launcher, unless a container or another user's rights hide it.
    pub(crate) fn of_launcher() -> Option<Ledger> {
        let path = std::env::var_os(Ledger::VARIABLE)?;
        fs::read_link(&path).ok()?.to_str()?.strip_prefix("/memfd:")?.strip_prefix(NAME)?;
        standard_streams::avoid(|| File::options().read(true).append(true).open(&path)).ok().map(Ledger)
    }

    /// Call it once.
    pub(crate) fn words(&self) -> io::Result<Vec<u64>> {
        let mut bytes = Vec::new();
        (&self.0).read_to_end(&mut bytes)?;
        Ok(bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).collect())
    }

    pub(crate) fn add(&self, word: u64) -> io::Result<()> {
        growing_a_file(|| (&self.0).write_all(&word.to_le_bytes()))
    }

    /// Whether the launcher has started this very process as `rank`, if the list says who that is.
    pub(crate) fn has_started_us(&self, rank: u32) -> Option<bool> {
        let words = self.words().ok()?;
        let is_known = words.iter().any(|word| word >> 32 == u64::from(rank));
        is_known.then(|| words.contains(&start(rank, std::process::id())))
    }
}
