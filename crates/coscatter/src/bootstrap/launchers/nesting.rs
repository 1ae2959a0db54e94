//! Picks the innermost launcher. Variables alone don't tell: `sbatch` and `srun` pass on those of the rank that called
//! them, and a job that believed those would fall apart into worlds of one.
//!
//! The rule looks at the environment that the nearest daemon handed down. A claim that was made further down is
//! innermost, and next comes the daemon's own. Any other was only passed on, and does not count. The table's order
//! decides what this leaves open. A wrong choice among larger worlds forms none, since some rank is missing or there
//! twice. Worlds of one would each give a wrong sum, so a claim to be alone must have no rival.

use super::claim::{Claim, Variables};
use super::daemon::{Daemon, Nearest};
use super::known::{LAUNCHED_RANK, LAUNCHERS, Launcher, OURS};

pub(super) struct Innermost {
    pub launcher: &'static Launcher,
    pub claim: Claim,
    /// If the claim is to be alone: a launcher that may have started this process as one of several, and its variable.
    pub rival: Option<(&'static str, &'static str)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// It was made below the nearest daemon, or nothing shows where.
    Below,
    Daemon,
    PassedOn,
}

impl Innermost {
    pub fn find(variables: &Variables, nearest: Option<&Nearest>) -> Option<Innermost> {
        let handed_down = handed_down(variables, nearest);
        let read = |launcher: &'static Launcher| {
            let claim = (launcher.read)(variables)?;
            let is_handed_down = handed_down.is_some_and(|it| (launcher.read)(it).as_ref() == Some(&claim));
            let origin = match (is_handed_down, is_of(launcher, nearest)) {
                (false, _) => Origin::Below,
                (true, true) => Origin::Daemon,
                (true, false) => Origin::PassedOn,
            };
            (origin != Origin::PassedOn).then_some((origin, launcher, claim))
        };
        let all: Vec<_> = LAUNCHERS.iter().filter_map(read).collect();
        // Such a copy says nothing new, and the launcher's own variables say more about the job.
        let is_copy = |launcher: &Launcher, claim: &Claim| {
            launcher.is_convention
                && all.iter().any(|(_, other, its)| !other.is_convention && its.agrees(claim))
        };
        let claims = || all.iter().filter(|(_, launcher, claim)| !is_copy(launcher, claim));
        let (_, launcher, claim) = claims().min_by_key(|(origin, ..)| *origin)?;
        let is_rival = |other: &Launcher, its: &Claim| {
            // Most launchers of one process set `PMIX_RANK=0` too.
            let says_nothing = other.is_convention && its.size.is_none() && its.rank.value == "0";
            // Had it started this process, its daemon would be the nearest.
            let is_outer = is_of(launcher, nearest) && !other.daemons.is_empty();
            !(its.is_alone() || says_nothing || is_outer)
        };
        let rival = claims().find(|(_, other, its)| claim.is_alone() && is_rival(other, its));
        let rival = rival.map(|(_, other, its)| (other.name, its.rank.name));
        Some(Innermost { launcher, claim: claim.clone(), rival })
    }
}

/// Whether `coscatter run` has marked this process, and no other launcher has merely passed the mark on.
pub(super) fn is_marked_by_ours(variables: &Variables, nearest: Option<&Nearest>) -> bool {
    let passed_on =
        nearest.filter(|_| !is_of(&OURS, nearest)).and_then(|it| it.handed_down.get(LAUNCHED_RANK));
    variables.has(LAUNCHED_RANK) && passed_on != variables.get(LAUNCHED_RANK)
}

fn is_of(launcher: &Launcher, nearest: Option<&Nearest>) -> bool {
    nearest.is_some_and(|it| matches!(it.daemon, Daemon::OfRanks(name) if launcher.daemons.contains(&name)))
}

/// What the nearest daemon handed down, if that can be read, and still holds. A process title is written over it.
/// And where the daemon's own rank has been unset, a launcher without a known daemon is at work, whose variables may
/// equal the old ones by chance.
fn handed_down<'a>(variables: &Variables, nearest: Option<&'a Nearest>) -> Option<&'a Variables> {
    let Nearest { daemon, handed_down } = nearest?;
    let mut own = LAUNCHERS.iter().filter(|it| is_of(it, nearest)).filter_map(|it| (it.read)(handed_down));
    (*daemon == Daemon::OfScript || own.any(|claim| variables.has(claim.rank.name))).then_some(handed_down)
}
