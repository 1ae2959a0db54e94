//! Small buffers in which the threads of an accumulation collect their short adds, so that they seldom meet at its lock.
//!
//! Invariant: a tray holds whole writes, and gives each to the accumulation once: when it is full, or at the finish.

use crate::error::Result;
use coscatter_base::Cells;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, PoisonError};

/// More threads share them. Together they are as large as one chunk.
const TRAYS: usize = 64;

static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static OWN_TRAY: usize = THREADS.fetch_add(1, Relaxed) % TRAYS;
}

/// No two lie in one pair of cache lines.
#[repr(align(128))]
struct Tray<T>(Mutex<(Vec<i64>, Vec<T>)>);

pub(super) struct Trays<T> {
    all: Vec<Tray<T>>,
    /// The indices and the values of one write, and the writes of a full tray.
    width: (usize, usize),
    most_writes: usize,
}

impl<T: Copy> Trays<T> {
    pub fn new(width: (usize, usize), chunk_bytes: usize) -> Trays<T> {
        let most_writes = chunk_bytes / TRAYS / (width.0 * size_of::<i64>() + width.1 * size_of::<T>());
        Trays { all: Vec::from_iter((0..TRAYS).map(|_| Tray(Mutex::default()))), width, most_writes }
    }

    /// Takes some writes, and first has `pour` take those of this thread's tray if that lacks room.
    ///
    /// None if they are not for a tray: too many, ill matched, or with an index that is no `i64`.
    pub fn add(
        &self,
        (cells, values): (Cells, &[T]),
        pour: impl FnOnce(&[i64], &[T]) -> Result<()>,
    ) -> Option<Result<()>> {
        let (most_cells, most_values) = (self.most_writes * self.width.0, self.most_writes * self.width.1);
        let is_whole = cells.count() * self.width.1 == values.len() * self.width.0
            && (self.width.0 == 1 || cells.count().is_multiple_of(self.width.0));
        if !is_whole || 2 * values.len() > most_values {
            return None;
        }
        let tray = &self.all[OWN_TRAY.with(|&it| it)];
        let (held_cells, held_values) = &mut *tray.0.lock().unwrap_or_else(PoisonError::into_inner);
        if held_values.len() + values.len() > most_values {
            let poured = pour(held_cells, held_values);
            held_cells.clear();
            held_values.clear();
            if poured.is_err() {
                return Some(poured);
            }
        }
        held_cells.try_reserve_exact(most_cells - held_cells.len()).ok()?;
        held_values.try_reserve_exact(most_values - held_values.len()).ok()?;
        match cells {
            Cells::I32(all) => held_cells.extend(all.iter().map(|&it| i64::from(it))),
            Cells::U32(all) => held_cells.extend(all.iter().map(|&it| i64::from(it))),
            Cells::I64(all) => held_cells.extend_from_slice(all),
            Cells::U64(all) if all.iter().any(|it| it >> 63 != 0) => return None,
            Cells::U64(all) => held_cells.extend_from_slice(bytemuck::cast_slice(all)),
        }
        held_values.extend_from_slice(values);
        Some(Ok(()))
    }

    /// The writes that each still holds.
    pub fn rest(&mut self) -> impl Iterator<Item = &(Vec<i64>, Vec<T>)> {
        self.all.iter_mut().map(|tray| &*tray.0.get_mut().unwrap_or_else(PoisonError::into_inner))
    }
}
