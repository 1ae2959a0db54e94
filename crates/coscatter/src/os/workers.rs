//! The threads that take a rank's jobs beside its engine. They sleep while there are none.

use crate::error::{Error, Result};
use crate::os::threads;
use coscatter_os::{Crew, Workers};
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use std::sync::Arc;
use std::thread::JoinHandle;

/// No job goes deeper than a turn does.
const STACK_BYTES: usize = 512 << 10;

struct Pool {
    pool: Option<ThreadPool>,
    threads: Vec<JoinHandle<()>>,
}

/// Starts all but the first of so many `threads`.
pub(crate) fn start(threads: usize) -> Result<Crew> {
    if threads == 1 {
        return Ok(Crew::default());
    }
    let mut started = Pool { pool: None, threads: Vec::new() };
    let builder = ThreadPoolBuilder::new().num_threads(threads - 1).spawn_handler(|worker| {
        let thread = threads::spawn_with_stack("coscatter-work", STACK_BYTES, || worker.run());
        thread.map(|it| started.threads.push(it)).map_err(std::io::Error::other)
    });
    started.pool =
        Some(builder.build().map_err(|error| Error::from_io("starting COSCATTER_THREADS threads", error))?);
    Ok(Crew::new(threads, Some(Arc::new(started))))
}

impl Workers for Pool {
    fn run(&self, others: usize, work: &(dyn Fn() + Sync)) {
        self.pool.as_ref().expect("it has been started").in_place_scope(|scope| {
            (0..others).for_each(|_| scope.spawn(|_| work()));
            work();
        });
    }
}

impl Drop for Pool {
    /// The library may be unloaded once its world is gone.
    fn drop(&mut self) {
        self.pool = None;
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
