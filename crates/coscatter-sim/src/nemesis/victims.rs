//! Whom a fault strikes.

use super::Kind;
use crate::agenda::{Draw, Pid};
use crate::job::Job;
use crate::net::Life;
use crate::scenario::FaultMix;
use coscatter_base::{Rank, Topology};

pub(super) fn leader(job: &Job, pid: Pid) -> Option<Rank> {
    job.processes[pid].node.as_ref()?.status().leader
}

/// Living processes: one that has a part to play, or its host, or several, or all.
pub(super) fn victims(job: &mut Job, kind: Kind, cued_by: Option<Pid>) -> Vec<Pid> {
    let living: Vec<Pid> =
        (0..job.processes.len()).filter(|&pid| job.net.ends[pid].life != Life::Dead).collect();
    if living.is_empty() || matches!(kind, Kind::Wipe | Kind::DiskFailure) {
        return living;
    }
    let (any, role) = (job.agenda.rng.pick(&living), job.agenda.rng.u32(..8));
    let topology = job.processes[any].roster.as_ref().map(|roster| roster.topology());
    let voters = topology.map_or(vec![Rank(0)], Topology::voters);
    let chosen = match role {
        0 => Some(job.newest(Rank(0))),
        1 => Some(job.agenda.rng.pick(&voters)).map(|voter| job.newest(voter)),
        2 => living.iter().find_map(|&pid| leader(job, pid)).map(|leader| job.newest(leader)),
        3 => topology
            .and_then(|topology| topology.parent(job.net.ends[any].rank))
            .map(|inner| job.newest(inner)),
        4 => job.net.machines[job.scenario.seeds[0]].residents.first().copied(),
        5 => None,
        _ => cued_by,
    };
    let chosen = chosen.filter(|pid| living.contains(pid)).unwrap_or(any);
    let is_alone = (job.scenario.fault_mix == FaultMix::Mild || job.scenario.fault_mix.is_timed())
        && kind != Kind::Reset;
    let mut victims = match job.agenda.rng.u32(..if is_alone { 7 } else { 10 }) {
        _ if kind == Kind::Usurp && job.agenda.rng.bool() => vec![chosen],
        0..5 => vec![chosen],
        5 | 6 => job.net.machines[job.net.ends[chosen].machine].residents.clone(),
        7 => living
            .iter()
            .copied()
            .filter(|&pid| voters.contains(&job.net.ends[pid].rank) && job.agenda.rng.bool())
            .collect(),
        8 => living.iter().copied().filter(|_| job.agenda.rng.one_in(3)).collect(),
        _ => living.clone(),
    };
    if kind == Kind::PowerLoss {
        let machines: Vec<usize> = victims.iter().map(|&pid| job.net.ends[pid].machine).collect();
        victims =
            living.iter().copied().filter(|&pid| machines.contains(&job.net.ends[pid].machine)).collect();
    }
    victims.retain(|pid| living.contains(pid));
    victims
}
