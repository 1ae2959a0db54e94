//! Tidewater's bad step on very many hosts, with small inputs: what it costs each rank and each link.

pub mod counts;
mod undisturbed;

use crate::agenda::{Due, ms, us};
use crate::disk::{Disk, Fate};
use crate::job::{Cue, Job, restart};
use crate::net::Cut;
use crate::scenario::{FaultMix, Habits, Hardware, Inputs, Scenario};
use crate::workload::Shape;
use anyhow::{Context, Result, ensure};
use coscatter_base::{Bug, Durability, JobConfig, Policy, Rank, Round, Topology};
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

/// Tidewater's links, of 500 Mbit/s.
const HARDWARE: Hardware = Hardware {
    latency: us(50),
    link_bytes_per_s: 62_500_000,
    socket_bytes: 256 << 10,
    turn: us(50),
    sync: ms(2),
    skew: ms(0),
};

/// A job whose hosts have two ranks and three by turns.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// The number of hosts.
    pub hosts: usize,
    /// The writes of each rank. There are 50 times as many cells.
    pub writes: usize,
    /// How buckets get their mergers.
    pub policy: Policy,
    /// A bug for the counts to show.
    pub planted: Option<Bug>,
}

impl Size {
    /// Its scenario, with the ranks on the machines in `places`.
    fn scenario(self, places: Vec<usize>) -> Scenario {
        let Size { writes, policy, planted, .. } = self;
        let (cells, budget_bytes) = (50 * writes as u64, small_budget_bytes(places.len()));
        Scenario { cells, writes, inputs: Inputs::Shoreline, planted, ..idle(places, policy, budget_bytes) }
    }
}

/// The budget that leaves the shares 8 MiB and a little for each rank. The scenes' inputs are sized for those.
fn small_budget_bytes(ranks: usize) -> u64 {
    JobConfig::min_budget_bytes(ranks as u32) + JobConfig::RESERVED_BYTES
}

/// A stored job on Tidewater's links, with no faults and no input. Its callers wait to be let make each call.
fn idle(places: Vec<usize>, policy: Policy, budget_bytes: u64) -> Scenario {
    let size = places.len() as u32;
    Scenario {
        has_patterns: false,
        has_halos: false,
        has_steps: false,
        has_records: false,
        read_once: false,
        defers: false,
        several_boxes: false,
        seed: 1,
        fault_mix: FaultMix::Single,
        faults: 0,
        seeds: vec![0],
        job_config: JobConfig { size, budget_bytes, durability: Durability::Stored, keep: 2, policy },
        timeout: ms(10_000),
        hardware: HARDWARE,
        habits: Habits { depth: 1, rest_after: Some(Round(0)), ..Habits::default() },
        cells: 1,
        writes: 0,
        inputs: Inputs::Any,
        unstored_percent: 0,
        gather_percent: 0,
        checkpoint_percent: 0,
        grids: false,
        more_operations: false,
        on_demand: false,
        moves: None,
        links: None,
        threads: 1,
        planted: None,
        places,
    }
}

/// What one undisturbed round cost.
#[derive(Debug)]
pub struct Costs {
    /// The number of ranks.
    pub ranks: usize,
    /// The most links of any rank.
    pub links: usize,
    /// The most messages that any rank sent and received for sampling, planning, liveness and the commit.
    pub control_messages: u64,
    /// The bytes in the busier direction of the busiest link, and the mean of that over the links.
    pub link_bytes: (u64, u64),
    /// The same for what a link can't avoid: 8 bytes for each distinct cell of other hosts that its
    /// host writes, and for each written cell of its own, which another host must hold too.
    pub floor_bytes: (u64, u64),
    /// The most that any link carried beyond its own floor, for each other host.
    pub excess_bytes_per_host: u64,
    /// The simulated time from the calls until all ranks had the outcome.
    pub time: Duration,
}

/// A running job of that size. Its callers make only the calls that they are let.
pub struct Trial {
    job: Job,
}

impl Trial {
    /// Starts all ranks, and lets them join.
    pub fn join(size: Size) -> Result<Trial> {
        Trial::start(size.scenario((0..size.hosts).flat_map(|host| vec![host; 2 + host % 2]).collect()))
    }

