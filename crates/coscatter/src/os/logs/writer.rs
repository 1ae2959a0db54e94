//! A bounded queue of log lines, and the thread that delivers them. Whoever logs never waits: beyond the bound, lines are dropped.

use crate::error::Result;
use crate::os::signals::Monitor;
use crate::os::threads;
use std::collections::VecDeque;
use std::fmt::{Debug, Write as _};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tracing::field::{Field, Value, Visit, display};
use tracing::{Dispatch, Event, Metadata};

const MOST_WAITING_BYTES: usize = 256 << 10;
/// A flush does not wait for a line whose delivery began longer ago.
const STUCK: Duration = Duration::from_millis(500);
/// The longest flush.
const PATIENCE: Duration = Duration::from_secs(1);
const STACK_BYTES: usize = 512 << 10;
/// `tracing` takes an event's values as an array. None of ours has so many.
const MOST_FIELDS: usize = 16;

/// An event, with its values as text.
pub(super) struct Line {
    metadata: &'static Metadata<'static>,
    values: Vec<(Field, String)>,
    /// Without a subscriber it goes to stderr.
    to: Option<Dispatch>,
}

impl Line {
    pub fn of(event: &Event<'_>, to: Option<Dispatch>) -> Line {
        let mut line = Line { metadata: event.metadata(), values: Vec::new(), to };
        event.record(&mut line);
        line
    }

    fn bytes(&self) -> usize {
        size_of::<Line>() + self.values.iter().map(|value| size_of_val(value) + value.1.len()).sum::<usize>()
    }

    fn deliver(&self, rank: usize) {
        let (Some(subscriber), Some((first, _))) = (&self.to, self.values.first()) else {
            return self.print(rank);
        };
        let shown = Vec::from_iter(self.values.iter().map(|(field, text)| (field, display(text))));
        let values: [_; MOST_FIELDS] = std::array::from_fn(|at| {
            shown.get(at).map_or((first, None), |(field, text)| (*field, Some(text as &dyn Value)))
        });
        subscriber.event(&Event::new(self.metadata, &self.metadata.fields().value_set(&values)));
    }

    fn print(&self, rank: usize) {
        let level = self.metadata.level().as_str().to_ascii_lowercase();
        let mut text = format!("coscatter: rank {rank}: {level}:");
        for (field, value) in &self.values {
            let _ = match field.name() {
                "message" => write!(text, " {value}"),
                name => write!(text, " {name}={value}"),
            };
        }
        text.push('\n');
        // One write, so that ranks don't cut into each other's lines, and without the lock, which the program may hold.
        // A closed stderr is no fault.
        let mut rest = text.as_bytes();
        while !rest.is_empty()
            && let Ok(count @ 1..) =
                rustix::io::retry_on_intr(|| rustix::io::write(std::io::stderr().as_fd(), rest))
        {
            rest = &rest[count..];
        }
    }
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.values.push((field.clone(), format!("{value:?}")));
    }
}

#[derive(Default)]
struct Queue {
    lines: VecDeque<Line>,
    bytes: usize,
    /// How many lines have found no room since one last did.
    dropped: usize,
    /// When the delivery that is under way began.
    busy_since: Option<Instant>,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Monitor<Queue>,
    /// The lines in the queue or under way. It saves most flushes the lock.
    undelivered: AtomicUsize,
}

pub(super) struct Writer {
    process: u32,
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Writer {
    /// The thread starts now, though most ranks never log: to start one later, the engine might wait for the program's `dlopen`.
    pub fn new(rank: usize) -> Result<Writer> {
        let shared = Arc::<Shared>::default();
        let its = shared.clone();
        let thread = crate::os::loader::spawn_and_await("coscatter-log", STACK_BYTES, move || its.run(rank))?;
        Ok(Writer { process: std::process::id(), shared, thread: Some(thread) })
    }

    pub fn push(&self, mut line: Line) {
        let mut queue = self.shared.queue.lock();
        if queue.bytes >= MOST_WAITING_BYTES {
            queue.dropped += 1;
            return;
        }
        if let Some((_, text)) = line.values.first_mut().filter(|_| queue.dropped > 0) {
            let dropped = std::mem::take(&mut queue.dropped);
            let _ = write!(text, " ({dropped} earlier lines were dropped, since nothing took them)");
        }
        queue.bytes += line.bytes();
        queue.lines.push_back(line);
        self.shared.undelivered.fetch_add(1, SeqCst);
        drop(queue);
        self.shared.queue.notify_all();
    }

    pub fn is_behind(&self) -> bool {
        self.shared.undelivered.load(SeqCst) > 0 && std::process::id() == self.process
    }

    pub fn flush(&self) {
        let Shared { queue, undelivered } = &*self.shared;
        if !self.is_behind() {
            return;
        }
        let (began, mut state) = (Instant::now(), queue.lock());
        let is_over = |it: &Queue| {
            let is_stuck = it.busy_since.is_some_and(|since| since.elapsed() >= STUCK);
            undelivered.load(SeqCst) == 0 || is_stuck || began.elapsed() >= PATIENCE
        };
        while !is_over(&state) {
            state = queue.wait(state, STUCK / 8, is_over);
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if std::process::id() != self.process {
            // A forked child has no such thread, which can be neither joined nor detached there.
            return std::mem::forget((self.shared.clone(), self.thread.take()));
        }
        let mut queue = self.shared.queue.lock();
        queue.is_closed = true;
        // An idle thread is waited for, since the library may be unloaded next.
        let idle = self.thread.take().filter(|_| self.shared.undelivered.load(SeqCst) == 0);
        drop(queue);
        self.shared.queue.notify_all();
        let _ = idle.map(JoinHandle::join);
    }
}

impl Shared {
    fn run(&self, rank: usize) {
        loop {
            let has_work = |it: &Queue| it.is_closed || !it.lines.is_empty();
            let mut queue = self.queue.wait(self.queue.lock(), Duration::MAX, has_work);
            let Some(line) = queue.lines.pop_front() else { return };
            (queue.bytes, queue.busy_since) = (queue.bytes - line.bytes(), Some(Instant::now()));
            drop(queue);
            let _ = threads::contain(move || line.deliver(rank));
            self.undelivered.fetch_sub(1, SeqCst);
            self.queue.lock().busy_since = None;
            self.queue.notify_all();
        }
    }
}
