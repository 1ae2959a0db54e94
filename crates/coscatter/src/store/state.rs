//! The store's id and the saved state, in one file of two slots that never needs more room.
//!
//! A save overwrites one slot in place and syncs it, so it needs no free space, and a torn write
//! leaves the other slot whole. Then it is repeated in the other slot, without a sync, so that
//! damage to one slot does not bring back an older state. The next save overwrites that repeat.
//!
//! Which file that is, when there are several, is the matter of `takeover`.

mod predecessors;
mod reserve;
mod takeover;

pub(super) use takeover::is_lost;

use super::entries::{forget_cached, open_in, state_names, unreadable};
use super::folder::{Folder, SUPERSEDED, keep_in_place};
use super::format::{FORMAT_BYTES, SLOT_BYTES};
use super::lock::{Attempt, Lock};
use super::names::StateName;
use super::quarantine::Quarantine;
use super::slot::{HEADER_BYTES, Slot};
use bytes::Bytes;
use rustix::fs::OFlags;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};

fn lost() -> io::Error {
    io::Error::new(ErrorKind::ResourceBusy, SUPERSEDED)
}

fn taken(attempt: Attempt) -> io::Result<Lock> {
    match attempt {
        Attempt::Taken(lock) => Ok(lock),
        Attempt::Refused(_) => Err(lost()),
    }
}

/// A point at which a test lets another process act, or kills this one.
fn step() {
    #[cfg(test)]
    crate::store::tests::takeovers::step();
}

/// The newest intact slot of a file, and which of the two it is.
fn newest_slot(bytes: &[u8]) -> Option<(usize, Slot<'_>)> {
    let slots = bytes.chunks(SLOT_BYTES).enumerate().filter_map(|(at, slot)| Some((at, Slot::decode(slot)?)));
    slots.max_by_key(|(_, slot)| slot.saves)
}

fn read(mut file: &File) -> io::Result<Vec<u8>> {
    forget_cached(file);
    let mut bytes = Vec::new();
    file.rewind()?;
    file.take(2 * SLOT_BYTES as u64).read_to_end(&mut bytes).map(|_| bytes)
}

/// The file that holds a store's state.
struct Newest {
    name: StateName,
    /// Empty, if no state file has had a slot yet.
    bytes: Vec<u8>,
}

/// The highest file that has an intact slot, or else the highest that is damaged, or else the lowest.
///
/// No save in a higher file has counted while `state` is only moved aside, and an unfenced process may have gone on in that.
fn newest(directory: &File) -> io::Result<Newest> {
    let mut names = state_names(directory)?;
    loop {
        let (mut damaged, mut intact) = (None, None::<Newest>);
        for &name in names.iter().rev() {
            if intact.is_some() && !matches!(name, StateName::Moved(_)) {
                continue;
            }
            let bytes = match open_in(directory, &name.to_string(), OFlags::RDONLY).and_then(|it| read(&it)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                bytes => bytes.map_err(|error| unreadable(&name.to_string(), &error))?,
            };
            if let Some((_, copy)) = intact.as_ref().and_then(|it| newest_slot(&it.bytes)) {
                if predecessors::unfenced_slot(&bytes).is_some_and(|it| it.id == copy.id) {
                    intact = Some(Newest { name, bytes });
                }
            } else if newest_slot(&bytes).is_some() {
                intact = Some(Newest { name, bytes });
            } else if damaged.is_none() && !takeover::is_blank(&bytes) {
                damaged = Some(Newest { name, bytes });
            }
        }
        // Another start may have moved the state meanwhile.
        let listed = std::mem::replace(&mut names, state_names(directory)?);
        if listed == names {
            let blank =
                Newest { name: names.first().copied().unwrap_or(StateName::First), bytes: Vec::new() };
            return Ok(intact.or(damaged).unwrap_or(blank));
        }
    }
}

/// The id and the state of the store in `directory`, if it has one. This takes no lock.
pub(super) fn peek(directory: &File) -> Option<(u64, Bytes)> {
    let bytes = newest(directory).ok()?.bytes;
    newest_slot(&bytes).map(|(_, slot)| (slot.id, Bytes::copy_from_slice(&slot.state)))
}

/// Whether the store in `directory` has an intact state from before formats had versions, and stores recorded their job.
pub(super) fn is_unversioned(directory: &File) -> bool {
    newest(directory).is_ok_and(|file| {
        let has_header = file.bytes.chunks(SLOT_BYTES).any(|it| super::format::Format::of(it).is_some());
        !has_header && newest_slot(&file.bytes).is_some()
    })
}

