//! Whose a store is: a job's, and one of its worlds'. A store with a history is refused to any other, wherever it is found.

use crate::os::notes::Note;
use serde::{Deserialize, Serialize};

/// What is recorded for a job without a name, and what resumes it.
pub(super) const UNNAMED: &str = "unnamed";
/// With these and the longest name of a job, the record still fits a sector.
const MAX_WORLD_BYTES: usize = 128;
const MAX_PART_BYTES: usize = 48;
/// By this, a part of a launch names a world that is no part.
const WHOLE: &str = "whole";
/// What [`Part::OfJob`] records in a new store, which then goes to the first part that asks.
const ANY: &str = "any";

/// The names that a store records.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Owner {
    pub job: String,
    /// `NAME` or `NAME@PART`. Releases up to 0.2 recorded none. Their stores go to the first world of their job that asks.
    pub world: Option<String>,
    /// The last that has written to the store.
    pub attempt: Option<Attempt>,
}

impl Owner {
    /// The world's name, without the mark of a rank that has taken a place in a running job.
    pub fn world_as_given(&self) -> Option<&str> {
        self.world.as_deref().map(|it| if let (name, Some(ANY)) = split(it) { name } else { it })
    }
}

/// One try of one case, by a rank that a launcher has started.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// Tells one start of a rank by its launcher from all others.
    pub start: u64,
    /// The launcher's id for that start, which also a process has that has lost its ancestors.
    pub start_id: Option<u64>,
    /// Digests of the world's name, which by default has the program's arguments, and of its script's earlier runs of it:
    /// of all, and of those with the same variables. Tries of one case agree in either.
    pub cases: [u64; 2],
    pub restarts: u32,
}

/// Tells a world from others of its name that one launcher or job array runs side by side.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Part {
    #[default]
    Whole,
    /// Like `task-3`, `rank-2` or `task-3.rank-2`.
    Named(String),
    /// That of the running job in which a spare or a replacement takes a place.
    OfJob,
}

/// Who asks for a store.
#[derive(Clone, Debug, Default)]
pub(crate) struct Applicant {
    /// It is empty for a program that has no name.
    pub job: String,
    /// `COSCATTER_WORLD`. A world without one is called as its job is.
    pub world: Option<String>,
    pub part: Part,
    /// With the note that says that this start was refused the store under this name.
    pub attempt: Option<(Attempt, Note)>,
    /// The folder was chosen for this world, among those of a launcher's default store.
    pub has_own_folder: bool,
    /// The running job is moving the rank to this process.
    pub has_lease: bool,
}

impl From<&str> for Applicant {
    fn from(job: &str) -> Applicant {
        Applicant { job: job.to_owned(), ..Applicant::default() }
    }
}

impl From<&Owner> for Applicant {
    fn from(owner: &Owner) -> Applicant {
        Applicant { world: owner.world.clone(), ..owner.job.as_str().into() }
    }
}

impl Owner {
    /// What resumes the store.
    pub fn settings(&self) -> String {
        let world = self.world.as_ref().filter(|world| **world != self.job);
        let world = world.map(|world| format!(" COSCATTER_WORLD={world}")).unwrap_or_default();
        format!("COSCATTER_JOB={}{world}", self.job)
    }
}

/// A world's name, and the part that follows it.
fn split(world: &str) -> (&str, Option<&str>) {
    let is_part =
        |part: &str| part.starts_with("task-") || part.starts_with("rank-") || [WHOLE, ANY].contains(&part);
    world
        .rsplit_once('@')
        .filter(|(_, part)| is_part(part))
        .map_or((world, None), |(name, part)| (name, Some(part)))
}

/// A text of over `bytes` gets a digest for its end.
fn shorten(text: &str, bytes: usize) -> String {
    if text.len() <= bytes {
        return text.to_owned();
    }
    format!(
        "{}{}",
        &text[..text.floor_char_boundary(bytes - 32)],
        &blake3::hash(text.as_bytes()).to_hex()[..32]
    )
}

impl Applicant {
    /// What a store is to record, if it has had this owner, or none. An applicant that knows less erases nothing.
    pub(super) fn succeed(&self, last: Option<&Owner>) -> Owner {
        let job = if self.job.is_empty() { UNNAMED } else { &self.job };
        let kept = last.filter(|it| self.is_called_as(it)).and_then(|it| it.world.clone());
        let world = kept.filter(|it| split(it).1 != Some(ANY)).unwrap_or_else(|| self.world_name(job));
        let attempt = self.attempt.as_ref().map(|(it, _)| *it).or(last.and_then(|it| it.attempt));
        Owner { job: job.to_owned(), world: Some(world), attempt }
    }

    /// The world's name as a part of `job`. A part that the user has named counts for more than the launcher's.
    fn world_name(&self, job: &str) -> String {
        let (name, given) = split(self.world.as_deref().unwrap_or(job));
        let own = match &self.part {
            Part::Whole => WHOLE,
            Part::Named(part) => part,
            Part::OfJob => ANY,
        };
        let part = Some(given.unwrap_or(own))
            .filter(|it| *it != WHOLE)
            .map(|part| format!("@{}", shorten(part, MAX_PART_BYTES)));
        shorten(name, MAX_WORLD_BYTES) + &part.unwrap_or_default()
    }

