//! Rank 0 is started on its own machine, which is the only seed, and on a spare that knows where the other ranks are.

use super::*;

/// How many of the two processes run two minutes later.
fn survivors_of_starts(apart: Duration) -> usize {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    trial.job.kill(0);
    let disk = std::mem::take(&mut trial.job.processes[0].disk);
    trial.pass(ms(3000));
    trial.job.start(Rank(0), 0, disk);
    let first = trial.job.newest(Rank(0));
    trial.job.set_paused(first, true);
    trial.pass(apart);
    trial.job.set_paused(first, false);
    trial.job.scenario = Scenario { seeds: vec![0, 1], ..Scenario::clone(&trial.job.scenario) }.into();
    let second = trial.start_afresh(0, 5);
    (0..4).for_each(|_| trial.pass(ms(30_000)));
    [first, second].iter().filter(|&&pid| trial.job.processes[pid].exit.is_none()).count()
}

#[test]
fn of_two_starts_of_rank_0_a_second_apart_one_stops() {
    assert_eq!(survivors_of_starts(ms(1000)), 1);
}

/// journal/bug-two-starts-in-one-instant.md
#[test]
#[should_panic(expected = "both run on")]
fn known_issue_of_two_starts_of_rank_0_in_one_instant_one_stops() {
    assert_eq!(survivors_of_starts(Duration::ZERO), 1, "both run on");
}
