//! The production [`Node`](coscatter_core::Node) under a seeded clock, network and disk.
//!
//! A seed decides a `scenario`. Its `job` runs on the `net` and on `disk`s, with a `caller` on each
//! rank. The `nemesis` strikes, the `judge` checks every answer, and the `umpire` sees that the job
//! recovers and closes. The same seed and options give the same run, frame for frame.

mod agenda;
mod caller;
mod checkpoints;
mod disk;
mod gathering;
mod grids;
mod halos;
mod job;
mod judge;
mod mangle;
mod nemesis;
mod net;
mod on_demand;
mod patterns;
mod records;
mod reference;
mod restores;
mod scenario;
pub mod scenarios;
mod spin;
mod steps;
mod trace;
mod umpire;
mod workload;

pub use judge::RARE_PATHS;
pub use scenario::{FaultMix, Options};
pub use umpire::Ending;

use agenda::Due;
use anyhow::{Result, anyhow, ensure};
use job::Job;
use judge::forks::Dropped;
use nemesis::Nemesis;
use scenario::Scenario;
use spin::Spin;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use umpire::Umpire;

/// What happened in one run.
#[derive(Debug)]
pub struct Report {
    /// How it ended, or the promise that it broke.
    pub verdict: Result<Ending>,
    /// The faults that struck.
    pub faults: u64,
    /// The rounds that committed.
    pub commits: u64,
    /// The gathers among them.
    pub gathers: u64,
    /// The checkpoints among them.
    pub checkpoints: u64,
    /// The records that restores were given.
    pub restored: u64,
    /// The rounds that failed.
    pub failures: u64,
    /// Which of [`RARE_PATHS`] a committed round took.
    pub took: [bool; RARE_PATHS.len()],
    /// The simulated time.
    pub time: Duration,
    /// Differs between runs that differ in any frame or its time.
    pub digest: u64,
}

/// Runs the job of `seed`.
pub fn run(seed: u64, options: &Options) -> Report {
    run_scenario(Scenario::new(seed, options), options.trace)
}

fn run_scenario(scenario: Scenario, trace: u8) -> Report {
    let mut job = Job::new(scenario, trace);
    job.store_of_another_run = Some(scenarios::Trial::store_of_another_run);
    job.say(1, || format!("{:?}", job.scenario));
    let mut nemesis = Nemesis::new(&mut job);
    let verdict = catch_unwind(AssertUnwindSafe(|| play(&mut job, &mut nemesis))).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(anyhow!("panic: {}", text.unwrap_or("?")))
    });
    let (fault_mix, time) = (job.scenario.fault_mix, job.agenda.now);
    Report {
        verdict: verdict.map_err(|error| {
            error.context(format!("{fault_mix:?}, {} ranks, at {time:.3?}", job.scenario.size()))
        }),
        faults: nemesis.struck.into(),
        commits: job.judge.commits,
        gathers: job.judge.gathers,
        checkpoints: job.judge.checkpoints.taken.len() as u64,
        restored: job.judge.checkpoints.restored,
        failures: job.judge.failures,
        took: job.judge.took,
        time,
        digest: job.digest,
    }
}

fn play(job: &mut Job, nemesis: &mut Nemesis) -> Result<Ending> {
    let mut umpire = Umpire::new(job);
    let mut spin = Spin::default();
    while !spin.step(job) {
        let due = job.agenda.advance().expect("the umpire is always due");
        let ending = match due {
            Due::Nemesis => nemesis.attend(job).map(|()| None),
            Due::Umpire => umpire.attend(job, nemesis.is_done()),
            _ => Ok(None),
        };
        match ending
            .and_then(|ending| if ending.is_none() { job.attend(due).map(|()| None) } else { Ok(ending) })
        {
            Ok(None) => {}
            Ok(Some(ending)) => return Ok(ending),
            Err(error) if job.judge.is_void() && !error.is::<Dropped>() => return Ok(Ending::BeyondPromises),
            Err(error) => return Err(error),
        }
    }
    ensure!(job.scenario.fault_mix == FaultMix::Hostile, "the job is spinning");
    Ok(Ending::BeyondPromises)
}
