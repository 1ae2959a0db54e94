//! The default store: a temporary folder, which outlives the launcher only if a job could resume from it.

use anyhow::{Context, Result, ensure};
use coscatter::observe::TEMPORARY_STORE;
use std::env;
use std::ffi::{OsStr, OsString};
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// The setting that is never printed.
const KEY: &str = "COSCATTER_KEY";

/// Launcher and supervisor each hold one, so that either cleans up if the other is killed.
///
/// Drop it only once the ranks are gone.
pub struct TemporaryStore(pub PathBuf);

impl TemporaryStore {
    pub fn create() -> Result<TemporaryStore> {
        let folder = tempfile::Builder::new()
            .prefix("coscatter-")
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
    pub fn advice(&self, given: &[String], arguments: impl Iterator<Item = OsString>) -> Option<String> {
        self.is_kept().then(|| self.how_to_resume(given, arguments))
    }

    pub fn how_to_resume(&self, given: &[String], arguments: impl Iterator<Item = OsString>) -> String {
        let (folder, command) = (self.0.display(), resume_command(&self.0, given, arguments));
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

/// The printed command resumes a job, and must not begin one in its place.
pub fn demand_results(folder: &Path) -> Result<()> {
    ensure!(
        coscatter::observe::holds_unclosed_job(folder),
        "there is no job to resume in {}: it has closed, or the folder was cleared, or is on another machine. To start \
         these ranks on empty stores, run the command without --store and {TEMPORARY_STORE}",
        folder.display()
    );
    Ok(())
}

/// The names of the settings in our environment, but for those that the launcher gives each rank.
pub fn given_settings() -> Vec<String> {
    let ours = ["COSCATTER_RANK", "COSCATTER_SIZE", "COSCATTER_RESTARTS"];
    let set = env::vars_os().filter(|(_, value)| !value.is_empty());
    let names = set.filter_map(|(name, _)| name.into_string().ok());
    names.filter(|name| name.starts_with("COSCATTER_") && !ours.contains(&name.as_str())).collect()
}

/// It repeats the job's settings: with a lower `COSCATTER_KEEP`, for one, it would delete rounds.
fn resume_command(store: &Path, given: &[String], arguments: impl Iterator<Item = OsString>) -> String {
    let quoted = |word: OsString| {
        shlex::try_quote(&word.to_string_lossy()).expect("an argument cannot hold a NUL").into_owned()
    };
    let settings = given.iter().filter(|name| *name != KEY);
    let settings = settings.filter_map(|name| Some((name.as_str(), env::var_os(name)?)));
    let settings = settings.chain([(TEMPORARY_STORE, store.into())]);
    let settings = settings.map(|(name, value)| format!("{name}={}", quoted(value)));
    let program = env::current_exe().map_or("coscatter".into(), OsString::from);
    // The kernel says so of a program that has been installed anew since it started.
    let replaced = program.as_bytes().strip_suffix(b" (deleted)").map(|it| OsStr::from_bytes(it).to_owned());
    let program = replaced.unwrap_or(program);
    let words = [program, "run".into(), "--store".into(), store.into()].into_iter().chain(arguments);
    Vec::from_iter(["env".to_owned()].into_iter().chain(settings).chain(words.map(quoted))).join(" ")
}
