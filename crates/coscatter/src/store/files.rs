//! The files of a store's blocks, one block to a file.
//!
//! Overwriting a file and syncing it is several times cheaper than making one, whose pages and extents must be
//! allocated, and later freed. So files have numbers for names, and are used again.
//!
//! A block is written back while it grows, so that its seal has only the tail to wait for.

use super::block::{self, Encoder, Index};
use super::folder::{Folder, unreadable};
use super::quarantine::Quarantine;
use bytes::Bytes;
use coscatter_core::model::{Batch, BlockId};
use rustix::fs::OFlags;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;

pub(super) const PREFIX: &str = "block-";
/// A file up to this size is always worth keeping for another block.
const SMALL_BYTES: u64 = 64 << 10;
const MAX_SPARES: usize = 4;
const READ_BYTES: usize = 16 << 10;
/// Write-back is started for aligned ranges of this size: large enough for a disk, and no page is written twice.
const WRITE_BACK_BYTES: u64 = 256 << 10;

/// A file, which may be longer than the block in it.
struct Named {
    name: String,
    bytes: u64,
}

/// A block that is being written.
struct Draft {
    file: Named,
    encoder: Encoder<File>,
    /// How far write-back has been started.
    written_back: u64,
}

struct Sealed {
    file: Named,
    index: Index,
}

pub(super) struct Files {
    /// The blocks that are being written, or the first error that each met.
    drafts: HashMap<BlockId, io::Result<Draft>>,
    sealed: HashMap<BlockId, Sealed>,
    /// Files that hold no block.
    spares: Vec<Named>,
    /// Counts on from a random start, and gives the stamps and the names of new files.
    stamp: u64,
    /// Files have been made since the folder was last synced.
    new_names: bool,
    /// The files that were found unsealed or damaged, and those of no use, until [`Files::tidy`].
    damaged: Vec<String>,
    useless: Vec<String>,
}

impl Files {
    /// Gives the intact blocks too, each with its first record. It changes no file.
    pub fn open(folder: &Folder, stamp: u64) -> io::Result<(Files, Vec<(BlockId, Bytes)>)> {
        let (mut sealed, mut blocks) = (HashMap::new(), Vec::new());
        let (mut damaged, mut useless) = (Vec::new(), Vec::new());
        for name in folder.names()?.into_iter().filter(|name| name.starts_with(PREFIX)) {
            let mut first = None;
            let verify = |file: File| {
                let input = BufReader::with_capacity(READ_BYTES, &file);
                let (id, index) = block::decode(input, |record| _ = first.get_or_insert(record))?;
                // A process may have crashed between writing the trailer and syncing it.
                file.sync_data()?;
                Ok((id, index, file.metadata()?.len()))
            };
            match folder.open(&name, OFlags::RDONLY).and_then(verify) {
                Ok((id, index, bytes)) if !sealed.contains_key(&id) => {
                    sealed.insert(id, Sealed { file: Named { name, bytes }, index });
                    blocks.push((id, first.unwrap_or_default()));
                }
                Err(error) if !is_beyond_repair(&error) => return Err(unreadable(&name, &error)),
                Err(_) if !is_blank(folder, &name) => damaged.push(name),
                // A second writing of a block that has been verified and synced, or no block at all.
                _ => useless.push(name),
            }
        }
        folder.sync()?;
        blocks.sort_unstable_by_key(|(id, _)| *id);
        let (drafts, spares) = Default::default();
        Ok((Files { drafts, sealed, spares, stamp, new_names: false, damaged, useless }, blocks))
    }

    pub fn has_damaged(&self) -> bool {
        !self.damaged.is_empty()
    }

    /// Sets aside the unsealed and the damaged files that `open` found, and removes those of no use.
    pub fn tidy(&mut self, folder: &Folder, quarantine: &mut Quarantine) {
        self.damaged.drain(..).for_each(|name| quarantine.take(folder, &name));
        self.useless.drain(..).for_each(|name| folder.remove(&name));
    }

    pub fn append(&mut self, folder: &Folder, id: BlockId, record: Bytes) {
        let draft = self.drafts.remove(&id).unwrap_or_else(|| self.start(folder, id));
        self.drafts.insert(id, draft.and_then(|draft| draft.attempt(folder, |it| it.append(record))));
    }

    /// Writes the end of a block, and sets the disk to work on it. An error shows in [`Files::seal`].
    pub fn finish(&mut self, folder: &Folder, id: BlockId) {
        if let Some(draft) = self.drafts.remove(&id) {
            self.drafts.insert(id, draft.and_then(|draft| draft.attempt(folder, Draft::finish)));
        }
    }

