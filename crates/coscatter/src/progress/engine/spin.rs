//! When the engine should look for messages without sleeping.
//!
//! A small round is a chain of a dozen messages, and waking a thread takes longer than any of them. But
//! spinning steals cores from whoever the round is waiting for. So a rank spins only while rounds are
//! brief, which they are not on a crowded machine, a slow network or behind a late rank.
//!
//! Between machines each link of that chain waits for the slowest of them, and a virtual machine whose cores have
//! gone idle can take milliseconds to get them back. So a caller, who has nothing else to do, allows for each hop.

use coscatter_base::Time;
use std::time::Duration;

/// A round is brief if it takes less than this, and as much again for each hop. No round is spun on for longer.
pub(super) const BRIEF_ROUND: Duration = Duration::from_millis(12);
/// A caller who gets to look less often than this shares its core with threads that compute. It would be woken sooner.
const LONGEST_MEAN_GAP: Duration = Duration::from_micros(500);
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
    turns: u32,
    /// Whether other work wanted the cores, when the caller last spun for long enough to tell. Hops then earn no time.
    is_crowded: bool,
    /// The most threads that may want a core on a machine that is ours, and whether more did in the open round.
    most_runnable: Option<usize>,
    is_oversubscribed: Option<bool>,
    /// The slow rounds since the last brief one.
    slow_rounds: u32,
}

/// Those of the whole machine: the fourth field of the file, before its slash.
fn runnable_threads() -> Option<usize> {
    std::fs::read_to_string("/proc/loadavg").ok()?.split([' ', '/']).nth(3)?.parse().ok()
}

impl Spin {
    /// Each rank has a caller and a store, and each core may have one thread more.
    pub fn share_host(&mut self, ranks_on_host: usize) {
        self.most_runnable = Some(2 * ranks_on_host + super::cores::of_host(ranks_on_host));
    }

    /// Whether the open round, or else the next, begins with spinning.
    pub fn is_brisk(&self) -> bool {
        self.slow_rounds < TRIES
    }

    /// A call of a step has had its values so soon that no whole turn has seen it end.
    pub fn note_brief_wait(&mut self) {
        (self.opened_at, self.turns, self.slow_rounds) = (None, 0, 0);
    }

    /// How long the open round may take, and still be brief.
    pub fn allowance(&self) -> Duration {
        if self.is_crowded { BRIEF_ROUND } else { BRIEF_ROUND * (1 + self.hops) }
    }

    /// `hops` are those of the open round, if there is one. See [`Node::latency_bound_hops`](coscatter_core::Node::latency_bound_hops).
    pub fn should_spin(&mut self, now: Time, hops: Option<u32>, driver: Driver) -> bool {
        let Some(hops) = hops else {
            if let Some(opened_at) = self.opened_at.take() {
                let was_brief = now < opened_at + self.allowance();
                self.slow_rounds = if was_brief { 0 } else { (self.slow_rounds + 1) % RETRY_ROUNDS };
            }
            (self.hops, self.turns, self.is_oversubscribed) = (0, 0, None);
            return false;
        };
        (self.hops, self.turns) = (hops, self.turns.saturating_add(1));
        let elapsed = now.saturating_sub(*self.opened_at.get_or_insert(now));
        if driver == Driver::Caller && (BRIEF_ROUND / 2..self.allowance()).contains(&elapsed) {
            let count =
                || self.most_runnable.is_some_and(|most| runnable_threads().is_some_and(|now| now > most));
            self.is_crowded =
                *self.is_oversubscribed.get_or_insert_with(count) || elapsed / self.turns > LONGEST_MEAN_GAP;
        }
        let limit = if driver == Driver::Caller { self.allowance() } else { BRIEF_ROUND };
        elapsed < limit && self.is_brisk()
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

    /// Takes turns `gap_us` apart until the spinning stops, in a round of eight hops and `millis`. Gives the milliseconds spun.
    fn spun(spin: &mut Spin, driver: Driver, gap_us: u64, millis: u64) -> u64 {
        let mut turns = (0..millis * 1000).step_by(gap_us as usize);
        let stop = turns.find(|&at| !spin.should_spin(Duration::from_micros(at), Some(8), driver));
        spin.should_spin(Duration::from_millis(millis), None, driver);
        stop.map_or(millis, |at| at / 1000)
    }

    #[test]
    fn a_waiting_caller_spins_for_longer_where_there_are_hops_but_the_engines_thread_does_not() {
        let mut spin = Spin::default();
        assert_eq!([100; 5].map(|millis| spun(&mut spin, Driver::Caller, 100, millis)), [100; 5]);
        assert_eq!(spun(&mut spin, Driver::Caller, 100, 1000), 108);
        assert_eq!(spun(&mut spin, Driver::Thread, 100, 100), 12);
    }

    #[test]
    fn hops_earn_no_time_while_the_caller_seldom_gets_its_core() {
        let mut spin = Spin::default();
        assert_eq!([3000, 100].map(|gap_us| spun(&mut spin, Driver::Caller, gap_us, 100)), [12, 100]);
        assert_eq!([3000; 5].map(|gap_us| spun(&mut spin, Driver::Caller, gap_us, 100)), [12, 12, 12, 0, 0]);
    }

    #[test]
    fn hops_earn_no_time_while_more_threads_want_the_machine_than_are_ours() {
        let spun_beside =
            |most| spun(&mut Spin { most_runnable: Some(most), ..Spin::default() }, Driver::Caller, 100, 100);
        assert_eq!([0, usize::MAX].map(spun_beside), [12, 100]);
    }
}
