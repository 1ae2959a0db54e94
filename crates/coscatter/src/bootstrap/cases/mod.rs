//! Which case of its rank's script a process is. A script runs one process after another, all with one key and seeds.
//!
//! Each process notes that it was loaded, has called the join, has joined and has closed. From the notes of those before
//! it, a process works out whether it is the next case, the last one again, or an earlier one. Its [`Case`] says so to
//! the ranks that are joining too, and its [`Origin`](coscatter_base::Origin) to a world that runs.

mod log;
mod lost;
#[cfg(test)]
mod tests;

pub use log::CaseLog;

use crate::bootstrap::config::{self, Config};
use crate::bootstrap::key::Key;
use crate::bootstrap::{intent, temporary};
use bytemuck::{Pod, Zeroable};
use coscatter_base::{Case, LastWorld};
use log::Log;
use std::fmt::Debug;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const LOADED: u32 = 0;
const CALLED: u32 = 1;
const JOINED: u32 = 2;
const CLOSED: u32 = 3;

/// Every post of a rank that is joining lists its missed commands, so they are only so many of the first and the last.
const MOST_MISSED: usize = 8;

/// How far a process has come. One that is only loaded knows nothing from `place` on.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Note {
    stage: u32,
    pid: u32,
    rank: u32,
    /// How often the launcher has restarted the rank.
    start: u32,
    /// `COSCATTER_RESTARTS`, which a script raises to say that another command is the same case.
    restarts: u32,
    /// A digest of the command line, the working folder and the store.
    command: u32,
    /// A digest of the key, the size and the seeds. Worlds that differ in it never meet, and have no order.
    place: u32,
    /// Digests of the command line with the working folder, and of the store.
    parts: [u32; 2],
    /// How many worlds this command has closed since the start, unless each resumes the last.
    closes: u32,
    /// See [`Case::number`].
    number: u32,
    /// The [`Note::work`] of the case's first process, of the case before it, and of the script's first case.
    name: u32,
    previous: u32,
    first: u32,
    /// See [`Case::is_unsure`].
    is_unsure: u32,
    /// The opposite of [`Case::is_steady`].
    has_changed: u32,
}

// So no note lies on two pages, and a full disk takes all of it or nothing.
const _: () = assert!(size_of::<Note>().is_power_of_two());

impl Note {
    /// A command that has closed its world means another one the next time.
    fn work(&self) -> u32 {
        self.command.wrapping_add(self.closes)
    }

    /// Fills in which case it is, from the notes of the `earlier` processes in its place.
    fn after(mut self, earlier: &[&Note], resumes: bool, has_subfolder: bool) -> Note {
        let last_with = |is_like: &dyn Fn(&Note) -> bool| earlier.iter().copied().rfind(|it| is_like(it));
        let same_command = last_with(&|it| it.start == self.start && it.command == self.command);
        self.closes =
            same_command.filter(|_| !resumes).map_or(0, |it| it.closes + u32::from(it.stage == CLOSED));
        let name = self.work();
        let Some(&last) = earlier.last() else { return Note { name, previous: name, first: name, ..self } };
        let is_restarted = last.start != self.start;
        let open = Some(last).filter(|it| it.stage != CLOSED);
        let repeated = if is_restarted {
            // A restart may have one more option, or a new disk. The other part still tells, if it changed with the case.
            let by_part =
                |n: usize| last_with(&|it| it.parts[n] == self.parts[n] && it.parts[n] != last.parts[n]);
            // A subfolder of the launcher's store is no new disk, and the ranks compare those.
            let by_arguments = || by_part(0).filter(|_| !has_subfolder);
            last_with(&|it| it.work() == name).or_else(by_arguments).or_else(|| by_part(1)).or(open)
        } else {
            open.filter(|it| it.work() == name || it.restarts < self.restarts)
        };
        let has_given_up = last.stage == CALLED && (repeated.is_none() || last.is_unsure != 0);
        let (number, name, previous) =
            repeated.map_or((last.number + 1, name, last.name), |it| (it.number, it.name, it.previous));
        let is_unsure = u32::from(is_restarted || has_given_up);
        // A restart that resumes an open world on the same store may have one more option, and is still the same job.
        let is_same_job = self.work() == last.work()
            || (is_restarted && open.is_some() && resumes && self.parts[1] == last.parts[1]);
        let has_changed = last.has_changed | u32::from(!is_same_job);
        Note { number, name, previous, first: last.first, is_unsure, has_changed, ..self }
    }

