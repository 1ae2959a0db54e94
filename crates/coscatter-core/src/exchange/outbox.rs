//! What an exchange has to send, the credit that holds it back, and the count that proves none was lost.

use super::message::{Form, Message};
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

/// The parcels for one merger.
#[derive(Default)]
struct Account {
    /// Bytes sent and not yet credited.
    owed: usize,
    /// Messages that wait for credit, with the credit that each needs.
    waiting: VecDeque<(Bytes, usize)>,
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
    credit_bytes: usize,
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

impl Outbox {
    pub fn new(schedule: &Schedule, address: Vec<u8>) -> Outbox {
        let unless_planted = |bytes| if schedule.settings.has(Bug::NoCredit) { usize::MAX } else { bytes };
        Outbox {
            me: schedule.me(),
            address,
            prompt: VecDeque::new(),
            pieces: VecDeque::new(),
            ready: VecDeque::new(),
            ready_bytes: 0,
            accounts: BTreeMap::new(),
            parcel_bytes: 0,
            limit_bytes: unless_planted(schedule.settings.terms.outbox_bytes()),
            credit_bytes: unless_planted(schedule.remote_credit()),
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

    pub fn parcel(&mut self, (sweep, to): (usize, Rank), next: usize, form: Form, run: &[u8]) {
        let bytes = self.join(&Message::Parcel { sweep: sweep as u32, next: next as u32, form }, run);
        self.count_sent(to, sweep as u64, run.len());
        self.parcel_bytes += bytes.len();
        let account = self.accounts.entry(to).or_default();
        account.waiting.push_back((bytes, run.len()));
        if !self.release(to, 0) {
            self.stats.credit_stalls += 1;
        }
    }

    /// Takes credit from a merger, and lets go the parcels that it covers. True if none waits.
    pub fn release(&mut self, to: Rank, credit: usize) -> bool {
        let Some(account) = self.accounts.get_mut(&to) else { return true };
        account.owed = account.owed.saturating_sub(credit);
        while let Some((bytes, cost)) =
            account.waiting.pop_front_if(|(_, cost)| account.owed + *cost <= self.credit_bytes)
        {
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

    /// The mergers whose credit is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        self.accounts.iter().filter(|(_, account)| !account.waiting.is_empty()).map(|(rank, _)| *rank)
    }

    /// The next message. Bulk for other hosts comes only if the links have room.
    pub fn poll(&mut self, room: bool) -> Option<(Rank, Lane, Bytes)> {
        self.link_is_full = !room;
        self.prompt.pop_front().or_else(|| {
            let (to, bytes) = room.then(|| self.pieces.pop_front().or_else(|| self.take_parcel()))??;
            Some((to, Lane::Bulk, bytes))
        })
    }

    fn take_parcel(&mut self) -> Option<(Rank, Bytes)> {
        let (to, bytes) = self.ready.pop_front()?;
        self.parcel_bytes -= bytes.len();
        self.ready_bytes -= bytes.len();
        Some((to, bytes))
    }
}
