//! Tells the files that this version cannot read. A store with one is refused untouched.

use super::entries::{self, open_in, unreadable};
use super::format::{BLOCK_FORMAT, FORMAT_BYTES, Format, JOB_FORMAT, SLOT_BYTES, STATE_FORMAT};
use super::names;
use super::slot::Slot;
use super::upgrade::Release;
use rustix::fs::OFlags;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// Every kind of file.
const KNOWN: &[Format] = &[STATE_FORMAT, BLOCK_FORMAT, JOB_FORMAT];

/// Fails if any file is of a format that this version cannot read. It writes nothing, and must come before anything that does.
///
/// Files of all names are looked at, since another version may have other names.
pub(super) fn check(directory: &File) -> io::Result<()> {
    check_needing(directory, names::is_in_use)
}

/// The same for a mere reader, who passes over a file that cannot be read unless it `is_needed`.
pub(super) fn check_needing(directory: &File, is_needed: fn(&str) -> bool) -> io::Result<()> {
    for name in entries::names(directory)? {
        let (mut bytes, most) =
            (Vec::new(), if names::is_state(&name) { 2 * SLOT_BYTES } else { FORMAT_BYTES });
        match open_in(directory, &name, OFlags::RDONLY)
            .and_then(|it| it.take(most as u64).read_to_end(&mut bytes))
        {
            Err(error) if is_needed(&name) && error.kind() != io::ErrorKind::NotFound => {
                return Err(unreadable(&name, &error));
            }
            _ => {}
        }
        if let Some(what) = bytes.chunks(SLOT_BYTES).find_map(foreign) {
            return Err(io::Error::other(format!(
                "it was written by another version of coscatter: `{name}` {what}. Nothing has been changed; \
                 resume the job with the version that wrote it, or start afresh with another COSCATTER_STORE"
            )));
        }
    }
    Ok(())
}

/// Whether a file may be of an unknown format, as when a program's library is newer than its launcher.
pub(super) fn may_be_foreign(path: &Path) -> bool {
    let mut bytes = Vec::new();
    let mut read = || File::open(path)?.take(SLOT_BYTES as u64).read_to_end(&mut bytes);
    path.is_file() && (read().is_err() || foreign(&bytes).is_some())
}

/// Whether this file is seen to be of an unknown format.
pub(super) fn is_foreign(file: File) -> bool {
    let mut bytes = Vec::new();
    file.take(SLOT_BYTES as u64).read_to_end(&mut bytes).is_ok() && foreign(&bytes).is_some()
}

/// Whether this state file is seen to be of a release whose ranks took no marks with their locks.
pub(super) fn has_no_marks(file: File) -> bool {
    let mut bytes = Vec::new();
    let is_early = |slot| {
        Slot::length(slot).is_some() && STATE_FORMAT.split(slot).0.is_some_and(|it| it < Release::Format5)
    };
    file.take(2 * SLOT_BYTES as u64).read_to_end(&mut bytes).is_ok() && bytes.chunks(SLOT_BYTES).any(is_early)
}

/// How these bytes differ from what this version reads, if they are intact and do.
fn foreign(bytes: &[u8]) -> Option<String> {
    if Slot::is_unreadable(bytes) {
        return Some("has a state that no release wrote".into());
    }
    let found = Format::of(bytes)?;
    match KNOWN.iter().find(|known| known.magic == found.magic) {
        Some(known) if *known == found => None,
        Some(known) if *known != JOB_FORMAT && Release::of(found.version).is_some() => None,
        Some(known) => Some(format!(
            "has format {}, and this one reads {} and those of earlier releases",
            found.version, known.version
        )),
        None => Some(format!("is of the unknown kind `{}`", found.magic.escape_ascii())),
    }
}
