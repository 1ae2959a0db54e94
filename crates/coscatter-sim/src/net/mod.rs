//! The network, as the runtime shows it to a node: links that are dialled on demand, and posts.
//!
//! A link is a queue in which urgent frames overtake, in front of a pair of pipes that behave like TCP.

mod link;
mod pipe;

use crate::agenda::{Agenda, Draw, Due, Pid, ms, us};
use crate::scenario::{Hardware, Scenario};
use bytes::Bytes;
use coscatter_base::{JobConfig, MemberInfo, Rank, Time, Uptime};
use coscatter_core::node::Event;
use coscatter_os::Region;
use link::Link;
use pipe::Pipe;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Weak;
use std::time::Duration;

const SEED_PORT: u16 = 1;
/// How often the other ranks of a machine try for its seed address.
const SEED_RETRY: Duration = ms(1000);

/// Whom each process knows.
pub trait MemberInfos {
    fn member_info(&self, pid: Pid, rank: Rank) -> Option<&MemberInfo>;
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Life {
    Running,
    Paused,
    Dead,
}

/// One process.
pub struct End {
    pub rank: Rank,
    pub machine: usize,
    pub address: SocketAddr,
    pub life: Life,
    /// Its pool, while it or a neighbour has that mapped.
    pub pool: Weak<Region>,
    links: BTreeMap<Rank, Link>,
    pub queued_bytes: usize,
    expendable_bytes: usize,
}

#[derive(Clone, Default)]
pub struct Machine {
    pub is_down: bool,
    /// How many times as slow as the scenario's its link is, less one.
    pub link_lag: u32,
    /// What it adds to the latency of all that leaves or reaches it.
    pub distance: Duration,
    /// What each turn with work takes here, if that is not drawn.
    pub turn: Option<Duration>,
    /// How many times as long as its ranks have a core they have waited for one.
    pub core_lag: u32,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Those of the posts for it, which take no time on its link.
    pub post_bytes: usize,
    pub posts: usize,
    /// When its link has sent, and has received, all that it was given.
    free_at: [Time; 2],
    /// The living processes, oldest first. The oldest holds the seed address from `seed_at` on.
    pub residents: Vec<Pid>,
    seed_at: Time,
    /// How often its power has come back.
    boots: u32,
}

/// Nothing passes from the machines of one side to those of the other.
#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    pub sides: [Vec<usize>; 2],
    pub one_way: bool,
    /// A firewall refuses dials, instead of dropping them.
    pub refuses: bool,
}

/// Some of the packets that a [`Cut`] would stop are lost.
#[derive(Clone, Debug, PartialEq)]
pub struct Flaw {
    pub on: Cut,
    pub loses: Losses,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Losses {
    Percent(u32),
    /// A black hole, as behind a port without jumbo frames.
    LongerThan(usize),
}

impl Flaw {
    /// The guarantees let any other count as a cut.
    pub fn only_delays(&self) -> bool {
        matches!(self.loses, Losses::Percent(..=15))
    }

    pub fn any(rng: &mut fastrand::Rng, on: Cut) -> Flaw {
        let percent = rng.pick(&[5, 15, 30, 50]);
        Flaw { on, loses: rng.pick(&[Losses::Percent(percent), Losses::LongerThan(1500)]) }
    }
}

impl Cut {
    fn parts(&self, from: usize, to: usize) -> bool {
        let parts = |from, to| self.sides[0].contains(from) && self.sides[1].contains(to);
        parts(&from, &to) || (!self.one_way && parts(&to, &from))
    }
}

pub struct Net {
    hardware: Hardware,
    relay_bytes: usize,
    pub ends: Vec<End>,
    pub machines: Vec<Machine>,
    pub cuts: Vec<Cut>,
    pub flaws: Vec<Flaw>,
    /// When TCP will have noticed that the last cut has healed.
    pub settled_at: Time,
    /// Pipes `2n` and `2n + 1` are the two ways of one connection.
    pipes: Vec<Pipe>,
    posts: Vec<(Pid, SocketAddr, Bytes)>,
    pub posted_bytes: usize,
    /// Whether posts are now and then lost or late.
    pub fickle: bool,
    /// A packet between two machines is lost once in so many times, and so is each repeat of it.
    pub loss: Option<u32>,
    /// What has come for the processes.
    pub arrived: Vec<(Pid, Event)>,
}

fn address(machine: usize, port: u16) -> SocketAddr {
    SocketAddr::new(Ipv4Addr::from_bits(machine as u32).into(), port)
}

pub fn seed_address(machine: usize) -> SocketAddr {
    address(machine, SEED_PORT)
}

fn machine_of(address: SocketAddr) -> usize {
    if let SocketAddr::V4(address) = address { address.ip().to_bits() as usize } else { usize::MAX }
}

impl Net {
    pub fn new(scenario: &Scenario) -> Net {
        let budget_bytes =
            scenario.job_config.budget_bytes.max(JobConfig::min_budget_bytes(scenario.job_config.size));
        Net {
            hardware: scenario.hardware,
            relay_bytes: JobConfig { budget_bytes, ..scenario.job_config }.relay_bytes(),
            ends: Vec::new(),
            // Two are spare, for ranks that restart elsewhere.
            machines: vec![Machine::default(); scenario.places.iter().max().map_or(0, |last| last + 3)],
            cuts: Vec::new(),
            flaws: Vec::new(),
            settled_at: Time::ZERO,
            pipes: Vec::new(),
            posts: Vec::new(),
            posted_bytes: 0,
            fickle: false,
            loss: None,
            arrived: Vec::new(),
        }
    }

