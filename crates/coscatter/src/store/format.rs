//! The header that begins every file of a store, and the check that refuses a store of an unknown format.
//!
//! A header is a magic (8 bytes, the first four `COSC`), a version (4) and the CRC-32C of both (4). That layout
//! never changes. Its checksum tells an unknown version, which is refused, from a damaged header, which must not keep
//! a rank from restarting.
//!
//! Before raising a version that was released, freeze it in [`super::upgrade`]. Then run `cargo xtask store-fixture`.

use super::entries::{self, open_in, unreadable};
use super::names;
use super::slot::Slot;
use super::upgrade::Release;
use coscatter_base::codec::checksum;
use rustix::fs::OFlags;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// The slots of the saved state, and the core's encoding of what they hold.
pub(super) const STATE_FORMAT: Format = Format { magic: *b"COSCstat", version: 6 };
/// A block's file, and the core's encoding of its records. The label holds a copy of the saved state.
pub(super) const BLOCK_FORMAT: Format = Format { magic: *b"COSCblok", version: 6 };
/// The job's name, and whether it has closed.
pub(super) const JOB_FORMAT: Format = Format { magic: *b"COSCjob ", version: 1 };

/// Every kind of file.
const KNOWN: &[Format] = &[STATE_FORMAT, BLOCK_FORMAT, JOB_FORMAT];

pub(super) const FORMAT_BYTES: usize = 16;
/// The state file has a header at each multiple of this, and so it had a slot in 0.1.0.
pub(super) const SLOT_BYTES: usize = 64 << 10;

/// A kind of file, in one version.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Format {
    pub magic: [u8; 8],
    pub version: u32,
}

impl Format {
    pub fn header(self) -> [u8; FORMAT_BYTES] {
        let mut header = [0; FORMAT_BYTES];
        header[..8].copy_from_slice(&self.magic);
        header[8..12].copy_from_slice(&self.version.to_le_bytes());
        let sum = checksum(&header[..12]);
        header[12..].copy_from_slice(&sum.to_le_bytes());
        header
    }

    /// What follows this format's header.
    pub fn body(self, bytes: &[u8]) -> Option<&[u8]> {
        bytes.strip_prefix(&self.header())
    }

    /// The earlier release that wrote a file of this kind, if one did, and what follows the header.
    ///
    /// Once [`check`] has passed, a file with no known header is damaged or unversioned. Its own checksums tell which.
    pub fn split(self, bytes: &[u8]) -> (Option<Release>, &[u8]) {
        let found = Format::of(bytes).filter(|found| found.magic == self.magic);
        match found.map(|found| (found == self, Release::of(found.version))) {
            Some((true, _)) => (None, &bytes[FORMAT_BYTES..]),
            Some((false, Some(release))) => (Some(release), &bytes[FORMAT_BYTES..]),
            _ => (Some(Release::Unversioned), bytes),
        }
    }

    /// The format of an intact header, known or not.
    fn of(bytes: &[u8]) -> Option<Format> {
        let format = Format { magic: *bytes.first_chunk()?, version: word(bytes, 8)? };
        (bytes.starts_with(b"COSC") && format.body(bytes).is_some()).then_some(format)
    }
}

/// Fails if any file is of a format that this version cannot read. It writes nothing, and must come before anything that does.
///
/// Files of all names are looked at, since another version may have other names.
pub(super) fn check(directory: &File) -> io::Result<()> {
    for name in entries::names(directory)? {
        let (mut bytes, most) =
            (Vec::new(), if names::is_state(&name) { 2 * SLOT_BYTES } else { FORMAT_BYTES });
        match open_in(directory, &name, OFlags::RDONLY)
            .and_then(|it| it.take(most as u64).read_to_end(&mut bytes))
        {
            Err(error) if names::is_in_use(&name) && error.kind() != io::ErrorKind::NotFound => {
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
        Slot::length(slot).is_some() && STATE_FORMAT.split(slot).0.is_some_and(|it| it != Release::Format5)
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

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?))
}
