//! Which process a launcher has started as this rank, and whether one has at all.

use super::ancestry::{ancestors, command_line, has_own_terminal, is_running_rank, program_name};
use super::claim::Variables;
use super::daemon::{Daemon, Nearest, ancestors_below_launcher};
use super::known::{AGENTS, LAUNCHERS, OUR_LAUNCHER};
use super::nesting::Innermost;
use super::script::{has_our_place, script_of};
use crate::os::ledger::Ledger;

/// Whether that launcher has started a shell on a terminal, as `srun --pty` does. In that the user starts one job after another.
pub(crate) fn is_in_interactive_shell(launcher: &str) -> bool {
    launcher != OUR_LAUNCHER && script_of(launcher).is_some_and(|pid| has_own_terminal(&pid))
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
