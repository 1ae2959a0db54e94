//! An open exchange: one letter to each of its peers, and one from each.
//!
//! It is MPI's eager and rendezvous protocols. The first part of a letter leaves at once, and the rest under a sliding
//! window that the receiver opens by its questions. So a rank that is late holds little of what is sent to it.

use super::exchange::{Exchange, Reduction, Route};
use super::letter::{Head, Kind, Message, Name};
use super::room::{grow, reserve};
use coscatter_base::codec::encode;
use coscatter_base::{EpochId, Malformed, Rank, Round, Time, Topology};
use coscatter_channel::{Lane, Mail, Topic};
use coscatter_data::ExchangeError;
use std::ops::Range;
use std::time::Duration;

/// So many parts of a letter may be on their way.
const WINDOW_PARTS: usize = 4;
/// A parent that has waited for so long shows its children that it does, in case they have made another call.
const ASK_AFTER: Duration = Duration::from_millis(100);
/// The most that a head takes, as five varints.
const HEAD_BYTES: usize = 50;
/// A letter of up to so many bytes holds up no heartbeat, even on a slow link.
const SHORT_BYTES: usize = 1024;
const WORD: usize = size_of::<u64>();
const MISFIT: Malformed = Malformed("a letter that does not fit its call");

/// What a step needs of its round.
pub(crate) struct Post<'a> {
    pub mail: &'a mut Mail,
    pub round: (EpochId, Round),
    pub topology: &'a Topology,
    /// The most bytes in one part of a letter.
    pub part_bytes: usize,
    /// Whether such a part holds up no heartbeat.
    pub is_link_prompt: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Outgoing {
    /// A sum that needs other letters first.
    Unready,
    /// Its first part may leave unasked.
    Ready,
    /// So many bytes have left, and the receiver has room for so many.
    Leaving {
        sent: usize,
        room: usize,
    },
    Gone,
}

#[derive(Clone, Copy, PartialEq)]
enum Incoming {
    Awaited,
    /// So many bytes of all have come, in parts of up to so many. The sender knows that there is room for so many.
    Arriving {
        taken: usize,
        all: usize,
        part: usize,
        room: usize,
    },
    Whole,
}

/// The two letters along one route.
struct Trade {
    turn: u64,
    outgoing: Outgoing,
    incoming: Incoming,
}

#[derive(Clone, Copy)]
enum Phase {
    /// An allreduce waits for its children's rows, and asks for them at that time.
    Up { asks_at: Option<Time> },
    /// It waits for its parent's totals.
    Down,
    /// All its letters are written.
    Last,
}

pub(super) struct Trades {
    pub name: Name,
    pub opened_at: Time,
    exchange: Exchange,
    /// The topic and the name, with which each of its messages begins.
    prefix: Vec<u8>,
    /// One for each route.
    trades: Vec<Trade>,
    phase: Phase,
    /// The most bytes in the first part of each of its letters, and in any other.
    parts: [usize; 2],
}

impl Trades {
    /// `next_turn` counts the letters that are traded with a rank.
    pub fn open(
        post: &Post,
        name: Name,
        mut exchange: Exchange,
        mut next_turn: impl FnMut(Rank) -> u64,
    ) -> Trades {
        let (me, now, routes) = (post.mail.me, post.mail.now, &mut exchange.buffers.routes);
        let (outgoing, phase) = if exchange.reduction.is_some() {
            let ranks = post.topology.parent(me).into_iter().chain(post.topology.children(me));
            routes.extend(ranks.map(|rank| Route { rank, sent: 0..0, received: 0..0 }));
            routes.sort_unstable_by_key(|it| it.rank);
            (Outgoing::Unready, Phase::Up { asks_at: Some(now + ASK_AFTER) })
        } else {
            (Outgoing::Ready, Phase::Last)
        };
        let trade = |it: &Route| Trade { turn: next_turn(it.rank), outgoing, incoming: Incoming::Awaited };
        let (trades, prefix) =
            (routes.iter().map(trade).collect(), encode(&(Topic::Step(post.round.0, post.round.1), name)));
        Trades { name, opened_at: now, exchange, prefix, trades, phase, parts: [post.part_bytes; 2] }
    }