    fn start(&mut self, folder: &Folder, id: BlockId) -> io::Result<Draft> {
        self.stamp = self.stamp.wrapping_add(1);
        let spare = self.spares.pop().and_then(|it| Some((folder.open(&it.name, OFlags::WRONLY).ok()?, it)));
        let (out, file) = match spare {
            Some(spare) => spare,
            None => {
                let name = format!("{PREFIX}{:016x}", self.stamp);
                self.new_names = true;
                (
                    folder.open(&name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?,
                    Named { name, bytes: 0 },
                )
            }
        };
        Ok(Draft { file, encoder: Encoder::new(out, id, self.stamp), written_back: 0 })
    }

    /// Syncs a finished block's file, or removes it. The block is durable after [`Files::sync_names`].
    pub fn seal(&mut self, folder: &Folder, id: BlockId) -> io::Result<()> {
        let draft = self.drafts.remove(&id).ok_or_else(|| io::Error::other("the block has no records"))??;
        let draft = draft.attempt(folder, |draft| {
            draft.encoder.out.sync_data()?;
            // An earlier writing of this block must stand until this one can be found.
            if self.sealed.contains_key(&id) { self.sync_names(folder) } else { Ok(()) }
        })?;
        if let Some(earlier) = self.sealed.insert(id, Sealed { file: draft.file, index: draft.encoder.index })
        {
            self.release(folder, id, earlier.file);
        }
        Ok(())
    }

    pub fn sync_names(&mut self, folder: &Folder) -> io::Result<()> {
        if self.new_names {
            folder.sync()?;
            self.new_names = false;
        }
        folder.check_present()
    }

    /// A batch of a sealed block, verified.
    pub fn load(&self, folder: &Folder, id: BlockId, first: u64) -> io::Result<Batch> {
        let sealed = self
            .sealed
            .get(&id)
            .ok_or_else(|| io::Error::new(ErrorKind::NotFound, "there is no such block"))?;
        let (name, index) = (&sealed.file.name, &sealed.index);
        let read = |file| block::decode_batch(BufReader::with_capacity(READ_BYTES, file), id, index, first);
        let batch = folder.open(name, OFlags::RDONLY).and_then(read);
        batch.map_err(|error| if is_beyond_repair(&error) { error } else { unreadable(name, &error) })
    }

    /// The size of the largest file, which bounds what it costs to cut or remove one.
    pub fn largest_bytes(&self) -> u64 {
        let drafts = self.drafts.values().flatten().map(|it| it.file.bytes.max(it.encoder.index.bytes()));
        let others = self.sealed.values().map(|it| &it.file).chain(&self.spares).map(|it| it.bytes);
        drafts.chain(others).max().unwrap_or(0)
    }

    pub fn remove_spares(&mut self, folder: &Folder) {
        self.spares.drain(..).for_each(|spare| folder.remove(&spare.name));
    }

    pub fn remove(&mut self, folder: &Folder, id: BlockId) {
        if let Some(Ok(draft)) = self.drafts.remove(&id) {
            folder.remove(&draft.file.name);
        }
        if let Some(sealed) = self.sealed.remove(&id) {
            self.release(folder, id, sealed.file);
        }
    }

    pub fn set_aside(&mut self, folder: &Folder, quarantine: &mut Quarantine, id: BlockId) {
        if let Some(sealed) = self.sealed.remove(&id) {
            quarantine.take(folder, &sealed.file.name);
        }
    }

    /// A large file is kept only if a later round had a use for as much. So the room of a failed round, which may
    /// have filled the disk, comes back at once.
    fn release(&mut self, folder: &Folder, id: BlockId, file: Named) {
        let later = self.sealed.iter().filter(|(other, _)| other.round > id.round);
        let is_wanted = fits(file.bytes, later.map(|(_, it)| it.index.bytes()).max().unwrap_or(0));
        let erase = || folder.open(&file.name, OFlags::WRONLY)?.write_all(&block::erased());
        if is_wanted && self.spares.len() < MAX_SPARES && erase().is_ok() {
            self.spares.push(file);
        } else {
            folder.remove(&file.name);
        }
    }
}

/// Whether a file wastes little room on a block. Cutting it to fit each would cost what reuse saves.
fn fits(file_bytes: u64, block_bytes: u64) -> bool {
    file_bytes <= SMALL_BYTES.max(block_bytes + block_bytes / 4)
}

impl Draft {
    /// The disk may be full, so after an error the space is given back now, and not at the seal.
    fn attempt(
        mut self,
        folder: &Folder,
        step: impl FnOnce(&mut Draft) -> io::Result<()>,
    ) -> io::Result<Draft> {
        step(&mut self).inspect_err(|_| folder.remove(&self.file.name)).map(|()| self)
    }

    fn append(&mut self, record: Bytes) -> io::Result<()> {
        self.encoder.append(record)?;
        self.write_back(self.encoder.written_bytes / WRITE_BACK_BYTES * WRITE_BACK_BYTES);
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        self.encoder.finish()?;
        let bytes = self.encoder.index.bytes();
        self.file.bytes = self.file.bytes.max(bytes);
        if !fits(self.file.bytes, bytes) {
            self.encoder.out.set_len(bytes)?;
            self.file.bytes = bytes;
        }
        self.write_back(bytes);
        Ok(())
    }

    /// Only starts it. This waits for no result, so it leaves any error for the sync to report.
    fn write_back(&mut self, end: u64) {
        let start = std::mem::replace(&mut self.written_back, end);
        if start < end {
            let (file, flags) = (self.encoder.out.as_raw_fd(), libc::SYNC_FILE_RANGE_WRITE);
            // SAFETY: it takes no pointer, and the file is open.
            unsafe { libc::sync_file_range(file, start as _, (end - start) as _, flags) };
        }
    }
}

/// Whether a file is empty, or is a spare.
fn is_blank(folder: &Folder, name: &str) -> bool {
    let (erased, mut start) = (block::erased(), Vec::new());
    let read = |file: File| file.take(erased.len() as u64).read_to_end(&mut start);
    folder.open(name, OFlags::RDONLY).and_then(read).is_ok() && (start.is_empty() || start == erased)
}

/// Whether a file is gone, or was read and is wrong. Any other error may pass, and this may be the last copy.
pub(super) fn is_beyond_repair(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound)
}
