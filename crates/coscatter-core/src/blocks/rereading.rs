//! When this rank last had its disk read all its files again. Rot changes no timestamp, so only that shows a copy sound.

use super::Results;
use coscatter_base::{DiskRequest, Durability, Time};

/// The disk has one request at a time, since each makes it start afresh.
#[derive(Default)]
pub(super) struct Rereading {
    /// When the last reading that has ended was asked for. A store reads all its files as it opens, at time zero.
    done: Time,
    /// The same for the one that is under way, and for the last that anybody wants.
    under_way: Option<Time>,
    wanted: Time,
}

impl Results {
    /// Has every file read again, unless that has been asked for since `time`. Bad ones are then repaired.
    pub fn reread(&mut self, time: Time) {
        let Rereading { done, under_way, wanted } = &mut self.rereading;
        *wanted = time.max(*wanted);
        if self.settings.job_config.durability != Durability::Stored {
            *done = *wanted;
        } else if under_way.is_none() && done < wanted {
            *under_way = Some(*wanted);
            self.block_store.disk.push_back(DiskRequest::Reread);
        }
    }

    /// Whether each block that counts as sound has been read or written since `time`.
    pub fn has_reread_since(&self, time: Time) -> bool {
        self.rereading.done >= time
    }

    pub fn end_rereading(&mut self) {
        self.rereading.done = self.rereading.under_way.take().unwrap_or(self.rereading.done);
        self.reread(self.rereading.wanted);
    }
}
