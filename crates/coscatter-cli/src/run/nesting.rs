//! A launcher inside a rank inherits what the outer one gave its ranks. With those seeds and that key, two jobs would become one.
//!
//! An outer launch kills an inner launcher and its supervisor together, so neither can clean up. Each inner launcher therefore
//! leaves a note of its default store in the outermost one, whose launch then cleans up in its place.

use super::store::TemporaryStore;
use coscatter::observe::{TEMPORARY_STORE, is_temporary};
use std::env;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::NamedTempFile;

/// Digests of the settings that are a launch's own, each with its value. One that a script has changed has none here.
const VARIABLE: &str = "OWN_SETTINGS_OF_COSCATTER";

/// The default store of the outermost launch that has one.
pub const OUTERMOST: &str = "OUTERMOST_COSCATTER_STORE";

/// How the name of a note begins. It holds a store's path, a NUL, and how to resume there.
const NOTE: &str = "inner-launch-";

const SEEDS: &str = "COSCATTER_SEEDS";
const KEY: &str = "COSCATTER_KEY";
const STORE: &str = "COSCATTER_STORE";

fn digest(name: &str, value: &OsStr) -> String {
    let mut hasher = DefaultHasher::new();
    (name, value).hash(&mut hasher);
    format!("{:016x}", hasher.finish())
}

/// Notes the job's seeds, and its key and its store if we have made them. Those that the user names may serve several jobs.
pub fn note_own_settings(supervisor: &mut Command, is_store_ours: bool) {
    let set =
        |name: &str| supervisor.get_envs().find(|it| it.0 == name).and_then(|it| Some(it.1?.to_owned()));
    let own = [
        (SEEDS, set(SEEDS).or_else(|| env::var_os(SEEDS))),
        (KEY, set(KEY)),
        (STORE, set(STORE).filter(|_| is_store_ours)),
    ];
    let digests = Vec::from_iter(own.into_iter().filter_map(|(name, value)| Some(digest(name, &value?))));
    supervisor.env(VARIABLE, digests.join(" "));
}

/// Takes an outer launch's own settings out of our environment.
///
/// # Safety
///
/// No other thread may be running.
pub unsafe fn forget_outer_settings() {
    let digests = env::var(VARIABLE).unwrap_or_default();
    // A rank's script may have given its own job a subfolder of the default store.
    let folder = env::var_os(TEMPORARY_STORE).filter(|it| !it.is_empty() && !digests.is_empty());
    let is_in_folder =
        |store: &OsStr| folder.as_ref().is_some_and(|it| is_temporary(store.as_ref(), it.as_ref()));
    for name in [SEEDS, KEY, STORE] {
        let is_outer = |value: OsString| {
            digests.contains(&digest(name, &value)) || (name == STORE && is_in_folder(&value))
        };
        if env::var_os(name).is_some_and(is_outer) {
            // SAFETY: no other thread can be reading the environment.
            unsafe { env::remove_var(name) };
        }
    }
}

/// The [`OUTERMOST`] store. A batch job that a rank has submitted may inherit the name of one that is gone.
pub fn outermost_store() -> Option<PathBuf> {
    env::var_os(OUTERMOST).map(PathBuf::from).filter(|it| it.is_dir())
}

/// Leaves a note of our default store, which is locked while we live and removed when it is dropped.
pub fn leave_note(outermost: &Path, store: &TemporaryStore, advice: &str) -> Option<NamedTempFile> {
    let mut note = NamedTempFile::with_prefix_in(NOTE, outermost).ok()?;
    note.as_file().try_lock().ok()?;
    note.write_all(&[store.0.as_os_str().as_bytes(), b"\0", advice.as_bytes()].concat()).ok()?;
    Some(note)
}

/// Removes the default stores of inner launchers that were killed, and says how to resume those that stay.
///
/// Call it only once all descendants are gone.
pub fn clean_up_inner_stores(outermost: &Path) -> Vec<String> {
    let clean_up = |note: PathBuf| {
        // A launcher that is no descendant may still run.
        File::options().write(true).open(&note).ok()?.try_lock().ok()?;
        let bytes = fs::read(&note).ok()?;
        let _ = fs::remove_file(&note);
        let (path, advice) = bytes.split_at(bytes.iter().position(|&byte| byte == 0)?);
        let store = TemporaryStore(OsStr::from_bytes(path).into());
        store.is_kept().then(|| String::from_utf8_lossy(&advice[1..]).into_owned())
    };
    let entries = fs::read_dir(outermost).into_iter().flatten().flatten();
    let notes = entries.filter(|entry| entry.file_name().as_bytes().starts_with(NOTE.as_bytes()));
    notes.filter_map(|entry| clean_up(entry.path())).collect()
}
