//! `coscatter run` on one machine: it makes its offers, and does what its [`Leaseholder`] says.

use crate::agenda::{Draw, Pid, ms};
use crate::disk::Disk;
use crate::job::{Exit, Job};
use crate::scenario::FaultMix;
use anyhow::{Result, ensure};
use coscatter_base::{BlockId, Rank, Remedy, Roster, SlowHost, Stop, Time};
use coscatter_control::{Duty, Ending, Leaseholder, Offer, Process, Purpose, Reply, Verdict};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

/// The latest epoch that any launcher or command has heard of.
pub(crate) struct Voters {
    pub epoch: u64,
    pub addresses: Vec<SocketAddr>,
}

impl Voters {
    pub fn of(roster: &Roster) -> Voters {
        let address = |voter: &Rank| roster.member_infos()[voter.index()].address;
        Voters { epoch: 0, addresses: roster.topology().voters().iter().map(address).collect() }
    }

    /// The replies to an `offer` from `machine`, but for those of older epochs.
    pub fn ask(&mut self, job: &mut Job, machine: usize, offer: &Offer) -> Vec<Reply> {
        let mut replies =
            Vec::from_iter(self.addresses.iter().filter_map(|&it| job.offer(machine, it, offer)));
        if let Some(latest) = replies.iter().max_by_key(|it| it.epoch).filter(|it| it.epoch > self.epoch) {
            *self = Voters { epoch: latest.epoch, addresses: latest.voters.clone() };
        }
        replies.retain(|it| it.epoch == self.epoch);
        replies
    }
}

/// What goes wrong with the next share that any launcher takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mishap {
    /// The launcher ends when it has started only one rank.
    Dies,
    /// The program ends before it joins.
    Fails,
}

pub(crate) struct Launcher {
    pub machine: usize,
    purpose: Purpose,
    leases: Leaseholder,
    /// Its last process of each rank, and the last that has joined.
    processes: BTreeMap<Rank, Pid>,
    members: BTreeMap<Rank, Process>,
    /// The ranks that it has yet to start, and when.
    late: Vec<(Rank, Time)>,
    mishap: Option<(Mishap, Rank, Time)>,
    /// How long its program takes to start under a lease, unless the seed decides.
    pub load_time: Option<Duration>,
    pub has_ended: bool,
    /// How many shares it has been granted.
    pub grants: u32,
}

impl Launcher {
    pub fn new(job: &Job, machine: usize, offer: Offer) -> Launcher {
        let newest = (0..job.scenario.size() as u32).map(|rank| (Rank(rank), job.newest(Rank(rank))));
        Launcher {
            machine,
            purpose: offer.purpose.clone(),
            leases: Leaseholder::new(offer, format!("host-{machine}")),
            processes: newest.filter(|&(_, pid)| job.net.ends[pid].machine == machine).collect(),
            members: BTreeMap::new(),
            late: Vec::new(),
            mishap: None,
            load_time: None,
            has_ended: false,
            grants: 0,
        }
    }