    /// Whether it may yet trade with other ranks than it does now.
    pub fn is_shipment(&self) -> bool {
        self.exchange.shipment.is_some()
    }

    /// Once all its letters have come and gone: begins a shipment's next leg. False if there is none.
    pub fn go_on(
        &mut self,
        post: &Post,
        mut next_turn: impl FnMut(Rank) -> u64,
    ) -> Result<bool, ExchangeError> {
        let Exchange { shipment: Some(shipment), buffers, .. } = &mut self.exchange else { return Ok(false) };
        if !shipment.next_leg(post.topology)? {
            return Ok(false);
        }
        let (peers, routes) = (shipment.peers(), &mut buffers.routes);
        routes.clear();
        self.trades.clear();
        reserve(routes, peers.len()).and(reserve(&mut self.trades, peers.len()))?;
        routes.extend(peers.iter().map(|&rank| Route { rank, sent: 0..0, received: 0..0 }));
        let trade =
            |&rank| Trade { turn: next_turn(rank), outgoing: Outgoing::Ready, incoming: Incoming::Awaited };
        self.trades.extend(peers.iter().map(trade));
        self.parts = [shipment.first_part_bytes(), shipment.part_bytes()];
        Ok(true)
    }

    /// The place of the trade to which a message belongs.
    pub fn place_of(&self, message: &Message) -> Option<usize> {
        let at = self.exchange.buffers.routes.binary_search_by_key(&message.from, |it| it.rank).ok()?;
        (self.trades[at].turn == message.head.turn).then_some(at)
    }

    pub fn take(&mut self, post: &Post, at: usize, message: &Message) -> Result<(), ExchangeError> {
        let size = |bytes: u64| usize::try_from(bytes).unwrap_or(usize::MAX);
        let (first, all, part) = match (message.head.kind, &mut self.trades[at].outgoing) {
            (Kind::Bytes { first, all, part }, _) => (size(first), size(all), size(part)),
            (Kind::Question { room: theirs }, Outgoing::Leaving { room, .. }) => {
                *room = size(theirs).max(*room);
                return Ok(());
            }
            (Kind::Question { .. }, _) => return Ok(()),
        };
        let (taken, room) = match self.trades[at].incoming {
            Incoming::Awaited => (0, message.bytes.len()),
            Incoming::Arriving { taken, room, all: known, .. } if known == all => (taken, room),
            Incoming::Arriving { .. } | Incoming::Whole => return Err(MISFIT.into()),
        };
        let end = taken + message.bytes.len();
        (first == taken && end <= all).then_some(()).ok_or(MISFIT)?;
        let place = Some(self.place(post, at, (all, end))?).filter(|it| it.len() == all).ok_or(MISFIT)?;
        place[taken..end].copy_from_slice(&message.bytes);
        let arriving = Incoming::Arriving { taken: end, all, part: part.clamp(1, self.parts[1]), room };
        self.trades[at].incoming = if end == all { Incoming::Whole } else { arriving };
        Ok(())
    }

    /// Where a letter belongs, if it has `all` bytes, of which so many will have been `taken`.
    fn place(
        &mut self,
        post: &Post,
        at: usize,
        (all, taken): (usize, usize),
    ) -> Result<&mut [u8], ExchangeError> {
        let Exchange { reduction, shipment, buffers, .. } = &mut self.exchange;
        if let Some(shipment) = shipment {
            return shipment.place(at, all, taken);
        }
        let (route, words) = (&mut buffers.routes[at], all / WORD);
        if let (Some(Reduction { values, .. }), Incoming::Awaited) = (*reduction, self.trades[at].incoming) {
            // Each rank adds at most a row.
            let is_parent = post.topology.parent(post.mail.me) == Some(route.rank);
            let most_rows = if is_parent { 1 } else { post.topology.size() };
            if !(values..=values * most_rows).contains(&words)
                || !words.is_multiple_of(values)
                || is_parent != matches!(self.phase, Phase::Down)
            {
                return Err(MISFIT.into());
            }
            route.received = buffers.received.len()..buffers.received.len() + words;
            grow(&mut buffers.received, words)?;
        }
        Ok(bytemuck::cast_slice_mut(&mut buffers.received[route.received.clone()]))
    }

