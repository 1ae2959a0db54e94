//! When the engine should look for messages without sleeping.
//!
//! A small round is a chain of a dozen messages, and waking a thread takes longer than any of them. But
//! spinning steals cores from whoever the round is waiting for. So a rank spins only while rounds are
//! brief, which they are not on a crowded machine, a slow network or behind a late rank.

use coscatter_core::model::Time;
use std::time::Duration;

/// A round is brief if it takes less than this, and no round is spun on for longer.
pub(super) const BRIEF_ROUND: Duration = Duration::from_millis(12);
/// Rounds can be slow just because nobody spins, so after this many slow ones it is tried again.
const RETRY_ROUNDS: u32 = 32;
/// How many slow rounds it takes to stop the spinning.
const TRIES: u32 = 3;

#[derive(Default)]
pub(super) struct Spin {
    opened_at: Option<Time>,
    /// The slow rounds since the last brief one.
    slow_rounds: u32,
}

impl Spin {
    /// Whether the open round, or else the next, begins with spinning.
    pub fn is_brisk(&self) -> bool {
        self.slow_rounds < TRIES
    }

    pub fn should_spin(&mut self, now: Time, round_is_open: bool) -> bool {
        if !round_is_open {
            if let Some(opened_at) = self.opened_at.take() {
                let was_brief = now < opened_at + BRIEF_ROUND;
                self.slow_rounds = if was_brief { 0 } else { (self.slow_rounds + 1) % RETRY_ROUNDS };
            }
            return false;
        }
        now < *self.opened_at.get_or_insert(now) + BRIEF_ROUND && self.is_brisk()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_stops_spinning_after_three_slow_rounds_until_a_brief_one_or_a_retry() {
        let (mut spin, mut now) = (Spin::default(), Time::ZERO);
        let mut spins_in_round_of = |millis: u64| {
            let spins = spin.should_spin(now, true);
            now += Duration::from_millis(millis);
            assert_eq!(spin.should_spin(now, true), spins && millis < 12);
            assert!(!spin.should_spin(now, false));
            spins
        };
        let spun: Vec<u32> = (0..40).filter(|_| spins_in_round_of(20)).collect();
        assert_eq!(spun, [0, 1, 2, 32, 33, 34]);
        assert_eq!([1, 20].map(spins_in_round_of), [false, true]);
    }
}
