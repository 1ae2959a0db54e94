//! What a script keeps of notes that could not be written: whether they were all of one command.
//!
//! Any user can fill `/dev/shm`, and every other place for files may be as full, or hang. So this is kept in the script's
//! own process, as its soft `RLIMIT_LOCKS`. Linux has ignored that limit since 2.4.25, and no other user can set it.

use super::{LOADED, Note};

/// Two of these are `RLIM_INFINITY`, with which a process begins.
const NONE: u32 = u32::MAX;
const SEVERAL: u32 = u32::MAX - 1;

/// The commands of a script's processes, from its first lost note on. A program can change its own before it joins.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Lost {
    loaded: u32,
    called: u32,
}

impl Lost {
    pub const NOTHING: Lost = Lost { loaded: NONE, called: NONE };
    const UNKNOWN: Lost = Lost { loaded: SEVERAL, called: SEVERAL };

    pub fn of(script: libc::pid_t) -> Lost {
        // A limit that somebody has set in earnest is small.
        let mark = limit(script, None).map(|it| it.rlim_cur).filter(|it| it >> 32 != 0);
        mark.map_or(Lost::NOTHING, |it| Lost { loaded: (it >> 32) as u32, called: it as u32 })
    }

    /// Adds the command of `note`, and leaves the result with the script.
    pub fn add(mut self, note: &Note, script: libc::pid_t) -> Lost {
        let command = if note.stage == LOADED { &mut self.loaded } else { &mut self.called };
        *command = if [NONE, note.command].contains(command) { note.command } else { SEVERAL };
        let rlim_cur = u64::from(self.loaded) << 32 | u64::from(self.called);
        let old = limit(script, None).and_then(|it| limit(script, Some(libc::rlimit64 { rlim_cur, ..it })));
        // If this process can't leave a mark, neither could those before it.
        old.map_or(Lost::UNKNOWN, |_| self)
    }

    /// Whether a case other than this process's may be missing from the notes.
    pub fn hides_a_case(self) -> bool {
        self.loaded == SEVERAL || self.called == SEVERAL
    }

    pub fn loaded_as(self) -> Option<u32> {
        (self.loaded < SEVERAL).then_some(self.loaded)
    }
}

/// Gives the limit as it was.
fn limit(pid: libc::pid_t, new: Option<libc::rlimit64>) -> Option<libc::rlimit64> {
    let mut old = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
    let new = new.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
    // SAFETY: `new` is null or a limit, and both outlive the call.
    (unsafe { libc::prlimit64(pid, libc::RLIMIT_LOCKS, new, &raw mut old) } == 0).then_some(old)
}
