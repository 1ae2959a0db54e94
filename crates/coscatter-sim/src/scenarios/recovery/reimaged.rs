//! All ranks start again on empty disks, at a seed where nobody knows of the job that still runs.

use super::backups::join_all;
use super::*;

fn set_seeds(trial: &mut Trial, seeds: &[usize]) {
    trial.job.scenario = Scenario { seeds: seeds.to_vec(), ..Scenario::clone(&trial.job.scenario) }.into();
}

/// The newcomers have a history of their own before rank 0 next greets their seed. Gives the members, and their last commit.
fn start_afresh_beside_the_job() -> (Trial, Vec<Pid>, Round) {
    let mut trial = job(&[0, 1, 2], 0);
    let stores = trial.power_off();
    set_seeds(&mut trial, &[0, 3]);
    let members = trial.start_all_on(&stores);
    join_all(&mut trial);
    trial.pass(ms(1000));
    let round = trial.job.processes[members[0]].caller.commit_state.last_commit();
    assert_eq!(round, Round(1));
    set_seeds(&mut trial, &[3]);
    (0..3).for_each(|rank| _ = trial.start_afresh(rank, 3));
    trial.pass(ms(20_000));
    (trial, members, round)
}

#[test]
fn members_that_give_way_to_another_history_name_the_commit_that_it_lacks() {
    let (trial, members, round) = start_afresh_beside_the_job();
    for (rank, pid) in (0..).map(Rank).zip(members) {
        assert_eq!(trial.stop_of(pid), Some(Stop::Forked { ranks: vec![rank], round }));
    }
}

#[test]
#[should_panic(expected = "the live job has been ousted")]
fn known_issue_a_live_job_gives_way_to_ranks_that_have_all_started_afresh() {
    let (trial, members, _) = start_afresh_beside_the_job();
    let stops = Vec::from_iter(members.iter().filter_map(|&pid| trial.stop_of(pid)));
    assert!(stops.is_empty(), "the live job has been ousted: {stops:?}");
}
