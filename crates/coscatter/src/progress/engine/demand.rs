//! Measures for how long the engine has work for a core, whether or not it gets one.
//!
//! A turn that had work counts by the wall clock, and so with any time for which it was preempted. But where ranks
//! share cores, most of the waiting comes between a wake-up and the next turn. Only the kernel sees that, as the
//! thread's time on the run queue. Turns that only look for messages don't count.

use crate::os::close_on_fork::CloseOnFork;
use coscatter_base::Time;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Cuts the engine's time into turns, each from the end of the last or of a sleep.
#[derive(Default)]
pub(super) struct Demand {
    awake_since: Option<Time>,
}

impl Demand {
    /// Notes a turn that ran from `began` until `now`, and gives the time that it took if it had work.
    pub fn note(&mut self, [began, now]: [Time; 2], worked: bool) -> Duration {
        // What lies between two turns is the writing of the first one's frames.
        let since = self.awake_since.replace(now).unwrap_or(began);
        if worked { now.saturating_sub(since) } else { Duration::ZERO }
    }

    pub fn falls_asleep(&mut self) {
        self.awake_since = None;
    }
}

/// The scheduler's account of one thread. Without it, as under a sandbox that hides `/proc`, no wait is seen.
pub(super) struct RunQueue(Option<CloseOnFork<File>>);

impl RunQueue {
    pub fn of_this_thread() -> RunQueue {
        RunQueue(CloseOnFork::open(|| File::open("/proc/thread-self/schedstat")).ok())
    }

    /// Runs `sleep`, and gives how long the thread waited for a core meanwhile.
    pub fn wait_after(&self, sleep: impl FnOnce()) -> Duration {
        let before = self.waited();
        sleep();
        self.waited().zip(before).map_or(Duration::ZERO, |(after, before)| after.saturating_sub(before))
    }

    /// The second of the file's three numbers.
    fn waited(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut text, 0).ok()?;
        Some(Duration::from_nanos(str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Instant;

    #[test]
    fn turns_with_work_count_with_the_gaps_before_them_but_sleeps_and_empty_looks_do_not() {
        let (mut demand, ms) = (Demand::default(), Duration::from_millis);
        assert_eq!(demand.note([ms(1), ms(2)], true), ms(1));
        assert_eq!(demand.note([ms(4), ms(5)], true), ms(3));
        assert_eq!(demand.note([ms(5), ms(9)], false), ms(0));
        demand.falls_asleep();
        assert_eq!(demand.note([ms(20), ms(22)], true), ms(2));
    }

    #[test]
    fn the_wait_for_a_core_that_another_thread_holds_is_seen_and_the_sleep_is_not() {
        let (queue, mut core, is_over) = (RunQueue::of_this_thread(), CpuSet::new(), AtomicBool::new(false));
        let (began, nap) = (Instant::now(), Duration::from_millis(20));
        let waited = queue.wait_after(|| std::thread::sleep(nap));
        assert!(waited + nap / 2 <= began.elapsed(), "{waited:?}");

        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        let is_seen = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    std::hint::spin_loop()
                }
            });
            let is_seen = (0..100_000).any(|_| !queue.wait_after(std::thread::yield_now).is_zero());
            is_over.store(true, Relaxed);
            is_seen
        });
        assert!(is_seen);
    }
}
