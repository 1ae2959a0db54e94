//! What an exchange has to send, the credit that holds it back, and the sum that proves none was lost.
//!
//! Records for one receiver are gathered into messages while they wait, so a busy link carries few and large ones.
//!
//! Invariant: a stream's records leave in the order in which they came.

use super::context::Context;
use super::credit::{Credit, WAITING_RECORD_BYTES};
use super::message::Message;
use crate::channel::{Buffers, Lane};
use crate::model::codec::append;
use crate::model::{Bug, Rank, Stats, mix};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

/// A message with less than this waits for more, while more is being made.
const LEAST_MESSAGE_BYTES: usize = 16 << 10;
/// A slow link takes several times as long over so much as a core takes over a message.
const LEAST_MEAN_BYTES: usize = 4 << 10;
/// The longest message on a slow link, where control waits behind it, and on a fast one, where each costs a system call.
const MOST_MESSAGE_BYTES: [usize; 2] = [64 << 10, 256 << 10];
/// So many keep a slow link busy, beside those in flight.
const LEAD_MESSAGES: usize = 8;
/// What may wait for a fast link. More would leave the cache before it is sent.
const FAST_BACKLOG_BYTES: usize = 256 << 10;

/// What a stream carries. Results go first, or they would pile up on a few links at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Results,
    Relay,
    Thin,
    /// The only kind that needs credit.
    Data,
}

/// What the aggregator should do with its next bucket.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pace {
    /// The link takes bytes faster than a core can save them.
    Raw,
    /// It is backed up.
    Merge,
    Wait,
}

#[derive(Default)]
struct Stream {
    /// Only the last is still added to. Each comes with the credit that it costs.
    messages: VecDeque<(Vec<u8>, usize)>,
    is_ready: bool,
    is_waiting_for_more: bool,
}

pub(super) struct Outbox {
    me: Rank,
    /// What the node needs at the start of each message, to bring it to the peer's exchange.
    address: Vec<u8>,
    pub buffers: Buffers,
    /// Messages that need not wait for room on a link, and those for this rank itself.
    prompt: VecDeque<(Rank, Bytes)>,
    pub own: VecDeque<Bytes>,
    streams: BTreeMap<(Rank, Kind), Stream>,
    /// The streams whose first message can leave: within the host, of results, and of entries.
    ready: [VecDeque<(Rank, Kind)>; 3],
    waiting_for_more: Vec<(Rank, Kind)>,
    near: Vec<Rank>,
    data_bytes: usize,
    limit_bytes: usize,
    credit: Credit,
    pub link_is_fast: bool,
    /// As of the last poll.
    link_is_full: bool,
    /// A token for each entry that was sent, less one for each that was merged. Over all ranks it must be zero.
    pub balance: u64,
    pub stats: Stats,
}

