//! The default store: a temporary folder, which outlives the launcher only if a job could resume from it.

use anyhow::{Context, Result};
use std::ffi::OsString;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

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
            .context("cannot make a temporary store; give a folder with --store")?;
        Ok(TemporaryStore(folder.keep()))
    }

    fn is_kept(&self) -> bool {
        coscatter::observe::holds_unclosed_job(&self.0)
    }

    /// If the store stays, how to resume. `arguments` are those that followed `coscatter run`.
    pub fn advice(&self, arguments: impl Iterator<Item = OsString>) -> Option<String> {
        self.is_kept().then(|| {
            let (folder, command) = (self.0.display(), resume_command(&self.0, arguments));
            format!(
                "the job did not close, so its results stay in {folder} until you remove it. \
                 To resume:\n  {command}"
            )
        })
    }
}

impl Drop for TemporaryStore {
    fn drop(&mut self) {
        if !self.is_kept() {
            let _ = fs::remove_dir_all(&self.0);
        }
    }
}

fn resume_command(store: &Path, arguments: impl Iterator<Item = OsString>) -> String {
    let program = std::env::current_exe().map_or("coscatter".into(), OsString::from);
    let words = [program, "run".into(), "--store".into(), store.into()].into_iter().chain(arguments);
    let words: Vec<String> = words.map(|word| word.to_string_lossy().into_owned()).collect();
    shlex::try_join(words.iter().map(String::as_str)).expect("an argument cannot hold a NUL")
}
