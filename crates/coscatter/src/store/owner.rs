//! Whose a store is: a job's, and one of its worlds'. A store with a history is refused to any other, wherever it is found.

/// The name of a world that was given none.
pub(crate) const MAIN_WORLD: &str = "main";
/// With this and the longest id of a job, the record still fits a sector.
const MAX_WORLD_BYTES: usize = 128;

const AFRESH: &str =
    "To start afresh, give another COSCATTER_STORE (or --store), or remove the folders of all its ranks";

/// The names that a store records.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Owner {
    /// The job's id. Earlier releases recorded the program's name, which serves as one.
    pub job: String,
    /// Releases up to 0.2 recorded none. Their stores go to the first world of their job that asks.
    pub world: Option<String>,
}

/// Which stores with a history a start may resume.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Resumes {
    /// None, even with its own id, since a launcher's id can recur.
    Nothing,
    /// Those that record its id.
    Recorded,
    /// Also those that record none. Only the other ranks' stores can tell whether such a one is the job's.
    #[default]
    Unrecorded,
}

/// Why a store is not the applicant's.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Refusal(pub String);

/// Who asks for a store.
#[derive(Clone, Debug, Default)]
pub(crate) struct Applicant {
    pub job: String,
    pub world: String,
    pub resumes: Resumes,
    /// The running job, or a launcher that has ended its last start, is moving the rank to this process.
    pub has_lease: bool,
    /// A digest of the start of all ranks that this is a part of, if that may have the store only once.
    pub start: Option<u64>,
}

impl From<&str> for Applicant {
    fn from(job: &str) -> Applicant {
        Applicant { job: job.to_owned(), world: MAIN_WORLD.into(), ..Applicant::default() }
    }
}

impl From<&Owner> for Applicant {
    fn from(owner: &Owner) -> Applicant {
        Applicant { world: owner.world().unwrap_or(MAIN_WORLD).into(), ..owner.job.as_str().into() }
    }
}

/// The name of the world that is `given` one, or none. Earlier releases called the latter as its job.
pub(crate) fn world_name<'a>(job: &str, given: Option<&'a str>) -> &'a str {
    given.filter(|&name| name != job).unwrap_or(MAIN_WORLD)
}

/// Whether `id` has the form of those that `new_job` draws.
pub(super) fn is_drawn(id: &str) -> bool {
    u64::from_str_radix(id, 16).is_ok_and(|it| format!("{it:016x}") == id)
}

/// A name that is too long gets a digest for its end.
fn shorten(name: &str) -> String {
    if name.len() <= MAX_WORLD_BYTES {
        return name.to_owned();
    }
    let start = &name[..name.floor_char_boundary(MAX_WORLD_BYTES - 32)];
    format!("{start}{}", &blake3::hash(name.as_bytes()).to_hex()[..32])
}

/// As a shell reads it back.
pub(crate) fn quoted(word: &str) -> String {
    shlex::try_quote(word).map_or_else(|_| word.into(), |it| it.into_owned())
}

impl Owner {
    /// The world's name, without the part of a launch that format 7 added to it.
    fn world(&self) -> Option<&str> {
        let is_part = |part: &str| part == "any" || part.starts_with("task-") || part.starts_with("rank-");
        let world = self.world.as_deref()?;
        let name = world.rsplit_once('@').filter(|(_, part)| is_part(part)).map_or(world, |(name, _)| name);
        Some(if name == shorten(&self.job) { MAIN_WORLD } else { name })
    }

    pub fn is_of_world(&self, name: &str) -> bool {
        let name = shorten(name);
        self.world().is_none_or(|it| it == name) || self.world == Some(name)
    }

    /// What resumes the store.
    pub fn settings(&self) -> String {
        let world = self.world().filter(|&it| it != MAIN_WORLD);
        let world = world.map(|world| format!(" COSCATTER_WORLD={}", quoted(world))).unwrap_or_default();
        format!("COSCATTER_JOB={}{world}", quoted(&self.job))
    }
}

impl Applicant {
    /// What its store is to record.
    pub(super) fn owner(&self) -> Owner {
        Owner { job: self.job.clone(), world: Some(shorten(&self.world)) }
    }

    /// Why it may not resume a store with a history that has this `owner`, or records none.
    pub(super) fn refusal(&self, owner: Option<&Owner>) -> Option<String> {
        let problem = match owner {
            None if self.resumes == Resumes::Unrecorded => return None,
            None => "it has the results of a job whose id it does not record. To resume that job, set COSCATTER_JOB to \
                     the id of its other stores, or to any name if they have none"
                .to_owned(),
            Some(owner) if owner.job != self.job || self.resumes == Resumes::Nothing => {
                format!("it belongs to the job `{}`. To resume that job, set {}", owner.job, owner.settings())
            }
            Some(owner) if owner.is_of_world(&self.world) => return None,
            Some(owner) => {
                let (world, this) = (owner.world().unwrap_or_default(), &self.world);
                format!(
                    "it belongs to the world `{world}`, and this is `{this}`. Each world needs a store of its own. To \
                     resume that world, set COSCATTER_WORLD={}",
                    quoted(world)
                )
            }
        };
        Some(format!("{problem}. {AFRESH}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn applicant(world: &str) -> Applicant {
        Applicant { world: world.into(), .."tide".into() }
    }

    #[test]
    fn a_store_is_refused_to_any_other_world_and_the_name_in_the_refusal_resumes_it() {
        let long = "task-".repeat(200);
        let all = [MAIN_WORLD, "a", &long];
        for (first, second) in all.iter().flat_map(|first| all.map(|second| (*first, second))) {
            let owner = applicant(first).owner();
            let refusal = applicant(second).refusal(Some(&owner));
            assert_eq!(refusal.is_none(), first == second);
            let name =
                refusal.as_ref().and_then(|it| it.split("COSCATTER_WORLD=").nth(1)?.split(". ").next());
            let told = applicant(name.unwrap_or(second));
            assert_eq!((told.refusal(Some(&owner)), told.owner()), (None, owner));
        }
    }

    #[test]
    fn a_new_job_is_refused_even_a_store_with_its_own_id_and_only_a_given_id_takes_one_without_any() {
        let owner = applicant(MAIN_WORLD).owner();
        let takes = |resumes| {
            [Some(&owner), None].map(|it| Applicant { resumes, .."tide".into() }.refusal(it).is_none())
        };
        let all = [Resumes::Nothing, Resumes::Recorded, Resumes::Unrecorded].map(takes);
        assert_eq!(all, [[false, false], [true, false], [true, true]]);
    }

    #[test]
    fn the_worlds_that_earlier_releases_recorded_keep_their_stores() {
        for (recorded, names) in [
            (None, &[MAIN_WORLD, "a"][..]),
            (Some("tide"), &[MAIN_WORLD]),
            (Some("tide@task-3.rank-2"), &[MAIN_WORLD]),
            (Some("a@any"), &["a"]),
        ] {
            let old = Owner { job: "tide".into(), world: recorded.map(Into::into) };
            let admitted =
                [MAIN_WORLD, "a"].into_iter().filter(|it| applicant(it).refusal(Some(&old)).is_none());
            assert_eq!(Vec::from_iter(admitted), names, "{recorded:?}");
        }
    }
}