/// Whether a job may count on the state of the store at `path`, which is one of so many `here`. One that can't be read may be needed.
pub(super) fn may_be_needed(path: &std::path::Path, here: usize) -> bool {
    File::open(path).and_then(|directory| newest(&directory)).map_or(true, |file| {
        newest_slot(&file.bytes)
            .is_some_and(|(_, slot)| coscatter_control::may_be_needed(&slot.state, slot.id, here))
    })
}

/// Whether a state has been saved here, and is intact.
pub(super) fn has_saves(folder: &Folder) -> io::Result<bool> {
    Ok(newest_slot(&newest(folder.directory())?.bytes).is_some_and(|(_, slot)| slot.saves > 0))
}

pub(super) struct StateFile {
    file: File,
    name: StateName,
    id: u64,
    saves: u64,
    /// The slot that can be overwritten, because the other one is durable.
    spare: usize,
    /// The bytes of a file with no intact slot, until they have been set aside.
    damaged: Vec<u8>,
    /// The newest slot that was read or saved, which [`StateFile::mend`] writes again.
    image: Vec<u8>,
    /// See [`StateFile::leave_blank`].
    pub is_blank: bool,
    /// This process has taken the store, so `image` is the last word.
    is_taken: bool,
    /// Nothing may be saved until the folder's locked file has been given the state.
    is_moving: bool,
    /// A new file has been tried in the place of one that others could open, and has not helped.
    stays_exposed: bool,
    /// See [`reserve::is_shared`].
    is_shared: bool,
    filling: reserve::Filling,
    /// An earlier release wrote the state, and so left no reserve, nor a sign of whether the store is shared.
    /// No save goes to such a file while its writer may still run.
    is_inherited: bool,
    /// The new file takes only the room that the state needs, until the old one has given up its own.
    /// A short file tells the next start so.
    is_cramped: bool,
    /// How many saves the state had when it was read, if its writer may go on. See [`StateFile::retire`].
    unfenced_saves: Option<u64>,
    /// An earlier start may still run on another machine. See [`StateFile::take_over`].
    pub is_contested: bool,
    /// Every earlier start is known to have ended, so a disk with no room can do without a new file.
    pub is_uncontended: bool,
    /// A start has made a state file, and has saved nothing yet, so the state does not name it. Lower files stay meanwhile.
    pub is_newly_taken: bool,
}

impl StateFile {
    /// Reads the newest intact slot, and writes nothing. With none, the store is a new one, and gets `new_id`.
    pub fn open(folder: &Folder, new_id: u64) -> io::Result<(StateFile, Option<Bytes>)> {
        let Newest { name, bytes } = newest(folder.directory())?;
        let intact = newest_slot(&bytes);
        let damaged = if intact.is_none() { bytes.clone() } else { Vec::new() };
        if !damaged.is_empty() {
            tracing::warn!(
                "the store's saved state is damaged, so it will be set aside, and the store counts as new"
            );
        }
        let (newest, slot) = intact.unwrap_or((0, Slot { id: new_id, saves: 0, state: Default::default() }));
        let saved = (slot.saves > 0).then(|| Bytes::copy_from_slice(&slot.state));
        // It is opened anew: a duplicate of the lock's descriptor would carry the lock into a forked child.
        let file = folder.open(&name.to_string(), OFlags::RDWR)?;
        let is_shared = reserve::is_shared(folder);
        let is_inherited = predecessors::inherited_slot(&bytes).is_some();
        let state = StateFile {
            is_shared,
            filling: reserve::Filling::of(folder, slot.saves > 0),
            is_inherited,
            is_cramped: slot.saves > 0 && bytes.len() < 2 * SLOT_BYTES,
            unfenced_saves: predecessors::unfenced_slot(&bytes).map(|it| it.saves),
            is_newly_taken: takeover::is_newly_taken(folder, name, &file)?,
            is_contested: (is_shared && !folder.lock.is_new) || is_inherited,
            file,
            name,
            id: slot.id,
            saves: slot.saves,
            spare: 1 - newest,
            damaged,
            image: slot.encode(),
            is_blank: false,
            is_taken: false,
            is_moving: false,
            stays_exposed: false,
            is_uncontended: false,
        };
        Ok((state, saved))
    }

    pub fn is_damaged(&self) -> bool {
        !self.damaged.is_empty()
    }

