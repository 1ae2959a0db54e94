//! The store's id and the saved state, in one file of two slots that never needs more room.
//!
//! A save overwrites one slot in place and syncs it, so it needs no free space, and a torn write
//! leaves the other slot whole. Then it is repeated in the other slot, without a sync, so that
//! damage to one slot does not bring back an older state. The next save overwrites that repeat.

use super::folder::{Folder, Standing, keep_in_place, unreadable};
use super::format::{FORMAT_BYTES, SLOT_BYTES};
use super::names::STATE;
use super::quarantine::Quarantine;
use super::slot::{HEADER_BYTES, Slot};
use bytes::{Buf, Bytes};
use rustix::fs::OFlags;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;

const NEWLY_TAKEN_BYTES: u64 = 2 * SLOT_BYTES as u64 + 1;

/// Whether a state has been saved here, and is intact.
pub(super) fn has_saves(folder: &Folder) -> io::Result<bool> {
    let mut bytes = Vec::new();
    let file = folder.open(STATE, OFlags::RDONLY);
    file.and_then(|file| file.take(2 * SLOT_BYTES as u64).read_to_end(&mut bytes))
        .map_err(|error| unreadable(STATE, &error))?;
    Ok(bytes.chunks(SLOT_BYTES).filter_map(Slot::decode).any(|slot| slot.saves > 0))
}

pub(super) struct StateFile {
    file: File,
    id: u64,
    saves: u64,
    /// The slot that can be overwritten, because the other one is durable.
    spare: usize,
    /// The bytes of a file with no intact slot, until they have been set aside.
    damaged: Vec<u8>,
    /// The newest slot that was read or saved, which [`StateFile::mend`] writes again.
    image: Vec<u8>,
    /// `file` is not the store's own any more, or the name of a new one is not durable yet.
    needs_new_file: bool,
    /// See [`StateFile::leave_blank`].
    pub is_blank: bool,
    /// A new file has been tried in the place of one that others could open, and has not helped.
    stays_exposed: bool,
    /// An earlier start may still run on another machine, though it has saved nothing. See [`StateFile::take_over`].
    pub is_contested: bool,
    /// The file that a takeover has replaced, until it has been read once more.
    superseded: Option<File>,
    /// Other machines may share the file system.
    pub is_on_network: bool,
    /// Every earlier start is known to have ended, so a disk with no room can do without a new file.
    pub is_uncontended: bool,
    /// A start has made this file on such a file system, and has saved nothing yet, so the state does not name it. The file
    /// is a byte longer meanwhile.
    pub is_newly_taken: bool,
}

impl StateFile {
    /// Reads the newest intact slot, and writes nothing. With none, the store is a new one, and gets `new_id`.
    pub fn open(file: File, new_id: u64) -> io::Result<(StateFile, Option<Bytes>)> {
        let mut bytes = Vec::new();
        (&file)
            .take(2 * SLOT_BYTES as u64)
            .read_to_end(&mut bytes)
            .map_err(|error| unreadable(STATE, &error))?;
        let slots =
            bytes.chunks(SLOT_BYTES).enumerate().filter_map(|(at, slot)| Some((at, Slot::decode(slot)?)));
        let intact = slots.max_by_key(|(_, slot)| slot.saves);
        let damaged = if intact.is_none() { bytes.clone() } else { Vec::new() };
        if !damaged.is_empty() {
            tracing::warn!(
                "the store's saved state is damaged, so it will be set aside, and the store counts as new"
            );
        }
        let (newest, slot) = intact.unwrap_or((0, Slot { id: new_id, saves: 0, state: Default::default() }));
        let saved = (slot.saves > 0).then(|| Bytes::copy_from_slice(&slot.state));
        let (id, saves, image) = (slot.id, slot.saves, slot.encode());
        let is_newly_taken = file.metadata()?.len() == NEWLY_TAKEN_BYTES;
        Ok((
            StateFile {
                file,
                id,
                saves,
                spare: 1 - newest,
                damaged,
                image,
                needs_new_file: false,
                is_blank: false,
                stays_exposed: false,
                is_contested: false,
                superseded: None,
                is_on_network: false,
                is_uncontended: false,
                is_newly_taken,
            },
            saved,
        ))
    }

