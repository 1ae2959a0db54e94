//! Tells a job that spins from one that has much to do, by how far its steps are ahead of its progress.

use crate::job::Job;
use crate::scenario::Inputs;

/// A job is spinning if its steps get this far ahead: a first allowance, and more for each pair of ranks.
const STEPS: (u64, u64) = (10_000_000, 2000);
/// A commit makes up for so many past steps for each value in it. If it made up for all, ranks could busy-wait unnoticed.
const STEPS_A_VALUE: u64 = 2;
/// A committed checkpoint does so for each record, which goes to a partner and to two disks, and is acknowledged by all three.
const STEPS_A_RECORD: u64 = 12;
/// With many buckets under an illegal budget, a round can take several frames for each value, also if it then fails.
/// There alone, an outcome makes up for what its frames took: the way, and a turn at each end.
const STEPS_A_FRAME: u64 = 3;
/// More frames than these, for each write that the ranks may make, are chatter and make up for nothing.
const FRAMES_A_WRITE: u64 = 4;

#[derive(Default)]
pub struct Spin {
    pub steps_ahead: u64,
    /// What has been counted.
    values: u64,
    records: u64,
    frames: u64,
    outcomes: u64,
}

impl Spin {
    /// Counts a step, and says whether the job is now spinning.
    pub fn step(&mut self, job: &Job) -> bool {
        let since = |counted: &mut u64, now: u64| now - std::mem::replace(counted, now);
        let mut earned = STEPS_A_VALUE * since(&mut self.values, job.judge.committed_values);
        if job.scenario.has_tiny_records() {
            let record_bytes = job.scenario.job_config.checkpoint_record_bytes() as u64;
            earned +=
                STEPS_A_RECORD * since(&mut self.records, job.judge.checkpoints.taken_bytes / record_bytes);
        }
        let has_outcome = since(&mut self.outcomes, job.judge.commits + job.judge.failures) > 0;
        if has_outcome && job.scenario.inputs == Inputs::ManyBuckets {
            let most = FRAMES_A_WRITE * (job.scenario.size() * job.scenario.writes) as u64;
            earned = earned.max(STEPS_A_FRAME * since(&mut self.frames, job.frames).min(most));
        }
        self.steps_ahead = self.steps_ahead.saturating_sub(earned) + 1;
        self.steps_ahead > STEPS.0 + STEPS.1 * (job.scenario.size() as u64).pow(2)
    }
}
