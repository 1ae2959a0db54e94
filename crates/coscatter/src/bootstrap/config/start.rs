//! The start of a rank by `coscatter run`. The rank may be a script, which runs one process after another.

use serde::{Deserialize, Serialize};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// The variable in which `coscatter run` gives a random name of its own, its job, and its store.
pub const LAUNCH: &str = "LAUNCH_OF_COSCATTER";

/// How often `coscatter run` has restarted the rank. A rank's script may raise `COSCATTER_RESTARTS` beyond that.
pub const LAUNCHERS_RESTARTS: &str = "RESTARTS_BY_COSCATTER";

/// What a launcher tells its ranks about their job. It is no setting, so that the other jobs of a rank's script don't inherit it.
#[derive(Clone, Serialize, Deserialize)]
pub struct LaunchedJob {
    /// The job's id.
    pub id: String,
    /// The launcher has drawn that, so it is the permit too.
    pub is_drawn: bool,
    /// The job's number of ranks.
    pub size: usize,
    /// The launcher has all of them.
    pub is_whole: bool,
}

impl LaunchedJob {
    /// The variable [`LAUNCH`], and its value.
    pub fn variable(&self, store: &Path) -> (&'static str, OsString) {
        let job = serde_json::to_string(self).expect("text and numbers can be encoded");
        let mut value = OsString::from(format!("{}\t{job}\t", &crate::Key::new_secret()[..16]));
        value.push(store);
        (LAUNCH, value)
    }

    /// That in this process's environment.
    pub fn of_launcher() -> Option<LaunchedJob> {
        Some(read(&std::env::var_os(LAUNCH)?)?.1)
    }
}

fn read(value: &OsStr) -> Option<(String, LaunchedJob, PathBuf)> {
    let mut words = value.as_bytes().splitn(3, |&byte| byte == b'\t').map(OsStr::from_bytes);
    let (launch, job) = (words.next()?.to_str()?, serde_json::from_slice(words.next()?.as_bytes()).ok()?);
    Some((launch.into(), job, words.next()?.into()))
}

#[derive(Clone)]
pub(crate) struct Start {
    /// Tells this launch from others on the machine.
    pub launch: String,
    pub job: LaunchedJob,
    pub rank: usize,
    /// See [`LAUNCHERS_RESTARTS`].
    pub restarts: u32,
    pub store: PathBuf,
}

impl Start {
    /// Gives nothing unless `coscatter run` has started this rank.
    pub(super) fn by_ours<'a>(variable: impl Fn(&str) -> Option<&'a OsString>) -> Option<Start> {
        let rank = variable(super::LAUNCHED_RANK)?.to_str()?.parse().ok()?;
        let (launch, job, store) = read(variable(LAUNCH)?)?;
        let restarts = variable(LAUNCHERS_RESTARTS)?.to_str()?.parse().ok()?;
        Some(Start { launch, job, rank, restarts, store })
    }
}
