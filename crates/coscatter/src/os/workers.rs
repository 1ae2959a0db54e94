//! The threads that take a rank's jobs beside its engine. They sleep unless there have just been some.
//!
//! A turn forks several times, for a fraction of a millisecond each. So a worker watches for the next fork, and the engine waits only
//! for those that have joined in. rayon's scopes do neither: journal/threads.md has the figures.
//!
//! Invariant: a worker has the address of some work only while it counts as busy, and the engine does not return while any is.

use crate::error::Result;
use crate::os::threads;
use coscatter_os::{Crew, Workers};
use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// No job goes deeper than a turn does.
const STACK_BYTES: usize = 512 << 10;
/// How long a thread watches the board before it sleeps.
const PATIENCE: Duration = Duration::from_millis(2);

#[derive(Default)]
struct State {
    /// The work, and how many more workers may join in.
    offer: Option<(&'static (dyn Fn() + Sync), usize)>,
    busy: usize,
    asleep: usize,
    panic: Option<Box<dyn Any + Send>>,
    is_closed: bool,
}

/// What some threads wait for. They watch a count of its occurrences, and so need no lock meanwhile.
#[derive(Default)]
struct Event {
    count: AtomicU64,
    sleepers: Condvar,
}

#[derive(Default)]
struct Board {
    state: Mutex<State>,
    offered: Event,
    finished: Event,
}

impl Board {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives the lock once the state `is_ready`, which only an `event` brings about.
    fn wait<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        event: &Event,
        is_ready: fn(&State) -> bool,
    ) -> MutexGuard<'a, State> {
        let began = Instant::now();
        while !is_ready(&state) {
            if began.elapsed() < PATIENCE {
                let seen = event.count.load(Relaxed);
                drop(state);
                while event.count.load(Relaxed) == seen && began.elapsed() < PATIENCE {
                    std::thread::yield_now();
                }
                state = self.lock();
            } else {
                state.asleep += 1;
                state = event.sleepers.wait(state).unwrap_or_else(PoisonError::into_inner);
                state.asleep -= 1;
            }
        }
        state
    }

    fn announce(&self, state: MutexGuard<'_, State>, event: &Event) {
        let has_sleepers = state.asleep > 0;
        drop(state);
        event.count.fetch_add(1, Relaxed);
        if has_sleepers {
            event.sleepers.notify_all();
        }
    }

    fn serve(&self) {
        loop {
            let is_ready = |it: &State| it.is_closed || matches!(it.offer, Some((_, 1..)));
            let mut state = self.wait(self.lock(), &self.offered, is_ready);
            let Some((work, places)) = &mut state.offer else { return };
            let work = *work;
            *places -= 1;
            state.busy += 1;
            drop(state);
            let panic = catch_unwind(AssertUnwindSafe(work)).err();
            let mut state = self.lock();
            (state.busy, state.panic) = (state.busy - 1, state.panic.take().or(panic));
            if state.busy == 0 {
                self.announce(state, &self.finished);
            }
        }
    }
}

#[derive(Default)]
struct Pool {
    board: Arc<Board>,
    threads: Vec<JoinHandle<()>>,
    /// One fork at a time.
    turn: Mutex<()>,
}

/// Starts all but the first of so many `threads`.
pub(crate) fn start(threads: usize) -> Result<Crew> {
    let mut pool = Pool::default();
    for board in std::iter::repeat_n(pool.board.clone(), threads - 1) {
        pool.threads.push(threads::spawn_with_stack("coscatter-work", STACK_BYTES, move || board.serve())?);
    }
    Ok(Crew::new(threads, Some(Arc::new(pool))))
}

impl Workers for Pool {
    fn run(&self, others: usize, work: &(dyn Fn() + Sync)) {
        let (board, _turn) = (&self.board, self.turn.lock());
        let mut state = board.lock();
        // SAFETY: below, the offer is withdrawn and all who have taken it are awaited, also after a panic.
        state.offer = Some((
            unsafe { std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(work) },
            others,
        ));
        board.announce(state, &board.offered);
        let panic = catch_unwind(AssertUnwindSafe(work)).err();
        let mut state = board.lock();
        state.offer = None;
        let others_panic = board.wait(state, &board.finished, |it| it.busy == 0).panic.take();
        if let Some(panic) = panic.or(others_panic) {
            resume_unwind(panic);
        }
    }
}

impl Drop for Pool {
    /// The library may be unloaded once its world is gone.
    fn drop(&mut self) {
        let mut state = self.board.lock();
        state.is_closed = true;
        self.board.announce(state, &self.board.offered);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

#[test]
fn each_job_is_done_once_and_a_panic_on_any_thread_reaches_the_caller() {
    let crew = start(4).unwrap();
    for round in 0..2000 {
        let mut jobs = vec![0; round % 9];
        if round % 400 == 0 {
            std::thread::sleep(2 * PATIENCE);
        }
        crew.each(&mut jobs, |job| *job += 1);
        assert!(jobs.iter().all(|&job| job == 1));
    }
    let both = std::sync::Barrier::new(2);
    for fails in [false, true] {
        let caller = std::thread::current().id();
        let work = |_: &mut ()| assert!((both.wait(), std::thread::current().id() == caller).1 != fails);
        assert!(threads::contain(|| crew.each(&mut [(); 2], work)).is_err());
    }
}
