//! Chooses faults, aims them at ranks and moments, and undoes them again.

use crate::agenda::{Draw, Due, Pid, ms};
use crate::disk::{Disk, Fate, Health};
use crate::job::{Cue, Job};
use crate::mangle::{self, Forger};
use crate::net::{Cut, Life};
use crate::scenario::Weather;
use anyhow::{Result, ensure};
use coscatter_core::model::{Rank, Round, Time, Topology};
use std::time::Duration;

/// The bounds of docs/guarantees.md: on hearing of a death, of silence beyond the timeout, and so on.
const DEATH_BOUND: Duration = ms(1000);
const SILENCE_BOUND: Duration = ms(2000);
const ELECTION_BOUND: Duration = ms(2000);
const RESTART_BOUND: Duration = ms(5000);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Reset,
    Damage,
    ShortPause,
    Cut,
    Crash,
    PowerLoss,
    LongPause,
    Partition,
    /// A rank is started again while its older incarnation is only paused or cut off.
    Usurp,
    BadDisk,
    /// All ranks crash, and about half of them lose their disks.
    Wipe,
    /// A rank is started several times, and each process is held up soon after its start.
    Feud,
}

const MILD: [Kind; 4] = [Kind::Reset, Kind::Damage, Kind::ShortPause, Kind::Cut];
const DOWN: [Kind; 4] = [Kind::Crash, Kind::Crash, Kind::PowerLoss, Kind::LongPause];
const OTHER: [Kind; 5] = [Kind::Crash, Kind::Partition, Kind::Usurp, Kind::BadDisk, Kind::PowerLoss];

#[derive(Debug)]
enum Step {
    /// Waits for a cue, and then strikes.
    Aim,
    Strike(Option<Pid>),
    Start(Rank),
    Restart(Pid, Fate),
    /// Holds up the rank's newest process, and then starts this many more in turn.
    Feud(Rank, u32),
    Rival(Rank, u32),
    Resume(Pid),
    Heal(Cut),
    Mend(Pid),
    /// All but these ranks must have heard of a failure after this round that names one of them.
    ExpectBlame(Vec<Rank>, Round),
    /// The count of failed rounds must have passed this one.
    ExpectFailure(u64),
    /// The count of recoveries must have passed this one.
    ExpectCommit(u64),
}

pub struct Nemesis {
    kinds: Vec<Kind>,
    fates: Vec<Fate>,
    left: u32,
    pub struck: u32,
    steps: Vec<(Time, Step)>,
    /// When to strike if the cue has not come.
    impatient_at: Option<Time>,
}

impl Nemesis {
    pub fn new(job: &mut Job) -> Nemesis {
        let (scenario, rng) = (job.scenario.clone(), &mut job.agenda.rng);
        let all = match scenario.weather {
            Weather::Mild => MILD.to_vec(),
            Weather::Disaster => vec![Kind::Wipe],
            Weather::Feud => {
                [&[Kind::Feud; 5][..], &[Kind::Crash, Kind::LongPause, Kind::Partition]].concat()
            }
            Weather::Single if scenario.is_stored() => [&DOWN[..], &[Kind::BadDisk]].concat(),
            Weather::Single => DOWN.to_vec(),
            _ => [&MILD[..], &DOWN, &OTHER].concat(),
        };
        let kinds = (0..rng.u32(1..8)).map(|_| rng.pick(&all)).collect();
        let lossy = [Fate::Intact, Fate::Empty, Fate::Old, Fate::Damaged];
        let fates = vec![Fate::Intact, rng.pick(&lossy), rng.pick(&lossy)];
        let fates = match scenario.weather {
            Weather::Disaster => lossy[1..].to_vec(),
            _ if rng.one_in(3) => vec![Fate::Intact],
            _ => fates,
        };
        let mut nemesis =
            Nemesis { kinds, fates, left: scenario.faults, struck: 0, steps: Vec::new(), impatient_at: None };
        job.net.fickle =
            matches!(scenario.weather, Weather::Storm | Weather::Feud | Weather::Hostile) && rng.bool();
        job.forger = (scenario.weather == Weather::Hostile).then(|| Forger::new(rng, scenario.size() as u32));
        job.judge.losses.placed(&Topology::new(&scenario.places));
        let (spread, mut at) = (rng.any_scale(ms(1000)), Duration::ZERO);
        for rank in 0..scenario.size() as u32 {
            at += job.agenda.rng.up_to(spread / scenario.size() as u32);
            nemesis.plan(job, at, Step::Start(Rank(rank)));
        }
        at += if job.agenda.rng.one_in(4) {
            Duration::ZERO
        } else {
            job.agenda.rng.up_to(job.habits.think * 3)
        };
        nemesis.plan(job, at, Step::Aim);
        nemesis
    }

