//! Hosts go down or are cut off, and spare machines offer themselves as `coscatter run --spare` does, or the
//! other hosts as with `--absorb`.
//!
//! The judge is told of no lost disk, so it excuses no lost block. Where a takeover is promised, the host never comes back.

use super::drain::Drain;
use super::launcher::{Launcher, Mishap, Voters, start};
use super::{Nemesis, Step};
use crate::agenda::{Draw, Pid, ms};
use crate::job::Job;
use crate::net::{Cut, Machine};
use crate::scenario::FaultMix;
use anyhow::{Result, ensure};
use coscatter_base::{Host, Rank, Round, Time, Topology};
use coscatter_control::{Offer, Process, Purpose};
use std::time::Duration;

pub(super) const OFFER_GAP: Duration = ms(50);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    Crash,
    PowerLoss,
    Pause,
    Cut,
}

/// What happens to one host.
#[derive(Debug)]
struct Outage {
    pids: Vec<Pid>,
    cause: Cause,
    begins: Option<Time>,
    ends: Time,
}

/// From a fault until a round has committed after it.
pub(super) struct Episode {
    spares: Vec<Launcher>,
    voters: Voters,
    outages: Vec<Outage>,
    cut: Option<Cut>,
    drain: Option<Drain>,
    /// The first spare ends when it has started only one of its ranks.
    loses_a_spare: bool,
    mishap: Option<Mishap>,
    /// A holder of a lost host's blocks that is to restart, and when.
    restart: Option<(Pid, Time)>,
    hosts: usize,
    /// A commit after this round ends it, once no fault is left to undo.
    after: Round,
    deadline: Time,
}

impl Nemesis {
    pub(super) fn lose_hosts(&mut self, job: &mut Job) {
        let roster = job.processes.get(job.newest(Rank(0))).and_then(|it| it.roster.clone());
        let Some(roster) = roster.filter(|_| job.judge.witnesses.iter().all(|it| it.committed > Round(0)))
        else {
            return self.plan(job, ms(500), Step::Aim);
        };
        if job.scenario.fault_mix == FaultMix::Moves {
            return self.begin_story(job, &roster);
        }
        let (topology, timeout, now) = (roster.topology(), job.scenario.timeout, job.agenda.now);
        let is_varied = job.scenario.fault_mix == FaultMix::Drains;
        let [drains, absorbs] = [(); 2].map(|()| is_varied && job.agenda.rng.bool());
        let (mut hosts, is_cut) =
            (choose_hosts(job, topology), !drains && !absorbs && job.agenda.rng.one_in(4));
        let first = topology.members(hosts[0])[0];
        hosts.retain(|_| !drains);
        let spares = takers(job, topology, &hosts, absorbs);
        let is_lost = |rank: Rank| hosts.contains(&topology.host(rank));
        let has_copies = !topology.ranks().any(|it| is_lost(it) && topology.partner(it).is_none_or(is_lost));
        let has_log_without = |holder: Option<Rank>| {
            let voters = topology.voters();
            2 * voters.iter().filter(|&&it| is_lost(it) || Some(it) == holder).count() < voters.len()
        };
        let is_for_good = has_copies && has_log_without(None) && !is_cut && job.agenda.rng.bool();
        let mut outages = Vec::new();
        let heals = now + job.agenda.rng.up_to(4 * timeout + ms(10_000));
        for (at, &host) in hosts.iter().enumerate() {
            let pids = topology.members(host).iter().map(|&rank| job.newest(rank)).collect();
            let rng = &mut job.agenda.rng;
            let cause =
                if is_cut { Cause::Cut } else { rng.pick(&[Cause::Crash, Cause::PowerLoss, Cause::Pause]) };
            // The next often goes while the last is being taken over.
            let begins = now + rng.up_to(timeout + ms(2000)) * u32::from(at > 0 && !is_cut && rng.bool());
            let ends = if is_cut { heals } else { begins + rng.up_to(4 * timeout + ms(10_000)) };
            outages.push(Outage {
                pids,
                cause,
                begins: Some(begins),
                ends: if is_for_good { Time::MAX } else { ends },
            });
        }
        let near = outages.iter().map(|it| job.net.ends[it.pids[0]].machine);
        let near = Vec::from_iter(near.chain(spares.iter().take(2).map(|it| it.machine)));
        let far = (0..job.net.machines.len()).filter(|it| !near.contains(it)).collect();
        let cut =
            is_cut.then(|| Cut { sides: [near, far], one_way: false, refuses: job.agenda.rng.one_in(4) });
        job.net.cuts.extend(cut.clone());
        job.say(1, || format!("nemesis: {outages:?} {cut:?}"));
        let deadline = now + 12 * timeout + ms(60_000) + 3 * job.scenario.slowest_round();
        let holder = topology.partner(first).filter(|_| is_varied && is_for_good && hosts.len() == 1);
        // A host with no other rank might be taken over itself.
        let holder =
            holder.filter(|&it| has_log_without(holder) && topology.members(topology.host(it)).len() > 1);
        let restart = holder.map(|it| (job.newest(it), now + job.agenda.rng.up_to(timeout + ms(1000))));
        let [ends_early, loses_a_spare] = [(); 2].map(|()| drains && !absorbs && job.agenda.rng.one_in(3));
        let machine = job.net.ends[job.newest(first)].machine;
        let drain = drains.then(|| Drain::new(job, machine, ends_early && !loses_a_spare));
        job.say(1, || {
            format!(
                "nemesis: a drain of {:?}, a restart of {restart:?}",
                drains.then_some((machine, ends_early, loses_a_spare))
            )
        });
        let (voters, hosts, after) = (Voters::of(&roster), topology.hosts(), Round(0));
        self.episode = Some(Episode {
            spares,
            voters,
            outages,
            cut,
            drain,
            loses_a_spare,
            mishap: loses_a_spare.then_some(Mishap::Dies),
            restart,
            hosts,
            after,
            deadline,
        });
        (self.left, self.struck) = (self.left - 1, self.struck + 1);
        self.plan(job, Duration::ZERO, Step::Offer);
    }

