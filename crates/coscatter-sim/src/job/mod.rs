//! The processes of a job. Each drives a [`Node`] in turns, as the runtime's engine does.

mod causes;
mod checkpoints;
mod notices;
mod opens;
mod pools;
mod releases;
mod restart;
mod store;
mod traffic;
mod turn;

pub use restart::{restart, restore};
pub use traffic::{Purpose, Traffic};

use crate::agenda::{Agenda, Draw, Due, Pid, ms, us};
use crate::caller::{Caller, Surroundings};
use crate::disk::Disk;
use crate::judge::Judge;
use crate::mangle::Forger;
use crate::net::{Life, MemberInfos, Net, seed_address};
use crate::scenario::{Habits, Scenario};
use anyhow::Result;
use coscatter_base::{Finish, HostName, Incarnation, MemberInfo, Permit, Rank, Roster, Settings, Stop, Time};
use coscatter_control::{Offer, Reply};
use coscatter_core::Node;
use coscatter_core::node::{Event, StartupState};
use coscatter_os::{Crew, Region};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// How long a process that is done may spend on sending its last frames.
const DRAIN_PATIENCE: Duration = ms(2000);

/// A moment at which a fault can be aimed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cue {
    Bulk,
    Control,
    Post,
    Save,
    Seal,
    Load,
    CommitState,
    Roster,
}

/// Why a process has stopped of itself.
#[derive(Clone, Debug, PartialEq)]
pub enum Exit {
    Closed,
    Stopped(Stop),
}

pub struct Process {
    /// Until it is dead.
    pub node: Option<Box<Node>>,
    pub caller: Caller,
    pub disk: Disk,
    pub roster: Option<Arc<Roster>>,
    pub exit: Option<(Exit, Time)>,
    /// What [`Job::has_cause`] said when it stopped.
    pub had_cause: bool,
    /// What it has left to its launcher's next process, and when.
    pub last_leases: Option<(coscatter_control::LastLeases, Time)>,
    last_standing: causes::Standing,
    /// The messages that it has sent and received for liveness, votes, the log and recoveries.
    pub control_messages: u64,
    /// The entries that it merged for its last commit, and its weight there.
    pub merged: (u64, f64),
    /// What the plan took the links to be there, and what this rank sent for the plan.
    pub judged: (Option<coscatter_base::LinkSpeed>, u64),
    /// How its entries ended there.
    pub finish: Finish,
    /// Its resends and its detours, in all its commits.
    pub repairs: [u64; 2],
    /// What it has last heard of slow hosts.
    pub slow_hosts: Vec<coscatter_base::SlowHost>,
    born: Time,
    wall_clock: Time,
    inbox: Vec<Event>,
    turn_at: Time,
    free_at: Time,
    disk_is_busy: bool,
}

impl MemberInfos for Vec<Process> {
    fn member_info(&self, pid: Pid, rank: Rank) -> Option<&MemberInfo> {
        self[pid].node.as_ref()?.member_info(rank)
    }
}

pub struct Job {
    opens: BTreeMap<(Pid, coscatter_core::node::Ticket), opens::Opening>,
    pub scenario: Rc<Scenario>,
    pub habits: Habits,
    pub agenda: Agenda,
    pub net: Net,
    pub processes: Vec<Process>,
    pub judge: Judge,
    /// The cue that the nemesis waits for, and how many of them it lets pass. Then, who gave it.
    pub awaited: Option<(Cue, u32)>,
    pub cued_by: Option<Pid>,
    /// How many frames are still to be damaged.
    pub to_damage: u32,
    pub forger: Option<Forger>,
    /// The dead or superseded processes whose pools have not yet been scribbled over.
    orphans: Vec<Pid>,
    /// The members that have been released, each with the roster of that time.
    released: BTreeMap<Pid, Arc<Roster>>,
    /// Differs between runs that differ in any frame or its time.
    pub digest: u64,
    pub frames: u64,
    pub trace: u8,
    /// What the processes that start from now on have in place of the permit that an operator would give them.
    pub permit: Option<Permit>,
    /// Whether those have `COSCATTER_RESIZE`.
    pub may_resize: bool,
    /// What those have as `COSCATTER_LOST`. It is never taken back, as if it were left in a script.
    pub declared: Option<coscatter_base::LostStores>,
    /// Whether an operator declares lost, rightly or not, whichever stores a start lacks, before it can stop for them.
    pub declares_every_loss: bool,
    /// From where the programs say that they resume. With this, every rank counts as having a launcher.
    pub resumption: Option<coscatter_base::Resumption>,
    /// By machine, as its launcher has last heard them.
    pub reserve_seeds: BTreeMap<usize, Vec<SocketAddr>>,
    /// The frames between hosts, while they are counted.
    pub traffic: Option<Traffic>,
    /// Makes the store that an earlier run may have left on the machine where a rank restarts.
    pub store_of_another_run: Option<fn(&Scenario, Rank) -> Disk>,
}