    /// Whether all faults have struck, and all have been undone.
    pub fn is_done(&self) -> bool {
        self.steps.is_empty() && self.impatient_at.is_none()
    }

    fn plan(&mut self, job: &mut Job, delay: Duration, step: Step) {
        self.steps.push((job.agenda.now + delay, step));
        job.agenda.after(delay, Due::Nemesis);
    }

    pub fn attend(&mut self, job: &mut Job) -> Result<()> {
        let now = job.agenda.now;
        if self.impatient_at.take_if(|at| *at <= now || job.cued_by.is_some()).is_some() {
            let hardware = job.scenario.hardware;
            let delay = job.agenda.rng.any_scale(4 * (hardware.sync + hardware.latency));
            let (cued_by, _) = (job.cued_by.take(), job.awaited.take());
            self.plan(job, delay, Step::Strike(cued_by));
        }
        while let Some(at) = self.steps.iter().position(|(at, _)| *at <= now) {
            let step = self.steps.remove(at).1;
            job.say(1, || format!("nemesis: {step:?}"));
            self.take(job, step)?;
        }
        Ok(())
    }

    fn take(&mut self, job: &mut Job, step: Step) -> Result<()> {
        match step {
            Step::Aim if self.left == 0 || job.judge.is_closed => {}
            Step::Aim => self.aim(job),
            Step::Strike(cued_by) => self.strike(job, cued_by),
            Step::Start(rank) => {
                let disk = Disk::empty(&mut job.agenda.rng);
                job.start(rank, job.scenario.places[rank.index()], disk);
            }
            Step::Restart(pid, fate) => restart(job, pid, fate, true),
            Step::Feud(rank, left) => self.feud(job, rank, left),
            Step::Rival(rank, left) => {
                restart(job, job.newest(rank), Fate::Empty, true);
                let delay = job.agenda.rng.any_scale(ms(500));
                self.plan(job, delay, Step::Feud(rank, left));
            }
            Step::Resume(pid) => job.set_paused(pid, false),
            Step::Heal(cut) => job.net.heal(job.agenda.now, &cut),
            Step::Mend(pid) => job.processes[pid].disk.health = Health::Sound,
            Step::ExpectBlame(victims, after) => expect_blame(job, &victims, after)?,
            Step::ExpectFailure(before) => {
                ensure!(job.judge.failures > before, "a full disk has failed no round")
            }
            Step::ExpectCommit(before) => {
                ensure!(job.judge.recoveries > before, "promise 9: no commit within {RESTART_BOUND:?}");
            }
        }
        Ok(())
    }

    fn aim(&mut self, job: &mut Job) {
        use Cue::*;
        // The time bounds are for a job that is running.
        if job.scenario.weather == Weather::Single && job.judge.witnesses.iter().any(|it| it.committed.0 == 0)
        {
            return self.plan(job, ms(500), Step::Aim);
        }
        let (rng, size) = (&mut job.agenda.rng, job.scenario.size() as u32);
        let cue = rng.pick(&[Bulk, Bulk, Control, Post, Save, Save, Save, Seal, Load, Ledger, Roster]);
        let cue = if job.scenario.weather == Weather::Disaster { Ledger } else { cue };
        let most = rng.pick(&[1, size, 4 * size]);
        job.awaited = Some((cue, rng.u32(..most)));
        let patience = rng.up_to(2 * job.habits.think);
        self.impatient_at = Some(job.agenda.now + patience);
        job.agenda.after(patience, Due::Nemesis);
    }

