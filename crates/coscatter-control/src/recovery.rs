//! How all ranks together begin an epoch, at the first start and after every kind of restart.
//!
//! Rank 0 sends orders down the tree, and each but the last is answered by all before the next. The first is the
//! *membership check*, which spreads the roster and gathers recovery state. The old epoch goes on, so it can still fail rounds.
//!
//! The attempt ends there, with nothing saved, if some ranks must stop, or if all are in one epoch already.
//!
//! If most of its voters still serve it, it is never sealed:
//!
//! 1. *Promise*: all store the new epoch's number, so that no later recovery can use it again.
//!    A process that finds that it has missed an epoch is an older incarnation, and stops.
//! 2. *Hand over*: the old log records that the new epoch succeeds it. Whoever hears that begins, and passes it on.
//!
//! Otherwise no log works, and all must wait for each other:
//!
//! 1. *Seal*: ranks stop serving the old epoch, and send up their recovery state again.
//! 2. *Promise*, as above.
//! 3. *Install*: all store the epoch config.
//! 4. *Start*.
//!
//! A whole job may have started on other machines, or with another size. Two steps then come before the promise:
//!
//! 1. *Find*: ranks list the stores beside their own that no rank has.
//! 2. *Annex*: rank 0 deals those out. Ranks lock them, and send up their recovery state, and which blocks there are.
//!
//! No promise is made unless the ranks hold a quorum of the last voters' stores, and every kept block that a missing store may have.
//!
//! If no store has a history, the job begins only by rank 0's [`Permit`]. Rank 0 then installs alone first, which spends that.
//!
//! If any rank restarts meanwhile, rank 0 begins again under a greater ballot.

use super::history::inventory::{Candidate, Inventory};
use super::history::state::{Custody, Epoch, EpochConfig, Handover, RecoveryState, Timeline};
use super::membership::fencing::{Claim, Held};
use coscatter_base::{CommitState, EpochId, Incarnation, Permit, Rank, Roster, Round, Stop, Time};
use coscatter_channel::{Mail, Topic};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Rank 0's incarnation, and the count of its attempts.
pub(crate) type Ballot = (Incarnation, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    MembershipCheck(Vec<Claim>),
    Seal,
    /// The job cannot go on from this epoch. Before it stops, newcomers look for its stores beside their own.
    Look(Option<Epoch>),
    /// The new epoch's number, and the epoch that it goes on from. With no handover, also the last commit of that.
    /// And the job's timeline, which a new store saves with its promise, and the new epoch's custody.
    Promise(u64, Option<Epoch>, Option<Handover>, Option<Round>, Timeline, Box<Custody>),
    HandOver,
    Install(EpochConfig),
    Start,
    Abort(Stop),
    /// These ranks stop. The others go on as they were, until those have been started again.
    Dismiss(Vec<Rank>, Stop),
    /// An earlier attempt has given these very processes an epoch.
    CallOff(Ruling),
    /// These ranks would have to stop, but the others may be left over from another run. Their successors get so long to come.
    Defer(Vec<Rank>, Duration),
    /// The running processes have missed the close of this epoch, which ends this commit state. They leave, as the others have.
    Leave(EpochId, CommitState),
    Find,
    /// Ranks let go of any others that they have annexed.
    Annex(Vec<Candidate>),
}

/// What becomes of the seats that other processes want, now that all members have answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ruling {
    /// These members give way.
    pub released: BTreeSet<Rank>,
    /// The processes of this younger history get no seat.
    pub outlasted: Option<EpochId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    MembershipCheck,
    Seal,
    Look,
    Promise,
    /// Done by all only if the old log has ended in another way.
    HandOver,
    Install,
    Find,
    Annex,
}

#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)] // A message is decoded, handled and dropped, and never queued.
pub(crate) enum Message {
    Order(Ballot, Order, News),
    /// A whole subtree has obeyed.
    Done(Ballot, Step, Option<Box<RecoveryState>>, News),
    /// The last entry of an epoch's log, which is decided.
    HandedOver(CommitState),
    /// Says nothing, but must be acknowledged.
    Nudge,
}

/// What goes up with the answers to a membership check, and down with the order to promise.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct News {
    /// The processes' ages by their own word. Those in the membership check are hearsay, short by the delays of posts.
    ages: Vec<(Rank, Duration)>,
    /// The last entry of the latest log that has handed over, and the number of the epoch that it began.
    pub handed_over: Option<(u64, CommitState)>,
    /// This goes up with any answer.
    inventory: Box<Inventory>,
}

impl News {
    pub fn of_handover(handed_over: Option<(u64, CommitState)>) -> News {
        News { handed_over, ..News::default() }
    }
}

/// An epoch that a rank has promised, and begins if the old log names it.
pub(crate) struct PendingConfig {
    pub handover: Handover,
    pub custody: Box<Custody>,
    pub roster: Arc<Roster>,
    /// The roster's claims, until their processes count as members.
    pub claims: Vec<Held>,
}

