//! One process's link to one neighbour, by the rules of the runtime's own.

use super::{Life, MemberInfos, Net, machine_of};
use crate::agenda::{Agenda, Due, Pid, ms};
use coscatter_base::{Incarnation, Rank, Time};
use coscatter_channel::{Frame, Urgency};
use coscatter_core::node::Event;
use std::collections::VecDeque;
use std::time::Duration;

const BETWEEN_DIALS: Duration = ms(50);
const SYN_REPEAT: Duration = ms(1000);
const HANDSHAKE_TIMEOUT: Duration = ms(10_000);
const NAME_LEASE: Duration = ms(2000);
/// Each link may always hold this much that is expendable.
const OWN_EXPENDABLE_BYTES: usize = 512;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum State {
    #[default]
    Closed,
    Dialling {
        since: Time,
        look_at: Time,
    },
    /// With the pipe that it writes to.
    Open(usize),
}

#[derive(Default)]
pub(super) struct Link {
    pub state: State,
    incarnation: Incarnation,
    /// The urgent frames and the others, each with whether it is expendable.
    queues: [VecDeque<(Frame, bool)>; 2],
    expendable_bytes: usize,
    next_dial: Time,
    opened: Time,
}

impl Net {
    fn link(&mut self, pid: Pid, peer: Rank) -> &mut Link {
        self.ends[pid].links.entry(peer).or_default()
    }

    pub(super) fn state(&self, pid: Pid, peer: Rank) -> State {
        self.ends[pid].links.get(&peer).map_or(State::Closed, |link| link.state)
    }

    /// The neighbours to which `pid` has an open link.
    pub fn neighbours(&self, pid: Pid) -> Vec<Rank> {
        let open = self.ends[pid].links.iter().filter(|(_, link)| matches!(link.state, State::Open(_)));
        open.map(|(peer, _)| *peer).collect()
    }

    /// Queues a frame. `known` is the incarnation on the neighbour's member info.
    pub fn send(
        &mut self,
        agenda: &mut Agenda,
        (pid, to): (Pid, Rank),
        known: Option<Incarnation>,
        (frame, urgency): (Frame, Urgency),
    ) {
        match known {
            Some(incarnation) => self.aim_at(agenda, pid, to, incarnation),
            None if matches!(self.state(pid, to), State::Open(_)) => {}
            None => return,
        }
        let (bytes, end) = (frame.bytes(), &mut self.ends[pid]);
        let link = end.links.entry(to).or_default();
        if urgency.expendable {
            let fits = end.expendable_bytes + bytes <= self.relay_bytes;
            if !fits && link.expendable_bytes + bytes > OWN_EXPENDABLE_BYTES {
                return;
            }
            end.expendable_bytes += bytes;
            link.expendable_bytes += bytes;
        }
        end.queued_bytes += bytes;
        link.queues[usize::from(!urgency.urgent)].push_back((frame, urgency.expendable));
        match link.state {
            State::Open(pipe) => self.fill(agenda, pipe),
            State::Dialling { .. } => {}
            State::Closed => {
                let since = agenda.now.max(link.next_dial);
                link.next_dial = since + BETWEEN_DIALS;
                let machine = self.ends[pid].machine;
                let look_at = since + 4 * self.delay(agenda, machine, usize::MAX);
                self.link(pid, to).state = State::Dialling { since, look_at };
                agenda.at(look_at, Due::Dial(pid, to));
            }
        }
    }

    pub(super) fn next_frame(&mut self, pid: Pid, peer: Rank) -> Option<Frame> {
        let end = &mut self.ends[pid];
        let link = end.links.get_mut(&peer)?;
        let (frame, expendable) = link.queues.iter_mut().find_map(VecDeque::pop_front)?;
        end.queued_bytes -= frame.bytes();
        if expendable {
            end.expendable_bytes -= frame.bytes();
            link.expendable_bytes -= frame.bytes();
        }
        Some(frame)
    }

    fn aim_at(&mut self, agenda: &mut Agenda, pid: Pid, peer: Rank, incarnation: Incarnation) {
        let link = self.link(pid, peer);
        if link.state == State::Closed {
            link.incarnation = incarnation;
        } else if incarnation > link.incarnation {
            link.incarnation = incarnation;
            self.lose(agenda, pid, peer, false);
        }
    }

