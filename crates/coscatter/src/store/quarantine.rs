//! Damaged files, which are set aside under other names and never read again.
//!
//! Invariant: such a file is deleted only when the core says that every rank has all that it must hold, durably.
//! A block that a crash left unfinished can't be told from one that was cut short later, so it goes the same way.

use super::folder::Folder;
use super::names::{self, DAMAGED, ORPHANED};
use std::io::{self, Write};

pub(super) struct Quarantine {
    /// The files that wait for the core's word.
    names: Vec<String>,
    /// Makes new names differ from those of earlier processes.
    stamp: u64,
}

pub(super) fn is_set_aside(name: &str) -> bool {
    name.starts_with(DAMAGED) || name.starts_with(ORPHANED)
}

impl Quarantine {
    pub fn open(folder: &Folder, stamp: u64) -> io::Result<Quarantine> {
        let names = folder.names()?.into_iter().filter(|name| names::is_set_aside(name, DAMAGED)).collect();
        Ok(Quarantine { names, stamp })
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn visit(&self, folder: &Folder) {
        self.names.iter().for_each(|name| _ = folder.visit(name));
    }

    fn new_name(&mut self, name: &str) -> String {
        self.stamp = self.stamp.wrapping_add(1);
        names::stamped(&format!("{DAMAGED}{name}-"), self.stamp)
    }

    /// Sets a file aside. One that can't be renamed stays, and is met again at the next start.
    pub fn take(&mut self, folder: &Folder, name: &str) {
        let aside = self.new_name(name);
        self.names.extend(folder.rename(name, &aside).ok().map(|()| aside));
    }

    /// Leaves a block of another history to the user. One that can't be renamed stays, and is met again at the next start.
    pub fn leave(&mut self, folder: &Folder, name: &str) {
        let aside = self.new_name(name).replacen(DAMAGED, ORPHANED, 1);
        let name = folder.rename(name, &aside).map_or(name, |()| &aside);
        let path = folder.path().display();
        tracing::warn!(
            "{path}/{name} is a block of another history than the job's, or from before blocks that are lost, and stays until you remove it"
        );
    }

    /// Sets aside, durably, the bytes of a file that must keep its name.
    pub fn copy(&mut self, folder: &Folder, name: &str, bytes: &[u8]) -> io::Result<()> {
        let aside = self.new_name(name);
        let mut file = folder.create(&aside)?;
        let copied = file.write_all(bytes).and_then(|()| file.sync_data()).and_then(|()| folder.sync());
        copied.inspect_err(|_| folder.remove(&aside))?;
        self.names.push(aside);
        Ok(())
    }

    /// Renames the files so that only this process can still delete them.
    pub fn orphan(&mut self, folder: &Folder) -> io::Result<()> {
        for name in &mut self.names {
            if let Some(orphaned) = name.strip_prefix(DAMAGED).map(|rest| format!("{ORPHANED}{rest}")) {
                folder.rename(name, &orphaned)?;
                *name = orphaned;
            }
        }
        if self.is_empty() { Ok(()) } else { folder.sync() }
    }

    pub fn keep(&mut self, folder: &Folder) {
        let renamed = self.orphan(folder);
        let (count, path) = (std::mem::take(&mut self.names).len(), folder.path().display());
        match renamed {
            _ if count == 0 => {}
            Ok(()) => tracing::warn!(
                "{count} damaged file(s) have no good copy, and stay as {path}/{ORPHANED}* until you remove them"
            ),
            Err(error) => tracing::warn!(
                "{count} damaged file(s) have no good copy; to keep them, move {path}/{DAMAGED}* away: {error}"
            ),
        }
    }

    pub fn delete(&mut self, folder: &Folder) {
        self.names.drain(..).for_each(|name| folder.remove(&name));
    }
}
