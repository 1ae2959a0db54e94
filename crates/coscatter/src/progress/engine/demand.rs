//! Measures for how long the engine has work for a core, whether or not it gets one.
//!
//! A turn that had work counts by the wall clock, and so with any time for which it was preempted. But where ranks
//! share cores, most of the waiting comes between a wake-up and the next turn. Only the kernel sees that, as the
//! thread's time on the run queue. Turns that only look for messages don't count.

use crate::os::close_on_fork::CloseOnFork;
use coscatter_base::Time;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// Reading the scheduler's account costs as much as a sleep does, so one reading serves for all within this time.
const BETWEEN_READINGS: Duration = Duration::from_millis(16);
/// The first pass over a large input takes a few times as long, so its report knows what share of a core it had.
const BETWEEN_SHARES: Duration = Duration::from_millis(2);
/// For either, in the middle of a long round.
const BETWEEN_SPARING_READINGS: Duration = Duration::from_millis(128);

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
pub(super) struct RunQueue {
    file: Option<CloseOnFork<File>>,
    /// The last reading, and when it was taken.
    runnable: Option<Duration>,
    read_at: Instant,
    /// Since then, from each falling asleep until it ran again.
    slept: Duration,
    /// The reading from which the next share counts, and when it was taken.
    shared: (Option<[Duration; 2]>, Instant),
    /// Whether nobody needs a reading soon. The account is a running total, so none of it is missed.
    pub is_sparing: bool,
}

impl RunQueue {
    pub fn of_this_thread() -> RunQueue {
        let file = CloseOnFork::open(|| File::open("/proc/thread-self/schedstat")).ok();
        let now = Instant::now();
        let queue = RunQueue {
            file,
            runnable: None,
            read_at: now,
            slept: Duration::ZERO,
            shared: (None, now),
            is_sparing: false,
        };
        RunQueue { runnable: queue.runnable(), shared: (queue.read(), now), ..queue }
    }

    /// How long the thread has run, and has waited to, since this last said so. For now nothing, if that was only just.
    pub fn share(&mut self) -> Option<[Duration; 2]> {
        let now = Some(Instant::now()).filter(|&now| now >= self.shared.1 + self.gap(BETWEEN_SHARES))?;
        let (before, after) = (self.shared.0, self.read());
        self.shared = (after, now);
        after.zip(before).map(|(after, before)| [0, 1].map(|at| after[at].saturating_sub(before[at])))
    }

    /// Runs `sleep`, and gives how long the thread has waited for a core after it and those before it, or for now nothing.
    pub fn wait_after(&mut self, sleep: impl FnOnce()) -> Duration {
        let began = Instant::now();
        sleep();
        let now = Instant::now();
        self.slept += now - began;
        if now < self.read_at + self.gap(BETWEEN_READINGS) {
            return Duration::ZERO;
        }
        let (slept, before) = (std::mem::take(&mut self.slept), self.runnable);
        let awake = (now - self.read_at).saturating_sub(slept);
        (self.runnable, self.read_at) = (self.runnable(), now);
        let waited = |(after, before): (Duration, Duration)| after.saturating_sub(before + awake).min(slept);
        self.runnable.zip(before).map_or(Duration::ZERO, waited)
    }

    fn gap(&self, usual: Duration) -> Duration {
        if self.is_sparing { BETWEEN_SPARING_READINGS } else { usual }
    }

    fn runnable(&self) -> Option<Duration> {
        self.read().map(|[ran, waited]| ran + waited)
    }

    /// How long the thread has run and has waited to: the first two of the file's three numbers.
    fn read(&self) -> Option<[Duration; 2]> {
        let mut text = [0; 64];
        let length = self.file.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut numbers = str::from_utf8(&text[..length]).ok()?.split(' ');
        let mut next = || numbers.next()?.parse().ok().map(Duration::from_nanos);
        Some([next()?, next()?])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;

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
        let (mut queue, mut core, is_over) =
            (RunQueue::of_this_thread(), CpuSet::new(), AtomicBool::new(false));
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
