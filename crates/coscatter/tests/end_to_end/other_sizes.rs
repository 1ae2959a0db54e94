//! Resizes that need real processes: beside ranks of the old size that still run, and under a limit on descriptors.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::threads::job_with;
use crate::harness::wait_until;
use coscatter::{Layout, Sum};
use rustix::process::{Resource, Rlimit, prlimit};

#[test]
fn a_rank_that_has_slept_through_a_resize_stops_as_superseded() {
    let mut job = Job::start_from(0, &[1, 1, 1], &[("COSCATTER_TIMEOUT", "2s")]);
    job.pause(2);
    job.kill(&[0, 1]);
    job.set("COSCATTER_SIZE", "2".into());
    job.set("COSCATTER_RESIZE", "yes".into());
    job.restart(&[0, 1]);
    job.resume(2);
    wait_until(|| matches!(job.ask(&[2], Order::Step(1)), Got::Other(error) if error.contains("shut out")));
}

#[test]
fn a_rank_that_may_not_open_all_stores_that_it_must_take_over_says_which_limit_it_needs() {
    let mut job = Job::new(&[2], &[("COSCATTER_RESIZE", "yes"), ("COSCATTER_JOB", "many")]);
    let store = job.folder.path().to_owned();
    job_with(
        &[40],
        |config| (config.store, config.job) = (Some(store.clone()), "many".into()),
        |world| drop(world.scatter(&Layout::blocks(40, 40), Sum, &[0], &[1]).unwrap()),
    );
    let mut start_under = |limit: u64| {
        job.kill(&job.running());
        job.spawn_seed(0);
        prlimit(Some(job.pid(0)), Resource::Nofile, Rlimit { current: Some(limit), maximum: Some(limit) })
            .unwrap();
        job.spawn(1);
        job.got(0)
    };
    let refusal = format!("{:?}", start_under(64));
    let (_, advice) = refusal.split_once("(ulimit -n) to ").unwrap_or_else(|| panic!("{refusal}"));
    let limit = advice.trim_end_matches(|it: char| !it.is_ascii_digit()).parse().unwrap();
    assert_eq!(start_under(limit), Got::Joined { restarted: true });
}
