//! What one process of a rank's script leaves for the next: empty files, which need no room, named after the script.

use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::io::Errno;
use rustix::process::{Pid, geteuid, test_kill_process};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// It is local, never hangs, and is the same whatever a case sets `TMPDIR` to.
pub(crate) const FOLDER: &str = "/dev/shm";

/// The notes of one script.
pub(crate) struct Notes(String);

pub(crate) struct Note(PathBuf);

impl Notes {
    pub fn of(pid: &str, started_at: &str) -> Notes {
        Notes(format!("{}{pid}-{started_at}-", prefix()))
    }

    pub fn note(&self, digest: u64) -> Note {
        Note(Path::new(FOLDER).join(format!("{}{digest:016x}", self.0)))
    }
}

impl Note {
    /// Another user's file is no note.
    pub fn exists(&self) -> bool {
        fs::symlink_metadata(&self.0).is_ok_and(|it| it.uid() == geteuid().as_raw())
    }

    pub fn create(&self) -> Result<(), Errno> {
        remove_stale_ids();
        mknodat(CWD, &self.0, FileType::RegularFile, Mode::empty(), 0)
    }
}

/// Removes the notes of this user's scripts that have ended.
pub fn remove_stale_ids() {
    let prefix = prefix();
    for name in names() {
        let pid =
            name.strip_prefix(&prefix).and_then(|it| Pid::from_raw(it.split('-').next()?.parse().ok()?));
        if pid.is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH)) {
            let _ = fs::remove_file(Path::new(FOLDER).join(name));
        }
    }
}

/// A process id means something only in its own namespace, and containers may share the folder.
fn prefix() -> String {
    let namespace = fs::metadata("/proc/self/ns/pid").map_or(0, |it| it.ino());
    format!("coscatter-id-{}-{namespace}-", geteuid().as_raw())
}

fn names() -> impl Iterator<Item = String> {
    fs::read_dir(FOLDER).into_iter().flatten().flatten().filter_map(|it| it.file_name().into_string().ok())
}
