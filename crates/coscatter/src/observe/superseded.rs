//! How a rank tells its launcher that it has been superseded, whatever exit code its program then chooses.
//! It also notes each epoch that it begins, with the voters' addresses: a later start greets those, in case the seeds have died.
//!
//! The launcher holds a file in memory, to which ranks append through `/proc`. So no other user can reach it, it
//! needs no descriptor that a wrapper might close, and it ends with the launcher.

use coscatter_base::Roster;
use coscatter_os::standard_streams;
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

const NAME: &str = "coscatter-superseded";
const VARIABLE: &str = "SUPERSEDED_COSCATTER_RANKS";
/// These begin the lines that list voters, as a rank has seen them, and as a spare has been told of them.
const JOINED: &str = "joined";
const TOLD: &str = "told";

fn voters_line(word: &str, voters: impl Iterator<Item = SocketAddr>) -> String {
    voters.fold(word.to_owned(), |line, voter| format!("{line} {voter}")) + "\n"
}

/// A launcher's list of its ranks that a newer process has shut out. To restart one would shut that out in turn.
pub struct Superseded(File);

impl Superseded {
    /// An empty list, for ranks that are to greet these `voters`.
    pub fn new(voters: &[SocketAddr]) -> io::Result<Superseded> {
        let mut file = File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?);
        if !voters.is_empty() {
            file.write_all(voters_line(TOLD, voters.iter().copied()).as_bytes())?;
        }
        Ok(Superseded(file))
    }

    /// Whether any of the ranks has begun an epoch.
    pub fn has_joined(&self) -> bool {
        self.text().lines().any(|line| line.starts_with(JOINED))
    }

    fn text(&self) -> String {
        fs::read_to_string(format!("/proc/self/fd/{}", self.0.as_raw_fd())).unwrap_or_default()
    }

    /// What a rank needs in its environment, beside `COSCATTER_RANK` and `COSCATTER_RESTARTS`.
    pub fn variable(&self) -> (&'static str, PathBuf) {
        (VARIABLE, format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into())
    }

    /// Whether it has the start of `rank` that came after so many `restarts`.
    pub fn has(&self, rank: u32, restarts: u32) -> bool {
        self.text().lines().any(|line| line == format!("{rank} {restarts}"))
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
        self.append(&self.1);
    }

    pub fn note_epoch(&self, roster: &Roster) {
        let voters =
            roster.topology().voters().into_iter().map(|it| roster.member_infos()[it.index()].address);
        let line = voters_line(JOINED, voters);
        if !self.text().ends_with(&line) {
            self.append(&line);
        }
    }

    /// The voters that were noted last.
    pub fn voters(&self) -> Vec<SocketAddr> {
        let text = self.text();
        let last = text.lines().rev().find_map(|line| line.strip_prefix(JOINED).or(line.strip_prefix(TOLD)));
        last.unwrap_or_default().split(' ').filter_map(|word| word.parse().ok()).collect()
    }

    fn open(&self) -> Option<File> {
        // In another process namespace the path may lead to a stranger's file.
        fs::read_link(&self.0)
            .ok()
            .filter(|it| it.to_string_lossy().starts_with(&format!("/memfd:{NAME}")))?;
        standard_streams::avoid(|| File::options().read(true).append(true).open(&self.0)).ok()
    }

    fn text(&self) -> String {
        self.open().and_then(|file| io::read_to_string(file).ok()).unwrap_or_default()
    }

    fn append(&self, line: &str) {
        let _ = self.open().map(|mut file| file.write_all(line.as_bytes()));
    }
}
