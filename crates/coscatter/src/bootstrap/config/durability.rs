//! Whether a world is stored. Nothing is, but in a folder that the user or `coscatter run` has named.
//!
//! | `durability` | with a store | without one |
//! |---|---|---|
//! | `Stored` | stored | refused |
//! | `Bare` | bare, but refused if the environment says so and the user has named the store | bare |
//! | `Auto`, with a key of the user's | stored | refused, since such a job can be restarted, and may count on its results |
//! | `Auto`, with no key, a launcher's or a communicator's | stored | bare |

use super::{Config, TEMPORARY_STORE};
use crate::bootstrap::key::Key;
use crate::bootstrap::launchers::ancestors;
use crate::error::{Error, Result};
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// What a commit waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// Each block is on its owner's disk and on another host's. It needs a [`store`](Config::store).
    Stored,
    /// No copy and no disk, for results that can be recomputed.
    // Not the default, since a block then dies with its rank. A stored step took 1.03 to 1.36 times a bare one with stores
    // in memory, and 1.6 to 2 on a disk. Choose it if a restart would recompute anyway. See journal/whose-store.md.
    Bare,
    /// Stored if there is a store at the join, and else bare. But a world that was given a [`key`](Config::key) and no
    /// store is refused: its ranks can be restarted, so it must choose.
    #[default]
    Auto,
}

impl Config {
    pub(crate) fn is_stored(&self) -> bool {
        match self.durability {
            Durability::Stored => true,
            Durability::Bare => false,
            Durability::Auto => self.store.is_some(),
        }
    }

    /// Whether the world is bare though nobody asked for that, and a store could serve it.
    pub(crate) fn is_bare_unasked(&self) -> bool {
        self.durability == Durability::Auto && self.store.is_none() && self.key.is_some()
    }

    /// The key, unless it was made for this one launch or introduction.
    fn users_key(&self) -> Option<&Key> {
        self.key.as_ref().filter(|key| !key.is_derived() && !self.is_introduced)
    }

    /// Fails unless the world can have the durability that its user counts on.
    pub(crate) fn check_store(&self) -> Result<()> {
        if self.durability == Durability::Bare
            && self.is_durability_inherited
            && (self.names_store() || self.resize)
        {
            let other =
                if self.resize { "COSCATTER_RESIZE (or --resize)" } else { "COSCATTER_STORE (or --store)" };
            let problem = format!(
                "is `bare` in the environment, so nothing would be resumed or saved, though {other} is given; unset one of them"
            );
            return Err(Error::bad_setting("COSCATTER_DURABILITY", problem));
        }
        let problem = match (self.durability, &self.store, self.users_key()) {
            (Durability::Bare, ..) | (Durability::Auto, None, None) => return Ok(()),
            (_, Some(store), _) if !is_deleted_by_launcher(store) => return Ok(()),
            (_, Some(_), _) => "is the default store of an older `coscatter run`, which cannot read this version's \
                                stores, and would delete it after a crash; upgrade that launcher, or give it --store"
                .to_owned(),
            (Durability::Stored, None, None) => format!("is needed for a stored world; {CHOICES}"),
            (_, None, Some(key)) => format!(
                "is needed, since this job has a key of its own, and nothing is stored in a folder that nobody has \
                 named; {CHOICES}{}",
                how_to_keep(key, self.size)
            ),
        };
        Err(Error::bad_setting("COSCATTER_STORE", problem))
    }
}

const CHOICES: &str =
    "name a folder to keep results through a crash, or set COSCATTER_DURABILITY=bare to do without";

/// The names of the stores in `folder` that earlier releases made for a job with this key and size.
fn unnamed_stores(folder: &Path, key: &Key, size: usize) -> Vec<String> {
    let is_of_job = |name: &str| {
        let (tag, rank) = name.strip_prefix("coscatter-")?.split_once("-rank-")?;
        let expected = key.tag(&[b"temporary store", format!("{rank} of {size}").as_bytes()]);
        (*tag == expected.to_hex()[..24]).then_some(())
    };
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let names = entries.filter_map(|it| it.file_name().into_string().ok());
    let mut names = Vec::from_iter(names.filter(|name| is_of_job(name).is_some()));
    names.sort_unstable();
    names
}

/// A rename within one file system leaves each store an original, which resumes as it is.
fn how_to_keep(key: &Key, size: usize) -> String {
    let folder = std::env::temp_dir();
    let names = unnamed_stores(&folder, key, size).join(" ");
    if names.is_empty() {
        return String::new();
    }
    let folder = format!("'{}'", folder.display().to_string().replace('\'', r"'\''"));
    format!(
        ". An earlier version has left stores of this job in {folder}. To resume from them, choose a new folder on \
         that file system for COSCATTER_STORE, and first run the command that this error gives on each machine. Here: \
         mkdir -p \"$COSCATTER_STORE\" && for store in {names}; do mv -T {folder}/$store \"$COSCATTER_STORE/rank-${{store##*-}}\"; done",
    )
}

/// Whether `store` lies in the default store of a launcher that takes the blocks of any other format for damaged ones.
///
/// Such a launcher gives that folder to its supervisor as an option, and does not name it in [`TEMPORARY_STORE`].
fn is_deleted_by_launcher(store: &Path) -> bool {
    let deletes = |pid: String| {
        let line = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
        let words = Vec::from_iter(line.split(|&byte| byte == 0).take(5));
        let [_, b"supervise", _, b"--temporary", folder] = words[..] else { return None };
        let environment = fs::read(format!("/proc/{pid}/environ")).ok()?;
        let entry = [TEMPORARY_STORE.as_bytes(), b"=", folder].concat();
        let is_named = environment.split(|&byte| byte == 0).any(|it| it == entry);
        Some(!is_named && store.starts_with(OsStr::from_bytes(folder)))
    };
    ancestors().any(|pid| deletes(pid) == Some(true))
}

#[test]
fn unnamed_stores_are_found_by_the_names_that_the_last_release_gave_them() {
    let folder = tempfile::tempdir().unwrap();
    let names = ["coscatter-e8664c10944dd33ae0511374-rank-0", "coscatter-36907f46acd9d95cddaa7283-rank-1"];
    names.iter().for_each(|name| fs::create_dir(folder.path().join(name)).unwrap());
    let find = |secret, size| unnamed_stores(folder.path(), &Key::from_secret(secret), size);
    assert_eq!(find(b"k", 2), [names[1], names[0]]);
    assert!(find(b"k", 3).is_empty() && find(b"l", 2).is_empty());
}
