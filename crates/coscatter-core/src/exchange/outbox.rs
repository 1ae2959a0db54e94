//! What an exchange has to send, the credit that holds it back, and the count that proves none was lost.

use super::message::{Form, Message, Slip};
use super::schedule::Schedule;
use crate::channel::Lane;
use crate::model::codec::encode;
use crate::model::{Bug, Rank, Stats, mix};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

/// A fast link takes this much in a millisecond or two, so it is no backlog.
const IDLE_BYTES: usize = 2 << 20;
/// A slow link is kept busy by so much from each speaker, beside what it has in flight.
const LEAD_BYTES: usize = 64 << 10;
/// The most that is held back for a gate, so as to leave together.
const HELD_BYTES: usize = 384 << 10;
/// A link that is nearly full takes only so much at once. Longer bursts would meet at some receivers, and leave others idle.
const SHORT_BURST_BYTES: usize = 90 << 10;

/// The parcels for one merger, or for one gate.
struct Account {
    credit_bytes: usize,
    /// Bytes sent and not yet credited.
    owed: usize,
    /// Messages that wait for credit, with the credit that each needs.
    waiting: VecDeque<(Bytes, usize)>,
    waiting_bytes: usize,
}

pub(super) struct Outbox {
    me: Rank,
    /// What the node needs at the start of each message, to bring it to the peer's exchange.
    address: Vec<u8>,
    /// Messages that need not wait for room on a link.
    prompt: VecDeque<(Rank, Lane, Bytes)>,
    /// Finished values for other hosts. They go first, or they would pile up on a few links at the end.
    pieces: VecDeque<(Rank, Bytes)>,
    /// The parcels that wait only for the link, and their part of `parcel_bytes`.
    ready: VecDeque<(Rank, Bytes)>,
    ready_bytes: usize,
    accounts: BTreeMap<Rank, Account>,
    parcel_bytes: usize,
    limit_bytes: usize,
    /// The sweep and receiver of the last parcels, and their bytes, while they wait for more to go with them.
    held: Option<((usize, Rank), usize)>,
    most_held_bytes: usize,
    /// What has left of a burst that goes on.
    burst_bytes: usize,
    pub link_is_fast: bool,
    /// As of the last poll.
    link_is_full: bool,
    /// A token for all that was sent, less one for all that was merged. Over all ranks it must be zero.
    pub balance: u64,
    pub stats: Stats,
}

fn token(from: Rank, to: Rank, place: u64, bytes: usize) -> u64 {
    mix(mix(mix(u64::from(from.0) << 32 | u64::from(to.0)) ^ place) ^ bytes as u64) | 1
}

fn unless_planted(schedule: &Schedule, limit_bytes: usize) -> usize {
    if schedule.settings.has(Bug::NoCredit) { usize::MAX } else { limit_bytes }
}

impl Outbox {
    pub fn new(schedule: &Schedule, address: Vec<u8>) -> Outbox {
        let limit_bytes = schedule.settings.terms.outbox_bytes();
        Outbox {
            me: schedule.me(),
            address,
            prompt: VecDeque::new(),
            pieces: VecDeque::new(),
            ready: VecDeque::new(),
            ready_bytes: 0,
            accounts: BTreeMap::new(),
            parcel_bytes: 0,
            limit_bytes: unless_planted(schedule, limit_bytes),
            held: None,
            most_held_bytes: if schedule.has_gates { HELD_BYTES.min(limit_bytes / 4) } else { 0 },
            burst_bytes: 0,
            link_is_fast: false,
            link_is_full: false,
            balance: 0,
            stats: Stats::default(),
        }
    }

    /// The start of a message, with room for `data_bytes` more.
    pub fn begin(&self, message: &Message, data_bytes: usize) -> Vec<u8> {
        let message = encode(message);
        let mut bytes = Vec::with_capacity(self.address.len() + message.len() + data_bytes);
        bytes.extend_from_slice(&self.address);
        bytes.extend_from_slice(&message);
        bytes
    }

    fn join(&self, message: &Message, data: &[u8]) -> Bytes {
        let mut bytes = self.begin(message, data.len());
        bytes.extend_from_slice(data);
        bytes.into()
    }

    pub fn count_sent(&mut self, to: Rank, place: u64, bytes: usize) {
        self.balance = self.balance.wrapping_add(token(self.me, to, place, bytes));
    }

    pub fn count_merged(&mut self, from: Rank, place: u64, bytes: usize) {
        self.balance = self.balance.wrapping_sub(token(from, self.me, place, bytes));
    }

    pub fn credit(&mut self, to: Rank, message: &Message) {
        self.prompt.push_back((to, Lane::Control, self.join(message, &[])));
    }

    /// Sends bulk within the host.
    pub fn share(&mut self, to: Rank, bytes: Vec<u8>) {
        self.prompt.push_back((to, Lane::Bulk, bytes.into()));
    }

