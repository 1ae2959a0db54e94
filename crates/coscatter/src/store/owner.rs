//! Whose a store is: a job's, and one of its worlds'. A store with a history is refused to any other, wherever it is found.

/// What is recorded for a job without a name, and what resumes it.
pub(super) const UNNAMED: &str = "unnamed";
/// With the longest name of a job, the record still fits a sector.
const MAX_WORLD_BYTES: usize = 200;

/// The names that a store records.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Owner {
    pub job: String,
    /// Releases up to 0.2 recorded none. Their stores go to the first world of their job that asks.
    pub world: Option<String>,
    /// That of the last [`Applicant`] that wrote to the store.
    pub start: Option<u64>,
}

/// Who asks for a store.
#[derive(Clone, Debug, Default)]
pub(crate) struct Applicant {
    /// It is empty for a program that has no name.
    pub job: String,
    /// `COSCATTER_WORLD`. A world without one is called as its job is.
    pub world: Option<String>,
    /// Tells the world from others of that name that one launcher or job array runs side by side.
    pub part: Option<String>,
    /// Tells one start of a rank by its launcher from all others. A second join in one start is the rank's next case.
    pub start: Option<u64>,
    /// The folder was chosen for this world, among those of a launcher's default store.
    pub has_own_folder: bool,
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

impl Applicant {
    /// What a store is to record, if it has had this owner, or none.
    pub(super) fn succeed(&self, last: Option<&Owner>) -> Owner {
        let job = if self.job.is_empty() { UNNAMED } else { &self.job };
        let kept = last.filter(|it| self.is_called_as(it)).and_then(|it| it.world.clone());
        let [_, world] = self.world_names(job);
        Owner { job: job.to_owned(), world: kept.or(Some(world)), start: self.start }
    }

    /// The world's name as a part of `job`: alone, and with its part.
    fn world_names(&self, job: &str) -> [String; 2] {
        let name = self.world.as_deref().unwrap_or(job);
        let whole = self.part.as_ref().map_or(name.to_owned(), |part| format!("{name}@{part}"));
        [name.to_owned(), whole].map(|it| match it.len() {
            ..=MAX_WORLD_BYTES => it,
            _ => blake3::hash(it.as_bytes()).to_hex().to_string(),
        })
    }

    fn is_called_as(&self, owner: &Owner) -> bool {
        owner.world.as_ref().is_none_or(|world| self.world_names(&owner.job).contains(world))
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
            let [_, this] = self.world_names(&owner.job);
            format!(
                "it belongs to the world `{world}`, and this is `{this}`. Each world needs a store of its own. To \
                 resume that world, set COSCATTER_WORLD={world}"
            )
        } else if self.start.is_some() && self.start == owner.start {
            "this rank has had it for an earlier join, and each case needs a store of its own. To resume that case, \
             raise COSCATTER_RESTARTS for each try"
                .to_owned()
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
        Applicant { world: world.map(Into::into), part: part.map(Into::into), .."tide".into() }
    }

    #[test]
    fn a_store_is_refused_to_any_other_world_and_the_name_in_the_refusal_resumes_it() {
        let long = "w".repeat(1000);
        let all = [(None, Some("0")), (None, Some("2")), (Some("a"), None), (Some(&*long), Some("0"))];
        for (first, second) in all.iter().flat_map(|first| all.map(|second| (*first, second))) {
            let owner = applicant(first.0, first.1).succeed(None);
            assert_eq!(applicant(second.0, second.1).refusal(&owner).is_none(), first == second);
            let told = applicant(owner.world.as_deref(), second.1);
            assert_eq!((told.refusal(&owner), told.succeed(Some(&owner))), (None, owner));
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
