//! When the engine should look for messages without sleeping.
//!
//! A small round is a chain of a dozen messages, and waking a thread takes longer than any of them. But
//! spinning steals cores from whoever the round is waiting for. So a rank spins only while rounds are
//! brief, which they are not on a crowded machine, a slow network or behind a late rank.
//!
//! Between machines each link of that chain waits for the slowest of them, and a virtual machine whose cores have
//! gone idle can take milliseconds to get them back. So a caller, who has nothing else to do, allows for each hop.

use coscatter_core::model::Time;
use std::time::Duration;

/// A round is brief if it takes less than this, and as much again for each hop. No round is spun on for longer.
pub(super) const BRIEF_ROUND: Duration = Duration::from_millis(12);
/// Rounds can be slow just because nobody spins, so after this many slow ones it is tried again.
const RETRY_ROUNDS: u32 = 32;
/// How many slow rounds it takes to stop the spinning.
const TRIES: u32 = 3;

/// The thread that turns the engine.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Driver {
    /// One that waits for its answer.
    Caller,
    /// The engine's own, beside which the caller may be computing.
    Thread,
}

#[derive(Default)]
pub(super) struct Spin {
    opened_at: Option<Time>,
    /// As of the last turn of the open round.
    hops: u32,
    /// The slow rounds since the last brief one.
    slow_rounds: u32,
}

impl Spin {
    /// Whether the open round, or else the next, begins with spinning.
    pub fn is_brisk(&self) -> bool {
        self.slow_rounds < TRIES
    }

    /// How long the open round may take, and still be brief.
    pub fn allowance(&self) -> Duration {
        BRIEF_ROUND * (1 + self.hops)
    }

    /// `hops` are those of the open round, if there is one. See [`Node::latency_bound_hops`](coscatter_core::Node::latency_bound_hops).
    pub fn should_spin(&mut self, now: Time, hops: Option<u32>, driver: Driver) -> bool {
        let Some(hops) = hops else {
            if let Some(opened_at) = self.opened_at.take() {
                let was_brief = now < opened_at + self.allowance();
                self.slow_rounds = if was_brief { 0 } else { (self.slow_rounds + 1) % RETRY_ROUNDS };
            }
            self.hops = 0;
            return false;
        };
        self.hops = hops;
        let limit = if driver == Driver::Caller { self.allowance() } else { BRIEF_ROUND };
        now < *self.opened_at.get_or_insert(now) + limit && self.is_brisk()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_stops_spinning_after_three_slow_rounds_until_a_brief_one_or_a_retry() {
        let (mut spin, mut now) = (Spin::default(), Time::ZERO);
        let mut spins_in_round_of = |millis: u64| {
            let spins = spin.should_spin(now, Some(0), Driver::Caller);
            now += Duration::from_millis(millis);
            assert_eq!(spin.should_spin(now, Some(0), Driver::Caller), spins && millis < 12);
            assert!(!spin.should_spin(now, None, Driver::Caller));
            spins
        };
        let spun: Vec<u32> = (0..40).filter(|_| spins_in_round_of(20)).collect();
        assert_eq!(spun, [0, 1, 2, 32, 33, 34]);
        assert_eq!([1, 20].map(spins_in_round_of), [false, true]);
    }

    #[test]
    fn a_waiting_caller_spins_for_longer_where_there_are_hops_but_the_engines_thread_does_not() {
        let (mut spin, ms) = (Spin::default(), Duration::from_millis);
        for start in [0, 200, 400, 600, 800] {
            let mut spins_after = |millis, driver| spin.should_spin(ms(start + millis), Some(8), driver);
            assert!(spins_after(0, Driver::Thread) && !spins_after(12, Driver::Thread));
            assert!(spins_after(107, Driver::Caller));
            assert!(!spin.should_spin(ms(start + 107), None, Driver::Caller));
        }
        assert_eq!([1000, 1108].map(|at| spin.should_spin(ms(at), Some(8), Driver::Caller)), [true, false]);
    }
}
