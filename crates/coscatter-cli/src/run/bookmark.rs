//! What moves have changed about a machine's part in the job, which its command line does not say.
//!
//! It lies in the store, so that the same command resumes after a reboot. It is only a hint: the job decides who runs a rank.

use coscatter::Rank;
use coscatter::observe::{Process, history_in_store, read_in_store, world_in_store, write_in_store};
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
    /// As they were written: a name may go with its machine, or pass to another.
    seeds: BTreeSet<String>,
}

/// Machines may share a store.
fn name(machine: &str) -> String {
    format!("launcher-{}", machine.replace('/', "-"))
}

impl Bookmark {
    /// An empty one, for a job with this text of `COSCATTER_SEEDS`.
    pub fn new(seeds: &str) -> Bookmark {
        Bookmark { seeds: seeds.split(',').map(|it| it.trim().into()).collect(), ..Bookmark::default() }
    }

    /// That of `machine`, for such a job.
    pub fn read(store: &Path, machine: &str, seeds: &str) -> io::Result<Bookmark> {
        let empty = Bookmark::new(seeds);
        if store.as_os_str().is_empty() {
            return Ok(empty);
        }
        let saved: Bookmark = match read_in_store(store, &name(machine)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(empty),
            text => serde_json::from_str(&text?)?,
        };
        Ok(if saved.seeds == empty.seeds { saved } else { Bookmark { taken: saved.taken, ..empty } })
    }

    /// The history of which the taken ranks have left commits in `store`, if they have.
    ///
    /// # Errors
    /// If none shows any, and one that had joined has left a folder without a legible state.
    pub fn history(&self, store: &Path) -> io::Result<Option<u64>> {
        let mut history = Ok(None);
        for (&rank, last) in &self.taken {
            match (history_in_store(store, rank), last) {
                (Ok(Some(id)), _) => return Ok(Some(id)),
                (Err(error), Process::Member(..)) => history = Err(error),
                (Ok(None), _) | (Err(_), Process::OnHost(..)) => {}
            }
        }
        history
    }

    /// Whether the folders of all taken ranks in `store` show that they belong to the world of this `name`.
    pub fn is_of_world(&self, store: &Path, name: &str) -> bool {
        self.taken.keys().all(|&rank| world_in_store(store, rank).is_some_and(|it| it == name))
    }

    pub fn write(&self, store: &Path, machine: &str) -> io::Result<()> {
        if store.as_os_str().is_empty() {
            return Ok(());
        }
        write_in_store(store, &name(machine), &serde_json::to_string(self)?)
    }
}
