//! What each kind of fault does to its victims.

use super::{Kind, Nemesis, Step};
use crate::agenda::{Draw, Pid, ms};
use crate::disk::{Fate, Health};
use crate::job::{Job, Process};
use crate::net::{Cut, Flaw};
use crate::scenario::FaultMix;
use coscatter_base::Rank;
use std::time::Duration;

impl Nemesis {
    pub(super) fn inflict(&mut self, job: &mut Job, kind: Kind, victims: &[Pid], lasts: Duration) {
        let fate = job.agenda.rng.pick(&self.fates);
        for &pid in victims.iter().filter(|_| kind == Kind::PowerLoss) {
            job.net.machines[job.net.ends[pid].machine].is_down = true;
        }
        for &pid in victims {
            let rng = &mut job.agenda.rng;
            let about = lasts
                - rng.any_scale(lasts.min(ms(300))) * u32::from(job.scenario.fault_mix != FaultMix::Single);
            match kind {
                Kind::Reset => reset(job, pid),
                Kind::Damage => job.to_damage = rng.u32(1..8),
                Kind::ShortPause | Kind::LongPause => {
                    job.set_paused(pid, true);
                    self.plan(job, lasts, Step::Resume(pid));
                }
                Kind::Crash | Kind::PowerLoss => {
                    // Of many ranks, mostly only some lose their disks.
                    let fate = if rng.u32(..victims.len() as u32) < 2 || rng.one_in(8) {
                        fate
                    } else {
                        Fate::Intact
                    };
                    let is_spared = job.scenario.fault_mix == FaultMix::Single && victims.len() > 1;
                    job.kill(pid);
                    self.plan(job, about, Step::Restart(pid, if is_spared { Fate::Intact } else { fate }));
                }
                Kind::FullRestart => {
                    let (fate, full) = (rng.pick(&[fate, Fate::Empty]), rng.up_to(ms(4000)));
                    job.kill(pid);
                    self.plan(
                        job,
                        about,
                        Step::Restart(pid, if pid == victims[0] { fate } else { Fate::Intact }),
                    );
                    self.plan(job, about, Step::Fill(job.net.ends[pid].rank, full));
                }
                Kind::Wipe => {
                    let fate = if rng.bool() { fate } else { Fate::Intact };
                    job.kill(pid);
                    self.plan(job, about, Step::Restart(pid, fate));
                }
                // A world of one has nobody to tell it that it has been replaced.
                Kind::Usurp | Kind::DuplicateRank if job.scenario.size() == 1 => {}
                Kind::DuplicateRank => {
                    let starts = rng.u32(1..5);
                    return self.duplicate_rank(job, job.net.ends[pid].rank, starts);
                }
                Kind::Usurp => {
                    let soon = rng.up_to(lasts);
                    if rng.bool() {
                        job.set_paused(pid, true);
                        self.plan(job, lasts, Step::Resume(pid));
                    } else {
                        self.cut(job, Kind::Partition, &[pid], lasts);
                    }
                    self.plan(job, soon, Step::Restart(pid, Fate::Empty));
                }
                Kind::BadDisk => {
                    let fails = job.scenario.fault_mix != FaultMix::Single && rng.bool();
                    self.spoil_disk(job, pid, if fails { Health::Failing } else { Health::Full }, about);
                }
                Kind::DiskFailure => return self.disk_failure(job, victims, lasts),
                Kind::Cut | Kind::Partition | Kind::Flaw | Kind::Choke => {
                    return self.cut(job, kind, victims, lasts);
                }
                Kind::SlowLink | Kind::SlowCores => {
                    let (machine, lag) = (job.net.ends[pid].machine, rng.pick(&[1, 2, 9]));
                    let slowed = &mut job.net.machines[machine];
                    if kind == Kind::SlowLink {
                        slowed.link_lag = lag;
                    } else {
                        (slowed.core_lag, slowed.turn) =
                            (lag, Some(job.scenario.hardware.turn * (1 + lag) / 2));
                    }
                    self.plan(job, lasts, Step::Recover(machine));
                }
            }
        }
    }

