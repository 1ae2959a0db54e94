//! Which task of an outer launch has called this process's launcher. Its other tasks may each have done the same.
//!
//! Another launcher's variables alone do not show that, since it may only have started this one's daemons. They do in
//! the environment of the user's command, and where a daemon has handed them down that lacks them itself.

use super::ancestry::{ancestors_of, program_name};
use super::claim::{Claim, Machines, Variables};
use super::daemon::{Daemon, Nearest};
use super::known::{COMMANDS, IMITATIONS, LAUNCHED_RANK, LAUNCHERS, Launcher, OUR_LAUNCHER, SUPERVISOR};
use super::nesting::Innermost;

/// The ranks of those tasks, the outermost first. They end at a `coscatter run`, which speaks for itself.
pub(super) fn above(pid: &str, variables: &Variables) -> Vec<usize> {
    let Some((launcher, claim)) = innermost(pid, variables) else { return Vec::new() };
    match command_of(pid, launcher, &claim) {
        Some(command) => {
            let variables = Variables::of_process(&command).unwrap_or_default();
            let task = innermost(&command, &variables).and_then(|(_, claim)| rank_among_several(&claim));
            above(&command, &variables).into_iter().chain(task).collect()
        }
        None => forwarded(pid, launcher, &claim.machines).unwrap_or_default(),
    }
}

/// The launcher, other than ours, that has given a process its rank.
pub(super) fn innermost(pid: &str, variables: &Variables) -> Option<(&'static Launcher, Claim)> {
    // Most processes have no launcher, and need not look at their ancestors.
    LAUNCHERS.iter().find_map(|it| (it.read)(variables))?;
    let nearest = Nearest::above(pid).map(|(_, nearest)| nearest);
    let Innermost { launcher, claim, .. } = Innermost::find(variables, nearest.as_ref())?;
    (claim.rank.name != LAUNCHED_RANK).then_some((launcher, claim))
}

fn rank_among_several(claim: &Claim) -> Option<usize> {
    claim.rank.number().ok().filter(|_| !claim.is_alone())
}

/// The process that the user has started for this launch, if it is an ancestor.
fn command_of(pid: &str, launcher: &Launcher, claim: &Claim) -> Option<String> {
    let mut ancestors =
        ancestors_of(pid).take_while(|it| Daemon::of(it) != Some(Daemon::OfRanks(SUPERVISOR)));
    if launcher.daemons.is_empty() {
        // On several machines each has such an agent, and an outer launcher usually starts those.
        let lacks_claim = |it: &String| {
            Variables::of_process(it).and_then(|it| (launcher.read)(&it)).as_ref() != Some(claim)
        };
        return ancestors.find(lacks_claim).filter(|_| claim.machines == Machines::One);
    }
    ancestors.find(|it| program_name(it).is_some_and(|name| COMMANDS.contains(&&*name)))
}

fn forwarded(pid: &str, launcher: &Launcher, machines: &Machines) -> Option<Vec<usize>> {
    let (daemon, Nearest { daemon: Daemon::OfRanks(name), handed_down }) = Nearest::above(pid)? else {
        return None;
    };
    let its_own =
        launcher.daemons.contains(&name).then(|| Variables::of_process(&daemon).unwrap_or_default())?;
    let is_other = |other: &&Launcher| {
        !(other.is_convention
            || [launcher.name, OUR_LAUNCHER].contains(&other.name)
            || IMITATIONS.contains(&(launcher.name, other.name)))
    };
    let task = |other: &Launcher| {
        let claim = (other.read)(&handed_down).filter(|it| Some(it) != (other.read)(&its_own).as_ref())?;
        let is_overwritten = claim.rank.name == "SLURM_PROCID" && its_own.has("SLURM_PROCID");
        let rank = rank_among_several(&claim)?;
        if is_overwritten { slurms_task(&handed_down, machines) } else { Some(rank) }
    };
    Some(LAUNCHERS.iter().rev().filter(is_other).filter_map(task).collect())
}

/// MPICH passes on all of a task's variables but its rank. Where they don't give that, its process id tells it from others.
fn slurms_task(variables: &Variables, machines: &Machines) -> Option<usize> {
    const TASK: &[&str] = &["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_GTIDS", "SLURM_TASK_PID"];
    let pid = variables.get("SLURM_TASK_PID")?;
    // All ranks must come to the same number.
    let task = Variables::of_process(pid)
        .filter(|it| *machines == Machines::One && it.all(TASK) == variables.all(TASK));
    let numbers =
        [variables.get("SLURM_GTIDS"), task.as_ref().and_then(|it| it.get("SLURM_PROCID")), Some(pid)];
    numbers.into_iter().find_map(|it| it?.parse().ok())
}
