//! Starts a rank again, with what has become of its disk.

use super::Job;
use crate::agenda::{Draw, Pid};
use crate::disk::{Disk, Fate, Health};
use crate::mangle;
use coscatter_core::model::Topology;

/// Starts `old`'s rank again, unless that has been done. A living `old` keeps its disk.
pub fn restart(job: &mut Job, old: Pid, fate: Fate, may_move: bool) {
    let (rank, mut machine) = (job.net.ends[old].rank, job.net.ends[old].machine);
    if job.newest(rank) != old {
        return;
    }
    let mut places: Vec<usize> = job.judge.witnesses.iter().map(|it| job.net.ends[it.pid].machine).collect();
    let (rng, stored) = (&mut job.agenda.rng, job.scenario.is_stored());
    // A seed must stay within reach.
    let is_needed =
        machine == job.scenario.seeds[0] && places.iter().filter(|&&it| it == machine).count() == 1;
    let elsewhere = rng.u32(..job.net.machines.len() as u32) as usize;
    if may_move && !is_needed && !job.net.machines[elsewhere].is_down && rng.one_in(4) {
        (machine, places[rank.index()]) = (elsewhere, elsewhere);
    }
    let is_locked = job.processes[old].node.is_some();
    let mut disk = if is_locked { Disk::empty(rng) } else { std::mem::take(&mut job.processes[old].disk) };
    disk.health = Health::Sound;
    disk.suffer(rng, fate);
    if job.forger.is_some() && rng.one_in(3) {
        disk.image.saved = disk.image.saved.map(|saved| mangle::mutate(rng, &saved));
    }
    job.judge.losses.placed(&Topology::new(places));
    job.start(rank, machine, disk);
    if fate != Fate::Intact || !stored {
        job.lose_disk(rank, fate == Fate::Old && stored);
    }
}
