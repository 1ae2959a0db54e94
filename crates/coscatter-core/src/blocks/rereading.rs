//! When this rank last had its disk read all its files again. Rot changes no timestamp, so only that shows a copy sound.
//!
//! A recovery needs such a reading. It begins when a rank is missed, and so goes on while that rank's successor reads its own store.

use super::Results;
use coscatter_base::{DiskRequest, Durability, Fault, Outcome, Time};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Rereading {
    /// When the last reading that has ended was asked for. A store reads all its files as it opens, at time zero.
    done: Time,
    /// The same for those that are under way, and for the last that anybody wants.
    under_way: VecDeque<Time>,
    wanted: Time,
    /// A round has failed for an absent rank, and none has committed since.
    misses_a_rank: bool,
    /// When a reading was begun for the present absence, before anybody wanted it, and when it ended.
    ahead: Option<(Time, Option<Time>)>,
}

impl Results {
    /// Has every file read again, unless that has been asked for since `time`. Bad ones are then repaired.
    pub fn reread(&mut self, time: Time) {
        let Rereading { done, under_way, wanted, ahead, .. } = &mut *self.rereading;
        *wanted = time.max(*wanted);
        // A request makes the disk start afresh, so it interrupts only a reading that nobody has wanted.
        let is_free = under_way.iter().all(|&since| *ahead == Some((since, None)) && since < *wanted);
        if self.settings.job_config.durability != Durability::Stored {
            *done = *wanted;
        } else if is_free && done < wanted {
            under_way.push_back(*wanted);
            self.block_store.disk.push_back(DiskRequest::Reread);
        }
    }

    /// Begins one reading for each run of rounds that fail for an absent rank.
    pub(super) fn reread_ahead(&mut self, now: Time) {
        if !self.rereading.misses_a_rank {
            self.rereading.ahead = None;
        } else if self.rereading.ahead.is_none() && self.rereading.under_way.is_empty() {
            self.reread(now);
            self.rereading.ahead = self.rereading.under_way.front().map(|&began| (began, None));
        }
    }

    /// The failure for a restart comes with the epoch, and says nothing new.
    pub(super) fn note_absence(&mut self) {
        match self.commit_state.outcome(self.commit_state.decided()) {
            Some(Outcome::Failed(Fault::Unreachable { .. })) => {
                self.rereading.misses_a_rank = self.holders.is_some()
            }
            Some(Outcome::Failed(_)) => {}
            _ => self.rereading.misses_a_rank = false,
        }
    }

    /// Has the files read for an epoch that begins `now`. Gives the time since which they must have been.
    ///
    /// At its end, any reading's first file is as stale as it took. One that began ahead serves for as long again.
    pub(super) fn reread_for_epoch(&mut self, now: Time) -> Time {
        let is_fresh =
            |&(began, ended): &(Time, Option<Time>)| ended.is_none_or(|end| now - end <= end - began);
        let since = self.rereading.ahead.take().filter(is_fresh).map_or(now, |(began, _)| began);
        self.rereading.misses_a_rank = false;
        self.reread(since);
        since
    }

    /// Whether each block that counts as sound has been read or written since `time`.
    pub fn has_reread_since(&self, time: Time) -> bool {
        self.rereading.done >= time
    }

    pub fn end_rereading(&mut self, now: Time) {
        let Rereading { done, under_way, ahead, .. } = &mut *self.rereading;
        *done = under_way.pop_front().unwrap_or(*done);
        ahead.iter_mut().for_each(|(_, ended)| _ = ended.get_or_insert(now));
        self.reread(self.rereading.wanted);
    }
}
