//! The process that a launcher has started as a rank, if that runs the program as a child: a shell, a driver or a wrapper.

use super::ancestry::{ancestors, ancestors_of, program_name};
use super::claim::Variables;
use super::daemon::{Daemon, Nearest, ancestors_below_launcher};
use super::known::{LAUNCHERS, Launcher, SUPERVISOR};
use std::path::{Path, PathBuf};
use std::{env, fs};

/// These run one command as their child, so unlike a script they have no further case.
const TOOLS: [&str; 5] = ["timeout", "time", "perf", "strace", "ltrace"];

pub(crate) struct Script {
    pub pid: String,
    /// As the launcher gave it, whatever the script has set since.
    environment: Variables,
}

impl Script {
    /// The child of the nearest daemon. Where that can't be known by its name, it is the last ancestor to which the
    /// launcher of this name has given our rank and job.
    pub fn find(launcher: &str) -> Option<Script> {
        let launcher = LAUNCHERS.iter().find(|it| it.name == launcher)?;
        if !launcher.daemons.is_empty()
            && let Some(Nearest { daemon: Daemon::OfRanks(_), handed_down }) = Nearest::find()
            && !handed_down.is_empty()
        {
            return Some(Script { pid: ancestors_below_launcher().last()?, environment: handed_down });
        }
        let pid = ancestors_below_launcher().take_while(|it| has_our_place(launcher, it)).last()?;
        Some(Script { environment: Variables::of_process(&pid)?, pid })
    }

    /// The variables that it was given, and that may tell its cases apart.
    pub fn variables_of_case(&self) -> Vec<[String; 2]> {
        of_case(&self.pid, &self.environment)
    }

    /// The working folder and the store, as far as the script has changed them for this process.
    pub fn changes(&self) -> [Option<PathBuf>; 2] {
        let first_folder = self.environment.get("PWD").and_then(|it| fs::canonicalize(it).ok());
        let folder = env::current_dir().ok().zip(first_folder).and_then(|(now, first)| change(&now, &first));
        let first_store = Path::new(self.environment.get("COSCATTER_STORE").unwrap_or_default());
        let store = env::var("COSCATTER_STORE").ok().and_then(|now| change(now.trim().as_ref(), first_store));
        [folder, store]
    }
}

/// Whether `launcher` has given a process our rank and job.
pub(super) fn has_our_place(launcher: &Launcher, pid: &str) -> bool {
    let place = |variables: Variables| (launcher.read)(&variables).map(|claim| (claim.rank, claim.id));
    Variables::of_process(pid).and_then(place).is_some_and(|its| Some(its) == place(env::vars_os().collect()))
}

/// Those that this process was started with. Programs and their libraries set others for each rank.
pub(crate) fn variables_of_case() -> Vec<[String; 2]> {
    of_case("self", &Variables::of_process("self").unwrap_or_default())
}

/// Under `coscatter run`: how many processes are between it and this one, and the variables that it gives its ranks.
/// If all of those are [`TOOLS`], they count as none. Other launchers add unknown ones for each rank, or hide theirs.
pub(crate) fn variables_of_launch() -> Option<(usize, Vec<[String; 2]>)> {
    let (depth, pid, daemon) =
        ancestors().enumerate().find_map(|(depth, pid)| Daemon::of(&pid).map(|it| (depth, pid, it)))?;
    let variables = (daemon == Daemon::OfRanks(SUPERVISOR)).then(|| Variables::of_process(&pid))??;
    let is_tool = |pid: String| program_name(&pid).is_some_and(|name| TOOLS.contains(&&*name));
    let depth = if ancestors().take(depth).all(is_tool) { 0 } else { depth };
    Some((depth, of_case(&pid, &variables)))
}

/// Below `perf`, which overwrites `PREFIX`, the one counts that `perf` was given.
fn of_case(pid: &str, variables: &Variables) -> Vec<[String; 2]> {
    let find_perf =
        || ancestors_of(pid).filter_map(|it| Variables::of_process(&it)).find(|it| !it.is_below_perf());
    let perfs = variables.is_below_perf().then(find_perf).flatten().unwrap_or_default();
    let prefix = perfs.get("PREFIX").map(|value| ("PREFIX", value));
    variables.of_case().chain(prefix).map(|(name, value)| [name.into(), value.into()]).collect()
}

/// Gives nothing if the paths are the same, and only the part below `first` if there is one: machines may differ in the rest.
pub(crate) fn change(path: &Path, first: &Path) -> Option<PathBuf> {
    let change = PathBuf::from_iter(path.strip_prefix(first).unwrap_or(path).components());
    (!change.as_os_str().is_empty()).then_some(change)
}
