//! The default store: a temporary folder, which outlives the launcher only if a job could resume from it.

use anyhow::{Context, Result, ensure};
use coscatter::observe::{TEMPORARY_STORE, grant_permit, job_in_store};
use std::env;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// The setting that is never printed.
const KEY: &str = "COSCATTER_KEY";

/// Launcher and supervisor each hold one, so that either cleans up if the other is killed.
///
/// Drop it only once the ranks are gone.
pub struct TemporaryStore(pub PathBuf);

impl TemporaryStore {
    /// The one that is named after the job's `id`. Only its owner's launcher of rank 0 has a use for that name.
    fn path_of(id: &str) -> PathBuf {
        env::temp_dir().join(format!("coscatter-{}", id.replace('/', "-")))
    }

    /// Makes the store of the new job with this `id`, and leaves it to its launcher.
    pub fn permit(id: &str) -> Result<()> {
        let folder = TemporaryStore::path_of(id);
        grant_permit(&folder, id).with_context(|| format!("cannot make {}; name a folder", folder.display()))
    }

    /// The store that the job with this `id` has on this machine, with a lock that keeps other launchers from it.
    pub fn find(id: &str) -> Option<(TemporaryStore, File)> {
        let path = std::path::absolute(TemporaryStore::path_of(id)).ok()?;
        let is_ours = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
        path.symlink_metadata().is_ok_and(is_ours).then_some(())?;
        lock(&path).map(|lock| (TemporaryStore(path), lock))
    }

    /// A new one, which is named after the job if its id is `drawn`, and so not yet known to others.
    pub fn create(drawn: Option<&str>) -> Result<TemporaryStore> {
        let folder = tempfile::Builder::new()
            .prefix(&format!("coscatter-{}", drawn.unwrap_or_default()))
            .rand_bytes(if drawn.is_some() { 0 } else { 6 })
            .permissions(Permissions::from_mode(0o700))
            .tempdir()
            // The umask may have taken the owner's rights.
            .and_then(|it| std::fs::set_permissions(&it, Permissions::from_mode(0o700)).map(|()| it))
            .context("cannot make a temporary store; give a folder with --store")?;
        Ok(TemporaryStore(folder.keep()))
    }

    pub fn is_kept(&self) -> bool {
        coscatter::observe::holds_unclosed_job(&self.0)
    }

    /// If the store stays, how to resume. `arguments` are those that followed `coscatter run`.
    pub fn advice(
        &self,
        id: &str,
        given: &[String],
        arguments: impl Iterator<Item = OsString>,
    ) -> Option<String> {
        self.is_kept().then(|| self.how_to_resume(id, given, arguments))
    }

    pub fn how_to_resume(
        &self,
        id: &str,
        given: &[String],
        arguments: impl Iterator<Item = OsString>,
    ) -> String {
        let (folder, command) = (self.0.display(), resume_command(&self.0, id, given, arguments));
        let key = if given.iter().any(|name| name == KEY) {
            format!(", with {KEY} as before")
        } else {
            String::new()
        };
        format!(
            "the job did not close, so its results stay in {folder} until you remove it. \
                 To resume{key}:\n  {command}"
        )
    }
}

impl Drop for TemporaryStore {
    fn drop(&mut self) {
        if !self.is_kept() {
            let _ = fs::remove_dir_all(&self.0);
        }
    }
}

/// Gives nothing if another launcher has the folder.
pub fn lock(folder: &Path) -> Option<File> {
    File::open(folder).ok().filter(|it| !matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
}

/// The printed command resumes a job, and must not begin one in its place.
pub fn demand_results(folder: &Path) -> Result<()> {
    ensure!(
        coscatter::observe::holds_unclosed_job(folder),
        "there is no job to resume in {}: it has closed, or the folder was cleared, or is on another machine. To start \
         these ranks on empty stores, run the command without --store and {TEMPORARY_STORE}, and for a new job without \
         COSCATTER_JOB",
        folder.display()
    );
    Ok(())
}

/// The names of the settings in our environment, but for those that the launcher gives each rank.
pub fn given_settings() -> Vec<String> {
    let ours = ["COSCATTER_RANK", "COSCATTER_SIZE", "COSCATTER_RESTARTS", "COSCATTER_JOB"];
    let set = env::vars_os().filter(|(_, value)| !value.is_empty());
    let names = set.filter_map(|(name, _)| name.into_string().ok());
    names.filter(|name| name.starts_with("COSCATTER_") && !ours.contains(&name.as_str())).collect()
}

/// It repeats the job's settings: with a lower `COSCATTER_KEEP`, for one, it would delete rounds.
fn resume_command(
    store: &Path,
    id: &str,
    given: &[String],
    arguments: impl Iterator<Item = OsString>,
) -> String {
    let settings = given.iter().filter(|name| *name != KEY);
    let settings = settings.filter_map(|name| Some((name.as_str(), env::var_os(name)?)));
    let settings = settings.chain([("COSCATTER_JOB", id.into()), (TEMPORARY_STORE, store.into())]);
    let settings = String::from_iter(settings.map(|(name, value)| format!("{name}={} ", quoted(value))));
    format!("env {settings}{}", run_command(["--store".into(), store.into()].into_iter().chain(arguments)))
}

/// For a launch without an id that has failed or was refused: how to resume the job that its named store has, if any.
pub fn advice_for_named_store(arguments: impl Iterator<Item = OsString>) -> Option<String> {
    let store = PathBuf::from(env::var_os("COSCATTER_STORE")?);
    let id = job_in_store(&store)?;
    let command = run_command(["--job".into(), (&id).into()].into_iter().chain(arguments));
    Some(format!("{} has the job `{id}`. To resume it:\n  {command}", store.display()))
}

fn run_command(arguments: impl Iterator<Item = OsString>) -> String {
    let program = env::current_exe().map_or("coscatter".into(), OsString::from);
    // The kernel says so of a program that has been installed anew since it started.
    let replaced = program.as_bytes().strip_suffix(b" (deleted)").map(|it| OsStr::from_bytes(it).to_owned());
    Vec::from_iter([replaced.unwrap_or(program), "run".into()].into_iter().chain(arguments).map(quoted))
        .join(" ")
}

pub fn quoted(word: impl AsRef<OsStr>) -> String {
    shlex::try_quote(&word.as_ref().to_string_lossy()).expect("an argument cannot hold a NUL").into_owned()
}
