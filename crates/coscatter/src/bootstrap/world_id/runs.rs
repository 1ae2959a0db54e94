//! Counts how often a rank's script has run one command, as the library is loaded. A case that ends before its join uses
//! no id, so only this count shows that the rank's next case is not the one that the others wait for.

use crate::bootstrap::config::Config;
use crate::bootstrap::launchers::{Launched, started_at};
use crate::os::notes::Notes;
use std::env;
use std::sync::OnceLock;

/// A script leaves no more notes than this. Its later runs are not compared.
const MOST_NOTES: usize = 64;
/// Runs that differ in one of these are not confused, or are tries of one case.
const SETTINGS: [&str; 6] = [
    "COSCATTER_RANK",
    "COSCATTER_SIZE",
    "COSCATTER_JOB",
    "COSCATTER_WORLD",
    "COSCATTER_STORE",
    "COSCATTER_RESTARTS",
];

static THIS_RUN: OnceLock<Run> = OnceLock::new();

struct Run {
    earlier: u8,
    /// The launcher's rank for the process.
    rank: usize,
    /// A digest of `COSCATTER_WORLD`.
    world: u64,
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
    let Launched { pid, rank, id, .. } = Launched::innermost()?;
    let notes = Notes::of(&pid, &format!("runs-{}", started_at(&pid)?));
    if notes.count() >= MOST_NOTES {
        return None;
    }
    let command =
        (std::fs::read("/proc/self/cmdline").ok()?, env::current_dir().ok(), SETTINGS.map(env::var_os));
    let command = super::digest((command, rank, id));
    let note = |earlier: u8| notes.note(command ^ u64::from(earlier));
    let earlier = (0..u8::MAX).find(|&it| !note(it).exists())?;
    // No process follows the one that the launcher started. But a shell may have become its own last case, by `exec`.
    if pid != std::process::id().to_string() {
        note(earlier).create().ok()?;
    }
    let world = env::var("COSCATTER_WORLD").ok();
    Some(Run {
        earlier,
        rank,
        world: super::digest(world.as_deref().map(str::trim).filter(|it| !it.is_empty())),
    })
}

/// Gives nothing if the program has chosen its rank or its world's name itself.
pub(super) fn earlier(config: &Config) -> Option<u8> {
    // A static library's object is linked only if something refers to it.
    std::hint::black_box(&AT_LOAD);
    let run = THIS_RUN.get()?;
    (run.rank == config.rank && run.world == super::digest(&config.world)).then_some(run.earlier)
}
