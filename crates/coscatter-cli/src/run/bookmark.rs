//! What moves have changed about a machine's part in the job, which its command line does not say.
//!
//! It lies in the store, so that the same command resumes after a reboot. It is only a hint: the job decides who runs a rank.

use coscatter::Rank;
use coscatter::observe::Process;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The last process of each rank that the machine has taken over.
    pub taken: BTreeMap<Rank, Process>,
    /// Where the job meets, since no host of its seeds is left in it.
    pub reserve_seeds: Vec<SocketAddr>,
    pub seeds: Vec<SocketAddr>,
}

/// Machines may share a store.
fn path(store: &Path, machine: &str) -> PathBuf {
    store.join(format!("launcher-{}", machine.replace('/', "-")))
}

impl Bookmark {
    /// That of `machine`, for a job with these `seeds`.
    pub fn read(store: &Path, machine: &str, seeds: &[SocketAddr]) -> io::Result<Bookmark> {
        let mut saved: Bookmark = match fs::read(path(store, machine)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Bookmark::default(),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        if saved.seeds != seeds {
            (saved.seeds, saved.reserve_seeds) = (seeds.to_vec(), Vec::new());
        }
        Ok(saved)
    }

    pub fn write(&self, store: &Path, machine: &str) -> io::Result<()> {
        let file = NamedTempFile::new_in(store)?;
        serde_json::to_writer(&file, self)?;
        file.as_file().sync_all()?;
        file.persist(path(store, machine))?;
        File::open(store)?.sync_all()
    }
}
