//! Scrubbing: finds the sealed blocks that their files no longer hold, before the other copy is lost too.
//!
//! A `stat` shows a file that is gone, cut, swapped or written to. Rot shows only in the bytes, so files are also read
//! again: when the core asks, and whenever they have changed, as each does when it is kept from looking old.
//! That goes a slice at a time, so that no save of the log waits long for it.

use super::{Files, Sealed, is_beyond_repair, is_shortage, verify};
use crate::store::block;
use crate::store::folder::{self, Folder};
use coscatter_base::{BlockId, SHORT_BATCH_BYTES};
use rustix::fs::{Advice, OFlags, Stat};
use std::io;
use std::time::{Duration, Instant};

/// Whoever changed a file more recently may still be writing it, as `cp` does when it puts one back.
pub(in crate::store) const SETTLING: Duration = Duration::from_secs(2);
/// A read that has failed is tried again after this, and after so many times as long as it took.
const RETRY_GAP: (Duration, u32) = (Duration::from_millis(500), 20);

/// What a `stat` showed of a file when it was written or verified.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Seen {
    inode: u64,
    changed: (i64, u64),
}

impl Seen {
    pub fn of(about: &Stat) -> Seen {
        Seen { inode: about.st_ino, changed: (about.st_ctime as _, about.st_ctime_nsec as _) }
    }
}

/// How far a file is known to be sound. The numbers are of the first record that has yet to be read.
#[derive(Clone, Copy)]
pub(super) enum Scrub {
    Done,
    Due(u64),
    /// A read has failed with an error that may pass. The next is due then.
    Failed(u64, Instant),
}

impl Sealed {
    /// Fails if the file is gone, or no longer holds the block. One that was only written to is read later, unless `at_once`.
    fn check(&mut self, folder: &Folder, id: BlockId, at_once: bool) -> io::Result<()> {
        let about = folder.visit(&self.file.name)?;
        let is_same = about.st_ino == self.seen.inode && about.st_size as u64 >= self.index.bytes();
        if (is_same && Seen::of(&about) == self.seen) || folder::age(about.st_ctime as _) < SETTLING {
            return Ok(());
        }
        if at_once || !is_same {
            return self.adopt(folder, id);
        }
        self.seen = Seen::of(&about);
        self.make_due();
        // The kernel's cache would hide what the device has lost.
        let _ = rustix::fs::fadvise(folder.open(&self.file.name, OFlags::RDONLY)?, 0, None, Advice::DontNeed);
        Ok(())
    }

    /// Takes the file as it is now, if that is any whole writing of the block.
    fn adopt(&mut self, folder: &Folder, id: BlockId) -> io::Result<()> {
        match verify(folder, &self.file.name)? {
            (its, found, _) if its == id && found.missing_mark.is_none() => {
                *self = Sealed { scrub: self.scrub.restarted(), ..found }
            }
            _ => return Err(block::damaged()),
        }
        Ok(())
    }

    fn make_due(&mut self) {
        self.scrub = if let Scrub::Done = self.scrub { Scrub::Due(0) } else { self.scrub.restarted() };
    }
}

impl Scrub {
    fn restarted(self) -> Scrub {
        match self {
            Scrub::Done => Scrub::Done,
            Scrub::Due(_) => Scrub::Due(0),
            Scrub::Failed(_, at) => Scrub::Failed(0, at),
        }
    }

    /// The record that is to be read now, if any.
    fn next(self) -> Option<u64> {
        match self {
            Scrub::Done => None,
            Scrub::Due(first) => Some(first),
            Scrub::Failed(first, at) => (at <= Instant::now()).then_some(first),
        }
    }
}

impl Files {
    /// Keeps the files from looking old, and gives the blocks that are no longer in theirs.
    pub fn visit(&mut self, folder: &Folder, at_once: bool) -> Vec<(BlockId, io::Error)> {
        let drafts = self.drafts.values().flatten().map(|draft| &draft.file);
        drafts.chain(&self.spares).for_each(|file| _ = folder.visit(&file.name));
        let mut gone = Vec::new();
        for (&id, sealed) in &mut self.sealed {
            match sealed.check(folder, id, at_once) {
                Err(error) if is_beyond_repair(&error) => gone.push((id, error)),
                Err(_) if matches!(sealed.scrub, Scrub::Done) => sealed.make_due(),
                Ok(()) | Err(_) => {}
            }
        }
        gone
    }

    pub fn reread_all(&mut self) {
        self.sealed.values_mut().for_each(Sealed::make_due);
    }

    /// Whether each file has been read again, or has given an error.
    pub fn are_reread(&self) -> bool {
        !self.sealed.values().any(|it| matches!(it.scrub, Scrub::Due(_)))
    }

    pub fn can_reread(&self) -> bool {
        self.sealed.values().any(|it| it.scrub.next().is_some())
    }

    /// A load has met an error of the disk. The file is tried until it is read whole, and is never used for another block.
    pub fn distrust(&mut self, id: BlockId) {
        if let Some(sealed) = self.sealed.get_mut(&id).filter(|it| !matches!(it.scrub, Scrub::Failed(..))) {
            (sealed.scrub, sealed.is_reusable) = (Scrub::Failed(0, Instant::now() + RETRY_GAP.0), false);
        }
    }

    /// Reads a slice of a file that is due. Gives an error, or the news that a file which had one is whole.
    pub fn reread_some(&mut self, folder: &Folder) -> Option<(BlockId, io::Result<()>)> {
        let (id, first) = self.sealed.iter().find_map(|(&id, it)| Some((id, it.scrub.next()?)))?;
        let began = Instant::now();
        let batch = self.load(folder, id, first, SHORT_BATCH_BYTES);
        let (sealed, now) = (self.sealed.get_mut(&id)?, Instant::now());
        let next = match batch {
            Ok(batch) => Ok(Some(first + batch.records.len() as u64).filter(|&next| next < batch.total)),
            Err(error) if is_beyond_repair(&error) => sealed.adopt(folder, id).map(|()| None),
            Err(error) => Err(error),
        };
        let had_failed = matches!(sealed.scrub, Scrub::Failed(..));
        sealed.scrub = match &next {
            Ok(Some(next)) if had_failed => Scrub::Failed(*next, now),
            Ok(Some(next)) => Scrub::Due(*next),
            Err(error) if !is_beyond_repair(error) => {
                sealed.is_reusable &= is_shortage(error);
                Scrub::Failed(first, now + RETRY_GAP.0 + RETRY_GAP.1 * (now - began))
            }
            Ok(None) | Err(_) => Scrub::Done,
        };
        match next {
            Ok(next) => (next.is_none() && had_failed).then_some((id, Ok(()))),
            Err(error) => Some((id, Err(error))),
        }
    }
}