    fn is_called_as(&self, owner: &Owner) -> bool {
        let Some((name, part)) = owner.world.as_deref().map(split) else { return true };
        let ours = self.world_name(&owner.job);
        let ours = split(&ours);
        name == ours.0 && (part == ours.1 || [part, ours.1].contains(&Some(ANY)))
    }

    /// Whether it may be the next case of the rank's start that had the store last, and no further try of that case.
    ///
    /// A refusal lasts, or a loop of tries would get past it.
    fn may_be_next_case(&self, last: Attempt) -> bool {
        let is_same_start =
            |it: &Attempt| it.start == last.start || (it.start_id.is_some() && it.start_id == last.start_id);
        let Some((own, refusal)) = self.attempt.as_ref().filter(|(it, _)| is_same_start(it)) else {
            return false;
        };
        let is_same_case =
            own.cases.iter().zip(last.cases).any(|(ours, its)| *ours == its) || self.world.is_some();
        let is_refused = !is_same_case || own.restarts <= last.restarts || refusal.exists();
        if is_refused {
            let _ = refusal.create();
        }
        is_refused
    }

    /// Whether a store may be of this world. Its ranks may be different programs, so the job's name is not compared.
    pub(super) fn shares_world_with(&self, owner: &Owner) -> bool {
        !self.job.is_empty() && (self.has_own_folder || self.is_called_as(owner))
    }

    /// Why it may not resume a store of `owner`'s.
    pub(super) fn refusal(&self, owner: &Owner) -> Option<String> {
        let problem = if self.job != owner.job {
            let this = match &*self.job {
                "" => "this program has no name to show that it is the same".to_owned(),
                job => format!("this is `{job}`"),
            };
            let (job, settings) = (&owner.job, owner.settings());
            format!("it belongs to the job `{job}`, and {this}. To resume that job, set {settings}")
        } else if let Some(world) = owner.world.as_ref().filter(|_| !self.shares_world_with(owner)) {
            let this = self.world_name(&owner.job);
            let needs_whole = split(world).1.is_none() && matches!(self.part, Part::Named(_));
            let whole = if needs_whole { &format!("@{WHOLE}") } else { "" };
            let is_other_part = split(world).0 == split(&this).0;
            let replace = if is_other_part {
                ". If it is running, add --replace to `coscatter run` instead"
            } else {
                ""
            };
            format!(
                "it belongs to the world `{world}`, and this is `{this}`. Each world needs a store of its own. To \
                 resume that world, set COSCATTER_WORLD={world}{whole}{replace}"
            )
        } else if let Some(last) = owner.attempt.filter(|it| self.may_be_next_case(*it)) {
            let world = owner.world.as_ref().filter(|_| self.world.is_none() && !self.has_own_folder);
            let way_out = world.map(|world| {
                format!(
                    ", unless you set COSCATTER_WORLD={world} COSCATTER_RESTARTS={}",
                    last.restarts.saturating_add(1)
                )
            });
            format!(
                "this rank has had it for an earlier join, and each case needs a store of its own. To try one case again, \
                 raise COSCATTER_RESTARTS for each try, keep its arguments, and use those for no run in between. This one \
                 stays refused until its launcher starts the rank anew{}",
                way_out.unwrap_or_default()
            )
        } else {
            return None;
        };
        Some(format!(
            "{problem}. To start afresh, give another COSCATTER_STORE (or --store), or remove the folders of all its ranks"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn applicant(world: Option<&str>, part: Option<&str>) -> Applicant {
        Applicant {
            world: world.map(Into::into),
            part: part.map_or(Part::Whole, |it| Part::Named(it.into())),
            .."tide".into()
        }
    }

    #[test]
    fn a_store_is_refused_to_any_other_world_and_the_name_in_the_refusal_resumes_it() {
        let long = "task-".repeat(200);
        let all = [
            (None, None),
            (None, Some("rank-0")),
            (None, Some("rank-2")),
            (Some("a"), None),
            (Some(&*long), Some(&*long)),
        ];
        for (first, second) in all.iter().flat_map(|first| all.map(|second| (*first, second))) {
            let owner = applicant(first.0, first.1).succeed(None);
            assert_eq!(applicant(second.0, second.1).refusal(&owner).is_none(), first == second);
            let refusal = applicant(second.0, second.1).refusal(&owner).unwrap_or_default();
            let name = refusal.split("COSCATTER_WORLD=").nth(1).and_then(|it| it.split(". ").next());
            let told = applicant(name.or(second.0), second.1);
            assert_eq!((told.refusal(&owner), told.succeed(Some(&owner))), (None, owner));
        }
    }

    #[test]
    fn a_spare_erases_no_part_and_its_own_store_goes_to_the_first_part_that_asks() {
        let [first, second] = ["task-1", "task-2"].map(|part| applicant(None, Some(part)));
        let spare = Applicant { part: Part::OfJob, .."tide".into() };
        for [maker, next] in [[&first, &spare], [&spare, &first]] {
            let made = maker.succeed(None);
            assert_eq!(next.refusal(&made), None);
            assert!(second.refusal(&next.succeed(Some(&made))).is_some());
        }
    }

    #[test]
    fn a_store_that_records_no_world_goes_to_the_first_that_asks() {
        let old = Owner { job: "tide".into(), ..Owner::default() };
        let (first, second) = (applicant(Some("a"), None), applicant(Some("b"), None));
        assert_eq!(first.refusal(&old), None);
        assert!(second.refusal(&first.succeed(Some(&old))).is_some());
    }
}