impl Job {
    pub fn new(scenario: Scenario, trace: u8) -> Job {
        let scenario = Rc::new(scenario);
        Job {
            habits: scenario.habits,
            agenda: Agenda::new(scenario.seed),
            net: Net::new(&scenario),
            processes: Vec::new(),
            judge: Judge::new(scenario.clone()),
            released: BTreeMap::new(),
            awaited: None,
            cued_by: None,
            to_damage: 0,
            forger: None,
            orphans: Vec::new(),
            digest: 0,
            frames: 0,
            trace,
            permit: None,
            may_resize: false,
            declared: None,
            declares_every_loss: false,
            resumption: None,
            opens: BTreeMap::new(),
            reserve_seeds: BTreeMap::new(),
            traffic: None,
            store_of_another_run: None,
            scenario,
        }
    }

    pub fn say(&self, level: u8, what: impl FnOnce() -> String) {
        if self.trace >= level {
            println!("{:11.6} {}", self.agenda.now.as_secs_f64(), what());
        }
    }

    /// A process, as the trace calls it.
    pub fn name(&self, pid: Pid) -> String {
        format!("r{}p{pid}", self.net.ends[pid].rank)
    }

    /// The last process that was started for `rank`.
    pub fn newest(&self, rank: Rank) -> Pid {
        self.judge.witnesses[rank.index()].pid
    }

    /// The living processes whose ranks have been started again.
    pub fn superseded(&self) -> Vec<Pid> {
        let is_older = |&pid: &Pid| self.newest(self.net.ends[pid].rank) != pid;
        (0..self.processes.len()).filter(|&pid| self.processes[pid].node.is_some()).filter(is_older).collect()
    }

    /// Whether promise 11 lets `older` win: the starts were close, and the wall clocks have them the wrong way round.
    pub fn are_twins(&self, older: Pid, newer: Pid) -> bool {
        let [first, second] = [older, newer].map(|pid| &self.processes[pid]);
        let is_same_rank = self.net.ends[older].rank == self.net.ends[newer].rank;
        let is_close = older < newer && second.born < first.born + ms(1000);
        is_same_rank && is_close && first.wall_clock > second.wall_clock
    }

    /// Whether another rank's disk has this process as a member, under its first name. An epoch is saved before it begins.
    pub fn is_saved_as_member(&self, pid: Pid) -> bool {
        let (end, name) =
            (&self.net.ends[pid], Incarnation(self.processes[pid].wall_clock.as_nanos() as u64));
        let member_info = coscatter_base::codec::encode(&(end.rank, name, end.address));
        let others = (0..self.processes.len()).filter(|&other| self.net.ends[other].rank != end.rank);
        let mut states = others.filter_map(|other| self.processes[other].disk.image.saved.as_ref());
        states.any(|state| state.windows(member_info.len()).any(|bytes| bytes == member_info))
    }