    /// Merges and sends what it can. True once all letters have come and gone.
    pub fn advance(&mut self, post: &mut Post) -> Result<bool, ExchangeError> {
        if let Some(reduction) = self.exchange.reduction {
            self.reduce(post, reduction)?;
        }
        self.exchange.shipment.as_mut().map_or(Ok(()), |it| it.work())?;
        // Each rank begins with the one after itself, so that not all queue for the same.
        let next = self.exchange.buffers.routes.partition_point(|it| it.rank < post.mail.me);
        for at in (next..self.trades.len()).chain(0..next) {
            if let Incoming::Arriving { taken, all, part, room } = &mut self.trades[at].incoming
                && *room < *all
                && *room <= *taken + WINDOW_PARTS / 2 * *part
            {
                *room = *taken + WINDOW_PARTS * *part;
                let question = Kind::Question { room: *room as u64 };
                self.send(post, (at, Lane::Control), question, 0..0);
            }
            while self.send_part(post, at) {}
        }
        let is_over = |it: &Trade| (it.outgoing, it.incoming) == (Outgoing::Gone, Incoming::Whole);
        Ok(matches!(self.phase, Phase::Last) && self.trades.iter().all(is_over) && !self.has_work())
    }

    /// Rows go up the tree, and the totals come down.
    fn reduce(&mut self, post: &mut Post, reduction: Reduction) -> Result<(), ExchangeError> {
        let (parent, buffers) = (post.topology.parent(post.mail.me), &mut self.exchange.buffers);
        let parent = buffers.routes.iter().position(|it| Some(it.rank) == parent);
        let lacks = |at: &usize| self.trades[*at].incoming != Incoming::Whole;
        let children = (0..self.trades.len()).filter(|&at| Some(at) != parent);
        self.phase = match (self.phase, parent) {
            (Phase::Up { asks_at }, _) if children.clone().any(|at| lacks(&at)) => {
                if asks_at.is_some_and(|at| at <= post.mail.now) {
                    Vec::from_iter(children.filter(lacks)).into_iter().for_each(|at| {
                        self.send(post, (at, Lane::Control), Kind::Question { room: 0 }, 0..0)
                    });
                    self.phase = Phase::Up { asks_at: None };
                }
                return Ok(());
            }
            (Phase::Up { .. }, Some(_)) => {
                reduction.condense(&mut buffers.sent, &mut buffers.received).map(|()| Phase::Down)?
            }
            (Phase::Up { .. }, None) => {
                reduction.finish(&mut buffers.sent, &buffers.received).map(|()| Phase::Last)?
            }
            (Phase::Down, Some(at)) if !lacks(&at) && self.trades[at].outgoing == Outgoing::Gone => {
                std::mem::swap(&mut buffers.sent, &mut buffers.received);
                Phase::Last
            }
            (Phase::Down | Phase::Last, _) => return Ok(()),
        };
        buffers.received.clear();
        for at in
            (0..self.trades.len()).filter(|&at| (Some(at) == parent) == matches!(self.phase, Phase::Down))
        {
            buffers.routes[at].sent = 0..buffers.sent.len();
            self.trades[at].outgoing = Outgoing::Ready;
        }
        Ok(())
    }

