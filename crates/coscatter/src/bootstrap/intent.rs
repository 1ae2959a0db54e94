//! What a rank can tell of the world that it means, among those that have its key and seeds.
//!
//! Only what can't differ between the ranks of one world is said of all. So no store's path is: machines may have their own.

use crate::bootstrap::cases::Attempt;
use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::bootstrap::temporary;
use coscatter_base::{Intent, Origin, Topic};
use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;
use std::sync::{Mutex, PoisonError};

/// A program may have a new key for each of its worlds, so only the last are remembered.
const MOST_PLACES: usize = 256;

/// How many worlds this process has closed in each [`Place`]. The last close is at the back.
static CLOSES: Mutex<VecDeque<(Place, u16)>> = Mutex::new(VecDeque::new());

/// A rank with its key, seeds and store. A program that is restarted begins with its first world there.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Place(u64);

impl Place {
    /// Gives nothing if each world there resumes the last, so that all are one job.
    pub fn of(config: &Config, key: &Key) -> Option<Place> {
        let place = (config.rank, config.size, seed_ports(config), &config.store);
        (!resumes(config) && config.size > 1).then(|| Place(digest(key, place)))
    }

    fn closes(self) -> u16 {
        let all = CLOSES.lock().unwrap_or_else(PoisonError::into_inner);
        all.iter().find(|(place, _)| *place == self).map_or(0, |(_, closes)| *closes)
    }

    pub fn note_close(self) {
        let closes = self.closes().wrapping_add(1);
        let mut all = CLOSES.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|(place, _)| *place != self);
        if all.len() == MOST_PLACES {
            all.pop_front();
        }
        all.push_back((self, closes));
    }
}

/// Whether a world that follows a close resumes the one that closed.
pub(crate) fn resumes(config: &Config) -> bool {
    config.is_stored() && temporary::names_store(config)
}

/// `closes` are those since this start of the rank, by all its processes, if its launcher's folder tells.
pub(crate) fn of(config: &Config, key: &Key, closes: Option<u64>, attempt: Option<&Attempt>) -> Intent {
    let origin = Origin { closes: Place::of(config, key).map_or(0, Place::closes), ..Origin::default() };
    let Some(start) = &config.start else { return Intent { origin, ..Intent::default() } };
    let store = config.store.as_ref().and_then(|it| std::path::absolute(it).ok());
    let folder = store.as_ref().zip(start.store.as_ref()).and_then(|(it, root)| it.strip_prefix(root).ok());
    // An interpreter's default name can differ where nothing here tells its programs apart.
    let (program, is_known) = crate::bootstrap::config::program();
    let launch = if start.drawn == config.seeds { Topic::Draw } else { Topic::Launch };
    let answers = [
        (launch, start.name.as_ref().map(|name| digest(key, name))),
        (Topic::Folder, folder.map(|it| digest(key, Vec::from_iter(it.components())))),
        (Topic::Draw, config.written_seeds().filter(|_| start.place.is_some()).map(|it| digest(key, it))),
        (Topic::Closes, closes),
        (
            Topic::Name(digest(key, program)),
            (is_known || config.job_is_set).then(|| digest(key, &config.job)),
        ),
    ];
    let executable = crate::bootstrap::config::executable().filter(|_| config.job_is_set);
    let set_name = executable.map(|it| (Topic::Name(digest(key, it)), Some(digest(key, &config.job))));
    let short = |digest: u64| *digest.to_le_bytes().first_chunk().expect("it has 8 bytes");
    let store = store.as_ref().map(|it| Vec::from_iter(it.components()));
    let command = (Vec::from_iter(std::env::args_os()), std::env::current_dir().ok(), store);
    let (script, command) = match attempt.and_then(Attempt::script_and_name) {
        Some((script, name)) => (script.into(), name.into()),
        None => (digest(key, (&start.launch, config.restarts)), digest(key, command)),
    };
    Intent {
        case: attempt.map(|it| it.case.clone()),
        answers: answers
            .into_iter()
            .chain(set_name)
            .filter_map(|(topic, answer)| Some((topic, answer?)))
            .collect(),
        origin: Origin { start: short(script), command: short(command), ..origin },
    }
}

/// A set, since a seed's name may lead to other addresses on other machines.
pub(crate) fn seed_ports(config: &Config) -> BTreeSet<u16> {
    config.seeds.iter().map(|seed| seed.port()).collect()
}

fn digest(key: &Key, value: impl Debug) -> u64 {
    let tag = key.tag(&[b"intent", format!("{value:?}").as_bytes()]);
    u64::from_le_bytes(*tag.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