    fn disk_failure(&mut self, job: &mut Job, living: &[Pid], lasts: Duration) {
        let rng = &mut job.agenda.rng;
        let (lasts, failing, dying) =
            (lasts + rng.up_to(ms(4000)), rng.pick(&[2, 3, 4, 4]), rng.pick(&[0, 2, 4, 4]));
        let crash_at = rng.up_to(lasts + ms(100));
        for &pid in living {
            if job.agenda.rng.u32(..4) < failing {
                self.spoil_disk(job, pid, Health::Failing, lasts);
            }
            if job.agenda.rng.u32(..4) < dying {
                self.plan(job, crash_at, Step::Crash(pid));
            }
        }
    }

    pub(super) fn spoil_disk(&mut self, job: &mut Job, pid: Pid, health: Health, lasts: Duration) {
        job.processes[pid].disk.health = health;
        job.judge.bad_disks.insert(job.net.ends[pid].rank);
        if health == Health::Failing {
            job.judge.losses.fail(job.net.ends[pid].rank);
        }
        self.plan(job, lasts, Step::Mend(pid));
    }

    pub(super) fn duplicate_rank(&mut self, job: &mut Job, rank: Rank, starts: u32) {
        let (pid, seed) =
            (job.newest(rank), job.net.machines[job.scenario.seeds[0]].residents.first().copied());
        let rng = &mut job.agenda.rng;
        let (lasts, bystander) = (rng.up_to(ms(12_000)), rng.pick(&[None, None, seed]));
        let (gap, brief) = (rng.up_to(ms(4000)), rng.up_to(ms(5000)));
        match rng.u32(..6) {
            0 if starts > 0 => job.kill(pid),
            1 => {}
            2 => self.cut(job, Kind::Cut, &[pid], lasts),
            3 => self.cut(job, Kind::Partition, &[pid], lasts),
            _ => self.inflict(job, Kind::LongPause, &[pid], lasts),
        }
        self.inflict(job, Kind::LongPause, bystander.as_slice(), brief);
        if starts > 0 {
            self.plan(job, gap, Step::Rival(rank, starts - 1));
        }
    }

    fn cut(&mut self, job: &mut Job, kind: Kind, victims: &[Pid], lasts: Duration) {
        let (net, rng) = (&job.net, &mut job.agenda.rng);
        let mut near: Vec<usize> = victims.iter().map(|&pid| net.ends[pid].machine).collect();
        let is_one_path = matches!(kind, Kind::Cut | Kind::Flaw);
        near.truncate(if is_one_path { 1 } else { usize::MAX });
        let mut far: Vec<usize> = (0..net.machines.len()).filter(|machine| !near.contains(machine)).collect();
        if is_one_path {
            far.retain(|&machine| !net.machines[machine].residents.is_empty());
            // A detour needs a third host, and until the job has a roster there is none.
            let has_begun = job.processes.iter().all(|process| process.caller.has_joined);
            if far.is_empty() || (job.scenario.fault_mix == FaultMix::Mild && (far.len() < 2 || !has_begun)) {
                return;
            }
            far = vec![if rng.bool() { far[0] } else { rng.pick(&far) }];
        }
        let sides = if rng.bool() { [near, far] } else { [far, near] };
        let cut = Cut { sides, one_way: rng.one_in(3), refuses: rng.one_in(6) };
        if matches!(kind, Kind::Flaw | Kind::Choke) {
            let flaw = Flaw::any(rng, cut.clone());
            job.say(1, || format!("nemesis: {flaw:?}"));
            job.net.flaws.push(flaw);
        } else {
            job.say(1, || format!("nemesis: {cut:?}"));
            job.net.cuts.push(cut.clone());
        }
        self.plan(job, lasts, Step::Heal(cut));
    }
}

pub(super) fn mend(job: &mut Job, pid: Pid) {
    let rank = job.net.ends[pid].rank;
    job.processes[pid].disk.health = Health::Sound;
    let fails = |(other, process): (Pid, &Process)| {
        job.net.ends[other].rank == rank && process.disk.health == Health::Failing
    };
    if !job.processes.iter().enumerate().any(fails) {
        job.judge.losses.mend(rank);
    }
}

fn reset(job: &mut Job, pid: Pid) {
    let all = job.agenda.rng.bool();
    for peer in job.net.neighbours(pid) {
        if all || job.agenda.rng.one_in(3) {
            job.net.lose(&mut job.agenda, pid, peer, false);
        }
    }
}
