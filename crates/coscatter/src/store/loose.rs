//! A launcher's own files in a store. As for a rank's, nothing is trusted that another user can have put there.

use super::entries::open_in;
use super::path;
use rustix::fs::{AtFlags, OFlags, renameat, unlinkat};
use std::io::{self, Write};
use std::path::Path;

/// The text of the file `name` in the folder `store`.
pub fn read_in_store(store: &Path, name: &str) -> io::Result<String> {
    io::read_to_string(open_in(&path::open(store, false)?, name, OFlags::RDONLY)?)
}

/// Replaces the file `name` in the folder `store`, whole and durably. A new spare has no store yet, so this makes it.
pub fn write_in_store(store: &Path, name: &str, text: &str) -> io::Result<()> {
    let folder = path::open(store, true)?;
    let draft =
        format!(".tmp{:016x}", getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?);
    let mut file = open_in(&folder, &draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    let placed = written.and_then(|()| Ok(renameat(&folder, &draft, &folder, name)?));
    placed.inspect_err(|_| _ = unlinkat(&folder, &draft, AtFlags::empty()))?;
    path::sync(&folder)
}
