//! Starts a rank again, with what has become of its disk.

use super::Job;
use crate::agenda::{Draw, Pid};
use crate::disk::{Disk, Fate, Health};
use crate::judge::Witness;
use crate::mangle;
use crate::scenario::FaultMix;
use coscatter_base::{Rank, Round, Topology};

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
    // The machine may have the store of an earlier run. Its rank is refused, and then gets the empty one.
    let is_healthy = |it: &Witness| it.pid == old || (it.is_alive && it.committed > Round(0));
    let may_be_stale =
        job.scenario.fault_mix == FaultMix::Storm && job.scenario.seed % 4 == 3 && places.len() > 2;
    if let Some(other_run) = job.store_of_another_run
        && may_be_stale
        && stored
        && fate == Fate::Empty
        && !job.judge.may_have_forked
        && job.judge.losses.is_empty()
        && job.judge.witnesses.iter().all(is_healthy)
    {
        (disk, job.judge.may_have_forked) = (other_run(&job.scenario, rank), true);
    }
    if job.forger.is_some() && rng.one_in(3) {
        disk.image.saved = disk.image.saved.map(|saved| mangle::mutate(rng, &saved));
    }
    if job.scenario.moves.is_some_and(|every| job.processes.len().is_multiple_of(every)) {
        disk.image = disk.image.copied();
        job.judge.losses.copy(rank);
    }
    job.judge.losses.placed(&Topology::new(places));
    job.start(rank, machine, disk);
    if fate != Fate::Intact || !stored {
        job.lose_disk(rank, fate == Fate::Old && stored);
    }
}

/// Ends all processes, restores the stores of all ranks under a new name, and starts the job on them.
pub fn restore(job: &mut Job) {
    let name = job.processes.len() as u64;
    job.say(1, || format!("the job is restored as {name}"));
    (0..job.processes.len()).for_each(|pid| job.kill(pid));
    for rank in (0..job.scenario.size() as u32).map(Rank) {
        let old = job.newest(rank);
        let image = std::mem::take(&mut job.processes[old].disk).image.restored(name);
        job.start(rank, job.net.ends[old].machine, Disk::of(image));
    }
}