fn token(to: Rank, place: u64) -> u64 {
    mix(mix(to.0.into()) ^ place) | 1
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
            waiting_for_more: Vec::new(),
            near: context.neighbours().to_vec(),
            data_bytes: 0,
            limit_bytes: if is_planted { usize::MAX / 2 } else { context.settings.terms.outbox_bytes() },
            credit: Credit::new(&context.settings, context.topology().hosts()),
            link_is_fast: false,
            link_is_full: false,
            balance: 0,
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

    pub fn count_sent(&mut self, to: Rank, place: u64, count: u64) {
        self.balance = self.balance.wrapping_add(token(to, place).wrapping_mul(count));
    }

    pub fn count_merged(&mut self, place: u64, count: u64) {
        self.balance = self.balance.wrapping_sub(token(self.me, place).wrapping_mul(count));
    }

    /// The most in a message of data, and so in a record.
    pub fn message_bytes(&self) -> usize {
        (self.credit.most_cost - WAITING_RECORD_BYTES).min(MOST_MESSAGE_BYTES[usize::from(self.link_is_fast)])
    }

    /// Has `write` add a record of up to `most_bytes` to a stream.
    pub fn add<T>(
        &mut self,
        key: (Rank, Kind),
        most_bytes: usize,
        write: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        let (start, limit) = (self.start_bytes(key.1), self.message_bytes());
        let open = self.streams.get(&key).and_then(|stream| stream.messages.back());
        let surcharge = if key.1 == Kind::Data { WAITING_RECORD_BYTES } else { 0 };
        let is_full = |(open, cost): &(Vec<u8>, usize)| {
            open.len() - start + most_bytes > limit || cost + most_bytes + surcharge > self.credit.most_cost
        };
        let fresh = open.is_none_or(is_full).then(|| {
            self.begin(
                &[Message::Results, Message::Relay, Message::Thin, Message::Data([0; 4])][key.1 as usize],
            )
        });
        let stream = self.streams.entry(key).or_default();
        stream.messages.extend(fresh.map(|message| (message, 0)));
        let (message, cost) = stream.messages.back_mut().expect("one is open or has just been begun");
        let before = message.len();
        if before + most_bytes > message.capacity() {
            let mut larger = self.buffers.take((before + most_bytes).max((2 * before).min(start + limit)));
            larger.extend_from_slice(message);
            drop(self.buffers.freeze(std::mem::replace(message, larger)));
        }
        let written = write(message);
        debug_assert!(message.len() - before <= most_bytes);
        *cost += message.len() - before + surcharge;
        self.data_bytes += if key.1 == Kind::Results { 0 } else { message.len() - before };
        if stream.messages[0].0.len() >= LEAST_MESSAGE_BYTES || stream.messages.len() > 1 {
            self.offer(key);
        } else if !std::mem::replace(&mut stream.is_waiting_for_more, true) {
            self.waiting_for_more.push(key);
        }
        // Were each to wait for its own length, all hosts would send to the heaviest mergers first, and flood them.
        if !self.link_is_fast && self.are_long_enough() {
            self.flush();
        }
        written
    }

    fn start_bytes(&self, kind: Kind) -> usize {
        self.address.len() + 1 + if kind == Kind::Data { size_of::<u32>() } else { 0 }
    }

    /// Lets short messages leave, in the order in which they were begun.
    pub fn flush(&mut self) {
        for key in std::mem::take(&mut self.waiting_for_more) {
            self.streams.entry(key).and_modify(|stream| stream.is_waiting_for_more = false);
            self.offer(key);
        }
    }

    /// Lists a stream as ready, if its credit covers its first message.
    fn offer(&mut self, key @ (to, kind): (Rank, Kind)) {
        let Some(stream) = self.streams.get_mut(&key).filter(|stream| !stream.is_ready) else { return };
        let Some(&(_, cost)) = stream.messages.front() else { return };
        stream.is_ready = kind != Kind::Data || self.credit.covers(to, cost);
        let queue = if self.near.contains(&to) { 0 } else { 1 + usize::from(kind != Kind::Results) };
        self.ready[queue].extend(stream.is_ready.then_some(key));
        self.stats.credit_stalls += u64::from(!stream.is_ready);
    }

    pub fn take_credit(&mut self, from: Rank, bytes: u32) {
        if bytes > 0 {
            self.credit.regain(from, bytes);
            self.offer_if_long((from, Kind::Data));
        }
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

    /// Records of that cost, from an aggregator, have been merged.
    pub fn give_credit(&mut self, to: Rank, cost: usize) {
        if self.credit.earn(to, cost) {
            let message = Message::Credit(self.credit.grant(to));
            self.tell(to, &message);
        }
    }

    pub fn is_full(&self) -> bool {
        self.data_bytes >= self.limit_bytes
    }

    pub fn pace(&self) -> Pace {
        match self.link_is_fast {
            true if self.data_bytes < FAST_BACKLOG_BYTES.min(self.limit_bytes) => Pace::Raw,
            // It is the receivers that are behind, and encoding would only give them more to do.
            true if !self.link_is_full && self.limit_bytes < usize::MAX / 2 => Pace::Wait,
            // A slow link has enough to go on with. Running further ahead would only take cores from ranks that have
            // yet to start theirs.
            false if self.link_is_full && self.has_lead() => Pace::Wait,
            _ => Pace::Merge,
        }
    }

    /// Whether several messages are ready for the link, and are long enough not to gain from waiting for more.
    fn has_lead(&self) -> bool {
        let [_, _, ready] = &self.ready;
        ready.len() >= LEAD_MESSAGES && self.are_long_enough()
    }

    /// Whether the messages that wait are, on average, worth sending over a slow link.
    fn are_long_enough(&self) -> bool {
        let [_, _, ready] = &self.ready;
        self.data_bytes >= (ready.len() + self.waiting_for_more.len()) * LEAST_MEAN_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.data_bytes
    }

    /// The mergers whose credit is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        let is_stalled = |it: &Stream| !it.is_ready && !it.is_waiting_for_more && !it.messages.is_empty();
        self.streams.iter().filter(move |(_, stream)| is_stalled(stream)).map(|((rank, _), _)| *rank)
    }

    /// The next message. Records for other hosts come only if the links have room.
    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        if let Some((to, bytes)) = self.prompt.pop_front() {
            return Some((to, Lane::Control, bytes));
        }
        self.link_is_full = room_bytes == 0;
        let open_queues = if self.link_is_full { 1 } else { self.ready.len() };
        let (key @ (to, kind), (mut message, cost)) = loop {
            let key @ (to, kind) = self.ready[..open_queues].iter_mut().find_map(VecDeque::pop_front)?;
            let stream = self.streams.get_mut(&key).expect("only streams are listed");
            stream.is_ready = false;
            // It may have outgrown its credit while it was listed.
            match stream
                .messages
                .pop_front_if(|(_, cost)| kind != Kind::Data || self.credit.covers(to, *cost))
            {
                Some(first) => break (key, first),
                None => self.stats.credit_stalls += 1,
            }
        };
        let start = self.start_bytes(kind);
        if kind == Kind::Data {
            self.credit.spend(to, cost);
            message[start - size_of::<u32>()..start].copy_from_slice(&self.credit.grant(to).to_le_bytes());
        }
        self.data_bytes -= if kind == Kind::Results { 0 } else { message.len() - start };
        self.offer_if_long(key);
        Some((to, Lane::Bulk, self.buffers.freeze(message)))
    }
}