/// One rank's view of one attempt.
pub(crate) struct Attempt {
    pub ballot: Ballot,
    pub roster: Arc<Roster>,
    /// The roster's claims, until the epoch config or a pending config takes them.
    pub claims: Vec<Held>,
    /// The ranks whose own word on their ages has come.
    aged: Vec<Rank>,
    /// As in [`News`].
    handed_over: Option<(u64, CommitState)>,
    pub step: Step,
    /// This rank and its children, as long as they have not done the step.
    pub awaited: BTreeSet<Rank>,
    /// This rank puts off its answer to the membership check, until a spare has started all its ranks.
    pub awaits_spare: bool,
    pub recovery_state: Option<RecoveryState>,
    pub handover: Option<Handover>,
    pub custody: Box<Custody>,
    /// The epoch that it goes on from, once that is known.
    pub last: Option<Epoch>,
    pub last_commit: Option<Round>,
    /// When the old log has had long enough to hand over.
    pub expires_at: Option<Time>,
    pub epoch_config: Option<EpochConfig>,
    pub inventory: Box<Inventory>,
    /// The stores that the ranks are to annex. Each counts as a rank, from the job's size on.
    pub annexed: Vec<Candidate>,
    /// On rank 0, while some are: the recovery state and the inventory without them.
    pub unannexed: Option<(Box<RecoveryState>, Box<Inventory>)>,
    /// On rank 0: what follows [`Order::Look`], unless a rank withdraws.
    pub after_look: Option<Box<Order>>,
    /// On rank 0: its own. While it is unspent, no other rank gets the order to install.
    pub permit: Permit,
}

impl Attempt {
    pub fn new(ballot: Ballot, roster: Arc<Roster>, claims: Vec<Held>, permit: Permit) -> Attempt {
        Attempt {
            ballot,
            roster,
            claims,
            aged: Vec::new(),
            handed_over: None,
            step: Step::MembershipCheck,
            awaited: BTreeSet::new(),
            awaits_spare: false,
            recovery_state: None,
            handover: None,
            custody: Box::default(),
            last: None,
            last_commit: None,
            expires_at: None,
            epoch_config: None,
            inventory: Box::default(),
            annexed: Vec::new(),
            unannexed: None,
            after_look: None,
            permit,
        }
    }

    /// Takes in the news of other ranks.
    pub fn hear(&mut self, now: Time, news: News) {
        self.inventory.merge(*news.inventory);
        for (rank, age) in news.ages {
            if let Some(claim) = self.claims.get_mut(rank.index()) {
                claim.raise_age(now, age);
                self.aged.push(rank);
            }
        }
        let known = self.handed_over.take().into_iter().chain(news.handed_over);
        self.handed_over = known.max_by_key(|(number, _)| *number);
    }

    /// The latest epoch that any rank has heard a log hand over to.
    pub fn named(&self) -> Option<EpochId> {
        self.handed_over.as_ref().and_then(|(_, last)| last.successor())
    }

    fn news(&mut self, mail: &Mail) -> News {
        self.hear(mail.now, News { ages: vec![(mail.me, mail.now)], ..News::default() });
        let age = |rank: Rank| Some((rank, self.claims.get(rank.index())?.age(mail.now)));
        let ages = BTreeSet::from_iter(self.aged.iter().copied()).into_iter().filter_map(age).collect();
        News { ages, ..News::of_handover(self.handed_over.clone()) }
    }

    /// Passes an order on to the children, and waits for them and for this rank.
    pub fn pass_on(&mut self, mail: &mut Mail, order: &Order) {
        let is_withheld = matches!(order, Order::Install(_)) && self.permit == Permit::Unspent;
        let children = if is_withheld { Vec::new() } else { self.roster.topology().children(mail.me) };
        let news = if matches!(order, Order::Promise(..) | Order::CallOff(_)) {
            self.news(mail)
        } else {
            News::default()
        };
        let message = Message::Order(self.ballot, order.clone(), news);
        children.iter().for_each(|&child| _ = mail.send(child, Topic::Recovery, &message));
        self.step = match order {
            Order::MembershipCheck(_) => Step::MembershipCheck,
            Order::Seal => Step::Seal,
            Order::Look(_) => Step::Look,
            Order::Promise(..) => Step::Promise,
            Order::HandOver => Step::HandOver,
            Order::Install(_) => Step::Install,
            Order::Find => Step::Find,
            Order::Annex(_) => Step::Annex,
            Order::Start
            | Order::Abort(_)
            | Order::Dismiss(..)
            | Order::CallOff(_)
            | Order::Defer(..)
            | Order::Leave(..) => return,
        };
        self.awaited = children.into_iter().chain([mail.me]).collect();
    }

    /// Notes that `rank` has done `step`. True on rank 0 when all ranks have.
    pub fn done(
        &mut self,
        mail: &mut Mail,
        rank: Rank,
        step: Step,
        recovery_state: Option<RecoveryState>,
    ) -> bool {
        if step != self.step || !self.awaited.remove(&rank) {
            return false;
        }
        match (&mut self.recovery_state, recovery_state) {
            (Some(ours), Some(theirs)) => ours.merge(theirs),
            (None, theirs) => self.recovery_state = theirs,
            (Some(_), None) => {}
        }
        match self.roster.topology().parent(mail.me) {
            Some(parent) if self.awaited.is_empty() => {
                let news = if step == Step::MembershipCheck { self.news(mail) } else { News::default() };
                let news = News { inventory: std::mem::take(&mut self.inventory), ..news };
                mail.send(
                    parent,
                    Topic::Recovery,
                    &Message::Done(self.ballot, step, self.recovery_state.take().map(Box::new), news),
                );
                false
            }
            _ => self.awaited.is_empty(),
        }
    }
}

#[cfg(test)]
coscatter_pins::pin!(recovery: Message);
