//! Which process a launcher has started as this rank, and whether one has at all.
//!
//! No launcher needs a known name for this: its variables are in that process's environment, and not in its parent's.

use super::ancestry::{
    ancestors, ancestors_of, boot, command_line, has_own_terminal, is_running_rank, leaders, program_name,
};
use super::claim::Variables;
use super::daemon::{Daemon, Nearest, ancestors_below_launcher};
use super::known::{AGENTS, LAUNCHERS, Launcher, OUR_LAUNCHER, SUPERVISOR};
use super::nesting::Innermost;
use super::script::{Script, has_our_place};
use crate::os::ledger::Ledger;

/// What the innermost launcher has started.
pub(crate) struct Launched {
    /// This process, or its [`Script`].
    pub pid: String,
    pub rank: usize,
    /// The launcher's id for the job.
    pub id: String,
    is_alone: bool,
    launcher: &'static Launcher,
}

impl Launched {
    pub fn innermost() -> Option<Launched> {
        let variables = std::env::vars_os().collect();
        // Most processes have no launcher, and need not look at their ancestors.
        LAUNCHERS.iter().find_map(|it| (it.read)(&variables))?;
        let Innermost { launcher, claim, .. } = Innermost::find(&variables, Nearest::find().as_ref())?;
        let script = Script::find(launcher.name);
        let pid = script.map_or_else(|| std::process::id().to_string(), |it| it.pid);
        let (rank, is_alone) = (claim.rank.number().ok()?, claim.is_alone());
        Some(Launched { pid, rank, is_alone, id: claim.id, launcher })
    }
}

/// The process that `coscatter run` has started as a rank, or else the innermost other launcher: this one, or its script.
///
/// A launcher's only task is none if it has a shell on a terminal, as under `srun --pty`. In that the user starts one job after another.
pub(crate) fn launched_process() -> Option<String> {
    let line = Vec::from_iter([std::process::id().to_string()].into_iter().chain(ancestors()));
    let by_ours = line.windows(2).find(|pair| Daemon::of(&pair[1]) == Some(Daemon::OfRanks(SUPERVISOR)));
    if let Some(pair) = by_ours {
        return Some(pair[0].clone());
    }
    let Launched { pid, is_alone, launcher, .. } = Launched::innermost()?;
    let is_interactive = |script: &String| is_alone && has_own_terminal(script);
    if line.iter().rev().skip_while(|it| **it != pid).filter(|it| **it != line[0]).any(is_interactive) {
        return None;
    }
    // A script that has left this process in the background is no ancestor, but usually leads its session or group.
    let leader = leaders().find(|it| has_our_place(launcher, it));
    // Under job control, the first command of a pipeline leads its group, and is itself below the script.
    let is_script = |it: &String| !line.contains(it) && !ancestors_of(it).any(|above| above == pid);
    Some(leader.filter(|it| is_script(it) && !is_interactive(it)).unwrap_or(pid))
}

/// What the innermost launcher calls this start of the rank, if no other start on this machine is likely to have that.
/// A process that its script has left in the background has no other tie to it.
pub(crate) fn start_id() -> Option<String> {
    let variables = std::env::vars_os().collect();
    let Innermost { launcher, claim, .. } = Innermost::find(&variables, Nearest::find().as_ref())?;
    let id = match claim.rank.name {
        "PMI_RANK" => {
            let socket = std::fs::read_link(format!("/proc/self/fd/{}", variables.get("PMI_FD")?)).ok()?;
            socket.to_str().filter(|it| it.starts_with("socket:"))?.to_owned()
        }
        "RANK" => variables
            .get("TORCHELASTIC_ERROR_FILE")
            .filter(|it| launcher.name == "torchrun" && it.ends_with(".json"))?
            .to_owned(),
        _ if claim.id.is_empty() => return None,
        _ => claim.id + &variables.any(&["PMIX_SERVER_URI2"]),
    };
    Some(format!("{} {} {id}", boot()?, claim.rank.value))
}

/// Whether this is the very process that the launcher of this name has started as `rank`, and not one below that.
///
/// A process that its script has detached has a parent without the rank's variables too. So those decide only where the
/// launcher's daemon has no known name.
pub(crate) fn is_started_by(launcher: &str, rank: usize) -> bool {
    let Some(launcher) = LAUNCHERS.iter().find(|it| it.name == launcher) else { return false };
    // Its supervisor adopts orphans, so their parent does not give them away.
    if launcher.name == OUR_LAUNCHER
        && let Some(is_started) = Ledger::of_launcher().and_then(|it| it.has_started_us(rank as u32))
    {
        return is_started;
    }
    let Some(parent) = ancestors().next() else { return false };
    if matches!(Daemon::of(&parent), Some(Daemon::OfRanks(name)) if launcher.daemons.contains(&name)) {
        return true;
    }
    let adopts_orphans = || parent == "1" || program_name(&parent).is_some_and(|it| it == "systemd");
    (launcher.daemons.is_empty() || launcher.is_convention)
        && !has_our_place(launcher, &parent)
        && (agent(&parent).is_some() || !adopts_orphans())
}

/// For a process with no launcher's variables: the launcher, if the process may be one of several ranks of it.
/// Below a rank that has joined, it is only a subprocess.
pub(super) fn launcher_of_several(nearest: Option<&Nearest>) -> Option<&'static str> {
    if ancestors_below_launcher().any(|pid| is_running_rank(&pid)) {
        return None;
    }
    for pid in ancestors_below_launcher() {
        if let Some(launcher) = agent(&pid) {
            return Some(launcher);
        }
        if let Some(it) = Variables::of_process(&pid).and_then(|it| Innermost::find(&it, nearest)) {
            return (!it.claim.is_alone() || it.rival.is_some()).then_some(it.launcher.name);
        }
    }
    let Nearest { daemon: Daemon::OfRanks(daemon), handed_down } = nearest? else { return None };
    let launcher = LAUNCHERS.iter().find(|it| it.daemons.contains(daemon))?;
    (launcher.read)(handed_down).is_none_or(|claim| !claim.is_alone()).then_some(launcher.name)
}

/// The launcher whose program a process runs, or under Python, whose script or module.
fn agent(pid: &str) -> Option<&'static str> {
    let command_line = String::from_utf8_lossy(&command_line(pid)).into_owned();
    let mut files =
        command_line.split('\0').filter(|it| !it.starts_with('-')).filter_map(|it| it.rsplit('/').next());
    let name =
        if files.next()?.starts_with("python") { files.next()?.to_owned() } else { program_name(pid)? };
    AGENTS.iter().find(|(_, names)| names.contains(&&*name)).map(|(launcher, _)| *launcher)
}
