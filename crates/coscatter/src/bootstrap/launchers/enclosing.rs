//! The launches and the scheduler's job in which a process runs, whichever of them has given it its rank.

use super::claim::{Claim, Variables};
use super::known::LAUNCHERS;
use super::tasks;
use crate::store::Part;

/// Schedulers' ids for a job, and for a task of an array.
const ALLOCATIONS: &[&str] = &["SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"];
const ARRAY_TASKS: &[&str] =
    &["SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID", "LSB_JOBINDEX", "SGE_TASK_ID"];

#[derive(Clone, Debug, Default)]
pub(crate) struct Enclosing {
    /// The rank and the size that each launcher has given, the innermost first.
    pub places: Vec<(usize, usize)>,
    /// The size of the innermost launch, unless that is ours.
    pub inner_size: Option<usize>,
    /// The ranks of the outer [`tasks`] that have started that launch, the outermost first.
    pub tasks: Vec<usize>,
    /// The part that all of those are of something larger, such as a job array.
    pub outer_part: Part,
    /// Some launcher has given a rank, with or without a size.
    pub is_launched: bool,
    /// The id of the nearest `coscatter run`.
    pub our_launch: Option<String>,
}

impl Enclosing {
    /// What the variables of other launchers than ours say.
    pub fn of_others(variables: &Variables) -> Enclosing {
        let claims = Vec::from_iter(LAUNCHERS.iter().filter_map(|launcher| (launcher.read)(variables)));
        let mut places = Vec::from_iter(claims.iter().filter_map(Claim::place));
        if places.is_empty() {
            // A launcher that tells no size may have started a second rank.
            places.extend(claims.iter().find_map(|it| Some((it.rank.number().ok()?, 2))));
        }
        // LSF and Grid Engine set theirs outside arrays too.
        let mut tasks = ARRAY_TASKS.iter().filter_map(|&name| Some((name, variables.get(name)?)));
        let task = tasks.find(|it| !matches!(it, ("LSB_JOBINDEX", "0") | (_, "undefined")));
        let outer_part = task.map_or(Part::Whole, |(_, task)| Part::Named(format!("task-{task}")));
        let mut enclosing =
            Enclosing { places, outer_part, is_launched: !claims.is_empty(), ..Enclosing::default() };
        if let Some((_, claim)) = tasks::innermost("self", variables) {
            enclosing.places.sort_by_key(|it| Some(*it) != claim.place());
            enclosing.inner_size = claim.place().map(|(_, size)| size);
            enclosing.tasks = tasks::above("self", variables);
        }
        enclosing
    }

    /// Tells a world of `size` ranks from those that may run beside it.
    pub fn part(&self, size: usize) -> Part {
        self.ranks_naming(size).into_iter().fold(self.outer_part.clone(), |outer, rank| match outer {
            Part::Named(outer) => Part::Named(format!("{outer}.rank-{rank}")),
            _ => Part::Named(format!("rank-{rank}")),
        })
    }

    /// A rank for each launch of which such a world is only a part, the outermost first.
    pub fn ranks_naming(&self, size: usize) -> Vec<usize> {
        let is_named = !self.tasks.is_empty() && self.inner_size.is_some_and(|all| all <= size);
        self.tasks.iter().copied().chain(self.rank_among_more_than(size).filter(|_| !is_named)).collect()
    }

    pub fn rank_among_more_than(&self, size: usize) -> Option<usize> {
        self.places.iter().find(|(_, all)| *all > size).map(|(rank, _)| *rank)
    }

    /// The scheduler's id for the job. The parts of a heterogeneous one each have their own, so that has none.
    pub fn allocation(variables: &Variables) -> Option<String> {
        Some(variables.any(ALLOCATIONS)).filter(|id| !id.is_empty() && !variables.has("SLURM_HET_SIZE"))
    }
}

impl Variables {
    /// The scheduler's ids for the job and for its task of an array.
    pub(crate) fn schedulers_job(&self) -> String {
        format!("{:?} {}", Enclosing::allocation(self), self.any(ARRAY_TASKS))
    }
}
