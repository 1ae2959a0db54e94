//! An open exchange: one letter to each of its peers, and one from each.
//!
//! It is MPI's eager and rendezvous protocols. The first part of a letter leaves at once, and the rest under a sliding
//! window that the receiver opens by its questions. So a rank that is late holds little of what is sent to it.

use super::exchange::{Exchange, Reduction, Route};
use super::letter::{Head, Kind, Message, Name};
use super::reduce::grow;
use coscatter_base::codec::encode;
use coscatter_base::{EpochId, Malformed, Rank, Round, Time, Topology};
use coscatter_channel::{Lane, Mail, Topic};
use coscatter_data::ExchangeError;
use std::time::Duration;

/// So many parts of a letter may be on their way.
const WINDOW_PARTS: usize = 4;
/// A parent that has waited for so long shows its children that it does, in case they have made another call.
const ASK_AFTER: Duration = Duration::from_millis(100);
/// The most that a head takes, as four varints.
const HEAD_BYTES: usize = 40;
/// A letter of up to so many words holds up no heartbeat, even on a slow link.
const SHORT_WORDS: usize = 128;

/// What a step needs of its round.
pub(crate) struct Post<'a> {
    pub mail: &'a mut Mail,
    pub round: (EpochId, Round),
    pub topology: &'a Topology,
    /// The most words in one part of a letter.
    pub part_words: usize,
    /// Whether such a part holds up no heartbeat.
    pub is_link_prompt: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Outgoing {
    /// A sum that needs other letters first.
    Unready,
    /// So many words have left, and the receiver has room for so many.
    Leaving {
        sent: usize,
        room: usize,
    },
    Gone,
}

