//! The processes of a job. Each drives a [`Node`] in turns, as the runtime's engine does.

use crate::agenda::{Agenda, Draw, Due, Pid, ms, us};
use crate::caller::{Caller, Surroundings};
use crate::disk::{Disk, Health};
use crate::judge::Judge;
use crate::mangle::{self, Forger};
use crate::net::{Cards, Life, Net, seed_address};
use crate::scenario::{Habits, Scenario};
use crate::trace::{describe, is_control, summarise};
use anyhow::{Result, ensure};
use coscatter_core::Node;
use coscatter_core::channel::Frame;
use coscatter_core::model::{
    BlockId, Card, DiskReply, DiskRequest, HostName, Incarnation, Ledger, Rank, Roster, Round, Settings,
    Stop, Time, mix,
};
use coscatter_core::node::{Action, Answer, Boot, Event, Notice};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// How long a process that is done may spend on sending its last frames.
const DRAIN_PATIENCE: Duration = ms(2000);
const MAX_SAVED_BYTES: usize = 60 << 10;

/// A moment at which a fault can be aimed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cue {
    Bulk,
    Control,
    Post,
    Save,
    Seal,
    Load,
    Ledger,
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
    /// The messages that it has sent and received for liveness, votes, the log and foundings.
    pub control_messages: u64,
    born: Time,
    wall_clock: Time,
    inbox: Vec<Event>,
    turn_at: Time,
    free_at: Time,
    disk_is_busy: bool,
}

impl Cards for Vec<Process> {
    fn card(&self, pid: Pid, rank: Rank) -> Option<&Card> {
        self[pid].node.as_ref()?.card(rank)
    }
}

pub struct Job {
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
    /// Differs between runs that differ in any frame or its time.
    pub digest: u64,
    pub trace: u8,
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
            awaited: None,
            cued_by: None,
            to_damage: 0,
            forger: None,
            digest: 0,
            trace,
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

    pub fn start(&mut self, rank: Rank, machine: usize, disk: Disk) {
        let (scenario, rng, pid) = (&self.scenario, &mut self.agenda.rng, self.processes.len());
        let (terms, born) = (scenario.terms, self.agenda.now);
        let wall_clock = ms(1 << 40) + born + us(pid as u64) + rng.up_to(scenario.hardware.skew);
        let card = Card {
            rank,
            incarnation: Incarnation(wall_clock.as_nanos() as u64),
            address: self.net.bind(rank, machine, scenario.seed.is_multiple_of(2)),
            host: HostName { name: String::new(), machine: machine as u64 },
            store: if scenario.is_stored() { disk.image.id } else { rng.u64(..) },
            terms,
        };
        let boot = Boot {
            card,
            seeds: scenario.seeds.iter().map(|&machine| seed_address(machine)).collect(),
            saved: disk.image.saved.clone(),
            blocks: disk.image.sealed.iter().map(|(id, records)| (*id, records[0].clone())).collect(),
            entropy: rng.u64(..),
        };
        let settings =
            Settings { rank, terms, timeout: scenario.timeout, estimates: true, planted: scenario.planted };
        self.processes.push(Process {
            node: Some(Box::new(Node::new(settings, boot))),
            caller: Caller::new(pid, rank),
            disk,
            roster: None,
            exit: None,
            control_messages: 0,
            born,
            wall_clock,
            inbox: Vec::new(),
            turn_at: Time::MAX,
            free_at: born,
            disk_is_busy: false,
        });
        self.judge.started(rank, pid);
        self.say(1, || format!("{} starts on machine {machine} at {wall_clock:?}", self.name(pid)));
        self.wake(pid, born);
    }

