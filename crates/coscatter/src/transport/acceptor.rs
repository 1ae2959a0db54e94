//! The acceptor's side of a connection, until it has proved the key and said what it wants.
//!
//! Visitors wait in two rooms of bounded size. A *silent* one has not yet sent a hello made with the key,
//! and the oldest is thrown out to make room for the next. A *vouched* one has. Strangers cannot displace
//! those, and while their room is full, newcomers wait in the kernel's backlog.

use super::context::{Context, Directory, Source};
use super::handshake::{Failure, HANDSHAKE_TIMEOUT, Handshake, Message, Word};
use super::listeners::{HeldSeeds, Listeners};
use super::posts::MAX_POST_BYTES;
use super::socket::Socket;
use bytes::Bytes;
use mio::Interest;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const ACCEPTS_A_TURN: usize = 64;
/// How long a vouched visitor keeps its place when others want it.
const GRACE: Duration = Duration::from_secs(2);
/// A listener that fails, for want of descriptors say, stays ready. Without a pause we would spin.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// What a proven visitor came for.
pub(super) enum Arrival {
    Post(Bytes),
    Neighbour(Neighbour),
    Asker(Handshake),
    /// With its offer.
    Spare(Handshake, Vec<u8>),
}

/// A rank that has asked for a link, and waits for the verdict.
pub(super) struct Neighbour {
    pub handshake: Handshake,
    pub hello: Message,
    pub local: bool,
    /// When it was challenged, by the context's clock.
    pub challenged: Instant,
}

struct Silent {
    handshake: Handshake,
    local: bool,
    since: Instant,
}

struct Vouched {
    caller: Neighbour,
    hello_tag: blake3::Hash,
    /// What has come of its post, once it is proven.
    post: Option<Vec<u8>>,
}

pub(super) struct Acceptor {
    listeners: Listeners,
    /// The size of each room.
    places: usize,
    /// By number, and so oldest first.
    silent: BTreeMap<usize, Silent>,
    vouched: BTreeMap<usize, Vouched>,
    visits: usize,
    paused_until: Option<Instant>,
    arrivals: Vec<Arrival>,
}

impl Acceptor {
    pub fn new(listeners: Listeners, places: usize) -> Acceptor {
        let (silent, vouched) = (BTreeMap::new(), BTreeMap::new());
        Acceptor { listeners, places, silent, vouched, visits: 0, paused_until: None, arrivals: Vec::new() }
    }

    /// The silent beyond so many go at once: their descriptors are the store's now.
    pub fn set_places(&mut self, places: usize) {
        self.places = places;
        while self.silent.len() > places {
            self.silent.pop_first();
        }
    }

    /// Whether connections may be waiting.
    pub fn is_wanted(&self) -> bool {
        self.listeners.any_ready()
    }

    pub fn defer_local(&mut self, defers: bool) {
        self.listeners.defers_local = defers;
    }

    /// Where else to send a post for `to`.
    pub fn bypass(&self, to: SocketAddr) -> Option<SocketAddr> {
        self.listeners.bypass(to)
    }

    pub fn give_up_seeds(&mut self) -> HeldSeeds {
        self.listeners.give_up_seeds()
    }

    pub fn want_seeds(&mut self, context: &Context, seeds: &[std::net::SocketAddr]) {
        self.listeners.want_seeds(context, seeds);
    }

    /// Who has come through since the last call.
    pub fn arrivals(&mut self) -> Vec<Arrival> {
        std::mem::take(&mut self.arrivals)
    }

    /// When [`run_due`](Acceptor::run_due) next has something to do, if nothing happens before.
    pub fn due(&self, context: &Context) -> Option<Instant> {
        let silent = self.silent.values().next().map(|oldest| oldest.since + HANDSHAKE_TIMEOUT);
        let vouched = self.oldest_vouched().map(|since| since + HANDSHAKE_TIMEOUT);
        let accept = self.listeners.any_ready().then(|| self.opens_at().unwrap_or(context.now));
        [silent, vouched, accept, self.listeners.retry_at()].into_iter().flatten().min()
    }

    fn oldest_vouched(&self) -> Option<Instant> {
        self.vouched.values().next().map(|oldest| oldest.caller.challenged)
    }

    /// The time before which nobody is accepted, if there is one.
    fn opens_at(&self) -> Option<Instant> {
        let room = self.oldest_vouched().filter(|_| self.vouched.len() >= self.places);
        room.map(|since| since + GRACE).max(self.paused_until)
    }

