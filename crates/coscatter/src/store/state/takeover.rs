//! Takes a store over from a process that may only hang, with no help from locks: each start has a state file of its own.
//!
//! The file's number is a fencing token. A start *first* creates the next number with `O_EXCL`, and *then* reads the highest
//! intact file below it. A process *first* syncs a save, and *then* lists the folder, and the save counts only if there is
//! no higher number. So of a save and a takeover that overlap, at least one sees the other.
//!
//! Invariant: the highest file with an intact slot has every save that has counted. No file is renamed over, and lower files
//! go only after a higher one is durable. `tests/model.rs` checks this for every order of the steps, and every crash.
//!
//! Where the lock shows that every earlier start has ended, as on a local disk, a start goes on in the same file.

use super::predecessors::bar_late_moves;
use super::reserve::Filling;
use super::{HEADER_BYTES, StateFile, lost, newest, newest_slot, read, reserve, step, taken};
use crate::store::folder::{Folder, Standing, deleted, keep_in_place};
use crate::store::format::{FORMAT_BYTES, SLOT_BYTES, STATE_FORMAT};
use crate::store::lock::Lock;
use crate::store::names::StateName;
use crate::store::quarantine::Quarantine;
use bytes::Buf;
use rustix::fs::OFlags;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};

/// Whether these are the bytes of a file that has had no slot yet.
pub(super) fn is_blank(bytes: &[u8]) -> bool {
    let (_, rest) = STATE_FORMAT.split(bytes);
    bytes.is_empty() || (rest.len() < bytes.len() && rest.iter().all(|&byte| byte == 0))
}

/// See [`StateFile::is_newly_taken`]. Format 5 showed it by one more byte.
pub(super) fn is_newly_taken(folder: &Folder, name: StateName, file: &File) -> io::Result<bool> {
    let has_others = folder.state_names()?.iter().any(|&other| other != name && other != StateName::First);
    Ok(has_others || file.metadata()?.len() > 2 * SLOT_BYTES as u64)
}

/// Whether the error says that another start has the store, so that this one must write nothing more.
pub(in crate::store) fn is_lost(error: &io::Error) -> bool {
    error.kind() == ErrorKind::ResourceBusy
}

impl StateFile {
    /// Fences every earlier start. It fails if one has saved since this process read the state, which is then out of date.
    pub fn take_over(&mut self, folder: &mut Folder, quarantine: &mut Quarantine) -> io::Result<()> {
        if self.is_taken {
            return Ok(());
        }
        let is_apart = folder.lock.name != self.name;
        if self.is_contested || is_apart {
            // One that is evidently at work is left to it.
            self.check_unchanged(folder)?;
        }
        self.set_aside(folder, quarantine)?;
        if self.is_contested || is_apart {
            match self.move_on_with_room(folder) {
                Err(error) if is_lost(&error) => return Err(error),
                Err(error) if self.must_move() && !self.is_uncontended => {
                    return Err(io::Error::other(format!(
                        "{error}, for the new state file that shuts out an earlier start on another machine"
                    )));
                }
                // Where it is only a precaution, a full disk must not keep a job from resuming.
                Err(error) => self.stay(folder).map_err(|_| error)?,
                Ok(()) => {}
            }
        }
        self.is_taken = true;
        self.keep_reserve(folder);
        Ok(())
    }

    fn must_move(&self) -> bool {
        self.is_inherited || (self.is_shared && !self.is_uncontended)
    }

    /// Like [`StateFile::move_on`]. Where a new file is a must, it takes room from the reserve, and then from the old file.
    fn move_on_with_room(&mut self, folder: &mut Folder) -> io::Result<()> {
        let is_a_must = self.must_move();
        // Some file systems have one error for all causes.
        let lacks_room =
            |moved: &io::Result<()>| is_a_must && moved.as_ref().is_err_and(|error| !is_lost(error));
        let mut moved = self.move_on(folder);
        if lacks_room(&moved) && reserve::spend(folder).is_ok() {
            moved = self.move_on(folder);
        }
        if lacks_room(&moved) && reserve::cut(&self.file, self.image.len()).is_ok_and(|is_cut| is_cut) {
            self.is_cramped = true;
            moved = self.move_on(folder);
        }
        moved
    }

    /// A full disk must not keep a save from being made, so a failure waits for the next call.
    pub fn keep_reserve(&self, folder: &Folder) {
        if self.is_shared {
            // Until its first save the state file has not claimed its own room, which comes first.
            let must_wait = self.is_new() || self.is_cramped || self.filling == Filling::OnceJoined;
            let _ = if must_wait { reserve::mark(folder) } else { reserve::fill(folder) };
        }
    }

