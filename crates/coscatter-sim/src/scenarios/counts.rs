//! Counts the frames, bytes and connections between hosts, in undisturbed rounds of chosen inputs.
//!
//! A round's count runs from the calls until its last acknowledgement has been sent, and takes in every frame that
//! leaves a host: heartbeats, votes and acknowledgements too.

use super::{Trial, idle};
use crate::agenda::{ms, us};
use crate::workload::Shape;
use anyhow::{Result, ensure};
use coscatter_base::{Durability, Host, Policy, Rank, Topology};
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

pub use crate::job::{Purpose, Traffic};
pub use crate::workload::Pattern;

/// Longer than an acknowledgement waits for a frame to ride on.
const LAST_ACKNOWLEDGEMENTS: Duration = ms(70);

/// The input of one round.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Where the writes land.
    pub pattern: Pattern,
    /// The writes of each rank.
    pub writes: usize,
    /// The cells of each rank's block.
    pub block_cells: u64,
}

/// What crossed the links in one round.
pub struct Counts {
    /// The job's hosts.
    pub topology: Topology,
    /// Its frames.
    pub traffic: Traffic,
    /// By host: the other hosts to which it has a connection, from this round or an earlier one.
    pub connected: Vec<BTreeSet<usize>>,
    /// By host: the bytes that came to it.
    pub received_bytes: Vec<u64>,
    /// The simulated time from the calls until all ranks had the outcome.
    pub time: Duration,
    /// Whether a plan came down the tree.
    pub had_plan: bool,
}

impl Counts {
    /// By host: the frames that it sent for some purposes.
    pub fn sent(&self, is_counted: impl Fn(Purpose) -> bool) -> Vec<u64> {
        let mut sent = vec![0; self.topology.hosts()];
        for (&(from, _, purpose), frames) in &self.traffic.frames {
            sent[from] += frames * u64::from(is_counted(purpose));
        }
        sent
    }

    /// The most frames that any host sent, and the mean.
    pub fn frames(&self) -> (f64, f64) {
        most_and_mean(&self.sent(|_| true))
    }

    /// The most bytes that any host received, and the mean.
    pub fn bytes(&self) -> (f64, f64) {
        most_and_mean(&self.received_bytes)
    }

    /// The most bytes that any host received, over the mean.
    pub fn skew(&self) -> f64 {
        let (most, mean) = self.bytes();
        most / mean
    }

    /// The ranks of each host.
    pub fn ranks_each(&self) -> usize {
        self.topology.size() / self.topology.hosts()
    }

    fn first_rank(&self, host: usize) -> Rank {
        self.topology.members(Host(host as u32))[0]
    }

    /// Whether one host is the other's parent in the tree.
    pub fn are_joined_by_tree(&self, a: usize, b: usize) -> bool {
        let is_parent = |a, b| self.topology.parent(self.first_rank(b)) == Some(self.first_rank(a));
        is_parent(a, b) || is_parent(b, a)
    }

    /// Whether both hosts have a voter.
    pub fn both_vote(&self, a: usize, b: usize) -> bool {
        let voters = self.topology.voters();
        [a, b].iter().all(|&host| voters.iter().any(|&voter| self.topology.host(voter).index() == host))
    }

    /// Whether `keeper` holds a copy of a block of `host`.
    pub fn keeps_copy(&self, keeper: usize, host: usize) -> bool {
        let partners =
            self.topology.members(Host(host as u32)).iter().filter_map(|&rank| self.topology.partner(rank));
        partners.map(|partner| self.topology.host(partner).index()).any(|at| at == keeper)
    }
}

fn most_and_mean(all: &[u64]) -> (f64, f64) {
    (all.iter().copied().max().unwrap_or(0) as f64, all.iter().sum::<u64>() as f64 / all.len() as f64)
}

impl Trial {
    /// Starts a job whose rounds are chosen one by one, and lets its ranks join.
    pub fn for_counting(hosts: usize, ranks_each: usize, policy: Policy, budget_bytes: u64) -> Result<Trial> {
        let places = (0..hosts * ranks_each).map(|rank| rank / ranks_each).collect();
        Trial::start(idle(places, policy, budget_bytes))
    }

    /// The same for a bare job whose time is all in its hops, which take at least so long each.
    pub fn for_counting_hops(hosts: usize, ranks_each: usize, latency: Duration) -> Result<Trial> {
        let places = (0..hosts * ranks_each).map(|rank| rank / ranks_each).collect();
        let mut scenario = idle(places, Policy::Adaptive, 256 << 20);
        (scenario.hardware.latency, scenario.job_config.durability) = (latency, Durability::Bare);
        Trial::start(scenario)
    }

    /// Runs one round, whose every cell is checked.
    pub fn count(&mut self, Load { pattern, writes, block_cells }: Load) -> Result<Counts> {
        let (start, round, topology) = (self.now(), self.call(), Topology::new(&self.job.scenario.places));
        let ranks = topology.size();
        self.job.judge.prescribe(round, Shape::sum(pattern, writes, block_cells * ranks as u64, ranks));
        self.job.net.machines.iter_mut().for_each(|machine| machine.received_bytes = 0);
        (self.job.traffic, self.job.judge.plan_messages) = (Some(Traffic::default()), 0);
        while self.job.judge.witnesses.iter().any(|witness| witness.decided < round) {
            ensure!(self.now() < start + ms(60_000), "waited a minute for an outcome");
            self.pass_time(us(50))?;
        }
        let time = self.now() - start;
        self.commit(round)?;
        self.pass_time(LAST_ACKNOWLEDGEMENTS)?;

        let (net, mut connected) = (&self.job.net, vec![BTreeSet::new(); topology.hosts()]);
        for (pid, end) in net.ends.iter().enumerate() {
            let hosts = net.neighbours(pid).into_iter().map(|peer| topology.host(peer).index());
            connected[end.machine].extend(hosts.filter(|&host| host != end.machine));
        }
        let received_bytes = net.machines[..topology.hosts()].iter().map(|it| it.received_bytes).collect();
        let traffic = self.job.traffic.take().unwrap_or_default();
        // Each edge of the tree carries a report, which both ends count.
        let had_plan = self.job.judge.plan_messages > 2 * (ranks as u64 - 1);
        Ok(Counts { topology, traffic, connected, received_bytes, time, had_plan })
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let peers = most_and_mean(&Vec::from_iter(self.connected.iter().map(|hosts| hosts.len() as u64)));
        let (frames, bytes) = (self.frames(), self.bytes());
        let plan = if self.had_plan { "a" } else { "no" };
        write!(f, "{} hosts, {plan} plan, {:.1?}; a host's most/mean: ", self.topology.hosts(), self.time)?;
        write!(f, "frames {}/{:.1}, peers {}/{:.1}, ", frames.0, frames.1, peers.0, peers.1)?;
        write!(f, "bytes in {}/{:.0} = {:.2};", bytes.0, bytes.1, self.skew())?;
        for purpose in BTreeSet::from_iter(self.traffic.frames.keys().map(|&(.., purpose)| purpose)) {
            let (most, mean) = most_and_mean(&self.sent(|it| it == purpose));
            match purpose {
                Purpose::Exchange(cargo) => write!(f, " {cargo:?} {most}/{mean:.1}")?,
                other => write!(f, " {other:?} {most}/{mean:.1}")?,
            }
        }
        Ok(())
    }
}