    fn strike(&mut self, job: &mut Job, cued_by: Option<Pid>) {
        let (kind, weather, timeout) =
            (job.agenda.rng.pick(&self.kinds), job.scenario.weather, job.scenario.timeout);
        let victims = victims(job, kind, cued_by);
        let rng = &mut job.agenda.rng;
        let mut lasts = match kind {
            Kind::Reset | Kind::Damage => Duration::ZERO,
            Kind::ShortPause => rng.up_to(timeout).max(timeout * rng.u32(..2) * 99 / 100),
            Kind::LongPause | Kind::Cut | Kind::Partition => rng.up_to(3 * timeout),
            _ if rng.bool() => rng.up_to(2 * timeout),
            _ => rng.any_scale(ms(500)),
        };
        if weather == Weather::Single {
            lasts = self.expect(job, kind, &victims);
        }
        job.say(1, || {
            format!(
                "nemesis: {kind:?} on {:?} for {lasts:?}",
                victims.iter().map(|&pid| job.name(pid)).collect::<Vec<_>>()
            )
        });
        self.inflict(job, kind, &victims, lasts);
        (self.left, self.struck) = (self.left - 1, self.struck + 1);
        let rng = &mut job.agenda.rng;
        let next = match weather {
            Weather::Mild if lasts.is_zero() => rng.any_scale(timeout),
            // A detour or a healed link must have been found before the next fault counts as a single one.
            Weather::Mild => lasts + timeout + ms(3000),
            Weather::Single => lasts + RESTART_BOUND,
            _ => rng.pick(&[Duration::ZERO, lasts, lasts, 2 * timeout]) + rng.any_scale(timeout / 4),
        };
        self.plan(job, next, Step::Aim);
    }

    /// Plans the checks of the time bounds, and says how long the fault lasts.
    fn expect(&mut self, job: &mut Job, kind: Kind, victims: &[Pid]) -> Duration {
        let ranks: Vec<Rank> = victims.iter().map(|&pid| job.net.ends[pid].rank).collect();
        let leads = |&pid: &Pid| leader(job, pid) == Some(job.net.ends[pid].rank);
        let election = if victims.iter().any(leads) { ELECTION_BOUND } else { Duration::ZERO };
        let bound =
            election + if kind == Kind::Crash { DEATH_BOUND } else { job.scenario.timeout + SILENCE_BOUND };
        let lasts = if kind == Kind::BadDisk {
            self.plan(job, RESTART_BOUND, Step::ExpectFailure(job.judge.failures));
            RESTART_BOUND
        } else if job.agenda.rng.one_in(3) {
            job.agenda.rng.any_scale(bound)
        } else {
            let decided = job.judge.witnesses.iter().map(|witness| witness.decided).max().unwrap_or_default();
            self.plan(job, bound, Step::ExpectBlame(ranks, decided));
            bound + job.agenda.rng.any_scale(ms(2000))
        };
        // The round that is open may still commit, without showing that the job has recovered.
        self.plan(
            job,
            lasts + RESTART_BOUND,
            Step::ExpectCommit(
                job.judge.recoveries + u64::from(matches!(kind, Kind::LongPause | Kind::BadDisk)),
            ),
        );
        lasts
    }