    pub fn start(&mut self, rank: Rank, machine: usize, disk: Disk) {
        let (scenario, rng, pid) = (&self.scenario, &mut self.agenda.rng, self.processes.len());
        let (job_config, born) = (scenario.job_config, self.agenda.now);
        let wall_clock = ms(1 << 40) + born + us(pid as u64) + rng.up_to(scenario.hardware.skew);
        let member_info = MemberInfo {
            rank,
            incarnation: Incarnation(wall_clock.as_nanos() as u64),
            address: self.net.bind(rank, machine, scenario.seed.is_multiple_of(2)),
            host: HostName { name: scenario.host_name(machine), machine: machine as u64, domain: None },
            networks: Vec::new(),
            store: if scenario.is_stored() { disk.image.id } else { rng.u64(..) },
            job_config,
        };
        let pool = Arc::new(Region::anonymous(job_config.staging_bytes()).expect("there is address space"));
        self.net.ends[pid].pool = Arc::downgrade(&pool);
        // An operator makes a new job only once no process of the last is left.
        let is_running = self.processes.iter().flat_map(|it| &it.node).any(|it| it.history().is_some());
        let permit = match () {
            _ if !scenario.is_stored() => Permit::Unneeded,
            _ if is_running => Permit::Lacking,
            _ => Permit::Unspent,
        };
        let boot = StartupState {
            pool,
            member_info,
            permit: self.permit.unwrap_or(permit),
            location: disk.image.location,
            seeds: scenario.seeds.iter().map(|&machine| seed_address(machine)).collect(),
            saved: disk.image.saved.clone(),
            blocks: disk.image.sealed.iter().map(|(id, records)| (*id, records[0].clone())).collect(),
            has_damaged: !disk.image.damaged.is_empty(),
            uptime: self.net.uptime(born, machine),
            entropy: rng.u64(..),
        };
        let settings = Settings {
            rank,
            job_config,
            timeout: scenario.timeout,
            estimates: true,
            planted: scenario.planted,
        };
        let entropy = boot.entropy;
        let mut node = Box::new(Node::new(settings, boot));
        node.set_links(scenario.links);
        *node.crew() = Crew::new(1 + (entropy % scenario.threads) as usize, None);
        if self.resumption.is_some() {
            node.set_obstacle(None);
        }
        if self.may_resize {
            node.allow_resize();
        }
        self.declarations(&disk.image).into_iter().for_each(|stores| node.declare_lost(stores));
        if !disk.beside.borrow().is_empty() {
            node.handle(Time::ZERO, Event::Disk(disk.look_beside()));
        }
        self.processes.push(Process {
            node: Some(node),
            caller: Caller::new(pid, rank),
            disk,
            roster: None,
            exit: None,
            had_cause: false,
            last_leases: None,
            last_standing: causes::Standing::default(),
            control_messages: 0,
            merged: (0, 1.0),
            judged: (None, 0),
            finish: Finish::default(),
            repairs: [0; 2],
            slow_hosts: Vec::new(),
            born,
            wall_clock,
            inbox: Vec::new(),
            turn_at: Time::MAX,
            free_at: born,
            disk_is_busy: false,
        });
        let older = self.newest(rank);
        if older < pid && self.net.ends[older].rank == rank && self.processes[older].node.is_some() {
            self.orphan_pool(older);
        }
        self.judge.started(rank, pid);
        self.say(1, || format!("{} starts on machine {machine} at {wall_clock:?}", self.name(pid)));
        self.wake(pid, born);
    }

    pub fn kill(&mut self, pid: Pid) {
        let standing = self.standing(pid);
        let (process, end) = (&mut self.processes[pid], &self.net.ends[pid]);
        let (Some(_), rank) = (process.node.take(), end.rank) else { return };
        (process.inbox, process.roster) = (Vec::new(), None);
        process.disk.crash(&mut self.agenda.rng, self.net.machines[end.machine].is_down);
        self.note_death(pid, standing);
        self.net.unbind(&mut self.agenda, pid);
        if !self.scenario.is_stored() {
            self.lose_disk(rank, false);
        }
        self.judge.died(rank, pid);
        self.orphan_pool(pid);
        self.say(1, || format!("{} is dead", self.name(pid)));
    }

