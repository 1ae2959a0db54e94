//! Stores that were annexed, and still have files that the job may need.
//!
//! Such a file can be a block's second copy until the new holders have fetched theirs. The store is not kept locked
//! meanwhile, since a rank may be restarted on it. Invariant: its files go only at the core's word, under its lock,
//! and while no rank has had it.

use super::folder::{Folder, Place};
use super::quarantine::Quarantine;
use super::{Store, lock, path, state};
use bytes::Bytes;
use coscatter_base::BlockId;
use std::collections::HashMap;
use std::path::PathBuf;

pub(super) struct Vacated {
    path: PathBuf,
    /// Its id and its state, as this process left them.
    state: Option<(u64, Bytes)>,
    /// The names of its blocks' files.
    blocks: HashMap<BlockId, String>,
    quarantine: Quarantine,
}

impl Vacated {
    /// None if the folder is gone, or if a process has it or has saved in it since. Its files are then a rank's own.
    fn relock(&self) -> Option<Folder> {
        path::open(&self.path, false).ok().filter(|it| !lock::is_locked(it))?;
        let mut folder = Folder::lock(Place::Given(self.path.clone())).ok()?;
        folder.leave_untouched();
        (state::peek(folder.directory()) == self.state).then_some(folder)
    }
}

impl Store {
    pub(super) fn release_annexed(&mut self) {
        for (_, Store { files, quarantine, folder, .. }) in self.annexed.drain(..) {
            self.vacated.retain(|it| it.path != folder.path());
            self.vacated.push(Vacated {
                path: folder.path().to_owned(),
                state: state::peek(folder.directory()),
                blocks: files.into_names(),
                quarantine,
            });
        }
    }

    pub(super) fn drop_annexed(&mut self, blocks: &[BlockId]) {
        for store in &mut self.vacated {
            let names = Vec::from_iter(blocks.iter().filter_map(|id| store.blocks.remove(id)));
            if let Some(folder) = names.first().and_then(|_| store.relock()) {
                names.iter().for_each(|name| folder.remove(name));
            }
        }
    }

    /// Deletes or keeps the damaged files of this store, and of those that it has annexed.
    pub(super) fn settle_damaged(&mut self, settle: fn(&mut Quarantine, &Folder)) {
        settle(&mut self.quarantine, &self.folder);
        for store in self.vacated.iter_mut().filter(|it| !it.quarantine.is_empty()) {
            if let Some(folder) = store.relock() {
                settle(&mut store.quarantine, &folder);
            }
        }
    }
}