    fn start(scenario: Scenario) -> Result<Trial> {
        Trial::launch(Job::new(scenario, 0))
    }

    fn launch(job: Job) -> Result<Trial> {
        let mut trial = Trial { job };
        for (rank, &machine) in (0..).map(Rank).zip(&trial.job.scenario.clone().places) {
            let disk = Disk::empty(&mut trial.job.agenda.rng);
            trial.job.start(rank, machine, disk);
        }
        trial.until("the ranks to join", |job| {
            job.processes.iter().all(|process| process.caller.has_joined)
        })?;
        Ok(trial)
    }

    /// What `rank` has on its disk after another job like `scenario`'s has committed two rounds.
    pub(crate) fn store_of_another_run(scenario: &Scenario, rank: Rank) -> Disk {
        let JobConfig { policy, budget_bytes, .. } = scenario.job_config;
        let other = Scenario { seed: !scenario.seed, ..idle(scenario.places.clone(), policy, budget_bytes) };
        let mut trial = Trial::start(other).expect("a job without faults joins");
        for _ in 0..2 {
            let round = trial.call();
            trial.commit(round).expect("a job without faults commits");
        }
        Disk::of(trial.job.processes[rank.index()].disk.image.clone())
    }

    /// The simulated time so far.
    pub fn now(&self) -> Duration {
        self.job.agenda.now
    }

    fn advance(&mut self) -> Result<()> {
        let due = self.job.agenda.advance().context("nothing is due")?;
        self.job.attend(due)
    }

    fn pass_time(&mut self, time: Duration) -> Result<()> {
        self.job.agenda.after(time, Due::Umpire);
        while let Some(due) = self.job.agenda.advance().filter(|due| *due != Due::Umpire) {
            self.job.attend(due)?;
        }
        Ok(())
    }

    fn until(&mut self, what: &str, is_done: impl Fn(&Job) -> bool) -> Result<Duration> {
        let start = self.now();
        while !is_done(&self.job) {
            ensure!(self.now() < start + ms(60_000), "waited a minute for {what}");
            self.pass_time(ms(1)).with_context(|| format!("while waiting for {what}"))?;
        }
        Ok(self.now() - start)
    }

    /// Lets every caller go on to the first undecided round.
    fn call(&mut self) -> Round {
        let round = self.job.judge.witnesses.iter().map(|it| it.decided).max().unwrap_or_default().next();
        self.job.habits.rest_after = Some(round);
        (0..self.job.processes.len()).for_each(|pid| self.job.agenda.after(Duration::ZERO, Due::Caller(pid)));
        round
    }

    fn commit(&mut self, round: Round) -> Result<()> {
        // A caller checks its block when it takes it, and only then is it idle.
        let has_it = |job: &Job| {
            job.judge.witnesses.iter().all(|it| it.decided >= round && job.processes[it.pid].caller.is_idle())
        };
        self.until("an outcome", has_it)?;
        ensure!(self.job.judge.witnesses.iter().all(|it| it.committed == round), "round {round} was refused");
        Ok(())
    }

    /// Runs one round, whose every cell is checked.
    pub fn step(&mut self) -> Result<Costs> {
        let (start, round) = (self.now(), self.call());
        self.job.net.machines.iter_mut().for_each(|it| (it.sent_bytes, it.received_bytes) = (0, 0));
        self.job.processes.iter_mut().for_each(|process| process.control_messages = 0);
        while self.job.judge.written(round).count() < self.job.scenario.size() {
            self.advance()?;
        }
        let floors = self.floors(round);
        self.commit(round)?;
        let Job { net, processes, .. } = &self.job;
        let loads: Vec<u64> =
            net.machines[..floors.len()].iter().map(|it| it.sent_bytes.max(it.received_bytes)).collect();
        let most_and_mean = |all: &[u64]| {
            (all.iter().copied().max().unwrap_or(0), all.iter().sum::<u64>() / all.len() as u64)
        };
        let excess = loads.iter().zip(&floors).map(|(load, floor)| load.saturating_sub(*floor)).max();
        Ok(Costs {
            ranks: self.job.scenario.size(),
            links: (0..processes.len()).map(|pid| net.neighbours(pid).len()).max().unwrap_or(0),
            control_messages: processes.iter().map(|process| process.control_messages).max().unwrap_or(0),
            link_bytes: most_and_mean(&loads),
            floor_bytes: most_and_mean(&floors),
            excess_bytes_per_host: excess.unwrap_or(0) / (floors.len() as u64 - 1).max(1),
            time: self.now() - start,
        })
    }

