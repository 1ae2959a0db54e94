//! The permit by which each world of a job begins once: the file `job-id` in rank 0's store, or in a folder above that.
//!
//! A world's *mark* is a folder `begun-DIGEST` beside it, with one empty file. That is named after the one store that may
//! save the first epoch, and `spent` once it has. All lie with the store, so an emptied disk has no permit. A launcher that has
//! drawn the id is a permit too, so its [`Ledger`] also records the use. `coscatter-check` shows why the steps have this order.

use super::entries::open_in;
use super::job::{has_unrecorded_job, job_in_store, name_digest};
use super::loose::{read_in_store, write_in_store};
use super::owner::quoted;
use super::path;
use crate::error::{Error, Result};
use crate::os::ledger::Ledger;
use rustix::fs::{OFlags, renameat};
use rustix::io::Errno;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const FILE: &str = "job-id";
const SPENT: &str = "spent";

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
    store.map_or(Ok(()), |store| make_job(store, &id)).map(|()| id)
}

/// Lets the new job with this `id` begin in `store`, unless that has the stores of a job.
pub fn make_job(store: &Path, id: &str) -> Result<()> {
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
    grant(store, id).map_err(failure)
}

/// Lets the job with this `id` begin in `store`.
pub fn grant(store: &Path, id: &str) -> io::Result<()> {
    write_in_store(store, FILE, &format!("{id}\n"))
}

/// What a permit lets begin once.
#[derive(Clone, Copy)]
pub(crate) struct Beginning<'a> {
    pub job: &'a str,
    pub world: &'a str,
    /// How often the world has closed on this temporary store. A close removes the stores, and a script may then run it again.
    pub closes: u32,
}

/// The permit for one [`Beginning`].
#[derive(Clone)]
pub(crate) struct PermitFile {
    folder: PathBuf,
    job: String,
    digest: u64,
    /// The folder has the job's id. Otherwise the launcher has only drawn that, and it is written as a world begins.
    is_granted: bool,
    is_launchers: bool,
    /// This process has reserved it for the store with this id.
    holder: Option<u64>,
}

fn holder_name(store: u64) -> String {
    format!("for-{store:016x}")
}

impl PermitFile {
    /// That for `store`. A launcher that has `drawn` the id names the folder for it.
    pub fn find(store: &Path, beginning: Beginning, drawn: Option<&Path>) -> Option<PermitFile> {
        let (store, Beginning { job, world, closes }) = (std::path::absolute(store).ok()?, beginning);
        let granted = store.ancestors().find(|it| read_in_store(it, FILE).is_ok_and(|id| id.trim() == job));
        let folder = granted.or(drawn.map(|top| if store.starts_with(top) { top } else { &store }))?;
        Some(PermitFile {
            folder: folder.into(),
            job: job.into(),
            digest: name_digest(&format!("{job}\0{world}\0{closes}")),
            is_granted: granted.is_some(),
            is_launchers: drawn.is_some(),
            holder: None,
        })
    }

    fn mark(&self) -> PathBuf {
        self.folder.join(format!("begun-{:016x}", self.digest))
    }

    fn ledger(&self) -> Option<Ledger> {
        self.is_launchers.then(Ledger::of_launcher).flatten()
    }

    fn is_in_ledger(&self) -> bool {
        self.ledger().is_some_and(|it| it.words().map_or(true, |words| words.contains(&self.digest)))
    }

    /// Whether no store has reserved or spent it. A mark that can't be looked at counts as one.
    pub fn is_free(&self) -> bool {
        !self.is_in_ledger()
            && self.mark().symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
    }

    fn is_reserved_for(&self, store: u64) -> bool {
        self.mark().join(holder_name(store)).exists()
    }

    /// Whether the store with this id may still begin by it.
    pub fn is_open_to(&self, store: u64) -> bool {
        self.is_free() || (self.is_reserved_for(store) && !self.is_in_ledger())
    }