    /// False if the next part must wait, or there is none. Retries would pile up letters for a rank that is away.
    fn send_part(&mut self, post: &mut Post, at: usize) -> bool {
        let (sent, room) = match self.trades[at].outgoing {
            Outgoing::Ready => (0, self.parts[0]),
            Outgoing::Leaving { sent, room } => (sent, room),
            Outgoing::Unready | Outgoing::Gone => return false,
        };
        let (Route { rank: to, sent: words, .. }, shipment) =
            (self.exchange.buffers.routes[at].clone(), self.exchange.shipment.as_ref());
        let whole = WORD * words.len()..WORD * words.len();
        let Some(Range { start: ready, end: all }) = shipment.map_or(Some(whole), |it| it.extent(at)) else {
            return false;
        };
        let (end, channels) = (ready.min(room).min(sent + self.parts[1]), &mut post.mail.channels);
        let is_far = channels.is_far(to);
        let is_urgent = sent == 0 && (end <= SHORT_BYTES || !is_far || post.is_link_prompt);
        let is_held = channels.is_congested(to) || (is_far && !is_urgent && channels.room_bytes() == 0);
        if (end == sent && all > 0) || is_held {
            return false;
        }
        if is_far && shipment.is_none_or(|it| it.has_steady_peers()) {
            channels.link_to(to);
        }
        let kind = Kind::Bytes { first: sent as u64, all: all as u64, part: self.parts[1] as u64 };
        self.send(post, (at, if is_urgent { Lane::Control } else { Lane::Bulk }), kind, sent..end);
        // A second part could overtake the first, which may take another lane. So it waits until it is asked for.
        let room = if sent == 0 { end } else { room };
        self.trades[at].outgoing =
            if end == all { Outgoing::Gone } else { Outgoing::Leaving { sent: end, room } };
        true
    }

    fn send(&mut self, post: &mut Post, (at, lane): (usize, Lane), kind: Kind, bytes: Range<usize>) {
        let (Exchange { shipment, buffers, .. }, room) = (&mut self.exchange, HEAD_BYTES + bytes.len());
        let (route, mut payload) =
            (&buffers.routes[at], post.mail.channels.buffers.take(self.prefix.len() + room));
        payload.extend_from_slice(&self.prefix);
        coscatter_base::codec::append(&Head { turn: self.trades[at].turn, kind }, &mut payload);
        match shipment {
            Some(shipment) => shipment.write(at, bytes, &mut payload),
            None if bytes.is_empty() => {}
            None => {
                payload.extend_from_slice(&bytemuck::cast_slice(&buffers.sent[route.sent.clone()])[bytes])
            }
        }
        post.mail.send_bytes(route.rank, lane, payload.freeze());
    }

    pub fn deliver(self) {
        let Exchange { mut buffers, shipment, delivery, .. } = self.exchange;
        buffers.arrival = shipment.map(|it| it.finish().into());
        delivery.make(buffers);
    }

    pub fn has_sent_all(&self) -> bool {
        let is_done =
            |it: &Trade| it.outgoing == Outgoing::Gone && !matches!(it.incoming, Incoming::Arriving { .. });
        !self.is_shipment() && self.trades.iter().all(is_done)
    }

    pub fn lacking(&self) -> impl Iterator<Item = Rank> {
        let trades = self.exchange.buffers.routes.iter().zip(&self.trades);
        trades
            .filter(|it| (it.1.outgoing, it.1.incoming) != (Outgoing::Gone, Incoming::Whole))
            .map(|it| it.0.rank)
    }

    pub fn wake_at(&self) -> Option<Time> {
        if let Phase::Up { asks_at } = self.phase { asks_at } else { self.has_work().then_some(Time::ZERO) }
    }

    fn has_work(&self) -> bool {
        self.exchange.shipment.as_ref().is_some_and(|it| it.has_work())
    }

    /// The ranks of whose letters nothing has come. A parent's waits for all others, and so does not count.
    pub fn awaited(&self, parent: Option<Rank>) -> impl Iterator<Item = Rank> {
        let lacking = self
            .exchange
            .buffers
            .routes
            .iter()
            .zip(&self.trades)
            .filter(|it| it.1.incoming == Incoming::Awaited);
        lacking.map(|it| it.0.rank).filter(move |&it| self.exchange.reduction.is_none() || Some(it) != parent)
    }
}