    /// Sends a piece of `owner`'s block, and gives it back as part of the message, to save a second copy.
    ///
    /// Pieces need no credit: they are used at once, and a block's worth of them is in the memory bound.
    pub fn piece(
        &mut self,
        schedule: &Schedule,
        owner: Rank,
        keepers: impl Iterator<Item = Rank>,
        piece: &[u8],
    ) -> Bytes {
        let bytes = self.join(&Message::Piece(owner), piece);
        for to in keepers {
            self.count_sent(to, u64::MAX, piece.len());
            if schedule.topology().host(to) == schedule.host {
                self.prompt.push_back((to, Lane::Bulk, bytes.clone()));
            } else {
                self.pieces.push_back((to, bytes.clone()));
            }
        }
        bytes.slice(bytes.len() - piece.len()..)
    }

    /// Sends a parcel. One for a gate waits for its burst to fill, or for [`dispatch`](Self::dispatch).
    pub fn parcel(
        &mut self,
        schedule: &Schedule,
        (sweep, merger): (usize, Rank),
        next: usize,
        form: Form,
        run: &[u8],
    ) {
        let (topology, to) = (schedule.topology(), schedule.receiver(schedule.host, merger));
        let slip = Slip { sweep: sweep as u32, next: next as u32, form };
        let bytes = self.join(&Message::Parcel { seat: topology.seat(merger) as u32, slip }, run);
        self.count_sent(merger, sweep as u64, run.len());
        self.parcel_bytes += bytes.len();
        if !self.gathers((sweep, to)) {
            self.dispatch();
        }
        let held_bytes = self.held_for(to) + bytes.len();
        self.held = Some(((sweep, to), held_bytes));
        let account = self.accounts.entry(to).or_insert_with(|| {
            let credit_bytes = unless_planted(schedule, schedule.remote_credit(topology.host(to)).0);
            Account { credit_bytes, owed: 0, waiting: VecDeque::new(), waiting_bytes: 0 }
        });
        account.waiting_bytes += bytes.len();
        account.waiting.push_back((bytes, run.len()));
        if held_bytes >= self.most_held_bytes || self.is_full() {
            self.dispatch();
        }
    }

    /// Whether parcels of this sweep are being held back for this receiver.
    pub fn gathers(&self, burst: (usize, Rank)) -> bool {
        self.held.is_some_and(|(held, _)| held == burst)
    }

    fn held_for(&self, to: Rank) -> usize {
        self.held.filter(|((_, rank), _)| *rank == to).map_or(0, |(_, bytes)| bytes)
    }

    /// Stops holding parcels back for more to join them.
    pub fn dispatch(&mut self) {
        if let Some(((_, to), _)) = self.held.take() {
            self.stats.credit_stalls += u64::from(!self.release(to, 0));
        }
    }

    /// Takes credit from a receiver, and lets go the parcels that it covers. True if none waits.
    pub fn release(&mut self, to: Rank, credit: usize) -> bool {
        let held = self.held_for(to);
        let Some(account) = self.accounts.get_mut(&to) else { return true };
        account.owed = account.owed.saturating_sub(credit);
        while account.waiting_bytes > held
            && let Some((bytes, cost)) =
                account.waiting.pop_front_if(|(_, cost)| account.owed + *cost <= account.credit_bytes)
        {
            account.waiting_bytes -= bytes.len();
            account.owed += cost;
            self.ready_bytes += bytes.len();
            self.ready.push_back((to, bytes));
        }
        account.waiting.is_empty()
    }

    /// Whether the link could take more bytes than we are giving it.
    pub fn link_is_idle(&self) -> bool {
        self.link_is_fast && self.parcel_bytes < self.limit_bytes.min(IDLE_BYTES)
    }

    /// Whether a slow link has enough to go on with.
    pub fn is_ahead(&self) -> bool {
        self.link_is_full && !self.link_is_fast && self.ready_bytes >= LEAD_BYTES
    }

    pub fn is_full(&self) -> bool {
        self.parcel_bytes >= self.limit_bytes
    }

    pub fn bytes(&self) -> usize {
        self.parcel_bytes
    }

    /// The receivers whose credit is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        let waited_for =
            self.accounts.iter().filter(|(rank, account)| account.waiting_bytes > self.held_for(**rank));
        waited_for.map(|(rank, _)| *rank)
    }

    /// The next message. Bulk for other hosts comes only if the links have room.
    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        if !self.is_mid_burst() {
            self.link_is_full = room_bytes == 0;
            if !self.prompt.is_empty() || self.link_is_full {
                return self.prompt.pop_front();
            } else if let Some((to, piece)) = self.pieces.pop_front() {
                return Some((to, Lane::Bulk, piece));
            }
        }
        let (to, bytes) = self.ready.pop_front()?;
        self.parcel_bytes -= bytes.len();
        self.ready_bytes -= bytes.len();
        let burst_bytes = self.burst_bytes + bytes.len();
        let most = if room_bytes > bytes.len() { HELD_BYTES } else { SHORT_BURST_BYTES };
        let goes_on = self.ready.front().is_some_and(|(next, _)| *next == to);
        self.burst_bytes =
            if goes_on && burst_bytes < most.min(self.most_held_bytes) { burst_bytes } else { 0 };
        Some((to, Lane::Bulk, bytes))
    }

    pub fn is_mid_burst(&self) -> bool {
        self.burst_bytes > 0
    }
}
