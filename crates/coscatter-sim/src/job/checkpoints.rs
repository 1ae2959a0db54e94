//! Counts the copies of the last checkpoint on the disks themselves.

use super::Job;
use crate::agenda::Pid;
use anyhow::{Result, ensure};
use coscatter_base::{BlockId, Rank, Round};
use std::time::Duration;

impl Job {
    /// Each block of the last checkpoint, and on how many of the ranks' present disks it is.
    pub fn checkpoint_copies(&self) -> Vec<(BlockId, usize)> {
        let Some(last) = self.judge.checkpoint_at(Round(u64::MAX)) else { return Vec::new() };
        let disks = || self.judge.witnesses.iter().map(|witness| &self.processes[witness.pid].disk.image);
        let count = |id| (id, disks().filter(|image| image.sealed.contains_key(&id)).count());
        (0..last.ranks).map(|owner| count(last.block(Rank(owner)))).collect()
    }

    /// The most that one connection needs to carry the last checkpoint once. A packet takes up to twice the latency.
    ///
    /// Records of a size that a user could have get no time.
    pub fn time_to_fetch_checkpoint(&self) -> Duration {
        if !self.scenario.has_tiny_records() {
            return Duration::ZERO;
        }
        let (job_config, hardware) = (self.scenario.job_config, self.scenario.hardware);
        let bytes = self.judge.checkpoints.taken.last().map_or(0, |last| last.bytes.len());
        let window_bytes = job_config.restore_window() as usize * job_config.checkpoint_record_bytes();
        2 * hardware.latency * (bytes / hardware.socket_bytes.min(window_bytes / 2)) as u32
    }

    /// A checkpoint has just committed, with no disk lost meanwhile.
    pub(super) fn check_new_checkpoint(&self) -> Result<()> {
        for (id, _) in self.checkpoint_copies() {
            let is_durable =
                self.copies(id) >= self.scenario.size().min(2) || self.judge.losses.may_have_spoiled(id);
            ensure!(is_durable, "promise 27: {id:?} committed while it was on {} disk(s)", self.copies(id));
        }
        Ok(())
    }

    /// Only faults may cost the last checkpoint one of its two copies.
    pub(super) fn check_removal(&self, pid: Pid, id: BlockId) -> Result<()> {
        let is_of_last =
            self.judge.checkpoint_at(Round(u64::MAX)).is_some_and(|last| last.block(id.owner) == id);
        let is_judged = is_of_last && self.judge.checks_answers() && !self.judge.may_have_forked;
        let is_needed =
            is_judged && self.processes[pid].disk.image.sealed.contains_key(&id) && self.copies(id) <= 2;
        ensure!(!is_needed, "promise 27: {} removes {id:?}", self.name(pid));
        Ok(())
    }
}
