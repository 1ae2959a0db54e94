//! Hosts go down or are cut off, and spare machines offer themselves as `coscatter run --spare` does, or the
//! other hosts as with `--absorb`.
//!
//! The judge is told of no lost disk, so it excuses no lost block. Where a takeover is promised, the host never comes back.

use super::drain::Drain;
use super::{Nemesis, Step};
use crate::agenda::{Draw, Pid, ms};
use crate::disk::Disk;
use crate::job::Job;
use crate::net::{Cut, Machine};
use crate::scenario::FaultMix;
use anyhow::{Result, ensure};
use coscatter_base::{BlockId, Host, Rank, Round, Time, Topology};
use coscatter_control::{Offer, Purpose, Verdict};
use std::net::SocketAddr;
use std::time::Duration;

const OFFER_GAP: Duration = ms(50);

struct Spare {
    machine: usize,
    offer: Offer,
    /// The processes that it has started, and the end of their lease.
    started: Vec<Pid>,
    until: Time,
    /// The ranks that it has yet to start, and when.
    late: Vec<(Rank, Time)>,
    has_ended: bool,
}

impl Spare {
    fn new(machine: usize, name: u64, room: usize, purpose: Purpose) -> Spare {
        let offer = Offer { spare: name, room: room as u32, taken: None, purpose };
        Spare { machine, offer, started: Vec::new(), until: Time::ZERO, late: Vec::new(), has_ended: false }
    }

    fn start_due(&mut self, job: &mut Job, voters: &[SocketAddr]) -> Result<()> {
        let now = job.agenda.now;
        for (rank, _) in self.late.extract_if(.., |(_, at)| *at <= now) {
            let disk = Disk::empty(&mut job.agenda.rng);
            self.started.push(start(job, (rank, self.machine), disk, voters));
            let unheld = unheld(job);
            ensure!(
                unheld.is_none(),
                "promise 28: the takeover of rank {rank} leaves no holder of {unheld:?}"
            );
        }
        Ok(())
    }
}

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
    spares: Vec<Spare>,
    voters: (u64, Vec<SocketAddr>),
    outages: Vec<Outage>,
    cut: Option<Cut>,
    drain: Option<Drain>,
    /// The first spare ends when it has started only one of its ranks.
    loses_a_spare: bool,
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
        let voters = topology.voters().iter().map(|it| roster.member_infos()[it.index()].address).collect();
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
        let (voters, hosts, after) = ((0, voters), topology.hosts(), Round(0));
        self.episode = Some(Episode {
            spares,
            voters,
            outages,
            cut,
            drain,
            loses_a_spare,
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
        for at in 0..episode.spares.len() {
            is_disturbed |= episode.run_spare(job, at)?;
        }
        if let Some(drain) = &mut episode.drain {
            is_disturbed |= drain.run(job, &episode.voters.1, !episode.loses_a_spare)?;
        }
        if is_disturbed {
            episode.after = job.judge.witnesses.iter().map(|it| it.decided).max().unwrap_or_default().next();
        }
        if job.judge.witnesses.iter().all(|it| it.is_alive && it.committed > episode.after) {
            let hosts = job.processes[job.newest(Rank(0))].roster.as_ref().map(|it| it.topology().hosts());
            ensure!(episode.drain.is_none() || hosts <= Some(episode.hosts), "a drain has split its host");
            // No seed may be left to tell them.
            job.superseded().into_iter().for_each(|pid| job.kill(pid));
            self.plan(job, Duration::ZERO, Step::Aim);
            return Ok(());
        }
        ensure!(job.agenda.now < episode.deadline, "promise 28: no commit since {:?}", episode.outages);
        self.plan(job, OFFER_GAP, Step::Offer);
        Ok(())
    }
}

