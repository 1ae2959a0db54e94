//! The permit by which each world of a job begins once: the file `job-id` in rank 0's store, or in a folder above that.
//!
//! An empty file `begun-DIGEST` beside it says that a world has used it. Both lie with the store, so an emptied disk has
//! no permit. `coscatter-check` shows when it must be spent.

use super::entries::open_in;
use super::job::{has_unrecorded_job, job_in_store, name_digest};
use super::loose::{read_in_store, write_in_store};
use super::owner::quoted;
use super::path;
use crate::error::{Error, Result};
use rustix::fs::OFlags;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const FILE: &str = "job-id";

/// Draws the id of a new job, as `coscatter new` does. Give it to all ranks as [`Config::job`](crate::Config::job).
///
/// The job can begin once, and only if rank 0's [`store`](crate::Config::store) is `store` or lies in it. A job that stores
/// nothing needs no folder.
///
/// # Errors
/// If the folder has the stores of a job, or cannot be written. Nothing has then been changed.
pub fn new_job(store: Option<&Path>) -> Result<String> {
    let id = getrandom::u64().map_err(|error| Error::from_io("drawing random bits", error))?;
    let id = format!("{id:016x}");
    let Some(store) = store else { return Ok(id) };
    let failure = |error| Error::from_io(format!("making a job in {}", store.display()), error);
    if let Some(job) = job_in_store(store) {
        let id = quoted(&job);
        let problem = format!(
            "it has the job `{job}`. To resume that, set COSCATTER_JOB={id}. Otherwise give another folder"
        );
        return Err(failure(io::Error::other(problem)));
    }
    if has_unrecorded_job(store) {
        let problem = "it has a job whose id it does not record. To resume that, set COSCATTER_JOB to the id of its other \
                       stores, or to any name if they have none. Otherwise give another folder";
        return Err(failure(io::Error::other(problem)));
    }
    grant(store, &id).map_err(failure).map(|()| id)
}

/// Lets the job with this `id` begin in `store`.
pub fn grant(store: &Path, id: &str) -> io::Result<()> {
    write_in_store(store, FILE, &format!("{id}\n"))
}

/// One world's permit.
#[derive(Clone)]
pub(crate) struct PermitFile {
    folder: PathBuf,
    job: String,
    mark: String,
    /// The folder has the job's id. Otherwise the launcher has only drawn that, and it is written as a world begins.
    is_granted: bool,
}

impl PermitFile {
    /// That of `job` for `store`. A launcher that has `drawn` the id names the folder for it.
    pub fn find(store: &Path, job: &str, world: &str, drawn: Option<&Path>) -> Option<PermitFile> {
        let store = std::path::absolute(store).ok()?;
        let granted = store.ancestors().find(|it| read_in_store(it, FILE).is_ok_and(|id| id.trim() == job));
        let folder = granted.or(drawn.map(|top| if store.starts_with(top) { top } else { &store }))?;
        let mark = format!("begun-{:016x}", name_digest(&format!("{job}\0{world}")));
        Some(PermitFile { folder: folder.into(), job: job.into(), mark, is_granted: granted.is_some() })
    }

    /// One that can't be looked at counts as spent.
    pub fn is_spent(&self) -> bool {
        !self.folder.join(&self.mark).symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
    }

    pub fn spend(&self) -> io::Result<()> {
        let mark = || {
            let folder = path::open(&self.folder, false)?;
            open_in(&folder, &self.mark, OFlags::WRONLY | OFlags::CREATE)?.sync_all()?;
            path::sync(&folder)
        };
        if self.is_granted {
            return mark();
        }
        // Until the id is written, no later start has a permit. So a folder that takes no file is no danger.
        let _ = mark().and_then(|()| grant(&self.folder, &self.job));
        Ok(())
    }

    /// The world has closed, and its temporary stores are removed. A script that is resumed may run it again.
    pub fn renew(&self) {
        let _ = std::fs::remove_file(self.folder.join(&self.mark));
    }

    /// A purge of old files must not take the mark and leave the id.
    pub fn files(&self) -> [PathBuf; 2] {
        [&self.mark, FILE].map(|name| self.folder.join(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_serves_each_world_of_its_job_once_and_only_below_its_folder() {
        let (top, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let job = new_job(Some(top.path())).unwrap();
        let find = |store: &Path, job: &str, world| PermitFile::find(store, job, world, None);
        assert!(find(other.path(), &job, "a").is_none() && find(top.path(), "another", "a").is_none());
        find(&top.path().join("first/deep"), &job, "a").unwrap().spend().unwrap();
        assert_eq!(["a", "b"].map(|world| find(top.path(), &job, world).unwrap().is_spent()), [true, false]);
    }

    #[test]
    fn a_launchers_id_is_written_only_once_a_world_begins() {
        let top = tempfile::tempdir().unwrap();
        let permit = PermitFile::find(&top.path().join("a"), "drawn", "a", Some(top.path())).unwrap();
        assert!(!permit.is_spent() && top.path().read_dir().unwrap().next().is_none());
        permit.spend().unwrap();
        let is_spent = |world| PermitFile::find(top.path(), "drawn", world, None).unwrap().is_spent();
        assert_eq!(["a", "b"].map(is_spent), [true, false]);
    }
}