    /// Blocks are written only in an epoch, so by the first of them all ranks have saved.
    pub fn note_joined(&mut self, folder: &Folder) {
        if self.is_taken && std::mem::replace(&mut self.filling, Filling::AtOnce) == Filling::OnceJoined {
            self.keep_reserve(folder);
        }
    }

    /// Sees to it that a save goes to the store's state file, and to no file of another store.
    pub fn secure(&mut self, folder: &mut Folder) -> io::Result<()> {
        match folder.standing()? {
            Standing::Held => {}
            Standing::Deleted => self.reclaim(folder)?,
            Standing::Superseded => return Err(lost()),
        }
        let about = self.file.metadata()?;
        if self.is_moving || about.nlink() > 1 {
            self.move_on(folder)?;
        } else if about.mode() & 0o077 != 0 && !self.stays_exposed {
            // Whoever has opened the file can take its lock ever after. But a disk may be full, or have no modes, and
            // neither must keep a save from being made.
            self.move_on(folder)
                .or_else(|error| if is_lost(&error) { Err(error) } else { self.stay(folder) })?;
            self.stays_exposed = folder.lock.is_exposed();
        }
        Ok(())
    }

    /// Makes a synced save count.
    pub(super) fn confirm(&mut self, folder: &Folder) -> io::Result<()> {
        step();
        folder.check_present()?;
        if self.is_newly_taken {
            // Or else damage to this file would bring back an older state.
            self.remove_lower(folder)?;
        }
        if std::mem::take(&mut self.is_newly_taken) || self.is_cramped {
            if std::mem::take(&mut self.is_cramped) {
                // If others have taken the room, the store's scrub tries again.
                let _ = self.write_both(&self.file);
            }
            self.keep_reserve(folder);
        } else if self.saves == 1 {
            self.keep_reserve(folder);
        }
        Ok(())
    }

    /// Whether a successor has saved in this very file, as one may that has no room for a new one.
    pub fn is_overtaken(&self, folder: &Folder) -> bool {
        // Opening it anew drops what this machine has cached of it.
        let anew =
            folder.is_on_network.then(|| folder.open(&self.name.to_string(), OFlags::RDONLY).ok()).flatten();
        let file = anew.as_ref().unwrap_or(&self.file);
        let mut header = [0; FORMAT_BYTES + HEADER_BYTES];
        let has_more = file.read_exact_at(&mut header, ((1 - self.spare) * SLOT_BYTES) as u64).is_ok()
            && (&header[FORMAT_BYTES + HEADER_BYTES - 8..]).get_u64_le() > self.saves;
        has_more
            && read(file).is_ok_and(|bytes| newest_slot(&bytes).is_some_and(|(_, it)| it.saves > self.saves))
    }

    /// Gives the state the next file. After a failure this can be tried again.
    fn move_on(&mut self, folder: &mut Folder) -> io::Result<()> {
        let file = self.claim_next(folder)?;
        step();
        if !matches!(self.name, StateName::Numbered(_)) && folder.lock.name > StateName::First {
            self.fence_format_5(folder)?;
        }
        if !self.is_taken {
            self.check_unchanged(folder)?;
        }
        step();
        self.write_both(&file)?;
        folder.sync()?;
        step();
        folder.check_present()?;
        (self.file, self.name, self.is_moving) = (file, folder.lock.name, false);
        // A start that has saved is named by the state, and no copy should wait for a save to have its file to itself.
        match self.is_taken.then(|| self.remove_lower(folder)) {
            Some(Ok(())) => {}
            Some(Err(error)) if is_lost(&error) => return Err(error),
            Some(Err(_)) | None => self.is_newly_taken = true,
        }
        Ok(())
    }

