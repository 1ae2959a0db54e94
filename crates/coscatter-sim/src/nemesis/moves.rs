//! Moves that are called off, fail, overlap, or are followed by a host's return. Every machine has a launcher, and nobody
//! steps in.
//!
//! Invariant: each story ends, with commits, and with no lost block. No launcher is granted ranks without a cause, nor
//! unless most voters stay: those that no launcher is replacing, and that were not lost before it asked.

use super::drain::Drain;
use super::launcher::{Launcher, Mishap, Voters};
use super::spares::{OFFER_GAP, new_spare};
use super::{Nemesis, Step};
use crate::agenda::{Draw, ms};
use crate::job::Job;
use anyhow::{Result, ensure};
use coscatter_base::{Rank, Roster, Round, Time};
use coscatter_control::{Offer, Process, Purpose};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plot {
    CalledOff,
    SpareDies,
    ShareFails,
    HolderDiesInDrain,
    DrainedHostReturns,
    AbsorbedHostReturns,
    AbsorberReboots,
    ReturnAfterLoss,
    DrainAfterLoss,
    LossInReturn,
    LossInDrain,
    TwoReturn,
}

/// A step of a plot. Each waits until it is done.
#[derive(Clone, Copy, Debug)]
enum Act {
    /// A drain's command reaches one voter, once.
    Whisper,
    DrainUntilGrant,
    DrainUntilExit,
    Crash(usize),
    /// A crash after which the machine's ports are silent.
    Unplug(usize),
    Wait(Duration),
    /// Its link or its cores are a third as quick until the rest.
    Slow(usize),
    AwaitCommit,
    /// The machine runs its command again.
    Return(usize),
    /// The last launcher that has started gets a lease.
    AwaitGrant,
    /// A machine that has absorbed ranks starts again, with only its own.
    RebootAbsorber,
    /// All leases and drains run out.
    Rest,
}

pub(super) struct Story {
    plot: Plot,
    acts: VecDeque<Act>,
    /// The machine that is lost beside the drain or the return.
    lost: Option<usize>,
    /// By rank, as the story began.
    places: Vec<usize>,
    launchers: Vec<Launcher>,
    voters: Voters,
    drain: Drain,
    mishap: Option<Mishap>,
    /// Since the last disturbance: the first round that can have begun, and the time.
    after: (Round, Time),
    /// When the last act was done.
    acted_at: Time,
    deadline: Time,
}

