//! Writes a rank's recording on a thread of its own, so that no disk, full or hung, can hold up a round.

use super::line::Line;
use crate::error::Result;
use crate::os::logs::{self, Logs};
use crate::os::private;
use crate::os::threads;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Lines gather for this long, so that a round costs no system call. A crash loses as much.
const PERIOD: Duration = Duration::from_millis(250);
/// So much is written without waiting for the period to end.
const BATCH_BYTES: usize = 256 << 10;
/// If more than this waits, the disk can't keep up and the recording ends.
const MAX_WAITING_BYTES: usize = 4 << 20;
/// The store may be on the same disk, and needs it more.
const SPARED_DISK_BYTES: u64 = 256 << 20;
/// How long a rank that is done waits for its last lines to be written.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Queue {
    lines: Vec<Line>,
    bytes: usize,
    /// No more lines are taken.
    is_closed: bool,
    /// The thread has ended.
    is_done: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
}

/// Dropping this writes the last lines.
pub(super) struct Recorder(Arc<Shared>);

impl Recorder {
    pub fn start(path: PathBuf) -> Result<Recorder> {
        let shared = Arc::new(Shared::default());
        let (recorder, subscriber) = (Recorder(shared.clone()), logs::current());
        crate::os::loader::spawn_and_await("coscatter-record", threads::STACK_BYTES, move || {
            if let Err(error) = shared.write_to(&path, SPARED_DISK_BYTES) {
                let _logs = Logs::share(subscriber);
                tracing::warn!("cannot record to {}: {error}; the job goes on unrecorded", path.display());
            }
            *shared.lock() = Queue { is_closed: true, is_done: true, ..Queue::default() };
            shared.changed.notify_all();
        })?;
        Ok(recorder)
    }

    pub fn push(&self, line: Line) {
        let mut queue = self.0.lock();
        if queue.is_closed {
            return;
        }
        queue.bytes += held_bytes(&line);
        queue.lines.push(line);
        if queue.bytes > MAX_WAITING_BYTES {
            queue.is_closed = true;
            drop(queue);
            tracing::warn!("the disk of COSCATTER_RECORD can't keep up; the job goes on unrecorded");
        } else if queue.bytes > BATCH_BYTES {
            self.0.changed.notify_all();
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.0.lock().is_closed = true;
        self.0.changed.notify_all();
        drop(self.0.wait(LAST_PATIENCE, |queue| queue.is_done));
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait(&self, patience: Duration, until: impl Fn(&Queue) -> bool) -> MutexGuard<'_, Queue> {
        let waited = self.changed.wait_timeout_while(self.lock(), patience, |queue| !until(queue));
        waited.unwrap_or_else(PoisonError::into_inner).0
    }

    fn write_to(&self, path: &Path, spared_bytes: u64) -> io::Result<()> {
        path.parent().map(private::create_folders).transpose()?;
        let mut file = BufWriter::new(private::create_file(path)?);
        loop {
            let mut queue = self.wait(PERIOD, |queue| queue.is_closed || queue.bytes > BATCH_BYTES);
            let (lines, is_last) = (std::mem::take(&mut queue.lines), queue.is_closed);
            queue.bytes = 0;
            drop(queue);
            if !lines.is_empty() && free_bytes(file.get_ref()) < spared_bytes {
                return Err(io::Error::other("the disk is nearly full"));
            }
            for line in lines {
                serde_json::to_writer(&mut file, &line)?;
                file.write_all(b"\n")?;
            }
            file.flush()?;
            if is_last {
                return Ok(());
            }
        }
    }
}

/// A file system that tells no size is taken to have room.
fn free_bytes(file: &File) -> u64 {
    let disk = rustix::fs::fstatvfs(file).ok().filter(|disk| disk.f_blocks > 0);
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn held_bytes(line: &Line) -> usize {
    let Line::Committed(round) = line else { return 512 };
    let (hot_ranges, estimates) = (&round.stats.hot_ranges, &round.stats.estimates);
    size_of_val(line)
        + size_of_val(&**round)
        + size_of_val(&**hot_ranges)
        + size_of_val(&*estimates.direct_entries)
        + size_of_val(&*estimates.entries_by_stripe)
        + size_of_val(&*round.stats.timeline.bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::Round;

    fn line() -> Line {
        Line::Failed { round: Round(1), fault: "why".into() }
    }

    #[test]
    fn the_last_of_a_disk_is_left_to_the_store() {
        let folder = tempfile::tempdir().unwrap();
        for (spared_bytes, expected) in
            [(0, "{\"failed\":{\"round\":1,\"fault\":\"why\"}}\n"), (u64::MAX, "")]
        {
            let (shared, path) = (Shared::default(), folder.path().join(spared_bytes.to_string()));
            *shared.lock() = Queue { lines: vec![line()], is_closed: true, ..Queue::default() };
            assert_eq!(shared.write_to(&path, spared_bytes).is_ok(), spared_bytes == 0);
            assert_eq!(std::fs::read_to_string(path).unwrap(), expected);
        }
    }

    #[test]
    fn a_writer_that_hangs_costs_bounded_memory_and_does_not_keep_a_rank_from_ending() {
        let recorder = Recorder(Arc::default());
        (0..100_000).for_each(|_| recorder.push(line()));
        assert_eq!(recorder.0.lock().lines.len(), MAX_WAITING_BYTES / held_bytes(&line()) + 1);
    }
}