    /// True while it has ranks that have not joined.
    pub fn run(&mut self, job: &mut Job, voters: &mut Voters, mishap: &mut Option<Mishap>) -> Result<bool> {
        let now = job.agenda.now;
        if self.has_ended {
            return Ok(false);
        }
        // Some may have joined with a rank that was started by hand. The next fault does not wait for its replacement.
        let has_joined = matches!(self.purpose, Purpose::Spare) && !self.members.is_empty();
        let mut is_busy = !has_joined && (!self.late.is_empty() || !self.leases.offer().taken.is_empty());
        self.hear_ranks(job);
        match self.mishap.take_if(|(.., at)| *at <= now) {
            Some((Mishap::Dies, ..)) => {
                self.end(job);
                return Ok(true);
            }
            Some((Mishap::Fails, rank, _)) => {
                let share = self.leases.note_failure(rank).unwrap_or_default();
                self.kill(job, &share);
            }
            None => {}
        }
        self.leases.set_purpose(self.purpose(job));
        for reply in voters.ask(job, self.machine, &self.leases.offer().clone()) {
            self.leases.hear(now, now, &reply);
            if let Verdict::Free(ranks) = reply.verdict {
                ranks.into_iter().for_each(|rank| self.start(job, rank, &voters.addresses));
            }
        }
        while let Some(duty) = self.leases.poll(now) {
            job.say(1, || format!("the launcher of machine {}: {duty:?}", self.machine));
            is_busy = true;
            match duty {
                Duty::Take(_, ranks) => self.take(job, &ranks, mishap.take()),
                Duty::Kill(why, ranks) => {
                    if why == Ending::NoThirdCopies && matches!(self.purpose, Purpose::Return(_)) {
                        self.purpose = Purpose::Watch;
                    }
                    self.kill(job, &ranks)
                }
                Duty::TakeBack(rank) => self.start(job, rank, &voters.addresses),
                Duty::StandBy => self.purpose = Purpose::Spare,
                Duty::LetGo(rank) => _ = self.members.remove(&rank),
            }
        }
        for (rank, _) in Vec::from_iter(self.late.extract_if(.., |(_, at)| *at <= now)) {
            self.start(job, rank, &voters.addresses);
            let unheld = unheld(job);
            ensure!(
                unheld.is_none(),
                "promise 28: the takeover of rank {rank} leaves no holder of {unheld:?}"
            );
        }
        Ok(is_busy || matches!(self.purpose(job), Purpose::Return(_)))
    }

    /// Whether it waits as a spare of last resort.
    #[cfg(test)]
    pub fn is_last_resort(&self) -> bool {
        self.leases.offer().is_last_resort && self.leases.offer().purpose == Purpose::Spare
    }

    /// Its program takes so much longer to load for `rank`.
    #[cfg(test)]
    pub fn delay(&mut self, rank: Rank, time: Duration) {
        self.late.iter_mut().filter(|it| it.0 == rank).for_each(|it| it.1 += time);
    }

    /// Whether it has a lease for `rank`.
    pub fn is_replacing(&self, rank: Rank) -> bool {
        self.leases.is_joining(rank)
    }

    /// Takes on a `rank` that the machine's `last` launcher had taken over.
    #[cfg(test)]
    pub fn inherit(&mut self, last: &Launcher, rank: Rank) {
        self.leases.inherit(last.members[&rank].clone());
    }

    pub fn end(&mut self, job: &mut Job) {
        self.kill(job, &Vec::from_iter(self.processes.keys().copied()));
        self.has_ended = true;
    }

    /// Starts `rank` on the store that it last had here, unless it runs.
    pub fn start(&mut self, job: &mut Job, rank: Rank, voters: &[SocketAddr]) {
        if !self.runs(job, rank) {
            let last = job.net.ends.iter().rposition(|it| (it.rank, it.machine) == (rank, self.machine));
            let disk = last.map(|pid| std::mem::take(&mut job.processes[pid].disk));
            let disk = disk.unwrap_or_else(|| Disk::empty(&mut job.agenda.rng));
            let pid = start(job, (rank, self.machine), disk, voters);
            self.processes.insert(rank, pid);
            if let Some((leases, at)) = last.and_then(|it| job.processes[it].last_leases.take())
                && let Some(node) = &mut job.processes[pid].node
            {
                node.inherit_leases(leases, job.agenda.now - at);
            }
        }
    }

    fn runs(&self, job: &Job, rank: Rank) -> bool {
        self.processes.get(&rank).is_some_and(|&pid| job.processes[pid].node.is_some())
    }

    fn purpose(&self, job: &Job) -> Purpose {
        match &self.purpose {
            Purpose::Spare if self.leases.has_joined() => Purpose::Watch,
            Purpose::Return(own) => {
                let unstarted = Vec::from_iter(own.iter().filter(|it| !self.runs(job, it.0)).cloned());
                if unstarted.is_empty() { Purpose::Watch } else { Purpose::Return(unstarted) }
            }
            other => other.clone(),
        }
    }

