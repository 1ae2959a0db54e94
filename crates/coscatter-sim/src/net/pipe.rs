//! One way of a connection: in order, held up by cuts, and repeated ever more slowly, as TCP is.

use super::link::State;
use super::{Life, Losses, Machine, Net};
use crate::agenda::{Agenda, Draw, Due, Pid, ms};
use coscatter_base::Time;
use coscatter_channel::Frame;
use coscatter_core::node::Event;
use std::collections::VecDeque;
use std::time::Duration;

const FIRST_REPEAT: Duration = ms(200);
/// The most times in a row that a packet is lost by chance. That stalls its pipe for 3 s.
const MOST_LOSSES: u32 = 4;
const PACKET_BYTES: usize = 9000;
/// The runtime's `TCP_USER_TIMEOUT`.
pub(super) const UNACKNOWLEDGED: Duration = ms(5000);

pub(super) struct Pipe {
    from: Pid,
    to: Pid,
    /// What is on its way and when it arrives: frames, and last of all none, for the hang-up.
    flight: VecDeque<(Time, Option<Frame>)>,
    bytes: usize,
    /// How many of the first of those bytes have got past a flaw.
    passed_bytes: usize,
    cut_since: Option<Time>,
    /// Its receiver is paused, so nothing is on the agenda for it.
    parked: bool,
}

impl Net {
    pub(super) fn connect(&mut self, dialler: Pid, acceptor: Pid) -> usize {
        for (from, to) in [(dialler, acceptor), (acceptor, dialler)] {
            self.pipes.push(Pipe {
                from,
                to,
                flight: VecDeque::new(),
                bytes: 0,
                passed_bytes: 0,
                cut_since: None,
                parked: false,
            });
        }
        self.pipes.len() - 2
    }

    /// Whether the pipe's sender still has it open.
    fn is_held(&self, pipe: usize) -> bool {
        let Pipe { from, to, .. } = self.pipes[pipe];
        self.state(from, self.ends[to].rank) == State::Open(pipe)
    }

    /// Moves frames from the sender's queue into the pipe, while there is room.
    pub(super) fn fill(&mut self, agenda: &mut Agenda, pipe: usize) {
        let Pipe { from, to, .. } = self.pipes[pipe];
        while self.pipes[pipe].bytes < self.hardware.socket_bytes && self.ends[from].life == Life::Running {
            let Some(frame) = self.next_frame(from, self.ends[to].rank) else { return };
            self.launch(agenda, pipe, Some(frame));
        }
    }

    fn launch(&mut self, agenda: &mut Agenda, number: usize, frame: Option<Frame>) {
        let bytes = frame.as_ref().map_or(0, Frame::bytes);
        let [from, to] = [self.pipes[number].from, self.pipes[number].to].map(|pid| self.ends[pid].machine);
        let mut arrival = agenda.now;
        if from != to && self.passes(from, to) {
            let takes = Duration::from_nanos(bytes as u64 * 1_000_000_000 / self.hardware.link_bytes_per_s);
            for (machine, way) in [(from, 0), (to, 1)] {
                let Machine { free_at, link_lag, .. } = &mut self.machines[machine];
                let free_at = &mut free_at[way];
                *free_at = agenda.now.max(*free_at) + takes * (1 + *link_lag);
                arrival = arrival.max(*free_at);
            }
            self.machines[from].sent_bytes += bytes as u64;
            self.machines[to].received_bytes += bytes as u64;
            let losses = (0..MOST_LOSSES).take_while(|_| self.loss.is_some_and(|it| agenda.rng.one_in(it)));
            arrival += FIRST_REPEAT * ((1 << losses.count()) - 1);
        }
        arrival += self.delay(agenda, from, to);
        let pipe = &mut self.pipes[number];
        if pipe.flight.is_empty() {
            agenda.at(arrival, Due::Pipe(number));
            pipe.flight.reserve_exact(1);
        }
        pipe.bytes += bytes;
        pipe.flight.push_back((arrival, frame));
    }

    /// The sender has closed its end. The last of what it sent may be lost with it.
    pub(super) fn hang_up(&mut self, agenda: &mut Agenda, number: usize) {
        let pipe = &mut self.pipes[number];
        let is_silent = self.machines[self.ends[pipe.from].machine].is_down;
        if is_silent || agenda.rng.one_in(2) {
            pipe.flight.truncate(agenda.rng.u32(..=pipe.flight.len() as u32) as usize);
        }
        // A kernel has its own copy. The sender's would count against its windows for as long as the receiver is paused.
        for frame in pipe.flight.iter_mut().flat_map(|(_, frame)| frame) {
            frame.payload = frame.payload.to_vec().into();
        }
        if !is_silent {
            self.launch(agenda, number, None);
        }
    }

