//! The files of a store's blocks, one block to a file.
//!
//! Overwriting a file and syncing it is several times cheaper than making one, which is most of what
//! a small round costs. So files have numbers for names, and the small ones are used again.

use super::block::{self, Encoder};
use super::folder::{Folder, unreadable};
use super::quarantine::Quarantine;
use bytes::Bytes;
use coscatter_core::model::BlockId;
use rustix::fs::OFlags;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};

pub(super) const PREFIX: &str = "block-";
/// A block up to this size takes one write, and its file is used again.
const SMALL_BYTES: usize = 64 << 10;
const MAX_SPARES: usize = 4;

/// A block that is being written.
struct Draft {
    name: String,
    encoder: Encoder<BufWriter<File>>,
}

struct Sealed {
    name: String,
    small: bool,
}

pub(super) struct Files {
    /// The blocks that are being written, or the first error that each met.
    drafts: HashMap<BlockId, io::Result<Draft>>,
    sealed: HashMap<BlockId, Sealed>,
    /// Small files that hold no block.
    spares: Vec<String>,
    /// Counts on from a random start, and gives the stamps and the names of new files.
    stamp: u64,
    /// Files have been made since the folder was last synced.
    new_names: bool,
}

impl Files {
    /// Gives the intact blocks too, each with its first record. The unsealed and the damaged are set aside.
    pub fn open(
        folder: &Folder,
        quarantine: &mut Quarantine,
        stamp: u64,
    ) -> io::Result<(Files, Vec<(BlockId, Bytes)>)> {
        let (mut sealed, mut blocks) = (HashMap::new(), Vec::new());
        for name in folder.names()?.into_iter().filter(|name| name.starts_with(PREFIX)) {
            let mut first = None;
            let verified = read(folder, &name, |record| _ = first.get_or_insert(record));
            // A process may have crashed between writing the trailer and syncing it.
            match verified.and_then(|(id, file)| file.sync_data().map(|()| id)) {
                Ok(id) if !sealed.contains_key(&id) => {
                    sealed.insert(id, Sealed { name, small: false });
                    blocks.push((id, first.unwrap_or_default()));
                }
                Err(error) if !is_beyond_repair(&error) => return Err(unreadable(&name, &error)),
                Err(_) if !is_blank(folder, &name) => quarantine.take(folder, &name),
                // A second writing of a block that has been verified and synced, or no block at all.
                _ => folder.remove(&name),
            }
        }
        folder.sync()?;
        blocks.sort_unstable_by_key(|(id, _)| *id);
        Ok((Files { drafts: HashMap::new(), sealed, spares: Vec::new(), stamp, new_names: false }, blocks))
    }

    pub fn append(&mut self, folder: &Folder, id: BlockId, record: &[u8]) {
        let draft = self.drafts.remove(&id).unwrap_or_else(|| self.start(folder, id));
        // The disk may be full, so after an error the space is given back now, and not at the seal.
        let draft = draft.and_then(|mut draft| match draft.encoder.append(record) {
            Ok(()) => Ok(draft),
            Err(error) => {
                draft.abandon(folder);
                Err(error)
            }
        });
        self.drafts.insert(id, draft);
    }

    fn start(&mut self, folder: &Folder, id: BlockId) -> io::Result<Draft> {
        self.stamp = self.stamp.wrapping_add(1);
        let spare = self.spares.pop().and_then(|name| Some((folder.open(&name, OFlags::WRONLY).ok()?, name)));
        let (file, name) = match spare {
            Some(spare) => spare,
            None => {
                let name = format!("{PREFIX}{:016x}", self.stamp);
                self.new_names = true;
                (folder.open(&name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?, name)
            }
        };
        Ok(Draft { name, encoder: Encoder::new(BufWriter::with_capacity(SMALL_BYTES, file), id, self.stamp) })
    }

    /// Syncs a block's file, or removes it. The block is durable after [`Files::sync_names`].
    pub fn seal(&mut self, folder: &Folder, id: BlockId) -> io::Result<()> {
        let mut draft =
            self.drafts.remove(&id).ok_or_else(|| io::Error::other("the block has no records"))??;
        let synced = draft.encoder.finish().and_then(|bytes| {
            draft.encoder.out.get_ref().sync_data()?;
            // An earlier writing of this block must stand until this one can be found.
            if self.sealed.contains_key(&id) {
                self.sync_names(folder)?;
            }
            Ok(Sealed { name: draft.name.clone(), small: bytes <= SMALL_BYTES })
        });
        let sealed = synced.inspect_err(|_| draft.abandon(folder))?;
        if let Some(earlier) = self.sealed.insert(id, sealed) {
            self.release(folder, earlier);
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

    /// The records of a sealed block, verified.
    pub fn load(&self, folder: &Folder, id: BlockId) -> io::Result<Vec<Bytes>> {
        let sealed = self
            .sealed
            .get(&id)
            .ok_or_else(|| io::Error::new(ErrorKind::NotFound, "there is no such block"))?;
        let mut records = Vec::new();
        let explain = |error| if is_beyond_repair(&error) { error } else { unreadable(&sealed.name, &error) };
        let (found, _) = read(folder, &sealed.name, |record| records.push(record)).map_err(explain)?;
        if found == id { Ok(records) } else { Err(block::damaged()) }
    }

    pub fn remove(&mut self, folder: &Folder, id: BlockId) {
        if let Some(Ok(draft)) = self.drafts.remove(&id) {
            draft.abandon(folder);
        }
        if let Some(sealed) = self.sealed.remove(&id) {
            self.release(folder, sealed);
        }
    }

    pub fn set_aside(&mut self, folder: &Folder, quarantine: &mut Quarantine, id: BlockId) {
        if let Some(sealed) = self.sealed.remove(&id) {
            quarantine.take(folder, &sealed.name);
        }
    }

    fn release(&mut self, folder: &Folder, Sealed { name, small }: Sealed) {
        let erase = || folder.open(&name, OFlags::WRONLY)?.write_all(&block::erased());
        if small && self.spares.len() < MAX_SPARES && erase().is_ok() {
            self.spares.push(name);
        } else {
            folder.remove(&name);
        }
    }
}

impl Draft {
    fn abandon(self, folder: &Folder) {
        // Taking the writer apart drops its buffer unwritten.
        drop(self.encoder.out.into_parts());
        folder.remove(&self.name);
    }
}

fn read(folder: &Folder, name: &str, take: impl FnMut(Bytes)) -> io::Result<(BlockId, File)> {
    let file = folder.open(name, OFlags::RDONLY)?;
    Ok((block::decode(BufReader::with_capacity(SMALL_BYTES, &file), take)?, file))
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
