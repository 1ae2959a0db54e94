//! How long the steps took on this rank, at the height of the storm.

use std::time::Duration;

pub struct StepTime {
    pub whole: Duration,
    /// Its four scatters and its gather.
    pub rounds: Duration,
}

/// The height of the storm is its last quarter.
pub fn is_timed(step: u32, steps: u32) -> bool {
    step >= steps - steps.div_ceil(4)
}

pub fn print(times: &[StepTime]) {
    let show = |name: &str, of: fn(&StepTime) -> Duration| {
        let mut seconds: Vec<f64> = times.iter().map(|time| of(time).as_secs_f64()).collect();
        seconds.sort_by(f64::total_cmp);
        if let (Some(least), Some(most)) = (seconds.first(), seconds.last()) {
            let (median, steps) = (seconds[seconds.len() / 2], seconds.len());
            println!("{name}: {median:.3} s, the median of the last {steps} steps ({least:.3} to {most:.3})");
        }
    };
    show("a whole time step", |time| time.whole);
    show("its rounds", |time| time.rounds);
}
