//! Hosts go down or are cut off, and spare machines offer themselves as `coscatter run --spare` does.
//!
//! The judge is told of no lost disk, so it excuses no lost block. Where a takeover is promised, the host never comes back.

use super::{Nemesis, Step};
use crate::agenda::{Draw, Pid, ms};
use crate::disk::Disk;
use crate::job::Job;
use crate::net::{Cut, Machine};
use anyhow::{Result, ensure};
use coscatter_base::{BlockId, Host, Rank, Round, Time, Topology};
use coscatter_control::{Offer, Verdict};
use std::net::SocketAddr;
use std::time::Duration;

const OFFER_GAP: Duration = ms(50);

struct Spare {
    machine: usize,
    offer: Offer,
    /// The processes that it has started, and the end of their lease.
    started: Vec<Pid>,
    until: Time,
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
        let spare = |_| {
            job.net.machines.push(Machine::default());
            let (machine, room) = (job.net.machines.len() - 1, topology.members(Host(0)).len() as u32);
            Spare {
                machine,
                offer: Offer {
                    spare: machine as u64,
                    room,
                    taken: None,
                    purpose: coscatter_control::Purpose::Spare,
                },
                started: Vec::new(),
                until: now,
            }
        };
        let spares = Vec::from_iter((0..4).map(spare));
        let (hosts, is_cut) = (choose_hosts(job, topology), job.agenda.rng.one_in(4));
        let is_lost = |rank: Rank| hosts.contains(&topology.host(rank));
        let has_copies = !topology.ranks().any(|it| is_lost(it) && topology.partner(it).is_none_or(is_lost));
        let has_log =
            2 * topology.voters().into_iter().filter(|&it| is_lost(it)).count() < topology.voters().len();
        let is_for_good = has_copies && has_log && !is_cut && job.agenda.rng.bool();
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
        let near = Vec::from_iter(near.chain(spares[..2].iter().map(|it| it.machine)));
        let far = (0..job.net.machines.len()).filter(|it| !near.contains(it)).collect();
        let cut =
            is_cut.then(|| Cut { sides: [near, far], one_way: false, refuses: job.agenda.rng.one_in(4) });
        job.net.cuts.extend(cut.clone());
        job.say(1, || format!("nemesis: {outages:?} {cut:?}"));
        let voters = topology.voters().iter().map(|it| roster.member_infos()[it.index()].address).collect();
        let deadline = now + 12 * timeout + ms(60_000) + 3 * job.scenario.slowest_round();
        self.episode = Some(Episode { spares, voters: (0, voters), outages, cut, after: Round(0), deadline });
        (self.left, self.struck) = (self.left - 1, self.struck + 1);
        self.plan(job, Duration::ZERO, Step::Offer);
    }

    pub(super) fn offer_spares(&mut self, job: &mut Job) -> Result<()> {
        let Some(episode) = &mut self.episode else { return Ok(()) };
        let mut is_disturbed = episode.run_outages(job);
        for at in 0..episode.spares.len() {
            is_disturbed |= episode.run_spare(job, at)?;
        }
        if is_disturbed {
            episode.after = job.judge.witnesses.iter().map(|it| it.decided).max().unwrap_or_default().next();
        }
        if job.judge.witnesses.iter().all(|it| it.is_alive && it.committed > episode.after) {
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
                    (*pid, is_disturbed) = (start(job, (rank, machine), disk, &self.voters.1), true);
                } else if now < outage.ends + OFFER_GAP {
                    job.set_paused(*pid, false);
                }
            }
        }
        is_disturbed || now <= job.net.settled_at
    }

    /// True while the spare has ranks that have not joined.
    fn run_spare(&mut self, job: &mut Job, at: usize) -> Result<bool> {
        let (spare, now) = (&mut self.spares[at], job.agenda.now);
        if spare.started.iter().any(|&pid| job.processes[pid].roster.is_some()) {
            return Ok(false);
        }
        if spare.offer.taken.take_if(|_| now >= spare.until).is_some() {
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
                for &rank in &vacancy.ranks {
                    let disk = Disk::empty(&mut job.agenda.rng);
                    spare.started.push(start(job, (rank, spare.machine), disk, &self.voters.1));
                }
                let unheld = unheld(job);
                ensure!(
                    unheld.is_none(),
                    "promise 28: the takeover of {vacancy:?} leaves no holder of {unheld:?}"
                );
            }
            if *spare.offer.taken.get_or_insert(vacancy.clone()) == vacancy {
                spare.until = now + left;
            }
        }
        Ok(spare.offer.taken.is_some())
    }
}

fn start(job: &mut Job, (rank, machine): (Rank, usize), disk: Disk, voters: &[SocketAddr]) -> Pid {
    job.start(rank, machine, disk);
    let pid = job.newest(rank);
    job.processes[pid].node.iter_mut().for_each(|node| node.set_contacts(voters.to_vec()));
    pid
}

/// A kept block that is on the disk of no rank's newest process.
fn unheld(job: &Job) -> Option<BlockId> {
    let latest = job.processes.iter().map(|it| &it.caller.commit_state).max_by_key(|it| it.decided())?;
    let ranks = || (0..job.scenario.size() as u32).map(Rank);
    let holds = |rank, id: &BlockId| job.processes[job.newest(rank)].disk.image.sealed.contains_key(id);
    ranks().flat_map(|owner| latest.blocks_of(owner)).find(|id| !ranks().any(|rank| holds(rank, id)))
}