    /// The id and the state in another store's file, if it has one.
    pub fn peek(file: File) -> Option<(u64, Bytes)> {
        let mut bytes = Vec::new();
        file.take(2 * SLOT_BYTES as u64).read_to_end(&mut bytes).ok()?;
        let slot = bytes.chunks(SLOT_BYTES).filter_map(Slot::decode).max_by_key(|slot| slot.saves)?;
        Some((slot.id, Bytes::copy_from_slice(&slot.state)))
    }

    pub fn is_damaged(&self) -> bool {
        !self.damaged.is_empty()
    }

    pub fn is_new(&self) -> bool {
        self.saves == 0
    }

    /// Makes durable what a crashed process had written, even if its sync failed. It changes no byte.
    pub fn sync(&self, folder: &Folder) -> io::Result<()> {
        if !self.is_new() && folder.standing()? == Standing::Sole {
            // The slot may be of an earlier format, so `image` could differ from it.
            let (mut slot, at) = (Vec::new(), ((1 - self.spare) * SLOT_BYTES) as u64);
            (&self.file).seek(io::SeekFrom::Start(at))?;
            (&self.file).take(SLOT_BYTES as u64).read_to_end(&mut slot)?;
            self.file.write_all_at(&slot[..Slot::length(&slot).unwrap_or(0)], at)?;
        }
        self.file.sync_data()
    }

    /// Fences the last writer where the lock can't: a shared file system may lock for each machine apart.
    ///
    /// The state gets a new file. That writer looks for its own before each write, and after each save, and so stops.
    /// Gives false if it has saved since this process read the state, which is then out of date.
    pub fn take_over(&mut self, folder: &mut Folder) -> io::Result<bool> {
        let is_ours = |folder: &Folder| Ok(folder.standing()? != Standing::Replaced);
        if self.superseded.is_some() {
            return Ok(is_ours(folder)? && self.look_back(folder)?);
        }
        if !self.is_contested || folder.standing()? != Standing::Sole {
            return is_ours(folder);
        }
        // Only opening it anew makes NFS ask its server.
        let old = folder.state_file()?;
        if self.newer_in(&old)?.is_some() {
            return Ok(false);
        }
        #[cfg(test)]
        super::tests::takeovers::after_first_look(&old);
        let was_newly_taken = std::mem::replace(&mut self.is_newly_taken, self.is_on_network);
        let replaced = folder.replace_state(|file| self.write_both(file));
        if let Err(error) = &replaced {
            self.is_newly_taken = was_newly_taken;
            if self.is_on_network && !self.is_uncontended && is_ours(folder)? {
                return Err(io::Error::other(format!(
                    "{error}, for the new `{STATE}` that shuts out an earlier start on another machine \
                     (if that has ended, set COSCATTER_FENCED=yes)"
                )));
            }
        }
        // Where it is only a precaution, a full disk must not keep a job from resuming.
        let Ok(new) = replaced else {
            self.is_contested = false;
            return is_ours(folder);
        };
        (self.file, self.superseded) = (new, Some(old));
        self.look_back(folder)
    }

    /// Ends a takeover. The last writer may have been told that one more save is durable, so a failed read is tried again.
    fn look_back(&mut self, folder: &Folder) -> io::Result<bool> {
        let newer = match self.superseded.as_ref().map_or(Ok(None), |old| self.newer_in(old)) {
            Err(error) if self.is_on_network && !self.is_uncontended => {
                return Err(io::Error::other(format!(
                    "{error}, in the old `{STATE}`, where an earlier start on another machine may have saved \
                     (if that had ended, set COSCATTER_FENCED=yes)"
                )));
            }
            newer => newer.unwrap_or(None),
        };
        (self.is_contested, self.superseded) = (false, None);
        if let Some(image) = newer {
            self.image = image;
            let _ = self.write_both(&self.file).and_then(|()| folder.sync());
            return Ok(false);
        }
        folder.sync().inspect_err(|_| self.needs_new_file = true).map(|()| true)
    }

    /// Whether a successor has saved in this very file, as one may that has no room for a new one.
    pub fn is_overtaken(&self, folder: &Folder) -> bool {
        // Opening it anew drops what this machine has cached of it.
        let anew = folder.open(STATE, OFlags::RDONLY);
        let file = anew.as_ref().unwrap_or(&self.file);
        let mut header = [0; FORMAT_BYTES + HEADER_BYTES];
        let has_more = file.read_exact_at(&mut header, ((1 - self.spare) * SLOT_BYTES) as u64).is_ok()
            && (&header[FORMAT_BYTES + HEADER_BYTES - 8..]).get_u64_le() > self.saves;
        has_more && self.newer_in(file).is_ok_and(|newer| newer.is_some())
    }

