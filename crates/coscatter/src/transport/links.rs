//! All the links of a rank, and what they share: a turn's work, and the room for expendable frames.

use super::acceptor::Neighbour;
use super::context::{Context, Directory, Source};
use super::handshake::HANDSHAKE_TIMEOUT;
use super::link::Link;
use super::pump::Pump;
use super::socket::Limits;
use coscatter_base::{JobConfig, Rank};
use coscatter_channel::{Frame, Urgency};
use coscatter_core::node::Event;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{self, Ordering};
use std::time::{Duration, Instant};

/// Each link may always hold this much that is expendable, so one stalled link cannot stop all probes.
const OWN_EXPENDABLE_BYTES: usize = 512;
/// Nobody wakes for an audit: a rank that waits for a link keeps probing it, and so takes turns.
const BETWEEN_AUDITS: Duration = Duration::from_millis(500);
/// Nor for receipts, which cost a system call for each link that owes some. The core takes turns while it awaits them.
const BETWEEN_RECEIPTS: Duration = Duration::from_micros(500);
/// More dials at once would hold up the rounds that go on meanwhile.
const DIALS_AHEAD: usize = 8;

pub(super) struct Links {
    /// Every rank that has ever been a neighbour. A link's number is its place here.
    all: Vec<Link>,
    numbers: BTreeMap<Rank, usize>,
    /// The links that a turn looks at, in order. With hundreds of hosts, most are at rest.
    active: Vec<usize>,
    /// By number: whether a link is missing from that list.
    rests: Vec<bool>,
    pub pump: Pump,
    relay_bytes: usize,
    /// At least the expendable bytes that wait. It is counted afresh only when it reaches `relay_bytes`.
    expendable_bound: usize,
    next_audit: Instant,
    next_receipts: Instant,
    limits: Limits,
    /// Proven ranks of this host whose welcome waits until descriptors may be passed, oldest first, and when that is.
    unwelcomed: Vec<Neighbour>,
    welcomes_at: Instant,
    /// The neighbours on the rails, in order, once they are known. The join has made sure of a descriptor for each.
    rails: Option<Vec<Rank>>,
    /// The other links that may be in use, by number, the newest last. One pause can bring one from every rank.
    off_rails: Vec<usize>,
    pub most_off_rails: usize,
    /// The peers that are still to be dialled ahead of need, and the links of those that are being dialled.
    pub undialled: VecDeque<Rank>,
    ahead: Vec<usize>,
}

impl Links {
    pub fn new(job_config: &JobConfig, timeout: Duration) -> Links {
        Links {
            all: Vec::new(),
            numbers: BTreeMap::new(),
            active: Vec::new(),
            rests: Vec::new(),
            pump: Pump::default(),
            relay_bytes: job_config.relay_bytes(),
            expendable_bound: 0,
            next_audit: Instant::now(),
            next_receipts: Instant::now(),
            limits: Limits::of(timeout),
            unwelcomed: Vec::new(),
            welcomes_at: Instant::now(),
            rails: None,
            off_rails: Vec::new(),
            most_off_rails: usize::MAX,
            undialled: VecDeque::new(),
            ahead: Vec::new(),
        }
    }

    /// From now on it keeps at most `most_others` links beside those to `rails`.
    pub fn set_rails(&mut self, rails: Vec<Rank>, most_others: usize) {
        (self.rails, self.most_off_rails, self.off_rails) = (Some(rails), most_others, Vec::new());
        (0..self.all.len()).for_each(|number| self.count_off_rails(number));
    }

    pub fn rail_count(&self) -> Option<usize> {
        self.rails.as_ref().map(Vec::len)
    }

    pub fn has_off_rails(&self) -> bool {
        !self.off_rails.is_empty()
    }

    pub fn set_most_off_rails(&mut self, most: usize) {
        self.most_off_rails = most;
        self.off_rails.retain(|&number| !self.all[number].is_unused());
        self.evict_surplus();
    }

