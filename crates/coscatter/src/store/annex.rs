//! Holds other ranks' stores beside this one, while a job starts on other ranks than it had.
//!
//! Each is locked, fenced and saved to like a rank's own. No block is removed from one while it is held.

use super::folder::Place;
use super::{Applicant, Found, OVERTAKEN, Store, lock, path};
use bytes::Bytes;
use coscatter_base::{AnnexedStore, Rank};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

/// Its folder, its lock and its state, and one more lock once the state has moved to a numbered file.
const DESCRIPTORS_A_STORE: u64 = 4;
/// For the files of the store that is being read or copied.
const SPARE_DESCRIPTORS: u64 = 8;

/// Waits until no process has the store at `path`, but not beyond `patience`.
pub(crate) fn await_release(path: &Path, patience: Duration) {
    let began = Instant::now();
    while path::open(path, false).is_ok_and(|it| lock::is_locked(&it)) && began.elapsed() < patience {
        std::thread::sleep(Duration::from_millis(50));
    }
}

impl Store {
    pub(super) fn annex(&mut self, ranks: &[Rank]) -> Result<Vec<AnnexedStore>, String> {
        self.annexed.drain(..).for_each(|(_, mut store)| store.stop());
        self.reserve_descriptors(ranks.len() as u64)?;
        Ok(ranks.iter().filter_map(|&rank| self.annex_one(rank)).collect())
    }

    /// Makes sure that so many stores can be held open. Any that could not would pass for missing.
    fn reserve_descriptors(&self, stores: u64) -> Result<(), String> {
        let (more, limit) = (DESCRIPTORS_A_STORE * stores + SPARE_DESCRIPTORS, getrlimit(Resource::Nofile));
        let has_room =
            || (0..more).map(|_| self.folder.directory().try_clone()).collect::<io::Result<Vec<_>>>().is_ok();
        let Some(soft) = limit.current.filter(|_| stores > 0 && !has_room()) else { return Ok(()) };
        let raised = (soft + more).min(limit.maximum.unwrap_or(u64::MAX));
        if setrlimit(Resource::Nofile, Rlimit { current: Some(raised), ..limit }).is_ok() && has_room() {
            return Ok(());
        }
        Err(format!(
            "it must take over {stores} other ranks' stores, but may open only {raised} files; raise the limit (ulimit -n) to {}",
            soft + more
        ))
    }

    fn annex_one(&mut self, rank: Rank) -> Option<AnnexedStore> {
        let path = self.folder.path().with_file_name(format!("rank-{rank}"));
        let applicant = Applicant { has_lease: false, ..self.claim.applicant.clone() };
        let opened = Store::open(Place::Given(path), applicant);
        let (store, Found { id, location, saved, blocks, .. }) =
            opened.inspect_err(|error| tracing::warn!("the job does without a store: {error}")).ok()?;
        let annexed = AnnexedStore { rank, id, location, saved, blocks };
        self.annexed.push((rank, store));
        Some(annexed)
    }

    pub(super) fn save_annexed(&mut self, states: &[(Rank, Bytes)]) -> Result<(), String> {
        self.annexed.retain(|(rank, _)| states.iter().any(|(its, _)| its == rank));
        for (rank, state) in states {
            let annexed = self.annexed.iter_mut().find(|(its, _)| its == rank);
            let (_, other) = annexed.ok_or_else(|| format!("the store of rank {rank} is not held"))?;
            other.save(state).map_err(|error| other.explain(&error))?;
            let taken = self.files.take_from(&self.folder, (&other.files, &other.folder));
            taken.map_err(|error| self.explain(&error))?;
        }
        Ok(())
    }

    fn save(&mut self, state: &[u8]) -> io::Result<()> {
        if self.state.is_overtaken(&self.folder) {
            return Err(io::Error::other(OVERTAKEN));
        }
        self.prepare()?;
        self.state.save(&mut self.folder, state)
    }
}
