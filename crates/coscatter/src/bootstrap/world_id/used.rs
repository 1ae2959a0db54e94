//! The ids that a launched rank has used. A launcher may start a script, which runs one process after another.
//!
//! Each use is an empty file, so it needs no room, and its name has a digest under the job's key, so no other user can
//! take it first. The name also says which script it is, since a launcher's id for a job can recur.

use crate::bootstrap::launchers::{Script, started_at};
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{Pid, geteuid, test_kill_process};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// It is local, never hangs, and is the same whatever a case sets `TMPDIR` to.
const FOLDER: &str = "/dev/shm";

/// Gives nothing if the rank has had `id` before, or has been refused any id of that `name`. Otherwise says whether it
/// has a script, which may run other cases.
///
/// A process's later ids need no record: one that follows it would be refused the first.
pub(super) fn claim(script: Option<&Script>, (name, id): (u64, u64), is_first: bool) -> Result<Option<bool>> {
    let ours = own_prefix(script);
    let [refusal, record] = [name, id].map(|it| Path::new(FOLDER).join(format!("{ours}{it:016x}")));
    let create = |file: &Path| mknodat(CWD, file, FileType::RegularFile, Mode::empty(), 0);
    // No process follows the one that the launcher started. But a shell may have become its own last case, by `exec`.
    let outcome = if refusal.exists() {
        Err(Errno::EXIST)
    } else if script.is_some() && is_first {
        remove_stale_ids();
        create(&record)
    } else if record.exists() {
        Err(Errno::EXIST)
    } else {
        Ok(())
    };
    match outcome {
        Ok(()) => Ok(Some(script.is_some() || names().any(|name| name.starts_with(&ours)))),
        Err(Errno::EXIST) => {
            // If there is no inode for this, there is none for the next try's record either.
            let _ = create(&refusal);
            Ok(None)
        }
        Err(error) => {
            let doing = format!(
                "recording in {FOLDER} which world this rank's script has come to (a script that ends with `exec PROGRAM` \
                 needs no record)"
            );
            Err(Error::from_io(doing, error))
        }
    }
}

/// Whether an earlier process of this rank's script has used an id.
pub(super) fn has_any(script: Option<&Script>) -> bool {
    let ours = own_prefix(script);
    names().any(|name| name.starts_with(&ours))
}

fn own_prefix(script: Option<&Script>) -> String {
    let pid = script.map_or_else(|| std::process::id().to_string(), |it| it.pid.clone());
    format!("{}{pid}-{}-", prefix(), started_at(&pid).unwrap_or_default())
}

/// Fails if a living process has `id`, as the rank has whose daemon or background job this is. The id is the name of a
/// local socket, which ends with its process. Gives nothing where there can be no such socket.
pub(super) fn reserve(id: u64) -> Result<Option<CloseOnFork>> {
    let open = || net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None);
    let Ok(socket) = CloseOnFork::open(open) else { return Ok(None) };
    let name = SocketAddrUnix::new_abstract_name(format!("world-of-coscatter-{id:016x}").as_bytes());
    if name.and_then(|name| net::bind(&socket, &name)) == Err(Errno::ADDRINUSE) {
        let problem = "is inherited from a process that is running as that rank, and would be shut out; start a rank's own \
                       subprocesses with COSCATTER_RANK=0 and COSCATTER_SIZE=1, or end that process if it is left over";
        return Err(Error::bad_setting("COSCATTER_RANK", problem));
    }
    Ok(Some(socket))
}

/// Removes the records of this user's scripts that have ended.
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
