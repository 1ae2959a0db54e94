//! Posts on their way out: one message a connection, to a rank that need not be known. They may be lost.

use super::bypass::{self, Meeting};
use super::context::{Context, Source};
use super::dial::{self, Dial, Reach};
use super::handshake::{Failure, Message, Word};
use super::socket::{Socket, if_ready};
use bytes::Bytes;
use coscatter_base::Incarnation;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Instant;

/// Most posts go to seeds, whose addresses stay out of logs.
const UNNAMED: &str = "the address of a seed or of a joining rank";
pub(super) const MAX_POST_BYTES: usize = 4 << 20;
const MOST_WAITING: usize = 4096;
const MOST_WAITING_FOR_ONE_ADDRESS: usize = 16;
const STARTS_A_TURN: usize = 64;

struct Flight {
    dial: Dial,
    message: Bytes,
    sent_bytes: usize,
}

/// At most one post is in flight to an address, so a dead one takes up only one place.
pub(super) struct Posts {
    places: usize,
    meeting: Meeting,
    flights: BTreeMap<usize, Flight>,
    started: usize,
    waiting: VecDeque<(SocketAddr, Bytes)>,
    /// Since when a waiting post may have been able to start.
    startable: Option<Instant>,
    /// Where nobody of this job has listened, until the node is told.
    pub refused: BTreeSet<SocketAddr>,
}

impl Posts {
    pub fn new(places: usize, meeting: Meeting) -> Posts {
        Posts {
            places,
            meeting,
            flights: BTreeMap::new(),
            started: 0,
            refused: BTreeSet::new(),
            waiting: VecDeque::new(),
            startable: None,
        }
    }

    pub fn set_places(&mut self, places: usize) {
        self.places = places;
    }

    pub fn is_empty(&self) -> bool {
        self.flights.is_empty() && self.waiting.is_empty()
    }

    /// If too many wait, the oldest is dropped: a newer message usually makes it needless.
    pub fn push(&mut self, to: SocketAddr, message: Bytes) {
        if message.len() > MAX_POST_BYTES {
            return tracing::warn!("a post of {} bytes is too long, and is dropped", message.len());
        }
        if self.places == 0 {
            return;
        }
        let mut ahead = (0..self.waiting.len()).filter(|&at| self.waiting[at].0 == to);
        if let Some(oldest) = ahead.next().filter(|_| 1 + ahead.count() >= MOST_WAITING_FOR_ONE_ADDRESS) {
            self.waiting.remove(oldest);
        } else if self.waiting.len() >= MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back((to, message));
        self.startable = Some(Instant::now());
    }

    /// When [`run_due`](Posts::run_due) next has something to do, if nothing happens before.
    pub fn due(&self) -> Option<Instant> {
        self.flights.values().map(|flight| flight.dial.deadline()).chain(self.startable).min()
    }

    /// Gives up on the posts that are overdue, and starts those that there is room for.
    pub fn run_due(&mut self, context: &Context) {
        let before = self.flights.len();
        self.flights.retain(|_, flight| context.now < flight.dial.deadline());
        if self.startable.take().is_none() && self.flights.len() == before {
            return;
        }
        let mut at = 0;
        for _ in 0..STARTS_A_TURN {
            let busy = |to| self.flights.values().any(|flight| flight.dial.to == to);
            if self.flights.len() >= self.places {
                return;
            }
            at += self.waiting.range(at..).take_while(|(to, _)| busy(*to)).count();
            let Some((to, message)) = self.waiting.remove(at) else { return };
            if let Err(failure) = self.start(context, to, message)
                && dial::report(context, UNNAMED, &failure)
            {
                self.refused.insert(to);
            }
        }
        self.startable = Some(context.now);
    }

    fn start(&mut self, context: &Context, to: SocketAddr, message: Bytes) -> Result<(), Failure> {
        self.started += 1;
        let (from, bytes) = ((context.rank, Incarnation(0)), message.len() as u32);
        let hello = Message { from, bytes, ..Message::of(Word::Post) };
        let socket = if to == bypass::ADDRESS { self.meeting.connect() } else { Socket::connect(to) }?;
        // A post passes no pool, whatever its socket.
        let dial = Dial::new(context, Source::Post(self.started), socket, (to, Reach::Tcp), hello)?;
        self.flights.insert(self.started, Flight { dial, message, sent_bytes: 0 });
        self.notify(context, self.started);
        Ok(())
    }

    pub fn notify(&mut self, context: &Context, number: usize) {
        let Some(flight) = self.flights.get_mut(&number) else { return };
        match flight.advance(context) {
            Ok(false) => return,
            Ok(true) => {}
            Err(failure) => {
                self.refused.extend(dial::report(context, UNNAMED, &failure).then_some(flight.dial.to))
            }
        }
        self.flights.remove(&number);
        self.startable = Some(context.now);
    }
}

impl Flight {
    /// Goes as far as it can. True once the receiver has hung up, which it does when it has the message.
    fn advance(&mut self, context: &Context) -> Result<bool, Failure> {
        if !self.dial.advance(context)? {
            return Ok(false);
        }
        let handshake = &self.dial.handshake;
        Ok(handshake.send_body(&context.key, &self.message, &mut self.sent_bytes)?
            && !matches!(if_ready(handshake.socket.receive(&mut [0])), Ok(None)))
    }
}
