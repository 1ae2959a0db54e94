//! A rank's disk: its saved state and its blocks, in one locked folder, served by one thread.
//!
//! A fault of the disk is an error in a reply. What is read at the start and is wrong is set aside.
//! A store of another format or of another job is refused untouched.
//! What cannot be read is never given up, since the error may pass.

mod backlog;
mod block;
mod files;
mod folder;
mod format;
mod job;
mod quarantine;
mod serving;
mod state;
#[cfg(test)]
mod tests;

pub(crate) use folder::Place;
pub(crate) use job::MAX_NAME_BYTES;
pub use job::holds_unclosed_job;
pub(crate) use serving::Serving;

use crate::error::{Error, Result};
use bytes::Bytes;
use coscatter_core::model::{BlockId, DiskReply, DiskRequest};
use files::{Files, is_beyond_repair};
use folder::Folder;
use job::JobRecord;
use quarantine::Quarantine;
use state::StateFile;
use std::io;

/// What a store held when it was opened. All of it is verified and durable.
#[derive(Debug, PartialEq)]
pub(crate) struct Found {
    pub id: u64,
    pub saved: Option<Bytes>,
    /// The sealed blocks, each with its first record.
    pub blocks: Vec<(BlockId, Bytes)>,
    /// Other files were damaged, and have been set aside.
    pub has_damaged: bool,
}

pub(crate) struct Store {
    job: JobRecord,
    files: Files,
    state: StateFile,
    quarantine: Quarantine,
    folder: Folder,
}

impl Store {
    /// Locks the folder, making it if need be, and checks all that it holds.
    pub fn open(place: Place, job_name: &str) -> Result<(Store, Found)> {
        let doing = format!("opening the store {}", place.path().display());
        let random = || getrandom::u64().map_err(|error| io::Error::other(error.to_string()));
        let open = || {
            let mut folder = Folder::lock(place)?;
            let is_ours =
                |name: &str| [folder::STATE, job::FILE].contains(&name) || name.starts_with(files::PREFIX);
            let claimed = format::check(&folder, is_ours).and_then(|()| {
                let mut quarantine = Quarantine::open(&folder, random()?)?;
                Ok((job::claim(&folder, &mut quarantine, job_name)?, quarantine))
            });
            let (job, mut quarantine) = claimed.inspect_err(|_| folder.leave_untouched())?;
            let set_aside = |bytes: &[u8]| quarantine.copy(&folder, folder::STATE, bytes);
            let opened = folder.state_file().and_then(|file| StateFile::open(file, random()?, set_aside));
            if !matches!(opened, Ok((_, None))) {
                folder.keep_for_restart();
            }
            let (state, saved) = opened?;
            let (files, blocks) = Files::open(&folder, &mut quarantine, random()?)?;
            // Without a state a new job may begin here, and its later processes must not take these for its own.
            if saved.is_none() {
                quarantine.orphan(&folder)?;
            }
            let found = Found { id: state.id(), saved, blocks, has_damaged: !quarantine.is_empty() };
            io::Result::Ok((Store { job, files, state, quarantine, folder }, found))
        };
        open().map_err(|error| Error::from_io(doing, error))
    }

    fn close(&mut self) {
        self.job.is_closed = true;
        // If this fails, a launcher keeps a store that it could have removed.
        let _ = self.job.write(&self.folder);
        self.folder.discard_if_temporary();
    }

    /// Carries out requests in order. Seals with only other blocks' records between them are a group commit:
    /// the disk is given all those blocks before the first is waited for, and they share one sync of the folder.
    fn carry_out(&mut self, requests: Vec<DiskRequest>, reply: &mut impl FnMut(DiskReply)) {
        let mut sealed = Vec::new();
        for request in requests {
            if !matches!(&request, DiskRequest::Append(id, _) | DiskRequest::Seal(id) if !sealed.contains(id))
            {
                self.confirm(&mut sealed, reply);
            }
            match request {
                DiskRequest::Append(id, record) => self.files.append(&self.folder, id, record),
                DiskRequest::Seal(id) => {
                    self.files.finish(&self.folder, id);
                    sealed.push(id);
                }
                DiskRequest::Remove(id) => self.files.remove(&self.folder, id),
                DiskRequest::SetAside(id) => self.files.set_aside(&self.folder, &mut self.quarantine, id),
                DiskRequest::DropDamaged => self.quarantine.delete(&self.folder),
                DiskRequest::KeepDamaged => self.quarantine.keep(&self.folder),
                DiskRequest::Save(state) => {
                    self.folder.keep_for_restart();
                    let saved = self.state.save(&state).and_then(|()| self.folder.check_present());
                    reply(DiskReply::Saved(saved.map_err(|error| self.explain(&error))));
                }
                DiskRequest::Load(id, first) => {
                    reply(match self.files.load(&self.folder, id, first) {
                        Err(error) if !is_beyond_repair(&error) => {
                            DiskReply::NotNow(id, self.explain(&error))
                        }
                        batch => DiskReply::Loaded(id, batch.map_err(|error| self.explain(&error))),
                    });
                }
            }
        }
        self.confirm(&mut sealed, reply);
    }

    /// Makes finished blocks and their names durable, and only then answers for them.
    fn confirm(&mut self, sealed: &mut Vec<BlockId>, reply: &mut impl FnMut(DiskReply)) {
        if sealed.is_empty() {
            return;
        }
        let written = Vec::from_iter(sealed.drain(..).map(|id| (id, self.files.seal(&self.folder, id))));
        let synced = self.files.sync_names(&self.folder);
        for (id, written) in written {
            let outcome = written.as_ref().and(synced.as_ref()).copied();
            reply(DiskReply::Sealed(id, outcome.map_err(|error| self.explain(error))));
        }
    }

    /// The cause comes first, because a fault's text is cut short.
    fn explain(&self, error: &io::Error) -> String {
        format!("{error}, in {}", self.folder.path().display())
    }
}
