//! The requests that the store's thread has not begun.
//!
//! Rounds can fail for other reasons while a disk hangs. Each would leave its blocks waiting here, without
//! limit. So the records of a block are dropped as soon as it is to be removed.

use coscatter_core::model::DiskRequest::{self, Append, Remove};
use std::sync::{Mutex, MutexGuard, PoisonError};

#[derive(Default)]
pub(super) struct Backlog(Mutex<Vec<DiskRequest>>);

impl Backlog {
    fn lock(&self) -> MutexGuard<'_, Vec<DiskRequest>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// True if nothing was waiting before, so that the thread must be told.
    pub fn add(&self, requests: Vec<DiskRequest>) -> bool {
        let mut waiting = self.lock();
        let was_empty = waiting.is_empty();
        for request in requests {
            if let Remove(id) = request {
                let is_its = |other: &DiskRequest| matches!(other, Append(its, _) if *its == id);
                if let Some(first) = waiting.iter().position(is_its) {
                    // A seal that waits must fail, and not pass the records before these for a whole block.
                    waiting[first] = Remove(id);
                    waiting.retain(|other| !is_its(other));
                }
            }
            waiting.push(request);
        }
        was_empty
    }

    pub fn take(&self) -> Vec<DiskRequest> {
        std::mem::take(&mut self.lock())
    }
}