    /// What it tells the other ranks. `notes` are those of its rank in any place, but for its ancestors'.
    fn case(&self, notes: &[Note], may_be_new: bool) -> Case {
        let is_world = |it: &Note| it.stage >= JOINED && it.place == self.place;
        let since_join = notes.rsplit(is_world).next().unwrap_or_default();
        let is_missed = |it: &&Note| match it.stage {
            // A program can change its folder and store before it joins, and that is no other case.
            LOADED => {
                it.pid != self.pid
                    && !since_join.iter().any(|later| later.pid == it.pid && later.stage != LOADED)
            }
            _ => it.place == self.place && it.number != self.number,
        };
        let unannounced =
            since_join.iter().filter(|it| it.start == self.start && it.restarts >= self.restarts);
        let mut missed = Vec::from_iter(unannounced.filter(is_missed).map(Note::work));
        missed.dedup();
        if missed.len() > 2 * MOST_MISSED {
            missed.drain(MOST_MISSED..missed.len() - MOST_MISSED);
        }
        let loaded = notes.iter().rfind(|it| it.stage == LOADED && it.pid == self.pid);
        let here = || notes.iter().filter(|it| it.stage != LOADED && it.place == self.place);
        let worlds = here().filter(|it| it.stage == JOINED && it.start == self.start).count();
        let is_failure = |it: &&Note| it.stage == CALLED && it.place == self.place && it.start == self.start;
        let age = |note: &Note| {
            let least = here().filter(|it| it.name == note.name).map(|it| it.number).min();
            note.number.saturating_sub(least.unwrap_or(note.number))
        };
        // A restart counts as the last case with its command, though its script may have gone back to the first.
        let restart = here().find(|it| it.start == self.start).unwrap_or(self);
        Case {
            has_lost_notes: false,
            age: age(self),
            may_be_earlier: self.has_changed != 0 && age(restart) > 0 && age(self) > 0,
            is_steady: self.has_changed == 0,
            tries: (worlds as u32, since_join.iter().filter(is_failure).count() as u32),
            number: self.number,
            line: self.command,
            command: self.work(),
            loaded_as: loaded.unwrap_or(self).command,
            is_unsure: self.is_unsure != 0,
            is_new: may_be_new && !notes.iter().any(is_world),
            first: self.first,
            previous: self.previous,
            missed,
            last_world: notes.iter().rfind(|it| is_world(it)).map(|it| LastWorld {
                number: it.number,
                command: it.name,
                is_closed: it.stage == CLOSED,
                line: it.command,
                is_restarted: (it.start, it.restarts) != (self.start, self.restarts),
                is_certain: !since_join.iter().any(|it| it.stage == CALLED && it.place == self.place),
            }),
        }
    }
}

/// One call of the join, by a rank that has notes.
#[derive(Clone)]
pub(crate) struct Attempt {
    log: Log,
    /// The log stays open, since there may be no descriptor to spare at the close.
    file: Option<Arc<File>>,
    note: Note,
    pub case: Case,
}

