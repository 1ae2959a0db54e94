//! Fences the processes of releases that knew no numbered state files. Each looks only at `state`.
//!
//! | format | its save counts if | so a takeover |
//! |---|---|---|
//! | 5 | `state` is its own file, which it makes anew if that is missing | moves the file aside, and leaves an empty one in its place for good |
//! | 4 or older | its file has any name | takes that file for the state until it is removed, and reads it before and after |

use super::{StateFile, lost, newest_slot, read, step, taken};
use crate::store::entries::open_in;
use crate::store::folder::Folder;
use crate::store::format::{SLOT_BYTES, STATE_FORMAT};
use crate::store::lock::Lock;
use crate::store::names::{STATE, StateName};
use crate::store::slot::Slot;
use crate::store::upgrade::Release;
use rustix::fs::{Mode, OFlags, mkdirat};
use rustix::io::Errno;
use std::io::{self, ErrorKind};

/// The newest slot of a file, if its writer does not notice a takeover before that file is removed.
pub(super) fn unfenced_slot(bytes: &[u8]) -> Option<Slot<'_>> {
    let (at, slot) = newest_slot(bytes)?;
    let release = STATE_FORMAT.split(&bytes[at * SLOT_BYTES..]).0?;
    matches!(release, Release::Unversioned | Release::Format2 | Release::Format4).then_some(slot)
}

impl StateFile {
    pub(super) fn fence_format_5(&mut self, folder: &Folder) -> io::Result<()> {
        let StateName::Numbered(number) = folder.lock.name else { return Ok(()) };
        if self.is_shared {
            bar_late_moves(folder, number)?;
        }
        let aside = StateName::Moved(number);
        if self.name != aside {
            match folder.rename(STATE, &aside.to_string()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                renamed => {
                    renamed?;
                    self.name = if self.name == StateName::First { aside } else { self.name };
                }
            }
        }
        step();
        let placeholder = taken(Lock::create(folder.directory(), StateName::First)?)?;
        step();
        // It may be about to rename such a file to `state`.
        folder.remove_replacements()?;
        if placeholder.is_named(folder.directory())? == Some(true) { Ok(()) } else { Err(lost()) }
    }

    /// Removes a lower file. This fails if a process of format 4 or older has saved in it, and that save then stays.
    pub(super) fn retire(&mut self, folder: &Folder, name: StateName) -> io::Result<()> {
        let name = name.to_string();
        let Some(saves) = self.unfenced_saves else { return folder.unlink(&name) };
        let file = open_in(folder.directory(), &name, OFlags::RDONLY)?;
        let later =
            |bytes: Vec<u8>| unfenced_slot(&bytes).filter(|it| it.saves > saves).map(|it| it.encode());
        if later(read(&file)?).is_some() {
            return Err(lost());
        }
        step();
        folder.unlink(&name)?;
        step();
        // Some file systems read no file that has lost its name.
        let Some(image) = read(&file).ok().and_then(later) else { return Ok(()) };
        self.image = image;
        self.write_both(&self.file)
            .unwrap_or_else(|error| tracing::warn!("an older process's save is lost: {error}"));
        Err(lost())
    }
}

/// A start below `number` may only hang, and then move the empty `state` aside. No file can be moved onto a folder.
fn bar_late_moves(folder: &Folder, number: u64) -> io::Result<()> {
    for name in folder.state_names()? {
        if let StateName::Numbered(earlier) = name
            && earlier < number
        {
            match mkdirat(folder.directory(), StateName::Moved(earlier).to_string(), Mode::RWXU) {
                Err(Errno::EXIST) => {}
                made => made?,
            }
        }
    }
    Ok(())
}