    /// Adds the next process. With `lowest_port` it takes the first free one, perhaps another rank's of old.
    pub fn bind(&mut self, rank: Rank, machine: usize, lowest_port: bool) -> SocketAddr {
        let first = if lowest_port { SEED_PORT + 1 } else { 1000 + self.ends.len() as u16 };
        let mut free = (first..).map(|port| address(machine, port));
        let address =
            free.find(|&address| self.listener(Time::ZERO, address).is_none()).expect("a free port");
        let host = &mut self.machines[machine];
        if host.residents.is_empty() {
            host.seed_at = Time::ZERO;
        }
        host.boots += u32::from(std::mem::take(&mut host.is_down));
        host.residents.push(self.ends.len());
        let (life, pool, links) = (Life::Running, Weak::new(), BTreeMap::new());
        self.ends.push(End {
            rank,
            machine,
            address,
            life,
            pool,
            links,
            queued_bytes: 0,
            expendable_bytes: 0,
        });
        address
    }

    pub fn uptime(&self, now: Time, machine: usize) -> Uptime {
        Uptime { boot: (machine as u64) << 32 | u64::from(self.machines[machine].boots), elapsed: now }
    }

    /// A process has died. Its kernel closes its connections, unless the power is gone.
    pub fn unbind(&mut self, agenda: &mut Agenda, pid: Pid) {
        for peer in self.ends[pid].links.keys().copied().collect::<Vec<_>>() {
            self.disconnect(agenda, pid, peer);
        }
        self.set_life(agenda, pid, Life::Dead);
        self.ends[pid].links.clear();
        let machine = &mut self.machines[self.ends[pid].machine];
        if machine.residents.first() == Some(&pid) {
            machine.seed_at = agenda.now + agenda.rng.up_to(SEED_RETRY);
        }
        machine.residents.retain(|&resident| resident != pid);
    }

    pub fn set_life(&mut self, agenda: &mut Agenda, pid: Pid, life: Life) {
        if std::mem::replace(&mut self.ends[pid].life, life) == Life::Paused {
            self.wake_pipes_to(agenda, pid);
        }
    }

    /// The process that listens at `address`.
    pub fn listener(&self, now: Time, address: SocketAddr) -> Option<Pid> {
        let machine = self.machines.get(machine_of(address))?;
        if address.port() == SEED_PORT {
            return machine.residents.first().copied().filter(|_| now >= machine.seed_at);
        }
        machine.residents.iter().copied().find(|&pid| self.ends[pid].address == address)
    }

    pub fn heal(&mut self, now: Time, cut: &Cut) {
        self.cuts.retain(|other| other != cut);
        self.flaws.retain(|flaw| flaw.on != *cut);
        self.settled_at = now + pipe::UNACKNOWLEDGED;
    }

    fn cut(&self, from: usize, to: usize) -> Option<&Cut> {
        self.cuts.iter().find(|cut| cut.parts(from, to))
    }

    fn passes(&self, from: usize, to: usize) -> bool {
        self.machines.get(to).is_some_and(|machine| !machine.is_down) && self.cut(from, to).is_none()
    }

    fn can_connect(&self, from: usize, to: usize) -> bool {
        self.passes(from, to) && self.cut(to, from).is_none()
    }

    fn delay(&self, agenda: &mut Agenda, from: usize, to: usize) -> Duration {
        let least = if from == to { us(5) } else { self.hardware.latency };
        let distance = |machine: usize| {
            self.machines.get(machine).map_or(Duration::ZERO, |it| it.distance) * u32::from(from != to)
        };
        least + agenda.rng.up_to(least) + distance(from) + distance(to)
    }

    pub fn post(&mut self, agenda: &mut Agenda, pid: Pid, to: SocketAddr, message: Bytes) {
        self.posted_bytes += message.len();
        if let Some(machine) = self.machines.get_mut(machine_of(to)) {
            machine.post_bytes += message.len();
            machine.posts += 1;
        }
        let delay = 4 * self.delay(agenda, self.ends[pid].machine, machine_of(to));
        let late = if self.fickle && agenda.rng.one_in(8) { agenda.rng.any_scale(ms(4000)) } else { ms(0) };
        if !(self.fickle && agenda.rng.one_in(8)) {
            agenda.after(delay + late, Due::Post(self.posts.len()));
            self.posts.push((pid, to, message));
        }
    }

    pub fn deliver_post(&mut self, now: Time, number: usize) {
        let (from, to, ref mut message) = self.posts[number];
        let message = std::mem::take(message);
        let listener = self.reach(now, self.ends[from].machine, to);
        self.arrived.extend(listener.map(|pid| (pid, Event::Post(message))));
        let (near, far) = (self.ends[from].machine, machine_of(to));
        let is_refused = self.cut(near, far).or(self.cut(far, near)).is_some_and(|cut| cut.refuses)
            || (listener.is_none() && self.can_connect(near, far));
        // No rank cares that a seed is vacant.
        if is_refused && to.port() != SEED_PORT && self.ends[from].life != Life::Dead {
            self.arrived.push((from, Event::PostRefused(to)));
        }
    }

    /// The process that a connection from `machine` finds at `address`.
    pub fn reach(&self, now: Time, machine: usize, address: SocketAddr) -> Option<Pid> {
        self.listener(now, address).filter(|_| self.can_connect(machine, machine_of(address)))
    }
}
