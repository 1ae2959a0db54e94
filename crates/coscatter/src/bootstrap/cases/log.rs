//! Where a rank's notes outlive its processes. Notes are only appended, so their writers need no lock.
//!
//! `coscatter run` holds a file in memory for each rank, which is reached through `/proc` and ends with the launcher.
//! Other launchers hold none, so the script that they started has one in `/dev/shm`. A later script removes it.

use super::Note;
use super::lost::Lost;
use crate::bootstrap::config::{script_of_rank, started_at};
use coscatter_os::standard_streams;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Resource, geteuid, getrlimit};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

const NAME: &str = "coscatter-cases";
/// It is local, never hangs, and is the same whatever a case sets `TMPDIR` to.
const FOLDER: &str = "/dev/shm";
/// So many of the first notes are read, and of the last. A restart goes back to the first case or to a recent one.
const WINDOW: u64 = 1024;
const NOTE_BYTES: u64 = size_of::<Note>() as u64;

/// The file in which `coscatter run` keeps the notes of one rank, over all its restarts.
pub struct CaseLog(File);

impl CaseLog {
    /// The variable in which the rank gets the [`path`](CaseLog::path).
    pub const VARIABLE: &str = "CASES_OF_COSCATTER_RANK";

    /// An empty one.
    pub fn new() -> io::Result<CaseLog> {
        Ok(CaseLog(memfd_create(NAME, MemfdFlags::CLOEXEC)?.into()))
    }

    /// Where the processes of this user find it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }
}

/// A rank's way to its notes. It holds no descriptor.
#[derive(Clone)]
pub(super) enum Log {
    Launchers(PathBuf),
    Scripts(PathBuf, libc::pid_t),
    Own(PathBuf),
}

impl Log {
    pub fn of_our_launcher() -> Option<Log> {
        in_memory(std::env::var_os(CaseLog::VARIABLE)?.into()).map(Log::Launchers)
    }

    /// For a rank that has no script. It may still run one case after another.
    pub fn of_process() -> Option<Log> {
        static OWN: OnceLock<Option<CaseLog>> = OnceLock::new();
        in_memory(OWN.get_or_init(|| CaseLog::new().ok()).as_ref()?.path()).map(Log::Own)
    }

    /// A process that is itself the rank makes none, as no other follows it. But a shell may `exec` its last case.
    pub fn of_script() -> Option<Log> {
        let script = script_of_rank()?;
        let namespace = fs::metadata("/proc/self/ns/pid").ok()?.ino();
        let prefix = format!("{NAME}-{}-{namespace}-", geteuid().as_raw());
        let name = |pid: &str| Some(format!("{prefix}{pid}-{}", started_at(pid)?));
        let path = Path::new(FOLDER).join(name(&script)?);
        let is_child = script != std::process::id().to_string();
        if is_child && !path.exists() {
            for other in fs::read_dir(FOLDER).into_iter().flatten().flatten() {
                let its_name = other.file_name().to_string_lossy().into_owned();
                if let Some((pid, _)) = its_name.strip_prefix(&prefix).and_then(|it| it.split_once('-'))
                    && name(pid).as_ref() != Some(&its_name)
                {
                    let _ = fs::remove_file(other.path());
                }
            }
            let _ = standard_streams::avoid(|| {
                File::options().write(true).create_new(true).mode(0o600).open(&path)
            });
        }
        let pid = script.parse().ok()?;
        (is_child || path.exists() || Lost::of(pid) != Lost::NOTHING).then_some(Log::Scripts(path, pid))
    }

    pub fn open(&self) -> Option<(File, u64)> {
        let (path, flags) = match self {
            Log::Launchers(path) | Log::Own(path) => (path, 0),
            Log::Scripts(path, _) => (path, libc::O_NOFOLLOW | libc::O_NONBLOCK),
        };
        let open = || File::options().read(true).append(true).custom_flags(flags).open(path);
        let file = standard_streams::avoid(open).ok()?;
        let about = file.metadata().ok()?;
        // Another user may have taken the name first, with a file of theirs or a link to one of ours.
        let is_ours = about.is_file() && about.uid() == geteuid().as_raw() && about.nlink() <= 1;
        (is_ours && about.len() % NOTE_BYTES == 0).then_some((file, about.len()))
    }

    pub fn read(&self) -> Option<Vec<Note>> {
        let (file, bytes) = self.open()?;
        let (count, mut notes) = (bytes / NOTE_BYTES, Vec::new());
        let wanted = count.min(2 * WINDOW) as usize;
        notes.try_reserve_exact(wanted).ok()?;
        notes.resize(wanted, Note::default());
        let (first, last) = notes.split_at_mut(wanted / 2);
        file.read_exact_at(bytemuck::cast_slice_mut(first), 0).ok()?;
        let offset = (count - last.len() as u64) * NOTE_BYTES;
        file.read_exact_at(bytemuck::cast_slice_mut(last), offset).ok()?;
        Some(notes)
    }

    /// Whether it has notes, though they may be out of reach: another user can make a link to its file.
    pub fn has_notes(&self) -> bool {
        let (Log::Launchers(path) | Log::Scripts(path, _) | Log::Own(path)) = self;
        fs::symlink_metadata(path)
            .is_ok_and(|it| it.is_file() && it.uid() == geteuid().as_raw() && it.len() > 0)
    }

    /// `file` is the log, if it could be opened. Gives nothing if no trace of the note is left.
    pub fn append(&self, file: Option<&File>, note: Note) -> Option<Lost> {
        let written = file.and_then(|file| append(file, note));
        let &Log::Scripts(_, script) = self else { return written.map(|()| Lost::NOTHING) };
        let lost = Lost::of(script);
        Some(if written.is_some() && lost == Lost::NOTHING { lost } else { lost.add(&note, script) })
    }
}

/// In another process namespace, or if the program has closed the descriptor, the path may lead to a stranger's file.
fn in_memory(path: PathBuf) -> Option<PathBuf> {
    fs::read_link(&path).ok()?.to_string_lossy().starts_with(&format!("/memfd:{NAME}")).then_some(path)
}

fn append(mut file: &File, note: Note) -> Option<()> {
    let bytes = file.metadata().ok()?.len();
    // A write beyond `ulimit -f` would kill the process.
    let has_room = getrlimit(Resource::Fsize).current.is_none_or(|limit| bytes + NOTE_BYTES <= limit);
    has_room.then(|| file.write_all(bytemuck::bytes_of(&note)).ok())?
}
