//! A job that starts again on stores which moves have replaced waits for the launchers that have the new ones.
//!
//! A machine that crashed does not know that it was replaced, and starts its ranks at once. The *heir*, which took them over,
//! starts them only if the job asks. So rank 0 puts off its refusal, and asks. The heir's processes are the newer, and get the seats.
//!
//! They get them even from an epoch that has just begun, whose voters they may mostly be. So a start that could go on with
//! the first of them waits for the others.

use super::offer::{Offer, Process, is_of_machine};
use crate::history::state::RecoveryState;
use crate::recovery::Order;
use coscatter_base::{Incarnation, Rank, Roster, Stop, Time, name_ranks};
use std::collections::BTreeMap;
use std::time::Duration;

/// The wait if no store shows that it was replaced. It gives the heirs that are up the time to be heard.
const SHORT_WAIT: Duration = Duration::from_secs(5);
/// Heirs, or their launchers, greet the seeds several times in this while.
const FIRST_WAIT: Duration = Duration::from_secs(1);
/// How long a rank is kept for its latest heir, once that is no longer heard. It is loading its program, or has been lost.
const CLAIM_LIFE: Duration = Duration::from_secs(30);
/// How long a start that could go on waits for heirs that are loading their programs.
const LATE_WAIT: Duration = Duration::from_secs(10);
/// For how long an heir's offer shows that it is starting ranks.
const START_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Heirs {
    /// No wait goes beyond this. It is zero in a job that can have no heirs.
    pub limit: Time,
    /// The ranks that the last roll call has found on other stores than they last had.
    pub wanted: Vec<Rank>,
    short_until: Option<Time>,
    /// An heir has been told to start ranks, and its program may take long to load.
    is_expected: bool,
    /// For each rank: the latest process that a launcher has named, whether that had joined, and when it was last named.
    claims: BTreeMap<Rank, ((Option<Incarnation>, bool), Time)>,
    first_until: Option<Time>,
    starts: BTreeMap<Rank, Start>,
    late_until: Option<Time>,
}

/// An heir is starting a rank, or is about to.
struct Start {
    /// Its machine, once the process runs.
    machine: Option<String>,
    heard_at: Time,
}

impl Heirs {
    /// The order to wait, if `order` would stop ranks that have found no history. The whole job may have moved to heirs.
    pub fn ask_for_history(&mut self, now: Time, roster: &Roster, order: &Order) -> Option<Order> {
        let Order::Abort(stop @ Stop::NothingToResume) = order else { return None };
        let patience = self.limit.checked_sub(now).filter(|it| !it.is_zero())?;
        tracing::warn!(
            "waiting up to {patience:.0?} for any machine that had taken over ranks. If none comes, the job stops: {stop}"
        );
        self.wanted = roster.topology().ranks().collect();
        Some(Order::Defer(Vec::new(), patience))
    }

    /// The order to wait, if `order` would stop the job for stores which an heir may yet bring.
    ///
    /// An absorber's own ranks stop the start once they look beside their stores. So the short wait comes before the job `has_looked`.
    pub fn put_off(
        &mut self,
        now: Time,
        (all, roster): (&RecoveryState, &Roster),
        order: &Order,
        has_looked: bool,
    ) -> Option<Order> {
        let has_same_size = all.last_epoch().is_some_and(|it| it.size as usize == roster.topology().size());
        let stop = match order {
            Order::Abort(stop @ (Stop::LogLost { .. } | Stop::StoresMissing { .. })) => stop,
            // The permission to resize stays in the command of a job that has done so.
            Order::Abort(stop @ (Stop::NoMajority { .. } | Stop::BlocksMissing { .. }))
                if has_same_size && !all.is_running() =>
            {
                stop
            }
            _ => return None,
        };
        if roster.topology().hosts() < 3 {
            return None;
        }
        let missing = all.missing_stores(roster.member_infos(), roster.topology().size())?;
        let short = match self.is_expected {
            true => self.limit,
            false => self.limit.min(*self.short_until.get_or_insert(now + SHORT_WAIT)),
        };
        let whole =
            if all.has_replaced_store(&missing.ranks, roster.member_infos()) { self.limit } else { short };
        let until = if has_looked { whole } else { short };
        if now >= until {
            return None;
        }
        tracing::warn!(
            "waiting up to {:.0?} for any machine that had taken over {}. If none comes, the job stops: {stop}",
            whole - now,
            name_ranks(&missing.ranks)
        );
        self.wanted = missing.ranks;
        Some(Order::Defer(Vec::new(), until - now))
    }

    /// The order to wait, if by `order` the job would go on without a store that an heir is bringing.
    pub fn await_starts(
        &mut self,
        now: Time,
        (all, roster): (&RecoveryState, &Roster),
        order: &Order,
    ) -> Option<Order> {
        let first_until = *self.first_until.get_or_insert(now + FIRST_WAIT);
        let Order::Promise(.., custody) = order else { return None };
        if all.is_running() || custody.replaced.is_empty() || roster.topology().hosts() < 3 {
            return None;
        }
        let is_on_its_way = |rank: &Rank| {
            let host = &roster.member_infos()[rank.index()].host.name;
            self.starts.get(rank).is_some_and(|Start { machine, heard_at }| {
                now < *heard_at + START_LIFE && machine.as_ref().is_none_or(|it| !is_of_machine(host, it))
            })
        };
        let late = Vec::from_iter(custody.replaced.iter().copied().filter(is_on_its_way));
        let until = if late.is_empty() {
            // This process may itself be an heir's, and too new to have heard the others.
            first_until
        } else {
            let until = *self.late_until.get_or_insert_with(|| {
                tracing::warn!(
                    "waiting up to {LATE_WAIT:?} for {} to start on the last stores",
                    name_ranks(&late)
                );
                now + LATE_WAIT
            });
            self.wanted = late;
            until.min(now + FIRST_WAIT)
        };
        let patience = until.min(self.limit).saturating_sub(now);
        (!patience.is_zero()).then(|| Order::Defer(Vec::new(), patience))
    }

    /// Takes in which ranks the maker of `offer` is starting again. A machine's ranks stay together, so once it has started
    /// one, or `is_called` to, that includes those of the `latest` whose processes had joined.
    pub fn note_starts(&mut self, now: Time, offer: &Offer, latest: &[Rank], is_called: bool) {
        self.is_expected |= is_called;
        self.starts.retain(|_, it| now < it.heard_at + START_LIFE);
        let running = Vec::from_iter(offer.retaken.iter().filter_map(|it| match it {
            Process::OnHost(rank, machine, _) => Some((*rank, Some(machine.clone()))),
            Process::Member(..) => None,
        }));
        let has_begun = is_called || !running.is_empty();
        let is_due =
            |it: &&Process| has_begun && matches!(it, Process::Member(rank, _) if latest.contains(rank));
        let due = offer.stopped.iter().filter(is_due).map(|it| (it.rank(), None));
        self.starts
            .extend(due.chain(running).map(|(rank, machine)| (rank, Start { machine, heard_at: now })));
    }

    /// Takes in a launcher's `last` process of a rank. False if another launcher has had that rank since.
    pub fn is_latest(&mut self, now: Time, last: &Process) -> bool {
        let age = match *last {
            Process::Member(_, name) => (Some(name), true),
            Process::OnHost(_, _, predecessor) => (predecessor, false),
        };
        let claim = self.claims.entry(last.rank()).or_insert((age, now));
        if age >= claim.0 || now >= claim.1 + CLAIM_LIFE.min(self.limit / 2) {
            *claim = (age, now);
        }
        claim.0 == age
    }
}