    /// Throws out who has stayed too long, and accepts some of those who wait.
    pub fn run_due(&mut self, context: &Context, node: &dyn Directory) {
        let overdue = |since: Instant| context.now >= since + HANDSHAKE_TIMEOUT;
        while self.silent.values().next().is_some_and(|oldest| overdue(oldest.since)) {
            self.silent.pop_first();
        }
        while self.oldest_vouched().is_some_and(overdue) {
            self.vouched.pop_first();
        }
        if self.listeners.retry_at().is_some_and(|at| context.now >= at) {
            self.listeners.take_seeds(context);
        }
        for _ in 0..ACCEPTS_A_TURN {
            if self.opens_at().is_some_and(|at| context.now < at) {
                break;
            }
            match self.listeners.accept() {
                Ok(Some((socket, local))) => self.let_in(context, node, socket, local),
                Ok(None) => break,
                Err(error) => self.accept_failed(context, &error),
            }
        }
    }

    fn accept_failed(&mut self, context: &Context, error: &io::Error) {
        context.warn_if_exhausted(error);
        if error.kind() != ErrorKind::ConnectionAborted && self.silent.pop_first().is_none() {
            self.paused_until = Some(context.now + PAUSE_AFTER_ERROR);
        }
    }

    fn let_in(&mut self, context: &Context, node: &dyn Directory, socket: Socket, local: bool) {
        if self.vouched.len() >= self.places {
            self.vouched.pop_first(); // Its grace is over, or the acceptor would be shut.
        }
        self.visits += 1;
        if context.watch(&socket, Source::Visitor(self.visits), Interest::READABLE).is_err() {
            return;
        }
        let visitor = Silent { handshake: Handshake::new(socket), local, since: context.now };
        self.hear_hello(context, node, self.visits, visitor);
        if self.silent.len() > self.places
            && let Some((number, oldest)) = self.silent.pop_first()
        {
            // A last look: its hello may have come since the poll.
            self.hear_hello(context, node, number, oldest);
            self.silent.remove(&number);
        }
    }

    pub fn notify_listener(&mut self, number: usize) {
        self.listeners.notify(number);
    }

    pub fn notify_visitor(&mut self, context: &Context, node: &dyn Directory, number: usize) {
        if let Some(visitor) = self.silent.remove(&number) {
            self.hear_hello(context, node, number, visitor);
        } else if let Some(mut visitor) = self.vouched.remove(&number) {
            match visitor.advance(context) {
                Ok(true) => self.arrivals.push(visitor.arrive()),
                Ok(false) => drop(self.vouched.insert(number, visitor)),
                Err(_) => {}
            }
        }
    }

    fn hear_hello(&mut self, context: &Context, node: &dyn Directory, number: usize, mut visitor: Silent) {
        let hello =
            match visitor.handshake.hear(&context.key, &[Word::Link, Word::Post, Word::Ask, Word::Offer]) {
                Ok(Some(hello)) => hello,
                Ok(None) => return drop(self.silent.insert(number, visitor)),
                Err(Failure::Foreign) => return visitor.handshake.rebuff(),
                Err(_) => return,
            };
        let Silent { mut handshake, local, .. } = visitor;
        // An overheard hello can be replayed, but it is worth only one place.
        let hello_tag = handshake.last_tag();
        let replayed = self.vouched.values().any(|other| other.hello_tag == hello_tag);
        let challenge = Message { from: context.me(node), ..Message::of(Word::Challenge) };
        if replayed || handshake.say(&context.key, &challenge, &[]).is_err() {
            return;
        }
        let caller = Neighbour { handshake, hello, local, challenged: context.now };
        self.vouched.insert(number, Vouched { caller, hello_tag, post: None });
    }

    #[cfg(test)]
    pub fn visitors(&self) -> (usize, usize) {
        (self.silent.len(), self.vouched.len())
    }
}

impl Vouched {
    /// Goes as far as it can. True once the visitor is proven, and its post, if it brings one, is whole.
    fn advance(&mut self, context: &Context) -> Result<bool, Failure> {
        let Neighbour { handshake, hello, .. } = &mut self.caller;
        if self.post.is_none() && handshake.hear(&context.key, &[Word::Proof])?.is_none() {
            return Ok(false);
        }
        if !matches!(hello.word, Word::Post | Word::Offer) {
            return Ok(true);
        }
        let length = hello.bytes as usize;
        if length > MAX_POST_BYTES {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(handshake.hear_body(&context.key, length, self.post.get_or_insert_default())?)
    }

    fn arrive(self) -> Arrival {
        if self.caller.hello.word == Word::Ask {
            return Arrival::Asker(self.caller.handshake);
        }
        let Some(post) = self.post else { return Arrival::Neighbour(self.caller) };
        if self.caller.hello.word == Word::Offer {
            return Arrival::Spare(self.caller.handshake, post);
        }
        self.caller.handshake.socket.reset();
        Arrival::Post(post.into())
    }
}
