//! Chooses faults, aims them at ranks and moments, and undoes them again.

mod bounds;
mod callers;
mod crash_in_recovery;
mod drain;
mod faults;
pub(crate) mod launcher;
mod moves;
mod partition;
mod spares;
mod victims;

use crate::agenda::{Draw, Due, Pid, ms};
use crate::disk::{Disk, Fate, Health};
use crate::job::{Cue, Job, restart};
use crate::mangle::Forger;
use crate::net::Cut;
use crate::scenario::{FaultMix, Inputs};
use anyhow::Result;
use bounds::{Recovery, expect_blame};
use coscatter_base::{Rank, Round, Time, Topology};
use crash_in_recovery::Chain;
use faults::mend;
use std::time::Duration;
use victims::victims;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Reset,
    Damage,
    ShortPause,
    Cut,
    /// A path loses many packets, or all long ones.
    Flaw,
    /// The same for all paths of some machines.
    Choke,
    SlowLink,
    SlowCores,
    Crash,
    PowerLoss,
    LongPause,
    Partition,
    /// A rank is started again while its older incarnation is only paused or cut off.
    Usurp,
    BadDisk,
    /// Ranks crash, and come back on disks that are full for a while.
    FullRestart,
    /// All ranks crash, and about half of them lose their disks.
    Wipe,
    /// A rank is started several times, and each process is held up soon after its start.
    DuplicateRank,
    /// All disks fail, or most, and their ranks may crash before they are mended.
    DiskFailure,
}

const MILD: [Kind; 7] =
    [Kind::Reset, Kind::Damage, Kind::ShortPause, Kind::Cut, Kind::Flaw, Kind::SlowLink, Kind::SlowCores];
const DOWN: [Kind; 4] = [Kind::Crash, Kind::Crash, Kind::PowerLoss, Kind::LongPause];
const OTHER: [Kind; 7] = [
    Kind::Crash,
    Kind::Partition,
    Kind::Usurp,
    Kind::BadDisk,
    Kind::FullRestart,
    Kind::PowerLoss,
    Kind::Choke,
];

#[derive(Debug)]
enum Step {
    /// Waits for a cue, and then strikes.
    Aim,
    Strike(Option<Pid>),
    Start(Rank),
    Restart(Pid, Fate),
    /// Fills the disk of the rank's newest process for so long.
    Fill(Rank, Duration),
    /// Holds up the rank's newest process, and then starts this many more in turn.
    DuplicateRank(Rank, u32),
    Rival(Rank, u32),
    /// Restarts the last rank of the chain.
    Return(Chain),
    Crash(Pid),
    Resume(Pid),
    Heal(Cut),
    /// This machine's link and cores are as quick as ever again.
    Recover(usize),
    Mend(Pid),
    /// All but these ranks must have heard of a failure after this round that names one of them.
    ExpectBlame(Vec<Rank>, Round),
    ExpectNamed(Chain, Round),
    /// The count of failed rounds must have passed this one.
    ExpectFailure(bounds::Counts),
    /// Waits until a round has committed after this one, which ends a partition's excuse.
    Reunite(Round),
    /// The next fault is aimed only once this has been seen.
    ExpectCommit(Recovery),
    Caller(callers::Errand),
    /// The spares offer themselves.
    Offer,
}

pub struct Nemesis {
    kinds: Vec<Kind>,
    fates: Vec<Fate>,
    left: u32,
    pub struck: u32,
    steps: Vec<(Time, Step)>,
    /// When to strike if the cue has not come.
    impatient_at: Option<Time>,
    /// The deaths that the next strike follows.
    chain: Chain,
    episode: Option<spares::Episode>,
    story: Option<moves::Story>,
}

