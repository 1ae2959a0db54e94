//! What an exchange has to send.
//!
//! Records for one receiver are gathered into messages while they wait, so a busy link carries few and large ones. Short
//! messages of entries are paid in credit, and long ones wait to be admitted. A stream that must wait holds up no other.
//!
//! Invariant: a stream's records leave in the order in which they came.

use super::admission::Admission;
use super::conservation::Balance;
use super::context::Context;
use super::credit::{Credit, Grant, WAITING_RECORD_BYTES};
use super::dictionary::Dictionary;
use super::message::Message;
use super::pace::{Backlog, Link, Pace};
use super::stream::{Permit, Stream, Waiting};
use bytes::Bytes;
use coscatter_base::codec::append;
use coscatter_base::{Bug, Malformed, Rank, Stats};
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
    Bundles,
    /// A gather's: the records that others wait for, requests, and answers. Those go last, or requests would be late.
    Prompt,
    Requests,
    Answers,
}

impl Kind {
    fn needs_credit(self) -> bool {
        matches!(self, Kind::Data | Kind::Bundles | Kind::Requests)
    }

    fn message(self) -> Message {
        match self {
            Kind::Results => Message::Results,
            Kind::Relay => Message::Relay,
            Kind::Forwarded => Message::Forwarded,
            Kind::Data => Message::Data(Grant::default()),
            Kind::Bundles => Message::Bundles(Grant::default()),
            Kind::Requests => Message::Requests(Grant::default()),
            Kind::Prompt | Kind::Answers => Message::Gather,
        }
    }

    /// Its queue, if it is for another host.
    fn queue(self) -> usize {
        match self {
            Kind::Results | Kind::Prompt => RESULTS,
            Kind::Forwarded => FORWARDED,
            Kind::Relay | Kind::Data | Kind::Bundles | Kind::Requests => ENTRIES,
            Kind::Answers => ANSWERS,
        }
    }
}

/// The queues.
const NEAR: usize = 0;
const RESULTS: usize = 1;
const FORWARDED: usize = 2;
const ENTRIES: usize = 3;
const ANSWERS: usize = 4;
/// The order in which they are served: as a rule, and by a rank that [is behind](Outbox::note_finished).
const ORDERS: [[usize; 5]; 2] =
    [[NEAR, RESULTS, FORWARDED, ENTRIES, ANSWERS], [NEAR, FORWARDED, ENTRIES, RESULTS, ANSWERS]];

/// Streams by the outbox's clock.
type Queue = BinaryHeap<Reverse<(u64, Rank, Kind)>>;