    pub(super) fn offer_spares(&mut self, job: &mut Job) -> Result<()> {
        let Some(episode) = &mut self.episode else { return Ok(()) };
        let mut is_disturbed = episode.run_outages(job);
        for spare in &mut episode.spares {
            is_disturbed |= spare.run(job, &mut episode.voters, &mut episode.mishap)?;
        }
        if let Some(drain) = &mut episode.drain {
            let open = job.judge.witnesses.iter().map(|it| it.decided.next()).max();
            drain.granted_in =
                drain.granted_in.or(open.filter(|_| episode.spares.iter().any(|it| it.grants > 0)));
            is_disturbed |= drain.run(job, &mut episode.voters, !episode.loses_a_spare)?;
        }
        if is_disturbed {
            episode.after = job.judge.witnesses.iter().map(|it| it.decided).max().unwrap_or_default().next();
        }
        if job.judge.witnesses.iter().all(|it| it.is_alive && it.committed > episode.after)
            && episode.have_predecessors_stopped(job)
        {
            let hosts = job.processes[job.newest(Rank(0))].roster.as_ref().map(|it| it.topology().hosts());
            ensure!(episode.drain.is_none() || hosts <= Some(episode.hosts), "a drain has split its host");
            self.plan(job, Duration::ZERO, Step::Aim);
            return Ok(());
        }
        ensure!(job.agenda.now < episode.deadline, "promise 28: no commit since {:?}", episode.outages);
        self.plan(job, OFFER_GAP, Step::Offer);
        Ok(())
    }
}

