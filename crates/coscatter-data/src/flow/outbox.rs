//! What an exchange has to send.
//!
//! Records for one receiver are gathered into messages while they wait, so a busy link carries few and large ones.
//!
//! Invariant: a stream's records leave in the order in which they came.

use super::conservation::Balance;
use super::context::Context;
use super::credit::{Credit, Grant, WAITING_RECORD_BYTES};
use super::dictionary::Dictionary;
use super::message::Message;
use super::pace::{Backlog, Link, Pace};
use super::schedule::{self, Place, Schedule};
use bytes::Bytes;
use coscatter_base::codec::append;
use coscatter_base::{Bug, Rank, Stats};
use coscatter_channel::{Buffers, Lane, Payload};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

/// A message with less than this waits for more, while more is being made.
const LEAST_MESSAGE_BYTES: usize = 16 << 10;
/// A slow link's full outbox takes no entries until one part in so many has left. They are then made while the cache is warm.
const REFILL_RATIO: usize = 6;
/// So much of it does not count for that: a small one has nothing to spare.
const LEAST_FULL_BYTES: usize = 1 << 20;

/// What a stream carries. Results go first, or they would pile up on a few links at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Results,
    Relay,
    Forwarded,
    Data,
    /// A gather's: the records that others wait for, requests, and answers. Those go last, or requests would be late.
    Prompt,
    Requests,
    Answers,
}

impl Kind {
    fn needs_credit(self) -> bool {
        matches!(self, Kind::Data | Kind::Requests)
    }

    fn message(self) -> Message {
        match self {
            Kind::Results => Message::Results,
            Kind::Relay => Message::Relay,
            Kind::Forwarded => Message::Forwarded,
            Kind::Data => Message::Data(Grant::default()),
            Kind::Requests => Message::Requests(Grant::default()),
            Kind::Prompt | Kind::Answers => Message::Gather,
        }
    }

    /// Its queue, if it is for another host.
    fn queue(self) -> usize {
        match self {
            Kind::Results | Kind::Prompt => RESULTS,
            Kind::Forwarded => FORWARDED,
            Kind::Relay | Kind::Data | Kind::Requests => ENTRIES,
            Kind::Answers => ANSWERS,
        }
    }
}

/// The queues, in the order in which they are served.
const NEAR: usize = 0;
const RESULTS: usize = 1;
const FORWARDED: usize = 2;
const ENTRIES: usize = 3;
const ANSWERS: usize = 4;

/// Streams by the places of their first messages, and then by a clock that ticks for each.
type Queue = BinaryHeap<Reverse<(Place, u64, Rank, Kind)>>;

struct Waiting {
    message: Payload,
    /// In credit.
    cost: usize,
    place: Place,
}

#[derive(Default)]
struct Stream {
    /// Only the last is still added to.
    messages: VecDeque<Waiting>,
    is_ready: bool,
    is_waiting_for_more: bool,
}

pub(crate) struct Outbox {
    me: Rank,
    /// What the node needs at the start of each message, to bring it to the peer's exchange.
    address: Vec<u8>,
    pub buffers: Buffers,
    /// Messages that need not wait for room on a link, and those for this rank itself.
    prompt: VecDeque<(Rank, Bytes)>,
    pub own: VecDeque<Bytes>,
    streams: BTreeMap<(Rank, Kind), Stream>,
    /// By queue: the streams whose first message can leave.
    ready: [Queue; 5],
    clock: u64,
    waiting_for_more: Vec<(Rank, Kind)>,
    /// The connection whose turn it is at the aggregator.
    filling: Option<Rank>,
    near: Vec<Rank>,
    /// By the queue of their kind.
    held_bytes: [usize; 5],
    limit_bytes: usize,
    is_full: bool,
    result_limit_bytes: usize,
    /// See `Conditions`.
    pub near_unacked_bytes: usize,
    credit: Credit,
    schedule: Schedule,
    /// That of the entries which the aggregator is making.
    pub place: Place,
    /// Whether the source or the aggregator had work in the last turn of the engine, which another then follows.
    pub is_being_fed: bool,
    /// The cost of forwarded records that have been merged, with the ranks of this host that they came from.
    pub merged_for_neighbours: Vec<(Rank, usize)>,
    is_gather: bool,
    /// The most that a record may cost.
    record_cost: usize,
    pub link: Link,
    pub balance: Balance,
    /// The slots that need not be sent, or come, again.
    pub dictionary: Dictionary,
    pub stats: Stats,
}

