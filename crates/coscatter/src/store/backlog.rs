//! The requests that the store's thread has not begun.
//!
//! Rounds can fail for other reasons while a disk hangs. Each would leave its blocks waiting here, without
//! limit. So the records of a block are dropped as soon as it is to be removed.
//!
//! Records alone need no answer, so they wait here until they are worth waking the thread for.
//!
//! A sparse block has very many records. They wait in short lists, since a long one that doubles could abort a rank
//! which is near the end of its address space.

use coscatter_base::DiskRequest::{self, Append, Remove, Save, Seal};
use std::sync::{Mutex, MutexGuard, PoisonError};

const WAKE_BYTES: usize = 512 << 10;
/// Also the length of a list.
const WAKE_REQUESTS: usize = 1024;

#[derive(Default)]
pub(super) struct Backlog(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    lists: Vec<Vec<DiskRequest>>,
    /// Of the records that have been added.
    bytes: usize,
    is_due: bool,
}

impl Backlog {
    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// True if what waits has just become due, so that somebody must take it.
    pub fn add(&self, requests: Vec<DiskRequest>) -> bool {
        let Waiting { lists, bytes, is_due } = &mut *self.lock();
        let was_due = *is_due;
        for request in requests {
            if let Remove(id) = request {
                let is_its = |other: &DiskRequest| matches!(other, Append(its, _) if *its == id);
                if let Some(first) = lists.iter_mut().flatten().find(|other| is_its(other)) {
                    // A seal that waits must fail, and not pass the records before these for a whole block.
                    *first = Remove(id);
                    lists.iter_mut().for_each(|list| list.retain(|other| !is_its(other)));
                    lists.retain(|list| !list.is_empty());
                    lists.iter_mut().for_each(Vec::shrink_to_fit);
                }
            }
            match &request {
                Append(_, record) => *bytes += record.len(),
                _ => *is_due = true,
            }
            match lists.last_mut().filter(|list| list.len() < WAKE_REQUESTS) {
                Some(list) => list.push(request),
                None => lists.push(vec![request]),
            }
        }
        *is_due |= *bytes >= WAKE_BYTES || lists.len() > 1;
        *is_due && !was_due
    }

    pub fn take(&self) -> Vec<Vec<DiskRequest>> {
        std::mem::take(&mut *self.lock()).lists
    }

    /// Takes what waits, if it is only the work of rounds and has at most so many bytes of records.
    pub fn take_light(&self, most_bytes: usize) -> Option<Vec<Vec<DiskRequest>>> {
        let mut waiting = self.lock();
        let is_light = |request: &DiskRequest| matches!(request, Append(..) | Seal(_) | Save(_) | Remove(_));
        (waiting.bytes <= most_bytes && waiting.lists.iter().flatten().all(is_light))
            .then(|| std::mem::take(&mut *waiting).lists)
    }
}