    /// Creates the next file, unless this process has, and claims its room. With no room it leaves no file.
    fn claim_next(&mut self, folder: &mut Folder) -> io::Result<File> {
        let open = |folder: &Folder| folder.open(&folder.lock.name.to_string(), OFlags::RDWR);
        if self.is_moving {
            return open(folder);
        }
        step();
        let next = StateName::Numbered(folder.lock.name.next_number());
        let lock = taken(Lock::create(folder.directory(), next)?)?;
        step();
        let last = std::mem::replace(&mut folder.lock, lock);
        let claim = |file: File| {
            #[cfg(test)]
            crate::store::tests::check_room(folder.directory())?;
            // The header makes earlier releases refuse the store, whatever becomes of `state`.
            let mut blank = STATE_FORMAT.header().to_vec();
            blank.resize(2 * SLOT_BYTES, 0);
            let room = if self.is_cramped { self.image.len() } else { SLOT_BYTES };
            keep_in_place(&file);
            [0, SLOT_BYTES]
                .into_iter()
                .try_for_each(|at| file.write_all_at(&blank[at..][..room], at as u64))?;
            file.sync_data().and_then(|()| folder.sync()).map(|()| file)
        };
        // The number may have been used and removed while this process hung.
        let claimed = match folder.standing() {
            Ok(Standing::Held) => open(folder).and_then(claim).or_else(|error| {
                match self.is_cramped && self.remove_abandoned(folder, last.name).is_ok() {
                    true => open(folder).and_then(claim),
                    false => Err(error),
                }
            }),
            standing => standing.and(Err(lost())),
        };
        self.is_moving = claimed.is_ok();
        if !self.is_moving {
            folder.remove(&next.to_string());
            folder.lock = last;
        }
        claimed
    }

    /// Frees the room of starts that never saved: their files below `last` that have no state, or that of a lower file.
    ///
    /// This process's new file must be there, so that none of their saves can count between the reading and the removal.
    fn remove_abandoned(&self, folder: &Folder, last: StateName) -> io::Result<()> {
        let (mut lower, mut abandoned) = (None, Vec::new());
        for name in folder.state_names()?.into_iter().filter(|&it| it <= last) {
            let bytes = read(&folder.open(&name.to_string(), OFlags::RDONLY)?)?;
            let is_idle = match newest_slot(&bytes).map(|(_, slot)| slot.encode()) {
                Some(image) => lower.replace(image) == lower,
                None => is_blank(&bytes),
            };
            if is_idle && !bytes.is_empty() && matches!(name, StateName::Numbered(_)) {
                abandoned.push(name);
            }
        }
        // One header stays, for which earlier releases refuse the store.
        abandoned.pop();
        abandoned.retain(|&it| it != self.name);
        if self.is_shared && !abandoned.is_empty() && !matches!(self.name, StateName::Numbered(_)) {
            bar_late_moves(folder, last.next_number())?;
        }
        abandoned.into_iter().try_for_each(|name| folder.unlink(&name.to_string()))?;
        folder.sync()
    }

    /// Fails unless the folder has the state that this process has read.
    fn check_unchanged(&self, folder: &Folder) -> io::Result<()> {
        let is_unchanged = match newest_slot(&newest(folder.directory())?.bytes) {
            Some((_, slot)) if slot.saves > 0 => slot.encode() == self.image,
            _ => self.is_new(),
        };
        if is_unchanged && folder.standing()? != Standing::Superseded { Ok(()) } else { Err(lost()) }
    }

    /// Goes on in the file that has the state, and gives up the higher ones. No start that made one may still run.
    fn stay(&mut self, folder: &mut Folder) -> io::Result<()> {
        if folder.lock.name != self.name {
            let lock = taken(Lock::open(folder.directory(), self.name)?)?;
            let higher =
                folder.state_names()?.into_iter().filter(|&it| self.name < it && it <= folder.lock.name);
            higher.rev().try_for_each(|name| folder.unlink(&name.to_string()))?;
            folder.sync()?;
            folder.lock = lock;
        }
        self.is_moving = false;
        Ok(())
    }

    /// Makes a deleted file anew, unless another process has been quicker, and has begun a state of its own.
    fn reclaim(&mut self, folder: &mut Folder) -> io::Result<()> {
        let name = folder.lock.name;
        let lock = match Lock::create(folder.directory(), name) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(deleted()),
            attempt => taken(attempt?)?,
        };
        if !lock.is_alone(folder.directory())? {
            lock.remove_if_unused(folder.directory());
            return Err(lost());
        }
        tracing::warn!("the store's saved state has been deleted, so it is written again");
        (folder.lock, self.is_moving) = (lock, true);
        Ok(())
    }

    /// From the lowest up, so that a process which lists the folder meanwhile finds a higher file, or misses its own.
    fn remove_lower(&mut self, folder: &Folder) -> io::Result<()> {
        // What is lower than `state` may be that very file, which a successor has just moved aside.
        let own @ StateName::Numbered(_) = self.name else { return Ok(()) };
        for name in folder.state_names()?.into_iter().filter(|&it| it < own && it != StateName::First) {
            step();
            self.retire(folder, name)?;
        }
        folder.sync()
    }
}
