//! The process that a launcher has started as a rank, if that runs the program as a child: a shell, a driver or a wrapper.

use super::claim::Variables;
use super::daemon::{Daemon, Nearest, ancestors_below_launcher};
use super::known::{LAUNCHERS, Launcher};

/// The id of the child of the nearest daemon. Where that can't be known by its name, it is the last ancestor to which the
/// launcher of this name has given our rank and job.
pub(crate) fn script_of(launcher: &str) -> Option<String> {
    let launcher = LAUNCHERS.iter().find(|it| it.name == launcher)?;
    if !launcher.daemons.is_empty()
        && let Some(Nearest { daemon: Daemon::OfRanks(_), handed_down }) = Nearest::find()
        && !handed_down.is_empty()
    {
        return ancestors_below_launcher().last();
    }
    ancestors_below_launcher().take_while(|it| has_our_place(launcher, it)).last()
}

/// Whether `launcher` has given a process our rank and job.
pub(super) fn has_our_place(launcher: &Launcher, pid: &str) -> bool {
    let place = |variables: Variables| (launcher.read)(&variables).map(|claim| (claim.rank, claim.id));
    Variables::of_process(pid)
        .and_then(place)
        .is_some_and(|its| Some(its) == place(std::env::vars_os().collect()))
}
