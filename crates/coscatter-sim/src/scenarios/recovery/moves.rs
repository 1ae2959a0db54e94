//! Jobs whose stores have moved, and whose epochs must not pass for those of a tested backup, nor the other way about.

use super::backups::{WAYS, Way, empty, images, join_all, last_commit, start_on_old, test_the_backup};
use super::*;
use crate::disk::Image;
use coscatter_base::codec::decode_prefix;
use coscatter_control::history::state::Memory;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    Stayed,
    /// To other folders, by a restore.
    Moved,
    /// The same folders, on machines of other names.
    Renamed,
    /// It has stayed, but one voter is on a copy of a backup that was never started, just as the round fails.
    Restored,
    /// It moves in the very recovery that fails the round.
    Moving,
}

fn has_logged(image: &Image, round: Round) -> bool {
    decode_prefix::<Memory>(image.saved.as_ref().unwrap()).unwrap().0.tail.commit_state.last_commit() == round
}

/// Only the first host logs a commit, as all crash. A spare stands in for it, the round fails, and `more` commit. At the
/// next start that host has its own disks again.
fn bring_back_an_overruled_commit(places: &[usize], past: Past, more: usize) {
    let (mut trial, commit) = start_with_an_overruled_commit(places, past, more);
    // Half of the voters contradict the rest. So they do if the second host is on a snapshot that was tested alone.
    if places.last() == Some(&1) {
        let (logged, lacking) = (0..places.len() as u32).map(Rank).partition(|it| places[it.index()] == 0);
        let (round, later) = (Round(5), commit.as_ref().map(|it| it.0).filter(|_| more > 0));
        assert_eq!(
            trial.stop_of(trial.job.newest(Rank(0))),
            Some(Stop::Disputed { round, logged, lacking, later })
        );
        for (rank, image) in trial.power_off().iter().enumerate() {
            trial.start_on(rank, &if places[rank] == 0 { empty(rank) } else { image.clone() });
        }
        join_all(&mut trial);
    }
    let found = (trial.stop_of(trial.job.newest(Rank(0))), last_commit(&trial));
    assert_eq!(found, (None, commit), "{places:?}, {past:?}, with {more} more commit(s)");
}

/// Gives the job's last commit too.
fn start_with_an_overruled_commit(
    places: &[usize],
    past: Past,
    more: usize,
) -> (Trial, Option<(Round, Outcome)>) {
    let mut trial = job(places, 0).declaring_every_loss();
    let is_first = |rank: usize| places[rank] == 0;
    for (rank, image) in trial.power_off().into_iter().enumerate() {
        let image = match past {
            Past::Moved => image.copied().restored(1),
            Past::Renamed => image.moved(),
            _ => image,
        };
        trial.start_on(rank, &image);
    }
    trial.commit_among(&trial.newest());
    trial.pass(ms(100));
    let backup = images(&trial);
    trial.commit_among(&trial.newest());
    trial.pass(ms(100));
    let (round, mut crashed) = (trial.call(), images(&trial));
    // The others' disks are taken as they were before any had logged it.
    while !images(&trial).iter().any(|it| has_logged(it, round)) {
        crashed = images(&trial);
        trial.advance().unwrap();
    }
    let others = trial.newest().into_iter().enumerate().filter(|&(rank, _)| !is_first(rank));
    others.for_each(|(_, pid)| trial.job.kill(pid));
    trial.pass(ms(20));
    trial.job.habits.rest_after = Some(Round(0));
    let own = trial.power_off();
    assert!(has_logged(&own[0], round));
    for (rank, image) in crashed.iter().enumerate() {
        match rank {
            _ if is_first(rank) => _ = trial.start_afresh(rank as u32, 0),
            1 if past == Past::Restored => start_on_old(&mut trial, rank, &backup[rank].copied()),
            _ if past == Past::Moving => _ = trial.start_on(rank, &image.moved()),
            _ => _ = trial.start_on(rank, image),
        }
    }
    join_all(&mut trial);
    (0..more).for_each(|_| _ = trial.commit_among(&trial.newest()));
    trial.job.habits.rest_after = Some(Round(0));
    let commit = last_commit(&trial);
    assert_ne!(commit.as_ref().unwrap().0, round);
    for (rank, image) in trial.power_off().iter().enumerate() {
        trial.start_on(rank, if is_first(rank) { &own[rank] } else { image });
        if is_first(rank) {
            trial.job.lose_disk(Rank(rank as u32), true);
        }
    }
    trial.pass(ms(5000));
    (trial, commit)
}

#[test]
fn a_job_that_has_once_moved_takes_no_later_epoch_of_its_own_for_a_tested_backup() {
    for places in [&[0, 1][..], &[0, 0, 1, 1], &[0, 1, 2], &[0, 0, 1, 1, 2, 2], &[0, 1, 2, 3, 4]] {
        for past in [Past::Stayed, Past::Moved, Past::Renamed] {
            [0, 4].into_iter().for_each(|more| bring_back_an_overruled_commit(places, past, more));
        }
    }
}

#[test]
fn one_restored_voter_among_originals_does_not_make_an_epoch_that_of_a_tested_backup() {
    for places in [&[0, 1, 2, 3][..], &[0, 1, 2, 3, 4]] {
        [0, 4].into_iter().for_each(|more| bring_back_an_overruled_commit(places, Past::Restored, more));
    }
}

