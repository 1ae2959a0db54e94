//! A store at work: its thread, and the short cut past it.
//!
//! A disk can hang, so the engine never touches one. A store in memory cannot, and there a small request costs
//! less than waking a thread and being woken by it. So the engine carries those out itself.
//!
//! Invariant: requests leave the backlog, and replies are reported, only under the store's lock. That keeps their order.

use super::Store;
use super::backlog::Backlog;
use crate::error::Result;
use crate::os::heap::Reserve;
use crate::os::logs::Logs;
use crate::os::threads;
use coscatter_base::{BATCH_BYTES, DiskReply, DiskRequest};
use coscatter_os::growing_a_file;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// The most that the engine writes or frees at once: a fraction of a turn.
const LIGHT_BYTES: usize = 256 << 10;
/// How often the files are looked at. That takes one `stat` for each.
const SCRUB_GAP: Duration = Duration::from_secs(1);
/// How long files are read again before the next requests have their turn.
const REREAD_TIME: Duration = Duration::from_millis(1);

enum Order {
    /// There is a backlog.
    Work,
    /// See [`Reserve`].
    ReserveHeap(usize),
    /// With what must be done first.
    Close(Box<dyn FnOnce() + Send>),
    Stop,
}

struct Shared {
    /// The thread drops it as it ends, since that too may wait for the disk.
    store: Mutex<Option<Store>>,
    backlog: Backlog,
    batch_bytes: AtomicUsize,
    /// When the thread took its present order, unless it waits for one.
    busy_since: Mutex<Option<Instant>>,
    report: Box<dyn Fn(Result<DiskReply>) + Send + Sync>,
}

/// Dropping this waits for the requests made so far, and gives up the folder's lock.
pub(crate) struct Serving {
    orders: Sender<Order>,
    shared: Arc<Shared>,
    is_in_memory: bool,
    thread: Option<JoinHandle<()>>,
    /// Is cut off when the thread has let go of the store.
    running: Receiver<()>,
}

impl Store {
    /// Carries out `requests`. If a write fails because another process has the store, that is the error: the disk is not at fault,
    /// and no round must fail for it.
    pub(super) fn answer(
        &mut self,
        requests: impl IntoIterator<Item = DiskRequest>,
        reply: &mut impl FnMut(DiskReply),
    ) -> Result<()> {
        use DiskReply::{Flushed, Saved, Sealed};
        let mut held = Vec::new();
        self.carry_out(requests, &mut |it| {
            let has_failed = matches!(it, Saved(Err(_)) | Sealed(_, Err(_)) | Flushed(_, Err(_)));
            if has_failed || !held.is_empty() { held.push(it) } else { reply(it) }
        });
        if !held.is_empty() {
            self.check_standing()?;
        }
        held.into_iter().for_each(reply);
        Ok(())
    }

    /// Starts the store's thread. It reports each reply, or an error if it has died. [`Error::Io`](crate::Error::Io)
    /// means that another process has taken the store.
    pub fn serve(self, report: impl Fn(Result<DiskReply>) + Send + Sync + 'static) -> Result<Serving> {
        let ((orders, inbox), is_in_memory) = (channel(), self.folder.is_in_memory());
        let shared = Arc::new(Shared {
            store: Some(self).into(),
            backlog: Backlog::default(),
            batch_bytes: BATCH_BYTES.into(),
            busy_since: None.into(),
            report: Box::new(report),
        });
        let (its, subscriber) = (shared.clone(), tracing::dispatcher::get_default(Clone::clone));
        let (is_running, running) = channel();
        let thread =
            crate::os::loader::spawn_and_await("coscatter-store", threads::STACK_BYTES, move || {
                let _logs = Logs::share(subscriber);
                if let Err(error) = threads::contain(|| its.run(&inbox)).flatten() {
                    (its.report)(Err(error));
                }
                let store = its.store.lock().unwrap_or_else(PoisonError::into_inner).take();
                drop((store, is_running));
            })?;
        Ok(Serving { orders, shared, is_in_memory, thread: Some(thread), running })
    }
}