impl Nemesis {
    pub(super) fn begin_story(&mut self, job: &mut Job, roster: &Roster) {
        let topology = roster.topology();
        let places = Vec::from_iter(topology.ranks().map(|rank| job.net.ends[job.newest(rank)].machine));
        let rank = Rank(job.agenda.rng.u32(..places.len() as u32));
        let [victim, holder] = [rank, topology.partner(rank).unwrap_or(rank)].map(|it| places[it.index()]);
        let can_lack = |machines: &[usize]| {
            let voters = topology.voters();
            2 * voters.iter().filter(|it| machines.contains(&places[it.index()])).count() < voters.len()
        };
        // The job can do without it, and if possible not without the victim as well.
        let mut others = Vec::from_iter(places.iter().copied().filter(|&it| it != victim && can_lack(&[it])));
        job.agenda.rng.shuffle(&mut others);
        let other = others.into_iter().min_by_key(|&it| can_lack(&[victim, it])).unwrap_or(victim);
        use {Act::*, Plot::*};
        let plots = [
            CalledOff,
            SpareDies,
            ShareFails,
            HolderDiesInDrain,
            DrainedHostReturns,
            AbsorbedHostReturns,
            AbsorberReboots,
        ];
        let overlaps = [ReturnAfterLoss, DrainAfterLoss, LossInReturn, LossInDrain, TwoReturn];
        let plots = if other != victim && job.agenda.rng.bool() { &overlaps[..] } else { &plots };
        let plot = match job.agenda.rng.pick(plots) {
            _ if !can_lack(&[victim]) => CalledOff,
            HolderDiesInDrain if !can_lack(&[victim, holder]) => SpareDies,
            plot => plot,
        };
        let loss = if job.agenda.rng.bool() { &[Unplug(other)][..] } else { &[Crash(other)] };
        let wait = Wait(job.agenda.rng.any_scale(ms(8000)));
        let mut acts = match plot {
            CalledOff => vec![Whisper],
            SpareDies => vec![DrainUntilGrant],
            ShareFails => vec![DrainUntilExit],
            HolderDiesInDrain => vec![DrainUntilGrant, Crash(holder)],
            DrainedHostReturns => vec![DrainUntilExit, Return(victim)],
            AbsorbedHostReturns => vec![Crash(victim), AwaitCommit, Return(victim)],
            AbsorberReboots => vec![Crash(victim), AwaitCommit, RebootAbsorber],
            ReturnAfterLoss => [&[Crash(victim), AwaitCommit], loss, &[wait, Return(victim)]].concat(),
            DrainAfterLoss => [loss, &[wait, DrainUntilExit]].concat(),
            LossInReturn => [&[Crash(victim), AwaitCommit, Return(victim), AwaitGrant, wait], loss].concat(),
            LossInDrain => [&[DrainUntilGrant, wait], loss].concat(),
            TwoReturn => {
                vec![Crash(victim), AwaitCommit, Crash(other), AwaitCommit, Return(victim), Return(other)]
            }
        };
        if job.agenda.rng.one_in(3) {
            acts.insert(job.agenda.rng.usize(..acts.len()), Slow(job.agenda.rng.pick(&places)));
        }
        job.say(1, || format!("nemesis: {plot:?} with machine {victim} of {places:?}"));
        let absorbs = matches!(plot, ShareFails | AbsorbedHostReturns | AbsorberReboots);
        let mut launchers = Vec::new();
        for &machine in BTreeSet::from_iter(&places) {
            let first = Rank(places.iter().take_while(|&&it| it != machine).count() as u32);
            let own = Process::OnHost(first, job.scenario.host_name(machine), None);
            let offer = Offer::new(
                job.agenda.rng.u64(..),
                1,
                if absorbs { Purpose::Absorb(own) } else { Purpose::Watch },
            );
            launchers.push(Launcher::new(job, machine, offer));
        }
        // A lone rank may join before its spare dies, and is then a lost host.
        let is_alone = topology.members(topology.host(rank)).len() == 1;
        let spares = if absorbs {
            0
        } else if plot == SpareDies && !is_alone {
            1
        } else {
            3
        };
        launchers.extend((0..spares).map(|_| new_spare(job, topology)));
        self.story = Some(Story {
            plot,
            acts: acts.into_iter().chain([Rest, AwaitCommit]).collect(),
            lost: matches!(plot, ReturnAfterLoss | DrainAfterLoss | LossInReturn | LossInDrain)
                .then_some(other),
            places,
            launchers,
            voters: Voters::of(roster),
            drain: Drain::new(job, victim, false),
            mishap: (plot == SpareDies)
                .then_some(Mishap::Dies)
                .or((plot == ShareFails).then_some(Mishap::Fails)),
            after: (Round(0), job.agenda.now),
            acted_at: job.agenda.now,
            deadline: job.agenda.now
                + 12 * job.scenario.timeout
                + ms(60_000)
                + 3 * job.scenario.slowest_round(),
        });
        (self.left, self.struck) = (self.left - 1, self.struck + 1);
        self.plan(job, Duration::ZERO, Step::Offer);
    }

    pub(super) fn tell_story(&mut self, job: &mut Job) -> Result<()> {
        let Some(story) = &mut self.story else { return Ok(()) };
        let (mut is_disturbed, grants) = (false, story.grants());
        for launcher in &mut story.launchers {
            is_disturbed |= launcher.run(job, &mut story.voters, &mut story.mishap)?;
        }
        if story.grants() > grants {
            story.check_majority(job)?;
        }
        let Some(&act) = story.acts.front() else {
            self.plan(job, Duration::ZERO, Step::Aim);
            return Ok(());
        };
        if story.act(job, act)? {
            (_, is_disturbed, story.acted_at) = (story.acts.pop_front(), true, job.agenda.now);
        }
        if is_disturbed {
            let decided = job.judge.witnesses.iter().map(|it| it.decided).max().unwrap_or_default();
            story.after = (decided.next(), job.agenda.now);
        }
        ensure!(job.agenda.now < story.deadline, "promise 28: {:?} is stuck at {act:?}", story.plot);
        self.plan(job, OFFER_GAP, Step::Offer);
        Ok(())
    }
}

impl Story {
    fn grants(&self) -> u32 {
        self.launchers.iter().map(|it| it.grants).sum()
    }

