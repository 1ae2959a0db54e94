//! The names that a launched rank has used. A launcher may start a script, which runs one process after another.
//!
//! `coscatter run` keeps them in its [`Ledger`]. Under any other launcher each use is a note, whose name says which script
//! it is, since a launcher's id for a job can recur.

use crate::bootstrap::launchers::{OUR_LAUNCHER, script_of, started_at};
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use crate::os::ledger::Ledger;
use crate::os::notes::{FOLDER, Notes};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use std::io;

/// False if the rank has made `this_use` before, or has been refused any use of that `name`.
///
/// The process that the launcher started may go on to another case too, by `exec` or in a child. So the ledger records
/// its use, if there is room. It leaves no note: under other launchers, that case is refused the store unless it is given the id.
pub(super) fn claim(launcher: &str, is_child: bool, name: u64, this_use: u64) -> Result<bool> {
    let judge = |has: &dyn Fn(u64) -> bool, add: &dyn Fn(u64) -> io::Result<()>| {
        if has(name) || has(this_use) {
            // If there is no room for this, there is none for the next try's record either.
            let _ = add(name);
            return Ok(false);
        }
        if is_child { add(this_use).map(|()| true) } else { Ok(true) }
    };
    if let Some(ledger) = Ledger::of_launcher().filter(|_| launcher == OUR_LAUNCHER) {
        let judged = ledger.words().and_then(|words| judge(&|it| words.contains(&it), &|it| ledger.add(it)));
        if !is_child && matches!(judged, Ok(true)) {
            let _ = ledger.add(this_use);
        }
        return judged.map_err(|error| Error::from_io("telling the launcher of this world", error));
    }
    let pid = script_of(launcher).unwrap_or_else(|| std::process::id().to_string());
    let notes = Notes::of(&pid, &started_at(&pid).unwrap_or_default());
    judge(&|it| notes.note(it).exists(), &|it| Ok(notes.note(it).create()?)).map_err(|error| {
        let doing = format!(
            "recording in {FOLDER} which world this rank's script has come to (a script that ends with `exec PROGRAM` \
             needs no record)"
        );
        Error::from_io(doing, error)
    })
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