    /// Notes that a link is in use. If that makes too many off the rails, the open one that was least recently sent to must go.
    ///
    /// Dials are left to end, or a burst of them would leave none. If there are only those, this link goes.
    fn count_off_rails(&mut self, number: usize) {
        let link = &self.all[number];
        if self.rails.as_ref().is_none_or(|rails| rails.binary_search(&link.peer).is_ok()) || link.is_unused()
        {
            return;
        }
        self.off_rails.retain(|&other| other != number && !self.all[other].is_unused());
        self.off_rails.push(number);
        self.evict_surplus();
    }

    fn evict_surplus(&mut self) {
        while self.off_rails.len() > self.most_off_rails {
            let oldest = self.off_rails.iter().position(|&other| self.all[other].is_open());
            let evicted = self.off_rails.remove(oldest.unwrap_or(self.most_off_rails));
            self.stir(evicted).evict();
        }
    }

    pub fn link(&mut self, peer: Rank) -> &mut Link {
        let number = self.number(peer);
        self.stir(number)
    }

    fn number(&mut self, peer: Rank) -> usize {
        let number = *self.numbers.entry(peer).or_insert(self.all.len());
        if number == self.all.len() {
            self.all.push(Link::new(peer, Source::Link(number)));
            self.rests.push(true);
        }
        number
    }

    fn stir(&mut self, number: usize) -> &mut Link {
        if std::mem::take(&mut self.rests[number]) {
            self.active.insert(self.active.partition_point(|&other| other < number), number);
        }
        &mut self.all[number]
    }

    pub fn send(&mut self, node: &dyn Directory, to: Rank, frame: Frame, urgency: Urgency) {
        match node.member_info(to) {
            Some(member_info) => self.link(to).aim_at(member_info.incarnation),
            None if self.numbers.get(&to).is_some_and(|&number| self.all[number].is_open()) => {}
            None => return,
        }
        if !urgency.expendable || self.reserve_expendable(to, frame.bytes()) {
            let number = self.number(to);
            self.stir(number).queue.push(frame, urgency);
            self.all[number].prefetch(true);
            self.count_off_rails(number);
        }
    }

    fn reserve_expendable(&mut self, to: Rank, bytes: usize) -> bool {
        if self.expendable_bound + bytes > self.relay_bytes {
            self.expendable_bound = self.all.iter().map(|link| link.queue.expendable_bytes()).sum();
        }
        // The last frame may overhang, or one that is larger than all the room could never pass.
        let fits = self.expendable_bound < self.relay_bytes
            || self.link(to).queue.expendable_bytes() + bytes <= OWN_EXPENDABLE_BYTES;
        if fits {
            self.expendable_bound += bytes;
        }
        fits
    }

    pub fn disconnect(&mut self, peer: Rank) {
        if let Some(&number) = self.numbers.get(&peer) {
            self.all[number].close();
        }
    }

    pub fn admit(&mut self, context: &Context, node: &dyn Directory, neighbour: Neighbour) {
        let peer = neighbour.hello.from.0;
        if peer != context.rank && peer.0 < context.job_config.size {
            let number = self.number(peer);
            if let Some(neighbour) = self.stir(number).admit(context, node, neighbour) {
                self.unwelcomed.push(neighbour);
                self.welcomes_at = context.passes_at.get();
            }
            self.count_off_rails(number);
        }
    }

    /// Tries the welcomes that wait, if it is time. Call it before [`admit`](Links::admit), so that no later dial overtakes them.
    pub fn welcome_due(&mut self, context: &Context, node: &dyn Directory) {
        if context.now < context.passes_at.get() {
            self.welcomes_at = context.passes_at.get();
            return;
        }
        for neighbour in std::mem::take(&mut self.unwelcomed) {
            if context.now < neighbour.challenged + HANDSHAKE_TIMEOUT {
                self.admit(context, node, neighbour);
            } else {
                context.warn_of_passing();
            }
        }
    }