pub(crate) struct Outbox {
    me: Rank,
    /// What the node needs at the start of each message, to bring it to the peer's exchange.
    address: Vec<u8>,
    pub buffers: Buffers,
    /// Messages that need not wait for room on a link, and those for this rank itself.
    prompt: VecDeque<(Rank, Lane, Bytes)>,
    pub own: VecDeque<Bytes>,
    streams: BTreeMap<(Rank, Kind), Stream>,
    /// By queue: the streams whose first message can leave.
    ready: [Queue; 5],
    clock: u64,
    waiting_for_more: Vec<(Rank, Kind)>,
    /// The connection whose turn it is at the aggregator.
    filling: Option<Rank>,
    /// What that turn has had so far, and what the one before it had.
    filled_bytes: usize,
    last_filled_bytes: usize,
    near: Vec<Rank>,
    /// By the queue of their kind.
    held_bytes: [usize; 5],
    limit_bytes: usize,
    is_full: bool,
    result_limit_bytes: usize,
    /// See `Conditions`.
    pub near_unacked_bytes: usize,
    credit: Credit,
    pub admission: Admission,
    /// The most that one ask is for. 0 unless the round has long turns.
    turn_bytes: usize,
    /// The end of the lap whose entries the aggregator is making.
    pub lap_end: u32,
    is_behind: bool,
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
        let mut outbox = Outbox {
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
            filled_bytes: 0,
            last_filled_bytes: 0,
            near: context.neighbours().to_vec(),
            held_bytes: [0; _],
            limit_bytes: if is_planted { usize::MAX / 2 } else { context.settings.job_config.outbox_bytes() },
            is_full: false,
            result_limit_bytes: context.result_limit_bytes(),
            near_unacked_bytes: 0,
            credit: Credit::default(),
            admission: Admission::default(),
            turn_bytes: 0,
            lap_end: 0,
            is_behind: false,
            merged_for_neighbours: Vec::new(),
            is_gather: context.is_gather,
            record_cost: match context.topology().ranks_a_connection() {
                1 => usize::MAX,
                _ => context.forwarding_bytes() / 2,
            },
            link: Link { is_fast: false, is_full: false, threads: context.crew.threads() },
            balance: Balance::new(context.me()),
            dictionary: Dictionary::default(),
            stats: Stats::default(),
        };
        outbox.fit(context);
        outbox
    }

    /// Takes the limits that the round has now.
    pub fn fit(&mut self, context: &Context) {
        self.credit.fit(context);
        self.turn_bytes = if context.has_long_turns() { context.settings.job_config.ask_bytes() } else { 0 };
    }

    /// This rank's merger has finished the sweeps before `oldest`. If that is into the lap that is still being sent, all other
    /// hosts have been quicker. Their results then wait for our entries, and would be late by all that our own results take.
    pub fn note_finished(&mut self, context: &Context, oldest: u32) {
        self.is_behind = self.turn_bytes > 0 && oldest > context.lap(self.lap_end.saturating_sub(1)).start;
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
        self.send_by(to, Lane::Control, bytes);
    }

    fn send_by(&mut self, to: Rank, lane: Lane, bytes: Vec<u8>) {
        let bytes = Bytes::from(bytes);
        if to == self.me {
            self.own.push_back(bytes.slice(self.address.len()..))
        } else {
            self.prompt.push_back((to, lane, bytes))
        }
    }

    pub fn tell(&mut self, to: Rank, message: &Message) {
        // A "go" answers an ask, and the entries answer that.
        let lane =
            if matches!(message, Message::Ask(_) | Message::Go) { Lane::Unhurried } else { Lane::Control };
        self.send_by(to, lane, self.begin(message));
    }

    /// The most that a message of entries may cost, if it is admitted. A turn may have two, so that the first can be merged and
    /// acknowledged while the second is on its way.
    fn long_cost(&self) -> usize {
        self.credit.most_cost.max(self.turn_bytes / 2)
    }

    /// The most in a record. It fits a message, and half of the window through which it may be forwarded.
    pub fn message_bytes(&self) -> usize {
        let most = self.link.most_message_bytes().max(self.turn_bytes / 8);
        (self.long_cost().min(self.record_cost) - WAITING_RECORD_BYTES).min(most)
    }

    /// Whether the aggregator may begin a turn as long as the last. One that the outbox cut short would need two asks.
    pub fn has_room_for_turn(&mut self, to: Rank) -> bool {
        let room = self.limit_bytes.saturating_sub(self.filled_bytes.min(self.turn_bytes));
        self.is_full |= self.filling != Some(to) && self.held_bytes[ENTRIES] > room;
        !self.is_full
    }

    /// Has `write` add a record of up to `most_bytes` to a stream.
    pub fn add<T>(
        &mut self,
        key: (Rank, Kind),
        most_bytes: usize,
        write: impl FnOnce(&mut Payload) -> T,
    ) -> T {
        if key.1 == Kind::Data && self.filling != Some(key.0) {
            let last = self.filling.replace(key.0).and_then(|last| self.streams.get_mut(&(last, Kind::Data)));
            last.and_then(Stream::open).into_iter().for_each(|open| open.message.shrink_to_fit());
            self.last_filled_bytes = std::mem::take(&mut self.filled_bytes);
        }
        let surcharge = if key.1.needs_credit() { WAITING_RECORD_BYTES } else { 0 };
        let Waiting { message, cost, .. } = self.message_for(key, most_bytes, surcharge);
        let before = message.len();
        let written = write(message);
        let bytes = message.len() - before;
        debug_assert!(bytes <= most_bytes);
        *cost += bytes + surcharge;
        self.held_bytes[key.1.queue()] += bytes;
        self.filled_bytes += if key.1 == Kind::Data { bytes } else { 0 };
        self.is_full |= self.held_bytes[ENTRIES] >= self.limit_bytes;
        let stream = self.streams.entry(key).or_default();
        let is_long = stream.messages[0].message.len() >= LEAST_MESSAGE_BYTES && key.1 != Kind::Data;
        let is_due = is_long || key.1 == Kind::Forwarded || stream.messages.len() > 1;
        if (key.1 == Kind::Data || !(is_due || stream.is_ready))
            && !std::mem::replace(&mut stream.is_waiting_for_more, true)
        {
            self.waiting_for_more.push(key);
        }
        if is_due {
            self.offer(key);
        }
        // Were each to wait for its own length, all hosts would send to the heaviest mergers first, and flood them.
        if self.link.is_worth_sending(&self.backlog(ENTRIES)) {
            self.flush_but(self.filling);
        }
        written
    }

    /// The number of the message that has had a stream's last record.
    pub fn last_message(&self, key: (Rank, Kind)) -> u64 {
        self.streams[&key].messages.back().expect("it has had a record").begun
    }

    /// The messages that wait, each with its number.
    pub fn messages_mut(&mut self) -> impl Iterator<Item = (u64, &mut [u8])> {
        let all = self.streams.values_mut().flat_map(|stream| &mut stream.messages);
        all.map(|waiting| (waiting.begun, &mut waiting.message[..]))
    }

    /// The last message of a stream, or a new one, with room for a record of so many `bytes`, which costs `surcharge` more.
    fn message_for(&mut self, key: (Rank, Kind), bytes: usize, surcharge: usize) -> &mut Waiting {
        let (start, is_turn) = (self.start_bytes(key.1), key.1 == Kind::Data && !self.link.is_fast);
        let lap_end = (key.1 == Kind::Data && self.turn_bytes > 0).then_some(self.lap_end);
        let (short_cost, long_cost) = (self.credit.most_cost, self.long_cost());
        let limit = if is_turn { long_cost } else { self.message_bytes() };
        let has_room = |open: &Waiting| {
            let (is_of_lap, cost) = (open.lap_end == lap_end, open.cost + bytes + surcharge);
            (is_of_lap || open.message.len() < LEAST_MESSAGE_BYTES)
                && open.message.len() - start + bytes <= limit
                && cost <= if is_of_lap && lap_end.is_some() { long_cost } else { short_cost }
        };
        let open = self.streams.get_mut(&key).and_then(Stream::open);
        if !open.is_some_and(|open| has_room(open) || (open.message.shrink_to_fit(), false).1) {
            self.clock += 1;
            let (message, begun) = (self.begin(&key.1.message()).into(), self.clock);
            self.streams.entry(key).or_default().messages.push_back(Waiting {
                message,
                cost: 0,
                lap_end,
                begun,
            });
        }
        let open =
            self.streams.get_mut(&key).and_then(Stream::open).expect("one is open or has just been begun");
        open.lap_end = open.lap_end.filter(|_| open.lap_end == lap_end);
        let length = open.message.len();
        if length + bytes > open.message.capacity() {
            // A turn gets room for a little more than the last had, so that few are copied as they grow. Room for the longest
            // would take a whole slab for each short turn that waits.
            let rest =
                (self.last_filled_bytes + self.last_filled_bytes / 4).saturating_sub(self.filled_bytes);
            let is_long = lap_end.is_some() && length + bytes > LEAST_MESSAGE_BYTES;
            let wanted = length + length.max(if is_long { rest } else { 0 });
            let mut larger = self.buffers.take((length + bytes).max(wanted.min(start + limit)));
            larger.extend_from_slice(&open.message);
            open.message = larger;
        }
        open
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

    /// Lists a stream as ready, if its first message may leave. If not, it asks for room or for credit.
    fn offer(&mut self, key @ (to, kind): (Rank, Kind)) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        let is_covered = coverage(&self.credit, key, self.link.is_fast);
        let (ask, permit) = (stream.ask(&is_covered, self.turn_bytes), stream.permit(is_covered));
        match permit.filter(|_| !stream.is_ready) {
            None | Some(Permit::AwaitsGo) => {}
            Some(Permit::AwaitsCredit) => {
                self.stats.credit_stalls += 1;
                self.credit.ask(to).inspect(|&grant| self.tell(to, &Message::Credit(grant)));
            }
            Some(Permit::Admitted | Permit::InCredit) => {
                // Long turns keep their order, so that each host sends to a different one. Other streams take turns.
                let Waiting { lap_end, begun, .. } = stream.messages[0];
                (stream.is_ready, self.clock) = (true, self.clock + 1);
                let entry = Reverse((if lap_end.is_some() { begun } else { self.clock }, to, kind));
                self.ready[if self.near.contains(&to) { NEAR } else { kind.queue() }].push(entry);
            }
        }
        if let Some(ask) = ask {
            self.stats.credit_stalls += 1;
            self.tell(to, &Message::Ask(ask));
        }
    }

    /// A receiver has room for what it was asked.
    pub fn take_go(&mut self, from: Rank) -> Result<(), Malformed> {
        let was_asked = self.streams.get_mut(&(from, Kind::Data)).is_some_and(Stream::admit);
        was_asked.then(|| self.offer((from, Kind::Data))).ok_or(Malformed("an answer to no ask"))
    }

    pub fn take_credit(&mut self, from: Rank, grant: Grant) {
        self.credit.regain(from, grant);
        [Kind::Data, Kind::Bundles, Kind::Requests]
            .into_iter()
            .for_each(|kind| self.offer_if_long((from, kind)));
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
            false => self.credit.earn(to, self.admission.release(to, cost)),
        }
    }

    /// What more it may take of entries.
    pub fn room_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.held_bytes[ENTRIES])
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

    /// The receivers whose room is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        let is_stalled = |it: &Stream| !it.is_ready && !it.is_waiting_for_more && !it.messages.is_empty();
        self.streams.iter().filter(move |(_, stream)| is_stalled(stream)).map(|((rank, _), _)| *rank)
    }

    /// The next message. Records for other hosts come only if the links have room.
    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        self.link.is_full = room_bytes == 0;
        let open_queues = if self.link.is_full { &[NEAR][..] } else { &ORDERS[usize::from(self.is_behind)] };
        loop {
            if let Some(next) = self.prompt.pop_front() {
                return Some(next);
            }
            // On a slow link a message may wait for long, and credit that waited with it would stop the other rank's link too.
            let can_ride = self.link.is_fast && open_queues.iter().any(|&it| !self.ready[it].is_empty());
            if !can_ride && let Some((to, grant)) = self.credit.answer() {
                return Some((to, Lane::Control, self.begin(&Message::Credit(grant)).into()));
            }
            let Reverse((_, to, kind)) = open_queues.iter().find_map(|&it| self.ready[it].pop())?;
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
        let permit = stream.permit(coverage(&self.credit, key, is_fast));
        let permit = permit.filter(|it| matches!(it, Permit::Admitted | Permit::InCredit));
        let first = permit.and_then(|_| stream.pop()).map(|Waiting { mut message, cost, .. }| {
            if kind.needs_credit() {
                let Grant(grant) = match permit {
                    Some(Permit::Admitted) => self.credit.grant(to, false),
                    _ => self.credit.spend(to, (cost, !stream.messages.is_empty()), is_fast),
                };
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

/// Tells whether credit would pay for a message of a stream now. One that was made before a plan lowered the limit may be above it.
fn coverage(credit: &Credit, (to, kind): (Rank, Kind), link_is_fast: bool) -> impl Fn(&Waiting) -> bool {
    move |&Waiting { cost, lap_end, .. }| {
        let is_short = cost <= credit.most_cost || lap_end.is_none() || credit.is_unlimited();
        !kind.needs_credit() || (is_short && credit.covers(to, cost, link_is_fast))
    }
}
