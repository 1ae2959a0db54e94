//! A step: one round, inside which ranks trade letters with their neighbours, as in MPI's neighbourhood collectives.
//!
//! The caller hands in [`Exchange`]s, and each is delivered as soon as its own letters have come. A lone halo is a step of one.
//! The survey compares the ranks' calls at the end, but ranks that differ may never get there. So each letter names its call,
//! and two ranks count the letters that they trade. A rank vetoes a message whose turn has another call here, or has none
//! though this rank is past that call.
//!
//! Invariant: a rank votes only once it has all its letters. So the sender of such a message can never vote, and the
//! receiver may take back its own yes. `coscatter-check/src/exchanges.rs` checks that, and that no step hangs.

mod exchange;
mod letter;
mod reduce;
mod room;
mod shipment;
mod trades;

pub use exchange::{Broadcast, Buffers, Cargo, Delivery, Exchange, Job};
pub(crate) use exchange::{Route, intent};
pub(crate) use letter::Inbox;
pub use shipment::{Arrival, Receivers, Records, Room};
pub(crate) use trades::Post;

use coscatter_base::{Collective, Fault, Op, Purpose, Rank, Time, Type, mix};
use coscatter_data::Intent;
use letter::{Message, Name};
use std::collections::{BTreeMap, VecDeque};
use trades::Trades;

/// How far the caller is.
#[derive(Clone, Default)]
enum Progress {
    #[default]
    Calling,
    /// It makes no more calls, and tells the survey this.
    Ended(Intent),
    /// It cannot go on.
    Refused(Fault),
}

/// One rank's part in a step, from its beginning on. Nothing leaves before its round is the first undecided one.
#[derive(Default)]
pub struct Step {
    progress: Progress,
    is_lone: bool,
    /// How many calls there have been, and a digest of them.
    calls: u64,
    digest: u64,
    queued: VecDeque<(Name, Exchange)>,
    open: Vec<Trades>,
    /// By rank: how many of the exchanges so far trade with it.
    turns: BTreeMap<Rank, u64>,
    has_delivered: bool,
}

/// Counts the letters that are traded with a rank.
fn next_turn(turns: &mut BTreeMap<Rank, u64>, rank: Rank) -> u64 {
    *turns.entry(rank).and_modify(|turns| *turns += 1).or_insert(1) - 1
}

impl Step {
    /// A whole round of one exchange. That is delivered before the vote, and must not be used before the commit.
    pub fn lone(exchange: Exchange) -> Step {
        let (mut step, intent) = (Step { is_lone: true, ..Step::default() }, exchange.intent);
        step.push(exchange);
        Step { progress: Progress::Ended(intent), ..step }
    }

    pub(crate) fn push(&mut self, exchange: Exchange) {
        if matches!(self.progress, Progress::Calling) {
            self.digest = mix(self.digest.wrapping_add(1) ^ exchange.digest);
            let name = Name {
                number: self.calls,
                digest: self.digest,
                intent: exchange.intent,
                is_lone: self.is_lone,
            };
            self.queued.push_back((name, exchange));
            self.calls += 1;
        }
    }

    pub(crate) fn end(&mut self) {
        if matches!(self.progress, Progress::Calling) {
            let purpose = Purpose::new(Collective::Step { calls: self.calls, digest: self.digest }, []);
            self.progress = Progress::Ended(intent(purpose, (Op::Or, Type::U64), 0, 0));
        }
    }

    pub(crate) fn refuse(&mut self, fault: Fault) {
        if matches!(self.progress, Progress::Calling) {
            self.progress = Progress::Refused(fault);
        }
    }

    /// What the survey is to compare, once the step has ended.
    pub(crate) fn intent(&self) -> Option<Intent> {
        if let Progress::Ended(intent) = self.progress { Some(intent) } else { None }
    }

    /// Whether an exchange lacks letters, or has yet to send some.
    pub(crate) fn is_exchanging(&self) -> bool {
        !self.open.is_empty() || !self.queued.is_empty()
    }

    /// Whether all that is left of its exchanges is to read letters that need no word from this rank.
    pub(crate) fn has_sent_all(&self) -> bool {
        self.queued.is_empty() && self.open.iter().all(Trades::has_sent_all)
    }