impl Nemesis {
    pub fn new(job: &mut Job) -> Nemesis {
        let (scenario, rng) = (job.scenario.clone(), &mut job.agenda.rng);
        let all = match scenario.fault_mix {
            FaultMix::Mild => MILD.to_vec(),
            FaultMix::Partition => vec![Kind::Partition],
            FaultMix::Disaster => vec![Kind::Wipe],
            FaultMix::DuplicateRank => {
                [&[Kind::DuplicateRank; 5][..], &[Kind::Crash, Kind::LongPause, Kind::Partition]].concat()
            }
            FaultMix::DiskFailure => [&[Kind::DiskFailure; 6][..], &OTHER, &[Kind::LongPause]].concat(),
            FaultMix::Single if scenario.is_stored() => [&DOWN[..], &[Kind::BadDisk]].concat(),
            FaultMix::Single => DOWN.to_vec(),
            _ => [&MILD[..], &DOWN, &OTHER].concat(),
        };
        let kinds = (0..rng.u32(1..8)).map(|_| rng.pick(&all)).collect();
        let lossy = [Fate::Intact, Fate::Empty, Fate::Old, Fate::Damaged];
        let fates = vec![Fate::Intact, rng.pick(&lossy), rng.pick(&lossy)];
        let fates = match scenario.fault_mix {
            FaultMix::Disaster => lossy[1..].to_vec(),
            _ if rng.one_in(3) => vec![Fate::Intact],
            _ => fates,
        };
        let mut nemesis = Nemesis {
            kinds,
            fates,
            left: scenario.faults,
            struck: 0,
            steps: Vec::new(),
            impatient_at: None,
            chain: Chain::default(),
            episode: None,
            story: None,
        };
        job.net.fickle =
            matches!(scenario.fault_mix, FaultMix::Storm | FaultMix::DuplicateRank | FaultMix::Hostile)
                && rng.bool();
        job.forger =
            (scenario.fault_mix == FaultMix::Hostile).then(|| Forger::new(rng, scenario.size() as u32));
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
            job.say(1 + u8::from(matches!(step, Step::Offer)), || format!("nemesis: {step:?}"));
            self.take(job, step)?;
        }
        Ok(())
    }

    fn take(&mut self, job: &mut Job, step: Step) -> Result<()> {
        match step {
            Step::Aim if self.left == 0 || job.judge.is_closed => {}
            Step::Aim => self.aim(job),
            Step::Strike(cued_by) if job.scenario.fault_mix == FaultMix::CrashInRecovery => {
                self.shake(job, cued_by)
            }
            Step::Strike(_) if job.scenario.fault_mix == FaultMix::Partition => self.partition(job),
            Step::Strike(_) if job.scenario.fault_mix.has_takeovers() => self.lose_hosts(job),
            Step::Offer if self.story.is_some() => self.tell_story(job)?,
            Step::Offer => self.offer_spares(job)?,
            Step::Strike(cued_by) => self.strike(job, cued_by),
            Step::Start(rank) => {
                let disk = Disk::empty(&mut job.agenda.rng);
                job.start(rank, job.scenario.places[rank.index()], disk);
            }
            Step::Restart(pid, fate) => restart(job, pid, fate, true),
            Step::Fill(rank, lasts) => self.spoil_disk(job, job.newest(rank), Health::Full, lasts),
            Step::DuplicateRank(rank, left) => self.duplicate_rank(job, rank, left),
            Step::Rival(rank, left) => {
                restart(job, job.newest(rank), Fate::Empty, true);
                let delay = job.agenda.rng.any_scale(ms(500));
                self.plan(job, delay, Step::DuplicateRank(rank, left));
            }
            Step::Return(chain) => self.bring_back(job, chain),
            Step::Crash(pid) => {
                let lasts = job.agenda.rng.any_scale(ms(500));
                job.kill(pid);
                self.plan(job, lasts, Step::Restart(pid, Fate::Intact));
            }
            Step::Resume(pid) => job.set_paused(pid, false),
            Step::Heal(cut) => job.net.heal(job.agenda.now, &cut),
            Step::Recover(machine) => {
                let machine = &mut job.net.machines[machine];
                (machine.link_lag, machine.core_lag, machine.turn) = (0, 0, None);
            }
            Step::Mend(pid) => mend(job, pid),
            Step::ExpectBlame(victims, after) => expect_blame(job, &victims, after)?,
            Step::ExpectNamed(chain, after) => chain.expect_named(job, after)?,
            Step::ExpectFailure(before) => before.expect_failure(job)?,
            Step::Reunite(after) => self.reunite(job, after),
            Step::ExpectCommit(recovery) => self.check_recovery(job, recovery)?,
            Step::Caller(errand) => self.run_errand(job, errand)?,
        }
        Ok(())
    }

    fn aim(&mut self, job: &mut Job) {
        use Cue::*;
        // The time bounds are for a job that is running.
        if job.scenario.fault_mix.is_timed() && job.judge.witnesses.iter().any(|it| it.committed.0 == 0) {
            return self.plan(job, ms(500), Step::Aim);
        }
        let (rng, size) = (&mut job.agenda.rng, job.scenario.size() as u32);
        let cue = rng.pick(&[Bulk, Bulk, Control, Post, Save, Save, Save, Seal, Load, CommitState, Roster]);
        let cue = if job.scenario.fault_mix == FaultMix::Disaster { CommitState } else { cue };
        let most = rng.pick(&[1, size, 4 * size]);
        // Such a round has a frame or more for each bucket of each rank, and is to be struck anywhere among them.
        let is_deep =
            matches!(job.scenario.inputs, Inputs::ManyBuckets | Inputs::BeyondBudget) && !rng.one_in(4);
        let (cue, most) = if is_deep { (Bulk, 80 * size * size) } else { (cue, most) };
        job.awaited = Some((cue, rng.u32(..most)));
        let patience = rng.up_to(2 * job.habits.think) + job.habits.think * 2 * u32::from(is_deep);
        self.impatient_at = Some(job.agenda.now + patience);
        job.agenda.after(patience, Due::Nemesis);
    }

    fn strike(&mut self, job: &mut Job, cued_by: Option<Pid>) {
        let (kind, fault_mix, timeout) =
            (job.agenda.rng.pick(&self.kinds), job.scenario.fault_mix, job.scenario.timeout);
        let victims = victims(job, kind, cued_by);
        let rng = &mut job.agenda.rng;
        let mut lasts = match kind {
            Kind::Reset | Kind::Damage => Duration::ZERO,
            Kind::ShortPause => rng.up_to(timeout).max(timeout * rng.u32(..2) * 99 / 100),
            Kind::LongPause | Kind::Cut | Kind::Partition | Kind::SlowLink | Kind::SlowCores => {
                rng.up_to(3 * timeout)
            }
            Kind::Flaw | Kind::Choke => rng.up_to(3 * timeout + ms(15_000)),
            _ if rng.bool() => rng.up_to(2 * timeout),
            _ => rng.any_scale(ms(500)),
        };
        if fault_mix == FaultMix::Single {
            lasts = self.expect(job, kind, &victims);
        } else if job.habits.out_of_step {
            let ranks = Vec::from_iter(victims.iter().map(|&pid| job.net.ends[pid].rank));
            let longer = job.agenda.rng.any_scale(timeout);
            self.put_out_of_step(job, &ranks, lasts + longer);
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
        let next = match fault_mix {
            FaultMix::Mild if lasts.is_zero() => rng.any_scale(timeout),
            // A detour or a healed link must have been found before the next fault counts as a single one.
            FaultMix::Mild => lasts + timeout + ms(3000),
            FaultMix::Single => return,
            _ => rng.pick(&[Duration::ZERO, lasts, lasts, 2 * timeout]) + rng.any_scale(timeout / 4),
        };
        self.plan(job, next, Step::Aim);
    }
}
