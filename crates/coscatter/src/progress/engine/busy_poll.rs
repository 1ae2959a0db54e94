//! When an engine that is hard at work should keep its core through a short wait.
//!
//! A thread that sleeps is often woken on the core of whoever woke it, though others are idle, and the two
//! then take turns there. So where cores are the limit, and each rank has one, short waits are spent looking
//! for messages. journal/keeping-the-core.md has the figures.

use coscatter_base::Time;
use std::time::Duration;

/// How much of the past counts, and so the longest that an engine lingers.
const MEMORY: Duration = Duration::from_millis(50);
/// The work that it takes to linger again, for each time that another thread wanted the core.
const IN_THE_WAY: Duration = Duration::from_millis(10);
/// Between two looks: some microseconds.
const PAUSES: usize = 256;

#[derive(Default)]
pub(super) struct BusyPoll {
    /// Whether its host has a core for each rank.
    pub has_core: bool,
    /// [`MEMORY`], plus recent work and less recent waiting. Behind a slow link it stays low.
    balance: Duration,
    noted_at: Option<Time>,
}

impl BusyPoll {
    pub fn share_host(&mut self, ranks_on_host: usize) {
        self.has_core = super::cores::of_host(ranks_on_host) >= ranks_on_host;
    }

    /// Notes a turn that ran from `began` until `now`. True if the engine should not sleep after it.
    pub fn note(&mut self, [began, now]: [Time; 2], worked: bool, round_is_open: bool) -> bool {
        if !round_is_open || !self.has_core {
            self.noted_at = None;
            return false;
        }
        let Some(last) = self.noted_at.replace(now) else {
            self.balance = MEMORY + now.saturating_sub(began);
            return worked;
        };
        let work = if worked { now.saturating_sub(began) } else { Duration::ZERO };
        let wait = now.saturating_sub(last).saturating_sub(work);
        self.balance = (self.balance.saturating_sub(wait) + work).min(2 * MEMORY);
        self.balance > MEMORY
    }

    /// Offers the core to other threads, and lingers less if one takes it.
    pub fn give_way(&mut self) {
        // A thread that shares this core's pipeline gets nearly all of it meanwhile.
        (0..PAUSES).for_each(|_| std::hint::spin_loop());
        let before = times_displaced();
        std::thread::yield_now();
        if times_displaced() != before {
            self.was_in_the_way();
        }
    }

    fn was_in_the_way(&mut self) {
        self.balance = self.balance.saturating_sub(IN_THE_WAY);
    }
}

/// How often this thread has lost its core while it could run.
fn times_displaced() -> libc::c_long {
    // SAFETY: all zeros are a valid `rusage`, and the call writes only to the one that it is given.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nivcsw
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Turns(BusyPoll, Time);

    impl Turns {
        fn on_host_of(ranks: usize) -> Turns {
            let mut busy_poll = BusyPoll::default();
            busy_poll.share_host(ranks);
            Turns(busy_poll, Time::ZERO)
        }

        /// Takes so many turns of a millisecond, and says after how many of them it lingered.
        fn take(&mut self, turns: usize, worked: bool) -> usize {
            let mut turn = || {
                let began = self.1;
                self.1 += Duration::from_millis(1);
                self.0.note([began, self.1], worked, true)
            };
            (0..turns).filter(|_| turn()).count()
        }
    }

    #[test]
    fn an_engine_busy_polls_for_less_than_it_has_worked_and_never_for_long() {
        for (work, lingering) in [(0, 0), (20, 19), (1000, 49)] {
            let mut turns = Turns::on_host_of(1);
            turns.take(work, true);
            assert_eq!(turns.take(1000, false), lingering);
        }
    }

    #[test]
    fn an_engine_that_mostly_waits_for_its_link_sleeps() {
        let mut turns = Turns::on_host_of(1);
        let lingering = (0..100).map(|_| (turns.take(2, true), turns.take(3, false)).1);
        assert_eq!(lingering.sum::<usize>(), 1);
    }

    #[test]
    fn it_does_not_busy_poll_on_a_crowded_host_or_core_nor_between_rounds() {
        let mut crowded = Turns::on_host_of(usize::MAX);
        assert_eq!(crowded.take(100, true) + crowded.take(100, false), 0);

        let mut turns = Turns::on_host_of(1);
        turns.take(100, true);
        (0..5).for_each(|_| turns.0.was_in_the_way());
        assert_eq!(turns.take(10, false), 0);
        turns.take(100, true);
        assert!(!turns.0.note([turns.1; 2], false, false));
        assert_eq!(turns.take(10, false), 0);
    }
}