    /// The newest slot of `file`, if it has more saves than this process knows of.
    fn newer_in(&self, mut file: &File) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        // What this machine has cached does not show another's writes.
        let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        file.rewind()?;
        file.take(2 * SLOT_BYTES as u64).read_to_end(&mut bytes)?;
        let newest = bytes.chunks(SLOT_BYTES).filter_map(Slot::decode).max_by_key(|slot| slot.saves);
        Ok(newest.filter(|slot| slot.saves > self.saves).map(|slot| slot.encode()))
    }

    /// Sees to it that a save goes to the store's state file, and to no file of another store.
    pub fn secure(&mut self, folder: &mut Folder) -> io::Result<()> {
        match folder.standing()? {
            Standing::Sole => {}
            Standing::Shared => self.needs_new_file = true,
            Standing::Deleted => {
                folder.reclaim()?;
                tracing::warn!("the store's saved state has been deleted, so it is written again");
                self.needs_new_file = true;
            }
            Standing::Replaced => return folder.check_present(),
        }
        if self.needs_new_file {
            self.file = folder.replace_state(|file| self.write_both(file))?;
            folder.sync()?;
            self.needs_new_file = false;
        } else if !self.stays_exposed && folder.is_state_exposed() {
            // A disk may be full, or have no modes. Neither must keep a save from being made.
            let replaced = folder.replace_state(|file| self.write_both(file));
            self.stays_exposed = folder.is_state_exposed();
            if let Ok(file) = replaced {
                self.file = file;
                folder.sync().inspect_err(|_| self.needs_new_file = true)?;
            }
        }
        Ok(())
    }

    /// Writes both slots in full, which claims their space, mends a damaged one, and makes them durable even after a failed sync.
    ///
    /// Damaged bytes are set aside first. This must succeed before the first save.
    pub fn mend(&mut self, folder: &mut Folder, quarantine: &mut Quarantine) -> io::Result<()> {
        self.set_aside(folder, quarantine)?;
        self.secure(folder)?;
        self.write_both(&self.file)
    }

    /// A damaged file names no writer, but may have one. Its bytes are set aside, so that it can be taken over.
    pub fn contest_if_damaged(&mut self, folder: &Folder, quarantine: &mut Quarantine) -> io::Result<()> {
        if self.is_damaged() && self.is_on_network {
            self.set_aside(folder, quarantine)?;
            self.is_contested = true;
        }
        Ok(())
    }

    fn set_aside(&mut self, folder: &Folder, quarantine: &mut Quarantine) -> io::Result<()> {
        if self.is_damaged() {
            quarantine.copy(folder, STATE, &self.damaged)?;
            self.damaged = Vec::new();
        }
        Ok(())
    }

    /// Empties a new file again, now that the disk has been seen to take it. A join that fails then leaves no header
    /// for which another version would refuse the store.
    ///
    /// The file keeps its room, or a disk that fills meanwhile would stop the log. Where it can't, it keeps its header.
    pub fn leave_blank(&mut self) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let reserve = || fallocate(&self.file, FallocateFlags::KEEP_SIZE, 0, 2 * SLOT_BYTES as u64);
        if !self.is_new() || reserve().is_err() {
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
        if self.is_blank || self.file.metadata()?.len() >= 2 * SLOT_BYTES as u64 {
            return Ok(());
        }
        tracing::warn!("the store's saved state has been cut short, so it is written again");
        self.write_both(&self.file)
    }

    fn write_both(&self, file: &File) -> io::Result<()> {
        keep_in_place(file);
        if self.is_newly_taken {
            file.set_len(NEWLY_TAKEN_BYTES)?;
        }
        let mut image = self.image.clone();
        image.resize(SLOT_BYTES, 0);
        for at in [1 - self.spare, self.spare] {
            file.write_all_at(&image, (at * SLOT_BYTES) as u64)?;
            file.sync_data()?;
        }
        Ok(())
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn save(&mut self, state: &[u8]) -> io::Result<()> {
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
        if std::mem::take(&mut self.is_newly_taken) {
            let _ = self.file.set_len(2 * SLOT_BYTES as u64);
        }
        Ok(())
    }
}