    /// Whether all that `pid` has sent has arrived.
    pub fn is_drained(&self, pid: Pid) -> bool {
        let is_empty = |state| !matches!(state, State::Open(pipe) if !self.pipes[pipe].flight.is_empty());
        self.ends[pid].queued_bytes == 0 && self.ends[pid].links.values().all(|link| is_empty(link.state))
    }

    pub(super) fn wake_pipes_to(&mut self, agenda: &mut Agenda, pid: Pid) {
        for number in 0..self.pipes.len() {
            if self.pipes[number].to == pid && std::mem::take(&mut self.pipes[number].parked) {
                agenda.after(Duration::ZERO, Due::Pipe(number));
            } else if self.pipes[number].from == pid && self.is_held(number) {
                self.fill(agenda, number);
            }
        }
    }

    /// Delivers what has reached the end of a pipe.
    pub fn flow(&mut self, agenda: &mut Agenda, number: usize) {
        let (now, Pipe { from, to, .. }) = (agenda.now, &self.pipes[number]);
        let (from, to) = (*from, *to);
        if self.pipes[number].flight.is_empty() {
            return;
        } else if !self.passes(self.ends[from].machine, self.ends[to].machine)
            || !self.pass_flaws(agenda, number)
        {
            return self.stall(agenda, number);
        }
        self.pipes[number].cut_since = None;
        if self.ends[to].life == Life::Paused {
            return self.pipes[number].parked = true;
        }
        if !self.is_held(number ^ 1) {
            // Nobody reads there any more, so the kernel answers with a reset. If that is lost, the next write draws another.
            self.pipes[number].flight.clear();
            self.pipes[number].bytes = 0;
            if self.is_held(number) {
                self.launch(agenda, number ^ 1, None);
            }
            return;
        }
        let sender = self.ends[from].rank;
        let mut passed_bytes = std::mem::take(&mut self.pipes[number].passed_bytes);
        let is_here = |(at, frame): &(Time, Option<Frame>), passed_bytes| {
            *at <= now && frame.as_ref().map_or(0, Frame::bytes) <= passed_bytes
        };
        while let Some((_, frame)) = self.pipes[number].flight.pop_front_if(|it| is_here(it, passed_bytes)) {
            let Some(frame) = frame else {
                self.pipes[number].flight.clear();
                return self.lose(agenda, to, sender, false);
            };
            self.pipes[number].bytes -= frame.bytes();
            passed_bytes -= frame.bytes();
            self.arrived.push((to, Event::Frame(sender, frame)));
        }
        if let Some(&(at, _)) = self.pipes[number].flight.front() {
            self.pipes[number].passed_bytes = if at <= now { passed_bytes } else { 0 };
            agenda.at(at.max(now), Due::Pipe(number));
        }
        if self.ends[from].queued_bytes > 0 && self.is_held(number) {
            self.fill(agenda, number);
        }
    }

    /// Lets the next packet of what is due pass the flaws on its way, or all of it if there are none. False if it is lost.
    fn pass_flaws(&mut self, agenda: &mut Agenda, number: usize) -> bool {
        let pipe = &mut self.pipes[number];
        let [from, to] = [pipe.from, pipe.to].map(|pid| self.ends[pid].machine);
        let Some(flaw) = self.flaws.iter().find(|flaw| flaw.on.parts(from, to)) else {
            pipe.passed_bytes = pipe.bytes;
            return true;
        };
        let due = pipe.flight.iter().take_while(|(at, _)| *at <= agenda.now).flat_map(|(_, frame)| frame);
        let bytes = due.map(Frame::bytes).sum::<usize>().saturating_sub(pipe.passed_bytes).min(PACKET_BYTES);
        let is_lost = match flaw.loses {
            Losses::Percent(percent) => agenda.rng.u32(..100) < percent,
            Losses::LongerThan(most_bytes) => bytes > most_bytes,
        };
        pipe.passed_bytes += if is_lost { 0 } else { bytes };
        !is_lost
    }

    fn stall(&mut self, agenda: &mut Agenda, number: usize) {
        let pipe = &mut self.pipes[number];
        let (since, from, to) = (*pipe.cut_since.get_or_insert(agenda.now), pipe.from, pipe.to);
        if agenda.now < since + UNACKNOWLEDGED {
            let repeat_at = agenda.now + (agenda.now - since) + FIRST_REPEAT;
            return agenda.at(repeat_at.min(since + UNACKNOWLEDGED), Due::Pipe(number));
        }
        if self.is_held(number) {
            self.lose(agenda, from, self.ends[to].rank, false);
        }
        self.pipes[number].flight.clear();
    }
}
