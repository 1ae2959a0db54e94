//! The header that begins every file of a store.
//!
//! A header is a magic (8 bytes, the first four `COSC`), a version (4) and the CRC-32C of both (4). That layout
//! never changes. Its checksum tells an unknown version, which is refused, from a damaged header, which must not keep
//! a rank from restarting.
//!
//! Before raising a version that was released, freeze it in [`super::upgrade`]. Then run `cargo xtask store-fixture`.

use super::upgrade::Release;
use coscatter_base::codec::checksum;

/// The slots of the saved state, and the core's encoding of what they hold.
pub(super) const STATE_FORMAT: Format = Format { magic: *b"COSCstat", version: 7 };
/// A block's file, and the core's encoding of its records. The label holds a copy of the saved memory.
pub(super) const BLOCK_FORMAT: Format = Format { magic: *b"COSCblok", version: 6 };
/// The job's id, and whether it has closed.
pub(super) const JOB_FORMAT: Format = Format { magic: *b"COSCjob ", version: 1 };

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
    /// Once `foreign::check` has passed, a file with no known header is damaged or unversioned. Its own checksums tell which.
    pub fn split(self, bytes: &[u8]) -> (Option<Release>, &[u8]) {
        let found = Format::of(bytes).filter(|found| found.magic == self.magic);
        match found.map(|found| (found == self, Release::of(found.version))) {
            Some((true, _)) => (None, &bytes[FORMAT_BYTES..]),
            Some((false, Some(release))) => (Some(release), &bytes[FORMAT_BYTES..]),
            _ => (Some(Release::Unversioned), bytes),
        }
    }

    /// The format of an intact header, known or not.
    pub fn of(bytes: &[u8]) -> Option<Format> {
        let format = Format {
            magic: *bytes.first_chunk()?,
            version: u32::from_le_bytes(*bytes.get(8..)?.first_chunk()?),
        };
        (bytes.starts_with(b"COSC") && format.body(bytes).is_some()).then_some(format)
    }
}
