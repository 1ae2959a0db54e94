//! One start of all ranks by `coscatter run --mpi`.
//!
//! Those ranks get the job's id without the user's doing, and no launcher of ours sees their joins. So a second case, in a
//! script or on another communicator, would resume the first. Each store therefore records the start that has it.

/// What the launcher tells the ranks of that start.
#[derive(Clone)]
pub struct MpiStart {
    /// The job's id.
    pub job: String,
    /// Tells this start from all others.
    pub name: String,
    /// The launcher has ended an earlier start that had lost a machine, where processes may hang with their stores' locks.
    pub fences: bool,
}

impl MpiStart {
    /// The variable that has its [`value`](Self::value).
    pub const VARIABLE: &str = "MPI_START_OF_COSCATTER";

    /// It is plain words, since some launchers pass the environment through a shell.
    pub fn value(&self) -> String {
        format!("{}-{}-{}", self.name, self.fences, self.job)
    }

    pub(super) fn read(value: &str) -> Option<MpiStart> {
        let (name, rest) = value.split_once('-')?;
        let (fences, job) = rest.split_once('-')?;
        Some(MpiStart { job: job.into(), name: name.into(), fences: fences.parse().ok()? })
    }
}