    pub fn kill(&mut self, pid: Pid) {
        let (process, end) = (&mut self.processes[pid], &self.net.ends[pid]);
        let (Some(_), rank) = (process.node.take(), end.rank) else { return };
        (process.inbox, process.roster) = (Vec::new(), None);
        process.disk.crash(&mut self.agenda.rng, self.net.machines[end.machine].is_down);
        self.net.unbind(&mut self.agenda, pid);
        if !self.scenario.is_stored() {
            self.lose_disk(rank, false);
        }
        self.judge.died(rank, pid);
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

    fn give(&mut self, pid: Pid, event: Event) {
        if self.processes[pid].node.is_some() {
            self.processes[pid].inbox.push(event);
            self.wake(pid, Time::ZERO);
        }
    }

    /// Passes on what a caller has asked for.
    pub fn submit(&mut self, pid: Pid) {
        for request in std::mem::take(&mut self.processes[pid].caller.requests) {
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

    fn turn(&mut self, pid: Pid) -> Result<()> {
        let (now, born) = (self.agenda.now - self.processes[pid].born, self.processes[pid].born);
        let mut inbox = std::mem::take(&mut self.processes[pid].inbox);
        for event in inbox.drain(..) {
            self.note_event(pid, &event);
            self.processes[pid].node.iter_mut().next().expect("it is running").handle(now, event);
        }
        self.processes[pid].inbox = inbox;
        self.carry_out(pid)?;
        let (process, most) = (&mut self.processes[pid], self.scenario.hardware.turn);
        let Some(node) = process.node.as_mut().filter(|_| process.exit.is_none()) else { return Ok(()) };
        let busy = node.work(now);
        let wake_at = if busy { Time::ZERO } else { born + node.wake_at() };
        process.free_at = self.agenda.now + us(1) + self.agenda.rng.up_to(if busy { most } else { most / 8 });
        process.turn_at = Time::MAX;
        self.wake(pid, wake_at);
        self.carry_out(pid)?;
        let queued = self.net.ends[pid].queued_bytes as u64;
        let allowed =
            self.scenario.terms.budget_bytes.clamp(2 << 20, 32 << 20) + self.scenario.largest_block_bytes();
        ensure!(queued <= allowed, "promise 15: {} has {queued} bytes in its links' queues", self.name(pid));
        Ok(())
    }

    fn note_event(&mut self, pid: Pid, event: &Event) {
        match event {
            Event::Frame(from, frame) => {
                self.processes[pid].control_messages += u64::from(is_control(frame));
                self.say(2, || format!("{} from r{from}: {}", self.name(pid), describe(frame)));
            }
            Event::LinkLost { peer, refused } => {
                self.say(2, || format!("{} loses r{peer}, refused: {refused}", self.name(pid)));
            }
            Event::Post(post) => {
                self.say(2, || format!("{} gets a post {:?}", self.name(pid), &post[..post.len().min(3)]))
            }
            _ => {}
        }
    }

    fn carry_out(&mut self, pid: Pid) -> Result<()> {
        while let Some(action) = self.processes[pid].node.as_mut().and_then(|node| node.poll()) {
            match action {
                Action::Send(to, mut frame, urgency) => {
                    self.cue(pid, if urgency.urgent { Cue::Control } else { Cue::Bulk });
                    self.processes[pid].control_messages += u64::from(is_control(&frame));
                    let sum = frame.header.last_chunk().map_or(0, |sums| u64::from_le_bytes(*sums));
                    self.digest = mix(self.digest ^ sum ^ self.agenda.now.as_nanos() as u64);
                    self.tamper(&mut frame);
                    // The receiver closes a link on which it can't tell where a frame ends.
                    if Frame::payload_bytes(&frame.header).is_err() {
                        self.net.lose(&mut self.agenda, pid, to, false);
                        continue;
                    }
                    let known = self.processes.card(pid, to).map(|card| card.incarnation);
                    self.net.send(&mut self.agenda, (pid, to), known, (frame, urgency));
                }
                Action::Disconnect(peer) => self.net.disconnect(&mut self.agenda, pid, peer),
                Action::Post(to, post) => {
                    self.cue(pid, Cue::Post);
                    let post =
                        if self.forges(&post) { mangle::mutate(&mut self.agenda.rng, &post) } else { post };
                    self.net.post(&mut self.agenda, pid, to, post);
                }
                Action::Disk(request) => self.request_disk(pid, request)?,
                Action::Notice(notice) => self.notice(pid, notice)?,
            }
        }
        Ok(())
    }

    fn forges(&mut self, message: &[u8]) -> bool {
        self.forger.as_mut().is_some_and(|forger| forger.wants(&mut self.agenda.rng, message))
    }

    fn tamper(&mut self, frame: &mut Frame) {
        if self.to_damage > 0 && self.agenda.rng.one_in(4) {
            self.to_damage -= 1;
            mangle::damage(&mut self.agenda.rng, frame);
        } else if self.forges(&frame.payload) {
            mangle::forge(&mut self.agenda.rng, frame);
        }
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

    fn request_disk(&mut self, pid: Pid, request: DiskRequest) -> Result<()> {
        ensure!(self.scenario.is_stored(), "a bare rank touched its disk");
        match &request {
            DiskRequest::Save(state) => {
                ensure!(state.len() <= MAX_SAVED_BYTES, "a saved state of {} bytes", state.len());
                self.cue(pid, Cue::Save);
            }
            DiskRequest::Seal(_) => self.cue(pid, Cue::Seal),
            DiskRequest::Load(_) => self.cue(pid, Cue::Load),
            _ => {}
        }
        self.processes[pid].disk.queue.push_back(request);
        self.start_disk(pid);
        Ok(())
    }

    fn start_disk(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        if !process.disk.queue.is_empty() && !std::mem::replace(&mut process.disk_is_busy, true) {
            let most = if process.disk.next_is_slow() { self.scenario.hardware.sync } else { us(20) };
            let takes = self.agenda.rng.up_to(most);
            self.agenda.after(takes, Due::Disk(pid));
        }
    }

    fn spin_disk(&mut self, pid: Pid) -> Result<()> {
        let process = &mut self.processes[pid];
        process.disk_is_busy = false;
        let Some(mut reply) = process.disk.step(&mut self.agenda.rng) else {
            self.start_disk(pid);
            return Ok(());
        };
        let is_sound = process.disk.health == Health::Sound;
        let is_kept = |id: &BlockId| id.round <= process.caller.ledger.decided();
        match &mut reply {
            DiskReply::Loaded(id, Err(_)) if !is_sound => self.judge.losses.spoil(*id),
            DiskReply::Sealed(id, Err(_)) if is_kept(id) => self.judge.losses.spoil(*id),
            DiskReply::Loaded(_, Ok(records)) if self.forger.is_some() && self.agenda.rng.one_in(4) => {
                let at = self.agenda.rng.u32(..records.len() as u32) as usize;
                records[at] = mangle::mutate(&mut self.agenda.rng, &records[at]);
            }
            _ => {}
        }
        self.say(2, || format!("{} disk: {:.100}", self.name(pid), format!("{reply:?}")));
        self.give(pid, Event::Disk(reply));
        self.start_disk(pid);
        Ok(())
    }

    fn notice(&mut self, pid: Pid, notice: Notice) -> Result<()> {
        self.say(1, || format!("{} {}", self.name(pid), summarise(&notice)));
        let (process, now) = (&mut self.processes[pid], self.agenda.now);
        match notice {
            Notice::Roster(roster) => {
                self.judge.losses.placed(roster.topology());
                process.roster = Some(roster.clone());

                self.enrol(pid, &roster)?;
                self.cue(pid, Cue::Roster);
            }
            Notice::Ledger(ledger) => self.hear_ledger(pid, ledger)?,
            Notice::Joined { .. } => process.caller.has_joined = true,
            Notice::Answer(_, Answer::Closed) => _ = process.exit.get_or_insert((Exit::Closed, now)),
            Notice::Answer(ticket, answer) => {
                if let Answer::Committed { stats, .. } = &answer {
                    self.judge.stats(stats)?;
                }
                process.caller.answered(&mut self.judge, ticket, answer)?
            }
            Notice::Stopped(stop) => process.exit = Some((Exit::Stopped(stop), now)),
        }
        let due = if self.processes[pid].exit.is_some() { Due::Exit(pid) } else { Due::Caller(pid) };
        self.agenda.after(us(5), due);
        Ok(())
    }

    /// Tells the judge of a process that begins an epoch, and of the older incarnations in its roster.
    fn enrol(&mut self, pid: Pid, roster: &Roster) -> Result<()> {
        let superseded = self.superseded();
        for &member in superseded.iter().chain([&pid]) {
            let rank = self.net.ends[member].rank;
            if self.processes.card(member, rank) == roster.cards().get(rank.index()) {
                let was_replaced = self.judge.enrol(rank, member);
                // An older incarnation may begin, late, an epoch that was founded before it was replaced.
                let is_wrong = was_replaced && self.judge.checks_answers() && !superseded.contains(&pid);
                // A twin may win, but not come back once it has been replaced.
                let twin = self.judge.enrolled[rank.index()].filter(|&it| self.are_twins(member, it));
                let is_new = self.processes[member].caller.next == Round(0);
                self.judge.beaten.extend(twin.filter(|_| is_new));
                let is_excused = twin.is_some_and(|twin| self.judge.beaten.contains(&twin));
                ensure!(!is_wrong || is_excused, "promise 11: {} has been let in again", self.name(member));
            }
        }
        Ok(())
    }

    fn hear_ledger(&mut self, pid: Pid, ledger: Arc<Ledger>) -> Result<()> {
        self.cue(pid, Cue::Ledger);
        self.digest = mix(self.digest ^ self.agenda.now.as_nanos() as u64);
        let (process, rank) = (&mut self.processes[pid], self.net.ends[pid].rank);
        let (roster, earlier) =
            (process.roster.clone().expect("a roster comes first"), &process.caller.ledger);
        let (topology, had_losses) = (roster.topology(), !self.judge.losses.is_empty());
        let commits = self.judge.heard((pid, rank), [earlier, &ledger], topology)?;
        process.caller.hear(ledger);
        for record in commits.iter().filter(|_| self.scenario.is_stored() && !had_losses) {
            for owner in topology.ranks() {
                let (id, copies) = (record.block(owner), self.copies(record.block(owner)));
                let is_durable = copies >= topology.size().min(2) || self.judge.losses.may_have_spoiled(id);
                ensure!(is_durable, "promise 13: {id:?} committed while it was on {copies} disk(s)");
            }
        }
        Ok(())
    }

    /// On how many disks a block is.
    pub fn copies(&self, id: BlockId) -> usize {
        self.processes.iter().filter(|process| process.disk.image.sealed.contains_key(&id)).count()
    }
}
