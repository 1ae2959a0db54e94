//! A job that starts again on stores which moves have replaced waits for the launchers that have the new ones.
//!
//! A machine that crashed does not know that it was replaced, and starts its ranks at once. The *heir*, which took them over,
//! starts them only if the job asks. So rank 0 puts off its refusal, and asks. The heir's processes are the newer, and get the seats.

use crate::history::state::RecoveryState;
use crate::recovery::Order;
use coscatter_base::{Rank, Roster, Stop, Time, name_ranks};
use std::time::Duration;

/// The wait if no store shows that it was replaced. It gives the heirs that are up the time to be heard.
const SHORT_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Heirs {
    /// No wait goes beyond this. It is zero in a job that can have no heirs.
    pub limit: Time,
    /// The ranks that the last roll call has found on other stores than they last had.
    pub wanted: Vec<Rank>,
    short_until: Option<Time>,
}

impl Heirs {
    /// Gives `order` back, unless that stops the job for stores which an heir may yet bring.
    pub fn put_off(&mut self, now: Time, all: &RecoveryState, roster: &Roster, order: Order) -> Order {
        let Order::Abort(stop @ (Stop::LogLost { .. } | Stop::StoresMissing { .. })) = &order else {
            return order;
        };
        if now >= self.limit || roster.topology().hosts() < 3 {
            return order;
        }
        let Some(missing) = all.missing_stores(roster.member_infos(), roster.topology().size()) else {
            return order;
        };
        if self.wanted.is_empty() && !all.has_replaced_store(&missing.ranks, roster.member_infos()) {
            self.short_until = Some(now + SHORT_WAIT);
        }
        let patience = self.short_until.map_or(self.limit, |it| it.min(self.limit)).saturating_sub(now);
        if patience.is_zero() {
            return order;
        }
        tracing::warn!(
            "waiting up to {patience:.0?} for any machine that had taken over {}. If none comes, the job stops: {stop}",
            name_ranks(&missing.ranks)
        );
        self.wanted = missing.ranks;
        Order::Defer(Vec::new(), patience)
    }

    /// An heir has been told to start ranks, and its program may take long to load.
    pub fn expect(&mut self) {
        self.short_until = None;
    }
}