impl Attempt {
    /// Call it before anything can fail that may fail on this rank alone.
    pub fn begin(config: &Config) -> Option<Attempt> {
        let (start, key) = config.start.as_ref().zip(config.key.as_ref()).filter(|_| config.size > 1)?;
        let log = match start.place {
            Some(_) => Log::of_our_launcher().filter(|_| temporary::is_whole_launch(config)),
            None => Log::of_script().or_else(Log::of_process),
        }?;
        let notes = log.read();
        let has_unread_notes = notes.is_none() && log.has_notes();
        let mut notes = notes.or_else(|| matches!(log, Log::Scripts(..)).then(Vec::new))?;
        // A driver that has loaded the library and started this process has not failed.
        let drivers =
            Vec::from_iter(config::ancestors_below_launcher().filter_map(|pid| pid.parse::<u32>().ok()));
        notes
            .retain(|it| it.rank == config.rank as u32 && !(it.stage == LOADED && drivers.contains(&it.pid)));
        let store = store(config.store.as_deref(), start.store.as_deref());
        let has_subfolder = store.as_ref().is_some_and(|it| it.is_relative() && it != Path::new(""));
        let note = Note {
            stage: CALLED,
            pid: std::process::id(),
            rank: config.rank as u32,
            start: start.restarts.unwrap_or(0),
            restarts: config.restarts,
            command: digest(parts(&store)),
            place: place(config, key),
            parts: parts(&store),
            ..Note::default()
        };
        let earlier = Vec::from_iter(notes.iter().filter(|it| it.stage != LOADED && it.place == note.place));
        let note = note.after(&earlier, intent::resumes(config), has_subfolder);
        let file = log.open().map(|it| Arc::new(it.0));
        let lost = log.append(file.as_deref(), note)?;
        // Only our launcher's ranks come back on a new machine, and a subfolder of its store shows their case.
        let mut case = note.case(&notes, start.place.is_some() && !has_subfolder);
        case.has_lost_notes = has_unread_notes || lost.hides_a_case();
        case.loaded_as = lost.loaded_as().unwrap_or(case.loaded_as);
        Some(Attempt { case, log, file, note })
    }

    /// Digests of the script's first case and of this one, which are the same after any restart.
    ///
    /// Only those from our launcher's notes: others can be removed, and each case would then pass for a first one.
    pub fn script_and_name(&self) -> Option<(u32, u32)> {
        matches!(self.log, Log::Launchers(_)).then_some((self.note.first, self.note.name))
    }

    pub fn note_join(&self) {
        self.log.append(self.file.as_deref(), Note { stage: JOINED, ..self.note });
    }

    pub fn note_close(&self) {
        self.log.append(self.file.as_deref(), Note { stage: CLOSED, ..self.note });
    }
}

// SAFETY: the loader calls each function in this section once, and this one needs nothing that `main` sets up.
#[unsafe(link_section = ".init_array")]
#[used]
static ON_LOAD: extern "C" fn() = note_load;

/// Most programs that fail do so as they read their input, before their first call of this library.
extern "C" fn note_load() {
    let note = || {
        let number = |name: &str| std::env::var(name).ok()?.trim().parse::<u32>().ok();
        let (rank, _) = config::LAUNCHERS
            .iter()
            .find_map(|(rank, size)| number(rank).zip(number(size)))
            .filter(|it| it.1 > 1)?;
        let launchers = config::launchers_store();
        let log = if launchers.is_some() { Log::of_our_launcher() } else { Log::of_script() }?;
        let own = std::env::var("COSCATTER_STORE").ok().filter(|it| !it.is_empty());
        let note = Note {
            stage: LOADED,
            pid: std::process::id(),
            rank,
            start: launchers.as_ref().and(number(config::LAUNCHERS_RESTARTS)).unwrap_or(0),
            restarts: number("COSCATTER_RESTARTS").unwrap_or(0),
            command: digest(parts(&store(
                own.as_deref().map(|it| Path::new(it.trim())),
                launchers.as_deref(),
            ))),
            ..Note::default()
        };
        log.append(log.open().as_ref().map(|it| &it.0), note)
    };
    // C promises a program that `errno` is 0 as it begins.
    let errno = nix::errno::Errno::last_raw();
    note();
    nix::errno::Errno::set_raw(errno);
}

/// A store in the `launchers` is given from there on, since each machine and each launch may have another.
fn store(store: Option<&Path>, launchers: Option<&Path>) -> Option<PathBuf> {
    let store = std::path::absolute(store?).ok()?;
    Some(launchers.and_then(|root| store.strip_prefix(root).ok()).unwrap_or(&store).components().collect())
}

fn parts(store: &Option<PathBuf>) -> [u32; 2] {
    [digest((Vec::from_iter(std::env::args_os()), std::env::current_dir().ok())), digest(store)]
}

fn place(config: &Config, key: &Key) -> u32 {
    digest((key.tag(&[b"cases"]), config.size, intent::seed_ports(config)))
}

fn digest(value: impl Debug) -> u32 {
    let hash = blake3::hash(format!("{value:?}").as_bytes());
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