    fn check_majority(&self, job: &Job) -> Result<()> {
        let mut rosters = job.processes.iter().rev().filter_map(|it| it.roster.as_ref());
        let roster = rosters.find(|it| Voters::of(it).addresses == self.voters.addresses);
        let voters = roster.map(|it| it.topology().voters()).unwrap_or_default();
        let lost_first =
            self.lost.filter(|_| matches!(self.plot, Plot::ReturnAfterLoss | Plot::DrainAfterLoss));
        let is_gone = |voter: &&Rank| {
            let machine = job.judge.enrolled[voter.index()].map(|pid| job.net.ends[pid].machine);
            self.launchers.iter().any(|it| match it.has_ended {
                true => machine == Some(it.machine) && machine == lost_first,
                false => it.is_replacing(**voter),
            })
        };
        let gone = Vec::from_iter(voters.iter().filter(is_gone));
        ensure!(
            gone.is_empty() || 2 * gone.len() < voters.len(),
            "promise 28: a lease in {:?} leaves the voters {voters:?} without {gone:?}",
            self.plot
        );
        Ok(())
    }

    /// True once it is done.
    fn act(&mut self, job: &mut Job, act: Act) -> Result<bool> {
        let grants = self.grants();
        ensure!(
            self.plot != Plot::DrainedHostReturns || grants <= 2,
            "promise 28: a finished drain has come back"
        );
        match act {
            Act::Whisper => {
                let addresses = vec![job.agenda.rng.pick(&self.voters.addresses)];
                self.drain.ask(job, &mut Voters { epoch: 0, addresses })?;
            }
            Act::DrainUntilGrant => return Ok(grants > 0 || self.drain.ask(job, &mut self.voters)?),
            Act::DrainUntilExit => return self.drain.ask(job, &mut self.voters),
            Act::Crash(machine) => self.crash(job, machine),
            Act::Unplug(machine) => {
                job.net.machines[machine].is_down = true;
                self.crash(job, machine);
            }
            Act::Slow(machine) if job.agenda.rng.bool() => job.net.machines[machine].link_lag = 2,
            Act::Slow(machine) => {
                let slowed = &mut job.net.machines[machine];
                (slowed.core_lag, slowed.turn) = (2, Some(job.scenario.hardware.turn * 3 / 2));
            }
            Act::Wait(time) => return Ok(job.agenda.now >= self.acted_at + time),
            Act::AwaitGrant => return Ok(self.launchers.last().is_some_and(|it| it.grants > 0)),
            Act::AwaitCommit => {
                return Ok(job.judge.witnesses.iter().all(|it| it.is_alive && it.committed > self.after.0));
            }
            Act::Return(machine) => self.reboot(job, machine),
            Act::RebootAbsorber => {
                let voters = Vec::from_iter(
                    self.voters.addresses.iter().filter_map(|&it| job.net.listener(job.agenda.now, it)),
                );
                let is_minor = |machine| {
                    2 * voters.iter().filter(|&&it| job.net.ends[it].machine == machine).count()
                        < voters.len()
                };
                if let Some(machine) = self
                    .launchers
                    .iter()
                    .filter(|it| it.grants > 0)
                    .map(|it| it.machine)
                    .find(|&it| is_minor(it))
                {
                    self.reboot(job, machine);
                }
            }
            Act::Rest => {
                job.net.machines.iter_mut().for_each(|it| (it.link_lag, it.core_lag, it.turn) = (0, 0, None));
                if job.agenda.now < self.after.1 + 2 * job.scenario.timeout + ms(8000) {
                    return Ok(false);
                }
                self.restart_survivors(job);
            }
        }
        Ok(true)
    }

    fn ranks_of(&self, machine: usize) -> impl Iterator<Item = Rank> {
        (0..).map(Rank).zip(&self.places).filter(move |it| *it.1 == machine).map(|it| it.0)
    }

    fn crash(&mut self, job: &mut Job, machine: usize) {
        self.launchers.iter_mut().filter(|it| it.machine == machine).for_each(|it| it.end(job));
    }

    fn reboot(&mut self, job: &mut Job, machine: usize) {
        self.crash(job, machine);
        let own = self.ranks_of(machine).map(|rank| (rank, job.scenario.host_name(machine))).collect();
        let offer = Offer::new(job.agenda.rng.u64(..), 1, Purpose::Return(own));
        self.launchers.push(Launcher::new(job, machine, offer));
    }

    /// The judge follows only a rank's newest process. So one that has outlived a successor which nobody heard of starts again.
    fn restart_survivors(&mut self, job: &mut Job) {
        for pid in job.superseded() {
            let (rank, machine) = (job.net.ends[pid].rank, job.net.ends[pid].machine);
            if job.processes[job.newest(rank)].node.is_none() {
                job.kill(pid);
                let launchers = self.launchers.iter_mut().filter(|it| it.machine == machine && !it.has_ended);
                launchers.for_each(|it| it.start(job, rank, &self.voters.addresses));
            }
        }
    }
}