#[test]
fn a_job_that_moves_as_it_overrules_a_commit_goes_on_with_most_voters() {
    for places in [&[0, 1, 2][..], &[0, 1, 2, 3], &[0, 0, 1, 1, 2, 2], &[0, 1, 2, 3, 4]] {
        [0, 1].into_iter().for_each(|more| bring_back_an_overruled_commit(places, Past::Moving, more));
    }
}

#[test]
fn one_of_two_hosts_on_old_disks_with_an_overruled_commit_stops_the_job_until_it_has_empty_ones() {
    for past in [Past::Stayed, Past::Moving] {
        [0, 1].into_iter().for_each(|more| bring_back_an_overruled_commit(&[0, 0, 1, 1], past, more));
    }
}

#[test]
fn a_job_that_has_moved_and_lost_the_states_of_most_voters_names_those_and_not_its_sound_store() {
    let mut trial = job(&[0, 1, 2], 0);
    trial.commit_among(&trial.newest());
    trial.job.habits.rest_after = Some(Round(0));
    for (rank, image) in trial.power_off().iter().enumerate() {
        trial.start_on(rank, &image.copied().restored(1));
    }
    join_all(&mut trial);
    // The labels of their blocks are from before the last commit, as are the stores of a job that has not been tested.
    let mut stores = trial.power_off();
    for (rank, image) in stores[..2].iter_mut().enumerate() {
        (image.id, image.saved, image.given) = (rank as u64, None, None);
        trial.job.lose_disk(Rank(rank as u32), false);
    }
    assert_eq!(trial.refuse(&stores), Stop::LogLost { round: Round(4), voters: vec![0, 1] });
}

/// The test finishes the round that the crash has left open, as the job must.
#[test]
fn a_host_on_a_backup_that_was_made_and_tested_after_a_crash_in_a_round_costs_no_commit() {
    let jobs = [&[0, 1, 2][..], &[0, 0, 1, 1, 2, 2]].into_iter().flat_map(|it| [(it, 0), (it, 100)]);
    for ((places, gather_percent), way) in jobs.flat_map(|it| WAYS.map(|way| (it, way))) {
        let mut trial = job(places, 0);
        trial.pass(ms(100));
        let scenario = Scenario { gather_percent, ..Scenario::clone(&trial.job.scenario) };
        trial.job.judge.prescribe(Round(2), Shape::of(&scenario, Round(2)));
        let round = trial.call();
        while !has_logged(&images(&trial)[0], round) {
            trial.advance().unwrap();
        }
        trial.job.habits.rest_after = Some(Round(0));
        let (stores, first) = (trial.power_off(), places.iter().position(|&it| it == 2).unwrap());
        let tested = test_the_backup(&trial, &stores, way);
        assert_eq!(tested[first].given.as_ref().map(|it| it.0), Some(round));
        (first..places.len()).for_each(|rank| trial.job.lose_disk(Rank(rank as u32), true));
        match trial.refuse(&[&stores[..first], &tested[first..]].concat()) {
            Stop::Mixed { ranks, .. } if way == Way::Restore => assert_eq!(ranks[0].index(), first),
            stop => assert!(way != Way::Restore && matches!(stop, Stop::LogLost { .. }), "{stop}"),
        }
        trial.start_all_on(&[&stores[..first], &Vec::from_iter((first..places.len()).map(empty))].concat());
        join_all(&mut trial);
        assert_eq!(last_commit(&trial), tested[first].given);
        trial.commit_among(&trial.newest());
    }
}

#[test]
fn voters_on_a_tested_backup_of_the_running_epoch_fail_no_round_that_their_hung_predecessors_can_commit() {
    let mut stops = Vec::new();
    for (way, delay) in WAYS.into_iter().flat_map(|it| (0..80).map(move |nth| (it, us(250 * nth)))) {
        let mut trial = job(&[0, 0, 1], 1);
        trial.pass(ms(100));
        let tested = test_the_backup(&trial, &images(&trial), way);
        (0..2).for_each(|_| _ = trial.commit_among(&trial.newest()));
        trial.pass(ms(100));
        let round = trial.call();
        trial.pass_time(delay).unwrap();
        (0..2).for_each(|pid| trial.job.set_paused(pid, true));
        trial.pass(ms(1500));
        (0..2).for_each(|rank| start_on_old(&mut trial, rank, &tested[rank]));
        trial.pass(ms(5000));
        (0..2).for_each(|pid| trial.job.set_paused(pid, false));
        trial.pass(ms(5000));
        let outcomes = trial.job.processes.iter().filter_map(|it| it.caller.commit_state.outcome(round));
        let commits = Vec::from_iter(outcomes.map(|outcome| !matches!(outcome, Outcome::Failed(_))));
        assert!(!(commits.contains(&true) && commits.contains(&false)), "a split outcome, after {delay:?}");
        let is_stopped = match way {
            Way::Restore => matches!(trial.stop_of(3), Some(Stop::Mixed { .. })),
            _ => matches!(trial.stop_of(2), Some(Stop::LogLost { .. })),
        };
        stops.extend(is_stopped.then_some(way));
    }
    assert!(WAYS.iter().all(|way| stops.contains(way)));
}

/// These are also the disks of a job whose other host is on a snapshot that was started alone.
#[test]
#[should_panic(expected = "one host's old disks have stopped the job")]
fn known_issue_old_disks_with_an_overruled_commit_do_not_catch_up_in_a_job_of_two_hosts() {
    let (trial, _) = start_with_an_overruled_commit(&[0, 0, 1, 1], Past::Stayed, 0);
    assert!(trial.stop_of(trial.job.newest(Rank(0))).is_none(), "one host's old disks have stopped the job");
}