#[derive(Clone, Copy, PartialEq)]
enum Incoming {
    Awaited,
    /// So many words have come, and the sender knows that there is room for so many.
    Arriving {
        taken: usize,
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
            (Outgoing::Leaving { sent: 0, room: post.part_words }, Phase::Last)
        };
        let trade = |it: &Route| Trade { turn: next_turn(it.rank), outgoing, incoming: Incoming::Awaited };
        let (trades, prefix) =
            (routes.iter().map(trade).collect(), encode(&(Topic::Step(post.round.0, post.round.1), name)));
        Trades { name, opened_at: now, exchange, prefix, trades, phase }
    }

    /// The place of the trade to which a message belongs.
    pub fn place_of(&self, message: &Message) -> Option<usize> {
        let at = self.exchange.buffers.routes.binary_search_by_key(&message.from, |it| it.rank).ok()?;
        (self.trades[at].turn == message.head.turn).then_some(at)
    }

    pub fn take(&mut self, post: &Post, at: usize, message: &Message) -> Result<(), ExchangeError> {
        let (trade, buffers) = (&mut self.trades[at], &mut self.exchange.buffers);
        let size = |words: u64| usize::try_from(words).unwrap_or(usize::MAX);
        let (first, all) = match (message.head.kind, &mut trade.outgoing) {
            (Kind::Words { first, all }, _) => (size(first), size(all)),
            (Kind::Question { room: theirs }, Outgoing::Leaving { room, .. }) => {
                *room = size(theirs).max(*room);
                return Ok(());
            }
            (Kind::Question { .. }, _) => return Ok(()),
        };
        let (route, misfit) = (&mut buffers.routes[at], Malformed("a letter that does not fit its call"));
        if let (Some(Reduction { values, .. }), Incoming::Awaited) = (self.exchange.reduction, trade.incoming)
        {
            // Each rank adds at most a row.
            let is_parent = post.topology.parent(post.mail.me) == Some(route.rank);
            let most_rows = if is_parent { 1 } else { post.topology.size() };
            if !(values..=values * most_rows).contains(&all)
                || !all.is_multiple_of(values)
                || is_parent != matches!(self.phase, Phase::Down)
            {
                return Err(misfit.into());
            }
            route.received = buffers.received.len()..buffers.received.len() + all;
            grow(&mut buffers.received, all)?;
        }
        let (taken, room) = match trade.incoming {
            Incoming::Awaited => (0, post.part_words),
            Incoming::Arriving { taken, room } => (taken, room),
            Incoming::Whole => return Err(misfit.into()),
        };
        let place = bytemuck::cast_slice_mut::<_, u8>(&mut buffers.received[route.received.clone()][taken..]);
        let fits = (first, all) == (taken, route.received.len()) && message.words.len().is_multiple_of(8);
        place.get_mut(..message.words.len()).filter(|_| fits).ok_or(misfit)?.copy_from_slice(&message.words);
        let taken = taken + message.words.len() / 8;
        trade.incoming = if taken == all { Incoming::Whole } else { Incoming::Arriving { taken, room } };
        Ok(())
    }

    /// Merges and sends what it can. True once all letters have come and gone.
    pub fn advance(&mut self, post: &mut Post) -> Result<bool, ExchangeError> {
        if let Some(reduction) = self.exchange.reduction {
            self.reduce(post, reduction)?;
        }
        for at in 0..self.trades.len() {
            if let Incoming::Arriving { taken, room } = &mut self.trades[at].incoming
                && *room < self.exchange.buffers.routes[at].received.len()
                && *room <= *taken + WINDOW_PARTS / 2 * post.part_words
            {
                *room = *taken + WINDOW_PARTS * post.part_words;
                let question = Kind::Question { room: *room as u64 };
                self.send(post, (at, Lane::Control), question, &[]);
            }
            while self.send_part(post, at) {}
        }
        let is_over = |it: &Trade| (it.outgoing, it.incoming) == (Outgoing::Gone, Incoming::Whole);
        Ok(matches!(self.phase, Phase::Last) && self.trades.iter().all(is_over))
    }

    /// Rows go up the tree, and the totals come down.
    fn reduce(&mut self, post: &mut Post, reduction: Reduction) -> Result<(), ExchangeError> {
        let (parent, buffers) = (post.topology.parent(post.mail.me), &mut self.exchange.buffers);
        let parent = buffers.routes.iter().position(|it| Some(it.rank) == parent);
        let lacks = |at: &usize| self.trades[*at].incoming != Incoming::Whole;
        let mut children = (0..self.trades.len()).filter(|&at| Some(at) != parent);
        self.phase = match (self.phase, parent) {
            (Phase::Up { asks_at }, _) if children.clone().any(|at| lacks(&at)) => {
                if asks_at.is_some_and(|at| at <= post.mail.now) {
                    children
                        .by_ref()
                        .filter(lacks)
                        .for_each(|at| self.send(post, (at, Lane::Control), Kind::Question { room: 0 }, &[]));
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
            self.trades[at].outgoing = Outgoing::Leaving { sent: 0, room: post.part_words };
        }
        Ok(())
    }

    /// False if the next part must wait, or there is none. Retries would pile up letters for a rank that is away.
    fn send_part(&mut self, post: &mut Post, at: usize) -> bool {
        let Outgoing::Leaving { sent, room } = self.trades[at].outgoing else { return false };
        let (buffers, channels) = (&self.exchange.buffers, &post.mail.channels);
        let (to, letter) = (buffers.routes[at].rank, &buffers.sent[buffers.routes[at].sent.clone()]);
        let (end, is_far) = (letter.len().min(sent + post.part_words), channels.is_far(to));
        let is_urgent = sent == 0 && (end <= SHORT_WORDS || !is_far || post.is_link_prompt);
        if end > room || channels.is_congested(to) || (is_far && !is_urgent && channels.room_bytes() == 0) {
            return false;
        }
        if is_far {
            post.mail.channels.link_to(to);
        }
        let kind = Kind::Words { first: sent as u64, all: letter.len() as u64 };
        self.send(post, (at, if is_urgent { Lane::Control } else { Lane::Bulk }), kind, &letter[sent..end]);
        self.trades[at].outgoing =
            if end == letter.len() { Outgoing::Gone } else { Outgoing::Leaving { sent: end, room } };
        true
    }

    fn send(&self, post: &mut Post, (at, lane): (usize, Lane), kind: Kind, words: &[u64]) {
        let mut payload =
            post.mail.channels.buffers.take(self.prefix.len() + HEAD_BYTES + size_of_val(words));
        payload.extend_from_slice(&self.prefix);
        coscatter_base::codec::append(&Head { turn: self.trades[at].turn, kind }, &mut payload);
        payload.extend_from_slice(bytemuck::cast_slice(words));
        post.mail.send_bytes(self.exchange.buffers.routes[at].rank, lane, payload.freeze());
    }

    pub fn deliver(self) {
        self.exchange.delivery.make(self.exchange.buffers);
    }

    pub fn has_sent_all(&self) -> bool {
        self.trades
            .iter()
            .all(|it| it.outgoing == Outgoing::Gone && !matches!(it.incoming, Incoming::Arriving { .. }))
    }

    pub fn lacking(&self) -> impl Iterator<Item = Rank> {
        let trades = self.exchange.buffers.routes.iter().zip(&self.trades);
        trades
            .filter(|it| (it.1.outgoing, it.1.incoming) != (Outgoing::Gone, Incoming::Whole))
            .map(|it| it.0.rank)
    }

    pub fn wake_at(&self) -> Option<Time> {
        if let Phase::Up { asks_at } = self.phase { asks_at } else { None }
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
