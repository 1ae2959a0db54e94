//! What an exchange has to send.
//!
//! Records for one receiver are gathered into messages while they wait, so a busy link carries few and large ones.
//!
//! Invariant: a stream's records leave in the order in which they came.

use super::conservation::Balance;
use super::context::Context;
use super::credit::{Credit, WAITING_RECORD_BYTES};
use super::message::Message;
use super::pace::{Backlog, Link, Pace};
use crate::channel::{Buffers, Lane, Payload};
use crate::model::codec::append;
use crate::model::{Bug, Rank, Stats};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

/// A message with less than this waits for more, while more is being made.
const LEAST_MESSAGE_BYTES: usize = 16 << 10;

/// What a stream carries. Results go first, or they would pile up on a few links at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Results,
    Relay,
    Thin,
    /// The only kind that needs credit.
    Data,
}

#[derive(Default)]
struct Stream {
    /// Only the last is still added to. Each comes with the credit that it costs.
    messages: VecDeque<(Payload, usize)>,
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
    pub link: Link,
    pub balance: Balance,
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
            waiting_for_more: Vec::new(),
            near: context.neighbours().to_vec(),
            data_bytes: 0,
            limit_bytes: if is_planted { usize::MAX / 2 } else { context.settings.terms.outbox_bytes() },
            credit: Credit::new(&context.settings, context.topology().hosts()),
            link: Link::default(),
            balance: Balance::new(context.me()),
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

    /// The most in a message of data, and so in a record.
    pub fn message_bytes(&self) -> usize {
        (self.credit.most_cost - WAITING_RECORD_BYTES).min(self.link.most_message_bytes())
    }

    /// Has `write` add a record of up to `most_bytes` to a stream.
    pub fn add<T>(
        &mut self,
        key: (Rank, Kind),
        most_bytes: usize,
        write: impl FnOnce(&mut Payload) -> T,
    ) -> T {
        let (start, limit) = (self.start_bytes(key.1), self.message_bytes());
        let open = self.streams.get(&key).and_then(|stream| stream.messages.back());
        let surcharge = if key.1 == Kind::Data { WAITING_RECORD_BYTES } else { 0 };
        let is_full = |(open, cost): &(Payload, usize)| {
            open.len() - start + most_bytes > limit || cost + most_bytes + surcharge > self.credit.most_cost
        };
        let fresh = open.is_none_or(is_full).then(|| {
            self.begin(
                &[Message::Results, Message::Relay, Message::Thin, Message::Data([0; 4])][key.1 as usize],
            )
        });
        let stream = self.streams.entry(key).or_default();
        stream.messages.extend(fresh.map(|message| (message.into(), 0)));
        let (message, cost) = stream.messages.back_mut().expect("one is open or has just been begun");
        let before = message.len();
        if before + most_bytes > message.capacity() {
            let mut larger = self.buffers.take((before + most_bytes).max((2 * before).min(start + limit)));
            larger.extend_from_slice(message);
            *message = larger;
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
        if !self.link.is_fast && self.backlog().is_worth_sending() {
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
        stream.is_ready = kind != Kind::Data || self.credit.covers(to, cost, self.link.is_fast);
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
        self.link.pace(&self.backlog())
    }

    fn backlog(&self) -> Backlog {
        let [_, _, ready] = &self.ready;
        let (bytes, limit_bytes) = (self.data_bytes, self.limit_bytes);
        Backlog { bytes, limit_bytes, ready: ready.len(), short: self.waiting_for_more.len() }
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
        self.link.is_full = room_bytes == 0;
        let open_queues = if self.link.is_full { 1 } else { self.ready.len() };
        let (key @ (to, kind), (mut message, cost)) = loop {
            let key @ (to, kind) = self.ready[..open_queues].iter_mut().find_map(VecDeque::pop_front)?;
            let stream = self.streams.get_mut(&key).expect("only streams are listed");
            stream.is_ready = false;
            // It may have outgrown its credit while it was listed.
            match stream.messages.pop_front_if(|(_, cost)| {
                kind != Kind::Data || self.credit.covers(to, *cost, self.link.is_fast)
            }) {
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
        Some((to, Lane::Bulk, message.freeze()))
    }
}