    pub fn is_new(&self) -> bool {
        self.saves == 0
    }

    /// Makes durable what a crashed process had written, even if its sync failed. It changes no byte.
    pub fn sync(&self) -> io::Result<()> {
        // On a network that process may still be saving, and the takeover writes the state again anyway.
        if !self.is_new() && !self.is_shared && self.file.metadata()?.nlink() == 1 {
            let (mut slot, at) = (vec![0; SLOT_BYTES], ((1 - self.spare) * SLOT_BYTES) as u64);
            // The slot may be of an earlier format, so `image` could differ from it.
            let read = self.file.read_at(&mut slot, at)?;
            self.file.write_all_at(&slot[..Slot::length(&slot[..read]).unwrap_or(0)], at)?;
        }
        self.file.sync_data()
    }

    /// Writes both slots in full, which claims their space, mends a damaged one, and makes them durable even after a failed sync.
    ///
    /// This must succeed before the first save.
    pub fn mend(&mut self, folder: &mut Folder) -> io::Result<()> {
        self.secure(folder)?;
        self.write_both(&self.file)
    }

    fn set_aside(&mut self, folder: &Folder, quarantine: &mut Quarantine) -> io::Result<()> {
        if self.is_damaged() {
            quarantine.copy(folder, &self.name.to_string(), &self.damaged)?;
            self.damaged = Vec::new();
        }
        Ok(())
    }

    /// Empties a new file again, now that the disk has been seen to take it. A join that fails then leaves no header
    /// for which another version would refuse the store.
    ///
    /// The file keeps its room, or a disk that fills meanwhile would stop the log. Where it can't, it keeps its header.
    /// So does a numbered file: an earlier release locks only `state`, and must not start beside this process.
    pub fn leave_blank(&mut self) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let reserve = || fallocate(&self.file, FallocateFlags::KEEP_SIZE, 0, 2 * SLOT_BYTES as u64);
        if !self.is_new() || self.name != StateName::First || reserve().is_err() {
            return Ok(());
        }
        self.file.set_len(0)?;
        self.is_blank = reserve().is_ok();
        if self.is_blank { Ok(()) } else { self.write_both(&self.file) }
    }

    /// Undoes [`StateFile::leave_blank`]. This must succeed before the first save.
    pub fn fill(&mut self, folder: &mut Folder) -> io::Result<()> {
        if self.is_blank {
            self.secure(folder)?;
            self.write_both(&self.file)?;
            self.is_blank = false;
        }
        Ok(())
    }

    /// Writes the file again if it has been cut short.
    pub fn check_length(&self) -> io::Result<()> {
        if self.is_blank || self.is_cramped || self.file.metadata()?.len() >= 2 * SLOT_BYTES as u64 {
            return Ok(());
        }
        tracing::warn!("the store's saved state has been cut short, so it is written again");
        self.write_both(&self.file)
    }

    fn write_both(&self, file: &File) -> io::Result<()> {
        keep_in_place(file);
        let mut image = self.image.clone();
        if !self.is_cramped {
            image.resize(SLOT_BYTES, 0);
        }
        // A torn write spoils a slot of an earlier format, so the other must be whole first.
        let first = if self.is_inherited { self.spare } else { 1 - self.spare };
        for at in [first, 1 - first] {
            file.write_all_at(&image, (at * SLOT_BYTES) as u64)?;
            file.sync_data()?;
        }
        Ok(())
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    /// Succeeds only if every later start will find this state, or a later one.
    pub fn save(&mut self, folder: &mut Folder, state: &[u8]) -> io::Result<()> {
        self.secure(folder)?;
        self.write(state)?;
        self.confirm(folder)
    }

    fn write(&mut self, state: &[u8]) -> io::Result<()> {
        if state.len() > SLOT_BYTES - FORMAT_BYTES - HEADER_BYTES {
            return Err(io::Error::other(format!("a state of {} bytes is too large to save", state.len())));
        }
        self.saves = self.saves.saturating_add(1);
        let image = Slot { id: self.id, saves: self.saves, state: state.into() }.encode();
        self.file.write_all_at(&image, (self.spare * SLOT_BYTES) as u64)?;
        self.file.sync_data()?;
        self.spare = 1 - self.spare;
        // The save is durable whether or not its repeat can be written.
        let _ = self.file.write_all_at(&image, (self.spare * SLOT_BYTES) as u64);
        self.image = image;
        Ok(())
    }
}