/// Four new machines, or the hosts that are not `lost`.
fn takers(job: &mut Job, topology: &Topology, lost: &[Host], absorbs: bool) -> Vec<Launcher> {
    if !absorbs {
        return (0..4).map(|_| new_spare(job, topology)).collect();
    }
    let firsts =
        topology.ranks().filter(|&it| topology.local_rank(it) == 0 && !lost.contains(&topology.host(it)));
    let absorber = |rank| {
        let (machine, room) =
            (job.net.ends[job.newest(rank)].machine, topology.members(topology.host(rank)).len());
        let own = Process::OnHost(rank, job.scenario.host_name(machine), None);
        let offer = Offer::new(job.agenda.rng.u64(..), room as u32, Purpose::Absorb(own));
        Launcher::new(job, machine, offer)
    };
    firsts.map(absorber).collect()
}

/// A new machine, with room for any host.
pub(super) fn new_spare(job: &mut Job, topology: &Topology) -> Launcher {
    let room = topology.ranks().map(|it| topology.members(topology.host(it)).len()).max().unwrap_or(0);
    job.net.machines.push(Machine::default());
    let machine = job.net.machines.len() - 1;
    Launcher::new(job, machine, Offer::new(machine as u64, room as u32, Purpose::Spare))
}

/// One host or a few: often rank 0's, and often an owner with its partner.
fn choose_hosts(job: &mut Job, topology: &Topology) -> Vec<Host> {
    let rng = &mut job.agenda.rng;
    let [any, second, third] = [(); 3].map(|()| Rank(rng.u32(..topology.size() as u32)));
    let first = rng.pick(&[Rank(0), any, any]);
    let second = topology.partner(first).filter(|_| rng.one_in(3)).unwrap_or(second);
    let mut hosts = Vec::new();
    for host in
        [first, second, third].map(|it| topology.host(it)).into_iter().take(rng.pick(&[1, 1, 2, 2, 2, 3]))
    {
        hosts.extend((!hosts.contains(&host)).then_some(host));
    }
    hosts
}

impl Episode {
    /// Those that are paused for good are killed. The others must hear that they are superseded.
    fn have_predecessors_stopped(&self, job: &mut Job) -> bool {
        let for_good = self.outages.iter().filter(|it| it.ends == Time::MAX);
        for_good.flat_map(|it| &it.pids).for_each(|&pid| job.kill(pid));
        job.superseded().is_empty()
    }

    /// Strikes and heals what is due. True while more of that is to come.
    fn run_outages(&mut self, job: &mut Job) -> bool {
        let (now, mut is_disturbed) = (job.agenda.now, false);
        for outage in &mut self.outages {
            is_disturbed |= outage.begins.is_some() || (now..Time::MAX).contains(&outage.ends);
            if outage.begins.take_if(|at| *at <= now).is_some() {
                job.net.machines[job.net.ends[outage.pids[0]].machine].is_down =
                    outage.cause == Cause::PowerLoss;
                for &pid in outage.pids.iter().filter(|_| outage.cause != Cause::Cut) {
                    if outage.cause == Cause::Pause { job.set_paused(pid, true) } else { job.kill(pid) }
                }
            }
            for pid in outage.pids.iter_mut().filter(|_| now >= outage.ends) {
                self.cut.take().iter().for_each(|cut| job.net.heal(now, cut));
                let (rank, machine) = (job.net.ends[*pid].rank, job.net.ends[*pid].machine);
                // The judge follows only a rank's newest process, so one that a spare has come after starts again too.
                if job.processes[job.newest(rank)].node.is_none() {
                    job.kill(*pid);
                    let disk = std::mem::take(&mut job.processes[*pid].disk);
                    (*pid, is_disturbed) = (start(job, (rank, machine), disk, &self.voters.addresses), true);
                } else if now < outage.ends + OFFER_GAP {
                    job.set_paused(*pid, false);
                }
            }
        }
        is_disturbed |= self.restart.is_some();
        if let Some((pid, _)) = self.restart.take_if(|(_, at)| *at <= now) {
            job.kill(pid);
            let (end, disk) = (&job.net.ends[pid], std::mem::take(&mut job.processes[pid].disk));
            start(job, (end.rank, end.machine), disk, &self.voters.addresses);
        }
        is_disturbed || now <= job.net.settled_at
    }
}