    /// What its processes write into the logbook.
    fn hear_ranks(&mut self, job: &Job) {
        self.processes.retain(|&rank, &mut pid| {
            let process = &job.processes[pid];
            if let Some(roster) = &process.roster {
                self.members
                    .insert(rank, Process::Member(rank, roster.member_infos()[rank.index()].incarnation));
                self.leases.note_joined(rank);
            }
            let is_leaving = |it: &SlowHost| {
                it.remedy == Remedy::Moving && it.host == job.scenario.host_name(self.machine)
            };
            self.leases.note_slow(rank, process.slow_hosts.iter().any(is_leaving));
            let is_superseded = process.node.is_none()
                && matches!(process.exit, Some((Exit::Stopped(Stop::Superseded { .. }), _)));
            self.members
                .get(&rank)
                .filter(|_| is_superseded)
                .into_iter()
                .for_each(|it| self.leases.note_stopped(it.clone()));
            !is_superseded
        });
    }

    fn take(&mut self, job: &mut Job, ranks: &[Rank], mishap: Option<Mishap>) {
        self.kill(job, ranks);
        self.grants += 1;
        let (now, is_varied) = (job.agenda.now, job.scenario.fault_mix.has_drains());
        let load_time = self.load_time.or((!is_varied).then_some(Duration::ZERO));
        let mut soon = || now + load_time.unwrap_or_else(|| job.agenda.rng.any_scale(ms(8000)));
        let late = Vec::from_iter(ranks.iter().map(|&rank| (rank, soon())));
        self.mishap = mishap.map(|it| (it, ranks[0], soon())).or(self.mishap);
        match mishap {
            Some(Mishap::Dies) => self.late.push((ranks[0], now)),
            Some(Mishap::Fails) => self.late.extend(&late[1..]),
            None => self.late.extend(late),
        }
    }

    fn kill(&mut self, job: &mut Job, ranks: &[Rank]) {
        self.late.retain(|(rank, _)| !ranks.contains(rank));
        ranks.iter().filter_map(|rank| self.processes.remove(rank)).for_each(|pid| job.kill(pid));
    }
}

pub(super) fn start(job: &mut Job, (rank, machine): (Rank, usize), disk: Disk, voters: &[SocketAddr]) -> Pid {
    job.start(rank, machine, disk);
    let pid = job.newest(rank);
    let contacts = [voters, job.reserve_seeds.get(&machine).map_or(&[], Vec::as_slice)].concat();
    job.processes[pid].node.iter_mut().for_each(|node| node.set_contacts(contacts.clone()));
    pid
}

/// A kept block that is on the disk of no rank's newest process.
fn unheld(job: &Job) -> Option<BlockId> {
    kept_blocks(job).into_iter().find(|id| holders(job, id) == 0)
}

pub(super) fn kept_blocks(job: &Job) -> Vec<BlockId> {
    let latest = job.processes.iter().map(|it| &it.caller.commit_state).max_by_key(|it| it.decided());
    let owners = (0..job.scenario.size() as u32).map(Rank);
    owners.flat_map(|owner| latest.into_iter().flat_map(move |it| it.blocks_of(owner))).collect()
}

/// How many ranks' newest processes have a block on their disks.
///
/// Where all machines have launchers, a successor that has died before it joined leaves the rank to its predecessor.
pub(super) fn holders(job: &Job, id: &BlockId) -> usize {
    let is_taken_back =
        |pid: Pid| job.scenario.fault_mix == FaultMix::Moves && job.processes[pid].node.is_none();
    let ranks = job.judge.witnesses.iter().zip(&job.judge.enrolled);
    let pids =
        ranks.map(|(newest, member)| member.filter(|_| is_taken_back(newest.pid)).unwrap_or(newest.pid));
    pids.filter(|&pid| job.processes[pid].disk.image.sealed.contains_key(id)).count()
}