    fn floors(&mut self, round: Round) -> Vec<u64> {
        let (shape, topology) = (self.job.judge.shape(round), Topology::new(&self.job.scenario.places));
        let home = |cell: u64| topology.host(Rank(shape.layout.owner(cell).unwrap_or(0) as u32)).index();
        let mut written = vec![Vec::new(); topology.hosts()];
        self.job
            .judge
            .written(round)
            .for_each(|(rank, cells)| written[topology.host(rank).index()].extend(cells));
        let mut floors = vec![0; topology.hosts()];
        let mut by_any = vec![false; shape.layout.cells() as usize];
        for (host, cells) in written.into_iter().enumerate() {
            for cell in cells.into_iter().collect::<BTreeSet<u64>>() {
                floors[host] += 8 * u64::from(home(cell) != host);
                floors[home(cell)] += 8 * u64::from(!std::mem::replace(&mut by_any[cell as usize], true));
            }
        }
        floors
    }

    /// From now on, drops all packets between two hosts.
    pub fn cut(&mut self, hosts: [usize; 2]) {
        self.job.net.cuts.push(Cut { sides: hosts.map(|host| vec![host]), one_way: false, refuses: false });
    }

    /// Kills a rank in the middle of a round, or cuts the power of its host, and starts them again.
    ///
    /// Gives the time until all had heard of the failure, and from the restart until the retry committed.
    pub fn kill_and_retry(&mut self, rank: Rank, whole_host: bool) -> Result<[Duration; 2]> {
        let (round, pid) = (self.call(), self.job.newest(rank));
        (self.job.awaited, self.job.cued_by) = (Some((Cue::Bulk, 4 * self.job.scenario.size() as u32)), None);
        while self.job.cued_by.is_none() {
            self.advance()?;
        }
        let machine = &mut self.job.net.machines[self.job.net.ends[pid].machine];
        machine.is_down = whole_host;
        let victims = if whole_host { machine.residents.clone() } else { vec![pid] };
        victims.iter().for_each(|&pid| self.job.kill(pid));
        let ranks: Vec<Rank> = victims.iter().map(|&pid| self.job.net.ends[pid].rank).collect();
        let refusal = self.until("the refusal", |job| {
            let mut survivors = job.judge.witnesses.iter().filter(|witness| witness.is_alive);
            survivors
                .all(|it| it.blame.is_some_and(|(failed, named)| failed == round && ranks.contains(&named)))
        })?;
        let start = self.now();
        victims.iter().for_each(|&pid| restart(&mut self.job, pid, Fate::Empty, false));
        self.until("the restart", |job| {
            job.judge.witnesses.iter().all(|it| it.decided > round && job.processes[it.pid].caller.has_joined)
        })?;
        let retry = self.call();
        self.commit(retry)?;
        Ok([refusal, self.now() - start])
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Costs { ranks, links, control_messages, link_bytes, floor_bytes, excess_bytes_per_host, time } =
            self;
        writeln!(f, "a round of {ranks} ranks commits in {time:.3?}")?;
        writeln!(
            f,
            "  a rank has at most {links} links, and handles at most {control_messages} control messages"
        )?;
        writeln!(f, "  the busiest link carries {} bytes, and the mean one {}", link_bytes.0, link_bytes.1)?;
        writeln!(f, "  the highest floor is {} bytes, and the mean one {}", floor_bytes.0, floor_bytes.1)?;
        write!(f, "  no link passes its floor by more than {excess_bytes_per_host} bytes for each other host")
    }
}

#[cfg(test)]
mod commit;
#[cfg(test)]
mod data;
#[cfg(test)]
mod liveness;
#[cfg(test)]
mod recovery;
#[cfg(test)]
mod storage;
#[cfg(test)]
mod tests;