    /// Until when ranks of this host must wait at the acceptor, since those before them still hold two descriptors each.
    pub fn welcomes_at(&self) -> Option<Instant> {
        (!self.unwelcomed.is_empty()).then_some(self.welcomes_at)
    }

    pub fn notify(&mut self, context: &Context, number: usize, event: &mio::event::Event) {
        if number < self.all.len() {
            self.stir(number).notify(context, event);
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.active
            .iter()
            .filter_map(|&number| self.all[number].due())
            .chain(self.welcomes_at())
            .chain(self.can_dial_ahead().then_some(self.welcomes_at))
            .min()
    }

    fn can_dial_ahead(&self) -> bool {
        let dials = || self.ahead.iter().filter(|&&number| self.all[number].is_dialling()).count();
        !self.undialled.is_empty() && dials() < DIALS_AHEAD
    }

    /// How many links take the seeds' network, since the preferred one did not connect.
    pub fn fallbacks(&self) -> u32 {
        self.all.iter().filter(|link| link.has_fallen_back()).count() as u32
    }

    pub fn run_due(&mut self, context: &Context, node: &dyn Directory) {
        while self.can_dial_ahead()
            && let Some(peer) = self.undialled.pop_front()
        {
            let number = self.number(peer);
            self.stir(number).is_wanted = self.all[number].is_unused();
            self.ahead.retain(|&other| self.all[other].is_dialling());
            self.ahead.push(number);
        }
        self.welcome_due(context, node);
        self.active.iter().for_each(|&number| self.all[number].run_due(context, node));
        self.audit(context.now);
    }

    /// Looks for connections that are stuck, among those at rest too.
    pub fn audit(&mut self, now: Instant) {
        if now < self.next_audit {
            return;
        }
        self.next_audit = now + BETWEEN_AUDITS;
        for number in 0..self.all.len() {
            if self.all[number].audit(now, self.limits) {
                self.stir(number);
            }
        }
    }

    pub fn give_receipts(&mut self, now: Instant, deliver: &mut Vec<Event>) {
        if now >= self.next_receipts {
            self.next_receipts = now + BETWEEN_RECEIPTS;
            self.active.iter().for_each(|&number| self.all[number].give_receipts(deliver));
        }
    }

    pub fn write(&mut self) {
        self.pump.write(&mut self.all, &self.active);
    }

    pub fn read(&mut self, node: &dyn Directory, deliver: &mut Vec<Event>) {
        for &number in &self.active {
            self.all[number].prefetch(false);
            self.all[number].report(node, deliver);
        }
        self.pump.read((&mut self.all, &self.active), node.buffers(), deliver);
        self.active.retain(|&number| {
            self.rests[number] = self.all[number].is_at_rest();
            !self.rests[number]
        });
    }

    pub fn can_move(&self) -> bool {
        self.active.iter().any(|&number| self.all[number].can_move())
    }

    /// Asks to be signalled of anything new. False if there is something to do already.
    pub fn prepare_to_sleep(&mut self) -> bool {
        self.active.iter().for_each(|&number| self.all[number].prepare_to_sleep());
        atomic::fence(Ordering::SeqCst);
        !self.can_move()
    }

    pub fn wake_up(&mut self) {
        self.active.iter().for_each(|&number| self.all[number].wake_up());
    }

    pub fn mapped_pools(&self) -> usize {
        self.all.iter().filter(|link| link.view.is_mapped()).count()
    }

    pub fn all_written(&self) -> bool {
        self.all.iter().all(|link| link.queue.is_empty())
    }

    pub fn finish(&mut self) {
        self.unwelcomed.clear();
        self.undialled.clear();
        self.all.iter_mut().for_each(Link::finish);
    }

    pub fn all_closed(&self) -> bool {
        !self.all.iter().any(Link::is_open)
    }
}