    /// Closes a link and drops its queue. Its node is not told.
    pub fn disconnect(&mut self, agenda: &mut Agenda, pid: Pid, peer: Rank) {
        while self.next_frame(pid, peer).is_some() {}
        if let State::Open(pipe) = std::mem::take(&mut self.link(pid, peer).state) {
            self.hang_up(agenda, pipe);
        }
    }

    pub fn lose(&mut self, agenda: &mut Agenda, pid: Pid, peer: Rank, refused: bool) {
        self.disconnect(agenda, pid, peer);
        self.arrived.push((pid, Event::LinkLost { peer, refused }));
    }

    /// Takes a dial as far as it can go.
    pub fn dial(&mut self, agenda: &mut Agenda, member_infos: &impl MemberInfos, pid: Pid, peer: Rank) {
        let (now, from) = (agenda.now, self.ends[pid].machine);
        let State::Dialling { since, look_at } = self.state(pid, peer) else { return };
        if look_at != now {
            return;
        }
        let Some(member_info) = member_infos.member_info(pid, peer) else {
            return self.lose(agenda, pid, peer, false);
        };
        let (to, listener) = (machine_of(member_info.address), self.listener(now, member_info.address));
        let is_paused = |pid: Pid| self.ends[pid].life == Life::Paused;
        let refuses = self.cut(from, to).or(self.cut(to, from)).is_some_and(|cut| cut.refuses);
        let wait = if is_paused(pid) {
            BETWEEN_DIALS
        } else if !self.can_connect(from, to) && !refuses {
            if now >= since + 2 * SYN_REPEAT {
                return self.lose(agenda, pid, peer, false);
            }
            SYN_REPEAT
        } else if listener.is_some_and(is_paused) && !refuses {
            if now >= since + HANDSHAKE_TIMEOUT {
                return self.lose(agenda, pid, peer, false);
            }
            BETWEEN_DIALS / 2
        } else {
            let is_meant = |&other: &Pid| {
                let own = member_infos.member_info(other, self.ends[other].rank);
                !refuses
                    && own.is_some_and(|own| (own.rank, own.incarnation) == (peer, member_info.incarnation))
            };
            if let Some(acceptor) = listener.filter(is_meant) {
                return self.admit(agenda, member_infos, pid, acceptor);
            }
            self.lose(agenda, pid, peer, true);
            let is_vacant = from == to && listener.is_none();
            return self
                .arrived
                .extend(is_vacant.then_some((pid, Event::Died(peer, member_info.incarnation))));
        };
        self.link(pid, peer).state = State::Dialling { since, look_at: now + wait };
        agenda.after(wait, Due::Dial(pid, peer));
    }

    fn admit(&mut self, agenda: &mut Agenda, member_infos: &impl MemberInfos, dialler: Pid, acceptor: Pid) {
        let (from, to) = (self.ends[dialler].rank, self.ends[acceptor].rank);
        let on_member_info =
            |pid| member_infos.member_info(pid, from).map(|member_info| member_info.incarnation);
        let link = self.link(acceptor, from);
        let is_open = matches!(link.state, State::Open(_));
        let is_held =
            if is_open { agenda.now < link.opened + NAME_LEASE } else { link.state != State::Closed };
        let newest = on_member_info(acceptor).max(Some(link.incarnation).filter(|_| is_held));
        let Some(incarnation) = on_member_info(dialler).filter(|&its| Some(its) >= newest) else {
            return self.lose(agenda, dialler, to, false);
        };
        if is_open {
            self.lose(agenda, acceptor, from, false);
        }
        self.aim_at(agenda, acceptor, from, incarnation);
        let pipe = self.connect(dialler, acceptor);
        for (pid, peer, pipe) in [(dialler, to, pipe), (acceptor, from, pipe ^ 1)] {
            let other = &self.ends[dialler + acceptor - pid];
            let pool = other.pool.upgrade().filter(|_| other.machine == self.ends[pid].machine);
            self.arrived.extend(pool.map(|pool| (pid, Event::Pool(peer, pool))));
            self.link(pid, peer).state = State::Open(pipe);
            self.link(pid, peer).opened = agenda.now;
            self.fill(agenda, pipe);
        }
    }
}
