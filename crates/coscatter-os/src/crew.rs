//! Fork and join: jobs on disjoint memory, which a rank's threads take one by one.
//!
//! The protocol hands out jobs and goes on once all are done, so it keeps its accounts without locks, and no job outlives a turn.
//! Its driver brings the threads. Without any, as in the simulator, the same jobs run one after another.

use crate::Allowance;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Threads that wait for work.
pub trait Workers: Send + Sync {
    /// Runs `work` on this thread, and on up to so many `others`. Returns, or passes on a panic, once all of those have returned.
    fn run(&self, others: usize, work: &(dyn Fn() + Sync));
}

/// The threads of one rank, the caller's among them.
#[derive(Clone, Default)]
pub struct Crew {
    others: usize,
    workers: Option<Arc<dyn Workers>>,
}

impl Crew {
    /// One for which work is cut into jobs for so many `threads`.
    pub fn new(threads: usize, workers: Option<Arc<dyn Workers>>) -> Crew {
        Crew { others: threads.saturating_sub(1), workers }
    }

    /// How many jobs can run at once.
    pub fn threads(&self) -> usize {
        self.others + 1
    }

    /// Uses no more than so many threads from now on.
    pub fn limit(&mut self, threads: usize) {
        self.others = self.others.min(threads.saturating_sub(1));
    }

    /// Does `work` for each of the `jobs`, which are begun in order. While address space is scarce, this thread does all.
    pub fn each<T: Send>(&self, jobs: &mut [T], work: impl Fn(&mut T) + Sync) {
        let (others, queue) = (self.others.min(jobs.len().saturating_sub(1)), Shared::new(jobs.iter_mut()));
        self.run(others, &|| std::iter::from_fn(|| queue.next()).for_each(&work));
    }

    fn run(&self, others: usize, work: &(dyn Fn() + Sync)) {
        match &self.workers {
            Some(workers) if others > 0 && Allowance::is_unlimited() => workers.run(others, work),
            _ => work(),
        }
    }
}

/// What several jobs use in turn. A panic in one of them reaches their caller, so the others need not notice it.
pub struct Shared<T>(Mutex<T>);

impl<T> Shared<T> {
    /// For the time of some jobs.
    pub fn new(inner: T) -> Shared<T> {
        Shared(Mutex::new(inner))
    }

    /// Waits for this job's turn.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T: Iterator> Shared<T> {
    /// An item that no other job gets.
    pub fn next(&self) -> Option<T::Item> {
        self.lock().next()
    }
}