    pub fn lose_disk(&mut self, rank: Rank, is_old: bool) {
        self.judge.lose_disk(rank, is_old, !self.superseded().is_empty());
    }

    pub fn set_paused(&mut self, pid: Pid, paused: bool) {
        if self.processes[pid].node.is_some() {
            self.net.set_life(&mut self.agenda, pid, if paused { Life::Paused } else { Life::Running });
            self.processes[pid].turn_at = Time::MAX;
            self.wake(pid, Time::ZERO);
            self.agenda.after(Duration::ZERO, Due::Caller(pid));
        }
    }

    fn is_running(&self, pid: Pid) -> bool {
        self.net.ends[pid].life == Life::Running && self.processes[pid].exit.is_none()
    }

    fn wake(&mut self, pid: Pid, at: Time) {
        let process = &mut self.processes[pid];
        let at = at.max(process.free_at).max(self.agenda.now);
        if at < process.turn_at {
            process.turn_at = at;
            self.agenda.at(at, Due::Turn(pid));
        }
    }

    pub fn give(&mut self, pid: Pid, event: Event) {
        if self.processes[pid].node.is_some() {
            self.processes[pid].inbox.push(event);
            self.wake(pid, Time::ZERO);
        }
    }

    /// Makes the offer of a spare on `machine` to whoever listens at `address`.
    pub fn offer(&mut self, machine: usize, address: SocketAddr, offer: &Offer) -> Option<Reply> {
        let pid = self.net.reach(self.agenda.now, machine, address).filter(|&pid| self.is_running(pid))?;
        self.wake(pid, Time::ZERO);
        let process = &mut self.processes[pid];
        process.node.as_mut()?.answer_spare(self.agenda.now - process.born, offer)
    }

    /// Passes on what a caller has asked for.
    pub fn submit(&mut self, pid: Pid) {
        for request in std::mem::take(&mut self.processes[pid].caller.requests) {
            if let coscatter_core::node::Request::Open(ticket, round) = request {
                self.note_open(pid, ticket, round);
            }
            self.give(pid, Event::Request(request));
        }
    }

    pub fn attend(&mut self, due: Due) -> Result<()> {
        match due {
            Due::Turn(pid) if self.processes[pid].turn_at == self.agenda.now && self.is_running(pid) => {
                self.turn(pid)?
            }
            Due::Caller(pid) if self.is_running(pid) => {
                let Job { scenario, habits, agenda, judge, .. } = self;
                self.processes[pid].caller.act(&mut Surroundings {
                    scenario,
                    habits: *habits,
                    agenda,
                    judge,
                })?;
                self.submit(pid);
            }
            Due::Disk(pid) => self.spin_disk(pid)?,
            Due::Exit(pid) => match &self.processes[pid].exit {
                Some((_, at)) if !self.net.is_drained(pid) && self.agenda.now < *at + DRAIN_PATIENCE => {
                    self.agenda.after(ms(5), due)
                }
                _ => self.kill(pid),
            },
            Due::Dial(pid, peer) => self.net.dial(&mut self.agenda, &self.processes, pid, peer),
            Due::Pipe(number) => self.net.flow(&mut self.agenda, number),
            Due::Post(number) => self.net.deliver_post(self.agenda.now, number),
            _ => {}
        }
        let mut arrived = std::mem::take(&mut self.net.arrived);
        arrived.drain(..).for_each(|(pid, event)| self.give(pid, event));
        self.net.arrived = arrived;
        Ok(())
    }

    fn cue(&mut self, pid: Pid, cue: Cue) {
        match &mut self.awaited {
            Some((awaited, 0)) if *awaited == cue => {
                (self.awaited, self.cued_by) = (None, Some(pid));
                self.agenda.after(Duration::ZERO, Due::Nemesis);
            }
            Some((awaited, passes)) if *awaited == cue => *passes -= 1,
            _ => {}
        }
    }
}