impl Shared {
    fn busy_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.busy_since.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run(&self, inbox: &Receiver<Order>) -> Result<()> {
        let (reserve, mut patrolled) = (Reserve::default(), Instant::now());
        let mut gap = SCRUB_GAP;
        loop {
            *self.busy_since() = None;
            let order = match inbox.recv_timeout(gap.saturating_sub(patrolled.elapsed())) {
                Err(RecvTimeoutError::Timeout) => Order::Work,
                order => order.unwrap_or(Order::Stop),
            };
            *self.busy_since() = Some(Instant::now());
            let Some(store) = &mut *self.store.lock().unwrap_or_else(PoisonError::into_inner) else {
                return Ok(());
            };
            let reply = &mut |reply| (self.report)(Ok(reply));
            store.check_standing()?;
            // In this order, nothing that was asked for after a move counts as stored.
            let requests = self.backlog.take().into_iter().flatten();
            store.folder.follow_path();
            store.files.batch_bytes = self.batch_bytes.load(Relaxed);
            store.answer(requests, reply)?;
            match order {
                Order::Work if patrolled.elapsed() >= SCRUB_GAP => {
                    store.scrub(false, reply);
                    patrolled = Instant::now();
                }
                Order::Work => {}
                Order::ReserveHeap(bytes) => {
                    reserve.want(bytes);
                    reserve.fill();
                }
                Order::Close(first) => {
                    first();
                    store.close();
                }
                Order::Stop => {
                    store.stop();
                    return Ok(());
                }
            }
            store.reread(REREAD_TIME, reply);
            gap = if store.files.can_reread() { Duration::ZERO } else { SCRUB_GAP };
        }
    }

    /// Carries out the backlog on this thread, if that is quick.
    fn try_here(&self) -> Option<()> {
        let mut held = self.store.try_lock().ok()?;
        let store = held.as_mut().filter(|it| it.files.largest_bytes() <= LIGHT_BYTES as u64)?;
        store.check_standing().ok()?;
        // The path to a store in memory may cross a disk.
        store.folder.seems_in_place().then_some(())?;
        store.files.batch_bytes = self.batch_bytes.load(Relaxed);
        let requests = self.backlog.take_light(LIGHT_BYTES)?.into_iter().flatten();
        growing_a_file(|| store.answer(requests, &mut |reply| (self.report)(Ok(reply))))
            .unwrap_or_else(|error| (self.report)(Err(error)));
        Some(())
    }
}

impl Serving {
    /// Has requests carried out, without waiting for a disk. The core's memory bound covers those that wait.
    pub fn request(&self, requests: Vec<DiskRequest>) {
        if self.shared.backlog.add(requests) && !(self.is_in_memory && self.shared.try_here().is_some()) {
            // If the thread has died, it has reported that.
            let _ = self.orders.send(Order::Work);
        }
    }

    /// Sets the size at which the batches of later loads end.
    pub fn set_batch_bytes(&self, bytes: usize) {
        self.shared.batch_bytes.store(bytes, Relaxed);
    }

    pub fn reserve_heap(&self, bytes: usize) {
        let _ = self.orders.send(Order::ReserveHeap(bytes));
    }

    /// Treats the store as a disk, wherever it is.
    #[cfg(test)]
    pub fn on_disk(mut self) -> Serving {
        self.is_in_memory = false;
        self
    }

    /// The job is over: nobody will look for a temporary store again.
    pub fn close(&self) {
        self.close_after(|| {});
    }

    /// `first` runs on the store's thread.
    fn close_after(&self, first: impl FnOnce() + Send + 'static) {
        let _ = self.orders.send(Order::Close(Box::new(first)));
    }

    /// Like dropping it, but once `has_given_up` the disk has only `patience`, less the time for which it has hung already.
    /// A thread that is left behind finishes its work when the disk answers, and keeps the lock until then.
    pub fn stop(mut self, has_given_up: impl Fn() -> bool, patience: Duration) {
        let _ = self.orders.send(Order::Stop);
        let runs_after = |time| self.running.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        while !has_given_up() && runs_after(Duration::from_millis(50)) {}
        let hung_for = self.shared.busy_since().map_or(Duration::ZERO, |since| since.elapsed());
        if runs_after(patience.saturating_sub(hung_for)) {
            tracing::warn!("the store's disk does not answer, and is not waited for any longer");
            self.thread = None;
        }
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        let _ = self.orders.send(Order::Stop);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

#[test]
fn a_disk_that_has_hung_for_long_is_not_waited_for_again() {
    const PATIENCE: Duration = Duration::from_secs(60);
    let (folder, (hangs, has_hung), (answer, answered)) =
        (tempfile::tempdir().unwrap(), channel(), channel());
    let serving = super::tests::open(folder.path()).0.serve(drop).unwrap();
    serving.close_after(move || _ = (hangs.send(()), answered.recv_timeout(PATIENCE / 2)));
    has_hung.recv().unwrap();
    *serving.shared.busy_since().as_mut().unwrap() -= PATIENCE;
    serving.stop(|| true, PATIENCE);
    assert!(answer.send(()).is_ok(), "the disk was outwaited");
}