/// Four new machines, or the hosts that are not `lost`.
fn takers(job: &mut Job, topology: &Topology, lost: &[Host], absorbs: bool) -> Vec<Spare> {
    let room = topology.ranks().map(|it| topology.members(topology.host(it)).len()).max().unwrap_or(0);
    if absorbs {
        let firsts =
            topology.ranks().filter(|&it| topology.local_rank(it) == 0 && !lost.contains(&topology.host(it)));
        let absorber = |rank| {
            let machine = job.net.ends[job.newest(rank)].machine;
            Spare::new(machine, job.agenda.rng.u64(..), room * lost.len().max(1), Purpose::Absorb(rank))
        };
        return firsts.map(absorber).collect();
    }
    let spare = |_| {
        job.net.machines.push(Machine::default());
        let machine = job.net.machines.len() - 1;
        Spare::new(machine, machine as u64, room, Purpose::Spare)
    };
    (0..4).map(spare).collect()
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
                    let address = job.net.ends[*pid].address;
                    (*pid, is_disturbed) = (start(job, (rank, machine), disk, &self.voters.1), true);
                    if job.net.ends[*pid].address != address {
                        name_a_seed_if_none_is_left(job, &self.voters.1);
                    }
                } else if now < outage.ends + OFFER_GAP {
                    job.set_paused(*pid, false);
                }
            }
        }
        is_disturbed |= self.restart.is_some();
        if let Some((pid, _)) = self.restart.take_if(|(_, at)| *at <= now) {
            job.kill(pid);
            let (end, disk) = (&job.net.ends[pid], std::mem::take(&mut job.processes[pid].disk));
            start(job, (end.rank, end.machine), disk, &self.voters.1);
        }
        is_disturbed || now <= job.net.settled_at
    }

    /// True while the spare has ranks that have not joined.
    fn run_spare(&mut self, job: &mut Job, at: usize) -> Result<bool> {
        let is_doomed = self.loses_a_spare && self.spares.iter().all(|it| !it.has_ended);
        let (spare, now) = (&mut self.spares[at], job.agenda.now);
        // Some may have joined with a rank that was started by hand. Its replacement is then one more restart.
        let is_starting = !spare.late.is_empty();
        spare.start_due(job, &self.voters.1)?;
        if spare.has_ended || spare.started.iter().any(|&pid| job.processes[pid].roster.is_some()) {
            return Ok(is_starting);
        }
        if spare.offer.taken.take_if(|_| now >= spare.until).is_some() {
            (spare.late, spare.has_ended) = (Vec::new(), is_doomed);
            spare.started.drain(..).for_each(|pid| job.kill(pid));
            return Ok(true);
        }
        for address in self.voters.1.clone() {
            let Some(reply) = job.offer(spare.machine, address, &spare.offer) else { continue };
            if reply.epoch > self.voters.0 {
                self.voters = (reply.epoch, reply.voters);
            }
            let Verdict::Granted(vacancy, left) = reply.verdict else { continue };
            if spare.offer.taken.is_none() {
                let is_varied = job.scenario.fault_mix == FaultMix::Drains;
                let mut soon = || if is_varied { now + job.agenda.rng.any_scale(ms(8000)) } else { now };
                spare.late = vacancy.ranks.iter().map(|&rank| (rank, soon())).collect();
                if is_doomed {
                    (spare.late, spare.until) = (vec![(vacancy.ranks[0], now)], soon());
                }
                let open = job.judge.witnesses.iter().map(|it| it.decided.next()).max();
                self.drain.iter_mut().for_each(|drain| drain.granted_in = drain.granted_in.or(open));
                spare.start_due(job, &self.voters.1)?;
            }
            if *spare.offer.taken.get_or_insert(vacancy.clone()) == vacancy && !is_doomed {
                spare.until = now + left;
            }
        }
        let (Offer { room, purpose, taken, .. }, machine) = (spare.offer.clone(), spare.machine);
        if purpose != Purpose::Spare
            && self.spares.iter().all(|it| it.machine != machine || it.offer.taken.is_some())
        {
            self.spares.push(Spare::new(machine, job.agenda.rng.u64(..), room as usize, purpose));
        }
        Ok(taken.is_some())
    }
}

fn start(job: &mut Job, (rank, machine): (Rank, usize), disk: Disk, voters: &[SocketAddr]) -> Pid {
    job.start(rank, machine, disk);
    let pid = job.newest(rank);
    job.processes[pid].node.iter_mut().for_each(|node| node.set_contacts(voters.to_vec()));
    pid
}

/// Promise 9 needs a seed. If the job has left all their machines and every voter's port is gone, the user must name another.
fn name_a_seed_if_none_is_left(job: &mut Job, voters: &[SocketAddr]) {
    let newest = Vec::from_iter((0..job.scenario.size() as u32).map(|rank| job.newest(Rank(rank))));
    let living = || newest.iter().copied().filter(|&it| job.processes[it].node.is_some());
    let can_meet = newest.iter().any(|&it| job.scenario.seeds.contains(&job.net.ends[it].machine))
        || living().any(|it| voters.contains(&job.net.ends[it].address));
    if let Some(first) = living().min().filter(|_| !can_meet) {
        let contacts = [voters, &[job.net.ends[first].address]].concat();
        for &pid in newest.iter().filter(|&&it| it != first) {
            job.processes[pid].node.iter_mut().for_each(|node| node.set_contacts(contacts.clone()));
        }
    }
}

/// A kept block that is on the disk of no rank's newest process.
fn unheld(job: &Job) -> Option<BlockId> {
    let latest = job.processes.iter().map(|it| &it.caller.commit_state).max_by_key(|it| it.decided())?;
    let ranks = || (0..job.scenario.size() as u32).map(Rank);
    let holds = |rank, id: &BlockId| job.processes[job.newest(rank)].disk.image.sealed.contains_key(id);
    ranks().flat_map(|owner| latest.blocks_of(owner)).find(|id| !ranks().any(|rank| holds(rank, id)))
}
