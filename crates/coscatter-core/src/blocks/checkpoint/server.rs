//! The queue of requests for a checkpoint's records. However many ranks ask, a holder has only a few windows of them in memory.

use crate::blocks::replies::Replies;
use bytes::Bytes;
use coscatter_base::{BlockId, Rank};
use coscatter_channel::{Health, Mail};
use std::collections::{BTreeMap, VecDeque};

/// Further requests are refused, and come again.
const MOST_QUEUED: usize = 4096;
/// Enough to keep the disk's thread at work.
const MOST_LOADING: u64 = 8;

/// Who asks, and for which record of which block.
pub(super) type Request = (Rank, BlockId, u64);

pub(super) struct Server {
    window_bytes: usize,
    queue: VecDeque<Request>,
    /// How many records the disk has been asked for, and may be.
    loads: u64,
    most_loads: u64,
    /// The records that each rank has not acknowledged.
    under_way: BTreeMap<Rank, Replies>,
}

impl Server {
    pub fn new(window: u64, window_bytes: usize) -> Server {
        let most_loads = (window / 2).clamp(1, MOST_LOADING);
        Server { window_bytes, queue: VecDeque::new(), loads: 0, most_loads, under_way: BTreeMap::new() }
    }

    /// Gives a request for which there is no room: one of a rank that has stopped answering, or else this one.
    pub fn admit(&mut self, mail: &Mail, request: Request) -> Option<Request> {
        self.queue.push_back(request);
        if self.queue.len() <= MOST_QUEUED {
            return None;
        }
        let silent =
            self.under_way.keys().filter(|&&rank| mail.channels.health(mail.now, rank) >= Health::Silent);
        let at = silent.filter_map(|rank| self.queue.iter().position(|(from, ..)| from == rank)).next();
        self.queue.remove(at.unwrap_or(MOST_QUEUED))
    }

    /// The next request, if there is memory for its record. [`Server::done`] must follow.
    ///
    /// A rank that has stopped answering keeps its records in memory. Once such ranks hold two
    /// windows, the others are served a record at a time.
    pub fn next(&mut self, mail: &Mail) -> Option<Request> {
        if self.queue.is_empty() || self.loads == self.most_loads {
            return None;
        }
        self.under_way.retain(|_, replies| replies.bytes() > 0);
        let is_well = |(rank, _): &(&Rank, &Replies)| mail.channels.health(mail.now, **rank) == Health::Well;
        let moving: usize = self.under_way.iter().filter(is_well).map(|(_, replies)| replies.bytes()).sum();
        let all: usize = self.under_way.values().map(Replies::bytes).sum();
        let has_room = moving < self.window_bytes && all < 2 * self.window_bytes;
        let is_idle = moving == 0 && self.loads == 0;
        let is_due = |&(from, ..): &Request| {
            has_room || from == mail.me || (is_idle && !self.under_way.contains_key(&from))
        };
        let at = self.queue.iter().position(is_due)?;
        self.loads += 1;
        self.queue.remove(at)
    }

    pub fn done(&mut self) {
        self.loads -= 1;
    }

    pub fn send(&mut self, mail: &mut Mail, to: Rank, message: Bytes) {
        mail.channels.reply(mail.now, to, self.under_way.entry(to).or_default().always_count(message));
    }
}