    fn inflict(&mut self, job: &mut Job, kind: Kind, victims: &[Pid], lasts: Duration) {
        let fate = job.agenda.rng.pick(&self.fates);
        for &pid in victims.iter().filter(|_| kind == Kind::PowerLoss) {
            job.net.machines[job.net.ends[pid].machine].is_down = true;
        }
        for &pid in victims {
            let rng = &mut job.agenda.rng;
            let about = lasts
                - rng.any_scale(lasts.min(ms(300))) * u32::from(job.scenario.weather != Weather::Single);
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
                    let is_spared = job.scenario.weather == Weather::Single && victims.len() > 1;
                    job.kill(pid);
                    self.plan(job, about, Step::Restart(pid, if is_spared { Fate::Intact } else { fate }));
                }
                Kind::Wipe => {
                    let fate = if rng.bool() { fate } else { Fate::Intact };
                    job.kill(pid);
                    self.plan(job, about, Step::Restart(pid, fate));
                }
                // A world of one has nobody to tell it that it has been replaced.
                Kind::Usurp | Kind::Feud if job.scenario.size() == 1 => {}
                Kind::Feud => {
                    let starts = rng.u32(1..5);
                    return self.feud(job, job.net.ends[pid].rank, starts);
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
                    let fails = job.scenario.weather != Weather::Single && rng.bool();
                    job.processes[pid].disk.health = if fails { Health::Failing } else { Health::Full };
                    job.judge.bad_disks.insert(job.net.ends[pid].rank);
                    self.plan(job, about, Step::Mend(pid));
                }
                Kind::Cut | Kind::Partition => return self.cut(job, kind, victims, lasts),
            }
        }
    }

    fn feud(&mut self, job: &mut Job, rank: Rank, starts: u32) {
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
        near.truncate(if kind == Kind::Cut { 1 } else { usize::MAX });
        let mut far: Vec<usize> = (0..net.machines.len()).filter(|machine| !near.contains(machine)).collect();
        if kind == Kind::Cut {
            far.retain(|&machine| !net.machines[machine].residents.is_empty());
            // A detour needs a third host, and until the job has a roster there is none.
            let has_begun = job.processes.iter().all(|process| process.caller.has_joined);
            if far.is_empty() || (job.scenario.weather == Weather::Mild && (far.len() < 2 || !has_begun)) {
                return;
            }
            far = vec![if rng.bool() { far[0] } else { rng.pick(&far) }];
        }
        let sides = if rng.bool() { [near, far] } else { [far, near] };
        let cut = Cut { sides, one_way: rng.one_in(3), refuses: rng.one_in(6) };
        job.say(1, || format!("nemesis: {cut:?}"));
        job.net.cuts.push(cut.clone());
        self.plan(job, lasts, Step::Heal(cut));
    }
}

fn leader(job: &Job, pid: Pid) -> Option<Rank> {
    job.processes[pid].node.as_ref()?.status().leader
}

/// Living processes: one that has a part to play, or its host, or several, or all.
fn victims(job: &mut Job, kind: Kind, cued_by: Option<Pid>) -> Vec<Pid> {
    let living: Vec<Pid> =
        (0..job.processes.len()).filter(|&pid| job.net.ends[pid].life != Life::Dead).collect();
    if living.is_empty() || kind == Kind::Wipe {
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
    let is_alone = matches!(job.scenario.weather, Weather::Mild | Weather::Single) && kind != Kind::Reset;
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

fn reset(job: &mut Job, pid: Pid) {
    let all = job.agenda.rng.bool();
    for peer in job.net.neighbours(pid) {
        if all || job.agenda.rng.one_in(3) {
            job.net.lose(&mut job.agenda, pid, peer, false);
        }
    }
}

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

fn expect_blame(job: &Job, victims: &[Rank], after: Round) -> Result<()> {
    for (rank, witness) in
        (0..).map(Rank).zip(&job.judge.witnesses).filter(|(rank, _)| !victims.contains(rank))
    {
        let process = &job.processes[witness.pid];
        let (Some(node), Some(roster)) = (&process.node, &process.roster) else { continue };
        let (voters, status) = (roster.topology().voters(), node.status());
        if 2 * voters.iter().filter(|voter| !victims.contains(voter)).count() > voters.len() {
            let has_heard =
                witness.blame.is_some_and(|(round, blamed)| round > after && victims.contains(&blamed));
            ensure!(
                has_heard,
                "time bound: rank {rank} has heard of no failure that names {victims:?}: {status}"
            );
        } else {
            let names = status.waiting_for().iter().any(|named| victims.contains(named));
            ensure!(names, "time bound: rank {rank} does not name any of {victims:?}: {status}");
        }
    }
    Ok(())
}
