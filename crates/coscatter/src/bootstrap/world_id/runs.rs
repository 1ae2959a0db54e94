//! Counts how often a rank's script has run one command, as the library is loaded. A case that ends before its join uses
//! no id, so only this count shows that the rank's next case is not the one that the others wait for.

use crate::bootstrap::config::Config;
use crate::bootstrap::launchers::{Launched, started_at, variables_of_case};
use crate::os::notes::Notes;
use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

/// A script leaves no more notes than this, at four a run. Its later runs are not compared.
const MOST_NOTES: usize = 256;
/// How many earlier tries are looked at.
const MOST_TRIES: u32 = 16;
/// Runs that differ in one of these are not confused.
const SETTINGS: [&str; 4] = ["COSCATTER_RANK", "COSCATTER_SIZE", "COSCATTER_JOB", "COSCATTER_STORE"];

static THIS_RUN: OnceLock<Run> = OnceLock::new();

/// How often the script has run the command before.
#[derive(Clone, Copy, Default)]
pub(super) struct Earlier {
    pub all: u8,
    /// A digest of the variables that it has set for this run, and the runs with those.
    pub alike: (u64, u8),
}

struct Run {
    earlier: Earlier,
    /// The launcher's rank for the process.
    rank: usize,
    restarts: u32,
}

#[used]
// SAFETY: the section holds pointers to functions that can be called as this type.
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = note_run;

extern "C" fn note_run() {
    // SAFETY: this thread's `errno` is always there. C promises that it is 0 as `main` begins.
    let errno = unsafe { *libc::__errno_location() };
    if let Ok(Some(run)) = std::panic::catch_unwind(count) {
        let _ = THIS_RUN.set(run);
    }
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
}

fn count() -> Option<Run> {
    if env::var_os("COSCATTER_WORLD").is_some_and(|it| !it.is_empty()) {
        return None;
    }
    let Launched { pid, rank, id, .. } = Launched::innermost()?;
    let notes = Notes::of(&pid, &format!("runs-{}", started_at(&pid)?));
    if notes.count() >= MOST_NOTES {
        return None;
    }
    let line = std::fs::read("/proc/self/cmdline").ok()?;
    let words = line.split(|&byte| byte == 0).map(|it| OsStr::from_bytes(it).to_owned());
    let command = (super::usual(super::command(words)), env::current_dir().ok(), SETTINGS.map(env::var_os));
    let command = super::digest((command, rank, id));
    let restarts = env::var("COSCATTER_RESTARTS").ok().and_then(|it| it.trim().parse().ok()).unwrap_or(0_u32);
    let variables = super::digest((salt(&pid)?, variables_of_case()));
    let [all, alike] = [None, Some(variables)].map(|it| add_run(&notes, &pid, (command, it), restarts));
    Some(Run { earlier: Earlier { all: all?, alike: (variables, alike?) }, rank, restarts })
}

/// All users see the notes' names, and must not be able to try out guesses at a variable.
fn salt(pid: &str) -> Option<u64> {
    let note = Notes::of(pid, &format!("salt-{}", started_at(pid)?)).note(0);
    // Others cannot read these. An `exec` replaces both, so the script's first run keeps their digest.
    let own = super::digest(["auxv", "environ"].map(|it| std::fs::read(format!("/proc/{pid}/{it}")).ok()));
    if may_be_followed(pid) {
        note.keep_secret(own);
    }
    Some(note.secret().unwrap_or(own))
}

/// No process follows the one that the launcher started. But a shell may have become its own last case, by `exec`.
fn may_be_followed(launched: &str) -> bool {
    launched != std::process::id().to_string()
}

/// Notes a run of `command` by the script `pid`, and counts the earlier ones.
fn add_run(notes: &Notes, pid: &str, command: (u64, Option<u64>), restarts: u32) -> Option<u8> {
    let note =
        |restarts: u32, nth: u8, by: Option<u32>| notes.note(super::digest((command, restarts, nth, by)));
    // A process that executes itself again finds its own note.
    let own = Some(std::process::id());
    let runs = |at| (0..u8::MAX).find(|&nth| !note(at, nth, None).exists() || note(at, nth, own).exists());
    let nth = runs(restarts)?;
    if may_be_followed(pid) {
        [None, own].into_iter().try_for_each(|by| note(restarts, nth, by).create()).ok()?;
    }
    // A later try is of the last case that has had an earlier one.
    let tried = (restarts.saturating_sub(MOST_TRIES)..restarts).filter_map(|at| runs(at)?.checked_sub(1));
    Some(tried.fold(nth, u8::max))
}

/// Gives nothing for a named world, or if the program has chosen its rank or counts its tries itself.
pub(super) fn earlier(config: &Config) -> Option<Earlier> {
    // A static library's object is linked only if something refers to it.
    std::hint::black_box(&AT_LOAD);
    let run = THIS_RUN.get()?;
    (run.rank == config.rank && run.restarts == config.restarts && config.world.is_none())
        .then_some(run.earlier)
}