    /// False if another store has it. Of all that try, on any machines, one gets it: no rename replaces a folder that has a file.
    pub fn reserve(&mut self, store: u64) -> io::Result<bool> {
        let draft = self.folder.join(format!(".tmp{store:016x}"));
        let place = || {
            let folder = path::open(&draft, true)?;
            open_in(&folder, &holder_name(store), OFlags::WRONLY | OFlags::CREATE)?.sync_all()?;
            path::sync(&folder)?;
            std::fs::rename(&draft, self.mark())
        };
        if self.holder.is_none() && !self.is_reserved_for(store) {
            let placed = place().inspect_err(|_| _ = std::fs::remove_dir_all(&draft));
            if self.mark().exists() && !self.is_reserved_for(store) {
                return Ok(false);
            }
            self.where_needed(placed)?;
        }
        self.where_needed(path::open(&self.folder, false).and_then(|it| path::sync(&it)))?;
        self.holder = Some(store);
        Ok(true)
    }

    /// The store that has reserved it has saved an epoch.
    pub fn spend(&self) -> io::Result<()> {
        self.ledger().map_or(Ok(()), |it| it.add(self.digest))?;
        let spend = || {
            let mark = path::open(&self.mark(), false)?;
            match renameat(&mark, holder_name(self.holder.expect("it is reserved first")), &mark, SPENT) {
                // The last try has failed only at the sync.
                Ok(()) | Err(Errno::NOENT) => path::sync(&mark)?,
                Err(error) => return Err(error.into()),
            }
            if self.is_granted { Ok(()) } else { grant(&self.folder, &self.job) }
        };
        self.where_needed(spend())
    }

    /// Until the id is written, no later launch has a permit. So a folder that takes no file is then no danger.
    fn where_needed(&self, written: io::Result<()>) -> io::Result<()> {
        if self.is_granted { written } else { Ok(()) }
    }

    /// A purge of old files must not take the mark and leave the id.
    pub fn files(&self) -> [PathBuf; 3] {
        [self.mark(), self.mark().join(SPENT), self.folder.join(FILE)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(store: &Path, job: &str, world: &str, drawn: Option<&Path>) -> Option<PermitFile> {
        PermitFile::find(store, Beginning { job, world, closes: 0 }, drawn)
    }

    fn begin(mut permit: PermitFile) {
        assert!(permit.reserve(1).unwrap());
        permit.spend().unwrap();
    }

    #[test]
    fn a_permit_serves_each_world_of_its_job_once_and_only_below_its_folder() {
        let (top, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let job = new_job(Some(top.path())).unwrap();
        let find = |store: &Path, job: &str, world| find(store, job, world, None);
        assert!(find(other.path(), &job, "a").is_none() && find(top.path(), "another", "a").is_none());
        begin(find(&top.path().join("first/deep"), &job, "a").unwrap());
        assert_eq!(
            ["a", "b"].map(|world| find(top.path(), &job, world).unwrap().is_open_to(1)),
            [false, true]
        );
    }

    #[test]
    fn of_two_stores_that_find_it_free_the_first_to_reserve_it_keeps_it_also_after_a_crash() {
        let top = tempfile::tempdir().unwrap();
        let job = new_job(Some(top.path())).unwrap();
        let find = || find(top.path(), &job, "a", None).unwrap();
        let [mut first, mut second, mut late] = [(); 3].map(|()| find());
        assert!(first.reserve(1).unwrap() && !second.reserve(2).unwrap());
        assert_eq!([1, 2].map(|store| find().is_open_to(store)), [true, false]);
        begin(find());
        assert!(!late.reserve(2).unwrap());
        assert_eq!(top.path().read_dir().unwrap().count(), 2);
    }

    #[test]
    fn a_launchers_id_is_written_only_once_a_world_begins() {
        let top = tempfile::tempdir().unwrap();
        let permit = find(&top.path().join("a"), "drawn", "a", Some(top.path())).unwrap();
        assert!(permit.is_free() && top.path().read_dir().unwrap().next().is_none());
        begin(permit);
        let is_free = |world| find(top.path(), "drawn", world, None).unwrap().is_free();
        assert_eq!(["a", "b"].map(is_free), [false, true]);
    }
}