    /// The ranks with which some trade is not over.
    pub(crate) fn awaited_ranks(&self) -> impl Iterator<Item = Rank> {
        self.open.iter().flat_map(Trades::lacking)
    }

    /// Sends, takes in and delivers what it can. After an error the round must fail.
    pub(crate) fn advance(&mut self, post: &mut Post, inbox: &mut Inbox) -> Result<(), Fault> {
        if let Progress::Refused(fault) = &self.progress {
            return Err(fault.clone());
        }
        while self.advance_once(post, inbox)? {}
        Ok(())
    }

    /// True if there are new trades, or could be, which may have letters waiting.
    fn advance_once(&mut self, post: &mut Post, inbox: &mut Inbox) -> Result<bool, Fault> {
        while self.shipment().is_none()
            && let Some((name, exchange)) = self.queued.pop_front()
        {
            self.open.push(Trades::open(post, name, exchange, |rank| next_turn(&mut self.turns, rank)));
        }
        let (me, mut read) = (post.mail.me, Ok(()));
        inbox.0.retain(|message| {
            let is_due = read.is_ok() && message.round == post.round && self.is_past(me, message);
            if is_due {
                read = self.read(post, message);
            }
            !is_due
        });
        read?;
        let (mut at, mut has_moved) = (0, false);
        while let Some(trades) = self.open.get_mut(at) {
            if !trades.advance(post).map_err(|error| error.fault(me))? {
                at += 1;
                continue;
            }
            has_moved |= trades.is_shipment();
            if trades.go_on(post, |rank| next_turn(&mut self.turns, rank)).map_err(|error| error.fault(me))? {
                at += 1;
            } else {
                self.open.remove(at).deliver();
                self.has_delivered = !self.is_lone;
            }
        }
        Ok(has_moved)
    }

    /// The name of the open shipment. It does not know all its peers yet, so later calls wait for it before they count their turns.
    fn shipment(&self) -> Option<&Name> {
        self.open.last().filter(|it| it.is_shipment()).map(|it| &it.name)
    }

    fn has_turn(&self, message: &Message) -> bool {
        self.turns.get(&message.from).is_some_and(|&turns| message.head.turn < turns)
    }

    /// Whether no later call or leg of this rank could be the one that a message belongs to.
    fn is_past(&self, me: Rank, message: &Message) -> bool {
        self.has_turn(message)
            || match self.shipment() {
                Some(name) if name.number == message.name.number => message.check(me, name).is_err(),
                Some(name) => message.name.number < name.number,
                None => self.intent().is_some() || message.name.number < self.calls,
            }
    }

    fn read(&mut self, post: &Post, message: &Message) -> Result<(), Fault> {
        let (me, has_turn) = (post.mail.me, self.has_turn(message));
        let shipment = self.shipment().copied().filter(|it| it.number == message.name.number);
        let mismatch = match self.open.iter_mut().find_map(|it| Some((it.place_of(message)?, it))) {
            Some((at, trades)) => match message.check(me, &trades.name) {
                Ok(()) => return trades.take(post, at, message).map_err(|error| error.fault(me)),
                Err(mismatch) => mismatch,
            },
            // It is a question that has crossed its answer.
            None if has_turn => return Ok(()),
            None if let Some(name) = shipment => message.mismatch(me, name.describe()),
            None if self.is_lone => message.mismatch(me, "a call outside any step".to_owned()),
            None if message.name.number < self.calls => {
                message.mismatch(me, "another halo, or other calls before it".to_owned())
            }
            None => message.mismatch(me, format!("the end of a step of {} call(s)", self.calls)),
        };
        // Both have reported, and the survey can tell which of them is the odd one.
        if self.is_lone && message.name.is_lone { Ok(()) } else { Err(mismatch) }
    }

    /// Whether a caller may be waiting for an exchange that has been delivered since this was last asked.
    pub(crate) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_delivered)
    }

    pub(crate) fn wake_at(&self) -> Option<Time> {
        self.open.iter().filter_map(Trades::wake_at).min()
    }

    /// Since when its oldest exchange is open, and the ranks that have yet to call that.
    pub(crate) fn awaited(&self, parent: Option<Rank>) -> Option<(Time, impl Iterator<Item = Rank>)> {
        self.open.first().map(|it| (it.opened_at, it.awaited(parent)))
    }
}