impl Outbox {
    pub fn new(context: &Context, address: Vec<u8>, buffers: Buffers) -> Outbox {
        let is_planted = context.settings.has(Bug::NoCredit);
        Outbox {
            me: context.me(),
            address,
            buffers,
            prompt: VecDeque::new(),
            own: VecDeque::new(),
            streams: BTreeMap::new(),
            ready: Default::default(),
            clock: 0,
            waiting_for_more: Vec::new(),
            filling: None,
            near: context.neighbours().to_vec(),
            held_bytes: [0; _],
            limit_bytes: if is_planted { usize::MAX / 2 } else { context.settings.job_config.outbox_bytes() },
            is_full: false,
            result_limit_bytes: context.result_limit_bytes(),
            near_unacked_bytes: 0,
            credit: Credit::new(context),
            schedule: Schedule::default(),
            place: Place::default(),
            is_being_fed: false,
            merged_for_neighbours: Vec::new(),
            is_gather: context.is_gather,
            record_cost: match context.topology().ranks_a_connection() {
                1 => usize::MAX,
                _ => context.forwarding_bytes() / 2,
            },
            link: Link::default(),
            balance: Balance::new(context.me()),
            dictionary: Dictionary::default(),
            stats: Stats::default(),
        }
    }

    /// The start of a message.
    pub fn begin(&self, message: &Message) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(128);
        bytes.extend_from_slice(&self.address);
        append(message, &mut bytes);
        bytes
    }

    /// Sends a message that is small, or stays within the host.
    pub fn send_now(&mut self, to: Rank, bytes: Vec<u8>) {
        let bytes = Bytes::from(bytes);
        if to == self.me {
            self.own.push_back(bytes.slice(self.address.len()..))
        } else {
            self.prompt.push_back((to, bytes))
        }
    }

    pub fn tell(&mut self, to: Rank, message: &Message) {
        self.send_now(to, self.begin(message));
    }

    /// The most in a record. It fits a message, and half of the window through which it may be forwarded.
    pub fn message_bytes(&self) -> usize {
        (self.credit.most_cost.min(self.record_cost) - WAITING_RECORD_BYTES)
            .min(self.link.most_message_bytes())
    }

    /// Has `write` add a record of up to `most_bytes` to a stream.
    pub fn add<T>(
        &mut self,
        key: (Rank, Kind),
        most_bytes: usize,
        write: impl FnOnce(&mut Payload) -> T,
    ) -> T {
        // On a slow link, a connection's turn is one message if its credit allows.
        let is_turn = key.1 == Kind::Data && !self.link.is_fast;
        let (start, limit) =
            (self.start_bytes(key.1), if is_turn { self.credit.most_cost } else { self.message_bytes() });
        let place = if is_turn { self.place } else { Place::default() };
        let open = self.streams.get(&key).and_then(|stream| stream.messages.back());
        let surcharge = if key.1.needs_credit() { WAITING_RECORD_BYTES } else { 0 };
        let is_full = |Waiting { message: open, cost, place: begun }: &Waiting| {
            (*begun != place && open.len() >= LEAST_MESSAGE_BYTES)
                || open.len() - start + most_bytes > limit
                || cost + most_bytes + surcharge > self.credit.most_cost
        };
        let fresh = open.is_none_or(is_full).then(|| self.begin(&key.1.message()));
        let stream = self.streams.entry(key).or_default();
        stream.messages.extend(fresh.map(|it| Waiting { message: it.into(), cost: 0, place }));
        let Waiting { message, cost, .. } =
            stream.messages.back_mut().expect("one is open or has just been begun");
        let before = message.len();
        if before + most_bytes > message.capacity() {
            let mut larger = self.buffers.take((before + most_bytes).max((2 * before).min(start + limit)));
            larger.extend_from_slice(message);
            *message = larger;
        }
        let written = write(message);
        debug_assert!(message.len() - before <= most_bytes);
        *cost += message.len() - before + surcharge;
        self.held_bytes[key.1.queue()] += message.len() - before;
        self.is_full |= self.held_bytes[ENTRIES] >= self.limit_bytes;
        self.filling = if key.1 == Kind::Data { Some(key.0) } else { self.filling };
        let is_long = stream.messages[0].message.len() >= LEAST_MESSAGE_BYTES && key.1 != Kind::Data;
        if is_long || key.1 == Kind::Forwarded || stream.messages.len() > 1 {
            self.offer(key);
        }
        let stream = self.streams.entry(key).or_default();
        if (key.1 == Kind::Data || !stream.is_ready)
            && !std::mem::replace(&mut stream.is_waiting_for_more, true)
        {
            self.waiting_for_more.push(key);
        }
        // Were each to wait for its own length, all hosts would send to the heaviest mergers first, and flood them.
        if self.link.is_worth_sending(&self.backlog(ENTRIES)) {
            self.flush_but(self.filling);
        }
        written
    }

    fn start_bytes(&self, kind: Kind) -> usize {
        self.address.len() + 1 + if kind.needs_credit() { size_of::<Grant>() } else { 0 }
    }

    /// Lets short messages leave, in the order in which they were begun.
    pub fn flush(&mut self) {
        self.flush_but(None);
    }

    fn flush_but(&mut self, filling: Option<Rank>) {
        let mut waiting = std::mem::take(&mut self.waiting_for_more);
        for key in waiting.extract_if(.., |&mut key| Some(key) != filling.map(|to| (to, Kind::Data))) {
            self.streams.entry(key).and_modify(|stream| stream.is_waiting_for_more = false);
            self.offer(key);
        }
        self.waiting_for_more = waiting;
    }

    /// Lists a stream as ready, if its credit covers its first message. If not, it asks for more.
    fn offer(&mut self, key @ (to, kind): (Rank, Kind)) {
        let Some(stream) = self.streams.get_mut(&key).filter(|stream| !stream.is_ready) else { return };
        let Some(&Waiting { cost, place, .. }) = stream.messages.front() else { return };
        if self.schedule.is_behind((place, to)) {
            return;
        }
        stream.is_ready = !kind.needs_credit() || self.credit.covers(to, cost, self.link.is_fast);
        if stream.is_ready {
            self.clock += 1;
            let entry = Reverse((place, self.clock, to, kind));
            return self.ready[if self.near.contains(&to) { NEAR } else { kind.queue() }].push(entry);
        }
        self.stats.credit_stalls += 1;
        if let Some(grant) = self.credit.ask(to) {
            self.prompt.push_back((to, self.begin(&Message::Credit(grant)).into()));
        }
    }

    /// Takes in all that a scatter's grant says.
    pub fn take_grant(&mut self, context: &Context, from: Rank, grant: Grant) {
        let pairing = schedule::pairing(context, context.topology().host(from));
        self.schedule.hear((Place { cycle: grant.cycle(), pairing }, from));
        self.take_credit(from, grant);
    }

    pub fn take_credit(&mut self, from: Rank, grant: Grant) {
        self.credit.regain(from, grant);
        [Kind::Data, Kind::Requests].into_iter().for_each(|kind| self.offer_if_long((from, kind)));
    }

    /// Offers a stream, unless its only message is waiting for more.
    fn offer_if_long(&mut self, key: (Rank, Kind)) {
        if self
            .streams
            .get(&key)
            .is_some_and(|stream| !stream.is_waiting_for_more || stream.messages.len() > 1)
        {
            self.offer(key);
        }
    }

    /// Records of that cost, which came from `to`, have been merged, answered or passed on.
    pub fn give_credit(&mut self, to: Rank, cost: usize) {
        match !self.is_gather && self.near.contains(&to) {
            true => self.merged_for_neighbours.push((to, cost)),
            false => self.credit.earn(to, cost),
        }
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether another bucket may be finished. Results need no credit, so the links alone make this room.
    pub fn has_room_for_results(&self) -> bool {
        self.result_bytes() < self.result_limit_bytes
    }

    /// Sets room aside for the results of others that pass through this rank.
    pub fn reserve_for_results(&mut self, bytes: usize) {
        self.result_limit_bytes -= bytes;
    }

    pub fn result_bytes(&self) -> usize {
        self.held_bytes[RESULTS] + self.near_unacked_bytes
    }

    /// Requests that wait for credit take none of this room, or two ranks could each wait for the other's answers.
    pub fn has_room_for_answers(&self) -> bool {
        self.link.has_room_for_answers(&self.backlog(ANSWERS))
    }

    pub fn pace(&self) -> Pace {
        self.link.pace(&self.backlog(ENTRIES))
    }

    fn backlog(&self, queue: usize) -> Backlog {
        let ready = &self.ready[queue];
        let (bytes, limit_bytes) = (self.held_bytes[queue], self.limit_bytes);
        Backlog { bytes, limit_bytes, ready: ready.len(), short: self.waiting_for_more.len() }
    }

    pub fn bytes(&self) -> usize {
        self.held_bytes[ENTRIES] + self.held_bytes[ANSWERS]
    }

    /// The mergers whose credit is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        let is_stalled = |it: &Stream| !it.is_ready && !it.is_waiting_for_more && !it.messages.is_empty();
        self.streams.iter().filter(move |(_, stream)| is_stalled(stream)).map(|((rank, _), _)| *rank)
    }

    /// The next message. Records for other hosts come only if the links have room.
    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        self.link.is_full = room_bytes == 0;
        let open_queues = if self.link.is_full { 1 } else { self.ready.len() };
        loop {
            if let Some((to, bytes)) = self.prompt.pop_front() {
                return Some((to, Lane::Control, bytes));
            }
            // On a slow link a message may wait for long, and credit that waited with it would stop the other rank's link too.
            let can_ride = self.link.is_fast && self.ready[..open_queues].iter().any(|it| !it.is_empty());
            if !can_ride && let Some((to, grant)) = self.credit.answer() {
                return Some((to, Lane::Control, self.begin(&Message::Credit(grant)).into()));
            }
            let next = self.ready[ENTRIES].peek().map(|&Reverse((place, ..))| place);
            if let Some((place, to)) = self.schedule.answer(next.or(self.is_being_fed.then_some(self.place)))
            {
                let grant = self.credit.grant(to, false).in_cycle(place.cycle);
                return Some((to, Lane::Control, self.begin(&Message::Credit(grant)).into()));
            }
            let queue = self.ready[..open_queues].iter_mut().find(|queue| !queue.is_empty())?;
            let &Reverse((place, _, to, kind)) = queue.peek()?;
            let cost = || self.streams[&(to, kind)].messages[0].cost;
            if place.cycle > 0 && !self.schedule.allows((place, to), cost(), self.link.window_bytes) {
                return None;
            }
            queue.pop();
            if let Some(message) = self.take_first((to, kind)) {
                return Some((to, Lane::Bulk, message));
            }
        }
    }

    /// The first message of a stream that was ready, unless it has outgrown its credit since.
    fn take_first(&mut self, key @ (to, kind): (Rank, Kind)) -> Option<Bytes> {
        let (start, is_fast) = (self.start_bytes(kind), self.link.is_fast);
        let stream = self.streams.get_mut(&key).expect("only streams are listed");
        stream.is_ready = false;
        let is_covered = |it: &mut Waiting| !kind.needs_credit() || self.credit.covers(to, it.cost, is_fast);
        let first = stream.messages.pop_front_if(is_covered).map(|Waiting { mut message, cost, place }| {
            if kind.needs_credit() {
                // A partner's entries cross these, and so can't bring their credit.
                let has_more = !stream.messages.is_empty() || place.cycle > 0;
                let Grant(grant) = self.credit.spend(to, (cost, has_more), is_fast).in_cycle(place.cycle);
                self.schedule.send((place, to));
                message[start - grant.len()..start].copy_from_slice(&grant);
            }
            self.held_bytes[kind.queue()] -= message.len() - start;
            let spare_bytes = if is_fast { 0 } else { self.limit_bytes.saturating_sub(LEAST_FULL_BYTES) };
            self.is_full &= self.held_bytes[ENTRIES] + spare_bytes / REFILL_RATIO >= self.limit_bytes;
            message.freeze()
        });
        self.offer_if_long(key);
        first
    }
}
