//! The ids that a launched rank has used. A launcher may start a script, which runs one process after another.
//!
//! Each use is a note, whose name has a digest under the job's key, so no other user can take it first. The name also
//! says which script it is, since a launcher's id for a job can recur.

use crate::bootstrap::launchers::{Script, started_at};
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use crate::os::notes::{FOLDER, Notes};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

/// Gives nothing if the rank has had `id` before, or has been refused any id of that `name`. Otherwise says whether it
/// has a script, which may run other cases.
///
/// A process's later ids need no record: one that follows it would be refused the first.
pub(super) fn claim(script: Option<&Script>, (name, id): (u64, u64), is_first: bool) -> Result<Option<bool>> {
    let notes = own_notes(script);
    let [refusal, record] = [name, id].map(|it| notes.note(it));
    // No process follows the one that the launcher started. But a shell may have become its own last case, by `exec`.
    let outcome = if refusal.exists() {
        Err(Errno::EXIST)
    } else if script.is_some() && is_first {
        record.create()
    } else if record.exists() {
        Err(Errno::EXIST)
    } else {
        Ok(())
    };
    match outcome {
        Ok(()) => Ok(Some(script.is_some() || notes.count() > 0)),
        Err(Errno::EXIST) => {
            // If there is no inode for this, there is none for the next try's record either.
            let _ = refusal.create();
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

pub(super) fn own_notes(script: Option<&Script>) -> Notes {
    notes_of(&script.map_or_else(|| std::process::id().to_string(), |it| it.pid.clone()))
}

pub(super) fn notes_of(pid: &str) -> Notes {
    Notes::of(pid, &started_at(pid).unwrap_or_default())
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
