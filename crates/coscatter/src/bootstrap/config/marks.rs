//! What tells one `coscatter run` from another that has the same key and seeds.
//!
//! A launcher with all the ranks has a random id. Launchers on several machines do not talk to each other, and a lost
//! machine is replaced by the same command. So those are one job only if they are alike in all that they can see.

use super::traits::{LaunchTraits, NamedTraits};
use crate::bootstrap::launchers::{Enclosing, LAUNCHED_RANK, Variables};
use crate::store::Part;
use coscatter_base::EpochId;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::ops::Range;
use std::path::Path;

/// The variable in which `coscatter run` gives its id, its job's size and its store.
pub const LAUNCH: &str = "LAUNCH_OF_COSCATTER";
pub(super) const VARIABLE: &str = "MARKS_OF_COSCATTER";

/// What a launcher tells its ranks about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaunchMarks {
    /// It has all the ranks of its job.
    pub(crate) is_whole: bool,
    /// Which part of an outer launch or of a job array its job is.
    pub(crate) part: Part,
    /// Its working folder.
    pub(crate) folder: Option<String>,
    /// The scheduler's id for the job in which it runs.
    pub(crate) allocation: Option<String>,
    /// The ranks that the user gave it. Any other it has been granted by the job.
    own_ranks: Range<usize>,
    /// The store that the user gave it.
    store: Option<String>,
    /// It has `--replace`.
    is_replacement: bool,
    /// The job that this names.
    pub(crate) job: Option<EpochId>,
    pub(crate) traits: LaunchTraits,
}

impl LaunchMarks {
    /// Those of this process, as the launcher of `own_ranks`. A spare has none, and may wait in an allocation of its own.
    pub fn here(own_ranks: Range<usize>, size: usize, store: Option<&Path>) -> LaunchMarks {
        let variables = Variables::from_iter(std::env::vars_os());
        let is_whole = own_ranks.len() == size;
        let enclosing = enclosing(&variables, false);
        // One outer launch starts the launchers of a job on several machines, so their ranks in it name no part.
        let part = match own_ranks.len() {
            0 => Part::OfJob,
            _ if is_whole => enclosing.part(1),
            _ => enclosing.outer_part,
        };
        LaunchMarks {
            is_whole,
            part,
            folder: std::env::current_dir().ok().map(|it| it.display().to_string()),
            allocation: Enclosing::allocation(&variables).filter(|_| !own_ranks.is_empty()),
            own_ranks,
            is_replacement: false,
            job: None,
            traits: NamedTraits::here(store).digests().if_few(),
            store: store.map(|it| it.components().as_path().display().to_string()),
        }
    }

    /// Those of a declared replacement. They are waived only in the running `job`, or without one in a named world.
    pub fn replacing(self, job: Option<u64>) -> LaunchMarks {
        let part = if job.is_some() || self.part == Part::Whole { Part::OfJob } else { self.part };
        LaunchMarks { is_whole: false, part, is_replacement: true, job: job.map(EpochId), ..self }
    }

    /// The variable that carries them, and its value.
    pub fn variable(&self) -> (&'static str, OsString) {
        (VARIABLE, serde_json::to_string(self).expect("text and numbers can be encoded").into())
    }

    /// What the same command would give `rank` again, if the user's command has started it.
    pub(crate) fn command_of(&self, rank: usize, has_name: bool) -> Option<impl std::fmt::Debug> {
        let is_waived = self.is_replacement && self.job.is_none() && has_name;
        // Without a name the site is part of the world's id, and so is always that of the job's last start.
        let site = has_name.then_some([&self.folder, &self.allocation]);
        // Each case of a loop gets a new default store, so nothing else tells it from a restart on an empty disk.
        let traits = (!has_name && self.store.is_none()).then_some(&self.traits.values);
        (self.own_ranks.contains(&rank) && !is_waived).then_some((site, &self.store, traits))
    }
}

pub(super) fn read(text: Option<&str>) -> LaunchMarks {
    text.and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default()
}

/// The launches in which a process with these variables runs. `coscatter run` speaks for all that is outside it.
pub(super) fn enclosing(variables: &Variables, is_by_ours: bool) -> Enclosing {
    let mut enclosing = Enclosing::of_others(variables);
    let Some(mut words) = variables.get(LAUNCH).map(|it| it.split(' ')) else { return enclosing };
    (enclosing.is_launched, enclosing.our_launch) = (true, words.next().map(Into::into));
    let number = |text: Option<&str>| text?.parse().ok();
    let place = number(variables.get(LAUNCHED_RANK)).zip(number(words.next()));
    if is_by_ours {
        (enclosing.places, enclosing.tasks) = Default::default();
    } else if let Some((rank, 2..)) = place.filter(|_| enclosing.inner_size.is_some()) {
        enclosing.tasks.insert(0, rank);
    }
    enclosing.places.extend(place);
    Enclosing { outer_part: read(variables.get(VARIABLE)).part, ..enclosing }
}
