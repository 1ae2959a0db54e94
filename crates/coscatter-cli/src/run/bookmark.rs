//! What moves have changed about a machine's part in the job, which its command line does not say.
//!
//! It lies in the store, so that the same command resumes after a reboot. It is only a hint: the job decides who runs a rank.

use coscatter::Rank;
use coscatter::observe::{Process, read_in_store, write_in_store};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::path::Path;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The last process of each rank that the machine has taken over. It is noted before it starts, since it can join unheard.
    pub taken: BTreeMap<Rank, Process>,
    /// Where the job meets, since no host of its seeds is left in it.
    pub reserve_seeds: Vec<SocketAddr>,
    /// Where the voters last listened, if it has taken ranks. The seeds may all be away when it starts again.
    #[serde(default)]
    pub voters: Vec<SocketAddr>,
    /// The job's id. Earlier releases noted none.
    #[serde(default)]
    job: Option<String>,
    /// As they were written: a name may go with its machine, or pass to another.
    seeds: BTreeSet<String>,
}

/// Machines may share a store.
fn name(machine: &str) -> String {
    format!("launcher-{}", machine.replace('/', "-"))
}

impl Bookmark {
    /// An empty one, for the `job` with this text of `COSCATTER_SEEDS`.
    pub fn new(job: &str, seeds: &str) -> Bookmark {
        Bookmark {
            job: Some(job.into()),
            seeds: seeds.split(',').map(|it| it.trim().into()).collect(),
            ..Bookmark::default()
        }
    }

    /// That of `machine`, for such a job.
    pub fn read(store: &Path, machine: &str, job: &str, seeds: &str) -> io::Result<Bookmark> {
        let empty = Bookmark::new(job, seeds);
        if store.as_os_str().is_empty() {
            return Ok(empty);
        }
        let saved: Bookmark = match read_in_store(store, &name(machine)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(empty),
            text => serde_json::from_str(&text?)?,
        };
        Ok(match saved.job {
            Some(other) if other != job => empty,
            _ if saved.seeds == empty.seeds => Bookmark { job: empty.job, ..saved },
            _ => Bookmark { taken: saved.taken, ..empty },
        })
    }

    pub fn write(&self, store: &Path, machine: &str) -> io::Result<()> {
        if store.as_os_str().is_empty() {
            return Ok(());
        }
        write_in_store(store, &name(machine), &serde_json::to_string(self)?)
    }
}
